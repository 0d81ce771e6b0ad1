"""A correct store passes, and the history equals the record, while nodes fail under load."""

import os
import shutil
import time

import pytest

from tests.independent.harness import RecordedRun, make_fault
from tests.independent.store import DirectoryStore
from tests.support.runs import ENDLESS_LOAD, list_effective_faults

ALL_HISTORY_NODES = [0, 1, 2]

# A server fault within 5 s of a client host's loss may not count as tested. So a schedule with such
# a loss ends with one more server fault.
SCHEDULES = {
    "history_nodes": [
        make_fault(1, "kill", "checker", [0]),
        make_fault(1.5, "kill", "server", [1]),
        make_fault(2.5, "pause", "checker", [1], 1.5),
        make_fault(3, "fill_disk", "server", [3], 2),
        make_fault(4.5, "wipe_disk", "checker", [2]),
        make_fault(6, "fill_disk", "checker", [0]),
    ],
    # The clients die too, so none of them can resend a record that the journal lost.
    "power_loss_with_all_clients": [
        make_fault(2, "power_loss", "checker", ALL_HISTORY_NODES),
        make_fault(2, "power_loss", "client", [0, 1]),
        make_fault(2, "power_loss", "server", [0, 2]),
        # Nothing is written during the faults above, and a pass needs a server fault under writes.
        make_fault(5, "kill", "server", [4], 2.5),
        make_fault(6, "power_loss", "checker", ALL_HISTORY_NODES),
        make_fault(10, "kill", "server", [1], 2),
    ],
    "clients_and_coordinator": [
        make_fault(1, "kill", "client", [0], process="relay"),
        make_fault(1, "pause", "server", [2], 1.5),
        make_fault(2, "kill", "client", [1], process="client"),
        make_fault(3, "pause", "client", [0], 2),
        make_fault(4, "wipe_disk", "server", [4]),
        make_fault(5.5, "wipe_disk", "client", [1]),
        make_fault(6, "kill", "coordinator", [0]),
        make_fault(0, "kill", "coordinator", [0], phase="final_audit"),
        make_fault(13, "kill", "server", [1], 2),
    ],
    "partitions": [
        make_fault(1, "partition", "checker", [0], 1.5, direction="outbound"),
        make_fault(1.5, "partition", "server", [1], 2),
        make_fault(3, "partition", "checker", [1], 1.5, direction="inbound"),
        make_fault(4, "partition", "client", [0], 2),
        make_fault(6, "partition", "coordinator", [0]),
    ],
}


def check_schedule(run, faults):
    """The load lasts until its faults have ended, and it has had enough writes."""
    event_count = sum(len(fault["nodes"]) for fault in faults if "phase" not in fault)

    def have_faults_ended(status):
        ended = [item for item in status["faults"] if item["planned"] and item["end_seconds"]]
        return len(ended) >= event_count

    run.start_scenario(ENDLESS_LOAD | {"faults": faults}).wait_for_status(have_faults_ended)
    run.finish_load(8).check_passing_run()


@pytest.mark.parametrize("name", SCHEDULES)
def test_reference_store_passes_with_a_complete_history(tmp_path, name):
    if name == "partitions" and (os.geteuid() or not shutil.which("nft")):
        pytest.skip("partitions need root and nftables")
    with RecordedRun(tmp_path) as run:
        check_schedule(run, SCHEDULES[name])
    injected = {(fault["action"], fault["role"]) for fault in run.verdict["faults"]}
    assert injected >= {(fault["action"], fault["role"]) for fault in SCHEDULES[name]}


@pytest.mark.parametrize("name", ["power_loss_with_all_clients", "history_nodes"])
def test_store_without_fences_passes_with_a_complete_history(tmp_path, name):
    faults = [fault for fault in SCHEDULES[name] if fault["role"] != "server"]
    with DirectoryStore(tmp_path / "store") as store, RecordedRun(tmp_path, store) as run:
        check_schedule(run, faults)


def test_no_write_reaches_the_store_before_its_intent_is_durable(tmp_path):
    """The journal is frozen, and then every process is killed, so no record can be resent."""
    # With a power loss in the scenario, a SIGKILL also drops the journal's unsynced writes.
    faults = [make_fault(7, "power_loss", "checker", [0])]
    with DirectoryStore(tmp_path / "store") as store, RecordedRun(tmp_path, store) as run:
        run.start_scenario({"faults": faults})
        run.wait_for_load_seconds(2)
        for process in run.select_processes("journal-"):
            process.suspend()
        time.sleep(1)
        run.kill_and_resume()
        write_count = len(store.received_writes)
        run.check_passing_run()
    assert 0 < write_count < len(store.received_writes)


def test_resumed_run_keeps_its_history(tmp_path):
    faults = [make_fault(1, "kill", "server", [1], 3), make_fault(7, "power_loss", "checker", [0])]
    with RecordedRun(tmp_path) as run:
        run.start_scenario({"faults": faults})
        run.wait_for_status(list_effective_faults)
        for seconds in (2, 5):
            run.wait_for_load_seconds(seconds)
            run.kill_and_resume()
        run.check_passing_run()


def test_resume_during_a_client_host_fault_continues(tmp_path):
    faults = [make_fault(1, "kill", "client", [1], 3)]
    with DirectoryStore(tmp_path / "store") as store, RecordedRun(tmp_path, store) as run:
        run.start_scenario({"duration": "5s", "faults": faults})
        run.wait_for_load_seconds(2)
        run.kill_and_resume()
        run.wait_for_load_seconds(4.5)
        run.check_passing_run()


def test_other_client_host_reads_back_for_one_that_stays_paused(tmp_path):
    faults = [make_fault(2, "pause", "client", [0], "forever")]
    with DirectoryStore(tmp_path / "store") as store, RecordedRun(tmp_path, store) as run:
        run.start_scenario({"duration": "4s", "faults": faults})
        run.wait_for_verdict("pass")
