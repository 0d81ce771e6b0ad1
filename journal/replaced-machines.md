# Nodes without `launch`, and replaced machines

## Problem

A node stopped when its standard input closed, because a signal to `launch` reaches only the local end of
ssh. So a closed terminal, or a crash of the machine with `launch`, ended every node and the run. On 8
machines, a replaced client machine then never joined, and the load stayed at half.

## Stopping is a request

The end of the input now means nothing. Ctrl-C sends one byte, which the node turns into SIGTERM.
That needs two more things:

- A node must survive its output. A write to a dead pipe raises an error in whichever child makes it, and
  a stalled connection blocks it. So the node and its children write to a file, and the node copies that
  to its stderr only while `select` says that this cannot block.
- A second `launch`, or a reconnection, must not start a second node. The node locks its log file. A later
  `stamphunt node --launched` finds the holder with `F_GETLK`, and forwards requests and output for it.
  The lock is a POSIX one, because a child that hangs in the kernel would keep an inherited `flock`.

| Option | Why not |
|---|---|
| Always start a daemon, and a relay beside it | One more process per machine, and a second path for errors at the start |
| A control socket in the abstract namespace | It has no permissions, so any local user could stop the node |
| SIGTERM stops all nodes, as before | A clean shutdown of the machine with `launch` would end the run |
| SIGTERM stops no node | Scripts that end `launch` after their run would leave nodes behind |

So SIGTERM stops a node unless the announced run is running. The node decides that, because `launch` may not reach etcd.

## Replacing a machine

No new mechanism was needed. Writer IDs are reserved in etcd, a journal segment names each member's incarnation,
so an empty disk never counts as a member, and sealed segments are copied to the nodes that lack them.

Measured in network namespaces, at 200 block writes/s, on a machine with a load average of about 300 on 32 cores.
A client machine and a history node lost their processes and disks together, stayed away for over 12 s, and
returned with new IP addresses. Seconds from the start of a new `launch`, in three runs:

| Event | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The client's writes are acknowledged | 14 | 31 | 28 |
| The history node leads a shard | 15 | 36 | 31 |
| Its judge has judged records | 16 | 44 | 32 |

The checks ran one after another, so the later rows are upper bounds. Most of the time is the start of Python. In run 1 the load
fell from 200 to 100 writes/s, and was back at 200 about 3 s after the machine's agent first answered. The new disk
had every segment of the old one.

Endpoints are resolved at each connection, so a host name may move to another address. A new *numeric* address,
or a new name, is not supported during a run: the endpoints are part of the spec, whose checksum is in every
connection's token, and each process would have to watch etcd for changes. `run --resume` takes new addresses.

A wrong guess: the first test waited for the old node's segment files before it destroyed the node. At this rate the
records stay in the write-ahead log for over three minutes, so that wait timed out once. The next version expected each
shard's first epoch, which is empty, and so has no files, if its leader changes at the start.
