# `stamphunt node` hung when it stopped just after a fork

**Found by** an independent tester (a model), as a lead.

**Symptom.** With an announced run and a closed standard input, `node --stop-on-end-of-input` never exited in 2 of 3 attempts.

**Cause.** The agent inherited the node's handlers, which discarded a SIGTERM that arrived before it had reset them. The node then waited for it. Likewise, an agent outlived a node that died before the parent-death signal was set.

**Fix.** Stop signals are blocked from before the fork until the handlers are reset. The child also checks that its parent is alive.

**Test.** `test_child_stops_after_an_event_just_after_the_fork`.
