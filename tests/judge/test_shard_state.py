import asyncio
import errno

import pytest
from msgspec import structs

from stamphunt.judge import snapshots
from stamphunt.judge.content_store import ContentStore
from stamphunt.judge.protocol import JudgeUnavailableError
from stamphunt.judge.shard_state import ShardState
from stamphunt.model.records import RecordKind
from tests.support.nodes import create_spec
from tests.support.ordering_logs import LAYOUT, ScriptedLog


def open_state(directory, name, checkpoint, read_records):
    spec = structs.replace(create_spec([]), layout=LAYOUT)
    store = ContentStore(directory / "files")
    for path in (store.directory, directory / name):
        path.mkdir(exist_ok=True)
    state = ShardState(spec, 0, store, directory / name, checkpoint, read_records)
    state.has_index_files.set()
    return state


async def test_a_shard_whose_replay_failed_is_restored_and_never_checkpointed(tmp_path):
    log = ScriptedLog()
    log.hosts[0].add_write(1, 0.1, 0.11)
    log.hosts[1].add_read(1, 0, 0.2, 0.21)
    log.add_control(RecordKind.HOST_DROPPED, 0.3, content=0)
    log.hosts[1].ship_records(0.5)
    checkpoint_position = sum(map(len, log.appends))
    records, errors = log.finish_log(1), [OSError(errno.EIO, "injected")]

    async def read_records(position, max_records):
        if errors:
            raise errors.pop()
        return records[position : position + max_records]

    failed = open_state(tmp_path, "failed", None, read_records)
    await failed.apply_records(records[:checkpoint_position])
    checkpoint = await failed.write_checkpoint()
    with pytest.raises(OSError, match="injected"):
        await failed.apply_records(records[checkpoint_position:])
    with pytest.raises(JudgeUnavailableError):
        await failed.write_checkpoint()
    await failed.close()

    restored = open_state(tmp_path, "restored", checkpoint, read_records)
    await restored.apply_records(records[checkpoint_position:])
    assert [event.address for event in restored.events.read_batch(0)] == [1]
    await restored.close()


async def test_successor_repeats_an_interrupted_replay_from_a_published_snapshot(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(snapshots, "MIN_SNAPSHOT_RECORDS", 1)
    log, ends = ScriptedLog(), []
    dropped, other = log.hosts
    for seconds in range(1, 41):
        other.add_write(seconds, seconds - 0.5, seconds - 0.4)
        log.ship_records(seconds)
        ends.append(sum(map(len, log.appends)))
    dropped.add_write(0, 40.1, 40.11)
    other.add_read(0, 0, 40.2, 40.21)  # only the late acknowledgement makes it stale
    other.add_read(1, 0, 40.2, 40.21)
    log.add_control(RecordKind.HOST_DROPPED, 50, content=0)
    for seconds in (51, 52):
        other.ship_records(seconds)
        ends.append(sum(map(len, log.appends)))
    records, is_reading, positions = log.finish_log(53), asyncio.Event(), []

    async def block_read(*_):
        is_reading.set()
        await asyncio.Future()

    async def read_records(position, max_records):
        positions.append(position)
        return records[position : position + max_records]

    first = open_state(tmp_path, "first", None, block_read)
    for end in ends:
        await first.apply_records(records[first.log_position : end])
        checkpoint = await first.write_checkpoint()
        await first.delete_unused_files(checkpoint.get_files())
    assert 4 < len(checkpoint.earlier_snapshots) < 12
    task = asyncio.create_task(first.apply_records(records[ends[-1] :]))
    await is_reading.wait()
    assert first.judge.get_block_states([40]).get_stamps(0) != [0]  # queries are still answered
    task.cancel()
    await asyncio.wait([task])
    await first.close()
    kept = {file.digest for file in checkpoint.get_files()}
    for path in (tmp_path / "files").iterdir():
        if path.name not in kept:
            path.unlink()

    for name in ("second", "third"):  # the last one starts after the replay
        state = open_state(tmp_path, name, checkpoint, read_records)
        await state.apply_records(records[state.log_position :])
        assert [event.address for event in state.events.read_batch(0)] == [1, 0]
        checkpoint = await state.write_checkpoint()
        await state.delete_unused_files(checkpoint.get_files())
        assert len(list((tmp_path / name).iterdir())) == 1
        await state.close()
    assert min(positions) >= ends[35]
