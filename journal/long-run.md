# 200 million writes

**Question.** Do memory, a judge's takeover or `explain` grow with the length of a run?

**Method.** `python -m benchmarks.long_run --rate 650000 --overrides '{"duration": 520}'`, three times on 32 idle cores, before the observer's
heaps. It reached about 415,000 writes/s. One history node is killed, and another is wiped.

| At 20, 100 and 200 million writes | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Largest judge, MiB | 418, 474, 431 | 408, 406, 437 | 414, 461, 401 |
| Largest journal, MiB | 216, 246, 246 | 212, 217, 217 | 213, 216, 216 |
| Largest relay, MiB | 219, 259, 259 | 216, 260, 260 | 213, 245, 245 |
| Coordinator, MiB | 116, 117, 117 | 109, 110, 110 | 109, 110, 110 |
| Takeover at 20 and 200 million, s | 4.27, 4.37 | 4.28, 4.04 | 3.82, 5.68 |
| The command `explain`, s | 1.31, 1.13, 1.45 | 1.07, 0.88, 1.09 | 0.92, 1.02, 0.99 |
| Its query alone, median ms | 18, 162, 66 | 21, 55, 97 | 17, 49, 100 |
| Retained snapshots on disk, MiB | 388, 2,017, 2,361 | 325, 1,806, 2,049 | 347, 2,088, 2,230 |
| Seconds of paused load | 14 | 29 | 13 |

Memory is flat in the second half, and the takeover and the command stay within twice their first time. The query alone takes 4 to 6 times as long.

**All three runs were `inconclusive`,** without a finding: over 99.9% of the writes counted as `not_read`. The cause is not confirmed.

- `ShardObserver._follow_writes` reads at most 65,536 records and then sleeps, so it cannot follow a faster log. A write that no summary covers counts in full, unsampled.
- The `memory` adapter's heal window is 0.1 s, so a read must follow its write within 0.6 s.

Skipping that sleep after a full read was tried at 150,000 writes/s on three shards, with a window of 600 s. Neither version left a write unobserved, so that rate
decides nothing, and the change was not kept.
