# A test looked for a finding in the printed example

**Found by** CI.

**Symptom.** `test_wrong_file_size_on_any_brick_fails` got `fail` with three `wrong_size` findings on the right brick, but
did not find the planted size in the output.

**Cause.** The test was wrong. The output has one example of each kind. If the damaged brick also serves the read-back of
block 0, that read's finding comes first, and it has no size. The audit's finding was present: only it names a brick.

**Fix.** The test reads `findings.jsonl`, and requires exactly one audit finding, with the planted size and brick.

**Test.** `tests/independent/test_gluster_shard_size.py`.
