# A tear whose writer was killed

**Found by** two independent testers (models), in opposite directions.

**How it showed.** Under `regular`, writes hung halfway, their client was killed, and later reads returned the same mix for some
seconds. That was a `torn_block` if the kill came before `operation_timeout`, and a `pass` if it came after it. A first fix made
both a finding. Then a correct store, which completed such a write after 6 s and within `late_write_window`, got `torn_block`.
It passed with the client alive.

**Cause.** A mix is legal while a write call is running, and the death of the client counted as the end of its call. The store
goes on with a request that it has received, so the two testers' stores behave alike.

**Fix.** The call of a dead client runs until its write fence. Any mix after that is a finding, and the audit reports one that
outlasts a second heal window.

**Cost.** Under `regular`, a tear by a killed writer that is overwritten before its fence is not reported. `linearizable` reports it.

That breaks no promise, and no rule can report it. Take a correct store that is halfway through the write when its client is killed, and
completes it just before the next write. It gives every reply and every replica that the tearing store gives, and it passes if its client
survives. tests/judge/test_overwritten_tear.py judges that history with and without the kill.

**Tests.** `test_running_write_of_a_killed_client_is_no_torn_block` in tests/independent/test_split_transfers.py, and
`test_mix_must_not_outlast_the_fence_of_a_dead_writer` in tests/judge/test_judge_cases.py, which replaces the first fix's test.
