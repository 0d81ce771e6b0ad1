# Timed-out reads stayed in the ordering stage for ever

**Found by** an independent tester (a model), from reading the code.

**How it showed.** The stage's table, and each checkpoint, kept one row for every read that timed out and got no data
later. Every status query scans that table.

**Cause.** Only a result removed the row. A late error is not journaled, and neither is a killed client's read
that had timed out.

**Fix.** Each time the watermark passes a multiple of 30 minutes, the stage removes the reads that were abandoned
more than 30 minutes earlier. That depends only on the log. A later reply is still judged by the slow path,
whose replay then starts later and may lack some writes.

**Test.** `test_abandoned_reads_leave_the_stage_and_are_still_judged` in tests/judge/ordering/test_slow_path.py.
