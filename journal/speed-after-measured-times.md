# What ordering by measured times cost and gained

The client, the relay and the judge's input were rewritten, so that calls are ordered by their measured
times and no call waits for the journal. The question was whether the peak survived.

Commit 9bd6218 and the new code ran alternately on one 32-core virtual machine, with
`python -m benchmarks.whole_run peak reference --duration 15s`. The third pair had the most CPU steal.

| Case | Figure | 9bd6218 | New |
|---|---|---|---|
| `peak` | Block writes/s | 998,987; 1,057,719; 831,666 | 1,143,692; 1,142,956; 928,928 |
| | Per checker CPU-second | 96,844; 110,308; 86,583 | 95,200; 100,469; 81,373 |
| | Checked before an overwrite | 41%; 41%; 42% | 54%; 54%; 54% |
| | Blind interval p50, ms | 8.2; 7.8; 9.7 | at most 0.001 |
| | Journal wait p99, ms | 16; 16; 19 | 651; 623; 741 |
| | Judge lag p99, ms | 78; 71; 81 | 4,194; 3,527; 3,846 |
| | Time to the verdict, s | 0.87; 0.80; 0.95 | 3.7; 2.9; 3.7 |
| `reference` | Block writes/s | 22,023; 22,034; 21,970 | 22,028; 22,034; 22,032 |
| | Lowest second | not recorded | 20,817; 20,076; 14,575 |
| | Per checker CPU-second | 3,707; 3,671; 3,563 | 5,574; 5,631; 4,300 |
| | Judge lag p99, ms | 37; 37; 41 | 115; 115; 120 |

Three figures at the peak are far worse. They bought an exact order on one machine, and a load that does
not depend on the slowest history disk.

- The journal wait is now the commit time of a relay's whole batch. No call waits for it.
- The judge lag misses its goal of 3 s at the peak, and the verdict waits for that backlog. A likely cause
  is that three judges now also sort 2.3 million operations/s. That was not traced, and more shards were
  not tried.

With 5,000 clients on 200 simulated hosts, one run of 300 s reached 2,811 block writes per checker
CPU-second. Commit 9bd6218 was not run beside it; an earlier measurement of it gave 683.
