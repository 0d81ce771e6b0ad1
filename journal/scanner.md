# Scanner: buffer size, huge pages and threads

**Problem.** The goal is twice fio's verified bytes per CPU-second. The first version, with 2 MiB
reads, reached 1.7x with direct I/O (1.6 to 2.8) and 1.3x from tmpfs.

All figures are from a shared 32-core virtual machine, at load averages from 20 to over 100.

## Where the time goes

One thread, GB per CPU-second:

| Step | Result |
|---|---|
| Verify in cache (256 KiB or 2 MiB) / from memory (256 MiB) | 24 / 14 |
| Direct read alone: 256 KiB / 512 KiB / 2 MiB | 5 / 10 / 31 |
| Read from tmpfs alone, at any of these sizes | 7 |
| Read from tmpfs and verify | 5.1 to 5.6 |

A direct read costs about 50 µs of CPU whatever its size, so the request size decides.

## Options

The whole scanner with direct I/O, three alternating runs, GB per CPU-second:

| Buffer | Result |
|---|---|
| 1 MiB | 4.3, 5.0, 7.9 |
| 2 MiB | 13.5, 7.7, 11.7 |
| 4 MiB | 11.1, 10.3, 12.4 |
| **8 MiB** | 14.8, 11.7, 15.5 |
| 8 MiB without huge pages | 7.8, 6.8, 6.7 |

Huge pages alone gain 2x, and 8 MiB instead of 2 MiB about 1.25x. With both, the ratio to fio is
2.8. The cost is up to 8 MiB per thread while a scan runs; small scans touch one huge page.

**Wrong guess.** Reads that fit the L2 cache should have helped from tmpfs. They did not: 256 KiB
gave 5.2 and 2 MiB gave 5.6. The copy, at 7 GB/s, is the limit, and even free verification would
only just reach 2x fio. Mapping the file would avoid the copy. We did not build it: a replica must
be read past the page cache, and a mapping turns a media error into SIGBUS.

Threads overlap reads with verification, as both release the GIL. On 10,000 scattered 4 KiB blocks
they cost CPU: 1 thread took 1.8 to 2.3 s and 0.67 CPU-seconds, 8 threads 1.1 to 1.2 s and 1.4 to
1.9. So the final audit uses about 8 per server, and rounds, which must spare the load, use 1.

## Sparse files

The scanner asks for data extents only outside the prefilled ranges. Inside them a hole is lost
data, so it reads them regardless. A nearly empty 8 TiB file costs 1 to 2 ms.

A final audit of 256 files of 8 TiB on 30 servers, with 10,000 written blocks, read 123 MB, exchanged
403 KB and found the one stale block. It took 36 s with all 30 scanners and the judges in one
process, under one GIL. It has not been timed with separate processes.
