import errno

import pytest
from msgspec import structs

from stamphunt.judge.content_store import ContentStore
from stamphunt.judge.protocol import JudgeUnavailableError
from stamphunt.judge.shard_state import ShardState
from stamphunt.model.records import RecordKind
from tests.support.nodes import create_spec
from tests.support.ordering_logs import LAYOUT, ScriptedLog


async def test_a_shard_whose_slow_path_failed_is_restored_and_never_checkpointed(tmp_path):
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

    def open_state(name, checkpoint):
        spec = structs.replace(create_spec([]), layout=LAYOUT)
        (tmp_path / name).mkdir()
        state = ShardState(
            spec, 0, ContentStore(tmp_path), tmp_path / name, checkpoint, read_records
        )
        state.has_index_files.set()
        return state

    failed = open_state("failed", None)
    await failed.apply_records(records[:checkpoint_position])
    checkpoint = await failed.write_checkpoint()
    with pytest.raises(OSError, match="injected"):
        await failed.apply_records(records[checkpoint_position:])
    with pytest.raises(JudgeUnavailableError):
        await failed.write_checkpoint()
    await failed.close()

    restored = open_state("restored", checkpoint)
    await restored.apply_records(records[checkpoint_position:])
    assert [event.address for event in restored.events.read_batch(0)] == [1]
    await restored.close()
