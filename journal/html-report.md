# A report of bounded size

## Problem

A 72-hour run has 259,200 samples and thousands of faults. `findings.jsonl` has up to 10,000 findings or
256 MB. The report must be one file that opens at once, and it shows names and messages from the store.

## Design

- Inline SVG and `<details>`, with no script. The page's own policy forbids scripts and external
  resources. The cost is that the timeline cannot be zoomed; `samples.jsonl` has every second.
- The timeline has 470 buckets. A mean over nine minutes hides a one-second stall, so each bucket also
  shows its lowest rate and its highest latency.
- One pass over `findings.jsonl` decodes only kinds, servers and times, and keeps byte offsets. Only
  48 findings are decoded in full: one per kind first, then each cause in turn, so that 9,000 findings
  of one cause do not crowd out a single one of another.
- A sector map has at most 128 cells, each showing its worst sector. A hex diff shows the start of at
  most three damaged regions.

`write_reports` on synthetic runs, three times each, on a shared machine under load:

| Input | Time | report.html |
|---|---|---|
| 72 hours, 4,500 faults on 400 servers, 10,000 findings | 1.5 to 1.6 s | 343 kB |
| 180 findings of 1 MiB blocks, 252 MB | 0.8 s | 290 kB |

## What a real run showed

We first printed the verdict's reasons as they are, one per cause, cut off after twelve. A run with five
bugs had 52 causes, so any later reason, such as lost history or a waiver, would have been cut off.
The text and the report now give one line per kind, then the other reasons.

The first stamp notation, `w7#41`, differed from the `7:41` in the findings' own summaries, and both
appeared on one screen. There is one notation now.
