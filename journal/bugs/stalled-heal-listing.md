# Stalls did not extend the heal window for answers about scripted files

Found by an independent tester (a model).

**How it showed.** A correct store omits names from listings until 2.5 s of its 4 s heal window have passed. Its machine
was frozen for 6 s in that time, and the run failed with about 20 `missing_file`.

**Cause.** The recheck of copies used `compute_deadline`, which counts stalls. The outages that excuse a client's
answer or error were the faults plus their plain heal windows.

**Fix.** Before an answer becomes a finding, or an error counts, the coordinator asks whether stalls on the file's servers
extend a heal window up to that call. `check` does not know those servers, so the spans that are saved with the log are
extended by the stalls of all machines. It therefore reports nothing that the run excused.

Extending the recent spans themselves was rejected: they are computed again after every stall, for all servers.

**Test.** `test_stall_extends_the_heal_window_in_which_a_listing_may_omit_names` in
`tests/coordinator/test_simulated_listings.py`. The same listings without the stall fail.
