# Change tokens and the incremental audit

## Problem

After the load, the audit read every replica twice and read everything back: 7 times the data, or about 11 hours at 15 TiB
and 1 GB/s per server. Nothing that the scrub had read earlier counted.

## Design

One table says which *cells* have matched the history, under which digest of their location and tokens. The final audit's sweeps
consult it before each batch. The second pass and the incremental audit are then the same code, and differ only in who filled the table.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who verifies under load | A loop that records matches, and gives differences to the observers | The final audit's parts. They wait out each heal window and restart at each fault, and at 400 servers a fault is always open. A match needs no window, and a loop that reports no replica cannot invent a finding about one |
| When a row becomes invalid | It is checked at each use, against the current tokens and the timeline | Deleting rows on events. Each deletion would have to be durable before anything else, and a lost one is a wrong `pass` |
| Tokens after the read too | No | A token from before the read, and older than a tick, differs from each later one if the copy changed during the read |
| A write that all copies lose | It changes no token, so the judges list the blocks whose history is newer than the row, and those are read | Trusting that the file is read-only. A host that is cut off keeps writing, and the closing probes may have to |
| Where the rows are | Compressed pages of 1,024 cells in the metadata store | On the scanners, which a wipe destroys. One digest per part: one new token would repeat 256 GiB |
| A power loss | It voids the server's rows, and the generator starts none during the verification | An `fsync` by the scanner, which would hide the store's missing one |
| The proof | Three writes of one block, with no read between them | Waiting for the content by a direct read. That cleans the page, so the next store through `mmap` changes ctime, and the proof passes wrongly |

## Measurements

`python -m benchmarks.prefilled_audit DIRECTORY 0 --incremental SECONDS`: the reference store with 3 servers and 64 files, 500 block
writes/s, an early wipe, a full disk and two kills. Everything ran on 4 cores and one disk of a machine with a load average of
up to 150. Each row is one run.

| Replicas | Load | Reads | Read after the load: by the verdict, from disk, in all read calls | Write p99 before and during the scan | To the verdict, with a heal window of 10 s |
|---|---|---|---|---|---|
| 30 GiB | 360 s | in bursts | 4.0%, 3.9%, 6.1% | 8.4 and 44 ms | 14.7 s |
| 9 GiB | 120 s | in bursts | 4.4%, 3.9%, 6.4% | 11.6 and 68 ms | 12.5 s |
| 9 GiB | 120 s | paced | 4.3%, 4.2%, 6.6% | 7.7 and 11.1 ms | 11.8 s |

"From disk" is `read_bytes` of all processes, and "read calls" is `rchar`, which also has the read-back, the journal and the page cache.
The goal of 5% is met on disk. The goal of a quarter more latency is missed: it is 44% more, with the checker and the store on the same cores.

The last writable files are compared twice, because the closing probes change their tokens, and are read back once. With one of
`n` files that is `2.33 / n` of the replicas, so the goal needs about 50 files.

## What failed

- **Pacing between batches.** The mean rate was right, and the median latency did not move, but p99 rose fivefold. A batch of one
  second's data ran at full speed, with 24 MiB of the read-back in flight. Chunks of 256 KiB at even intervals give the last row.
- **Two lanes.** Each batch waits for the judges to pass its end generation, which takes a second under load. In the simulation only 4 of
  11 files were verified in time. There are now at least 12 lanes, which reserve their share of the rate before they read.
- **Tokens for every last comparison.** At 400 servers with sparse files it took 97 s, and with 2,048 files no verdict came within 280 s,
  where the second pass had needed under a minute. The coordinator's work is per cell, and those runs had 100,000 to 800,000 cells of
  10 to 300 KB. A full audit now tracks cells only from 16 MiB on average. Listing the findings at each step took another 35%, and is cached.
  A sweep also took one step per run of verified cells, and read the page's tokens again in each. A batch now reads around verified files.
- **Byte shares as assertions in the simulation.** Its store has 18 MiB, of which the samples and the probes' neighbors are half.

## Not done

- No run has had more than 30 GiB, and the case of 2 PiB with simulated disks was not run. The coordinator computes a digest per cell in
  Python, and keeps about 10 bytes for each, so 33 million extents are untested.
- A lane needs two batches for a file, of a second or more each. So thousands of small files need minutes, which the schedule ignores.
- Scripted files are still read after the load.
- A file's client reads do not resume after its read-back.
- The scrub still runs beside the verification.
