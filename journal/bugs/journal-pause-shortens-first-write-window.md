# A journal pause shortened the heal window of a first write

**Found by** an independent tester (a model).

**Symptom.** A correct store added the third copy 9 s after an extent's first write, with a window of 10 s.
A 5 s pause of the journal nodes gave 38 `late_heal`.

**Cause.** The search dated quiescent data at its own start, but its generation could be from after the pause.

**Fix.** It uses the time that is read after the generation was taken.

**Cost.** A first write that was not judged before such a pause gets its window from the end of the pause.

**Test.** `test_slow_journal_does_not_shorten_the_window_of_a_first_write` in tests/independent/test_delayed_audit_queries.py.
