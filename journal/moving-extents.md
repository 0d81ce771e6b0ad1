# Audit: data that moves, and workers on the history nodes

**Problem.** The audit had one placement for the whole store. Any change restarted the final audit and
gave every block a new heal window. A healthy MooseFS showed 0% for 30 minutes, and copies that healed
after 63 s passed a window of 35 s. A failed query returned the cached placement: with the data moved
meanwhile, a correct test store got 256 findings. A coordinator restart repeated the whole audit.

Only the chosen designs were built. The others were rejected by arithmetic, not by measurement.

## Asking for the placement

1. *One table with a version per entry.* 2 PB is 33 million MooseFS chunks or 500 million Ceph objects.
2. *Let each server list what it holds.* That cannot tell a stale leftover from a listed copy.
3. **Ask for up to 4,096 extents at a time.** A released adapter's repeating table is the same thing
   with few entries, so one code path serves both. Clients get a table of the first 65,536 extents,
   which only steers.

## One comparison for many replica sets

With 400 servers, nearly every chunk has its own three servers. A comparison per replica set would
cost a generation and a tree per shard for every 4 MiB object. The trees are sums, so a batch now
compares the sum over all servers with the expected tree times the copy count.

## Who keeps the cursors

1. *Workers own parts, with leases and their own cursors.* They would need the run clock, the fault
   timeline, the finding ledger and a takeover protocol. Without the coordinator they could confirm
   nothing anyway.
2. **Workers without state.** A worker plans, scans, descends and judges one batch. The coordinator
   locates extents, checks the result against faults and moves, and saves a cursor per extent. A dead
   worker is a retried call.

`python -m benchmarks.scale_space prefilled rounds --writes 1000000`, 8 cores, two runs. The earlier
figures are from another machine and ten times the writes, so they give only the order of magnitude.

| 2 PiB, 400 replica sets | Earlier | Now |
|---|---|---|
| Final audit, CPU-seconds of the coordinator | 137 | 51, 52 |
| The same, per history node of three | 69 | 91, 92 |
| Rounds, cores per judge process | 0.28 | 0.33, 0.35 |
| Rounds, judge lag p99, ms | 26 | 240, 251 |

The workers share the judges' processes, which needed no change of the deployment. The lag is far
below its limit of 3 s. A wrong guess about it: spreading the start of the 400 rounds over their
period changed nothing, and was taken out again. Sizing batches by the scan's time alone, without
the wait for the judges, changed nothing here either. It stays, because otherwise busy judges would
shrink the batches and so get more work.

The price of option 2 is the coordinator's time per located extent: about 40 µs under a profiler, on
96,000 extents. That extrapolates to 20 minutes for 2 PB of MooseFS, but over five hours for Ceph's
objects. Locating on the workers is the next step for such a store.

## A move away and back

The first version compared the location that a batch started from, which may be a heal window old,
with a query after the read. A test that moves a chunk every 5 ms, without versions, got a false
`late_heal` in one of about ten runs: the chunk had left the server and come back. Without a version,
a suspect is now read once more between two consecutive queries. 40 runs of the unchanged test then
gave no false finding. Two moves within that bracket still need a version.

## Whose fault a missing copy is

The first rule took the deadline of the server that had lost the copy. A healthy CephFS then got a
`late_heal`: the copy's new server had been killed before any query listed it. The deadline is now the
latest of all servers. The price is that faults which never pause for a heal window put it off.

## Late heals

Holding a mismatch back until it heals or times out would lose it to an overwrite or a coordinator
crash. It is reported at once, and a `late_heal` replaces it. The final audit waits one more heal
window for that, which made the default scenario with `lost_heal` take 31 s instead of 22 s. MooseFS
with a window of 35 s gave seven `late_heal`; the one shown first took 90 s.

The first heal times came from the sample alone, and called all four faults of that `lost_heal` run
healed. A reported mismatch now resumes its fault's measurement. They also counted a peer's later
outage, and showed 8.4 s in a passing run with a window of 2.5 s.

## Total loss

MooseFS takes seconds for each failing read. Rereading all failed blocks three times took 97 s from the
end of the heal window to the verdict. Proving one block takes 22 s, of which 20 s are the second heal
window that an unrecorded outage gets. The probe file is lost too in that case, so only a new file
shows that the clients can use the store.
