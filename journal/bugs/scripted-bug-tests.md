# Two tests of file bugs could fail although the verdict was right

Found by CI, and analyzed by an independent tester (a model).

**How it showed.** `test_bug_is_found_only_in_the_files_that_it_hit` failed for `lost_rename`, when the store had
repaired all 73 injections, and for `lost_truncation`, when all 7 findings were `replica_mismatch`.

**Cause.** The test assumed that some damage survives, on a script without an unknown step. After an unknown truncation
both sizes are legal, so the replicas only differ. In four runs of each bug, 3 to 12 of about 110 lost renames survived
on the disks. Lost truncations survived in 6 to 22 scripts, and in one run only one of them had no unknown step.

**Fix.** The test now reads the three stored trees. Every script whose replicas differ must have a finding, which it did
not require before. It repeats the run, at most three times, only if the trees have no damage that must have the expected
kind. The scenario and all other assertions are unchanged.

**Two more failures** showed while the disk stalled for up to 29 s, so that only a tenth of the steps ran.
`resurrected_file` struck once, and its finding was about the file's directory, which has no replicas. That test now
looks at findings about files, and repeats a run without one only if the bug struck fewer than 10 times. And
`test_correct_store_passes_while_the_checker_is_killed_too` lacked two rare operations after its 16 s. It is unchanged:
a load that went on until all had run ended `inconclusive` on that machine, with 127 timeouts after the heal windows.

**What this says about the detection rate.** A reader of the journal had noted that 31 to 49% of the injections of such
bugs go unreported. In these eight runs, every difference in a name or a size that was still on the disks was reported. The
other injections had been repaired or overwritten, which no audit can see.
