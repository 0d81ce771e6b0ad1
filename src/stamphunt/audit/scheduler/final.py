"""The final audit: passes over all parts, until one pass finds nothing left to do.

The first pass does nearly all the work. A later one asks the store for the placement again, and
repeats only the extents that have moved or had a fault since they were compared.

A repetition continues from the states of an earlier audit. It compares the replicas again that a
client has accessed since, and like any pass repeats what a move or a fault has hit.
"""

import asyncio
import contextlib
import math
import secrets
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace

import numpy as np
from msgspec import structs

from stamphunt.audit.heal_follower import HealFollower
from stamphunt.audit.occupied_extents import ExtentRuns, decode_extent_runs, find_occupied_extents
from stamphunt.audit.scheduler.cells import count_cells_per_file
from stamphunt.audit.scheduler.checkpoints import AuditCheckpoints, FinalPlan, decode_record
from stamphunt.audit.scheduler.client_files import ClientFileCheck
from stamphunt.audit.scheduler.comparator import Comparator
from stamphunt.audit.scheduler.environment import AuditEnvironment, Generation
from stamphunt.audit.scheduler.file_gate import FileGate
from stamphunt.audit.scheduler.late_reads import judge_late_reads
from stamphunt.audit.scheduler.part import Part, PartState
from stamphunt.audit.scheduler.progress import BlockCounts, ProgressDeadline
from stamphunt.audit.scheduler.routes import RoutePool
from stamphunt.audit.scheduler.sweep import RETRY_SECONDS, SweepServices
from stamphunt.audit.scheduler.unreadable import UnreadableBlockCheck
from stamphunt.audit.scheduler.verified_copies import VerifiedCopies
from stamphunt.audit.scope import NO_ADDRESSES, Geometry, Ranges, Scope, list_files
from stamphunt.audit.timeouts import get_failed_run_wait, get_final_timeout
from stamphunt.model.verification import estimate_scan_bytes
from stamphunt.targets.extents import EXTENTS_PER_QUERY
from stamphunt.transport.method import RpcError

MIN_TRACKED_CELL_BYTES = 16 << 20  # that a scan reads, on average; see journal/incremental-audit.md

_TICK_SECONDS = 1.0
_MAX_TABLE_PARTS = 1024
_EXTENT_PARTS_PER_WORKER = 2  # at the same time; each reads from many servers
_PASSES_THAT_FOLLOW_MOVES = 3
_MAX_FOLLOWED_EXTENTS = 1 << 25  # between passes; each costs 6 bytes
_MAX_PASSES = 20
_MAX_PLANS = 4
_MAX_REASONS = 20


