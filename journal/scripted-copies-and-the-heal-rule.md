# Copies of scripted files and the heal rule

**Problem.** The [heal rule](../docs/internals/heal-rule.md) decides blocks only. The coordinator follows the wrong copies of
scripted files in memory, with deadlines of its own (`audit/files/recheck.py`), and a copy that it did not read counted nowhere.

**Measured**, in the simulation, with a heal window of 1 s. A server was down from 0.1 to 5.1 s. Its restart corrupted the copy of a
script that had ended meanwhile, and the store repaired that 4 s later.

| The coordinator | Verdict |
|---|---|
| Keeps running, or crashes at 4.5 or 5.9 s | `fail` |
| Crashes at 5.3 s | `pass`, with no finding |

`tests/coordinator/test_simulated_script_heals.py` has three more such wrong passes: a crash at 5.3 s with a repair after 2.2 s, a
pause from 5.6 to 10.6 s, and a crash at 11 s during a fault that lasts until 19.1 s.

Damage that lasts is still found by the final audit.

**Decision.** The gap is counted (`judge/heal/coordinator_outages.py`). The log already proves each outage: no `FaultUpdate` for over
1.5 s, or one with `is_first`. So `check` replays the result, in reference time. In a run with scripted files, a heal that would be `met`
is `not_read` after a crash between the fault's begin and its deadline, or any other outage that includes the deadline. Both twins of
the three cases are now `inconclusive`. With a crash after the deadline they are `pass` and `fail`.

The first design counted a crash only from the fault's end. The third case disproved it: a successor continues from the saved cursor,
and never rechecks the earlier scripts that the server missed. The cost is that a short run of a correct store with scripted files is
`inconclusive` after a takeover during a server's fault or its heal window.

**Open.**

- A restart for `update` that ends before the deadline is not counted, or an update could make a short run `inconclusive`. By the code, its
  successor forgets the wrong copies like any other. That was not measured.
- Damage without a fault, or on a server without blocks, has no heal that could be unobserved.
- A copy's window begins at the first read that finds it wrong. After a fault of 17 s, one that was corrupt from 0.3 to 1.8 s after
  the fault's end passed without any outage, although the window was 1 s.

**Other options.**

| Option | Why it is not enough |
|---|---|
| Give the coordinator's queue results and an account | Run seconds stop with the coordinator, so a late heal during its outage would count as `met` |
| Also count each open script as `unobserved` at a restart | A short run of a correct store would be `inconclusive` after any takeover during a fault, although a judge could have read those copies |
| Call the rule's deadline function from the coordinator | A restarted coordinator lacks the intervals of ended faults, so it would need a judge's. The final audit would keep the present logic, as it does for blocks |
| Read the copies in the judges, and journal the observations | This is the right design. The rule must then take "legal or not" and a digest in place of the block index, and the exceptions of `recheck.py`: tails, the steps of killed writers, and the unknown former servers of a moved copy |
