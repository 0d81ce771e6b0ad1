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

**All three runs were `inconclusive`,** without a finding: over 99.9% of the writes counted as `not_read`.

## Why the writes were unread

| Cause | Change |
|---|---|
| The observer read at most 65,536 records and then slept for 0.18 s, and a write with its read has five | It reads 262,144, and does not sleep while it is behind |
| A write that no summary covered counted in full, while a met one stood for many | It counts at the mean sample rate |
| The `memory` adapter's heal window is 0.1 s, so a read must follow its write within 0.6 s. With 40 hosts, an outcome waits for up to 1 s in its spool | The writes that the regular batching has made too old are outside the sample. Their copies are still read |

With one shard, 34,000 writes/s and a scan interval of 1 s:

| Version of the third change | Unobserved |
|---|---|
| The observer drops the late writes that have matched | 3.5% |
| The rule drops those of a summary, by their times | 4.2% |
| A listed block opens no obligation for them either | 2.2% |
| The time of such a write no longer dates the later writes of its block | 0.13% |

A longer heal window for the `memory` adapter was rejected, because any store with a short window had the same verdict. So was a shorter
scan interval, which costs one append per host and shard.

One shard at 110,000 writes/s passed a run of 20 s, but only just: 378 of 37,823 writes were unobserved, 355 of them at its start.
The run of 200 million writes has not been repeated.
