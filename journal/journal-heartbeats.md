# Heartbeats between journal nodes

## Problem

Every node polled every other one ten times a second: 60, 289 and 1,301 heartbeats/s for 3, 6 and 12
nodes, and 22,000 for 48.

## Decision

A node polls its neighbors at the full rate: the two nearest stable nodes on each side, and the members
of its segments. The others share about 20 polls per second. In the simulation a node sends under 62 per
second with 12 and with 24 nodes. Up to 6 nodes, nothing changes.

Not built: a lower rate for all, which delays every failover; and gossip, because an election needs to
know whom a peer hears directly.

A distant node's status is stale, which matters in three places:

| Case | Rule |
|---|---|
| A distant node still reports the dead leader as alive | Only a leader's neighbors report support, and its first successors count only their own neighbors |
| A distant node has lost only its own link to the leader | It counts everyone's support, and waits one slow interval longer |
| A node is cut off, and still believes in distant nodes | It opens segments only with neighbors |

The third was missed at first. An isolated leader that still reached the metadata store opened two more
segments with distant members, and each new epoch restarted its successor's timer: a wait of 1.27 s in
2 of 18 seeded failovers on 12 nodes. With the rule, 100 of 100 took under 1 s.

## Connections

Each relay still connects to every leader, because it writes to every shard. That is the product of
client hosts and history nodes, but at most one connection per history node for a relay. Forwarding
through one node would add a hop to every operation.
