# Replies that were part of a split read were not judged

[Short replies](../short-replies.md) has replaced this fix, and closed its limits.

**Found by** a model, from reading the code, and by an independent tester (a model), whose store passed with 7 short replies of
random bytes.

**Symptom.** Three kinds of wrong reply gave `pass`: the partial block of a short read, corrupt bytes in the repeated read of a
joined block, and, after the load, a stale piece that the repeated read confirmed.

**Cause.** The next call overwrote the first. The second was only compared. Only the load judged `further_contents`.

**Fix.** The session identifies the pieces of both replies. A corrupt piece enters the returned block, and the call's interval then
includes that reply. The read-back judges the second version like a late reply. A probe judges the version that it does not expect.

Another independent tester (a model) then got `pass` for corrupt short replies whose repeated reads failed. Such a piece is now padded
with the version of its last 64 bytes, or with zeros if a header is wrong for every version. Any other padding could make a legal mix a finding.

A model later found two more by reading: a stale piece whose repetition fails, and such a piece with corrupt bytes only in its last 64.
The version of a valid piece is now judged as a further read in the load and the read-back, as a closing probe's result, and as a saved
reply of the probe file. The call still counts as failed. A piece is also padded if its last whole word has the version of its first bytes.

**Still open.** Such reads count as `incomplete_read`.

- Before a failed call, only the first reply is judged, and not if it is corrupt from its last whole word on. That word decodes to some
  stamp whatever its bytes are, so it may be the start of another version. A session has no history to tell, and either padding
  would make some legal mix under `regular` a finding.
- At most two versions of a block are judged per read, and none in the reads that confirm a joined block. Each needs an operation ID,
  and a call has one spare sequence: the next belong to its replacements or to the next inserted call. More would change the sequences
  that write fences rely on. Judging only the oldest version needs the history, because stamps of different writers have no order.

**Tests.** tests/targets/test_joined_blocks.py, `test_corrupt_partial_block_is_a_finding`,
`test_corrupt_partial_block_before_an_error_is_a_finding`, `test_piece_before_an_error_is_judged` and
`test_both_pieces_of_a_block_are_judged_after_the_load`. Expected to fail: `test_three_versions_in_the_replies_of_one_read_are_judged` and
`test_flipped_bit_in_the_last_word_of_a_piece_before_a_failed_call_is_judged`.
