# The documents contradicted each other and the code

**Found by** a model that compared the documents of b78b5ee with each other, and independent testers (models).

**Cause.** Rules were stated on several pages, and a change rewrote only one of them.

**Fix.** Each pair was compared with the code.

| No. | Subject | What is true, and what changed |
|---|---|---|
| D1 | A run without any write | It is `inconclusive`, unless `read_fraction = 1` asks for no writes. The claim that it passes with a warning is removed |
| D2 | The blind interval | Typically one round trip, and several at the 99th percentile. On one machine, a descheduled client lengthens the 5 µs. `promises.md` and `ordering.md` say both |
| D3 | A spool for scripted files | They have one now, so the caveat is removed |
| D4 | Every stored byte of scripted files | Every extent is compared now. Holes over 1 MiB are sampled, and counted as `large_hole` |
| D5 | False findings on moving data | Without versions, a copy must be missing again one heal window later, and what remains is a known issue. `findings.md` and `promises.md` refer to those |
| D6 | Intervals "certain to contain the calls" | Estimated bounds need an assumption. `ordering.md` now begins by saying so, and it is a known issue |
| D7 | Why `atomic_refusal` defaults to `true` | It is a promise that stamphunt checks. The stated reason was wrong: write(2) permits a failed direct write to change the file, and ext4 and XFS do that. `mounted-stores.md` is corrected. The default stays, because `false` would hide applied refusals |
| D8 | Whether `verify` writes | It writes no data file. After failed reads it writes to the file `probe` and to a new file, and a read may make a store repair a copy. `commands.md` says so |
| D9 | The files that `check` needs | `run.json`, `history/` and `evidence.json`; for a run of 0.1.0, `verdict.json` replaces the last. Only `findings.md` lists them |
| D10 | `expected_stamps`, and exact counts | At most 256 stamps. Counts cover what was read, and a failed run may stop its read-back. `findings.md` says both |
| D11 | A write that was never issued | `foreign_block`, or older content if its writer used that sequence for another block. `findings.md` refers to that limit |
| D12 | A prefill without progress | Errors of the store end it with exit code 2. The step's own, much later deadline is a resumable stop. `coordinator.md` names both |
| D13 | Continuing a failed run | `--resume` does, and `--continue-from` refuses. Both pages name their option |
| D14 | Exit codes | A full disk gives 4, except while the history is saved: the verdict is written by then, and stands. `commands.md` says so |
| D15 | Copies of a record | Three, or two while only two nodes are usable. `journal.md` is corrected |
| D16 | Access to metrics | They take no token. Outside loopback they need a client certificate; on loopback they are plain HTTP. `clusters.md` is corrected |
| D17 | How far a stall extends a window | A stall is the part of a delay beyond a tolerance of 2% of the heal window, so a freeze of 5 s is a stall of 4.8 s. `faults.md` defines it |
| D18 | `--budget` | The first run always starts, and later ones by their expected duration, as `campaigns.md` says |
| D19 | "Adapters keep working" | The changelog now names the exceptions |
| D20 | "Every key has a default" | An empty scenario is valid, but a table can have required keys. `scenarios.md` is corrected |
| D21 | Incomplete lists | `scenarios.md` links to all adapters, and `scenario --help` has `randomized`. `fault` accepts `metadata`, as `commands.md` says |

A tester also reported D7 after a `refused_write_applied` on plain XFS and ext4. That finding is right.

`store-defects.md` had blamed caches for the wrong sizes on sharded GlusterFS volumes. A hole that is punched beyond
the end extends the file, and write-behind with a listing causes others (`file-operations.md`). The page has a command
for each. The two wrong sizes that neither explains are listed as not confirmed.

**Test.** `tests/test_repository.py` checks links and anchors, and `tests/model/test_scenario_file.py` the documented
defaults. No test compares prose.
