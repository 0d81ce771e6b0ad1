"""The steps from the end of the first audit on that a successor need not repeat.

The last comparison counts only if no client has accessed the store since it began. So a successor
either skips every finished step, or repeats them all.
"""

import secrets
from collections.abc import Callable, Coroutine
from typing import Any, Literal

from msgspec import Struct

from stamphunt.audit.files.auditor import ScriptAuditRecord
from stamphunt.coordinator.components import Components
from stamphunt.coordinator.scripted_files import ReportedScripts
from stamphunt.coordinator.state import CoordinatorState
from stamphunt.metadata.chunked_value import ChunkedValue
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model.evidence import ProbeEvidence

_KEY = "audit/closing"
_REPORTED_SCRIPTS_KEY = "audit/reported_scripts"

# The first comparison follows the closing probes, and the second one the audit for late writes.
ComparisonName = Literal["comparison", "late_comparison"]


class _SavedProgress(Struct):
    session: bytes = b""
    id: str = ""
    fault_times: tuple[float, float] = (0.0, 0.0)  # of the store's last fault before the audit
    script_audits: dict[int, ScriptAuditRecord] = {}  # by shard
    has_reported_scripts: bool = False  # there may be too many for one value
    probes: ProbeEvidence | None = None
    comparison_seconds: dict[ComparisonName, float] = {}  # when each has begun


class ClosingProgress:
    def __init__(self, components: Components, state: CoordinatorState, session: bytes) -> None:
        """Nobody watches the store between two sessions. Without `session`, nothing is saved."""
        self._components = components
        self._state = state
        self._session = session
        self._stored = StoredValue(components.context.metadata, _KEY, _SavedProgress)
        self._reported_scripts = ChunkedValue(
            components.context.metadata, _REPORTED_SCRIPTS_KEY, ReportedScripts
        )
        self._progress = _SavedProgress()
        self._comparison_name = ""
        self.is_restored = False

    @property
    def probes(self) -> ProbeEvidence | None:
        return self._progress.probes if self._is_current() else None

    async def restore_audit(self) -> bool:
        """Return whether an earlier coordinator's audit of the blocks and scripts still counts."""
        components = self._components
        if not self._session:
            return False
        self._progress = await self._stored.load_value()
        if self._progress.session == self._session:
            await components.collector.load()
            await components.timeline.refresh()
            self.is_restored = self._is_current() and await components.auditor.restore_final_audit()
            if self.is_restored:
                reported = ReportedScripts()
                if self._progress.has_reported_scripts:
                    reported = await self._reported_scripts.load_value()
                await components.files.restore_audit(self._progress.script_audits, reported)
            else:
                await self._discard_progress()
        return self.is_restored

    async def record_audit(self) -> None:
        """Call it once the first audit of the blocks and scripts is complete."""
        if not (self.is_restored or self._components.auditor.has_unaudited_fault()):
            reported = self._components.files.get_reported_scripts()
            self._progress = _SavedProgress(
                self._session,
                secrets.token_hex(8),
                self._components.auditor.get_fault_times(),
                self._components.files.get_audit_records(),
                has_reported_scripts=reported != ReportedScripts(),
            )
            if self._progress.has_reported_scripts and self._is_current():
                await self._reported_scripts.save_value(reported)
            await self._save_progress()

    async def record_probes(self, probes: ProbeEvidence) -> None:
        self._progress.probes = None if probes.failures else probes
        await self._save_progress()

    async def begin_comparison(self, name: ComparisonName) -> float:
        """Return the run seconds after which all of its reads have happened."""
        now = self._components.timeline.get_time()
        if self.probes is None:
            return now
        begin_seconds = self._progress.comparison_seconds.setdefault(name, now)
        await self._save_progress()
        self._comparison_name = f"{self._progress.id}/{name}"
        return begin_seconds

    def take_comparison_checkpoint(self) -> str:
        """Return the name of the begun comparison's checkpoints once, and then an empty string."""
        name, self._comparison_name = self._comparison_name, ""
        return name if self._is_current() else ""

    async def audit_late_writes(
        self, wait_until_settled: Callable[[], Coroutine[Any, Any, None]]
    ) -> None:
        """See `Auditor.restart_final_audit`."""
        auditor = self._components.auditor
        name = f"{self._progress.id}/late_audit" if self.probes else ""
        if name and "late_comparison" in self._progress.comparison_seconds:
            if await auditor.restore_final_audit(name):
                return
            await self._discard_progress()
            name = ""
        await auditor.restart_final_audit(wait_until_settled(), name)

    def _is_current(self) -> bool:
        """What makes it False is durable, or precedes the last comparison.

        A lost host can still write. Findings do not matter: they are journaled with their stage.
        """
        components, drain = self._components, self._state.drain
        return (
            self._progress.session == self._session != b""
            and self._progress.fault_times == components.auditor.get_fault_times()
            and not (drain is None or drain.lost_hosts or self._state.expired_steps)
        )

    async def _save_progress(self) -> None:
        if self._is_current():
            await self._stored.save_value(self._progress)

    async def _discard_progress(self) -> None:
        self._progress = _SavedProgress()
        await self._stored.save_value(self._progress)
