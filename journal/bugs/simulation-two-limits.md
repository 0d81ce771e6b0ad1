# The simulation refused `inconclusive` for unread copies

**Found by** the generated simulation, with seed 802471.

**How it showed.** A store's copies were damaged, and the verdict was `inconclusive` without a finding. The simulation reported a violation of property 2.

**Cause.** The property was wrong, and the verdict was right. A placement outage of 40 s outlasted the final audit, so no copy could be read, for which the property accepts `pending`. A client host was also lost during the only server fault, for which it accepts `inconclusive`. With both, the verdict is `inconclusive` and lists both reasons.

**Fix.** `_has_unreadable_copies` accepts `inconclusive` only if the case's faults explain the first reason, and another reason names unread copies that an outage explains. A `pass` is still a violation. It costs nothing.

**Test.** `python -m benchmarks.simulation --only 802471`.
