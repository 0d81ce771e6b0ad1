# Every outage of the coordinator excused scripted replies on a cluster

Found by an independent tester (a model), first on one machine.

**How it showed.** A store listed a directory as empty just after the coordinator was killed. No server had a fault,
and the reply was counted as `file_outage`.

**Cause.** Only the coordinator watched the machines. So the 3.5 s on either side of its outage
[counted as an outage of every server](bug-unobserved-scripted-calls.md).

**Fix.** While the announced run has scripted files, `stamphunt node` reads from etcd once a second, and counts the gaps
of over 2 s. The counter outlasts the agents, so it also covers Ctrl-C and `--resume`. A fault of the coordinator gets
`may_hide_outage`, and with it the exemption, only if a server's or a client's machine had a gap around it, has
restarted, or does not answer.

Entering each gap as a fault of the machine's servers was rejected: an outage of etcd would then restart the heal
windows of a store that does not use it.

**Cost.** One etcd read per machine and second, also after the run, until it is cleaned or another one is announced.
`faults.jsonl` has one more field.

**Second fix.** If etcd was down together with the coordinator, every machine had a gap, and the 7 s were still excused. The agents
of the store's and the clients' machines now also ping each other in a ring, twice a second. The exemption needs a gap of each
kind. The ring alone would not do: it breaks whenever a run is stopped, or one machine is known to be down.
`test_outage_of_etcd_during_a_coordinator_crash_excuses_no_reply` shows it, with the new token added to its reports.

**Limit.** The 7 s are still excused if the `run` machine stops and has a server or clients, because no process of stamphunt is
left there. The same holds if a machine restarts, which is an outage at an unknown time.

**Tests.** `test_incomplete_listing_just_before_a_coordinator_crash_is_illegal` in tests/judge/files/test_file_log.py,
and tests/coordinator/test_contact_gaps.py. tests/independent/test_unrecorded_outages.py and
test_paused_coordinator.py show on real processes that a hidden outage still causes no finding.
