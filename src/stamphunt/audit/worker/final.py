"""The final audit: one sweep over the replicas of each set, then its read-back.

A sweep counts only if it began after its set's last heal window, so a new fault restarts it.
"""

import asyncio
import contextlib
import math
from collections import Counter
from functools import partial

import numpy as np

from stamphunt.audit.protocol import POLL_SECONDS
from stamphunt.audit.replica_sets import ReplicaSet
from stamphunt.audit.scope import Ranges, Scope
from stamphunt.audit.worker.comparison import Comparator
from stamphunt.audit.worker.observation import Generation
from stamphunt.audit.worker.sweep import HostPool, Sweep
from stamphunt.model.run import RunSpec

_TICK_SECONDS = 0.1
_SWEEPS_PER_TICK = 400  # with more sweeps, the scheduler checks them less often
_MAX_RESTARTS = 10  # of one sweep; a server that keeps crashing must not postpone the verdict
_MAX_REASONS = 20
_POLLS_PER_TIMEOUT = 20
_MAX_POLL_SECONDS = 30.0  # well below the idle timeout of a scan


def get_final_timeout(spec: RunSpec) -> float:
    """Return the seconds without progress after which the final audit ends."""
    if spec.scenario.audit.final_timeout is not None:
        return spec.scenario.audit.final_timeout
    outages = [
        fault.duration
        for fault in spec.scenario.faults
        if fault.phase == "final_audit" and fault.duration != "forever"
    ]
    return min(max(20.0, 2 * spec.contract.heal_window), 600.0) + max(outages, default=0.0)


