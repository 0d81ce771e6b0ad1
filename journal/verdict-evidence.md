# A verdict rests on evidence

## The problem

Release 0.1 passed a store that acknowledged no write after its first fault, one that refused nearly
all writes, and one that failed 40% of the reads. It passed a run whose last corrupt reads were never
journaled, and one that skipped a third of its faults. With a damaged metadata store it reported
thousands of lost writes on intact replicas. `run`, `verify` and `check` each had a rule of their own.
The common cause was that something absent (a write, a record, a key) was read as "nothing happened".

Now one function decides from one `RunEvidence`, in which each part is either present or `None`.

## Choices

**Recovery after the last fault.** A limit on errors cannot show it, because the load may end inside
the last heal window. So closing probes follow the audit.

| Where a probe writes | Result |
|---|---|
| Only the probe file | It cannot cover every replica set: `quick` has 8 chunks per file and 9 sets, and a store that places whole files puts it on one |
| More probe files | Every existing adapter creates just one |
| Journaled writes to data blocks | They would need another heal window and another audit |
| The probe file, or else a data block rewritten with its own content | Chosen. The history stays valid whether or not the write lands |

An independent check then made only the data files read-only, which the probe file cannot show.

**Errors outside faults.** The share is taken of the operations outside faults, not of all. In `quick`,
faults and heal windows cover most of the run, which would dilute a steady failure rate. The relays
classify each result. A crash or a stall is known only afterwards, so the coordinator takes the seconds
around it back out. The limits (2% errors, 25% of the load, 90% of the faults) are judgements, not
measurements. A known weakness: a relay with an outdated placement counts the errors of a moved extent
as outside faults. In 3-second simulated runs that made 1 of 150 runs `inconclusive`.

**Lost outcomes.** The first rule made a run `inconclusive` beyond 5% of operations without an outcome.
That was wrong: a lost host leaves its whole plan of 5 to 6 s without outcomes, 17% to 43% of a short
run, and most of it was never issued. Now those writes do not count as load, and the faults of that
moment do not count as tested.

**Damaged metadata.** SQLite ignores its log from the first bad frame on, without an error. A rollback
journal would remove that file, but not notice an old copy, and would not help with etcd. A witness
file, written after each commit without a sync, can only lag, so it never raises a false alarm. In the
four kinds of damage that we tried, the store was 13 to 237 commits behind it. A backup of the whole
directory rolls the witnesses back too, so `verify` also compares the journal with the saved history.

**Giving up.** Release 0.1 marked such a run as done, although no history was saved, so `check` and
`--resume` pointed at each other. Now the run keeps its phase.

**The verdict before the archive.** A gap that only the archive discovers no longer changes the
verdict, because every record had been judged. It is reported in `archive_error`, and `check` of that
directory is `inconclusive`. History nodes save their own shards. The files are still copied to the
output directory by default, because `check DIR` is released behavior.

**Waivers for a fault action.** "The servers had such a fault" would waive nearly everything in a
72-hour run. Wall clocks must not decide a verdict, and run seconds cannot be converted to positions.
So the coordinator takes a generation at the end of each such fault's heal window.

**Continuing a run.** A new run ID would make every old block foreign, and importing the old state
would be a second way to load a judge. So the run keeps its ID and its journal.
