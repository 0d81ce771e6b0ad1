# The slow path dropped content changes

**Found by** a model, from reading the code, and shown with a scripted log.

**Symptom.** Under `regular`, a fenced write disappeared, and only a read of a dropped host showed that. The judge emitted no event.

**Cause.** The slow path returned only violations. Its replay also lacks the fences of whole writers.

**Fix.** A late read that began after the block's last change is compared with the main judge's last read, and with the other
late reads. The usual rule for heal windows decides.

The first fix did not retain the late read, so a read after its arrival was not compared with it. The judge now stores its begin
with the version that it returned. That expires no other version: the slow path's replay does that. The checkpoint format is unchanged.

**Still open.** A change is missed if the block is written before the late read arrives.

**Test.** tests/judge/ordering/test_late_content_changes.py, in both directions.