class FinalAudit:
    def __init__(
        self,
        environment: AuditEnvironment,
        comparator: Comparator,
        heals: HealFollower,
        copies: VerifiedCopies,
        is_durable: bool,
        probed_ranges: Ranges | None = None,
        previous: "FinalAudit | None" = None,
        checkpoint_name: str = "",
    ) -> None:
        """With `probed_ranges`, only those are audited. With `previous`, this is its repetition.

        In both cases, a match needs no heal window.
        """
        self._previous = previous
        self._plan: FinalPlan | None = None
        self._probed_ranges = probed_ranges
        self._environment = environment
        self._comparator = comparator
        self._heals = heals
        self._copies = copies
        self._faults = environment.faults
        self._spec = environment.context.spec
        metadata = environment.context.metadata if is_durable else None
        self._checkpoints = AuditCheckpoints(metadata, checkpoint_name)
        self._deadline = ProgressDeadline(
            self._faults, get_final_timeout(self._spec), environment.is_checker_unavailable
        )
        self._unreadable = UnreadableBlockCheck(environment, comparator)
        self._client_files: ClientFileCheck | None = None
        self._states: list[PartState] = []
        self._running_parts: dict[int, Part] = {}
        self._idle_counts = BlockCounts()  # of the parts that are not running
        self._step = ""  # what the audit itself waits for, outside its parts
        self._abort_reason = ""
        self.begin_seconds = self._faults.get_time()
        self.scan_begin_seconds: float | None = None
        self.resumed_counts = BlockCounts()  # what an earlier coordinator had done
        self.end_seconds: float | None = None
        self.is_complete = False

    async def run(self, is_settled: bool) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                saving = group.create_task(self._checkpoints.run())
                auditing = group.create_task(self._audit_store(is_settled))
                reporter = self._environment.reporter
                await self._deadline.wait_for_task(auditing, reporter.get_finding_count)
                saving.cancel()
                auditing.cancel()
            await self._judge_late_reads()
            if self.is_complete:
                await self._checkpoints.write_records()
        except asyncio.CancelledError:
            self._abort_reason = "the run was stopped"
            raise
        finally:
            self.end_seconds = self._faults.get_time()

    async def restore_result(self) -> bool:
        """Instead of `run`, adopt an earlier coordinator's records, if all are complete."""
        await self._copies.load()
        plan = await self._checkpoints.load_plan()
        if plan is None or self._is_void(plan, plan.geometry):
            return False
        states = await self._load_saved_states(plan)
        sweeps = (sweep for item in states.values() for sweep in decode_record(item.record).sweeps)
        if len(states) < plan.part_count or not all(sweep.is_complete for sweep in sweeps):
            return False
        self._load_states(plan, states)
        self.is_complete, self.end_seconds = True, self._faults.get_time()
        return True

    @property
    def first_read_seconds(self) -> float:
        """Infinity before the first read. An earlier coordinator's reads followed its plan."""
        if self._plan and self.resumed_counts != self._count_omitted_blocks(self._plan):
            return self._plan.generation.seconds
        return math.inf if self.scan_begin_seconds is None else self.scan_begin_seconds

    def count_blocks(self) -> BlockCounts:
        counts = self._idle_counts
        for part in self._running_parts.values():
            counts = counts.add_counts(part.count_blocks())
        return counts

    def get_first_due_time(self) -> float:
        """Return when the first blocks can be read."""
        sweeps = (sweep for part in self._running_parts.values() for sweep in part.sweeps)
        due_seconds = min((sweep.due_seconds for sweep in sweeps), default=math.inf)
        window_end = self._faults.get_time() + self._spec.contract.heal_window
        return due_seconds if due_seconds < math.inf else window_end

    def describe_wait(self) -> str:
        """Say what the audit waits for. Empty while it reads."""
        now = self._faults.get_time()
        sweeps = [sweep for part in self._running_parts.values() for sweep in part.sweeps]
        if self._step or self.end_seconds is not None:
            return self._step
        if any(sweep.is_reading and not sweep.problem for sweep in sweeps):
            return ""
        if problems := self._list_problems():
            return f"the end of a problem ({problems[0]})"
        if now < self._get_heal_wait_deadline():
            return "stale replicas to heal, to tell late_heal from replica_mismatch"
        if any(now < sweep.due_seconds < math.inf for sweep in sweeps):
            return "a heal window"
        return "a placement query" if sweeps else "the check of every file through every mount"

    def get_pending_reasons(self, counts: BlockCounts) -> list[str]:
        """Say what keeps the audit from being positive evidence. Ordinary progress is no reason."""
        reasons = []
        extent_count = counts.extents_without_servers
        has_servers = any(self._environment.locator.cache.index.set_counts)
        if extent_count and has_servers:
            reasons.append(
                f"the replicas of {extent_count:,} extent(s) with data were not compared, "
                "because the adapter names no server for them"
            )
        elif extent_count or (self._spec.contract.compare_replicas and not self._spec.server_names):
            reasons.append(
                "the replicas were not compared, because the adapter cannot read them; "
                "contract.compare_replicas = false qualifies a store without them"
            )
        if self._unreadable.has_stopped_read_back:
            reasons.append("the read-back was stopped after the first unreadable blocks")
        problems = self._list_problems()
        if self._abort_reason:
            problems = [f"the final audit gave up: {self._abort_reason}"]
        elif self.end_seconds is not None and not self.is_complete and not problems:
            cause = f"it waited for {self._step or 'the history nodes, a scanner or a client host'}"
            timeout = self._deadline.timeout
            problems = [f"the final audit made no progress for {timeout:g} s while {cause}"]
        if len(problems) > _MAX_REASONS:
            more = f"blocks are pending for {len(problems) - _MAX_REASONS} more reasons"
            problems[_MAX_REASONS:] = [more]
        return reasons + problems

    def count_blocked_copies(self) -> int:
        """Return the number of replica blocks that `get_pending_reasons` calls pending."""
        counts = self._count_blocks_by_problem()
        return sum(count for (is_read_back, _), count in counts.items() if not is_read_back)

    def _count_blocks_by_problem(self) -> Counter[tuple[bool, str]]:
        counts: Counter[tuple[bool, str]] = Counter()
        for part in self._running_parts.values():
            for sweep in part.sweeps:
                if sweep.problem:
                    is_read_back = sweep is not part.replicas
                    copy_count = 1 if is_read_back else self._spec.contract.replica_count
                    pending = sweep.cursors.total_count - sweep.count_finished_blocks()
                    pending = pending or sweep.cursors.total_count  # compared, but not confirmed
                    counts[is_read_back, sweep.problem] += pending * copy_count
        return counts

    def _list_problems(self) -> list[str]:
        problems = []
        for (is_read_back, problem), count in sorted(self._count_blocks_by_problem().items()):
            subject = "blocks were not read back" if is_read_back else "replica blocks are pending"
            problems.append(f"{count:,} {subject}: {problem}")
        file_problems = self._client_files.problems.values() if self._client_files else []
        return problems + sorted(set(file_problems))

    def _get_heal_wait_deadline(self) -> float:
        if self._unreadable.has_proven_loss:
            return -math.inf
        return self._heals.get_wait_deadline()

    def _note_scan_begin(self) -> None:
        if self.scan_begin_seconds is None:
            self.scan_begin_seconds = self._faults.get_time()

    async def _audit_store(self, is_settled: bool) -> None:
        if self._previous:
            await self._wait_for_running_moves()
        self._step = "the metadata store"
        await self._copies.load()
        plan = await self._checkpoints.load_plan()
        states = await self._load_saved_states(plan) if plan else {}
        self._step = "the history nodes"
        generation = plan.generation if plan else await self._environment.take_generation()
        host_count = self._spec.get_node_count("client")
        services = SweepServices(
            environment=self._environment,
            comparator=self._comparator,
            generation=Generation(generation.positions, -math.inf) if is_settled else generation,
            deadline=self._deadline,
            routes=RoutePool(self._faults, host_count, self._environment.route_count),
            unreadable=self._unreadable,
            note_scan_begin=self._note_scan_begin,
            clears_early=self._probed_ranges is not None or self._previous is not None,
            copies=None,
            is_repetition=self._previous is not None,
        )
        start_seconds = services.generation.seconds
        self._deadline.note_progress(self._environment.compute_window_end(None, start_seconds))
        if (previous := self._previous) and previous._plan:
            if plan is None:
                plan = structs.replace(
                    previous._plan, plan_id=secrets.token_hex(8), generation=generation
                )
                self._checkpoints.save_plan(plan)
            if (plan.geometry, plan.extents) == (previous._plan.geometry, previous._plan.extents):
                has_replicas = self._has_replicas()
                repetitions = (state.create_repetition(has_replicas) for state in previous._states)
                states = dict(enumerate(repetitions)) | states
        for plan_index in range(_MAX_PLANS):
            geometry = await self._wait_for_geometry()
            extents = await self._wait_for_extents(geometry, needs_listing=plan_index > 0)
            if plan is None or self._is_void(plan, geometry) or not _has_extents(plan, extents):
                plan, states = self._create_plan(geometry, generation, extents), {}
                self._checkpoints.save_plan(plan)
            self._load_states(plan, states)
            copies = self._copies if plan.uses_tokens else None
            if await self._follow_plan(replace(services, copies=copies), plan):
                return
        self._abort_reason = f"the placement changed its dimensions or extents {_MAX_PLANS} times"

    def _is_void(self, plan: FinalPlan, geometry: Geometry | None) -> bool:
        return plan.geometry != geometry or (plan.uses_tokens and not self._copies.is_trusted)

    async def _load_saved_states(self, plan: FinalPlan) -> dict[int, PartState]:
        return {
            index: PartState(
                record,
                decode_record(record).counts,
                has_read_back=True,
                must_check_locations=self._previous is not None,
            )
            for index, record in (await self._checkpoints.load_records(plan)).items()
        }

    async def _judge_late_reads(self) -> None:
        was_complete, self.is_complete = self.is_complete, False
        self._deadline.note_progress()
        async with asyncio.TaskGroup() as group:
            is_audited = was_complete and not self._unreadable.has_stopped_read_back
            judging = group.create_task(
                judge_late_reads(self._environment, self._deadline, is_audited)
            )
            await self._deadline.wait_for_task(
                judging, self._environment.reporter.get_finding_count
            )
            if was_complete:
                self.is_complete = judging.done()
                self._step = "" if judging.done() else "the late replies of the read-back"
            judging.cancel()

    async def _wait_for_geometry(self) -> Geometry:
        self._step = "the placement query"
        while True:
            try:
                return await self._environment.locator.get_geometry()
            except RpcError as error:
                self._step = f"the placement ({error})"
                await asyncio.sleep(RETRY_SECONDS)

    async def _wait_for_extents(self, geometry: Geometry, needs_listing: bool) -> ExtentRuns | None:
        self._step, has_failed = "the list of the stored extents", False

        def note_reply() -> None:
            if not has_failed:  # a repeated reply is no progress
                self._deadline.note_progress()

        while self._probed_ranges is None:
            try:
                return await find_occupied_extents(
                    self._environment, geometry, needs_listing, note_reply
                )
            except RpcError as error:
                self._step, has_failed = f"the list of the stored extents ({error})", True
                await asyncio.sleep(RETRY_SECONDS)
        return None

    def _create_plan(
        self, geometry: Geometry, generation: Generation, extents: ExtentRuns | None
    ) -> FinalPlan:
        locator, encoded = self._environment.locator, extents.encode() if extents else b""
        extent_count = len(decode_extent_runs(encoded)) if encoded else geometry.period
        if self._probed_ranges is not None:
            extent_count = len(np.unique(geometry.get_extents(self._probed_ranges.get_addresses())))
            part_count = -(-extent_count // EXTENTS_PER_QUERY)
        elif locator.has_table:
            part_count = min(len(locator.cache.index.set_counts), _MAX_TABLE_PARTS)
        else:
            part_count = max(-(-extent_count // EXTENTS_PER_QUERY), self._get_concurrency())
        uses_tokens = self._probed_ranges is None and self._should_use_tokens(
            geometry, extent_count
        )
        part_count, plan_id = min(part_count, extent_count), secrets.token_hex(8)
        return FinalPlan(plan_id, geometry, part_count, generation, uses_tokens, encoded)

    def _should_use_tokens(self, geometry: Geometry, extent_count: int) -> bool:
        """Small cells cost less to read again, on all scanners, than to track in this process."""
        spec, cell_count = self._spec, extent_count
        if geometry.period < spec.layout.file_count * geometry.extents_per_file:
            cell_count = spec.layout.file_count * count_cells_per_file(geometry)
        byte_count = estimate_scan_bytes(spec.scenario, spec.layout, spec.contract)
        is_incremental = self._copies.get_first_load_time() < math.inf
        has_large_cells = byte_count >= MIN_TRACKED_CELL_BYTES * cell_count
        return self._copies.is_trusted and (is_incremental or has_large_cells)

    def _create_scope(self, plan: FinalPlan, index: int) -> Scope:
        layout, geometry = self._spec.layout, plan.geometry
        if (ranges := self._probed_ranges) is not None:
            extents = np.unique(geometry.get_extents(ranges.get_addresses()))
            extent_group = geometry.create_extent_group(
                np.array_split(extents, plan.part_count)[index]
            )
            is_held = extent_group.select_overlapping(ranges)
            return Scope(Ranges(ranges.starts[is_held], ranges.ends[is_held]), extent_group)
        runs = decode_extent_runs(plan.extents) if plan.extents else None
        count = len(runs) if runs else geometry.period
        first, end = (number * count // plan.part_count for number in (index, index + 1))
        numbers = runs.get_numbers(first, end) if runs else np.arange(first, end)
        ranges = Ranges.from_files(layout, layout.file_blocks)
        if geometry.period == layout.file_count * geometry.extents_per_file:
            bounds = numbers.item(0), numbers.item(-1) + 1
            ranges = ranges.clip(*map(geometry.get_start_address, bounds))
        return Scope(ranges, geometry.create_extent_group(numbers))

    def _count_omitted_blocks(self, plan: FinalPlan) -> BlockCounts:
        layout, count = self._spec.layout, 0
        if plan.extents:
            count = layout.file_count * layout.file_blocks
            count -= decode_extent_runs(plan.extents).count_blocks(plan.geometry, layout)
        copy_count = count * self._spec.contract.replica_count
        return BlockCounts(compared=count, replicas_skipped=copy_count, passed_by_read_back=count)

    def _create_gate(self, plan: FinalPlan) -> FileGate:
        files = [
            list_files(self._create_scope(plan, index)) if self._has_replicas() else NO_ADDRESSES
            for index in range(plan.part_count)
        ]
        return FileGate(self._faults, self._spec.layout.file_count, files)

    def _has_replicas(self) -> bool:
        return bool(self._spec.contract.compare_replicas and self._spec.server_names)

    def _get_concurrency(self) -> int:
        if self._environment.locator.has_table:
            return _MAX_TABLE_PARTS
        return _EXTENT_PARTS_PER_WORKER * self._spec.get_node_count("checker")

    def _load_states(self, plan: FinalPlan, states: dict[int, PartState]) -> None:
        self._plan, self._states = plan, [PartState() for _ in range(plan.part_count)]
        self._running_parts, self._idle_counts = {}, self._count_omitted_blocks(plan)
        for index, state in states.items():
            self._states[index] = state
            self._idle_counts = self._idle_counts.add_counts(state.counts)
            self._note_scan_begin()
        self.resumed_counts = self._idle_counts

    async def _wait_for_running_moves(self) -> None:
        """The destination of a move is compared only once the placement lists it."""
        cache, self._step = self._environment.locator.cache, "the store's running moves"
        end_seconds = self._faults.get_time() + self._deadline.timeout
        while self._faults.get_time() < end_seconds and cache.has_table:
            with contextlib.suppress(RpcError):
                await cache.refresh()
            if not cache.has_running_moves():
                return
            self._deadline.note_progress()
            await asyncio.sleep(RETRY_SECONDS)

    async def _follow_plan(self, services: SweepServices, plan: FinalPlan) -> bool:
        """Save the cursors while the passes run. Return False if the plan has become void."""
        saved_revisions: dict[Part, int] = {}
        waited_seconds = 0.0
        async with asyncio.TaskGroup() as group:
            passes = group.create_task(self._run_passes(services, plan))
            while not (await asyncio.wait([passes], timeout=_TICK_SECONDS))[0]:
                if self._is_void(plan, self._environment.locator.geometry):
                    passes.cancel()
                    return False
                revisions = {part: part.get_revision() for part in self._running_parts.values()}
                for index, part in self._running_parts.items():
                    if revisions[part] != saved_revisions.get(part, 0):
                        self._checkpoints.save_record(plan, index, part.encode_checkpoint())
                saved_revisions = revisions
                if (deadline := self._get_heal_wait_deadline()) > self._faults.get_time():
                    self._deadline.note_progress(deadline)
                waited_seconds += _TICK_SECONDS * self._is_waiting_after_failure()
                if waited_seconds > get_failed_run_wait(self._spec):
                    self._abort_reason = f"the run has failed, and it waited {waited_seconds:g} s"
                    passes.cancel()
                    break
        has_all_extents = passes.cancelled() or passes.result()
        return has_all_extents and not self._is_void(plan, plan.geometry)

    def _is_waiting_after_failure(self) -> bool:
        """A store that keeps copying its damage starts a new heal window with each copy."""
        heal_deadline = self._faults.health.get_heal_deadline(None)
        return (
            self._environment.reporter.has_unwaived_findings()
            and self.scan_begin_seconds is not None
            and self._faults.get_time() > heal_deadline
            and bool(self.describe_wait())
        )

    async def _run_passes(self, services: SweepServices, plan: FinalPlan) -> bool:
        """Return False if the store has an extent that `plan` omits."""
        gate = self._create_gate(plan)
        ranges = Ranges(NO_ADDRESSES, NO_ADDRESSES) if self._previous else self._probed_ranges
        self._client_files = client_files = ClientFileCheck(services, ranges)
        for pass_count in range(1, _MAX_PASSES + 1):
            self._step = "the machines to report their faults"
            start_seconds = self._faults.get_time()
            await self._faults.refresh()
            self._step = ""
            if gate.is_void:
                gate = self._create_gate(plan)
            has_worked, servers = await self._run_pass(services, plan, gate, pass_count)
            if self._unreadable.has_stopped_read_back:
                self.is_complete = True
                return True
            has_worked |= not await client_files.run(gate)
            if plan.extents and not has_worked:
                extents = await self._wait_for_extents(plan.geometry, needs_listing=True)
                if not _has_extents(plan, extents):
                    return False
            self._step = "the machines to report their faults"
            await self._faults.refresh()
            fault_seconds = self._faults.health.get_last_fault_begin(servers or None)
            if not has_worked and fault_seconds < start_seconds:
                self._step, self.is_complete = "", True
                return True
        self._abort_reason = f"replicas were still being lost after {_MAX_PASSES} passes"
        return True

    async def _run_pass(
        self, services: SweepServices, plan: FinalPlan, gate: FileGate, pass_count: int
    ) -> tuple[bool, set[int]]:
        """Return whether the pass read or left anything, and the servers that hold the data."""
        concurrency = min(plan.part_count, self._get_concurrency())
        has_worked, servers = False, set[int]()

        async def run_parts(indexes: Iterator[int]) -> None:
            nonlocal has_worked
            for index in indexes:
                state = self._states[index]
                state.has_read_back |= self._previous is None  # and the closing probes follow
                if state.moves and pass_count > _PASSES_THAT_FOLLOW_MOVES:
                    state.moves.ignore_further_moves()
                scope = self._create_scope(plan, index)
                part = self._running_parts[index] = Part(services, scope, index, state, concurrency)
                self._idle_counts = self._idle_counts.add_counts(state.counts, -1)
                may_wait = index >= plan.part_count - concurrency
                is_finished = await part.run(gate, may_wait, self._get_heal_wait_deadline)
                self._close_part(plan, index)
                has_worked |= not is_finished or any(sweep.has_started for sweep in part.sweeps)
                servers.update(part.servers)

        indexes = iter(range(plan.part_count))
        async with asyncio.TaskGroup() as group:
            for _ in range(concurrency):
                group.create_task(run_parts(indexes))
        return has_worked, servers

    def _close_part(self, plan: FinalPlan, index: int) -> None:
        part = self._running_parts.pop(index)
        self._states[index] = part.get_state(plan.geometry.period <= _MAX_FOLLOWED_EXTENTS)
        self._idle_counts = self._idle_counts.add_counts(self._states[index].counts)
        if part.get_revision():
            self._checkpoints.save_record(plan, index, part.encode_checkpoint())
        self._deadline.note_progress()


def _has_extents(plan: FinalPlan, extents: ExtentRuns | None) -> bool:
    return not plan.extents or bool(extents and decode_extent_runs(plan.extents).includes(extents))
