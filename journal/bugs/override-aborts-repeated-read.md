# A steering change during an override aborted the repetition of a mixed read

**Found by** a model, from reading the fix for [idle servers](idle-servers-during-a-relay-stall.md), and shown with a
dispatcher and a spool.

**Symptom.** Under `regular`, a mix is a finding only once a second read sees it. That read was not issued if a hold or any other
steering change arrived between its planning and its start, while a fault sequence kept servers idle. A write could then erase the tear.

**Cause.** The change marked every unrevised request, so that clients abort it. The revision itself exempts inserted reads.

**Fix.** Both use the same exemption, `select_inserted_reads`. It also covers the reads of a `reads` override.

**Cost.** None: without the steering change, those reads were issued already.

**Test.** `test_steering_change_during_an_override_keeps_the_repetition_of_a_mixed_read`.
