"""Whole runs on virtual time in which the first file is verified long before the load ends."""

from functools import partial
from operator import methodcaller

import pytest

from stamphunt.audit.scheduler import final
from stamphunt.audit.scheduler.verified_copies import VerifiedCopies
from tests.support.simulation.whole_run.adapter import SimulatedTokenFile
from tests.support.simulation.whole_run.cases import Case, StoreBehavior, TimedFault
from tests.support.simulation.whole_run.generator import draw_case
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.properties import assert_passed, find_violation
from tests.support.simulation.whole_run.run import SimulatedRun
from tests.support.simulation.whole_run.store import SimulatedStore
from tests.support.simulation.whole_run.trees import PAGE_SIZE, NameTree
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow

PLACEMENTS = "table", "extents", "chunks"
FILE_COUNT = 24
LOAD_SECONDS = 40.0  # the verification takes its last 10 s
STORED_BYTES = 3 * FILE_COUNT * 256 << 10
BLOCK = 3
# A full scan reads each copy twice. In so small a store, the samples and probes read half of it.
MAX_LATE_SHARE = 0.8


class PrefilledCase(Case):
    def build_scenario(self):
        scenario = super().build_scenario()
        scenario["workload"] |= {"prefill_fraction": 1, "block_writes_per_second": 40}
        scenario["audit"]["scrub_rate"] = 0
        return scenario


def create_case(placement="chunks", tokens="exact", **values):
    behavior = StoreBehavior(placement=placement, tokens=tokens)
    defaults = {"load_seconds": LOAD_SECONDS, "has_files": False, "audit_mode": "incremental"}
    return PrefilledCase(0, behavior, file_count=FILE_COUNT, **defaults | values)


def get_late_share(report):
    return report.counts["replica_bytes_read_after_load"] / STORED_BYTES


def get_first_group(store):
    return next(iter(store.groups.values()))


def call_after_load(action):
    """For `run_cases`: call `action(store, group, server)` for a copy of the first extent."""
    begin_phase, store = SimulatedRun._begin_phase, None

    def begin_phase_and_call(run, phase):
        nonlocal store
        if phase == "drain" and store is None:
            group = get_first_group(store := run._store)
            for item in store.list_file_groups(group.name):
                store.truth.record_damage(item, concerns_whole_file=True)
            action(store, group, min(group.copies))
        begin_phase(run, phase)

    SimulatedRun._begin_phase = begin_phase_and_call


def change_content(group, server, change):
    group.change_copy(server, methodcaller("change_file", group.name, change))


def flip_byte(store, group, server, block=BLOCK):
    byte = group.expected.get_content(group.name).get_page(block)[100]
    data = bytes([byte ^ 1])
    change_content(group, server, methodcaller("write_bytes", block * PAGE_SIZE + 100, data))


def misdirect_write(store, group, server):
    page = group.expected.get_content(group.name).get_page(BLOCK + 1)
    change_content(group, server, methodcaller("write_bytes", BLOCK * PAGE_SIZE, page))


def truncate_copy(store, group, server):
    change_content(group, server, methodcaller("set_size", BLOCK * PAGE_SIZE))


def restore_old_copy(store, group, server):
    group.change_copy(server, lambda _: store.truth.list_past_trees(group)[BLOCK])


def drop_copy(store, group, server):
    store.drop_copy(group, server)


def lose_extent_for_clients(store, group, server):
    """The copies stay as they are, and the placement still lists them."""
    serve_tree = store.serve_tree
    empty = group.expected.change_file(group.name, lambda item: item._replace(pages={}))
    store.serve_tree = lambda item: empty if item is group else serve_tree(item)


