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
`test_stalled_relay_that_can_receive_no_hold_stops_the_writes` shows it, and is expected to fail.

**What failed.** Setting `is_held` on every write when it is planned made that test pass, and was undone. In 4 s without relays, the
clients issued 348 writes instead of 2,166. So a relay's `kill` or `pause`, or an overloaded host, would remove most writes and their
probes, and the run would miss the defects that those show. It also conflicts with "its clients go on with their plans", and it is
incomplete: writes that were revised before the stall still start for 0.75 s or more. A client cannot know of a hold without its
relay, so only a connection from the coordinator to each client would keep both the load and the holds.

The overwrite starts a new heal window, so the history shows no violation. What is lost is the chance to see one.

**Tests.** `test_write_planned_before_a_hold_does_not_erase_the_damage`, `test_client_aborts_only_unrevised_writes_to_held_blocks`.
