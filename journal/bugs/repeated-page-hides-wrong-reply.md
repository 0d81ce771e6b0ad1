# The read-back of a scripted file discarded a wrong reply

**Found by** a model, from reading the code. It was shown with an injected reply.

**Symptom.** Wrong bytes in the last, partial page of a direct read were missed if the next read was right.

**Cause.** To stay aligned, the call after a short read repeated that page into the same buffer.

**Fix.** The next call begins where the reply ended. The page is repeated only after `EINVAL`, and the first bytes are kept.

**Test.** `test_uncached_read_keeps_the_bytes_of_its_first_reply`.
