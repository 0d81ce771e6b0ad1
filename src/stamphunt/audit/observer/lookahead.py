"""The faults of the raw log, which a silent client host keeps from the rule for seconds."""

from stamphunt.judge.heal.checker import HealChecker
from stamphunt.judge.heal.deadlines import FaultHistory
from stamphunt.judge.heal.fault_heals import FaultHeal, has_heal
from stamphunt.model.fault_log import FaultUpdate


class FaultLookahead:
    """It only schedules reads. Its results are the rule's own while that is current."""

    def __init__(self, checker: HealChecker) -> None:
        self._checker = checker
        self._updates: list[FaultUpdate] = []  # that the rule has not applied
        self._faults: FaultHistory | None = None
        self._heals: dict[str, FaultHeal] = {}

    @property
    def faults(self) -> FaultHistory:
        return self._faults or self._checker.state.faults

    @property
    def heals(self) -> dict[str, FaultHeal]:
        return self._checker.state.fault_heals | self._heals

    def apply_updates(self, updates: list[FaultUpdate]) -> None:
        """Call it before each pass, with the updates since the last call."""
        own = self._checker.state.faults
        pending = [x for x in (*self._updates, *updates) if x.created_at > own.table.updated_at]
        self._updates = pending
        if not pending:
            self._faults, self._heals = None, {}
            return
        if self._faults is None and (len(pending) > 1 or pending[0].intervals):
            self._faults, updates = own.create_copy(), pending
        for update in updates if self._faults else ():
            self.faults.apply_update(update)
        intervals = (item for update in pending for item in update.intervals)
        self._heals = {x.id: FaultHeal(x) for x in intervals if x.role == "server" and has_heal(x)}
