"""The account of the load's block calls, and the limits on those that failed."""

from collections.abc import Iterator

from stamphunt.findings.error_limit import MIN_ERROR_SAMPLE_SIZE, compute_max_error_count
from stamphunt.model.evidence import HistoryEvidence, LoadEvidence
from stamphunt.model.obligations import ObligationAccount, UnobservedReason
from stamphunt.model.scenario import Scenario

# The fault of one server may hold up the calls of this many, through locks or shared metadata.
_MAX_COUPLED_SERVER_COUNT = 12
_MIN_HEALTHY_FRACTION = 0.02  # of all calls, for a sample that stands for the run


def compute_call_account(history: HistoryEvidence, load: LoadEvidence) -> ObligationAccount:
    """A call is met if it succeeded, violated if no fault can explain its failure."""
    outcomes = history.outcomes - history.probe_outcomes
    failed_count = max(outcomes.failed_count - history.operations_without_outcome, 0)
    # The relays also count the calls that blocked clients could not issue.
    violated_count = min(load.outcomes_outside_faults.failed_count, failed_count)
    indirect_count = min(load.indirect_error_count, failed_count - violated_count)
    unobserved = {
        UnobservedReason.FAULT_ON_PATH: failed_count - violated_count - indirect_count,
        UnobservedReason.FAULT_ELSEWHERE: indirect_count,
    }
    return ObligationAccount(
        met=outcomes.call_count - outcomes.failed_count,
        violated=violated_count,
        unobserved={reason: count for reason, count in unobserved.items() if count},
    )


def list_call_shortfalls(
    scenario: Scenario, history: HistoryEvidence, load: LoadEvidence, write_count: int
) -> Iterator[str]:
    """`write_count` is the number of block writes that the load has issued."""
    limits, outcomes, outside = scenario.verdict, history.outcomes, load.outcomes_outside_faults
    request_size = max(scenario.workload.write_blocks[1], scenario.workload.read_blocks[1])
    for noun, failed_count, count, total_count in (
        ("writes", outside.writes_failed, outside.write_count, write_count),
        ("reads", outside.reads_failed, outside.read_count, outcomes.read_count),
    ):
        if failed_count > compute_max_error_count(
            limits.max_error_fraction, count, total_count, request_size
        ):
            yield (
                f"{failed_count:,} of {count:,} block {noun} outside faults and recoveries "
                "failed or timed out, which exceeds "
                f"verdict.max_error_fraction = {limits.max_error_fraction}"
            )
    call_count = max(write_count + outcomes.read_count, MIN_ERROR_SAMPLE_SIZE)
    # In a large cluster some fault is always open, and reaches only this share of the calls.
    reach = min(_MAX_COUPLED_SERVER_COUNT / max(load.server_count, 1), 1.0)
    indirect_limit = reach * limits.max_unchecked_fraction * call_count
    healthy_limit = limits.max_error_fraction * max(load.healthy_call_count, MIN_ERROR_SAMPLE_SIZE)
    subject = (
        "block reads and writes on servers without a fault failed or timed out during short "
        "stalls, repeated long ones, pauses of other mounts or faults of other servers"
    )
    if load.indirect_error_count > limits.max_unchecked_fraction * call_count:
        yield (
            f"{load.indirect_error_count:,} {subject}, which exceeds "
            f"verdict.max_unchecked_fraction = {limits.max_unchecked_fraction}"
        )
    elif load.indirect_error_count > max(indirect_limit, healthy_limit):
        yield (
            f"{load.indirect_error_count:,} of {load.healthy_call_count:,} {subject}, which with "
            f"{load.server_count:,} servers exceeds "
            f"verdict.max_error_fraction = {limits.max_error_fraction}"
        )
    account = compute_call_account(history, load)
    failed_count = account.violated + account.unobserved_count
    if (
        load.healthy_call_count < max(_MIN_HEALTHY_FRACTION * call_count, MIN_ERROR_SAMPLE_SIZE)
        and failed_count > max(reach, limits.max_error_fraction) * call_count
    ):
        yield (
            f"{failed_count:,} of {call_count:,} block reads and writes failed or timed out, and "
            f"only {load.healthy_call_count:,} were known to be outside faults: too few to apply "
            f"verdict.max_error_fraction = {limits.max_error_fraction}"
        )
    read_limit = scenario.audit.max_abandoned_read_fraction
    if outcomes.reads_failed > read_limit * outcomes.read_count:
        yield (
            f"{outcomes.reads_failed:,} block reads failed or timed out and "
            f"{outcomes.reads_served:,} were judged, which exceeds "
            f"audit.max_abandoned_read_fraction = {read_limit}"
        )
