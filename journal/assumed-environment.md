# Five open bugs become stated requirements

## The problem

Five tests were marked as expected to fail, and no code could pass them. In each, the environment
breaks a requirement in a way that gives the checker the same observations as another execution,
which needs the opposite answer. A test that demands one answer for one twin is wrong.

## The decision

Each is now a row of "What you must get right" in `docs/promises.md`, with a test of both twins.
Counting them as unobserved was rejected: the checker cannot see that the case has occurred, so
every run would have to count everything.

| Replaced test | Twins | What the new test asserts |
|---|---|---|
| `test_rollback_of_all_disks_to_after_the_watermark_leaves_a_gap` | All disks roll back by 0.4 s; all nodes crash with intact disks | A reader without memory finds no gap in either. Only the test's own record shows the loss |
| `test_clock_that_steps_and_steps_back_causes_no_finding` | A timely read on a clock that steps and then freezes; a stale read | The logs are equal record for record, and both give the violation. The timely read on a steady clock gives none |
| `test_copy_that_is_moved_away_during_every_read_causes_no_finding` | A copy that is away during each read; a deleted copy | Equal findings. With versions, the same moves give none |
| `test_outages_between_the_heartbeats_are_recorded` | Twenty outages of 0.5 s between heartbeats; a healthy link | Neither leaves a fault or a stall. Longer outages have their own tests |
| `test_unnamed_mounts_and_mounts_through_other_addresses_are_refused` | Unnamed FUSE mounts of MooseFS; `bindfs` views of GlusterFS bricks under the same names | The mount table shows the same type and source, and both are accepted. Through the views, a damaged brick is found |
