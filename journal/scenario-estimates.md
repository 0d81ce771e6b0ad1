# Estimates in `stamphunt validate`

## Problem

Before a long run, a user needs to know whether it fits the machines. The order of magnitude matters.

## Model

- Memory: 250 MiB of shared libraries, 12 MiB per process, and a block index of 64 bytes per written
  block, up to 1 GiB per history node. The shared part is counted once, so a cluster needs it per machine.
- History: 32 bytes per record, in three journal copies and the saved one, with no credit for
  compression, plus each history node's 32 MiB write-ahead log.
- Store: the prefill, and every write into a hole as a new block. Skew makes the real figure smaller.
- Time: the load, the longest heal window, and prefill, audit and read-back at an assumed 200 MiB/s per disk.

One run each, on a shared machine. Memory is the sum of the processes' proportional set sizes.

| Scenario | Figure | Estimated | Measured |
|---|---|---|---|
| `quick`, on 2 cores | Memory | 743 MiB | 637 MiB |
| | Replica files | 262 MiB | 231 MiB |
| | Time | 26 s | 29 s |
| `nightly`, shortened to 75 s and 1 GiB | Memory | 1.2 GiB | 932 MiB, early in the run |
| | History nodes' disk | 171 MiB | 164 MiB |
| | Time | 142 s | 130 s, without start-up |

The first model left out the write-ahead logs, and gave 3 MiB of history for `quick`, which used 99 MiB.
The estimates for `full-scale` are extrapolated from these constants, and have not been measured.
