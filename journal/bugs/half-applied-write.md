# A slow write got a false torn_block

**Found by** an independent tester (a model).

**Symptom.** A timed-out write that stayed half applied for 12 s got `torn_block`, with a heal window of 1 s and a
`late_write_window` of 15 s. The same rule gave `replica_mismatch` to a write that had reached only some copies.

**Cause.** The audit took an unknown write for settled after two heal windows, with or without its fence.

**Fix.** During the load, a mix or a disagreement of legal stamps is excused until the write fence. Nobody journals fences
after the load, so there the deadline is computed: `late_write_window` and one heal window after the block's last call or
fault. The final audit waits for it only if such a block is half applied. Bytes that are no mix of legal stamps are still
reported after two heal windows.

**Cost.** A real tear by an unknown write is reported later if `late_write_window` exceeds the heal window, or if the fence is
postponed. One that is repaired before then is not reported.

**Tests.** `test_half_applied_write_within_late_write_window_causes_no_finding` and
`test_failed_write_must_be_complete_a_heal_window_after_late_write_window` in tests/independent/test_temporary_replica_states.py.
