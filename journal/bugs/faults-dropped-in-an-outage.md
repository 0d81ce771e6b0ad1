# Listed faults that fall due in an outage

## Problem

5 of 90 runs of a correct store under random faults of the checker were `inconclusive`: too few planned faults
had been carried out. Three things dropped a fault:

- The load ended during a pause of the coordinator, before the schedule ran again.
- An order waited for the metadata store until after the load.
- A periodic fault skipped each missed period, but those counted as planned.

Faults that were not dropped all started at once after the outage, although the scenario had kept them apart.

## Options

| Option | Why not |
|---|---|
| Do not count the missed faults | The run would pass with less than its scenario |
| Start all of them at once | Two wipes that were a heal window apart would destroy every copy |
| Stop the schedule's clock in every outage | It moves faults that were not due, and lengthens loads that missed nothing |

Chosen: a listed fault that starts over 1 s late postpones the following ones, and the end of the load, by
its lateness. So does an order that has waited that long for the metadata store. The load ends only after the schedule
itself has seen the end, which removes the race between the two after a pause. A new coordinator derives the delay
from the begin of each table's latest event, so it needs no state of its own.

In the simulation, an outage of 8 s that covers three faults and the end of a load of 6 s now gives `pass`, with
the three 1 s apart as listed.

## Replaced tests

- `test_missed_periods_are_skipped_but_count_as_planned` asserted the defect. Its replacement,
  `test_faults_that_fall_due_in_an_outage_follow_it_with_their_spacing`, requires every planned occurrence.
- `test_guarded_periodic_fault_does_not_repeat_archived_ids_after_a_restart` keeps its assertions. It now passes
  the number of begun occurrences, because lateness no longer implies that an occurrence is archived.
- `test_run_that_missed_many_of_its_faults_is_inconclusive` provoked the defect with real processes. Its replacement has the same scenario, and
  requires the faults. `tests/coordinator/test_verdict.py` has the limit.