class FinalAudit:
    def __init__(self, comparator: Comparator) -> None:
        self._comparator = comparator
        self._topology = comparator.topology
        self._faults = comparator.faults
        self._spec = comparator.context.spec
        self._hosts = HostPool(self._spec.scenario.workload.host_count)
        self._sets: list[ReplicaSet] | None = None
        self._tasks: dict[Sweep, asyncio.Task[None]] = {}
        self._restart_counts: Counter[Sweep] = Counter()
        self._wakeup = asyncio.Event()
        self._progress_seconds = -math.inf
        self._idle_seconds = 0.0
        self._problem = "the history nodes or the client hosts did not answer"
        self.sweeps: list[Sweep] = []
        self.begin_seconds = self._faults.get_time()
        self.first_due_seconds = self.begin_seconds + self._spec.contract.heal_window
        self.scan_begin_seconds: float | None = None
        self.end_seconds: float | None = None
        self.is_complete = False

    async def run(self, is_settled: bool) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                scheduler = group.create_task(self._schedule_sweeps(group, is_settled))
                await self._watch_progress(scheduler)
                for task in scheduler, *self._tasks.values():
                    task.cancel()
        finally:
            self.end_seconds = self._faults.get_time()

    def get_pending_reasons(self) -> list[str]:
        """Say what keeps the audit from being positive evidence. Ordinary progress is no reason."""
        reasons = self._describe_placement()
        has_timed_out = self.end_seconds is not None and not self.is_complete
        active = [event for event in self._faults.get_events() if event.end_seconds is None]
        counts: Counter[tuple[bool, str]] = Counter()
        for sweep in self.sweeps:
            if sweep.is_complete:
                continue
            servers = sweep.replica_set.servers
            faults = [event for event in active if event.affects_servers(servers)]
            problem = sweep.problem
            if faults and not sweep.is_read_back:
                problem = ", ".join(f"{e.node} has not come back from {e.action}" for e in faults)
            elif has_timed_out and not problem:
                names = ", ".join(self._spec.server_names[server] for server in servers)
                timeout = get_final_timeout(self._spec)
                problem = f"no progress for {timeout:g} s on the replica set [{names}]"
                for event in active if sweep.is_read_back else []:
                    if event.role == "client":
                        problem += f", while {event.node} has not come back from {event.action}"
            if problem:
                copies = 1 if sweep.is_read_back else len(servers)
                counts[sweep.is_read_back, problem] += sweep.count_pending_blocks() * copies
        for (is_read_back, problem), count in sorted(counts.items())[:_MAX_REASONS]:
            subject = "blocks were not read back" if is_read_back else "replica blocks are pending"
            reasons.append(f"{count:,} {subject}: {problem}")
        if len(counts) > _MAX_REASONS:
            reasons.append(f"blocks are pending for {len(counts) - _MAX_REASONS} more reasons")
        if has_timed_out and not counts:
            reasons.append(f"the final audit reached its deadline: {self._problem}")
        return reasons

    def _describe_placement(self) -> list[str]:
        required = self._spec.contract.replica_count
        short = [item.servers for item in self._sets or [] if len(item.servers) < required]
        reasons = []
        if [] in short:
            reasons.append("the replicas were not compared, because the adapter cannot read them")
        for servers in [servers for servers in short if servers][:_MAX_REASONS]:
            names = ", ".join(self._spec.server_names[server] for server in servers)
            reasons.append(
                f"some blocks are on only {len(servers)} distinct servers ({names}), "
                f"but contract.replica_count = {required}"
            )
        return reasons

    def _extend_deadline(self, progress_seconds: float) -> None:
        """Note that there was progress, or that it is due, at `progress_seconds`."""
        self._progress_seconds = max(self._progress_seconds, progress_seconds)
        self._idle_seconds = 0.0

    async def _watch_progress(self, scheduler: asyncio.Task[None]) -> None:
        """Return when `scheduler` ends, or at the deadline."""
        loop, reporter = asyncio.get_running_loop(), self._comparator.reporter
        timeout = get_final_timeout(self._spec)
        while not scheduler.done() and self._idle_seconds <= timeout:
            start, finding_count = loop.time(), reporter.get_finding_count()
            await asyncio.wait([scheduler], timeout=_TICK_SECONDS)
            if reporter.get_finding_count() > finding_count:
                self._extend_deadline(self._faults.get_time())
            elif self._faults.get_time() > self._progress_seconds:
                # Time during which this process was paused or starved does not count.
                self._idle_seconds += min(loop.time() - start, 2 * _TICK_SECONDS)

    async def _schedule_sweeps(self, group: asyncio.TaskGroup, is_settled: bool) -> None:
        generation = await self._comparator.judges.take_generation()
        if is_settled:
            generation = Generation(generation.positions, -math.inf)
        await self._topology.refresh_until_available()
        while True:
            self._wakeup.clear()
            if self._update_sweeps(group, generation):
                self._problem = "the faults and the placement could not be confirmed"
                await self._topology.refresh_until_available()
                if self._update_sweeps(group, generation):
                    self.is_complete = True
                    return
            tick_count = min(1 + len(self.sweeps) // _SWEEPS_PER_TICK, 10)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(tick_count * _TICK_SECONDS):
                    await self._wakeup.wait()

    def _create_sweeps(self) -> None:
        for task in self._tasks.values():
            task.cancel()
        self._tasks, self.sweeps, self._sets = {}, [], self._topology.sets
        poll_seconds = get_final_timeout(self._spec) / _POLLS_PER_TIMEOUT
        poll_seconds = min(max(poll_seconds, POLL_SECONDS), _MAX_POLL_SECONDS)
        create_sweep = partial(Sweep, self._comparator, self._extend_deadline, poll_seconds)
        part_count = min(self._spec.layout.file_count, -(-self._hosts.size // len(self._sets)))
        for item in self._sets:
            if item.servers:
                self.sweeps.append(create_sweep(item, item.scope, None))
            files = item.scope.ranges
            for indexes in np.array_split(np.arange(len(files)), part_count):
                scope = Scope(Ranges(files.starts[indexes], files.ends[indexes]), item.scope.units)
                self.sweeps.append(create_sweep(item, scope, self._hosts))

    def _update_sweeps(self, group: asyncio.TaskGroup, generation: Generation) -> bool:
        """Start due sweeps, restart disturbed ones, and return whether all are complete."""
        if self._sets is not self._topology.sets:
            self._create_sweeps()
        sets, now = self._topology.sets, self._faults.get_time()
        healed = dict(zip(sets, self._topology.get_healed_times(sets), strict=True))
        # Clients must be served during a fault too, so only finite heal windows delay a read-back.
        ended = dict(zip(sets, self._topology.get_healed_times(sets, True), strict=True))
        earliest_seconds = generation.seconds + self._spec.contract.heal_window
        # A read may repair a replica, and destroy the evidence. So it follows the set's replicas.
        comparing: set[ReplicaSet] = set()
        due_times = []
        for sweep in self.sweeps:
            item = sweep.replica_set
            due_seconds = (ended if sweep.is_read_back else healed)[item]
            due_seconds = max(due_seconds, earliest_seconds if item.servers else 0.0)
            due_times.append(due_seconds)
            if sweep.start_seconds < due_seconds:
                self._tasks.pop(sweep).cancel()
                self._restart_counts[sweep] += 1
                sweep.reset()
            if self._restart_counts[sweep] > _MAX_RESTARTS:
                sweep.problem = f"faults interrupted their audit more than {_MAX_RESTARTS} times"
            elif sweep not in self._tasks and now < due_seconds < math.inf:
                self._extend_deadline(due_seconds)
            elif sweep not in self._tasks and due_seconds <= now and item not in comparing:
                sweep.start_seconds = now
                self._tasks[sweep] = group.create_task(sweep.run(generation))
                self._tasks[sweep].add_done_callback(lambda _: self._wakeup.set())
                if self.scan_begin_seconds is None:
                    self.scan_begin_seconds = now
            if not sweep.is_read_back and sweep in self._tasks and not sweep.is_complete:
                comparing.update([] if sweep.problem else [item])
        self.first_due_seconds = min(due_times)
        return all(sweep.is_complete for sweep in self.sweeps)
