"""The real monitor and the agents' real reporters, on virtual time. Server N is on machine N."""

import asyncio
import random
from operator import methodcaller
from types import SimpleNamespace

import pytest
from msgspec import structs

from stamphunt.agent.protocol import MAX_UNNOTICED_OUTAGE_SECONDS, AgentReport, Crash, Stall
from stamphunt.agent.reporter import AgentReporter
from stamphunt.coordinator.monitor import MachineMonitor
from stamphunt.faults.timeline import Timeline
from stamphunt.transport.connection import REQUEST_COUNTS
from tests.support.faults import create_fault_spec
from tests.support.memory_store import MemoryStore
from tests.support.simulation.loop import Process, SimulatedLoop
from tests.support.simulation.network import Fabric, SimulatedNetwork


class Machines:
    def __init__(self, directory, script_shard_count=0):
        spec = create_fault_spec()
        self._spec = structs.replace(
            spec,
            machine_names=("first", "second", "third"),
            machine_indexes=spec.machine_indexes | {"server": [0, 1, 2]},
            layout=structs.replace(spec.layout, script_shard_count=script_shard_count),
        )
        self._directory = directory
        self.fabric = Fabric(random.Random(1))
        self.reports = [
            AgentReport("first", {}, "", machine_incarnation="boot", contact_token="0")
            for _ in range(3)
        ]
        self._metadata = MemoryStore()
        self.processes = {}  # by name: those that a test pauses

    async def cut_link(self, seconds):
        self.fabric.blocked_links.add(("agent-2", "coordinator-0"))
        await asyncio.sleep(seconds)
        self.fabric.blocked_links.clear()

    async def start(self):
        for index in range(3):
            self.start_agent(index)
        await self.start_coordinator()

    def kill_coordinator(self):
        self._task.cancel()
        self.fabric.networks["coordinator-0"].shut_down(notify_peers=True)

    async def start_coordinator(self, prepare_monitor=lambda _: None):
        self.context = context = self._create_context("coordinator", 0)
        self.timeline = Timeline(context)
        await self.timeline.load()
        self.monitor = MachineMonitor(context, self.timeline)
        prepare_monitor(self.monitor)
        self._task = asyncio.create_task(self.monitor.run())
        await self.monitor.wait_for_machines()

    def start_agent(self, index):
        AgentReporter(self._create_context("agent", index), lambda: self.reports[index])

    def change_report(self, index, **changes):
        self.reports[index] = structs.replace(self.reports[index], **changes)

    def list_events(self):
        return [(e.action, e.index, e.end_seconds is None) for e in self.timeline.get_events()]

    def _create_context(self, kind, index):
        name = f"{kind}-{index}"
        process = self.processes.get(name) or Process(asyncio.get_running_loop(), name)
        network = SimulatedNetwork(self.fabric, process)
        network.listen(name)
        return SimpleNamespace(
            spec=self._spec,
            index=index,
            network=network,
            metadata=self._metadata,
            is_verify=False,
            machine_directory=self._directory,
        )


@pytest.fixture
def simulate(tmp_path):
    async def start_and_run(function):
        machines = Machines(tmp_path)
        await machines.start()
        await function(machines)

    return lambda function: SimulatedLoop().run_until_complete(start_and_run(function))


def test_reports_are_fetched_only_after_a_change(simulate):
    async def check_machines(machines):
        fetch_count = REQUEST_COUNTS["agent.get_report"]
        await asyncio.sleep(100.1)
        machines.change_report(1, crashes={"server-1": Crash(1, "killed", is_down=True)})
        machines.change_report(2, stalls=[Stall(0, age_seconds=3.0, seconds=2.0)])
        await asyncio.sleep(0.3)
        assert machines.list_events() == [("crash", 1, True)]
        assert machines.timeline.health.get_stall_seconds() == pytest.approx(2.0)
        machines.change_report(1, crashes={"server-1": Crash(1, "killed", is_down=False)})
        machines.change_report(2, stalls=[Stall(0, age_seconds=3.3, seconds=2.0)])
        await asyncio.sleep(100)
        assert machines.list_events() == [("crash", 1, False)]
        assert REQUEST_COUNTS["agent.get_report"] == fetch_count + 3

    simulate(check_machines)


@pytest.mark.parametrize("delay", [5.02, 5.5, 5.98])
def test_silent_machine_is_unreachable_within_the_stated_time(simulate, delay):
    async def check_machines(machines):
        await asyncio.sleep(delay)
        machines.fabric.blocked_links.add(("agent-2", "coordinator-0"))
        await asyncio.sleep(MAX_UNNOTICED_OUTAGE_SECONDS)
        assert machines.list_events() == [("unreachable", 2, True)]
        machines.fabric.blocked_links.clear()
        await asyncio.sleep(1)
        assert machines.list_events() == [("unreachable", 2, False)]

    simulate(check_machines)


