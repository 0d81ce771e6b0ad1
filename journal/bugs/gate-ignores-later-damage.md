# A gate stayed `pass` after `verify` found new damage

**Found by.** An independent tester (a model).

**How it showed.** The run had a known finding. A whole file was lost afterwards, `verify` failed, and `status` of the
campaign exited with 0.

**Cause.** Later verifications counted only for runs that had not failed.

**Fix.** The gate becomes `inconclusive` if a verification has a finding that the run lacks, or more findings. The
known damage alone leaves it as it is.

**Test.** `test_gate_does_not_pass_after_a_verification_finds_new_damage`.
