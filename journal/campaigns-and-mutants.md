# Campaigns, and how the mutants are applied

## One process per run

A campaign could call the run's code in its own process, or start `stamphunt run`. A run forks its nodes
from a parent that must have one thread, and may enter private namespaces. Neither can be repeated in one
process, so each run is a child process. Only that design was built. It also means that a run that crashes
costs one `inconclusive` entry, and that `--resume` reuses the run's own `--resume`.

`--budget` never cuts a run short, because a shortened run has fewer heal windows and proves less. It
starts a run only if one of the mean duration would still fit.

## Causes

Findings were grouped by kind, source and wrong servers, so three bugs on 400 servers gave 69 causes.
Grouping by the preceding fault sequence alone is no better for a bug that strikes at random: two runs
with `lost_heal` and `torn_write` had 24 different sequences before their `replica_mismatch` findings. The
report therefore has one row per kind, four in that case, and lists the sequences inside it by frequency.

## Mutants as text edits

Switches in the store would put 52 errors into its normal code. Replacing methods at run time would copy
whole methods, which then go stale unnoticed. A mutant is instead one replacement of text in a copy of the
source, and a test fails if that text no longer occurs exactly once.

A model wrote them from the store's source, without reading the fault generator. Eight are kinds that were
already known to survive, and went into the seen half. The unseen half is a random sample of the other 44.
None was dropped for being hard, and none was first shown to be detectable, so some may have no effect
under any fault that exists today.

A wrong guess: the harness's own test expected `data_never_synced` to fail after a power loss on all
servers at 3 s, and got `pass`. The log restores every record until the store has recorded a sync of the
data files, which it does when idle or when a segment is full. With an idle phase first, the run fails.

The unseen half has now been read. A new score after further tuning needs new mutants.
