# A continuation judged earlier scripts by its own contract

**Found by** an independent tester (a model).

**Symptom.** A run of b78b5ee passed, and its continuation with the same scenario reported `lost_write` on an untouched store,
because the default of `sync_reports_loss` had changed. After a change of `atomic_append`, `check` failed a run that had passed.

**Cause.** The log has the scripts of all runs, and each was judged with the newest contract.

**Fix.** `run.json` keeps the earlier runs' contracts. Each of the two promises applies to a script only if the script's own run
made it too. Refusing the change would have blocked every upgraded run.

**Cost.** One contract per earlier run in `run.json`. Continuations by b78b5ee recorded none, so the contract of the last of them
counts for the runs before it.

**Test.** `tests/independent/test_changed_contract.py`.
