# With an ExtentTarget, any data server's fault excuses a scripted reply

**Found by** the generated simulation, with seed 804045 on 43a1c59.

**How it shows.** The creation of a file on servers 0, 1 and 4 returned `EEXIST` as a partition of server 3 began, and the verdict was `pass`. With a placement table it is `fail`.

**Cause.** During a fault, a repeated request may meet its own result. An `ExtentTarget` may move a file at any time, so [every server with data counts](../../docs/internals/files.md#faults).

**Why it is undecidable.** A file has no location before it is created, and a later query does not show that server 3 never held it. A correct store that created it there and moved it gives the same answers.

**What failed.** The simulation's ground truth was changed to accept this case. An independent tester (a model) found that less strict, so the change is undone. One of 6,656 generated cases shows the violation.

**Now.** Such a reply is [counted](../scripted-reply-account.md) as unobserved.
