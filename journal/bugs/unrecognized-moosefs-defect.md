# A test did not recognize a confirmed MooseFS defect

**Found by** CI, once, on a loaded machine.

**How it showed.** `test_basic_operations_on_moosefs_show_only_its_confirmed_defects` rejected a `stale_read`. After a truncation to 0 bytes
(step 12), an extension and a sync (step 14), the other mount returned the bytes of steps 2 and 3. All replicas were correct. That is the
defect of `examples/moosefs/truncated_data.py`.

**Cause.** The test was wrong. It looked for the hole in `expected_stamps`. But the read overlapped steps 14 to 48, and those stamps were of step 23.

**Fix.** The test also looks for the hole in the script's synced state. That hole must be in the truncated inode, and the bytes must be the script's own. It costs nothing.

**Test.** That test. The saved finding is recognized now.
