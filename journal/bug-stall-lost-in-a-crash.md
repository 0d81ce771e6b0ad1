# A coordinator crash during a stall caused a false `late_heal`

**Found by** the generated simulation, with seed 806527 on 43a1c59.

**How it showed.** A store that heals in 0.9 of its 1 s window was stalled for 1.5 s, and the coordinator crashed meanwhile. Only 1.0 s counted, and six blocks got a `late_heal`.

**Cause.** The saved run clock is newer than the last saved report of stalls. The next coordinator ignored every stall before its clock resumed, so the time in between counted against the store.

**Fix.** The wall clock anchors give the length of the coordinator's outage, and so the run time of a stall from before it. `record_stalls` adds the part that was not saved, within the last 2 s, which limits the effect of a wrong wall clock. It costs nothing.

**What failed.** Adding parts of any length counted the anchors' error as a stall. A part below their tolerance of 0.05 s is still lost.

**Test.** `tests/coordinator/test_simulated_stalls.py`.
