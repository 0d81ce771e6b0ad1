"""Decides which waiver covers a finding, by its facts alone. `docs/verdicts.md` has the rules."""

import re
from collections.abc import Iterable, Iterator, Mapping
from enum import IntEnum
from typing import NamedTuple

from msgspec import structs

from stamphunt.findings.table import FindingFacts
from stamphunt.model.findings import READ_ORDERED_KINDS, FindingKind
from stamphunt.model.scenario import Waiver


class WaiverState(IntEnum):
    """In ascending order of severity."""

    WAIVED = 0
    UNCLASSIFIED = 1  # the finding may be of another kind, which is not waived
    UNATTRIBUTED = 2  # the evidence for one of the waiver's limits is missing
    UNWAIVED = 3


class WaiverMatch(NamedTuple):
    state: WaiverState
    waivers: tuple[Waiver, ...]  # that give `state`, in the scenario's order


_UNWAIVED = WaiverMatch(WaiverState.UNWAIVED, ())


class WaiverSet:
    def __init__(self, waivers: Iterable[Waiver]) -> None:
        self._waivers = list(waivers)

    def match_finding(self, facts: FindingFacts) -> WaiverMatch:
        best = self._match_kind(facts.kind, facts)
        if any(self._match_kind(other, facts).state for other in facts.other_kinds):
            return best._replace(state=max(best.state, WaiverState.UNCLASSIFIED))
        if best.state == WaiverState.UNWAIVED and (stale_read := _assume_stale_read(facts)):
            match = self._match_kind(stale_read.kind, stale_read)
            if match.state == WaiverState.WAIVED:
                return match._replace(state=WaiverState.UNCLASSIFIED)
        return best

    def _match_kind(self, kind: FindingKind, facts: FindingFacts) -> WaiverMatch:
        best = _UNWAIVED
        for waiver in self._waivers:
            if waiver.kind == kind and waiver.source in (None, facts.source):
                results = set(_check_limits(waiver, facts))
                state = WaiverState.UNATTRIBUTED if None in results else WaiverState.WAIVED
                if False not in results and state <= best.state:
                    best = WaiverMatch(state, (*best.waivers * (state == best.state), waiver))
        return best

    def select_waiver(
        self, waivers: tuple[Waiver, ...], counts: Mapping[tuple[Waiver, ...], int]
    ) -> Waiver | None:
        """Return the first of `waivers` that is within its `max_count`.

        `counts` has the findings by their matching waivers. A waiver counts those that no earlier
        one covers.
        """
        uncovered = dict(counts)
        for waiver in self._waivers if waivers else ():
            count = sum(value for key, value in uncovered.items() if waiver in key)
            if count <= (waiver.max_count or count):
                if waiver in waivers:
                    return waiver
                uncovered = {key: value for key, value in uncovered.items() if waiver not in key}
        return None


def _assume_stale_read(facts: FindingFacts) -> FindingFacts | None:
    """Return the facts of the stale read that could explain a late or reverted write."""
    if facts.kind not in READ_ORDERED_KINDS or facts.ordering_staleness_seconds is None:
        return None
    signature = structs.replace(
        facts.signature, kind=FindingKind.STALE_READ, source="read", fault_location="read_path"
    )
    return structs.replace(
        facts, signature=signature, staleness_seconds=facts.ordering_staleness_seconds
    )


def _check_limits(waiver: Waiver, facts: FindingFacts) -> Iterator[bool | None]:
    """Yield whether the finding is within each limit of `waiver`, or None if that is unknown."""
    if waiver.action is not None:
        yield facts.check_action(waiver.action)
    if waiver.fault_location is not None:
        location = facts.signature.fault_location
        yield location == waiver.fault_location or (None if location == "unknown" else False)
    if waiver.pattern is not None:
        is_match = bool(facts.text and re.search(waiver.pattern, facts.text))
        yield is_match or (False if facts.is_text_complete else None)
    if waiver.max_staleness is not None:
        staleness = facts.ordering_staleness_seconds
        is_reordered = waiver.kind == facts.kind == FindingKind.STALE_READ
        if is_reordered and staleness is not None and staleness <= waiver.max_staleness:
            return  # `other_kinds` has the alternative, which is a loss
        if facts.source != "audit" and facts.staleness_seconds is not None:
            yield facts.staleness_seconds <= waiver.max_staleness
        else:
            yield None if facts.source == "read" else False
