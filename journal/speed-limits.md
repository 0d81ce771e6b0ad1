# Batch delay, overload, and the remaining limits

Figures are from an idle 32-core virtual machine unless stated.

## `checker.batch_delay`

`whole_run rated`, 3 s; three runs at 0, and one at each other value:

| Delay | Checker CPU seconds | Blind interval p50 / p99, ms | Checked write fraction |
|---|---|---|---|
| 0 | 13.9 to 14.2 | 2.7 to 2.8 / 5.1 to 5.8 | 0.828 to 0.829 |
| 2 ms | 12.5 | 4.1 / 7.2 | 0.818 |
| 20 ms | 8.1 | 21 / 25 | 0.766 |

In `benchmarks.campaign bugs`, 15 runs per value, a delay of 0 reported 135 of 156 injections, and 20 ms
137 of 156, with no false finding. That comparison is weak: 14 runs at once overloaded the machine, so
that the median blind interval was 85 ms even without a delay, and 131 ms with it. The default stays 0:
2 ms saves only a tenth of the CPU time, and CPU time does not limit a run at this rate.

## Abandoned reads in `nightly`

See [store-overload.md](store-overload.md).

## A history node's memory

The node's private memory was 496, 547, 553, 558, 615, 591, 603, 611 and 615 MiB at steps of 7.2 million
writes. The run was stopped by a timeout before the last step. With checkpoints every 2 s, the journal's
directory held 11.0 to 16.2 bytes per record and copy.
