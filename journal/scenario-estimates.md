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

## Logs, unsynced data and many files

The second model understated the peak disk use by up to 4.3 times, and the time of many files by 3.3 times. It now adds:

- For the reference store, two log segments per server, at the size that the store computes. An emulated power loss keeps old pages
  of 1.5 segments more, and a loop file system takes 16 MiB. Another store's own logs are unknown, and the output says so.
- The output directory's reserve and metadata store, and 512 KiB of spool per client.
- 2 ms per copy of a file, for its creation, its first write and the audit; 3 s for the closing steps; 6 s for scripted files.

`python -m benchmarks.estimates DIR`, two runs each on a heavily shared machine. The constants were fitted to the first run.

| Shape | Disk before, MiB | Now | Measured | Time before, s | Now | Measured |
|---|---|---|---|---|---|---|
| `quick` | 197 | 282 | 283, 291 | 37 | 46 | 47, 47 |
| `randomized` | 317 | 588 | 571, 610 | 38 | 47 | 49, 44 |
| Blocks of 64 KiB, power loss | 289 | 1,353 | 1,239, 1,203 | 28 | 31 | 34, 30 |
| 5,000 files | 575 | 877 | 732, 734 | 30 | 63 | 59, 67 |
| 20,000 files in a directory store | 497 | 511 | 471, 471 | 31 | 74 | 101, 107 |

The time of the last shape is still 30% too low. Runs of over two minutes, and so the growth of the log files, were not measured.
The estimates for `full-scale` are extrapolated from these constants, and have not been measured.
