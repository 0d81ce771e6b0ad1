# The preflight check exceeded a session's limit of outstanding requests

**Found by** an independent tester (a model).

**Symptom.** A plugin with `max_outstanding_requests = 1` got two requests at once. The verdict was right.

**Cause.** Concurrent checks share one session per client, and nothing counted their calls.

**Fix.** A call that finds its client's sessions full opens another. A semaphore was rejected: hung probes of a
lost extent would block those that prove the route usable.

**Test.** `tests/targets/test_probe_request_limit.py`.
