# SQLite's errors had no test, and one escaped

**Found by.** A model, while writing tests for the handling of `sqlite3.DatabaseError`.

**How it showed.** With a damaged header in `metadata.sqlite`, `merge_write_ahead_log` raised "file is not a database".
It runs before the reports of a run that already has its verdict are written.

**Cause.** It ignored only `OperationalError`, a subclass.

**Fix.** It ignores `DatabaseError`. The other handlers were right: damage is refused as such, a file that cannot be
opened is a configuration error, and a failed commit is an outage that changes nothing.

**Test.** `tests/metadata/test_sqlite_errors.py`.
