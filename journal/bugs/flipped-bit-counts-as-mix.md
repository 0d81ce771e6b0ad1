# A flipped bit counted as a mix of failed writes

**Found by** an independent tester (a model).

**How it showed.** Under `regular`, a server outage left about 2,500 unknown writes on one block. Then
200 reads of it each had one flipped bit. All 200 were counted as legal mixes, and the run passed.

**Cause.** `is_mix_of` accepted each byte separately if any legal version had that value there. With N
versions, a wrong byte is accepted with probability 1 - (255/256)^N.

**Fix.** A version explains bytes only if a whole word identifies it: a payload word, or a stamp in a
sector header that is more than one bit away from the other stamps of the block. Any other version may
supply one contiguous piece, at an end of the block or between two different versions. That keeps a
write that is split at any byte legal. The judge and the read-back use the same function.

**What remains.** A change of the block's last byte, or of the low bytes of its first stamp, gives exactly
the bytes of a write that was split there. No rule can tell those apart.

**Tests.** `test_many_legal_stamps_do_not_excuse_wrong_bytes` in tests/stamp/test_stamps.py. The three
tests after it check that splits at any byte and concurrent memory copies stay legal.
