# A fault that was applied after the load counted as tested

**Found by:** an independent tester (a model).

**Symptom:** The only fault fell due while its machine was cut off. It was applied 11 s after the
load, was credited with 800 writes, and the run passed.

**Cause:** A fault's writes are counted from its order, and the order is repeated until its agent
answers.

**Fix:** An agent acknowledges an order at once. When the load ends, each fault without that
acknowledgement is marked `is_late`. It counts neither as tested nor for the coverage, and a listed
one gets a warning. This costs one more call per fault and machine.

**Test:** `test_fault_is_untested_if_its_order_arrives_after_the_load` in
`tests/faults/test_own_nodes.py`.

`applied_seconds` cannot decide this: a long command that begins under load reports it only when it
returns.