@pytest.mark.parametrize(("action", "max_error_seconds"), [("unreachable", 5.0), ("crash", 0.5)])
def test_earliest_end_of_a_long_outage_is_close_to_its_true_end(
    simulate, action, max_error_seconds
):
    """The last failed request and the first successful one can each take a timeout."""

    async def check_machines(machines):
        if action == "crash":
            machines.change_report(2, crashes={"server-2": Crash(1, "killed", is_down=True)})
            await asyncio.sleep(60)
            machines.change_report(2, crashes={"server-2": Crash(1, "killed", is_down=False)})
        else:
            await machines.cut_link(60)
        true_end = machines.timeline.get_time()
        await asyncio.sleep(10)
        assert machines.list_events() == [(action, 2, False)]
        [times] = machines.timeline.times.values()
        assert true_end - max_error_seconds <= times.earliest_end <= true_end

    simulate(check_machines)


def test_restart_between_two_heartbeats_is_a_crash(simulate):
    async def check_machines(machines):
        machines.fabric.networks["agent-1"].shut_down(notify_peers=True)
        machines.change_report(1, incarnation="next")
        machines.start_agent(1)
        await asyncio.sleep(MAX_UNNOTICED_OUTAGE_SECONDS)
        assert machines.list_events() == [("crash", 1, False)]

    simulate(check_machines)


@pytest.mark.parametrize(("delay", "expected"), [(1.0, 0.0), (10.0, 6.5)])
def test_coordinator_crash_begins_when_the_run_clock_may_have_resumed(simulate, delay, expected):
    async def check_machines(machines):
        await asyncio.sleep(delay)
        machines.change_report(0, crashes={"coordinator-0": Crash(1, "killed", is_down=False)})
        await machines.monitor.refresh()
        (event,) = machines.timeline.get_events()
        assert event.begin_seconds == pytest.approx(expected, abs=0.2)

    simulate(check_machines)


def test_confirmation_waits_only_for_its_own_machines(simulate):
    async def check_machines(machines):
        machines.fabric.blocked_links.add(("agent-2", "coordinator-0"))
        machines.change_report(1, crashes={"server-1": Crash(1, "killed", is_down=False)})
        await asyncio.wait_for(machines.monitor.refresh([0, 1]), 0.1)
        assert [event[:2] for event in machines.list_events()] == [("crash", 1)]
        await machines.monitor.refresh([1, 3])  # the machine of a server that joined is unknown
        assert machines.list_events() == [("crash", 1, False), ("unreachable", 2, True)]
        await asyncio.wait_for(machines.monitor.refresh(), 0.1)

    simulate(check_machines)


def test_restarted_coordinator_enters_only_new_crashes(simulate):
    async def check_machines(machines):
        machines.change_report(1, crashes={"server-1": Crash(1, "killed", is_down=False)})
        await asyncio.sleep(2)
        machines.kill_coordinator()
        machines.change_report(2, crashes={"server-2": Crash(1, "killed", is_down=False)})
        await machines.start_coordinator()
        await asyncio.sleep(2)
        assert machines.list_events() == [("crash", 1, False), ("crash", 2, False)]

    simulate(check_machines)


@pytest.mark.parametrize(
    ("machine_incarnation", "expected_roles"),
    [("boot", {"server"}), ("next boot", {"server", "checker", "client", "coordinator"})],
    ids=["resume", "reboot"],
)
def test_restart_while_the_coordinator_is_down_is_a_crash_of_what_has_restarted(
    simulate, machine_incarnation, expected_roles
):
    async def check_machines(machines):
        machines.kill_coordinator()
        machines.change_report(0, incarnation="next", machine_incarnation=machine_incarnation)
        await machines.start_coordinator()
        events = machines.timeline.get_events()
        assert {event.role for event in events} == expected_roles
        assert [event.index for event in events if event.role == "server"] == [0]

    simulate(check_machines)


def test_short_outages_that_exceed_the_margin_together_are_recorded(simulate):
    async def check_machines(machines):
        for _ in range(10):
            machines.fabric.blocked_links.add(("agent-2", "coordinator-0"))
            await asyncio.sleep(MAX_UNNOTICED_OUTAGE_SECONDS / 4)
            machines.fabric.blocked_links.clear()
            await asyncio.sleep(2)
        assert machines.list_events() or machines.timeline.health.get_stall_seconds()

    simulate(check_machines)


@pytest.mark.parametrize("outage_seconds", [1.5, 2.0])
def test_short_outages_leave_a_whole_heal_window(simulate, outage_seconds):
    async def check_machines(machines):
        timeline, window = machines.timeline, 60.0
        begin_seconds, connected_seconds = timeline.get_time(), 0.0
        while timeline.get_time() < timeline.health.compute_deadline([2], begin_seconds, window):
            await machines.cut_link(outage_seconds)
            await asyncio.sleep(2.3)
            connected_seconds += 2.3
        assert connected_seconds >= window - MAX_UNNOTICED_OUTAGE_SECONDS
        assert (machines.list_events(), list(timeline.health.stalls)) == ([], [2])

    simulate(check_machines)


def test_short_outage_within_the_margin_extends_no_heal_window(simulate):
    async def check_machines(machines):
        await machines.cut_link(2.0)
        await asyncio.sleep(100)
        assert (machines.list_events(), machines.timeline.health.stalls) == ([], {})

    simulate(check_machines)


