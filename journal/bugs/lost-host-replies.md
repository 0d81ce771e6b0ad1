# A wrong reply is lost with its client machine (J6)

**Counted** for a machine that never returns. Found by a model, from reading this journal.

**How it shows.** A client receives corrupt bytes, and its machine is lost before the relay has sent the result. The run
passes, with a warning and the exemption `client_host_lost`. The same used to happen to scripted files when only the
process `files-N` was killed. They now have a spool, like blocks.

**Why no fix is possible.** Take two runs that differ only in the bytes of the last reply before the machine is lost. A read changes
nothing in the store, and no message has left the machine since. So the journal, the replicas and the coordinator are equal in
both, and so is any verdict. Only "never `pass` after a lost client machine" separates them, and the brief requires that a
correct store passes while checker nodes are killed.

A client could report invalid bytes past its relay, which would make the test below pass. That only shortens a window that
is about 20 ms plus one journal append with a live relay. It does nothing for a stale read, which only the judge recognizes,
or for a machine that is cut off before it is lost. Such a reply is one more read that was never made: damage in the stored bytes
is still found by the audit.

**Tests.** `test_corrupt_reply_that_is_still_spooled_when_its_host_is_killed_fails` in
tests/coordinator/test_simulated_known_limits.py covers a host that returns. Its case `forever` demanded `fail` of one of two equal
twins. `test_spooled_reply_of_a_lost_host_is_unobserved_whether_it_is_corrupt_or_not` replaces it: both pass, and the verdict's second
line says that the host's last calls are unobserved. It counts the planned writes, because a read has no record before its call. So
`min_load_fraction` is the only limit, and a load without writes has none.
`test_reply_survives_a_kill_during_a_journal_outage` in test_simulated_files.py covers the spool of scripted files.
