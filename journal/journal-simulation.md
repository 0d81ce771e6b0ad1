# Simulating the journal

## Problem

Recovery bugs need two or three faults within milliseconds of each other. Tests with real processes
reach few such orders, and cannot replay them.

## Options

A sans-I/O state machine would leave the code that drives it untested. Instead the production
coroutines, with the real `Connection` framing, run on a small virtual-time event loop. A context
variable assigns each callback to a process, which gives exact pauses and kills. Only `Volume`,
`Network.connect` and the metadata store are replaced. Chunks of 32 records and extents of 1 KiB make
every schedule reuse extents and split appends.

A schedule costs about 0.2 s on a shared machine. Only one node per schedule loses synced data, so
any gap is a failure.

## Results

- The first 300 schedules found one defect: after the write-ahead log was truncated to under 4 KiB,
  the node wrote to space that it had not reserved.
- Patching out the fencing, the group commit's `fdatasync`, the chunk's `fdatasync`, or the distrust
  of a single restarted member each makes a schedule fail. The last is the rarest: its test runs
  for about 28 s before one does.
- Random schedules heal every fault, so they miss stalls. A reader that stayed with a deposed leader
  for the whole partition was found by reading the code, and now has a scenario of its own.
- Throwing `CancelledError` into leftover coroutines hangs, because `TaskGroup` catches it and waits
  again. The loop now revives all processes and cancels their tasks normally.
