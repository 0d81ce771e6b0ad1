# A resumed run of the previous version could not pass

**Found by** an independent tester (a model).

**How it showed.** The previous version was stopped after a judge had written a checkpoint, and this version
resumed the run. It ended `inconclusive`: "the counts of the block writes add up to 1,502, but there were 758".

**Cause.** The accounting compares the judge's counts with totals that the ordering stage keeps. An older
checkpoint lacks those totals, so they started at 0. The saved baseline of a continued run lacks them too.

**Fix.** When such a checkpoint is restored, the totals start at the judge's counts plus the outcomes that
still wait in the stage. An old baseline uses the judge's counts. The comparison then covers only the records
after the upgrade.

**Tests.** tests/judge/ordering/test_old_stage_checkpoint.py.
