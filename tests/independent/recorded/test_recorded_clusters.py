"""The history equals the record, and the findings are exact, while whole machines and etcd fail."""

from functools import partial

import pytest

from tests.independent.cluster_harness import Outage, RecordedClusterRun
from tests.independent.store import WRITE_DEFECTS, DirectoryStore
from tests.support.runs import ENDLESS_LOAD

MIN_LOAD_SECONDS = 11


def test_reference_store_passes_while_machines_and_etcd_fail(tmp_path):
    outages = [
        Outage(1, "power_off", "server", 0, 2),
        Outage(2, "kill", "etcd", 0, 5),
        Outage(3, "wipe", "checker", 1, 1),
        Outage(5, "pause", "etcd", 1, 3),
        Outage(6, "kill", "client", 0, 1),
        Outage(9, "pause", "checker", 2, 2),
    ]
    with RecordedClusterRun(tmp_path) as run:
        run.start_scenario(ENDLESS_LOAD)
        run.apply_outages(outages)
        run.finish_load(MIN_LOAD_SECONDS).check_passing_run()


def test_history_survives_an_old_disk_and_a_kill_of_every_machine(tmp_path):
    """The clients die too, so none of them can resend a record that the journal lost."""
    outages = [
        Outage(4, "kill", "client", 0, 1),
        Outage(4, "kill", "client", 1, 1),
        Outage(4, "roll_back", "checker", 0, 0.5),
        Outage(4, "kill", "checker", 1, 1),
        Outage(4, "kill", "checker", 2, 4),
        Outage(4, "kill", "coordinator", 0, 1),
    ]
    with DirectoryStore(tmp_path / "store") as store, RecordedClusterRun(tmp_path, store) as run:
        run.start_scenario(ENDLESS_LOAD)
        run.apply_outages(outages)
        run.finish_load(MIN_LOAD_SECONDS).check_passing_run()


def test_client_host_that_returns_with_old_spools_causes_no_finding(tmp_path):
    with DirectoryStore(tmp_path / "store") as store, RecordedClusterRun(tmp_path, store) as run:
        run.start_scenario(ENDLESS_LOAD)
        run.apply_outages([Outage(4, "roll_back", "client", 1, 1)])
        run.finish_load(MIN_LOAD_SECONDS).check_passing_run()


@pytest.mark.usefixtures("disable_read_timeouts")
def test_defects_are_reported_after_the_loss_of_a_history_node(tmp_path):
    outages = [
        Outage(1, "kill", "etcd", 0, 3),
        Outage(1, "kill", "etcd", 1, None),
        Outage(3, "power_off", "checker", 0, None),
    ]
    with DirectoryStore(tmp_path / "store") as store, RecordedClusterRun(tmp_path, store) as run:
        run.start_scenario(ENDLESS_LOAD)
        run.apply_outages(outages, [(2, partial(store.armed_defects.extend, WRITE_DEFECTS))])
        run.finish_load(MIN_LOAD_SECONDS).check_failing_run()


def test_an_outage_too_short_to_notice_does_not_use_up_the_heal_window(tmp_path):
    """The replica heals 5.5 s after its machine is back, and so keeps the contract of 6 s."""
    settings = ENDLESS_LOAD | {"contract": {"heal_window": "6s"}, "audit": {"interval": "0.5s"}}
    with DirectoryStore(tmp_path / "store") as store, RecordedClusterRun(tmp_path, store) as run:
        run.start_scenario(settings)
        changes = [
            (2.01, partial(setattr, store, "lagging_replica", "replica-2")),
            (10, partial(store.reconnect_replica, True)),
        ]
        run.apply_outages([Outage(2, "pause", "server", 2, 2.5)], changes)
        run.finish_load(MIN_LOAD_SECONDS).check_passing_run()
