# A client machine that was lost after the drain ruled out `pass`

**Found by** an independent tester (a model).

**Symptom.** One of three client machines died in the last heal window. The correct store was `inconclusive`.

**Cause.** The closing probes gave up after 22 s, and a host counts as lost only after 30 s.

**Fix.** Already fixed in c620cae: a probe whose host is lost goes to another client. The tester's case was run again.

**Test.** `tests/coordinator/test_lost_hosts.py` covers the selection of lost hosts. No test has this whole run.
