# Replies that were part of a split read were not judged

**Found by** a model, from reading the code, and by an independent tester (a model), whose store passed with 7 short replies of
random bytes.

**Symptom.** Three kinds of wrong reply gave `pass`: the partial block of a short read, corrupt bytes in the repeated read of a
joined block, and, after the load, a stale piece that the repeated read confirmed.

**Cause.** The next call overwrote the first. The second was only compared. Only the load judged `further_contents`.

**Fix.** The session identifies the pieces of both replies. A corrupt piece enters the returned block, and the call's interval then
includes that reply. The read-back judges the second version like a late reply. A probe judges the version that it does not expect.

Another independent tester (a model) then got `pass` for corrupt short replies whose repeated reads failed. Such a piece is now padded
with the version of its last 64 bytes, or with zeros if a header is wrong for every version. Any other padding could make a legal mix a finding.

**Limit.** At most two versions of a block are judged per read. A valid version in the repeated read of a joined block is not judged,
and neither is a partial block that no later call completes, unless its first reply is invalid and can be padded. Such reads count as `incomplete_read`.

**Tests.** tests/targets/test_joined_blocks.py, `test_corrupt_partial_block_is_a_finding`,
`test_corrupt_partial_block_before_an_error_is_a_finding` and
`test_both_pieces_of_a_block_are_judged_after_the_load`.
