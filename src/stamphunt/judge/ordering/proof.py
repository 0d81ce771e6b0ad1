"""By what margin the measured times prove the order of a finding's operations."""

import itertools
from collections.abc import Sequence
from typing import get_args

from stamphunt.model.content import make_stamp
from stamphunt.model.findings import Operation
from stamphunt.model.timing import OrderProof, ProofBasis


def compute_order_proof(operations: Sequence[Operation], chain: Sequence[int]) -> OrderProof | None:
    """`chain` has the IDs of operations of which each ended before the next one began.

    IDs that are not in `operations`, such as that of the zeros, are skipped. Return None if no pair
    remains, or if a pair is ordered only indirectly, such as by a read or by a write fence.
    """
    by_id = {make_stamp(item.writer, item.sequence): item for item in operations}
    listed = [by_id[operation_id] for operation_id in chain if operation_id in by_id]
    proofs = [proof for pair in itertools.pairwise(listed) if (proof := _prove_order(*pair))]
    if not proofs or len(proofs) < len(listed) - 1:
        return None
    return OrderProof(
        min(proof.margin_seconds for proof in proofs),
        max((proof.basis for proof in proofs), key=get_args(ProofBasis).index),
    )


def _prove_order(first: Operation, second: Operation) -> OrderProof | None:
    earlier, later = first.timing, second.timing
    if not (earlier and later) or first.outcome not in ("acknowledged", "returned"):
        return None
    same_clock_end = earlier.completed_at if earlier.clock_id == later.clock_id else None
    candidates: list[tuple[ProofBasis, int | None, int]] = [
        ("same_clock", same_clock_end, later.issued_at),
        ("causal_bounds", earlier.causal_end, later.causal_begin),
        ("estimated_bounds", first.end, second.begin),
    ]
    for basis, end, begin in candidates:
        if end is not None and end < begin:
            return OrderProof((begin - end) / 1e9, basis)
    return None
