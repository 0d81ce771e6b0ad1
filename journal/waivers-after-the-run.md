# Waivers after the run

**Problem.** One known defect without a waiver cost a whole run. The table of findings depends on no waiver, so `check` could
apply other ones. But a failed run skipped the closing probes, the probe file's audit, the last comparison and the late replies,
and left the store as it was. With every finding waived, its evidence could only give `inconclusive`.

| Option | Result |
|---|---|
| Do not require those parts after a later waiver | Rejected: [the gate once did that](bugs/gate-skips-closing-probes.md), and passed a store that refused all writes |
| Require `--probe-on-fail` | Rejected: the user learns of the need when the run is over |
| Let `finish` collect the rest after the waiver | Not built: it needs the store, unchanged, days later |
| Every run collects all evidence, and its probes avoid the damage | Chosen |

A probe moves to the nearest undamaged block of its extent, so it still tests the same replica set. If there is none, or the file's
name or size is wrong, the probe is skipped, and the run cannot pass later. `--probe-on-fail` now only lifts that protection.
`--stop-on-fail` and `verify` skip as before. `evidence.json` says so, because a finding in the last comparison skips checks that
leave no other trace.

**Cost.** A failed run takes as long as one with waived findings. Its status is `fail` from the first finding on, as before.

**Replace or add.** The file's waivers replace the run's, as with `update`. Adding could not narrow or remove a waiver, and
a forgotten one errs toward `fail`.

**The record.** Rewriting `verdict.json` would lose the first verdict, and one appended file can have a torn line. Each decision is
a file of its own, named by its content, so a repetition adds nothing. It is written before the result is printed. Reports list
the decisions as their first warnings, which needed no change of a template.

**Left.** `--continue-from`, campaigns and the gate use the first verdict. A run whose audit gave up after a finding, as on
unreadable blocks, stays `pending`.

**Replaced test.** `test_run_measures_the_staleness_that_a_waiver_limits` failed once, on 1 of about 500 findings: a read that was
0.62 s stale unless an earlier read, which alone ordered the two writes, was 0.16 ms stale. The waiver covers that by design, and
keeps the run from passing. The test now compares the smaller of the two values with the limit.
