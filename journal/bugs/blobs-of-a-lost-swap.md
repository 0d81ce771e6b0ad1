# A judge that lost the checkpoint swap kept its blobs

**Found by** CI, once, on a loaded machine.

**How it showed.** In `test_other_judges_continue_from_the_checkpoint`, two judges followed one shard, and the garbage list of one grew to 42 blobs.

**Cause.** A judge deleted unused blobs only after it had won the swap. One that lost repeatedly accumulated them.

**Fix.** The loser fetches the current manifest, and deletes the blobs of its list that it does not name.

**Cost.** One download of a manifest per lost swap.

**Test.** `test_judge_that_loses_the_swap_deletes_only_unused_blobs` in tests/judge/test_checkpoints.py.
