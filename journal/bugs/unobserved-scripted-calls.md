# Scripted calls that no coordinator observed counted as free of faults

**Found by:** an independent tester (a model).

**Symptom:** A correct store, whose listings are incomplete while a server is away, got 43
`missing_file` findings when a server was cut off just as the coordinator stopped. It got 65 when the
coordinator was lost during an etcd outage.

**Cause:** Scripts run for the rest of their lease without a coordinator. And a coordinator renewed
leases while it could save neither its events nor its clock, so its successor knew nothing of that time.

**Fix:** A lease ends 3.5 s after the last saved time at the latest. On a cluster, the 3.5 s on either side of a
coordinator's outage count as an outage for scripts. With scripted files, `--resume` enters such an
outage as a `crash` of the coordinator.

**What failed:** The first version excused those 7 s on one machine too, where no outage goes unrecorded.
An independent tester (a model) showed a wrong `pass` with it, in
`tests/independent/test_coordinator_fault_exemptions.py`.

**Cost:** Scripts pause while etcd is down. On a cluster, replies that are legal only during an outage are excused
for 7 s per restart of the coordinator. Lasting damage is still found by the read-back.

Those 7 s could hide a defect, so they [now need evidence of an outage](coordinator-outage-excuses-replies.md).

**Test:** the cases `coordinator_down` and `etcd_and_coordinator_down` in
`tests/independent/test_unrecorded_outages.py`.
