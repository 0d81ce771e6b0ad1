# The CPU time of clients, relays and scanners

**Problem.** At the full shape the clients took 16.5 to 19 cores, the relays 3.5 to 8.6, and the scanners 2 to 9. In a
twentieth of the run with 400 servers on one machine, the scanners' final audit was 34 of the checker's 71 CPU-seconds.

**Method.** `python -m benchmarks.shape_slice` gives each process the rates of the full shape, with TLS. On three cores of
a shared machine, two runs in a row differed by 15 to 25% in every kind of process. So two or three versions ran at the
same time on the same cores, and then agreed within 4% in the relays. The slice understates the separate machines, where
a client cost about twice as much. It says little about scanners, because its judges call each one more often.
Every figure is from one run unless stated. "Cores" are scaled to the full shape.

## A wake-up runs on cold caches

| µs, on a busy machine | After a sleep of 20 ms | In a loop |
|---|---|---|
| One wake-up of the event loop, with the kernel | 143 | |
| A kernel call with the spool's seven arrays | 59 | 5.6 |
| The same with one table of addresses | 24 | 0.7 |
| `np.zeros`, a slice, `astype` | 18 to 34 each | 0.3 to 0.5 |
| Setting and cancelling a timer | 20 | 2.4 |

A client wakes eight times a second: once for its group, and once per reply. Its profile is flat: interpreter 55%,
kernel 16%, NumPy 7%. **Roofline:** a process that only sleeps and calls costs about 100 µs per wake-up, so 4 to 5 cores.

## What was kept

| Change | By itself |
|---|---|
| Kernels get a spool as a table of addresses | The table above |
| One timer per client for its plan and all timeouts. A reply causes a step only if a call follows or waits | Not measured apart |
| Overrides are applied per mode | 20 overrides and 400 requests: 1,319 to 62 µs when nothing moves, and 1,485 to 264 µs otherwise |
| Saved exchanges are overwritten in place, with a checksum | Replacing the file was 11% of a relay's samples on separate machines |
| A thread's outcome needs no future, and a call on an open connection no second timer | Not measured apart |
| **Those five together** | Clients 10.3 to 8.4 cores, and relays 1.9 to 1.3. Clients of a mount: 9.7 to 8.5 |
| A `ThreadedSession`'s threads use no NumPy arrays for a request's fields, and no protocol check | Clients of a mount: 8.5 to 8.2 cores |
| A scanner plans with Python integers | Per sparse file: 80 to 52 µs on one thread, and 204 to 92 µs on eight. The final audit's 34 CPU-seconds became 16 |
| It opens a file by a string, not a `Path` | 52 to 45 µs on one thread, and no gain on eight |
| It reads small chunks without a huge page, and inspects files without a protocol check | Clearing pages was 6.5% of its samples, and the check 4%. Not measured afterwards |
| It runs small requests on a `CallPool` | Not measured apart |
| The agent collapses its heap into huge pages before 200 or more forks | A fork and an exit: 20 to 10 ms. The fork servers of 330 processes: 4.5 to 2.2 CPU-seconds |

## What failed, or was not built

| Option | Result |
|---|---|
| Memory views in place of NumPy for the spool's header and the reference session's statuses | 9.03 to 8.99 cores. Reverted |
| And one kernel that creates all arrays of a batch | 9.27 cores. The guess that each distinct NumPy function costs its own 20 µs in a real wake-up was wrong |
| No TLS between a client and its own gateway | 8.4 to 7.3 cores. Not built: it needs a second transport, and helps only the reference store |
| A fork server for clients, without the judge's and the audit's kernels | A fork and an exit: 20 to 14 ms without huge pages. Not built |
| Several clients in one process | It would keep the caches warm, but the target is 5,000 client processes |
| Delivering several replies in one wake-up | It would make the completion times less exact. Not tried |

**What stands in the way.** The clients remain at about twice their roofline in the slice. A reply must wake its
process at once, to be timed, and shortening the code after that gained nothing. Through a mount, a call also costs
two switches between threads, and more for the GIL: 28 context switches a second for 8 calls.

## 400 servers on one machine

5,000 clients and 2,048 sparse files on a tmpfs, on an idle 32-core machine, three alternating runs each. 7418b4f8 also has
the heal rule and change tokens, so this does not measure the changes above.

| | 2d096e4 | 7418b4f8 |
|---|---|---|
| Verdict | `pass` after 209 to 220 s | **None** when the runs were stopped at 280 s |
| First final audit, s | 50 to 57 | 85 to 122 |
| CPU-seconds of the whole machine, with the store | 3,502 to 4,028 | 2,851 to 3,244, unfinished |
| CPU-seconds of the checker | 2,166 to 2,588 | Not reported without a verdict |

The last status lines were 12 s apart instead of 2 s. A run with 30 servers, on a busy machine, spent 14 s in its first audit
and over 60 s in the step with the last comparison.

With tokens only for large cells, timed in the same way:

| | 2d096e4 | dfe3fbac |
|---|---|---|
| Verdict | `inconclusive` for timeouts, `pass`, `pass` | `pass` three times |
| CPU-seconds of the checker | 2,642, 2,186, 2,255 | 1,192, 1,169, 1,163 |
| First final audit, s | 52, 51, 49 | 36, 36, 36 |
| From the load's end to the verdict, with a heal window of 30 s | 131, 133, 127 | 103, 103, 100 |

The goals of 600 CPU-seconds, and of 20 s beyond the window, are missed.
