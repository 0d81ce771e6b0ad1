# A refused `--resume` made a finished run unfinished

**Found by.** An independent tester (a model).

**How it showed.** Without `--host-config` it exited with 2, and `verify`, `clean` and `--continue-from` then refused
the run.

**Cause.** The phase was reset before the checks.

**Fix.** A refusal before the start restores the verdict.

**Test.** `test_refused_resume_keeps_the_final_verdict`.
