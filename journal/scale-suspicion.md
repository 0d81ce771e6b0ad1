# What broke at 400 servers and 5,000 clients

All figures are from `python -m benchmarks.scale`, one run each, on a 32-core machine. Other
programs kept its load average between 20 and 40.

## Four threads in every process

At 100 servers, 1,613 processes had 8,331 threads, so 400 servers would have passed the default
`pid_max` of 32,768. uvloop's `sock_connect` resolves the address without a socket type, which
misses its shortcut for numeric addresses and starts libuv's pool of four threads. The transport now
resolves with a type and connects by itself. 200 servers then had 4,835 threads in 3,222 processes.

## Failure detection that sustained an overload

A relay that had no reply from a shard for 0.2 s asked all 12 history nodes for a new leader. A
gateway did the same with a group's three servers, and each of those probed its peers and read the
metadata store. One failed node makes that cheap. A slow machine makes every pair do it at once.

| 2,000 block writes/s offered, machine saturated | Fixed 0.2 s | Adaptive |
|---|---|---|
| `journal.locate` per second | 17,089 | 2 |
| `filestore.locate` per second | 23,972 | 264 |
| Metadata reads per second | 1,676 | 49 |
| Journal wait p50 / p99, ms | 4,380 / 7,054 | 962 / 1,923 |
| Lowest sampled block writes/s | 611 | 1,289 |

Both runs passed. The second also had spot checks, which add load, gateways that reuse their
connections for these queries, and relays that find the leaders before the load. So only the query
counts can be credited to the timeout alone.

The timeout is now 0.1 s plus four times the mean latency, and at least 0.2 s. It is unchanged
while replies take under 25 ms. A sample counts as at most the current timeout, so one stalled node
raises it little. The cost is a later failover on a system that is already slow.

Not tried: asking only the members of the open segment, which divides the queries by four but keeps
the feedback; and a longer fixed timeout, which would break the goal of 1 s for a failover.

## Wrong guesses

- We expected start-up to be the problem. It took 17 to 22 s in every run, without any change.
- We expected the history nodes to limit the rate. They used 3.2 of 27 cores. With 0.4 writes per
  client and second nothing is batched, so each operation pays for a wake-up in every process that
  it passes. Scanners were the largest part, with 7.6 cores for spot checks and rounds.
