"""What the rule has decided in one shard, and the accounts of all shards together."""

from collections import Counter

from msgspec import Struct

from stamphunt.clock.machine import NANOSECONDS_PER_SECOND
from stamphunt.judge.files.entries import ScriptEntry
from stamphunt.judge.heal.checker import HealChecker
from stamphunt.judge.heal.fault_heals import select_worse
from stamphunt.judge.heal.obligation import HealResult
from stamphunt.judge.heal.scripts import ScriptComparisons
from stamphunt.model.heal_times import HealHistogram
from stamphunt.model.obligations import (
    AccountName,
    HealsByAction,
    ObligationAccount,
    ObligationResult,
    Obligations,
    UnobservedReason,
)
from stamphunt.transport.method import Method

HEAL_ACCOUNTS = (
    AccountName.HEALS,
    AccountName.SAMPLED_WRITES,
    AccountName.MISSING_COPIES,
    AccountName.SCRIPTED_COPIES,
)


class HealReport(Struct, frozen=True):
    continuation_index: int = -1  # of the ObservationPeriod, if there is one
    is_final: bool = False
    has_failed: bool = False  # the rule has stopped before the end of the period
    accounts: Obligations = {}  # of the blocks
    heal_results: list[tuple[str, str, HealResult | None]] = []  # from the requested index on
    open_fault_ids: list[str] = []
    open_block_count: int = 0
    is_settled: bool = True  # no result is expected from a further read or fault update
    instance_id: str = ""  # of the HealConsumer


# (shard, min_position, the index of the first of `heal_results`)
GET_HEAL_REPORT: Method[tuple[int, int, int], HealReport] = Method(
    "judge.get_heal_report", tuple[int, int, int], HealReport
)

OpenScripts = tuple[ScriptComparisons, list[ScriptEntry]]  # with the last message
# (shard, min_position)
GET_OPEN_SCRIPTS: Method[tuple[int, int], OpenScripts] = Method(
    "judge.get_open_scripts", tuple[int, int], OpenScripts
)


def list_open_scripts(checker: HealChecker) -> OpenScripts:
    scripts = checker.state.scripts
    if not checker.is_observing:
        return ScriptComparisons(), []
    return scripts.last, [entry for entry, _ in scripts.open_scripts.values()]


def build_report(checker: HealChecker, first_index: int = 0, instance_id: str = "") -> HealReport:
    state = checker.state
    if state.period is None:
        return HealReport()
    count = len(state.closed_blocks) + len(checker.get_unread_writes())
    is_settled = not count and all(item.is_unfenced for item in state.open_blocks.values())
    is_settled &= all(item.is_unfenced for _, item in state.scripts.open_scripts.values())
    is_settled &= not state.violations.repaired and all(
        item.sampled_at is not None or item.fault.end is None or item.is_superseded(state.faults)
        for item in state.fault_heals.values()
    )
    has_failed = state.failure == UnobservedReason.CHECKER_ERROR
    return HealReport(
        state.period.continuation_index,
        not state.period.is_open,
        has_failed,
        dict(state.accounts),
        state.heal_results[first_index:],
        list(state.fault_heals),
        count + len(state.open_blocks),
        is_settled or has_failed,
        instance_id,
    )


class HealTotals:
    """Adds up the successive reports of every shard for one ObservationPeriod."""

    def __init__(self, shard_count: int, continuation_index: int) -> None:
        self._continuation_index = continuation_index
        self._reset_totals(shard_count)

    def _reset_totals(self, shard_count: int) -> None:
        self.heals_by_action: HealsByAction = {}  # of the faults that every shard has decided
        self._partial: dict[str, HealResult | None] = {}  # faults that some shards have decided
        self._shard_counts: Counter[str] = Counter()
        self.reports = [HealReport() for _ in range(shard_count)]
        self.next_indexes = [0] * shard_count
        self.heal_histogram = HealHistogram()

    def add_report(self, shard: int, report: HealReport) -> None:
        """`report` begins at `next_indexes[shard]`. A new instance resets all of them."""
        if report.continuation_index != self._continuation_index:
            return
        if self.next_indexes[shard] and report.instance_id != self.reports[shard].instance_id:
            self._reset_totals(len(self.reports))
            return
        self.reports[shard] = report
        self.next_indexes[shard] += len(report.heal_results)
        for key, action, result in report.heal_results:
            self._partial[key] = select_worse(self._partial.get(key), result)
            self._shard_counts[key] += 1
            if self._shard_counts[key] == len(self.reports):
                del self._shard_counts[key]
                if worst := self._partial.pop(key):
                    heals = self.heals_by_action.get(action, _EMPTY)
                    self.heals_by_action[action] = heals + _count_result(worst)
                if worst and worst.heal_duration is not None:
                    seconds = worst.heal_duration / NANOSECONDS_PER_SECOND
                    self.heal_histogram.add_time(seconds, worst.is_unhealed)

    def compute_accounts(self, is_final: bool) -> Obligations:
        """With `is_final`, what a shard has not decided is UNOBSERVED."""
        accounts = {
            name: sum((item.accounts.get(name, _EMPTY) for item in self.reports), _EMPTY)
            for name in HEAL_ACCOUNTS
        } | {AccountName.HEALS: sum(self.heals_by_action.values(), _EMPTY)}
        if accounts[AccountName.SCRIPTED_COPIES] == _EMPTY:
            del accounts[AccountName.SCRIPTED_COPIES]
        if not is_final:
            return accounts
        unobserved, reason = ObligationResult.UNOBSERVED, UnobservedReason.CHECKER_ERROR
        broken = [item for item in self.reports if item.has_failed or not item.is_final]
        count = sum(max(item.open_block_count, 1) for item in broken)
        accounts[AccountName.SAMPLED_WRITES] += ObligationAccount.from_result(
            unobserved, count, reason
        )
        keys = {*self._partial, *(key for item in broken for key in item.open_fault_ids)}
        for key in keys or [""] * bool(broken):  # such a shard may have missed any fault
            undecided = HealResult(AccountName.HEALS, key, unobserved, reason)
            worst = select_worse(self._partial.get(key), undecided)
            accounts[AccountName.HEALS] += _count_result(worst)
        return accounts


_EMPTY = ObligationAccount()


def _count_result(result: HealResult | None) -> ObligationAccount:
    return ObligationAccount.from_result(result.result, 1, result.reason) if result else _EMPTY


def sum_reports(reports: list[HealReport], continuation_index: int) -> Obligations:
    """Return the final accounts of whole reports, or none if the run had no period."""
    totals = HealTotals(len(reports), continuation_index)
    for shard, report in enumerate(reports):
        totals.add_report(shard, report)
    has_period = any(report.continuation_index == continuation_index for report in reports)
    return totals.compute_accounts(is_final=True) if has_period else {}