@pytest.mark.parametrize("placement", PLACEMENTS)
def test_correct_store_is_hardly_read_after_the_load(placement):
    faults = (
        create_fault("server", "kill", [0], 32.5, 1.0),
        create_fault("server", "wipe_disk", [1], 3, 1),
    )
    case = create_case(placement, planned_faults=faults, follow_ups=("check", "verify", "continue"))
    (result,) = run_cases([case])
    assert_passed(result)
    assert find_violation(result) == ""
    report, verification = result.report, result.follow_ups["verify"]
    assert (report.audit_basis, verification.audit_basis) == ("incremental", "full")
    assert get_late_share(report) < MAX_LATE_SHARE and get_late_share(verification) >= 1
    for name in "replica_blocks_verified", "blocks_read_back":
        assert report.counts[name] == verification.counts[name]


@pytest.mark.parametrize(
    "damage",
    [
        flip_byte,
        misdirect_write,
        truncate_copy,
        restore_old_copy,
        drop_copy,
        lose_extent_for_clients,
    ],
)
def test_damage_to_a_verified_file_is_found(damage):
    cases = map(create_case, ("table", "chunks"))
    for result in run_cases(cases, partial(call_after_load, damage), process_count=2):
        assert (result.report.outcome, result.report.audit_basis) == ("fail", "incremental")
        assert result.reported and max(result.reported) < 1 << 40 and not result.false_findings


def lose_heal_after_wipe():
    run_hook = SimulatedStore.run_hook

    def run_hook_and_lose_heal(store, name, server):
        run_hook(store, name, server)
        if name == "wipe":
            group = next(item for item in store.groups.values() if server in item.copies)
            group.backlogs[server].append(lambda _: NameTree())
            store.truth.record_damage(group, concerns_whole_file=True)

    SimulatedStore.run_hook = run_hook_and_lose_heal


def test_lost_heal_after_a_late_wipe_is_found():
    wipe = create_fault("server", "wipe_disk", [0], LOAD_SECONDS - 0.7, 0.3)
    cases = [create_case(placement, planned_faults=(wipe,)) for placement in PLACEMENTS]
    for result in run_cases(cases, lose_heal_after_wipe, process_count=3):
        assert (result.report.outcome, result.report.audit_basis) == ("fail", "incremental")
        assert not result.false_findings


def freeze_tokens(store, group):
    """From now on, the copies of the first file show the token of their right content."""
    name, get_token = group.name, SimulatedTokenFile.get_change_token
    trees = {item: item.expected for item in store.list_file_groups(name)}

    def get_old_token(file):
        current = {item: dict(item.copies) for item in trees}
        for item, tree in trees.items():
            dict.update(item.copies, dict.fromkeys(item.copies, tree))
        try:
            return get_token(file)
        finally:
            for item, copies in current.items():
                dict.update(item.copies, copies)

    SimulatedTokenFile.get_change_token = get_old_token


def damage_file_silently(store, group, server):
    freeze_tokens(store, group)
    for item in store.list_file_groups(group.name):
        for block in item.pages:
            flip_byte(store, item, min(item.copies), block)


def test_wrong_content_under_an_unchanged_token_turns_the_tokens_off():
    cases = map(create_case, PLACEMENTS)
    for result in run_cases(cases, partial(call_after_load, damage_file_silently), process_count=3):
        assert (result.report.outcome, result.report.audit_basis) == ("fail", "full")
        assert result.reported == set(range(64)) and get_late_share(result.report) >= 1


def lose_data_at_power_loss():
    run_hook = SimulatedStore.run_hook

    def run_hook_and_lose_data(store, name, server):
        run_hook(store, name, server)
        if name == "power_on":
            group = next(item for item in store.groups.values() if server in item.copies)
            freeze_tokens(store, group)
            flip_byte(store, group, server, group.pages[BLOCK])
            store.truth.record_damage(group)

    SimulatedStore.run_hook = run_hook_and_lose_data


def test_power_loss_makes_copies_unverified_although_their_tokens_stay():
    fault = create_fault("server", "power_loss", [0], LOAD_SECONDS - 0.7, 0.3)
    crash = TimedFault("heal_window", 0.2, "crash_coordinator")
    case = create_case(planned_faults=(fault,))
    cases = [case, case._replace(timed_faults=(crash,))]
    for result in run_cases(cases, lose_data_at_power_loss, process_count=2):
        assert (result.report.outcome, result.report.audit_basis) == ("fail", "incremental")
        assert len(result.reported) == 1 and not result.false_findings


