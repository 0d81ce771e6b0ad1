# CI in less than 20 minutes

## The problem

`.ci/run` took 46 minutes on 32 cores, and about one test failed per run. The slow tests had eight
workers, on the assumption that each needs four cores. Nobody had measured that.

## The measurement

All 3,622 tests of 2d096e4 ran once on 28 workers, the slow ones in random order. Each worker had
its own ext4 file system and its own `cpuacct` cgroup. Other jobs shared the machine: it was 7% idle,
and the tests got 16.5 cores on average. So the elapsed times are too long for an idle machine.

| Tests | Count | Elapsed s | CPU s |
|---|---|---|---|
| Quick | 2,626 | 2,176 | 1,531 |
| Slow, real processes | 552 | 14,499 | 10,202 |
| Slow, GlusterFS, MooseFS or CephFS | 73 | 2,776 | 2,129 |
| Slow, whole runs on virtual time | 236 | 7,869 | 4,523 |
| Slow, other simulations | 135 | 1,103 | 589 |

The run took 1,146 s and no test failed, with a load average of 100 to 170. One run proves little,
but it suggests that the shared disk hurt more than a lack of processor time did.

The first guess was that the tests mostly wait, and that 60 workers would do. That was wrong.
**The suite is CPU-bound:** 19,000 CPU-seconds are 593 s of 32 cores. A profile is flat: 50% in the
interpreter, 23% in the kernel, 5% in NumPy, 5% in LLVM loading kernels. From here on, only cheaper
tests make CI faster. Each further 32 CPU-seconds cost one second.

## What was chosen

- **One worker per core, less two.** A slow test used 0.66 cores on the overloaded machine.
- **Longest first**, one test at a time. The longest takes 216 s, and in file order it can start last.
  Durations are keyed by the test's name, so they survive a move. An unrecorded slow test counts as 60 s.
- **A quick test of more than 5 s is slow.** That moves 114 tests with 790 of the 1,531 CPU-seconds,
  and keeps `make test` short as tests are added. CI runs both groups.
- **A file system per worker:** ext4 on a loop device whose image is in memory. `fsync` waits for no
  other test, and `O_DIRECT`, holes and ENOSPC remain those of ext4, which plain tmpfs would not give.
  It took 35 GB of memory, mostly deleted files that in-process tests leave open.
- **A session per worker.** With autogroups, Linux divides processor time by session. Each node of a run
  has its own session, while all pytest workers shared one, and with them every store that a test
  serves from its own threads. Under load, CPU-bound tests in that session got 0.25 to 0.45 cores.
- **Simulations have niceness 5.** For the same reason `nice` alone would change nothing: the
  simulation needs a session of its own, and that session's niceness. With 10, the longest one
  (266 CPU-seconds) could by estimate come near pytest's timeout of 600 s.
- **`OPENBLAS_NUM_THREADS=1`.** `import numpy` took 0.97 CPU-seconds on 32 cores, and takes 0.10.
  The command already set it, but workers and the nodes that tests start directly did not.
- **Cached bytecode.** With `PYTHONDONTWRITEBYTECODE` set, a collection took 13 CPU-seconds per worker.
- Packages and lint run beside the installation, and the minimum-versions check beside the quick tests.
  A lock keeps two runs apart.

## The result

One run of 2af11bb, with 3,805 tests, took **1,037 s**: 38 s to install, 45 s to compile, 69 s of quick
tests and 885 s of slow ones. Other jobs took about half of the machine, and 186 threads were runnable
on average. The tests used 15,449 CPU-seconds by `getrusage`, against 17,732 for 3,622 tests before.
The changes were not timed one by one, and no run had an idle machine. `tests/durations.tsv` is from this run.
On six workers of the loaded machine, `make test` took 175 s and 770 CPU-seconds with isolated file systems.
Later, with 430 more tests, it took 520 s and 940 CPU-seconds on the disk that the other jobs also kept busy.

Three things failed:

- The minimum-versions check ran beside the first, heaviest slow tests and on the shared disk. Its default
  run was stalled for 33 of 60 s, which is `inconclusive`. The guess was the disk. With its own file system
  it passed, but was still stalled for 24 of 63 s at a load average of 180, so the processor is the main
  cause. It now ends before the slow tests start. The tests of the default run have the same limit.
- `--basetemp` was passed in `PYTEST_ADDOPTS`, and so reached a pytest that a test starts.
  It is now on the command line.
- `test_action_covers_only_the_script_damage_of_the_last_audit[repair_and_return-table-fail]`, on virtual
  time, showed a real bug: a repair that the last comparison saw did not end a waiver.

## Failures of the first whole runs with the heal rule and the table of findings

| Test | Cause | Change |
|---|---|---|
| Three of `test_crashed_directories.py` | A product bug that only a fresh state directory shows: nothing created it, so there were no durable commit marks | It is created |
| `test_correct_store_passes[BriefMoves]` | The heal observer overloaded the store; see [heal-rule.md](heal-rule.md) | Reads by range, and a backoff |
| `test_repair_during_the_run_ends_a_waiver` | The load overwrote the damaged block after 0.1 s. It was the last one that the server had missed, so no hold could exist yet | The test damages the first missed block. Its seed and assertions are unchanged |
| `test_generated_cases_find_a_removed_fix[waive_for_any_fault]` | The function that it replaces had moved, so the fix was not removed | It replaces the function in its new module |
| `test_further_damage_of_a_scripted_file_is_not_waived` | Its mock lacked the script's steps | Real evidence |

