# `check` refused a nemesis event that named a block

**Found by** an independent tester (a model).

**Symptom.** A nemesis line with a valid `type`, `file` and `block` gave exit code 2.

**Cause.** Only lines that failed to decode were tested for that process.

**Fix.** Decoded rows of that process are dropped too.

**Cost.** One array comparison per chunk, after the first such line.

**Test.** `test_nemesis_event_that_names_a_block_is_ignored`.
