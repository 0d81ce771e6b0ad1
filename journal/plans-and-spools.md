# Relays plan ahead, and clients execute spools

## Problem

Each operation waited for a journal commit, and its outcome lived only in the client's memory until the
next one. Killing two history nodes and then a client host lost results that the clients had received.
A slow history disk cut the load to 37%, and 5,000 slow clients made 683 block writes per CPU-second.

## Who plans

1. Each client plans its own writes, and the relay only ships them. It is the smaller change. But every
   change of steering or placement must then reach 5,000 processes, and a probe between two clients needs
   messages. This was reasoned about, and not built.
2. The relay plans for its host, into a ring of slots in each client's spool. Built. A client knows nothing
   of faults or placement, and gets no message in the steady state.

A slot holds a whole request, such as a read and the write after it, so the second call needs nothing
from the relay. [aimed-reads.md](aimed-reads.md) rejected journaling those two together, because the read
would overlap an open write. With measured times it does not.

## Decisions that were not obvious

- **Steering changes several times a second, and the plan is 6 s long.** Planning again each time would
  multiply the intents. Steering is instead a pure function of a request, applied when it is planned and
  again shortly before it is due. Only requests that move are cancelled and replaced. While the journal is
  slow nothing is replaced, because the replacement would have to wait for it.
- **Sequences no longer grow in the order of issue**, since a stamp is fixed seconds before its write.
  A separate counter for `IoBatch.sequences` would keep them growing, but recording adapters rely on their
  being the stamp's sequence. They still are. What fences need is kept: no call follows a fence of a higher
  sequence. Each call reserves 16 sequences, so a replacement's stays close to its predecessor's.
  Otherwise one fence of a replacement would void the whole plan.
- **A kill between two stores.** An event is published before its record number and its slot's state are
  updated, so the relay can complete both from the last event. A test kills clients at random instructions.
- **The spool is outside the node's data directory.** A power loss on a loop disk could otherwise roll it
  back within one boot, and an issued write would be reported as `not_issued`.
- **The coordinator decides window fences.** Clients used to get leases and lists of replica sets for
  that. They now ask, and only when they have an unknown write.

## What went wrong

- The first watermark was the time of the scan. Every call that was running then was reported with the
  time of its slot, which precedes its wait for a thread. At a load average of 230, 11 of 1,874 stale reads
  through a `ThreadedSession` were missed. With a watermark 0.15 s behind the scan, 0 of 3,678 and 4 of
  3,300 were, at load averages of 130 to 170. The load differed, so this is an indication and not a proof.
- The ordering stage assumed one record per request and shard. A range across several regions has more.
  The existing test with requests of 20 to 50 blocks found it.
- The boot ID does not prove that a spool is current. A host that restarted on an old copy of its directory
  reported issued writes as `not_issued`, and a correct store got 62 findings. Each client now copies a
  revision to shared memory before each batch of calls. Comparing with the journal would not suffice, since
  clients go on after their relay's last scan. Whole spools in `/dev/shm` would not fit a container's default.
- Ceph and MooseFS omit a server from the placement while it is down. Its timeouts then counted as errors
  outside faults. A replica set with too few servers now counts as affected by any server fault.
- The test for short windows first demanded 99% of all stale reads. Three runs at load averages of 70 to 230
  missed that, with 98.1 to 98.9%, and so did one after the watermark's change, with 98.7%. In the misses that
  were examined, the read mostly began 7 to 220 µs after the acknowledgement, as timed inside the store. A
  process that is descheduled between the store's timestamp and the checker's hides so small a gap. The test
  now demands every read of a single client's probe, whose order does not depend on scheduling, and 97% of all.
- That test then failed with 2 of 198 stale reads unreported. Both returned one write, whose dropped overwrite
  began 4.0 µs after it inside the store. For the two clients, the calls overlapped by 0.4 µs, so the reads were
  legal. The test had allowed for the blind interval before a read, but not between two writes. It now does,
  and also requires a finding for every read that is stale by the clients' timestamps.

## The cost: a lost machine takes its plan with it

Nobody can tell which of its intents were issued, so up to 6 s of planned writes become `unknown`. That is
17 to 43% of the operations of a run of 8 to 10 s, and negligible in one of hours. A shorter plan would not
outlast a slow journal failover.

## CPU

1,000 clients on 40 hosts at 4,000 single-block writes/s, with the `memory` adapter, on an otherwise idle
8-core AMD EPYC virtual machine. Cores during 10 s of the load, one run each:

| Change, cumulative | Clients | Relays | Journal | Judges | All |
|---|---|---|---|---|---|
| Four scans per second, groups of 0.5 s | 0.90 | 0.63 | 0.66 | 0.72 | 3.04 |
| One scan per second | 1.10 | 0.35 | 0.14 | 0.11 | 1.82 |
| No periodic exchange or state file with only one clock; measured from second 30, not 8 | 0.83 | 0.16 | 0.14 | 0.12 | 1.35 |
| Groups of 1 s, as 2,000 or more clients have | 0.56 | 0.15 | 0.13 | 0.10 | 1.04 |
| Groups of 2 s; not kept | 0.50 | 0.18 | 0.15 | 0.11 | 1.07 |

An append costs the journal and the judge about 1 ms each, however small it is, so the number of scans
decides their CPU. Groups of 2 s gained nothing measurable, and lowered the checked share of the writes from
0.889 to 0.873. A client's profile is flat: the interpreter has 36%, and the kernel 38%, half of which
allocates pages. Starting a client costs 25 to 55 ms, mostly for copied page tables and pages. In a run of
one minute that is a third of all CPU, so the fourth row's 3,850 writes per CPU-second were 2,094 overall.
