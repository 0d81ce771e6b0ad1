# Late outcomes are replayed by the same judge

## Problem

A dropped host's outcomes, and a reply that comes over 30 s after its timeout, are behind the watermark. They went to
a "slow path": a second, empty judge got a selection of the log's entries for the affected blocks, and its results were patched
into the first judge through six methods (`retire_stamp`, `admit_violation`, `record_late_read` and others).

Each selection rule was a way to miss something. Several `bugs/*.md` entries each added one, and three expected failures remained:
the second judge lacked writers' fences, neither judge saw a read that spanned the replay, and the two gave one read two kinds.
The heal rule never learned the true time of a late write.

## Options

| Option | Result |
|---|---|
| More selection rules | Rejected: the history of this code shows that it does not converge |
| Replay with `HOST_DROPPED` ignored, so that the stage waits | Not built. It buffers every event of the outage, and does nothing for a late read of a live host |
| Give the late entries to the stage's kernel in advance | Not built. It changes the table of open operations, and so which later outcomes are late |
| Find the late calls in a first pass over the log, as `export` did | Not built for the judge. It reads the log twice, and a call can precede the snapshot |
| Rewind the live judge | Rejected: queries would see its position go back |
| **The stage records corrections, and a second instance replaces the live one** | Chosen. `export` uses the same corrections, so `archive/late_calls.py` went too |

## Decisions

- **A snapshot only saves work.** The results are those of a replay from position 0. So `check`, a successor and the live judge may have
  different snapshots. `test_results_do_not_depend_on_the_snapshots` compares all events, counts and legal contents.
- **Corrections are applied by time window, when the stage releases events.** A snapshot then holds none of them, and
  ties are broken in the same way whatever the chunks. They stay in the checkpoint, because a later replay may start before them.
- **The replay starts at a generation, and its pause is in reference time.** A timer would make `check` differ.
- **The age limit is 2^25 records, not an hour.** The first version used an hour of reference time. Two of the 40 seeds of
  `test_a_correct_store_gets_no_finding` then left a read unjudged: each failover of the reference clock skips 300 to 600 s. Records also are what a replay costs.
- **A late write's block is marked as changed at the replay.** Otherwise its changed position moves into the past, and
  `coordinator/late_outcomes.py` would not audit it again. That file stays: the judge cannot read replicas.
  The cost: the heal rule takes the mark for a change, so an open obligation of that block starts again, as it did at the outcome's arrival.
- **`WRITER_CLOSED` is disabled for a writer with a late read.** The coordinator closes the writers of a host that is only paused, and the judge would abandon the read.
- **The replay blocks its shard.** Running it beside the live judge needs a point of exchange that depends only on the log, and two judges' CPU. Not built.
  A replay of many minutes at full rate therefore shows as judge lag.

## Effect on the heal rule

Two simulated runs of a correct store, with 20 s of load and one relay paused for 14 s. The second also kills a server.
The control has the replay disabled. `check` gave the same accounts as the run in all four.

| Sampled writes: met, unobserved | With the replay | Without |
|---|---|---|
| No fault of the store | 753, 5 | 637, 148 |
| A killed server | 805, 13 | 686, 155 |

## Cost

CPU seconds from the host's return to the end of the log, with a replay from position 0, three runs each, on a busy machine.
The log has 300,000 writes of another host, and no observations. The slow path was not measured on it.

| Late writes | Records | Seconds |
|---|---|---|
| 100 | 909,722 | 0.46, 0.32, 0.33 |
| 100,000 | 1,212,546 | 2.51, 2.60, 2.65 |

Not measured: an hour of a shard at full scale with observations, and the disk space of the retained snapshots. Those keep
index segments that a merge has replaced.

## Changed tests

| Test | Change | Reason |
|---|---|---|
| The three expected failures | Pass, with the same assertions | |
| `test_overwritten_version_is_retired_after_an_open_read_has_ended` | Expects the version to be illegal at once | It described a limit of `retire_stamp`. Stricter now |
| `test_late_read_without_its_bytes_is_counted[0.2]` | Expects 1 unchecked read, not 0 | A read without bytes precedes the one with them. The judge counts that when both are in time. Stricter now |
| `test_a_replay_with_a_part_of_the_log_is_counted` | Replaced by the two tests of the age limit | The page limit is gone |
| `test_stamp_is_retired_on_request_only_in_a_settled_block` | Deleted with `retire_stamp` | |
