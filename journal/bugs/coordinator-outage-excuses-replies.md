# Every outage of the coordinator excused scripted replies on a cluster

Found by an independent tester (a model), first on one machine.

**How it showed.** A store listed a directory as empty just after the coordinator was killed. No server had a fault,
and the reply was counted as `file_outage`.

**Cause.** Only the coordinator watched the machines. So the 3.5 s on either side of its outage
[counted as an outage of every server](unobserved-scripted-calls.md).

**Fix.** While the announced run has scripted files, `stamphunt node` reads from etcd once a second, and counts the gaps
of over 2 s. The counter outlasts the agents, so it also covers Ctrl-C and `--resume`. A fault of the coordinator gets
`may_hide_outage`, and with it the exemption, only if a server's or a client's machine had a gap around it, has
restarted, or does not answer.

Entering each gap as a fault of the machine's servers was rejected: an outage of etcd would then restart the heal
windows of a store that does not use it.

**Cost.** One etcd read per machine and second, also after the run, until it is cleaned or another one is announced.
`faults.jsonl` has one more field.

**Limit.** A gap does not prove an outage of the store. If etcd is down together with the coordinator, or the `run`
machine stops and has a server or clients, the 7 s are still excused.
Such a reply is now [counted](../scripted-reply-account.md) as unobserved.

**A ring of pings was undone.** The agents of the store's and the clients' machines pinged each other, and the exemption also needed a
gap in that ring. An independent tester (a model) cut the whole ring off from etcd and the store while `run` was killed, and got 17 false
`missing_file`. More members would not be safe either, because a part of the store may be on a machine without an agent.
`test_gap_of_the_only_machine_with_clients_and_scanners_counts` covers that case.

**Tests.** `test_incomplete_listing_just_before_a_coordinator_crash_is_illegal` in tests/judge/files/test_file_log.py,
and tests/coordinator/test_contact_gaps.py. tests/independent/test_unrecorded_outages.py and
test_paused_coordinator.py show on real processes that a hidden outage still causes no finding.
