# Who runs a fault, and what "real" costs

## Problem

The coordinator schedules faults, but it is also a victim. If it sent "begin" and later "undo", then
`pause` on the coordinator would never end, and a coordinator crash would leave a server stopped.

## Decision

One idempotent RPC carries the whole fault. The agent writes a file, applies the fault, waits on its
own timer and undoes it. The coordinator repeats the same request as a long poll. An event's ID is
(fault, occurrence, slot), so a restarted coordinator rebuilds the order from the timeline alone.

Considered and not built: a separate status query for a restarted coordinator. A crash between
recording the event and sending the order would then skip the fault silently.

An event whose undo fails stays open. Ending it would start the heal window of a server that is still
down, and turn a broken hook into a `replica_mismatch`.

## Random wipes

Waiting one heal window after the previous wipe is not enough: a kill inside that window can keep the
wiped node from healing. Waiting for a window without any fault never ends under periodic kills. So
an unsafe wipe hits the same node again, which cannot take a second copy. The price is that under
dense faults all wipes hit one node.

## Real disks

One run each, on a shared 32-core machine with a load average of about 24.

| Operation | 4 GiB image | 1 TiB image |
|---|---|---|
| mkfs.ext4 and mount | 68 ms | 101 ms |
| Fill to 100% | 14 ms | 2.8 s |
| Refill when nothing was freed | under 1 ms | 1 ms |
| Shutdown, unmount and mount | 87 ms | 635 ms |
| Host disk used afterwards | 2.6 MiB | 111 MiB |

100 images were created and mounted in 1.0 s on six threads. The median 4 KiB overwrite with
`fdatasync` took 2.4, 0.30 and 0.49 ms on the host, alternating with 1.9, 0.63 and 0.73 ms through
the loop device. So real disks are cheap enough to be the default for root, but journal latency
should be measured without them.

`fallocate` writes no data, so images are sized generously (4 GiB plus four times the estimate)
instead of tightly: an image that fills up by itself would be an unrecorded fault. The filler is an
unlinked file, which needs no cleanup after SIGKILL. It must be closed before an unmount.

## Namespaces and partitions

Private namespaces make cleanup the kernel's job, but only runs of the reference store use them. For
another store, a hook that remounts a brick would act on a private copy of the mount table, and a
client library would lose its network.

On a cluster, nftables cannot tell which node of a machine made an outgoing connection. `SO_MARK`
could, at the price of privileges in the transport. Instead a partition cuts off the machine, and the
other servers on it get events too, so that their heal windows are right.
