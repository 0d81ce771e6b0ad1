# Planned writes erase held damage while their relay is stalled

**Found by** a model, from reading the code, and shown in the simulated whole run.

**Symptom.** Both relays were paused for 4 s, 0.7 s after one copy was damaged. 5 of the 12 cases that fail without the pause passed.

**Cause.** Writes are planned 6 s ahead, and the relay moves them off a held block only 0.25 s before they are due. During a stall,
the clients issue them unchanged, and one overwrites the damage before its heal deadline.

**Fix.** When the holds change, the relay sets `is_held` on each planned write to a held block, and a client aborts such a request.
The flag is cleared when the hold ends or the relay revises the request. Moving the writes at once would have taken 6 s of writes
off a busy block for each momentary disagreement.

**Cost.** One more pass over the spools per change of the holds. Three runs each of 20 s, with 64 clients, 4,000 block writes/s and kills, used 133 to 149 CPU seconds on 43a1c59, and 131 to 145 on 5678ba8. A stalled relay's host omits the flagged writes.

**Still open.** A hold that arrives after the stall began does not reach the clients, which continue for up to 6 s.

**Tests.** `test_write_planned_before_a_hold_does_not_erase_the_damage`, `test_client_aborts_only_unrevised_writes_to_held_blocks`.
