# The read-back repaired a copy before it was compared

**Found by** an independent tester (a model).

**Symptom.** While one scanner failed, the other replica sets of a file were read back. A store that
repairs a whole file on access then passed.

**Cause.** Each part of the audit waited only for its own replicas.

**Fix.** Already fixed by `FileGate`: no client reads a file until all its replicas are compared. The
tester's three stores were run again, and fail.

**Test.** `test_store_that_repairs_a_whole_file_on_access_is_compared_first` in
`tests/audit/scheduler/test_closing_order.py`.
