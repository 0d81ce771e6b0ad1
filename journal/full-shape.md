# The full shape after the redesign

The ordering, the workload, the audit and the fault schedule had been rewritten, and none had run with
400 servers. `python -m benchmarks.full_shape` ran on 141 machines with 300 cores. The first run passed.
It and the next showed two costs that a tenth of the shape had not. `docs/scale.md` has the figures.

## Closing the writers blocked every judge

A run with a capped history disk, packet loss and a destroyed client machine held its rate for 270 s.
Its final audit then stood at 96% after 235 s, and was stopped. The first run's had taken 15 s.

The first guess was that the audit worker with packet loss held batches back. That was wrong: all eight
judges used a full core, and nearly every profile sample was in the ordering stage. For each record that
closed a writer, the stage scanned its whole table of open operations, and after the load thousands of
writers are closed together. A judge missed its pings meanwhile, so its shard moved to the next judge,
which replayed the same records. The coordinator also closes all unsettled writers again every 2 s.

| 5,000 such records, with 100,000 open operations | CPU time, one run each |
|---|---|
| One scan per record | 13.2 s |
| One index by writer, kept until the next batch | 0.03 s |

A longer ping timeout would only have moved the limit. A permanent index would cost time for every
operation. The repeated closing remains, and is now cheap. With the fix, the same faults
during a load of 90 s gave `pass`, after a final audit of 17 s.

A run with bugs, before this fix, also lost a server machine by accident. It was stopped with 78% of its
final audit done after 121 s, and had reported 96 of 254 injections. One finding could not be matched,
because its primary's injection log was on the lost machine.

## Quarantines saturated the coordinator

The relays quarantined about 27 blocks per second on the bug-free store, whose replicas lagged. Each
quarantine recomputed the steering of all 400 replica sets, which took 10 to 35 ms with the 3,174 stalls of
that run. The coordinator used a full core, and the rate fell as low as 2,377 of 20,000 writes/s.

A quarantine now changes only its own list, and the periodic refresh pauses for six times its CPU time.
The two were measured only together: the drops ended, but the coordinator still uses 0.9 cores. A quarter
of its samples are requests to etcd, and a sixth compute deadlines across stalls.

## What remains

- Scanners and relays take 30 of the checker's 58 cores, and spot checks lead the relay's profile. A check
  after a write reads up to 12 times, waiting for a stamp that on a frequent block is already overwritten.
  Ending such a check early was not tried, because its effect on detection would have to be measured first.
- During the first minute of the first run, the reference servers logged 5,400 aborted TLS handshakes.
  The cause was not found.
- A judge orders records on its event loop, so any other slow batch would again move shards in circles.
