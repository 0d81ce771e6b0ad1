# A run passed during the fault of a server with only scripted files

**Found by** an independent tester (a model).

**Symptom.** On GlusterFS with a heal window of 25 s, a run passed 7 s after such a brick was back, or while
it was still dead. Damage later in the window was missed.

**Cause.** Only the block audit waited for heal deadlines, and only for the servers of the shared files. A
scripted copy that was right at that moment was never read again.

**Fix.** The audits of scripted files and of the probe file first wait out all ended faults. A script with a
copy on a server that is still in a fault or a heal window becomes a suspect, and is pending if that lasts.
Cost: up to a heal window after a fault of a server without data. An open fault of a server that holds only
the probe file does not prevent `pass`.

**Test.** `tests/independent/test_scripted_heal_window.py`.
