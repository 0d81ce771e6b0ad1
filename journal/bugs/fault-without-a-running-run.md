# `stamphunt fault` did not explain a location without a running run

**Found by** an independent tester (a model), as two leads.

**Symptom.** With the file of a cluster whose run had ended, it blocked for 60 s. With a campaign's directory, it said only "cannot read .../token".

**Cause.** It shared its lookup with `explain`, which may query an ended run, and it took the campaign's lock for that of a run.

**Fix.** Both are refused at once. The error for a campaign names the directories of its running runs.

**Tests.** tests/deployment/test_fault_locations.py.
