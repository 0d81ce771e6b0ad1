# Journal

One file per design decision: the problem, every option with its numbers, and what failed. Figures here are those of their time;
[docs/](../docs) has the current ones. [bugs/](bugs) has one file per fixed bug, named after its symptom.

## Scale and speed

- [Where the time goes](where-the-time-goes.md)
- [The full shape after the redesign](full-shape.md)
- [What broke on separate machines](separate-machines.md)
- [400 servers on one machine](many-nodes.md)
- [200 million writes](long-run.md)
- [Thousands of timeouts](timeout-storm.md)
- [Expected trees for hundreds of replica sets](scale-expected-trees.md)
- [What broke at 400 servers and 5,000 clients](scale-suspicion.md)
- [What ordering by measured times cost and gained](speed-after-measured-times.md)
- [What the recheck queue and rotation cost](speed-after-the-recheck-queue.md)
- [The journal's commit path](speed-journal.md)
- [Batch delay, and the remaining limits](speed-limits.md)
- [The baseline](baseline.md)
- [Goals and results before the recheck queue](goals-before-the-recheck-queue.md)
- [Client batching](client-batching.md)
- [One coordinator owns all fault sequences](one-coordinator.md)
- [The cost of scripted files](scripted-file-cost.md)
- [Estimates in `stamphunt validate`](scenario-estimates.md)
- [The CPU time of clients, relays and scanners](checker-cost.md)
- [The cost of a journal request](journal-request-cost.md)
- [What patching case by case fixed and cost](verdict-corrections-and-their-costs.md)

## Heals and the audit

- [One rule for heals](heal-rule.md)
- [The heal rule decides alone](heal-switch.md)
- [Unobserved heals in the verdict](unobserved-heals-in-the-verdict.md)
- [Faults and stalls in every shard's log](faults-in-the-log.md)
- [Audit: implicit trees, and judging blocks that are being written](audit-fence.md)
- [One recheck queue, and early release](recheck-queue.md)
- [Scanner: buffer size, huge pages and threads](scanner.md)
- [Audit: data that moves, and workers on the history nodes](moving-extents.md)
- [A coordinator restart shortened the heal window of a new copy](new-copies-after-a-coordinator-restart.md)
- [The first write to an extent with too few copies got no heal window](first-write-to-an-under-replicated-extent.md)
- [Stalls, and one index over the timeline](stalls.md)
- [The order of the last steps](closing-order.md)
- [The read-back's replies reach the judge](read-back-replies.md)
- [Copies of scripted files and the heal rule](scripted-copies-and-the-heal-rule.md)
- [Change tokens and the incremental audit](incremental-audit.md)

## History and judging

- [Confirming a record: all copies, or two of three](journal-confirmation.md)
- [Heartbeats between journal nodes](journal-heartbeats.md)
- [The journal's memory growth ends with its first full chunks](journal-memory-plateau.md)
- [Simulating the journal](journal-simulation.md)
- [Journal storage and group commit](journal-storage.md)
- [The judge's rule without a scan](judge-rule.md)
- [Sharing the judge's event loop](judge-scheduling.md)
- [Judge failover, checkpoints and the findings ledger](judge-service.md)
- [The judge's speed](judge-speed.md)
- [I/O errors in the judge's storage, and one merge for its indexes](judge-storage-errors.md)
- [The storage engine of the block index](block-index.md)
- [Finding a block's operations without scanning the log](operation-index.md)
- [Ordering by measured times, against an order without clocks](measured-times.md)
- [Late outcomes are replayed by the same judge](late-outcome-replay.md)
- [Reads wait for a durable registration](durable-read-registration.md)
- [Sealing a segment that has two members](two-member-segments.md)
- [How long `regular` may excuse an unknown write](unknown-writes-under-regular.md)
- [Every short reply is a read of its own](short-replies.md)
- [Checking and exporting JSON Lines](json-lines.md)
- [Relays plan ahead, and clients execute spools](plans-and-spools.md)

## Verdicts, findings and waivers

- [A verdict rests on evidence](verdict-evidence.md)
- [Where evidence is skipped, dropped or exempted](evidence-exemptions.md)
- [Findings are data](findings-table.md)
- [Waivers after the run](waivers-after-the-run.md)
- [Waivers that hide nothing else](waivers.md)
- [A manifest of the damage](damage-manifest.md)
- [Saying only what a finding proves](proven-statements.md)
- [At 400 servers, every error was excused](failed-calls-at-scale.md)
- [Runs that test little](degenerate-runs.md)
- [Five open bugs become stated requirements](assumed-environment.md)
- [A report of bounded size](html-report.md)
- [Watching a long run](watching.md)

## Load, faults and scripted files

- [Aimed reads and steering](aimed-reads.md)
- [Rotation](rotation.md)
- [Steering by zones, and writes that race with the heal](steering-zones.md)
- [Who runs a fault, and what "real" costs](fault-execution.md)
- [Generating faults from state](fault-generator.md)
- [Composing fault sequences from patterns](fault-patterns.md)
- [Link faults](link-faults.md)
- [A failed system call under a seccomp allow list](syscall-faults-under-seccomp.md)
- [An emulated power loss that can show a missing sync](emulated-power-loss.md)
- [A server is described once](described-servers.md)
- [Combinations that the generators could not produce](generator-reach.md)
- [Scripted files: fault scope, spool and rechecks](file-fault-scope.md)
- [A file that is short, long or absent](file-observations.md)
- [More file operations, and strict defaults](file-operations.md)
- [Scripted files](scripted-files.md)
- [The example stores' findings on scripted files, checked by a replay](scripted-findings-replay.md)
- [Replies about scripted files: which faults excuse them, and their account](scripted-reply-account.md)

## Stores and adapters

- [The reference store's protocol](reference-store.md)
- [Short windows, moves, repair and file operations in the reference store](store-moves-repair-and-files.md)
- [The reference store under overload, and its cost at scale](store-overload.md)
- [The posix and gluster adapters](mounted-adapters.md)
- [Adapters for MooseFS, CephFS and sharded GlusterFS](chunk-and-object-stores.md)
- [One placement cache, versions, and readers for 2 PB](placement-cache.md)
- [Placement in bulk](placement-in-bulk.md)
- [The cost of locating holes](placement-of-holes.md)
- [A MooseFS copy with a damaged header passed](moosefs-chunk-validation.md)

## Campaigns and detection

- [Campaigns, and how the mutants are applied](campaigns-and-mutants.md)
- [Raising the share of injections that a run reports](detection.md)
- [The score on unseen mutants](unseen-mutants.md)
- [Gating a release against the last one](release-gate.md)
- [Minimizing a failure](minimization.md)
- [Campaigns on real stores](real-store-campaigns.md)
- [A store that an earlier seed has broken](broken-stores.md)

## Running and steering

- [Processes, the fork server and the metadata owner](process-model.md)
- [The command line: start-up time and exit codes](command-line.md)
- [A run that outlives the coordinator's machine](coordinator-failover.md)
- [Nodes without `launch`, and replaced machines](replaced-machines.md)
- [Changing a scenario during its run](scenario-updates.md)
- [Which directory owns a run's files](directory-ownership.md)

## Tests

- [CI in less than 20 minutes](ci.md)
- [Review of tests and settings that changed after a failure](eased-tests.md)
- [An independent check of the promises](independent-check.md)
- [Tests against stores that have races](real-store-tests.md)
- [A second reading of the tests that the heal rule replaced](review-of-the-replaced-tests.md)
- [The component tests and the independent tests under stalls](tests-under-stalls.md)
- [Simulating whole runs](whole-run-simulation.md)
