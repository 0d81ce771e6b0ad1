"""Findings as their producers hand them to the collector."""

from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

import numpy as np

from stamphunt.model.arrays import Int64Array
from stamphunt.model.findings import Finding


class FindingBatch(NamedTuple):
    """Blocks with equal evidence share a template: the finding of one of them, without its bytes.

    `build_samples` returns the complete findings of some rows, of which the first matter most.
    They say the same as their templates.
    """

    templates: Sequence[Finding]
    template_indexes: Int64Array  # by row, like the other arrays
    addresses: Int64Array
    contents: Int64Array
    build_samples: Callable[[list[int]], Awaitable[list[Finding]]]

    @classmethod
    def from_findings(cls, findings: Sequence[Finding]) -> "FindingBatch":
        async def get_findings(rows: list[int]) -> list[Finding]:
            return [findings[row] for row in rows]

        return cls(
            findings,
            np.arange(len(findings)),
            np.array([finding.address for finding in findings], np.int64),
            np.array([finding.content for finding in findings], np.int64),
            get_findings,
        )
