# A resumed campaign audited one run while the store healed from another's fault

**Found by.** An independent tester (a model).

**How it showed.** Seed 1 was killed in its final audit, and the campaign was stopped just after seed 2 had wiped a
server. An immediate `--resume` retried seed 1, which got false `late_heal` findings.

**Cause.** Unfinished runs resumed in the order of their names, unless a fault was still in effect.

**Fix.** The run that was started last resumes first, and waits for its own heal windows.

**Test.** `tests/deployment/test_resume_order.py`.
