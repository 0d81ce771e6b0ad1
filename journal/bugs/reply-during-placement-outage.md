# A failed placement query excused a wrong reply for good

**Found by** the generated simulation, with seed 803133 on 43a1c59.

**How it showed.** The creation of a scripted file returned `EEXIST` while a server without data was down and the placement was unavailable. There was no finding. With an outage of 12 s, the verdict was `pass`.

**Cause.** `resolve_observation` queried the script's servers once. If that failed, a fault of any server excused the reply, and the cursor moved on.

**Fix.** Such a reply is saved with the cursor, and decided when the query succeeds: during the load, after the final audit, or in `verify` or a continuation. While it is undecided, the verdict is `pending`. Waiting inside the page was rejected, because one script that cannot be located would stop the whole log.

**Cost.** One query per deferred reply and second. The saved progress has a new, optional field.

**Limits.** A fault of any server still excuses the reply if a placement table has changed in the meantime, since the file may have left that server, or if the log already has 32 deferred replies, which bounds the saved value. Both count as `file_outage`. Failed calls, which count only towards `max_error_fraction`, are not deferred.

No fix was tried for either wrong `pass`, since `pending` in their place would hit correct stores too. The first is now [counted](../scripted-reply-account.md) as unobserved, and the second is decided.

**Test.** `tests/coordinator/test_simulated_placement.py`, the first three tests.

The first version also deferred replies that no fault can excuse, so corrupt reads beyond the limit of 32 passed. An independent
tester (a model) found that. See tests/independent/test_deferred_corruption.py.