At a load average of 390, four more tests failed on timeouts or judge lag, and a worker got a SIGTERM, probably from outside the suite.

## Admission by idle processors

With other jobs on the machine and a load average over 300, three tests failed within the first 13%, all for lack of processor time. A slow test now starts only while
under 85% of the processors are busy, or after 30 s. Its gain was not measured by itself.

`test_cost_of_a_sparse_store_follows_the_written_bytes` failed in 4 of 78 runs, with three at once on two cores. The first guess was the observer's polls, and was wrong: the final audit
sometimes leaves a suspect undecided, and reads it once more. The test now allows for that, at most once per suspect, and passed 42 of 42.

A whole run of 8c709171 took 1,277 s, with about 90% of the processors busy. Other jobs took four cores for five minutes of it.

`.ci/minimum-versions` waits for the quick tests before its default run, and accepts unobserved heals like the tests in real time.

## Races and hangs that a whole run meets

Two whole runs of f565abae each failed one test, and neither for lack of processor time. The tests of `faults`, `end_to_end` and `cli` then ran with five to ten at once on four cores.
The verdicts of one whole run also gave each limit's margin: the load was at least 1.5 times its minimum, and the errors outside faults at most 26% of their limit.

| Test | Cause | Change |
|---|---|---|
| `test_killed_run_leaves_nothing_and_resumes_on_its_images` | A fault's `block_writes` is durable up to 2.5 s after a write: its timeout, the relay's report, the next save. The test killed the run about that soon, which ends the faults. It passed 3 of 3 times, and failed at once without its two commands before the kill | Tests wait for `list_effective_faults` before a kill |
| That one, both of `test_killed_hosts.py`, and one each of `test_file_defects.py` and `test_scripted_files.py` | They acted while a duration of 6 to 16 s ran out. The random kills took longer than their 15 s on a loaded machine | `ENDLESS_LOAD`, which `Run.finish_load` ends once it has enough writes |
| `test_corrupt_reads_during_a_journal_outage_at_the_end_...` | By reading: the fault had to begin within about 0.6 s | The first corrupt reply ends the load. The test asserts that the outage still lasts |
| `test_full_output_directory_...[heal_window]` | [A run that never ended](bugs/flapping-judges-restart-timeouts.md). Also, the run can write its reports before the filler takes the reserve, and then exits with 3 | Fixed. A reader keeps SQLite's log growing, and exit code 3 is required if there is a verdict. The cause must be named in both cases |
| `test_lost_history_is_inconclusive_...` | [It passed only after a timeout of 246 s](bugs/replay-walks-through-a-gap.md) | Fixed |
| `test_store_passes_generated_faults_while_it_rebalances[cephfs]` | It waited 180 s for the generator to draw a pause of a server, and two long sequences of kills came first | A kill and a pause are templates, and a drawn fault must follow |
| `test_resume_repeats_the_closing_probes_that_gave_up` | Its injected errors count as indirect near a stall, and had reached 70% of that limit | Only the probes fail, and `max_error_fraction` has its default again |
| `test_a_correct_store_passes_through_clock_and_process_faults` | Judge lag paused the load, so the power loss destroyed no outcome | Its load does not pause |
| `test_copy_of_a_later_extent_is_audited`, on virtual time | Two scripts were damaged, and after a change of the schedule clients read both first. The audit also found both, but a script has one finding of each kind | Clients are served undamaged content |
| The default run without a bug | It needs 2.3 cores, and observes almost no heal on a saturated machine | Its nodes' session has niceness -10. It then passed beside six other tests on four cores |

**Longest first overloads the first minutes.** Runs of the reference store that began in the first minute were stalled for 10 s in the median, and those after the eighth for at most 0.4 s.
Now a hash of its name places each slow test, the earlier the longer it is. In a model with the recorded durations, at most 14 instead of 21 clusters, real stores and default runs coincide,
and the run is 2% longer. The model has no contention, and no whole run was timed for this.

**Not changed.** With about a third of the processor time that it needs, a run with `operation_timeout = "1s"` is rightly `inconclusive`: five tests failed so, or on a stalled final audit.
A listed fault is not repeated after a stop, because it may be a wipe. Saving `block_writes` sooner would only narrow the window.
A first `finish_load` also waited for a quarter of the planned file steps, which is stricter than the verdict, and timed out.

## What was rejected

- A scheduler that admits tests by their recorded CPU need. It would replace xdist's, and with tests
  near one core each, a fixed number of workers does the same. It was not built.
- Cpusets per group. The groups' shares change with every commit, and an idle set wastes its cores.
- A fork server per worker for the simulation. A start costs 2.1 to 2.7 CPU-seconds, about 750 in all,
  or 24 s of CI. It would need recovery from a timeout in the middle of a request.
- Avoiding the second pytest of `enter_namespaces`. It costs 0.4 CPU-seconds, plus the test's imports.
- Grouping the tests that share a module's fixture. `test_simulation.py` would take 995 s on one worker.
- `getrusage` misses daemons, 6% of the cgroups' total and up to half for a real store. It needs no
  root, and the order depends only on elapsed time, so `tests/durations.tsv` has its figure.
