# `verify` waived damage that came after a clean audit

Found by an independent tester (a model).

**How it showed.** A run with a waiver of `lost_write` for `action = "power_loss"` passed with no finding. Both
files were then zeroed on every replica, with no fault. `verify` passed, with 326 waived findings.
`--continue-from` uses the same verification as its gate.

**Cause.** A fault counted as a possible cause for all data that was written before its heal window ended, the
prefill included. That a complete audit had since found the data correct did not count.

**Fix.** A complete final audit stores when its heal window began. `verify` reads that time and the run's
findings from the journal. A finding whose address and content the run did not report gets
`verified_seconds`, and no fault that had ended by then can be its cause. The run's own damage stays waived. So
does all damage after an incomplete audit, until a `verify` without unwaived findings has completed one.

Dropping the old faults from the finding would have needed no new field, but they are still evidence for the reader.

**Cost.** With an `action` waiver, `verify` reads the run's findings once. Not measured.

**Test.** `tests/end_to_end/test_waivers_in_verify.py`: damage from the fault stays waived, and a block file and
a scripted file that are damaged afterwards fail.
