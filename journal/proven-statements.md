# Saying only what a finding proves

## Problem

On a store whose only defect was stale reads, 3,927 of 4,490 findings said `lost_write`, and some blamed
stored bytes that were right. Older content was a loss unless a replica was seen to hold the newer
content, and a hot block is overwritten before anyone can look.

## Decision

The default is now the weaker statement, `stale_read`. Reading the classification for other unproven
claims showed three more:

- Two writes overlap, a stale read returns the one that lost, and the judge accepts it. The next, correct
  read is then the violation, and all replicas look wrong. The history proves only that the two disagree.
- A replica that lagged during its heal was blamed for corrupt bytes that it did not hold.
- A write that overlapped the read made the replicas look correct, which seemed to prove a read path
  defect.

A third kind for the undecided case would have been the most exact, but would have broken every user's
list of kinds. So the finding has the flag `may_be_lost`. Two things follow. A waiver of `stale_read` must
not turn a possible loss into `pass`, so it gives `inconclusive`. And the ledger, which kept the first of
two equal findings, must let the audit's proof of a loss replace the weaker finding.

Requiring a whole heal window before `lost_write` was considered. It was rejected because an
acknowledged write that no replica holds is already a broken promise of durability.
