"""What a coordinator checks and prepares in the checker's own data before it uses it."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

import numpy as np

from stamphunt.agent.protocol import MAX_UNNOTICED_OUTAGE_SECONDS
from stamphunt.archive.saved_shard import SavedShard
from stamphunt.coordinator.phases import get_outage_timeout
from stamphunt.coordinator.recorded_findings import read_recorded_status
from stamphunt.coordinator.result_files import ResultFiles
from stamphunt.coordinator.state import CoordinatorState
from stamphunt.coordinator.watchdog import ServiceMonitor
from stamphunt.faults.timeline import Timeline
from stamphunt.journal.archive import Archive
from stamphunt.journal.client import HistoryLostError, JournalClient
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.metadata.version_file import MetadataDamagedError
from stamphunt.model.errors import ConfigurationError
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.exemptions import ExemptionCounter

# The keys of one load with its faults and its audit. The others describe the files and the history.
_LOAD_KEY_PREFIXES = ("coordinator/load", "timeline/", "audit/")
_COMPARED_RECORDS = 256


async def wait_for_metadata(
    context: NodeContext, files: ResultFiles, read: Callable[[], Awaitable[object]]
) -> bool:
    """Call `read`, and show the wait in the status. Return False if the store stays unavailable."""
    monitor = ServiceMonitor(get_outage_timeout(context.spec))
    progress = asyncio.create_task(files.show_wait(lambda: monitor.wait_description))
    try:
        await monitor.wait_for_metadata(context.metadata, read)
    finally:
        progress.cancel()
    if monitor.failure:
        files.add_reason(monitor.failure)
    return not monitor.failure


async def record_takeover(timeline: Timeline) -> None:
    """The run clock stood still meanwhile. Nobody watches the previous coordinator's machine."""
    timeline.add_event(
        action="unreachable",
        role="coordinator",
        index=0,
        age_seconds=MAX_UNNOTICED_OUTAGE_SECONDS,
        planned=False,
    )
    events = [e for e in timeline.get_open_events() if e.role == "coordinator" and not e.planned]
    await asyncio.gather(*(timeline.end_event(event.id) for event in events))


async def load_coordinator_state(
    context: NodeContext, stored_state: StoredValue[CoordinatorState], is_verify: bool
) -> CoordinatorState:
    """A run that continues an earlier one starts with an empty timeline."""
    state, index = await stored_state.load_value(), context.spec.continuation_index
    if state.continuation_index > index:
        raise ConfigurationError("a later run has continued this one; use that run's directory")
    needs_earlier_run = (is_verify or index) and not state.continuation_index
    if state.phase == "starting" and (needs_earlier_run or _has_load_begun(context)):
        raise MetadataDamagedError("the metadata store", "it has no record of the run's load")
    if is_verify:
        await context.get_singleton(ExemptionCounter).delete_totals()
    elif state.continuation_index < index:
        for prefix in _LOAD_KEY_PREFIXES:
            await retry_until_available(partial(context.metadata.delete_prefix, prefix))
        state = CoordinatorState(continuation_index=index)
        await stored_state.save_value(state)
    return state


def _has_load_begun(context: NodeContext) -> bool:
    """A status can show a phase before that is saved, but not the phase after it."""
    status = read_recorded_status(context.machine_directory, context.spec)
    return status.phase not in ("starting", "prefill")


async def compare_journal_with_archive(context: NodeContext, journal: JournalClient) -> None:
    """Raise MetadataDamagedError unless the journal still has the end of the saved history."""

    async def compare_shard(shard: int) -> None:
        saved = SavedShard(context.machine_directory, shard)
        try:
            archive = Archive(saved.log_directory)
            position = max(0, archive.end_position - _COMPARED_RECORDS)
            expected = archive.read(position)
            while len(expected):
                found = (await journal.read(shard, position, len(expected), 1.0)).records
                if not len(found) or not np.array_equal(found, expected[: len(found)]):
                    break
                position, expected = position + len(found), expected[len(found) :]
        except (ConfigurationError, HistoryLostError):
            return  # no history was saved, or the judges will report the gap
        if len(expected):
            raise MetadataDamagedError(
                "the metadata store or the journal",
                f"shard {shard} lacks the records that {saved.directory} has from {position=}",
            )

    await asyncio.gather(*map(compare_shard, range(context.spec.layout.shard_count)))
