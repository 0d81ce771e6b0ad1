# Simulating whole runs

## The problem

Three wrong verdicts of release 0.1 each needed one failure at one moment: a journal outage during the
drain, an ENOSPC inside one scan of a judge, and a failed placement query during a move. Tests with real
processes cannot aim that well, and cost half a minute each.

## Options

| Option | Result |
|---|---|
| The phase machine against fake components | Kept for the deadlines (`test_phases.py`). All three defects lay in or between the components, so it would find none |
| Every production process on virtual time, with real files | Chosen. Clocks, entropy, threads and sockets are replaced, and an audit hook sees each file operation. A run takes about 2 CPU-seconds, and repeats exactly |

## Results

One sweep of every fault at every site, with 400 combinations, was 2,176 runs and 3,125 faults, in
13 minutes on 8 cores. No run had a false finding. Four broke the invariant:

- Two passed after a corrupt read. The client was killed while it wrote the invalid bytes to a file,
  which it did before it recorded the read's outcome.
- Two hung in the harness, whose replaced threads also reached the `check` after the run.

## What failed

- Removing only the judge's failure guard caused no false finding. The index now also keeps the rows
  that it could not write, so both changes must be removed. A short run never writes an index file
  either, so the simulation lowers that threshold.
- The tests that remove a fix first depended on luck: a later write hid the lost block, or a paused
  journal node still received the last append. Unrelated changes then broke them. They now fail several
  scans, and kill the hung nodes.
- `multiprocessing.Pool` waited forever for a run that blocked. Each run is now a child with a real
  timeout.

## The coordinator's time per tick

`python -m benchmarks.coordinator_ticks`, three runs each, in cores during the load:

| Status counts its faults by | No earlier events | 100,000 earlier events |
|---|---|---|
| Scanning the timeline, with a pause of 50 times the scan | 0.037 to 0.041 | 0.055 to 0.057 |
| Following the changed events | 0.041 to 0.044 | 0.041 to 0.046 |

Memory is not flat: it grows from 15 to about 140 MiB, because `verdict.json` lists every event.
