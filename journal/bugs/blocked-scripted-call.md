# `pass` while a call on a scripted file was still blocked

Found by an independent tester (a model).

**How it showed.** A FUSE store never answered one `fsync` of a scripted file. The verdict was `pass`. The same
deadlock on a block file gave `inconclusive`.

**Cause.** A script ends at the timeout of a step, and the call goes on. Nothing counted such calls. The same held
for observations, for appends as a peer, for the read-back, and for the creation of a script's directory.

**Fix.** Each host keeps all of these calls in task sets. After the final audit, the coordinator asks every
surviving host how many are open, and waits up to `audit.final_timeout`, at most 2 minutes plus the longest fault. A call
that is still open makes the run `inconclusive`. A reply that arrives during the wait is judged.

Waiting in the drain was rejected: it would delay the audit of a store whose calls return during the heal window.

**Test.** `test_blocked_call_rules_out_pass_until_it_returns` in `tests/coordinator/test_simulated_file_errors.py`,
for three kinds of call, and for one that returns late and passes.
