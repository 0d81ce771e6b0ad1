# The preflight check refused a store that was moving an extent

**Found by** the generated simulation, with seed 804058 on 43a1c59.

**How it showed.** `--continue-from` ended with exit code 2 on a correct store: "the store names 2 servers for a block that was just written".

**Cause.** All problems of the sample blocks shared one deadline, a heal window after the writes. The check waited for lagging copies, and a move of 0.33 s began 0.32 s before that deadline.

**Fix.** A set-up error persists, so each problem has its own deadline, from the time when it was first seen.

That was not enough. An independent tester (a model) alternated the goal of MooseFS files between 3 and 4, and 3 of 5 starts were refused:
two brief lacks of one copy, 10 s apart, counted as one. Clearing a block once all its copies were correct failed too, because some copy was nearly always in transit.
Now a problem of one block on one server must last without a break. A round that lists too few servers is no break:
a third tester showed that repeated `UNKNOWN_EXTENT` answers let swapped directories through otherwise.

**Cost.** A refusal can take longer if another block's copy lags first.

**Test.** `test_preflight_check_refuses_only_a_persistent_lack_of_copies` in `tests/coordinator/test_simulated_placement.py`.
