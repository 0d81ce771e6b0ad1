# A campaign with a piped scenario tested the reference store

**Found by** an independent tester (a model).

**Symptom.** `campaign <(cat s.toml)` passed without touching the store of `s.toml`.

**Cause.** The scenario was read once to validate it, and again to save it. The drained pipe gave an empty scenario,
which is valid. `--host-config` and `--cluster` are read several times too.

**Fix.** Commands that read one of these files several times refuse a pipe with exit code 2.

**Cost.** Generated configuration must be written to a file first. `run` still takes its scenario from a pipe.

**Test.** `tests/independent/test_piped_scenario.py`.

**Regression.** An independent tester (a model) found that `verify` also refused a piped `--host-config`, which it reads only
once. It accepts that again: `test_verify_reads_a_piped_host_config`.
