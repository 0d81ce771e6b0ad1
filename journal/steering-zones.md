# Steering by zones, and writes that race with the heal

## Problem

From the end of a fault, writes avoided 80% of the affected ranges. That kept the evidence of a lost heal.
But it also removed most writes to the blocks that the heal was copying, and the remaining 20% were
overwritten again and again. A store whose heal copy overwrites a concurrent write was caught in 0 of 3 runs
with steering, and in 3 of 3 without.

## Options

| Option | Why not |
|---|---|
| Begin steering some time after the fault's end | The heal may come after a millisecond, or after ten minutes |
| Move ranks to another permutation in each stage | With 400 servers, nearly all writes would leave the affected set |
| Move a write within its extent | A chunk of 64 blocks has no room for several zones |
| Zones within the replica set, and rewrites | Chosen |

Only the last was built. One zone is open per stage of the recovery, and a write moves to a block of the same
replica set. The placement's table is inverted for that, so drawing such a block takes constant time. The
same draw finds holes on a full disk, and blocks for probes. Each relay also remembers what it wrote during
the fault, and writes a part of it once more, at a rate that starts high and falls.

## Result

The reference store was patched to apply a round's heal copies after its writes. Each run had 9 servers,
2,000 block writes/s, and four kills in 12 s. Eight seeds each:

| | Runs that failed | Damaged blocks | Reported | Other findings |
|---|---|---|---|---|
| `steering_fraction = 0` | 8 | 702 | 245 (35%) | 0 |
| Zones and rewrites | 8 | 696 | 394 (57%) | 0 |

The patch and the load are not those of the first observation, and the old steering was not run against
them. Zones and rewrites were not measured apart.

## Where probes write

A probe's block must stay unwritten until its audit, on all hosts and without messages. Giving probes the
coldest Zipf ranks fails under a uniform load. So one block in 32 is reserved, and other writes move back by
a few blocks to avoid them. Probes that are aimed at a replica set draw their reserved block at random, and
can overwrite an earlier probe in a small address space.

## The cost for other bugs, which is not understood

The table above is for rewriting a third. `python -m benchmarks.campaign bugs --seeds 101-106` with
`lost_heal`, `reverse_heal`, `early_ack` and `refused_write_applied` then reported fewer injections than the
95 to 99% of the previous release. Five or six runs shared 8 cores, and none had a false finding.

| Variant | Injections reported | Overwritten heal-time blocks reported |
|---|---|---|
| Zones, a third rewritten | 78% (133/171) | 394 of 696 |
| Zones, a tenth rewritten; kept | 86% (159/185) | 331 of 543 |
| The same, with aimed probes only in the open zone | 79% (141/178) | 472 of 777 |
| The same, with no open zone after the fault | 84% (176/210) | 218 of 296 |
| No zones: ranges close after each fault as before, with rewrites | 81% (149/184) | 653 of 1,012 |

One standard error is about 3 points, so the variants are not clearly apart. The last one is the commit "Close
ranges per fault instead of opening one zone per stage". It did not restore the old figures, so zones are
probably not the cause. Not tested: aimed reads now come up to 0.5 s after a refusal or a spot check, requests
are not revised while the journal is slow, and the reference store has changed too. The previous release was
not run on these seeds and machines. On another machine, `early_ack` alone had 97% (65/67).
