# `pending` blamed a fault when a script's copies kept moving (K9)

Found by a model, when it reran the cases of an independent tester (a model).

**How it showed.** A correct store moves one copy of every file every 20 ms, without end. The false findings of b78b5ee
are gone, but two scripts were not compared, and the verdict was `pending`: "a mismatch is within a fault or its heal
window". The run had no fault. With a move every 0.3 s, two of two runs passed.

**Cause.** A comparison locates a script's files and then reads them. If that takes longer than the time between two
moves, a copy is absent each time, and never twice at one location. The timeout had only one text for such a mismatch.

**Fix.** If most comparisons found a new location, the reason says that the copies kept moving. The verdict stays
`pending`, as for blocks, because one copy was never read.

**Test.** `test_copy_that_moves_during_every_read_is_named_as_the_cause_of_pending` in
tests/coordinator/test_simulated_files.py.
