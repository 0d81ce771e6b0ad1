# A killed closing probe's write got no operation_timeout

**Found by** an independent tester (a model), in a review of [the fix for killed clients](killed-client-fenced-early.md).

**How it showed.** `bulk-N` was killed during a closing probe's write of 25 s, with `operation_timeout = "30s"` and
`heal_window = "2s"`. A correct store got `replica_mismatch`. A store whose write left a corrupt copy got `pass` before it landed.

**Cause.** The coordinator looked for killed writers only after the drain, which precedes the probes.

**Fix.** When the connection to `bulk-N` breaks during a probe's write, the coordinator saves the same deadline as for a killed client.
The correct store now passes, and the defective one fails with `corrupt_block`. `list_killed_writers` is unsuitable here: an agent
reports every probe's writer as dead, so runs without a kill would wait too.

**Cost.** Without `confirms_fences`, such a run takes up to `operation_timeout` longer. So does one whose connection breaks without a
kill, if an unknown write remains.

**Test.** tests/independent/test_killed_closing_probe.py.
