# The baseline

Tag `baseline`, commit bba999f: the first version in which a whole run works, before any speed work
on the whole system.

It ran three times, alternately with c07423c, on an idle 32-core AMD EPYC virtual machine with one
disk. Both used c07423c's benchmark scripts: `python -m benchmarks.whole_run` on the standard mix, and
`python -m benchmarks.journal --seconds 2` on five cores. Every run passed. Figures are in run order.

| Case | Figure | `baseline` | c07423c |
|---|---|---|---|
| `peak`, 10 s | Block writes/s | 338,544; 365,511; 386,208 | 723,485; 672,669; 649,857 |
| | Per checker CPU-second | 52,424; 56,063; 60,162 | 76,845; 73,648; 70,931 |
| | Checked write fraction | 0.461; 0.453; 0.451 | 0.425; 0.430; 0.430 |
| | Journal wait p99, ms | 51; 30; 29 | 29; 28; 30 |
| | Judge lag p99, ms | 53; 46; 81 | 220; 194; 185 |
| `rated`, 5 s | Journal wait p50, ms | 3.6; 3.8; 3.8 | 2.7; 2.5; 2.5 |
| | Journal wait p99, ms | 7.5; 7.5; 7.5 | 5.5; 5.3; 5.5 |
| | Block writes per checker CPU-second | 4,244; 4,213; 4,199 | 4,739; 4,661; 4,614 |
| `reference`, 12 s | Block writes/s of 22,000 offered | 21,963; 21,977; 21,968 | 22,003; 22,008; 21,996 |
| | Journal wait p50, ms | 14.4; 13.2; 12.6 | 6.0; 6.9; 7.5 |
| | Journal wait p99, ms | 39; 34; 33 | 42; 44; 48 |
| | Block writes per checker CPU-second | 3,843; 3,975; 3,846 | 3,358; 3,341; 3,314 |
| Journal | Million records/s | 1.48; 1.32; 1.55 | 1.64; 1.95; 1.74 |
| | Thousand records per CPU-second | 390; 363; 423 | 421; 513; 450 |
| | p99, ms | 24.3; 24.3; 25.4 | 23.3; 20.9; 21.3 |
| etcd, just before | Million records/s | 0.63; 0.79; 1.00 | 0.81; 0.80; 0.86 |
| Raw `fdatasync` | p99, ms | 0.45; 0.43; 0.41 | 0.45; 0.34; 0.35 |

Worse than the baseline: the judge's lag and the checked fraction at peak, at nearly twice the rate;
and the wait's p99 and the checker's CPU time in `reference`. Spot checks of replicas were also added
between the two commits, and their share of that was not measured.
