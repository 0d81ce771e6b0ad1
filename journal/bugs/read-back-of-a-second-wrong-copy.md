# Unchanged, waived damage of a scripted file failed a continuation

**Found by.** An independent tester (a model).

**How it showed.** Two copies of a scripted file on GlusterFS were wrong at different offsets, and a waiver's `action` covered that.
When the store served the read-back of a continuation or of its verification from the second copy, the finding was not waived.

**Cause.** The journal has one finding for the script and content, with the expected stamp of the first copy. The read-back expected
another stamp, which counted as damage after another write.

**Fix.** If the last audit has saved its digests, a read-back's finding inherits the action whatever its stamps,
provided that a known copy is wrong in the same way, from the same offset.
Its wrong servers must still be among the known ones. New stored damage fails through the digests of the audit that precedes the
read-back. A finding without a wrong copy is compared by its stamps, as before.

**Cost.** One more digest of each explaining copy.

**What failed.** At first any wrong copy sufficed. A second tester showed that new corruption on the read path was then waived too.

**Limits.** Without digests (see waived-script-damage-at-another-offset.md), the finding is still not waived.

**Test.** `test_read_back_of_a_second_wrong_copy_inherits_the_action`, in both directions.
