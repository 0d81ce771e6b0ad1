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
which matters more than CPU. The interval is therefore 10 ms, and grows only to keep a machine at 2,000
groups per second.

## Memory

With 4 MiB of free buffers an unthrottled client had 12.1 MiB of private memory. With 2 MiB it has
9.2 MiB, and its CPU per write is the same (3.6 µs).

## Fences need no fresh message

A window-based fence must not rest on a control message that was delayed. Relays therefore poll the
coordinator: a reply was computed after its request was sent, and that moment is on the host's own
monotonic clock. A client fences only writes whose window had passed by then.
