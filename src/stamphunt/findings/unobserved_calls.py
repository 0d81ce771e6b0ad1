"""The block calls for which a wrong reply and a right one leave the same evidence."""

from collections.abc import Iterator

from stamphunt.model.evidence import RunEvidence


def describe_unobserved_calls(evidence: RunEvidence) -> Iterator[str]:
    """Yield a note for each cause. The settings that it names rule out `pass` beyond a limit."""
    if (history := evidence.history) is None:
        return
    if (bounds := history.bounds).wide:
        yield (
            f"the order of {bounds.wide:,} of {bounds.narrow + bounds.wide:,} block calls is "
            "unobserved, because their times are not known within 100 ms: a stale read among "
            "them may not be detected (verdict.min_narrow_bound_fraction limits their share)"
        )
    if history.operations_without_outcome or (evidence.drain and evidence.drain.lost_hosts):
        yield (
            f"{history.operations_without_outcome:,} planned block writes, and the reads of the "
            "same seconds, are unobserved, because a client host lost its last results: a wrong "
            "reply among them is not detected (verdict.min_load_fraction limits their share)"
        )
