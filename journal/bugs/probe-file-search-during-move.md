# Damage in an unwritten block of the probe file passed if its copy moved

Found by the generated simulation, in seed 501203 on f2b8e88, once its ground truth covered those blocks.

**Cause.** The search for bytes other than zeros took a copy that was away at that moment for a hole.

**Fix.** The extents are located again after the search, and a change repeats it. After three searches the blocks are
counted as `preflight_file`. Without versions, a copy that moves away and back during one search is still missed.

**Test.** `test_unwritten_blocks_are_searched_again_after_a_move` in tests/coordinator/test_simulated_probe_file.py.
