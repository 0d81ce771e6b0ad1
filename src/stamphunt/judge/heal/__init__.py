"""The heal rule: a deterministic function of one shard's log. See docs/internals/heal-rule.md."""
