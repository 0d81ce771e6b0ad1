# Changing a scenario during its run

## Problem

At hour 40 nothing could be changed, so one known defect without a waiver cost the run. The scenario is
part of the immutable `RunSpec`. About 40 places in the coordinator read its duration, faults or waivers,
most of them once, in a constructor. On a cluster its checksum is part of every connection's token.

## How an update takes effect

| Option | Result |
|---|---|
| Write a new spec, and restart every process | The token changes, the clients' spools change their size, and the reference store's servers crash. Each update would be a fault of the whole store. Not built |
| Let each component follow a changing value | No pause, but a second code path for the ledger, the schedule, the generator, the step deadlines and the verdict, beside the one that a restart needs anyway. The two could disagree, and only after a crash. Not built |
| **Save a record, and restart only the coordinator** | One path: every coordinator applies the stored records before it builds anything |

The restart is an event of the timeline, because scripts outlive a coordinator, and the rules for that
need its time. It is no crash, so it gives no warning and does not count against the limit of failures.
The command repeats its request until a coordinator has *loaded* the record, so its reply proves both
that the record is durable and that it is in effect. No step begins between the decision and the exit;
otherwise a verdict could be written without an accepted waiver.

## One scenario for the whole run

The verdict compares what happened with what was planned. With only the last values, a rate that was raised
tenfold in the last hour would make the run `inconclusive`, and a lowered one would hide a stalled load.
`apply_updates` therefore folds the records into one ordinary scenario that is true for all of the run:

- A new rate is a workload phase.
- A table keeps its index, which is in its events' IDs. A removed one gets `max_count`, and a new one is appended,
  with its first time after the update.

The first design gave a removed table an end time. A guarded table can be hours behind its times, so its wipes
would have gone on after their removal. The number of begun occurrences has no such gap.

The accounting, the schedule and `replay.toml` needed no knowledge of updates.

## A higher rate

A spool has slots for 11 s of requests at the first rate: 6 s of plan, and 5 s of backlog. Requests without a
slot are dropped. Larger spools would cost every run memory, and restarting the clients would turn their open
calls into unknown writes. Instead the plan gets shorter beyond 1.5 times the rate, down to 0.9 s at ten times.
In the simulation, an update from 60 to 600 block writes/s was served within the test's 20%.

## New faults

An agent accepts only orders that `check_faults` has covered on its machine. Before an update is saved,
each reachable agent runs that check. A machine that is down must not block updates for the rest of the run, so
an agent also loads the records and checks them itself, when it meets a table that it does not know.
Nodes that are in a fault skip the check of their processes: with 400 servers, one always is.

Loop disks, undo logs, a private network and the reference store's checksums are set up at the start, and
only if a fault needs them. An update that would need one is refused.

A new table with a long `heal_window` would extend the deadlines of its servers, and could hide a late heal.
It may only have a window that the run began with for that action.
