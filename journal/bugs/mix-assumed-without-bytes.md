# Invalid content without its bytes counted as a mix

Found by a model, from reading this journal.

**How it showed.** Under `regular`, garbage that overlapped a write passed if its client was killed while it saved the bytes, or
if the client's disk was full.

**Cause.** Only the bytes tell a legal mix from corruption, and they went to a file after the read was recorded. A read without
them counted as `bytes_lost`, of which `verdict.max_unchecked_fraction` allowed some.

**Fix.** The client first copies the bytes to preallocated rows of its spool, where the relay finds them if there is no file.
After a failed file write, it starts no call until the journal has them. If the rows do not suffice, as for over 64 KiB of invalid
blocks at once, a `bytes_lost` read makes the run `inconclusive`. A repeated content whose bytes were judged, also later by the
slow path, is not such a read. The first version overlooked the slow path, and a tester got `inconclusive` for a correct store.

A finding without the bytes was rejected: the content ID of a legal mix has the same defect as that of garbage. The earlier
expected-failure test asked for such a finding, and the tests below replace it.

**Cost.** A spool is 64 KiB or one block larger. Spools without these rows still open.

**Tests.** tests/workload/test_lost_payloads.py, and the case "cannot be told from corruption" in tests/coordinator/test_verdict.py.
