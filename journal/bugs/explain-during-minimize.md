# `explain` failed while `minimize` ran

**Found by** an independent tester (a model).

**Symptom.** It waited 60 s for the nodes of a finished run, and exited with 2.

**Cause.** Any holder of the lock counted as a running run.

**Fix.** A complete run is explained from its saved history, whoever holds the lock.

**Cost.** None.

**Test.** `test_explain_answers_while_minimize_holds_the_directory`.
