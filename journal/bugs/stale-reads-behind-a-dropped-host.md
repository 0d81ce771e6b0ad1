# Stale and torn reads went unjudged while the writer's host was dropped

**Found by** an independent tester (a model).

**How it showed.** The relay of host 0 was down for 14 s. Host 1 read the old content of blocks that host 0
had overwritten up to 7 s earlier, and in another run about 350 torn blocks. Both runs passed. With an
outage of 6 s, which drops no host, every such block was reported.

**Cause.** While a host is dropped its writes are unknown, so the judge accepts old and mixed content. The
slow path replays the blocks when the acknowledgements arrive. But it fetched older writes only for late
reads, and left out every punctual read whose content was not a write within its window. That covers
all versions older than 65,536 records, and all invalid bytes.

**Fix.** The replay takes every read that began after the end of a late call on its block, and fetches the
writes that it returned. Such a read is replayed only if those writes were found, and invalid bytes only
if they are a mix of them, so a missing write cannot cause a finding. This also finds a `reverted_write`
that a late read proves.

**Tests.** tests/judge/ordering/test_slow_path.py. Each test has a legal read beside the wrong one, or a
legal late read before it.