@pytest.mark.parametrize("has_outages", [False, True])
def test_outages_between_the_heartbeats_look_like_a_healthy_link(simulate, has_outages):
    async def check_machines(machines):
        for _ in range(20):
            await asyncio.sleep(0.25)
            await (machines.cut_link if has_outages else asyncio.sleep)(0.5)
            await asyncio.sleep(0.25)
        assert (machines.list_events(), machines.timeline.health.stalls) == ([], {})

    simulate(check_machines)


@pytest.mark.parametrize("pause_seconds", [0.3, 1.0, 3.0])
def test_pauses_of_the_coordinator_are_no_outages_of_other_machines(tmp_path, pause_seconds):
    async def pause_coordinator():
        machines, loop = Machines(tmp_path), asyncio.get_running_loop()
        for index in range(3):
            machines.start_agent(index)
        process = machines.processes["coordinator-0"] = Process(loop, "coordinator-0")
        await loop.create_task(machines.start_coordinator(), context=process.context.copy())
        for _ in range(100):
            process.is_paused = True
            await asyncio.sleep(pause_seconds)
            process.resume()
            await asyncio.sleep(0.51)
        assert (machines.list_events(), machines.timeline.health.stalls) == ([], {})

    SimulatedLoop().run_until_complete(pause_coordinator())


async def isolate_coordinator(machines, seconds, cut_off_indexes):
    """Those of `cut_off_indexes` also lose their contact with etcd."""
    machines.fabric.blocked_links |= {(f"agent-{index}", "coordinator-0") for index in (1, 2)}
    await asyncio.sleep(2)
    for index in cut_off_indexes:
        machines.change_report(index, contact_token="")
    await asyncio.sleep(seconds - 2)
    for index in cut_off_indexes:
        machines.change_report(index, contact_token="1")
    machines.fabric.blocked_links.clear()


def list_server_events(machines):
    events = (event for event in machines.timeline.get_events() if event.role == "server")
    return sorted((event.action, event.index, event.end_seconds is None) for event in events)


@pytest.mark.parametrize("seconds", [5, 60])
@pytest.mark.parametrize("cut_off_indexes", [[0], [0, 2], [0, 1, 2]])
def test_isolation_of_the_coordinator_is_a_fault_only_of_machines_that_were_cut_off(
    simulate, seconds, cut_off_indexes
):
    async def check_machines(machines):
        await asyncio.sleep(10)
        await isolate_coordinator(machines, seconds, cut_off_indexes)
        await asyncio.sleep(20)
        assert list_server_events(machines) == [("unreachable", i, False) for i in cut_off_indexes]
        for event in machines.timeline.get_events():
            assert event.begin_seconds < 10 + MAX_UNNOTICED_OUTAGE_SECONDS + 0.1
            assert 10 + seconds <= event.end_seconds < 10 + seconds + 4
        assert machines.timeline.health.stalls == {}

    simulate(check_machines)


def test_confirmation_waits_for_a_machine_whose_silence_is_undecided(simulate):
    async def check_machines(machines):
        isolation = asyncio.create_task(isolate_coordinator(machines, 20, [0, 2]))
        await asyncio.sleep(5)
        await machines.monitor.refresh([2])
        assert isolation.done()
        assert ("unreachable", 2, False) in list_server_events(machines)

    simulate(check_machines)


def test_machine_that_stays_silent_after_an_isolation_is_unreachable(simulate):
    async def check_machines(machines):
        await isolate_coordinator(machines, 5, [0])
        machines.fabric.blocked_links.add(("agent-2", "coordinator-0"))
        await asyncio.sleep(15)
        assert list_server_events(machines) == [("unreachable", 0, False), ("unreachable", 2, True)]

    simulate(check_machines)


@pytest.mark.parametrize(("token", "expected"), [("0", []), ("1", [("unreachable", 2, False)])])
def test_outage_while_the_coordinator_is_down_is_a_fault(simulate, token, expected):
    async def check_machines(machines):
        machines.kill_coordinator()
        await asyncio.sleep(20)
        machines.change_report(2, contact_token=token)
        await machines.start_coordinator()
        assert list_server_events(machines) == expected

    simulate(check_machines)


def test_successor_does_not_wait_for_a_lost_machine(simulate):
    async def check_machines(machines):
        machines.kill_coordinator()
        machines.fabric.blocked_links.add(("agent-2", "coordinator-0"))
        for silent_machine, timeout in (2, 3), (None, 0.5):
            prepare_monitor = methodcaller("skip_lost_machines", silent_machine)
            await asyncio.wait_for(machines.start_coordinator(prepare_monitor), timeout)
            await asyncio.sleep(1)
            assert machines.list_events() == [("unreachable", 2, True)]
            machines.kill_coordinator()
        with pytest.raises(TimeoutError):  # after a stop of the run, the machine may be starting
            await asyncio.wait_for(machines.start_coordinator(), 9)

    simulate(check_machines)
