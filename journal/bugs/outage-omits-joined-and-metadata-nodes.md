# A machine's outage gave no heal window to its joined servers and metadata nodes

**Found by.** An independent tester (a model).

**How it showed.** A cluster's machine was cut off for 18 s, and the store healed in time after its return. A server that had joined on
that machine got 272 findings. The outage of the machine with the store's master gave a `late_heal` on other machines.

**Cause.** The monitor took a machine's nodes from its list of processes. Neither kind of node has a process.

**Fix.** The metadata nodes that the cluster file lists get events. The event of the planned server whose scanner reads a joined server
names it in `joined_servers`, and then counts for both. Events with the joined server's own index were rejected, because the plan's
tables end at the planned servers.

**Cost.** One read of etcd per failed poll of a server's machine. `faults.jsonl` has a new field. A run that loses a machine with a
metadata node for good is `pending`, even if others keep a quorum: stamphunt does not know which ones the store needs.

**Limit.** `stamphunt fault begin` takes no joined server's name, and says so. `metadata` covers every server.

**Tests.** tests/independent/test_joined_server_outage.py.
