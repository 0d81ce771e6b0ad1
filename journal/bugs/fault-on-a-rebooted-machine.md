# Ctrl-C left a hook fault on a machine that was rebooting

**Found by.** An independent tester (a model).

**How it showed.** A server's machine was off during its `kill` hook fault when the run was stopped. After its return, the fault stayed
in effect without a message, and the preflight check of the next run blamed the replica path.

**Cause.** For an ended run, `stamphunt node` started an agent only on machines with the role `checker`. Only an agent undoes faults.

**Fix.** If such a machine has unfinished faults of the user's store, it starts an agent without processes, which undoes them and exits.
If the hooks are missing, the node logs that every 5 s, and the fault stays recorded. The reference store needs no undo: the next run
starts its own servers.

**Other runs.** At first a node looked only at the announced run, so the fault stayed if another run was announced before the machine
returned. It now searches its data directory before it starts any agent, and undoes the other runs' faults first. Until that
succeeds, the machine takes no part in the announced run, which sees it as unreachable and so starts a heal window at its return.
A run whose description is no longer in etcd is skipped.

**Test.** `test_returning_machine_undoes_the_fault_of_a_stopped_run`.
