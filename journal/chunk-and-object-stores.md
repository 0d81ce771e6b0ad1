# Adapters for MooseFS, CephFS and sharded GlusterFS

## The problem

Trial adapters made chunk files and objects look like whole files. Each server then needed a mount, CephFS
worked only with as many OSDs as copies, and a chunk that moved restarted the audit. The built-in adapters
locate each extent on a client host, and send the server a key.

## Where the placement comes from

| Store | Option | Result |
|---|---|---|
| Ceph | `ceph osd map` for each object | Rejected: 0.44 s per call |
| Ceph | `ceph pg dump` | Rejected: it comes from the manager, and lags behind the map |
| Ceph | The OSD map and `osdmaptool`, with the name's hash computed here | Chosen: one call of `ceph` per query, shared by concurrent queries. A test compares the result with `ceph osd map` |
| MooseFS | The master's wire protocol | Not built at first: it would tie the adapter to one version. Now used, see `placement-of-holes.md` |
| MooseFS | `mfsfileinfo` for 128 files at a time | Chosen at first. It omits holes at the end of a file, so an error after some chunks must not be read as holes |
| GlusterFS | The pathinfo of a shard through a client's mount | Fails with EPERM |
| GlusterFS | The same through a mount with `--client-pid=-1` | Chosen. That mount answers ENOENT while a replica set is down, so a shard is a hole only if all sets were up before and after the query |

## Reading a Ceph replica

`ceph-objectstore-tool` needs a stopped OSD, so the adapter uses the OSD's FUSE view. Ceph's source shows that
the view copies an object at the first open, and shares that copy until the last close. Overlapping readers
would get old bytes, so they take a lock. The kernel also caches the size, so the reader forces a refresh.

## Results that looked wrong

| Result | Cause |
|---|---|
| 18 `replica_mismatch` after `add-brick` | True. The brick's log had a write that failed with EBADF, and the next heal was 600 s away. The scenario's 15 s window was not promised, so the example now sets `cluster.heal-timeout` |
| 13,515 `replica_mismatch` after three full disks in turn | True. A brick's health check had ended it on ENOSPC, and no hook restarted it. The example turns that check off |
| `inconclusive` on CephFS, for errors outside faults | Ours. Ceph drops a dead OSD from the acting set, so the blocked extents were on sets without a victim. A fault now concerns every under-replicated set |
| `late_heal` on CephFS | Ours. The missing copy was blamed on the server that an earlier rebalance had removed, with its earlier deadline. The deadline is now the latest of all servers |
| The final audit of a failed MooseFS run had not ended after 14 minutes | Ours. The store kept moving chunks, and each new copy of reported damage got a heal window |
| `pass` in six runs with `cluster.force-migration on`, while a plain script lost 1 to 4 writes per run | We suspected that the load overwrote the losses. A wrapper that read each block before its write found none in 37,000 writes. A file that migrates gets few of the load's writes, so the race is just rare. One of the next four runs had 3 `lost_write` |
| `replica_mismatch` on CephFS after a power loss | True, but no defect. Ceph's log showed a throttled recovery of about 70 s, and the window was 25 s |
| `corrupt_block` in scripted files on CephFS | True. A first plain script, with one byte value per write, saw nothing. With bytes that encode their offset, it saw data at wrong offsets |
