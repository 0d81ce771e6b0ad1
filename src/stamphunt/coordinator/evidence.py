"""Collects a run's evidence from the coordinator's components."""

from collections import Counter
from collections.abc import Sequence

from msgspec import structs

from stamphunt.coordinator.accounting import (
    compute_block_accounting,
    compute_fault_accounting,
    count_probe_outcomes,
)
from stamphunt.coordinator.components import Components
from stamphunt.coordinator.load_recorder import count_bounds
from stamphunt.coordinator.phases import PhaseMachine, Step
from stamphunt.coordinator.status import compute_counts
from stamphunt.findings.failed_calls import compute_call_account
from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.evidence import (
    AuditEvidence,
    FaultEvidence,
    HistoryEvidence,
    LoadEvidence,
    OutcomeCounts,
    ProbeEvidence,
    RunEvidence,
)
from stamphunt.model.obligations import AccountName, ObligationAccount, Obligations
from stamphunt.model.scenario_update import ScenarioUpdate
from stamphunt.runtime.exemptions import ExemptionCounter


class EvidenceCollector:
    """A part of the evidence stays absent until the step that establishes it has recorded it."""

    def __init__(
        self, components: Components, machine: PhaseMachine, updates: Sequence[ScenarioUpdate] = ()
    ) -> None:
        self._updates = list(updates)
        self._components = components
        self._machine = machine
        self._history: HistoryEvidence | None = None
        self._audit: AuditEvidence | None = None
        self._probes: ProbeEvidence | None = None
        self._obligations: Obligations = {}
        self.exemptions: dict[UncheckedReason, int] = {}

    def record_audit(self) -> None:
        progress = self._components.auditor.get_progress()
        incomplete = [] if progress.is_complete else ["the final audit has not finished"]
        self._audit = AuditEvidence(pending_reasons=progress.pending_reasons or incomplete)

    def add_pending_reasons(self, reasons: list[str]) -> None:
        """Call it after `record_audit`, which no step repeats once the audit is pending."""
        assert self._audit is not None
        self._audit.pending_reasons = [*self._audit.pending_reasons, *reasons]

    async def record_exemptions(self) -> None:
        components = self._components
        counts = Counter(await components.context.get_singleton(ExemptionCounter).load_totals())
        error_count = components.recorder.statistics.indirect_error_count
        counts[UncheckedReason.FAULT_ON_OTHER_SERVER] += error_count
        counts[UncheckedReason.REPLACED_FINDING] = components.collector.ledger.replaced_count
        self.exemptions = dict(+counts)

    def record_history(self) -> None:
        watchdog = self._components.watchdog
        counts = compute_counts(watchdog.shards, None, 0)
        shards = [] if self._machine.job == "verify" else watchdog.shards
        rechecked_count = self._components.auditor.get_progress().checked_write_count
        self._history = HistoryEvidence(
            gaps=self._describe_history_gaps(),
            outcomes=OutcomeCounts(
                writes_acknowledged=counts.block_writes_acknowledged,
                writes_failed=counts.block_writes_unknown + counts.block_writes_refused,
                reads_served=counts.block_reads_judged,
                reads_failed=counts.block_reads_failed + counts.block_reads_abandoned,
            ),
            operations_without_outcome=counts.operations_without_outcome,
            probe_outcomes=count_probe_outcomes(watchdog.shards),
            bounds=count_bounds(watchdog.shards),
            accounting=compute_block_accounting(
                shards, watchdog.lost_shards, self.is_audited(), rechecked_count
            ),
            accounting_during_faults=compute_fault_accounting(
                self._components.recorder.statistics.judged_during_faults
            ),
        )

    def record_obligations(self, name: AccountName, account: ObligationAccount) -> None:
        """`account` replaces an earlier one with that `name`."""
        self._obligations[name] = account

    def record_probes(self, probes: ProbeEvidence) -> None:
        self._probes = probes

    def can_pass(self) -> bool:
        """Return False if the findings, the audit or the history already rule out `pass`.

        A gate or `check --waivers` may accept any finding of a run afterwards.
        """
        ledger = self._components.collector.ledger
        has_gaps = bool(self._components.watchdog.lost_shards)
        stops = self._components.context.stops_at_finding and ledger.count > ledger.waived_count
        return self.is_audited() and not has_gaps and not stops

    def build_evidence(self, faults: FaultEvidence | None) -> RunEvidence:
        """`faults` is a result of `build_fault_evidence`."""
        components, machine, state = self._components, self._machine, self._machine.state
        now, statistics = components.timeline.get_time(), components.recorder.statistics
        failures = [*filter(None, [machine.failure]), *state.expired_steps.values()]
        load = LoadEvidence(
            seconds=state.get_seconds_between("load", "drain", now),
            outcomes_outside_faults=statistics.outcomes_outside_faults,
            indirect_error_count=statistics.indirect_error_count,
            healthy_call_count=statistics.healthy_call_count,
            server_count=len(components.context.spec.server_names),
            bounds_during_faults=statistics.bounds_during_faults,
        )
        if self._history and "drain" in state.phase_begin_seconds:
            account = compute_call_account(self._history, load)
            self.record_obligations(AccountName.FAILED_CALLS, account)
        unkillable = components.monitor.list_unkillable_processes()
        heal_accounts = components.heal_accounts.compute_accounts(
            machine.step == Step.WRITE_VERDICT
        )
        return RunEvidence(
            run_id=f"{components.context.spec.layout.run_id:016x}",
            command="verify" if machine.job == "verify" else "run",
            phase=state.phase,
            seconds=state.get_seconds_between("starting", "done", now),
            finding_groups=components.collector.ledger.get_groups(),
            stops_at_finding=components.context.stops_at_finding,
            checker_failures=failures + ([] if self._history else self._describe_history_gaps()),
            history=self._history,
            load=load if "drain" in state.phase_begin_seconds else None,
            drain=state.drain and structs.replace(state.drain, unkillable_processes=unkillable),
            faults=faults,
            probes=self._probes,
            audit=self._get_audit_evidence(),
            files=components.files.final_evidence,
            scenario_updates=self._updates,
            obligations=heal_accounts | self._obligations | components.files.get_obligations(),
            heals_by_action=components.heal_accounts.get_heals_by_action(),
            sampled_server_count=self.exemptions.get(UncheckedReason.RECHECK_LIMIT, 0),
        )

    def build_fault_evidence(self) -> FaultEvidence | None:
        """Its cost grows with the number of events."""
        if self._machine.job == "verify":
            return None
        state, now = self._machine.state, self._components.timeline.get_time()
        # The other phases have no planned length, so their faults count once they were started.
        load_seconds = state.get_seconds_between("load", "drain", now)
        history = self._history or HistoryEvidence()
        limit = self._components.context.spec.scenario.verdict.max_lost_outcome_fraction
        return self._components.injector.get_evidence(
            {"load": load_seconds},
            history.operations_without_outcome > limit * history.outcomes.write_count,
        )

    def is_audited(self) -> bool:
        return self._audit is not None and not self._audit.pending_reasons

    def _get_audit_evidence(self) -> AuditEvidence | None:
        if self.can_pass() and self._components.auditor.has_unaudited_fault():
            return AuditEvidence(pending_reasons=["the store had a fault after its last audit"])
        return self._audit

    def _describe_history_gaps(self) -> list[str]:
        shards = sorted(self._components.watchdog.lost_shards)
        return [f"part of the history was lost, in shards {shards}"] if shards else []
