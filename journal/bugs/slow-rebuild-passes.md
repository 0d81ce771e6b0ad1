# A rebuild that took four heal windows passed

**Found by** an independent tester (a model).

**Symptom.** After one `wipe_disk`, a store restored its recent writes at once, and the other 256 MiB in address order
within 21 s. With `heal_window = 5` the run passed. The same rebuild from the other end failed.

**Cause.** The comparison of a damaged server trails the rebuild, and sleeps on the first unhealed batch. After the
deadline it compared one more batch of 4 MiB at its old cursor, which the rebuild had passed meanwhile, and ended.

**Fix.** If that batch has healed, the comparison goes on with the remainder: 8 evenly spaced samples of 1 MiB, one of
them at the end of the prefilled data, and then sequential batches. It ends after 256 MiB, 10 s, more than 256 differences
or a new fault. It only queues differences, so the confirmation rule still decides what is a finding. The tester's case
now gives `late_heal`, with 22 s in `heal_times`.

**Cost.** None for a server whose comparison ends before its deadline. Any other is verified after the samples, and is read for up to 10 s.

**What remains.** On a server with more data, a few late blocks that no sample hits, and that are no recent writes, are
found only if they are still wrong when the scrub, a client or the final audit reads them.

**What failed.** At first the sequential batches delayed the verification too. A second tester showed that only 5 of 7 guarded
wipes then ran, and that generated wipes all hit one server.
Sixteen samples in sequence took most of a limit of 5 s, because each batch waits for the judges. They
now run concurrently. A comparison to the end of the data was not tried: it would keep a correct server with terabytes
unverified for hours, and the generator from starting faults on its peers.

**Tests.** tests/audit/recheck/test_overdue_comparison.py.
