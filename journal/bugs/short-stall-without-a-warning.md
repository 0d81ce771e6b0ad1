# A verdict blamed a stall that it did not name

**Found by** CI, on a loaded machine, in two cases of `test_store_that_does_not_serve_is_inconclusive`.

**How it showed.** The reason said that calls had failed "during short stalls", but no warning named a stall.

**Cause.** The runs had stalls of 0.042 s and 0.085 s in all. Any stall makes the errors around it indirect, but the warning began at 0.1 s.

**Fix.** With indirect errors, the warning names any stall. It costs nothing.

**Test.** `test_short_stall_is_named_only_with_indirect_errors` in tests/faults/test_stalls.py.
