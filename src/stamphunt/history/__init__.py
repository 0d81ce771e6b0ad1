"""The judge, the block index and the findings ledger."""
