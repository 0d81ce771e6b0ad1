"""All spools of one host, as its relay sees them."""

import logging
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import numpy as np

from stamphunt.clock.machine import read_raw_time
from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.content import split_stamp
from stamphunt.model.records import TIMED_RECORD_DTYPE
from stamphunt.model.run import RunSpec
from stamphunt.workload.messages import OverdueCalls
from stamphunt.workload.requests import (
    NEVER,
    REQUEST_DTYPE,
    SECOND,
    WRITE_COUNTS,
    RequestArray,
)
from stamphunt.workload.row_buffer import RowBuffer
from stamphunt.workload.spool import layout, relay_kernels
from stamphunt.workload.spool.file import (
    PAYLOAD_SUFFIX,
    SPOOL_SUFFIX,
    DamagedSpoolError,
    SpoolFile,
    remove_spool,
)
from stamphunt.workload.spool.payloads import find_payload
from stamphunt.workload.spool.records import convert_events
from stamphunt.workload.spool.relay_kernels import ScanTimes
from stamphunt.workload.spool.revision import list_active_writers

logger = logging.getLogger(__name__)


@dataclass(slots=True, eq=False)
class WriterSpool:
    file: SpoolFile
    seen_states: Int64Array  # by slot: the state that a scan has reported
    collected_count: int  # of events
    watermark: int = 0  # of the last scan
    is_closed: bool = False  # the client is dead, and each of its calls has an event
    first_unsent_due_at: int = NEVER
    # As of the last scan.
    planned_count: int = 0
    running_count: int = 0
    aborted_count: int = 0


class _SpoolProgress(NamedTuple):
    """What a batch covers of one spool."""

    spool: WriterSpool
    planned_end: int
    first_due_at: int
    event_count: int
    is_final: bool


@dataclass(slots=True)
class JournalBatch:
    """Records for the journal. Without `scan`, they are only intents."""

    records: RecordArray
    scan: ScanTimes | None
    progress: list[_SpoolProgress]
    payload_paths: list[Path] = field(default_factory=list)


