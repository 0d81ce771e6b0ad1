# A kill left both directories of a continuation unusable

**Found by.** An independent tester (a model).

**How it showed.** After SIGKILL just behind the verification, `--resume` of the new directory said that the
earlier run "was continued in" that same directory, and the earlier one was refused too.

**Cause.** The transfer has two steps: retire the earlier run, then remove the link to it. With the link in
place, the verification was still due, and a retired run cannot be verified.

**Fix.** Retiring the earlier run is the commit point. If that run names this directory as its continuation,
the link is removed and the run goes on.

**Test.** `test_continuation_resumes_after_a_kill_during_the_transfer` in
`tests/end_to_end/test_ownership.py`.
