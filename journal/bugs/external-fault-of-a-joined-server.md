# `stamphunt fault` refused a server that had joined

**Found by** a model, as a lead.

**Symptom.** The command refused a server that joined during the run, so another tool's fault on it could not be recorded.

**Cause.** It knew only the servers of the run's plan.

**Fix.** Any other name or index is looked up in the server registry.

**Limit.** A server is registered by the first placement query that names it, and is refused until then.

**Test.** `test_fault_of_a_joined_server_is_recorded`.