class HostSpools:
    def __init__(self, spec: RunSpec, directory: Path, on_damage: Callable[[int], None]) -> None:
        """`on_damage(writer)` reports a spool whose outcomes are lost."""
        self._spec = spec
        self._directory = directory
        self._on_damage = on_damage
        workload = spec.scenario.workload
        longest_request = max(workload.write_blocks[1], workload.read_blocks[1])
        region_count = (longest_request - 2) // spec.layout.region_blocks + 2
        self._records_per_request = max(region_count, int(WRITE_COUNTS.max()))
        self._intents = RowBuffer(TIMED_RECORD_DTYPE)
        self._slot_records = RowBuffer(TIMED_RECORD_DTYPE)
        self._events = RowBuffer(layout.EVENT_DTYPE)
        self._upcoming = RowBuffer(REQUEST_DTYPE)
        self.by_writer: dict[int, WriterSpool] = {}

    def open_existing_spools(self, host_index: int, is_same_boot: bool) -> bool:
        """Return whether a spool with requests was found.

        A reboot may have lost any page of a spool, so a spool of another boot proves nothing.
        """
        for path in [] if is_same_boot else self._directory.glob(f"*{PAYLOAD_SUFFIX}"):
            path.unlink()
        for path in sorted(self._directory.glob(f"*{SPOOL_SUFFIX}")):
            spool = self.open_spool(int(path.stem), is_same_boot)
            if spool and not is_same_boot and spool.file.is_client_dead():
                self._remove_spool(spool)
        for writer in list_active_writers(self._spec, host_index) - self.by_writer.keys():
            self._discard_spool(writer, "its spool is missing")
        return any(s.file.arrays.header[layout.PLANNED_END] for s in self.by_writer.values())

    def open_spool(self, writer: int, is_same_boot: bool = True) -> WriterSpool | None:
        if writer not in self.by_writer:
            try:
                file = SpoolFile.open_for_relay(self._spec, self._directory, writer)
            except (FileNotFoundError, DamagedSpoolError) as error:
                self._discard_spool(writer, str(error))
                return None
            # The intents of an earlier relay's last requests may not be durable.
            relay_kernels.cancel_requests(file.handle)
            collected_count = file.arrays.header.item(layout.CONFIRMED_EVENT_COUNT)
            seen_states = np.zeros_like(file.arrays.states)
            spool = self.by_writer[writer] = WriterSpool(file, seen_states, collected_count)
            if not file.is_current:
                # Its events happened even if it is an old copy. Its slots prove nothing.
                file.arrays.header[layout.SHIPPABLE_END] = NEVER
                if not is_same_boot or self._collect_from_spool(spool):
                    self._discard_spool(writer, "the revision of its spool is missing")
                return None
        return self.by_writer[writer]

    def close_if_dead(self, writer: int) -> bool:
        """Return whether the spool was closed now. The next scan's confirmation removes it."""
        spool = self.by_writer[writer]
        if spool.is_closed or not spool.file.is_client_dead():
            return False
        spool.file.arrays.header[layout.SHIPPABLE_END] = NEVER
        if not self._collect_from_spool(spool):
            return False
        relay_kernels.end_interrupted_calls(spool.file.handle, read_raw_time())
        relay_kernels.cancel_requests(spool.file.handle)
        spool.is_closed = True
        return True

    def add_requests(self, requests: RequestArray, is_ordered: bool) -> None:
        """`requests` are grouped by writer. Clients get them once their batch is confirmed."""
        if not len(requests):
            return
        intents, writers = self._intents, requests["writer"]
        intents.reserve_rows(len(requests) * self._records_per_request)
        starts = [0, *((writers[1:] != writers[:-1]).nonzero()[0] + 1).tolist()]
        due_times = np.minimum.reduceat(requests["due_at"], starts).tolist()
        for start, end, due_at in zip(starts, [*starts[1:], None], due_times, strict=True):
            spool = self.by_writer.get(writers.item(start))
            if spool and not spool.is_closed:
                spool.first_unsent_due_at = min(spool.first_unsent_due_at, due_at)
                intents.count = relay_kernels.add_requests(
                    spool.file.handle, requests[start:end], is_ordered, intents.rows, intents.count
                )

    def cancel_requests(self) -> None:
        for spool in self.by_writer.values():
            relay_kernels.cancel_requests(spool.file.handle)

    def mark_held_writes(self, held: Int64Array, marks_all: bool = False) -> None:
        """Make the clients abort writes to `held`, unless `scan_slots` returns them first.

        With `marks_all`, that applies to every request that an override can cancel.
        """
        for spool in self.by_writer.values():
            relay_kernels.mark_held_writes(spool.file.handle, spool.seen_states, held, marks_all)

    def scan_slots(self, times: ScanTimes) -> RequestArray:
        """Return the requests that have become upcoming. Call `collect_events` afterwards.

        In that order, each call that began before the watermark is seen running or with a result.
        """
        records, upcoming = self._slot_records, self._upcoming
        for spool in self.by_writer.values():
            records.reserve_rows(len(spool.seen_states) * self._records_per_request)
            upcoming.reserve_rows(len(spool.seen_states))
            (
                records.count,
                upcoming.count,
                spool.planned_count,
                spool.running_count,
                spool.aborted_count,
            ) = relay_kernels.scan_slots(
                spool.file.handle,
                spool.seen_states,
                times,
                spool.watermark,
                records.rows,
                records.count,
                upcoming.rows,
                upcoming.count,
            )
            spool.watermark = times.watermark
        return upcoming.take_rows()

    def collect_upcoming(self) -> RequestArray:
        """Return the results of `scan_slots` that can still be replaced."""
        upcoming = self._upcoming
        for spool in self.by_writer.values():
            upcoming.reserve_rows(len(spool.seen_states))
            upcoming.count = relay_kernels.collect_upcoming(
                spool.file.handle, spool.seen_states, upcoming.rows, upcoming.count
            )
        return upcoming.take_rows()

    def collect_events(self) -> layout.EventArray:
        """Return the unsent events. The array is valid until the next call of any method."""
        for spool in list(self.by_writer.values()):
            self._collect_from_spool(spool)
        return self._events.rows[: self._events.count]

    def take_intents(self) -> JournalBatch:
        spools = [s for s in self.by_writer.values() if s.first_unsent_due_at < NEVER]
        return JournalBatch(self._intents.take_rows(), None, list(map(self._take_progress, spools)))

    def take_records(self, scan: ScanTimes) -> JournalBatch:
        """Return everything up to the last scan."""
        records = self._intents
        records.append_rows(self._slot_records.take_rows())
        events = self._events.rows[: self._events.count]
        payload_paths = convert_events(events, self._directory, records, self._find_payload)
        self._events.count = 0
        progress = list(map(self._take_progress, self.by_writer.values()))
        return JournalBatch(records.take_rows(), scan, progress, payload_paths)

    def confirm_journal_batch(
        self, journal_batch: JournalBatch, permitted_until: int, now: int
    ) -> list[int]:
        """Call in the order of the batches. Return the writers that need a wake-up."""
        sleeping_writers = []
        for spool, planned_end, due_at, event_count, is_final in journal_batch.progress:
            if self.by_writer.get(spool.file.writer) is not spool:
                continue
            header = spool.file.arrays.header
            if journal_batch.scan is not None:
                header[layout.CONFIRMED_EVENT_COUNT] = event_count
                header[layout.CONFIRMED_SCAN_AT] = journal_batch.scan.scanned_at
                if is_final:
                    self._remove_spool(spool)
                    continue
            wakes_at = relay_kernels.publish_slots(header, planned_end, permitted_until)
            has_earlier_work = wakes_at > max(due_at, now) or (
                wakes_at == NEVER and spool.planned_count
            )
            if has_earlier_work and now < permitted_until:
                sleeping_writers.append(spool.file.writer)
        for path in journal_batch.payload_paths:
            path.unlink(missing_ok=True)
        return sleeping_writers

    def count_unconfirmed_events(self) -> int:
        headers = (spool.file.arrays.header for spool in self.by_writer.values())
        return sum(int(h[layout.EVENT_COUNT] - h[layout.CONFIRMED_EVENT_COUNT]) for h in headers)

    def has_open_requests(self) -> bool:
        return any(spool.planned_count or spool.running_count for spool in self.by_writer.values())

    def collect_overdue_calls(self) -> dict[int, OverdueCalls | None]:
        """Return `HostStatus.overdue_calls`."""
        calls: dict[int, OverdueCalls | None] = {}
        for writer, spool in self.by_writer.items():
            header = spool.file.arrays.header
            if not (count := header.item(layout.OVERDUE_CALL_COUNT)):
                calls[writer] = None
            elif not spool.file.is_client_dead():
                # The time is 0 if the last call has completed since `count` was read.
                timed_out_at, now = header.item(layout.OLDEST_TIMEOUT_AT), read_raw_time()
                seconds = (now - timed_out_at) / SECOND if timed_out_at else 0.0
                calls[writer] = OverdueCalls(count, timed_out_at, seconds)
        return calls

    def count_blocked_clients(self) -> int:
        spools = (spool for spool in self.by_writer.values() if not spool.is_closed)
        return sum(spool.file.arrays.header.item(layout.IS_BLOCKED) for spool in spools)

    def is_cpu_bound(self) -> bool:
        flags = [s.file.arrays.header.item(layout.IS_CPU_BOUND) for s in self.by_writer.values()]
        return 2 * sum(flags) > len(flags)

    def close(self) -> None:
        while self.by_writer:
            self.by_writer.popitem()[1].file.close()

    def _find_payload(self, operation: int, address: int) -> bytes | None:
        spool = self.by_writer.get(split_stamp(operation)[0])
        return find_payload(spool.file.payloads, operation, address) if spool else None

    def _collect_from_spool(self, spool: WriterSpool) -> bool:
        """Return whether the spool is intact."""
        arrays, events = spool.file.arrays, self._events
        if arrays.header.item(layout.EVENT_COUNT) == spool.collected_count:
            return True
        events.reserve_rows(len(arrays.events))
        count = relay_kernels.collect_events(
            spool.file.handle, spool.collected_count, events.rows, events.count
        )
        if count == relay_kernels.DAMAGED:
            self._discard_spool(spool.file.writer, "an event has a wrong checksum")
            return False
        spool.collected_count += count - events.count
        events.count = count
        return True

    def _take_progress(self, spool: WriterSpool) -> _SpoolProgress:
        due_at, spool.first_unsent_due_at = spool.first_unsent_due_at, NEVER
        planned_end = spool.file.arrays.header.item(layout.PLANNED_END)
        return _SpoolProgress(spool, planned_end, due_at, spool.collected_count, spool.is_closed)

    def _discard_spool(self, writer: int, cause: str) -> None:
        logger.error("the unconfirmed outcomes of writer=%d are lost: %s", writer, cause)
        self._on_damage(writer)
        if spool := self.by_writer.pop(writer, None):
            spool.file.close()
        remove_spool(self._spec, self._directory, writer)

    def _remove_spool(self, spool: WriterSpool) -> None:
        remove_spool(self._spec, self._directory, spool.file.writer)
        self.by_writer.pop(spool.file.writer).file.close()
