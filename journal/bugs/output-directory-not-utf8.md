# An output directory whose name is not UTF-8 lost its history

**Found by.** An independent tester (a model).

**How it showed.** The run retried the saving of its history for 240 s, and then set `archive_error`.

**Cause.** A history node's reply had the directory as text, which MessagePack cannot encode with surrogates.
Two reasons of a verdict had the same fault.

**Fix.** The reply has the name as bytes, and the reasons escape it.

**Test.** `test_output_directory_whose_name_is_not_utf8` in `tests/end_to_end/test_ownership.py`.
