"""What an answer counts as if it is legal only because of a fault."""

from collections.abc import Collection, Iterable
from itertools import chain

from stamphunt.judge.files.bounds import count_trusted_steps
from stamphunt.judge.files.counts import count_replies
from stamphunt.judge.files.entries import FaultSpans, QueryKind, ScriptEntry
from stamphunt.judge.files.fault_scope import has_unavailable_set
from stamphunt.judge.files.observations import judge_observations
from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.obligations import ObligationAccount, ObligationResult, UnobservedReason
from stamphunt.model.run import RunSpec
from stamphunt.model.scripted_files import FileEvidence

_NO_SERVER = -1


def count_excused_reply(
    spec: RunSpec,
    entry: ScriptEntry,
    faults: FaultSpans,
    own_sets: Collection[Collection[int]],
    directory_sets: Iterable[Collection[int]] = (),
) -> FileEvidence:
    """Return the counts of the one observation of `entry`.

    `own_sets` hold the script's files, and are empty if that is unknown. A listing also needs
    `directory_sets`. An obligation is SUPERSEDED if the store had no copy to answer from.
    """
    (item,) = entry.observations
    contract = spec.get_script_contract(entry.continuation_index)
    is_exempt = count_trusted_steps(entry, contract, faults) < entry.completed_count
    other_sets = directory_sets if item.query.kind is QueryKind.LIST else ()
    holders = set[int]().union(*own_sets)
    result: ObligationResult | UnobservedReason
    if is_exempt or has_unavailable_set(faults, item.span, chain(own_sets, other_sets)):
        result = ObligationResult.SUPERSEDED
    elif not any(judge_observations(spec, entry, faults, holders or {_NO_SERVER})):
        result = UnobservedReason.FAULT_ON_PATH
    else:  # only a fault of a server that is not known to hold the files explains it
        result = UnobservedReason.MOVED if holders else UnobservedReason.UNKNOWN_LOCATION
    reason = UncheckedReason.CRASH_BEFORE_SYNC if is_exempt else UncheckedReason.FILE_OUTAGE
    counts = count_replies([item.is_during_fault], result, reason)
    if item.is_duplicate:  # a legal listing counts once too, however many scripts it concerns
        counts.replies = ObligationAccount()
    return counts
