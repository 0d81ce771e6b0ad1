# Client batching

## Problem

The same client must drive over 100,000 writes per second, and be one of 5,000 on a machine. All
figures are from `python -m benchmarks.workload` on a shared machine, in µs of CPU per block write with
its read. Filling and verifying a block in cache takes 0.23 µs.

## Design

Planning, records, stamps and verification are four kernel calls per batch. The relay derives all
statistics and hints from the records, so a client sends nothing else. Submissions with only outcomes
get no confirmation of their own, which saves a wake-up. Unthrottled, that gives 3.6 to 3.9 µs in the
client and 1.0 to 1.1 µs in the relay.

## Wake-ups cost more than requests

The guess was 150 to 200 µs per operation for a slow client. The first measurement was 650 µs. A
profile at 20,000 writes/s was flat: socket writes 13%, the target's copies and page faults 12%, and no
other function above 9%. So the fix is fewer wake-ups, by starting arrivals in groups.

| Load | Group interval | Client | Relay | Overwritten unread |
|---|---|---|---|---|
| 200 clients, 8 operations/s each | one arrival per group | 1,217 | 396 | 1.8% |
| | 1 s | 341 | 181 | 3.3% |
| 8 clients, 2,000 block writes/s | 10 ms | 282 | 126 | 1.9% |
| | 25 ms | 172 | 99 | 2.1% |
| 8 clients, 20,000 block writes/s | 10 ms | 45 | 17 | 18.9% |
| | 25 ms | 25 | 12 | 22.7% |

One run each. Larger groups put more concurrent writes on a frequent block, so they cost detection,
which matters more than CPU. The interval was therefore 10 ms, and grew only to keep a machine at 2,000
groups per second.

## Small batches, again

At 20,000 block writes/s the whole checker made 4,700 block writes per CPU-second, against 73,000 at
peak. The following figures are from six cores of a shared machine, with the journal on tmpfs.

A group costs a client three wake-ups of about 450 µs each. Its profile is flat: interpreter 44%, kernel
26%, NumPy 7%, Numba's dispatch 2%. The `memory` target's copies and page faults are a quarter of it. A
relay spends 46% in the interpreter and 34% in the kernel, and socket writes are over 40% of its time.
The likely reason for such slow wake-ups is cold caches; that was not confirmed.

| Change, each by itself | Result | Kept |
|---|---|---|
| Skip the client's pacing code when nothing is due | Client 69.5 to 67.7 µs per write | Yes; it adds little code |
| Relay's statistics, hints and spot checks once per 5 ms | Relay 22.5 to 22.4 µs; with slow clients a further wake-up | No |
| Outcomes wait up to 2 ms for a begin record | With busy journal processes: CPU 5% and wait p99 19% less | No |
| Outcomes wait while appends are in flight (2def580) | The same without a timer. Once the journal was faster: 133 against 131 µs, and the same wait | No |
| Groups of 20 ms, not 10 ms | 4,600 to 4,750 writes per CPU-second became 5,600 to 6,100; checked fraction 0.811 to 0.788 | Yes |
| Groups of 30 ms | A further 20% less CPU, and a further 1.6 points of the checked fraction | No |

So only fewer wake-ups help, and they cost unread versions of the most frequent blocks. A client under
50 arrivals/s, as in the detection campaign, has groups of one at either interval.

The bound of 2,000 groups per second was per machine, so 25 clients on each of 200 machines had groups
of one. It now holds for the run. To imitate that shape, 100 clients on 4 hosts wrote 4 blocks/s each to
18 reference servers on a sparse 2 PiB, with the interval forced. Two runs each, in µs per block write:

| | Client | Relay | Journal | Checked fraction |
|---|---|---|---|---|
| Groups of one, every write spot-checked | 1,570 to 1,630 | 1,700 to 1,720 | 1,440 to 1,450 | 0.989 to 0.992 |
| [Rare writes not checked](detection.md#examining-the-misses) | 1,500 to 1,520 | 1,260 to 1,370 | 1,410 to 1,630 | 0.993 to 0.994 |
| The same, with groups of 1 s | 560 to 610 | 720 to 790 | 1,080 to 1,210 | 0.991 to 0.993 |

5,000 clients at 0.4 writes/s each, as on one machine, still have groups of one. Their limit is about
five wake-ups of a client per write, of which the order of journal and store dictates four.

## The first seconds of the load

The 250-machine run had journal waits of 2 s at its start. Two kinds of TLS connections were opened at
their first use, at 13 ms of CPU each: a relay's to scanners and to up to 30 relays, and each client's
to its gateway. Clients do not start together, because each one draws its phase.

Two hosts with 25 clients were each pinned to one core, with 16 servers, 200 block writes/s, and TLS
forced on loopback. Two runs each, p99 in the first second:

| Connected before the load | Journal wait, ms | Write latency, ms |
|---|---|---|
| Neither | 156 | 844 to 882 |
| Sessions (with a faster journal) | 68 to 85 | 230 to 240 |
| Sessions and relays | 12 | 143 to 156 |

Later seconds have journal waits of 3 to 30 ms, so the clients' first page faults were left alone. The
2 s were not reproduced at this size, and the 250 machines were not run again.

## Memory

With 4 MiB of free buffers an unthrottled client had 12.1 MiB of private memory. With 2 MiB it has
9.2 MiB, and its CPU per write is the same (3.6 µs).

## Fences need no fresh message

A window-based fence must not rest on a control message that was delayed. Relays therefore poll the
coordinator: a reply was computed after its request was sent, and that moment is on the host's own
monotonic clock. A client fences only writes whose window had passed by then.
