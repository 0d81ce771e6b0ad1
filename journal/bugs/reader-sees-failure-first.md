# A reader that saw a step's failure before the writer caused a false `stale_read`

Suspected by an independent tester (a model) after one run, and reproduced in the simulation.

**How it showed.** A store extended a file for an append, lost the bytes, and answered `EIO` a moment later, without a
recorded fault. A read in between found zeros. With `atomic_append` that was a `stale_read`, 12 times in the simulated
run, although the manual permits any partial effect of a failed step.

**Cause.** An observation recorded whether a step had failed when its answer arrived.

**Fix.** If an answer is legal only after a failed step, and a step is still open, the writer waits for that step before
it records the answer. The bounds stay those of the answer's arrival. Every other answer is recorded at once, so a kill
during the wait loses only an answer that the unknown step would have excused anyway.

A loss that only a later sync reports is not covered. Outside faults, that remains a finding.

**Test.** `test_reader_may_see_the_effect_of_a_failure_before_the_writer_does` in
`tests/coordinator/test_simulated_file_errors.py`. The same zeros are a finding if the append succeeds.
