# A listed name that is not UTF-8 discarded a batch of history

Found by two independent testers (models), one from reading the code and one from public bug reports.

**How it showed.** A FUSE store added names such as `7.\xe1` to 30% of its listings. The run passed, and the
logs of `files-N` had a `UnicodeEncodeError` for each lost batch. With the spool, the batch stayed in memory
instead, every later batch failed too, and the run did not get past its drain.

**Cause.** `os.listdir` turns such bytes into surrogates, which MessagePack cannot encode. The recorder had
already added the entry to its batch when the encoding failed.

**Fix.** Text from a store is escaped where it enters an entry: the names of a listing, and the message of a
step's error. The name is then judged like any other, and is an `unexpected_file`. The recorder encodes an entry
before it changes the batch, so no entry can take others with it.

**Test.** `tests/end_to_end/test_undecodable_names.py` creates such a name in a real directory during the load.
