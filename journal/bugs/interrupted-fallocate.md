# `fallocate` was not repeated after EINTR

**Found by:** an independent tester (a model), by reading the code.

**Symptom:** It was not seen in a run. A signal during a hole punch could have failed a scripted
step, or ended a server.

**Cause:** The call goes through `ctypes`, so Python does not repeat it as it does its own system
calls.

**Fix:** `call_fallocate` repeats it.

**Test:** `test_interrupted_fallocate_is_repeated` in `tests/runtime/test_disk.py`.
