# A late read of invalid content counted as checked without its bytes

**Found by** a model, from reading the code. It was shown with a scripted log.

**Symptom.** Under `regular`, a dropped host's read of invalid content overlapped a write, and its bytes were lost.
It was not counted as `bytes_lost`, so the run could pass.

**Cause.** The slow path's second judge counted it, but only that judge's violations were taken over.

**Fix.** The count of the late reads is taken over too, unless the first judge has seen the bytes by then.

**Test.** `test_late_read_without_its_bytes_is_counted`. The test before it now expects three reads without bytes,
not two, because it had omitted the late one.
