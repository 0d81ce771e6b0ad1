"""The log's writer with the real monitor, on a virtual cluster. Server N is on machine N."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec import structs

from stamphunt.agent.protocol import Crash
from stamphunt.agent.reporter import AgentReporter
from stamphunt.agent.stall_monitor import StallMonitor
from stamphunt.clock import protocol as clock_protocol
from stamphunt.clock.protocol import ClockEpoch, ClockReading
from stamphunt.coordinator.fault_log import ClockSampler, FaultLogWriter
from stamphunt.model.fault_log import FaultTable, FaultUpdate
from stamphunt.model.messages import decode_message
from tests.coordinator.test_monitor import Machines
from tests.support.simulation.loop import SimulatedLoop

OFFSET_SECONDS = 1000.0


class LoggedMachines(Machines):
    """It is also the journal, and the reader of its first shard."""

    def __init__(self, directory):
        super().__init__(directory)
        self.table, self.intervals, self.record_count = FaultTable(), {}, 0
        self.is_journal_up = asyncio.Event()
        self.is_journal_up.set()
        self.epoch = 1
        self._appends = []
        self._loop = asyncio.get_running_loop()
        network = self._create_context("clock", 0).network
        network.register(clock_protocol.READ_CLOCK, lambda *_: self._read_clock())
        network.register(clock_protocol.CONFIRM_EPOCH, lambda *_: self.epoch)

    def _read_clock(self):
        fields = {"node": 0, "clock_id": 1, "offset": 0, "reserved_at": 0, "limit": 1 << 62}
        epoch = ClockEpoch(number=self.epoch, is_only_clock=False, **fields)
        return ClockReading(round((self._loop.time() + self.epoch * OFFSET_SECONDS) * 1e9), epoch)

    def append(self, shard, records):
        async def commit_records():
            await self.is_journal_up.wait()
            if shard == 0:
                self.record_count += len(records)
                update = decode_message(records, 0, 0).decode_value(FaultUpdate)
                self.intervals |= {item.id: item for item in self.table.apply_update(update)}

        self._appends.append(asyncio.create_task(commit_records()))
        return self._appends[-1]

    async def start_coordinator(self, sampler=None):
        await super().start_coordinator()
        self.writer = FaultLogWriter(self.context, self.timeline, self.monitor.reports, self)
        self.writer.sampler = sampler or self.writer.sampler
        self._writing = asyncio.create_task(self.writer.run())

    def kill_coordinator(self):
        assert not self._writing.done(), self._writing.result()
        for task in (self._writing, *self._appends):
            task.cancel()
        super().kill_coordinator()

    def get_lag(self, servers):
        return self._loop.time() + OFFSET_SECONDS - self.table.get_watermark(servers) / 1e9

    def list_intervals(self):
        return [(item.action, item.servers, item.end is None) for item in self.intervals.values()]


def get_seconds(bounds):
    return [item.time / 1e9 - item.epoch * OFFSET_SECONDS for item in structs.astuple(bounds)]


@pytest.fixture
def simulate(tmp_path):
    async def start_and_run(function):
        machines = LoggedMachines(tmp_path)
        await machines.start()
        await asyncio.sleep(10)
        await function(machines, asyncio.get_running_loop())
        machines.kill_coordinator()

    return lambda function: SimulatedLoop().run_until_complete(start_and_run(function))


def test_idle_cluster_has_a_current_watermark_for_few_records(simulate):
    async def check_log(machines, _):
        for _ in range(100):
            await asyncio.sleep(36)
            assert 2 < machines.get_lag(None) < 5
        assert machines.record_count < 6 * 3610

    simulate(check_log)


@pytest.mark.parametrize(
    ("is_own_server", "boot_id", "expected"),
    [(True, "boot", "crash"), (False, "next boot", "crash"), (False, "boot", "unreachable")],
)
def test_restart_of_only_an_agent_proves_no_crash_of_a_server(
    simulate, is_own_server, boot_id, expected
):
    async def check_log(machines, _):
        if not is_own_server:
            machines.monitor._own_servers.clear()
        machines.fabric.networks["agent-1"].shut_down(notify_peers=True)
        machines.change_report(1, incarnation="next", machine_incarnation=boot_id)
        machines.start_agent(1)
        await asyncio.sleep(10)
        assert machines.list_intervals() == [(expected, (1,), False)]

    simulate(check_log)


def test_dead_machine_has_a_fault_from_its_last_report_and_delays_no_watermark(simulate):
    async def check_log(machines, loop):
        machines.fabric.blocked_links.add(("agent-2", "coordinator-0"))
        begin_time = loop.time()
        while not machines.intervals:
            assert machines.get_lag([2]) >= loop.time() - begin_time
            assert machines.get_lag([0, 1]) < 5
            await asyncio.sleep(0.05)
        await asyncio.sleep(100)
        assert machines.list_intervals() == [("unreachable", (2,), True)]
        earliest, latest = get_seconds(next(iter(machines.intervals.values())).begin)
        assert begin_time - 3.5 < earliest < begin_time < latest
        assert machines.get_lag(None) < 5

    simulate(check_log)


def test_machine_that_is_silent_at_a_restart_delays_only_its_own_servers(simulate):
    async def check_log(machines, _):
        machines.kill_coordinator()
        machines.fabric.blocked_links.add(("agent-2", "coordinator-0"))
        starting = asyncio.create_task(machines.start_coordinator())
        await asyncio.sleep(1)
        context, reports = machines.context, machines.monitor.reports
        writing = asyncio.create_task(
            FaultLogWriter(context, machines.timeline, reports, machines).run()
        )
        await asyncio.sleep(30)
        assert machines.get_lag([0, 1]) < 5 < 31 < machines.get_lag([1, 2]) < 40
        writing.cancel()
        machines.fabric.blocked_links.clear()
        await starting
        await asyncio.sleep(3)
        assert (machines.list_intervals(), machines.get_lag([2]) < 5) == ([], True)

    simulate(check_log)


@pytest.mark.parametrize("has_journal_outage", [False, True])
def test_crash_is_logged_once_across_a_restart_of_the_coordinator(simulate, has_journal_outage):
    async def check_log(machines, loop):
        if has_journal_outage:
            machines.is_journal_up.clear()
        begin_time = loop.time()
        for is_down in (True, False):
            machines.change_report(1, crashes={"server-1": Crash(1, "killed", is_down)})
            await asyncio.sleep(2)
        machines.kill_coordinator()
        machines.is_journal_up.set()
        await machines.start_coordinator()
        await machines.writer.flush(machines.timeline.get_time())
        assert machines.list_intervals() == [("crash", (1,), False)]
        (crash,) = machines.intervals.values()
        assert begin_time - 7 < get_seconds(crash.begin)[0] < begin_time
        assert begin_time + 2 < get_seconds(crash.end)[1] < begin_time + 4.1  # the restart

    simulate(check_log)


def test_agent_keeps_its_stalls_until_the_log_has_them(simulate, monkeypatch):
    async def check_log(machines, loop):
        clock = SimpleNamespace(monotonic=loop.time)
        monkeypatch.setattr("stamphunt.agent.stall_monitor.time", clock)
        probe, report = StallMonitor(heal_window=10), machines.reports[1]
        machines.fabric.networks["agent-1"].shut_down(notify_peers=True)
        AgentReporter(
            machines._create_context("agent", 1),
            lambda: structs.replace(report, stalls=probe.list_stalls()),
            lambda _, number: probe.confirm_stalls(number),
        )
        await asyncio.sleep(5)
        machines.intervals.clear()
        machines.is_journal_up.clear()
        begins = []
        for _ in range(3):
            await asyncio.sleep(100)
            begins.append(loop.time() - 1)
            probe._add_stall(begins[-1], loop.time())
        await asyncio.sleep(100)
        machines.kill_coordinator()
        machines.is_journal_up.set()
        await machines.start_coordinator()
        await machines.writer.flush()
        assert machines.list_intervals() == [("stall", (1,), False)] * 3
        for begin, stall in zip(begins, machines.intervals.values(), strict=True):
            assert begin - 1 < get_seconds(stall.begin)[0] <= begin
            assert begin + 1 <= get_seconds(stall.end)[1] < begin + 2
        await machines.monitor.refresh()
        assert len(probe.list_stalls()) == 1  # the last one could still grow

    simulate(check_log)


def test_bounds_across_a_new_epoch_name_both_epochs(simulate):
    async def check_log(machines, _):
        machines.epoch = 2
        machines.change_report(1, crashes={"server-1": Crash(1, "killed", is_down=False)})
        await asyncio.sleep(3)
        (crash,) = machines.intervals.values()
        assert (crash.begin.earliest.epoch, crash.end.latest.epoch) == (1, 2)

    simulate(check_log)


def test_standby_dates_a_fault_that_ended_before_its_takeover(simulate, monkeypatch):
    async def check_log(machines, loop):
        sampler = ClockSampler(machines._create_context("standby", 1))
        sampling = asyncio.create_task(sampler.sample_as_standby())
        event = await machines.timeline.begin_event(action="kill", role="server", index=1)
        await asyncio.sleep(5)
        machines.kill_coordinator()
        await asyncio.sleep(1)
        end_time = loop.time()
        await asyncio.sleep(8)
        sampling.cancel()
        monkeypatch.setattr("stamphunt.coordinator.fault_log.read_boot_id", lambda: "other")
        await machines.start_coordinator(sampler)
        times = machines.timeline.times[event.id]  # as the follower gets them from the agent
        times.earliest_end = times.latest_end = machines.timeline.get_time() - (
            loop.time() - end_time
        )
        await machines.timeline.end_event(event.id)
        await asyncio.sleep(2)
        earliest, latest = get_seconds(machines.intervals[f"0/{event.id}"].end)
        assert end_time - 0.1 < earliest <= end_time <= latest < end_time + 0.1

    simulate(check_log)
