# Copies of scripted files and the heal rule

**Problem.** The [heal rule](../docs/internals/heal-rule.md) decided blocks only. The coordinator followed the wrong copies of
scripted files in memory, with deadlines of its own (`audit/files/recheck.py`), and a copy that it did not read counted nowhere.

**Measured**, in the simulation, with a heal window of 1 s. A server was down from 0.1 to 5.1 s. Its restart corrupted the copy of a
script that had ended meanwhile, and the store repaired that 4 s later.

| The coordinator | Verdict |
|---|---|
| Keeps running, or crashes at 4.5 or 5.9 s | `fail` |
| Crashes at 5.3 s | `pass`, with no finding |

The simulation showed three more such wrong passes: a crash at 5.3 s with a repair after 2.2 s, a
pause from 5.6 to 10.6 s, and a crash at 11 s during a fault that lasts until 19.1 s.

Damage that lasts is still found by the final audit.

**First attempt: count the coordinator's outages.** A heal was `not_read` after a crash between the fault's begin and its deadline, or a gap between
two `FaultUpdate`s that included the deadline. It made a correct store `inconclusive` after any takeover during a fault, and left three wrong passes:
a restart for `update`, damage without a fault, and a copy that healed within a window of the first read that found it wrong. It is deleted.

**Decision.** The coordinator journals its comparisons (`audit/files/comparison_log.py`), and the rule gives each script that is not right at once
a `BlockObligation`, in the account `scripted_copies`. So `met` needs a read by the rule's earliest deadline, in reference time, and the heal of
a fault has the worst result of its scripts. The rule's state has the entry of each open script, from which a successor continues.

| Case, with a window of 1 s | Timely and late twin before | Now |
|---|---|---|
| A crash in the heal window, or during a long fault | Both `inconclusive` | `pass`, `fail` |
| A pause that includes the deadline | Both `inconclusive` | The same |
| `update` during the fault | Not measured | `pass`, `fail` |
| Absent during the fault, then corrupt until 0.8 s after the deadline | Both `pass` | `pass`, `fail` |
| No fault, and an outage of 6 s before the first comparison | Not measured | Both `inconclusive` |

The fourth needed two changes of the queue. Other damage of a copy no longer begins a new window if the location is known to be the same, and
reads around a deadline are 0.2 s apart, not 0.5 s.

**What went wrong.**

- Every script with a failed step was exempt from its deadline at first. Those are most of the scripts that a faulty server misses, and the late twin
  passed. Now only a divergence or a missing copy is excused by such a step.
- Counting every late first comparison after a takeover made a restart of 0.15 s `inconclusive`, because the first comparison takes up to 2.6 s
  anyway. Only an outage longer than a window counts. Run seconds stop with the coordinator, so the successor measures it against its predecessor's last message.
- The blocks of the same run were unobserved too, 21 of 1,083. The successor knew the begin of the open fault only vaguely, and the log's reader
  replaced the narrow bounds with those. It now keeps the bounds of a confirmed fault.
- A script with an unreadable copy was dropped after one window, so a server whose machine was down had no script checked at its deadline. Up to
  1,000 of them now wait for it.

**Other options.**

| Option | Why not |
|---|---|
| Read the copies in the judges | What a copy may hold depends on the faults' spans in run seconds (`sync_reports_loss = false`), which only the coordinator has during the load. The price of not doing so: its pause at a deadline is unobserved |
| Let the rule also prove the violations | `verify` and the final audit have no rule, so the queue's deadline for findings would stay anyway. It can only delay a finding now, and no longer make a heal `met` |
| Count every late first comparison | One slow placement query delays a whole batch. That shrinks the sample, as a slow scanner does for blocks |
