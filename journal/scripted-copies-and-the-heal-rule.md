# Copies of scripted files and the heal rule

**Problem.** The [heal rule](../docs/internals/heal-rule.md) decides blocks only. The coordinator follows the wrong copies of
scripted files in memory, with deadlines of its own (`audit/files/recheck.py`), and a copy that it did not read counts nowhere.

**Measured**, in the simulation, with a heal window of 1 s. A server was down from 0.1 to 5.1 s. Its restart corrupted the copy of a
script that had ended meanwhile, and the store repaired that 4 s later.

| The coordinator | Verdict |
|---|---|
| Keeps running, or crashes at 4.5 or 5.9 s | `fail` |
| Crashes at 5.3 s | `pass`, with no finding |

Damage that lasts is still found by the final audit.

**Options.** None is built.

| Option | Why it is not enough |
|---|---|
| Give the coordinator's queue results and an account | Run seconds stop with the coordinator, so a late heal during its outage would count as `met` |
| Also count each open script as `unobserved` at a restart | A short run of a correct store would be `inconclusive` after any takeover during a fault, although a judge could have read those copies |
| Call the rule's deadline function from the coordinator | A restarted coordinator lacks the intervals of ended faults, so it would need a judge's. The final audit would keep the present logic, as it does for blocks |
| Read the copies in the judges, and journal the observations | This is the right design. The rule must then take "legal or not" and a digest in place of the block index, and the exceptions of `recheck.py`: tails, the steps of killed writers, and the unknown former servers of a moved copy |
