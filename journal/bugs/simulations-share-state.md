# Simulated runs shared the user's state directory

**Found by:** CI.

**Symptom:** `test_verify_and_a_continuation_pass_after_lazy_and_late_closing_probes` failed once: its
continuation was refused as an outdated backup. Alone, it passed.

**Cause:** From reading: a directory's lineage comes from its path and a random UUID. Simulated cases
all have the same path, and draw the UUID from their seed. So concurrent cases with one seed overwrote
one generation file in the real home directory. Real runs have distinct lineages.

**Fix:** Each case has its own `XDG_STATE_HOME`. The test is unchanged.
