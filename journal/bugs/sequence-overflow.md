# Nothing kept a sequence from overflowing into the writer ID

**Found by** an independent tester (a model), from reading the code.

**How it showed.** It was not seen in a run. A stamp has 40 bits for the sequence, and each call takes 16, so a client's
stamps would become those of another writer after 69 billion calls.

**Cause.** The relay allocated sequences without a limit.

**Fix.** A client exits with an error when its spool has used 94% of the sequences. Its successor has a new
writer ID. The rest covers the requests that the relay has planned by then.

**Test.** `test_client_stops_before_its_sequence_overflows_into_the_writer_id` in
tests/workload/spool/test_spool.py.
