"""Runs on virtual time with a reply about a scripted file that only a fault can make legal."""

import errno
import itertools
import json
from functools import partial

import pytest

from tests.coordinator.test_simulated_placement import (
    HOLDER,
    OTHER_SERVER,
    create_case,
    fail_create_before_placement_outage,
)
from tests.support.simulation.whole_run.cases import DATA_SERVERS, Case
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.sessions import SimulatedFileHandle, SimulatedFileSession
from tests.support.simulation.whole_run.store import SimulatedStore
from tests.support.simulation.whole_run.trees import create_error

pytestmark = pytest.mark.slow

OUTAGE_SECONDS = 12.0


class FastScriptCase(Case):
    """All scripts are in one log."""

    def build_scenario(self):
        scenario = super().build_scenario()
        scenario["workload"] |= {"host_count": 1, "files": {"steps_per_second": 600}}
        return scenario


class StrictCase(Case):
    """One unobserved reply rules out `pass`."""

    def build_scenario(self):
        scenario = super().build_scenario()
        scenario["verdict"] = scenario.get("verdict", {}) | {"max_unobserved_fraction": 0}
        return scenario


@pytest.fixture
def simulate_run(tmp_path):
    def run_and_read(case, variant):
        """Return the verdict and its account of the replies. `check` must agree."""
        [result] = run_cases([case], variant, output_directory=tmp_path)
        assert result.damage_count == 1, result.report
        assert result.follow_ups["check"].outcome == result.report.outcome, result
        (path,) = tmp_path.glob("case-*/run/verdict.json")
        verdict = json.loads(path.read_text())
        account = verdict["obligations"]["scripted_replies"]
        counts = account["met"], account["violated"], account["superseded"]
        total = sum(counts) + sum(account["unobserved"].values())
        assert total == verdict["counts"]["file_observations_judged"]
        return verdict, account

    return run_and_read


def assert_one_unobserved(verdict, account, reason):
    assert (verdict["verdict"], verdict["finding_count"]) == ("inconclusive", 0), verdict["reasons"]
    assert (account["unobserved"], account["superseded"]) == ({reason: 1}, 0)
    assert f"scripted replies are unobserved (1 {reason})" in verdict["reasons"][0]


def invalidate_one_open_file(is_opened_in_fault):
    """In the heal window of HOLDER, one of its open files gives ESTALE."""
    initialize, write = SimulatedFileHandle.__init__, SimulatedFileHandle.write
    run_hook, restart_times, handles = SimulatedStore.run_hook, [], set()

    def record_restart(store, name, *arguments):
        run_hook(store, name, *arguments)
        restart_times.extend([store.loop.time()] * (name == "restart"))

    def record_handle(handle, session, *arguments):
        initialize(handle, session, *arguments)
        store = session.store
        is_late = bool(restart_times) and store.loop.time() > restart_times[0] + 2
        if not store.is_available(HOLDER) if is_opened_in_fault else is_late:
            handles.add(handle)

    async def write_or_fail(handle, *arguments):
        store = handle._store
        if handle in handles and HOLDER in handle._group.copies and not store.defect.damage_count:
            store.defect.damage_count += 1
            raise create_error(errno.ESTALE)
        await write(handle, *arguments)

    SimulatedFileHandle.__init__, SimulatedFileHandle.write = record_handle, write_or_fail
    SimulatedStore.run_hook = record_restart


@pytest.mark.parametrize("placement", ["table", "extents"])
@pytest.mark.parametrize("is_opened_in_fault", [False, True])
def test_fault_invalidates_only_the_files_that_were_open(
    simulate_run, placement, is_opened_in_fault
):
    case = create_case(HOLDER, placement, contract={"heal_window": 9.0})._replace(load_seconds=12.0)
    variant = partial(invalidate_one_open_file, is_opened_in_fault)
    verdict, account = simulate_run(StrictCase(*case), variant)
    if is_opened_in_fault:
        assert_one_unobserved(verdict, account, "fault_on_path")
    else:
        assert (verdict["verdict"], account["violated"], account["unobserved"]) == ("fail", 1, {})


def fail_create_after_move():
    """One file is created on OTHER_SERVER during its fault, leaves it, and gives EEXIST."""
    create_file = SimulatedFileSession.create_file

    async def create_and_fail(session, path):
        handle, store = await create_file(session, path), session.store
        group = store.get_script_group(path)
        is_selected = OTHER_SERVER in group.copies and not store.is_available(OTHER_SERVER)
        if store.defect.damage_count or not is_selected:
            return handle
        store.defect.damage_count += 1
        store._set_copy(group, min(set(DATA_SERVERS) - group.copies.keys()), group.expected)
        store._set_copy(group, OTHER_SERVER, None)
        raise create_error(errno.EEXIST, path)

    SimulatedFileSession.create_file = create_and_fail


