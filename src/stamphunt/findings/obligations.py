"""What the accounts of obligations contribute to a verdict."""

from collections.abc import Iterator

from stamphunt.model.evidence import RunEvidence
from stamphunt.model.obligations import AccountName, ObligationAccount, UnobservedReason
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import VerdictSettings


def list_obligation_shortfalls(limits: VerdictSettings, evidence: RunEvidence) -> Iterator[str]:
    """Yield the reasons that rule out `pass`."""
    yield from _describe_unobserved(limits, evidence, beyond_limit=True)
    total = evidence.obligations.get(AccountName.HEALS, ObligationAccount())
    if (
        total.unobserved_fraction > limits.max_unobserved_fraction
        or not limits.needs_heal_per_action
    ):
        return
    for action, heals in evidence.heals_by_action.items():
        # The blocks of a superseded heal count towards the fault that superseded it.
        if not heals.observed_count and (heals.unobserved_count or not total.observed_count):
            causes = heals.describe_unobserved(), f"{heals.superseded:,} superseded"
            yield f"no heal after {action} was observed ({', '.join(filter(None, causes))})"


def list_obligation_notes(spec: RunSpec, evidence: RunEvidence) -> Iterator[str]:
    """Yield the gaps that do not rule out `pass`."""
    yield from _describe_unobserved(spec.scenario.verdict, evidence, beyond_limit=False)
    if count := evidence.sampled_server_count:
        yield (
            f"{count:,} time(s), only a sample of a server's blocks was compared by the heal "
            "deadline of a wipe, a corruption or a command: another block that healed late, but "
            "before its comparison, is not detected"
        )
    is_disabled = spec.contract.compare_replicas and not spec.scenario.audit.interval
    if is_disabled and evidence.command == "run":
        yield (
            "no heal deadline was observed during the load, because audit.interval = 0: "
            "a copy that healed late, but before the final audit, is not detected"
        )


def _describe_unobserved(
    limits: VerdictSettings, evidence: RunEvidence, beyond_limit: bool
) -> Iterator[str]:
    """Yield a line for each account with unobserved obligations on that side of the limit."""
    limit = limits.max_unobserved_fraction
    for name, account in evidence.obligations.items():
        is_selected = (account.unobserved_fraction > limit) == beyond_limit
        if name == AccountName.FAILED_CALLS or not (account.unobserved_count and is_selected):
            continue
        text = (
            f"{account.unobserved_count:,} of {account.due_count:,} {name.replace('_', ' ')} "
            f"are unobserved ({account.describe_unobserved()}), which "
            f"{'exceeds' if beyond_limit else 'is within'} "
            f"verdict.max_unobserved_fraction = {limit}"
        )
        if beyond_limit and UnobservedReason.STALLED in account.unobserved:
            text += (
                f": stalls took over verdict.max_stall_fraction = {limits.max_stall_fraction} "
                "of a heal's time, so a server's machine is overloaded, or it was paused"
            )
        yield text
