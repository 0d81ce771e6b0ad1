# `clean` deleted the only history after a power loss

**Found by.** An independent tester (a model).

**How it showed.** On XFS, `status.json` was empty after a power loss. `clean` deleted the journal, and said that the
history remained.

**Cause.** An unreadable status counted as the phase `starting`, in which a run has no history.

**Fix.** It counts as `prefill`, so every command assumes that the run has written.

**Test.** `tests/independent/test_crashed_directories.py`.
