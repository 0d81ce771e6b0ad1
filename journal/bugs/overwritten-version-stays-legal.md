# An open read kept an overwritten version legal

**Found by** a model, from reading the code.

**How it showed.** In a scripted log, a dropped host's write was overwritten, and its acknowledgement arrived while
a read of the block was open. The overwritten version stayed legal for later reads and for the audit.

**Cause.** The slow path asked the judge once to retire the version. The judge refuses while a read is open,
because that read may still return it.

**Fix.** Such a version waits among the stage's late outcomes, so it is part of every checkpoint. Each
generation tries again, without another replay.

**Test.** `test_overwritten_version_is_retired_after_an_open_read_has_ended` in
tests/judge/ordering/test_slow_path.py.
