# The simulation expected a finding that an ExtentTarget cannot prove

**Found by** the generated simulation, with seed 804045 on 43a1c59.

**How it showed.** The creation of a file on servers 0, 1 and 4 returned `EEXIST` as a partition of server 3 began, and the verdict was `pass`.

**Cause.** The ground truth was wrong. During a fault, a repeated request may meet its own result. An `ExtentTarget` may move a file at any time, so a later query does not show that server 3 never held it, and [every server with data counts](../docs/internals/files.md#faults). The ground truth applied that to the placement `chunks`, but not to `extents`, which is an `ExtentTarget` too.

**Fix.** `GroundTruth._has_outage` treats both alike. A fault of the spare server still excuses nothing. It costs nothing.

**Test.** `python -m benchmarks.simulation --only 804045` on 43a1c59, with and without this change.
