# Watching a long run

## The problem

The report was written once, after the verdict. Its timeline had only the faults that the verdict retains, and its 48 examples were often 48
neighboring blocks of one incident. Calls were labeled with log positions, faults with rounded run seconds, and the store's logs have UTC.
The coordinator exported a count of findings and a lag. Nothing told the owner at hour 3 that the run had failed.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who renders the report so far | A subprocess of the command that follows the run | A thread of the coordinator or the agent: decoding holds the interpreter lock for seconds, which would count as a stall or an outage |
| How often | Every 30 s, and at most a twentieth of the time | A fixed interval: the cost grows with the run |
| 777,600 faults | One lane per action, with counts in 94 buckets | Merged spans: at 400 servers some fault is always open, so each lane is one bar |
| The time axis | Run time as `h:mm:ss.mmm`, with the UTC time of its start | UTC everywhere: fault times are measured in run seconds, and only calls have a wall-clock time |
| Who runs hooks | The agent, by request | The coordinator: commands come only from each host's own file, and logs are on the servers' machines |
| Where logs are collected | The machines of the finding's replicas, and the coordinator's | All machines: 400 copies for each of dozens of signatures |
| Repeated events | Delivered IDs in the metadata store, with a timeout of 2 s | Waiting for the store, as the first version did: a run that had lost etcd would never have announced its verdict |

## Numbers

A generated directory of 72 hours, with 259,200 samples, 777,600 faults and 4,128 findings, took 3.4 CPU-seconds to render, and gave 200 kB.
The page was inspected in Chromium. `promtool` accepts the alerts, and its unit test fired the one for an absent coordinator.
The systemd unit was checked only with `systemd-analyze verify`.

## What went wrong

The examples were found in one pass and read in a second, by path. A running coordinator replaces that file, so both passes now use one descriptor.
