# Batch delay, and the remaining limits

Figures are from an idle 32-core virtual machine unless stated.

## `checker.batch_delay`

`whole_run rated`, 3 s; three runs at 0, and one at each other value:

| Delay | Checker CPU seconds | Blind interval p50 / p99, ms | Checked write fraction |
|---|---|---|---|
| 0 | 13.9 to 14.2 | 2.7 to 2.8 / 5.1 to 5.8 | 0.828 to 0.829 |
| 2 ms | 12.5 | 4.1 / 7.2 | 0.818 |
| 20 ms | 8.1 | 21 / 25 | 0.766 |

A first comparison of detection rates was worthless: 14 runs at once overloaded the machine, so that the
median blind interval was 85 ms even without a delay. It was repeated with one run per 4-core machine,
on all nine bugs and seeds 1 to 13 of `benchmarks.campaign bugs`:

| Delay | Injections reported | `stale_replica` | `early_ack` | `late_write` | Blind interval p50 / p99, ms | Checker CPU seconds |
|---|---|---|---|---|---|---|
| 0 | 93.5% (1,131/1,209) | 149/159 | 91/101 | 110/117 | 5.8 / 35.7 | 50.2 |
| 20 ms | 93.3% (1,118/1,198) | 141/154 | 102/109 | 96/104 | 19.5 / 42.5 | 44.0 |

Neither had a false finding, or missed a stored injection or a forbidden read. The guess that a delay
costs detections was wrong for these bugs, whose effects last far longer than 20 ms. But a read that is
stale for less than the blind interval cannot be found at all, and the campaign has no such bug. The
default stays 0, because CPU time does not limit a run at these rates.

## Other limits

| Subject | Entry |
|---|---|
| The journal's rate and wait | [journal-request-cost.md](journal-request-cost.md) |
| The judge with many open operations | [judge-speed.md](judge-speed.md) |
| Block queries and judge lag | [judge-scheduling.md](judge-scheduling.md) |
| Abandoned reads in `nightly` | [store-overload.md](store-overload.md) |
