# The posix and gluster adapters

## One descriptor per call

Linux reports a failed write-back once per open file. If threads shared a descriptor, one thread's
`fdatasync` could consume the error of another's write, which would then be acknowledged and later be
reported as `lost_write`. Each call therefore borrows a descriptor from a pool. `O_DSYNC` would save a
system call, but it merges ENOSPC from the write (`refused`) with ENOSPC from the sync (`unknown`).

## Where GlusterFS placement comes from

| Option | Result |
|---|---|
| Brick paths in the pathinfo attribute | Rejected. On 10.3 it omitted a killed brick, listed the bricks in varying order, and said `localhost` for a brick that the volume calls `192.0.2.1` |
| `gluster --xml volume info` | Not built. Every client host would need the command and access to glusterd |
| The mount's `.meta/graphs/active/volfile`, and only the `REPLICATE:` name from pathinfo | Chosen. It gave the same placement with one brick of each set dead, and it shows arbiters and sharding |

## Preflight

Testing every pair of hosts is quadratic, so clients form a ring. With 200 hosts simulated in one
process on a shared machine, creating the files and 4,800 synced probe writes took 8.6 s; on separate
machines each host does 24 of them. The probe is skipped for the reference store, where an injected
bug on the probe file would turn `fail` into a configuration error.

## A wrong guess

The first `erased-markers` step zeroed only `trusted.afr.v-client-0`, and expected one stale brick. It
got 601 `lost_write` findings on all three, which looked like a bug in the audit. `md5sum` showed that
the three copies of the sampled file were identical: self-heal had copied the stale brick over the two
intact ones. Zeroing `trusted.afr.dirty` as well gave the expected single stale brick, so the killed
brick's dirty flag probably made it the heal source. A comparison of the three replicas alone would
have passed that run; the tree that the history expects caught it.

## Hung calls and power loss

One run each on GlusterFS 10.3, on a shared machine. With one brick stopped for 90 s, the writes
hung until the mounts gave up on it. The run went on, every late write ended as acknowledged, 108 block reads
were abandoned, and the verdict was `pass`. With all three bricks' file systems shut down under load,
623 block writes were `unknown`, and the verdict was `pass`.
