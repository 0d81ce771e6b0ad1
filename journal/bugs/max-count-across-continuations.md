# `max_count` counted the findings of earlier runs

**Found by.** An independent tester (a model).

**How it showed.** A run passed with 17 waived findings and `max_count = 26`. Its continuation had 17 more,
and failed.

**Cause.** A continuation reads the earlier findings from the journal, and they did not say which run had
reported them.

**Fix.** A finding has its run's `continuation_index`, and only a run's own findings count. Those that an
earlier release has journaled lack it, and still count.

**Test.** `test_max_count_applies_to_each_run_of_a_continuation` in `tests/findings/test_recurrence.py`.
