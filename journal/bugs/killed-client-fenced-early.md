# A killed client's write was fenced before its timeout (J13)

**Found by** an independent tester (a model). Commit 17cd5d3 then raised the test store's `late_write_window` from 3 to 10 s.

**How it showed.** A correct store got `late_write` if a client was killed during a slow write. With `operation_timeout = "20s"` and
`late_write_window = "1s"`, a write of 8 s was a finding, although it would not have timed out.

**Cause.** The window covers timed-out writes, but for a dead client it began at the death, when a call may have just begun.

**Fix.** For a dead client, and for a closed prefill session, the window begins `operation_timeout` later. `VeryLateReplies` has its
window of 3 s again, and passed with three seeds.

**The first fix was incomplete.** Another independent tester (a model) killed a client 2 s before the end of the load, so that no fence
came. The final audit then began the window without `operation_timeout`: a correct write of 30 s was a `replica_mismatch`, and a corrupt
one landed after a `pass`. Before it stops the clients, the coordinator now looks for unsettled writers that are dead or on a lost host.
If there is one, it saves the time `operation_timeout` later, and both waits for `late_write_window` begin no earlier. Such a run
takes up to that timeout longer, and may need a second audit.

**Cost.** On a store that confirms no fences, such a fence comes up to `operation_timeout` later, and a late write is legal until then.
So is [a tear](tear-outlasts-killed-writer.md) that is overwritten before the fence.

**Limit.** A killed client's write that lands after both times is still a finding, because it breaks the contract. Nothing reports the
end of such a call, so some bound is needed. `VeryLateReplies`, whose calls take 9 s, needs a longer `operation_timeout` if its
clients are killed.

**Test.** tests/independent/test_killed_client_calls.py and test_client_killed_at_load_end.py.