@pytest.mark.parametrize("tokens", [None, "constant"])
def test_store_without_working_tokens_gets_the_full_scan(tokens):
    (correct,) = run_cases([case := create_case(tokens=tokens, load_seconds=12.0)])
    (damaged,) = run_cases([case], partial(call_after_load, flip_byte))
    assert_passed(correct)
    assert correct.report.audit_basis == "full" and get_late_share(correct.report) >= 2
    assert (damaged.report.outcome, damaged.reported) == ("fail", {BLOCK})


def track_small_cells():
    final.MIN_TRACKED_CELL_BYTES = 0


def test_tokens_replace_the_second_pass_of_a_full_audit():
    cases = [create_case(audit_mode="auto", load_seconds=3.0)]
    (result,), (twin,) = run_cases(cases, track_small_cells), run_cases(cases)
    assert_passed(result)
    assert result.report.audit_basis == "full"
    assert 1 <= get_late_share(result.report) < get_late_share(twin.report) - 0.5


def reject_repeated_verification():
    """Fail the run if more than a third of the cells are compared twice during the load."""
    save_rows, numbers = VerifiedCopies.save_rows, []

    def count_and_save_rows(copies, cells, mask, is_from_load=False):
        if is_from_load:
            numbers.extend(cells.numbers[mask & (cells.rows["read_back_offset"] == 0)].tolist())
            assert len(numbers) - len(set(numbers)) <= FILE_COUNT * 8 // 3
        save_rows(copies, cells, mask, is_from_load)

    VerifiedCopies.save_rows = count_and_save_rows


def test_restarted_coordinator_continues_the_verification():
    crashes = (
        TimedFault("load", 36.0, "crash_coordinator"),
        TimedFault("heal_window", 0.2, "crash_coordinator"),
    )
    cases = [create_case(timed_faults=(crash,)) for crash in crashes]
    for result in run_cases(cases, reject_repeated_verification, process_count=2):
        assert_passed(result)
        assert len(result.injections) == 1 and not result.stop_reasons
        assert (
            result.report.audit_basis == "incremental"
            and get_late_share(result.report) < MAX_LATE_SHARE
        )


def test_generator_ends_only_the_faults_that_void_a_verification():
    case = create_case(has_fault_generator=True, load_seconds=60.0)
    (result,) = run_cases([case])
    assert_passed(result)
    first_time = min(item.begin_time for item in result.fault_periods)
    late = {item.action for item in result.fault_periods if item.begin_time > first_time + 50}
    assert late and late.isdisjoint({"wipe_disk", "power_loss", "command"})
    assert result.report.audit_basis == "incremental"


def draw_late_case(seed):
    """Return a generated case whose faults and defect follow the begin of the verification."""
    case, delay = draw_case(seed), 16.0
    if (defect := case.defect) and defect.phase == "load":
        case = case._replace(defect=defect._replace(delay=defect.delay + delay))
    return case._replace(
        behavior=case.behavior._replace(tokens="exact"),
        audit_mode="incremental",
        file_count=4,
        has_files=case.has_files and bool(defect) and defect.subject == "files",
        load_seconds=case.load_seconds + delay,
        follow_ups=("check",),
        planned_faults=tuple(
            item if "phase" in item else item | {"at": item["at"] + delay}
            for item in case.planned_faults
        ),
        timed_faults=tuple(
            item._replace(delay=item.delay + delay * (item.anchor == "load"))
            for item in case.timed_faults
        ),
    )


def test_generated_correct_stores_get_no_finding():
    cases = [draw_late_case(seed)._replace(defect=None, has_files=False) for seed in range(6)]
    reports = [item.report for item in run_cases(cases, process_count=3)]
    assert [(item.finding_count, item.is_complete) for item in reports] == [(0, True)] * 6
    assert any(item.audit_basis == "incremental" for item in reports)
