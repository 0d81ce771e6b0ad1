# A store that an earlier seed has broken

## Problem

In a GlusterFS campaign, one seed stopped the self-heal daemon. Each later seed blamed its own faults for the mismatches. The gate
called 2,945 of them `known`, against 20 in the baseline.

## Noticing it

| Option | Result |
|---|---|
| Ask the store for its health | Rejected. Few adapters can, and the audit trusts no heal status |
| Stop after any missed heal | Rejected. Unchanged GlusterFS fails most runs, and heals in the next one |
| Wait until the failed run's files match | Rejected. A known defect leaves copies different for ever, and a stopped daemon shows only in a new heal |
| A control run before the first seed and after each failure | Not built. It costs every campaign a heal window and a prefill |
| A control run only after a missed heal, with a simple fault that the campaign has seen healed | Chosen |

The control run has the suspect's load and one fault, on the server of its last missed heal. A known defect can hit it by chance, so
three in a row must miss the heal. A defect of every second fault still stops one check in eight. A store that healed no such
fault earlier gets no control run, because nothing shows a change: it may be a release that never heals, which the gate must fail.
A store that the campaign's very first fault breaks cannot be told from that. So if no run has healed a fault, the campaign goes on, says
so, and the gate does not pass unless the baseline is alike. The last seed gets its control runs too, because the gate and the next
campaign depend on the store.

`tests/independent/campaigns/test_broken_store.py` has both twins, on a mirrored directory. GlusterFS itself was not run.

## The gate

A rank test gives one run the same weight whether it has 21 findings or 2,945. That keeps one event from failing a release, but it also
let any single run pass. A run with over ten times the rate of the baseline's worst, and at least 100 findings, now leaves the gate
`inconclusive`. Both limits are judgments. Retries count too. The effect on the error rates of recorded campaigns was not measured.

The trials were read from the sample, which the first 9,000 findings fill, so the later sequences of a flood looked clean. The ledger now
counts by signature and sequence, and `evidence.json` has those counts. Making both part of a cause would be exact after a replacement too,
but each report visits all causes, of which a long run would have thousands. Replaced findings are subtracted in proportion instead.

At first the gate ignored the control runs, and passed although one had found corruption. Their load differs from the seeds', so rates
are not compared, but a kind that the baseline lacks leaves the gate `inconclusive`.

`test_one_event_with_many_findings_is_one_trial` demanded `pass` for 5,000 findings against 1, which is this bug. Its replacement
demands `inconclusive`, and `pass` with the sides swapped.
