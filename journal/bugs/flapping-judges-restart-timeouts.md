# Judges on a full disk kept a run from ending

**Found by** CI: `test_full_output_directory_is_named_without_a_traceback[heal_window]` ran for over 600 s.

**Symptom.** The output directory became full, and the run stayed in the step `PROBE` for ever.

**Cause.** SQLite rewinds its write-ahead log at 4 MB, and then needs no free space. If that came before the disk was full,
the metadata store kept working. Each judge failed at its checkpoint, and returned 5 s later. No outage reached the watchdog's 120 s,
and each one restarted the 22 s of the closing probes, which the full store could not serve. After 5 s of load the log had 3.3 to 3.7 MB,
so the test rarely met this. It hung in one of six runs with 5 to 17 s of load.

**Fix.** Outages less than 30 s apart are a series. Only those that begin in its first 120 s restart the timeouts of the audit and the probes.
With 17 s of load the run then ended 197 s after the disk was full. In another run `ARCHIVE` went on waiting, for which it has 240 s.

**Rejected.** Giving up after 120 s of outages in total: a long run with faults of its history nodes would reach that.

**Test.** `tests/coordinator/test_watchdog.py`.
