# The slow path dropped content changes

**Found by** a model, from reading the code, and shown with a scripted log.

**Symptom.** Under `regular`, a fenced write disappeared, and only a read of a dropped host showed that. The judge emitted no event.

**Cause.** The slow path returned only violations. Its replay also lacks the fences of whole writers.

**Fix.** A late read that began after the block's last change is compared with the main judge's last read, and with the other
late reads. The usual rule for heal windows decides.

**Still open.** The judge does not retain a late read, so a read that follows its arrival is not compared with it:
`test_late_read_is_compared_with_a_read_after_its_arrival`. Storing its begin would change the order of the versions, and was not
tried. A change is also missed if the block is written before the late read arrives.

**Test.** tests/judge/ordering/test_late_content_changes.py, in both directions.