@pytest.mark.parametrize("outage_seconds", [0.0, OUTAGE_SECONDS])
def test_fault_of_another_server_of_a_table_excuses_no_reply(simulate_run, outage_seconds):
    variant = partial(fail_create_before_placement_outage, OTHER_SERVER, outage_seconds)
    verdict, account = simulate_run(create_case(OTHER_SERVER), variant)
    assert (verdict["verdict"], account["violated"]) == ("fail", 1)


@pytest.mark.parametrize(
    "variant",
    [partial(fail_create_before_placement_outage, OTHER_SERVER, 0.0), fail_create_after_move],
    ids=["illegal", "legal"],
)
def test_reply_is_unobserved_if_its_extent_may_have_left_a_faulted_server(simulate_run, variant):
    case = StrictCase(*create_case(OTHER_SERVER, "extents"))
    assert_one_unobserved(*simulate_run(case, variant), "moved")


@pytest.mark.parametrize("server", [OTHER_SERVER, HOLDER], ids=["illegal", "legal"])
def test_reply_is_unobserved_if_the_table_changes_before_it_is_located(simulate_run, server):
    variant = partial(fail_create_before_placement_outage, server, OUTAGE_SECONDS, True)
    case = StrictCase(*create_case(server))
    assert_one_unobserved(*simulate_run(case, variant), "unknown_location")


def fail_create_just_before_placement_outage(server, should_move):
    """The outage begins 20 ms after the reply, so only the writer can locate the file."""
    fail_create_before_placement_outage(server, OUTAGE_SECONDS, should_move)
    create_file = SimulatedFileSession.create_file

    async def create_and_delay_outage(session, path):
        try:
            return await create_file(session, path)
        except FileExistsError:
            store, end_time = session.store, session.store.placement_outage_end
            store.placement_outage_end = 0.0
            store.call_later(0.02, setattr, store, "placement_outage_end", end_time)
            raise

    SimulatedFileSession.create_file = create_and_delay_outage


@pytest.mark.parametrize("should_move", [False, True])
@pytest.mark.parametrize("server", [OTHER_SERVER, HOLDER], ids=["illegal", "legal"])
def test_location_that_the_writer_recorded_decides_a_reply(simulate_run, server, should_move):
    variant = partial(fail_create_just_before_placement_outage, server, should_move)
    verdict, account = simulate_run(StrictCase(*create_case(server)), variant)
    if server == HOLDER:
        assert_one_unobserved(verdict, account, "fault_on_path")
    else:
        assert (verdict["verdict"], account["violated"]) == ("fail", 1)


def fail_creates_during_placement_outage(legal_count, is_last_legal):
    """`legal_count` creations on the faulted server return EEXIST, and then one more."""
    create_file, numbers, legal_paths = SimulatedFileSession.create_file, itertools.count(), []

    async def create_and_fail(session, path):
        handle, store = await create_file(session, path), session.store
        is_legal = HOLDER in store.get_script_group(path).copies
        is_last = len(legal_paths) == legal_count
        if store.is_available(HOLDER) or is_legal != (is_last_legal or not is_last):
            return handle
        if not is_last:
            legal_paths.append(path)
        elif next(numbers):
            return handle
        store.placement_outage_end = store.loop.time() + OUTAGE_SECONDS
        store.defect.damage_count += is_last
        raise create_error(errno.EEXIST, path)

    SimulatedFileSession.create_file = create_and_fail


@pytest.mark.parametrize(("legal_count", "is_last_legal"), [(5, False), (40, False), (40, True)])
def test_legal_replies_during_a_placement_outage_excuse_no_other(
    simulate_run, legal_count, is_last_legal
):
    variant = partial(fail_creates_during_placement_outage, legal_count, is_last_legal)
    verdict, account = simulate_run(FastScriptCase(*create_case(HOLDER)), variant)
    assert verdict["verdict"] == ("inconclusive" if is_last_legal else "fail"), verdict["reasons"]
    assert account["violated"] == verdict["finding_count"] == (not is_last_legal)
    assert account["unobserved"] == {"fault_on_path": legal_count + is_last_legal}
