import io
import random
import shutil

import pytest
import uvloop

from stamphunt.archive.jsonl import check_history_file
from stamphunt.archive.saved import (
    check_saved_run,
    explain_saved_block,
    export_history,
    resolve_address,
)
from stamphunt.model.content import PREFILL_STAMP, make_stamp
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.layout import make_address
from stamphunt.model.records import RecordKind, make_control_record
from stamphunt.model.scenario import Contract
from stamphunt.stamp.blocks import generate_block
from tests.support.archives import save_history
from tests.support.history_cluster import HistoryCluster, Recorder
from tests.support.nodes import create_spec

FINAL_OUTCOMES = [RecordKind.WRITE_ACKNOWLEDGED] * 3 + [RecordKind.WRITE_REFUSED]


async def save_run(directory, record_history, consistency="regular"):
    contract = Contract(consistency=consistency, heal_window=1)
    async with HistoryCluster(directory, contract=contract) as cluster:
        recorder = Recorder(cluster.spec.layout)
        record_history(recorder)
        await cluster.commit(recorder)
        run_directory = cluster.create_run_directory()
        assert await save_history(cluster.context, cluster.history, cluster.journal, run_directory)
        explanations = [await cluster.history.explain_block(block) for block in range(4)]
    return run_directory, explanations


def record_legal_history(recorder):
    recorder.add_control(make_control_record(RecordKind.PREFILL_INTENT, 0, 3))
    recorder.add_control(make_control_record(RecordKind.PREFILL_ACKNOWLEDGED, 0, 3))
    recorder.add_read(0, PREFILL_STAMP, count=3)
    recorder.add_read(3, 0)
    old = recorder.add_write(1, count=2)
    for block in range(10, 4000):
        recorder.add_read(block, recorder.add_write(block))
    recorder.add_write(2, RecordKind.WRITE_UNKNOWN)
    # Under `regular` a read may mix a running write with the old content.
    new = recorder.add_write(1, outcome=None)
    blocks = [generate_block(recorder.layout, 1, stamp) for stamp in (old, new)]
    recorder.add_read(1, data=blocks[0][:1024] + blocks[1][1024:])
    recorder.add_record(RecordKind.WRITE_ACKNOWLEDGED, 1, new)


def record_random_history(recorder):
    """Every kind of record in random order, on many small groups of blocks."""
    generator = random.Random(1)
    for group in range(300):
        base = make_address(group % 3, 8 * group)
        if group % 2:
            recorder.add_control(make_control_record(RecordKind.PREFILL_INTENT, base, base + 2))
            recorder.add_control(
                make_control_record(RecordKind.PREFILL_ACKNOWLEDGED, base, base + 2)
            )
        contents = {
            base + offset: [0, PREFILL_STAMP * (group % 2 * (offset < 2))] for offset in range(4)
        }
        pending, writers = [], [10 + 2 * group, 11 + 2 * group]
        for _ in range(60):
            choice = generator.random()
            if choice < 0.35 or not pending:
                address, count = base + generator.randrange(3), generator.randint(1, 2)
                kind = generator.choice([RecordKind.WRITE_INTENT, RecordKind.READ_BEGIN])
                operation = recorder.begin_operation(
                    kind, address, count, generator.choice(writers)
                )
                for block in range(address, address + count):
                    pending.append((kind, block, operation))
                    contents[block] += [operation] * (kind == RecordKind.WRITE_INTENT)
            elif choice < 0.38:
                recorder.add_control(
                    make_control_record(RecordKind.WRITER_CLOSED, content=writers[0])
                )
            elif choice < 0.40:
                dead = writers.pop(0)
                writers.append(1000 + len(recorder.appends))
                recorder.add_control(make_control_record(RecordKind.WRITER_FENCED, content=dead))
                pending = [item for item in pending if item[2] >> 40 != dead]
            elif choice < 0.45:
                recorder.appends.append(generator.choice(recorder.appends[-10:]))
            else:
                step = pending.pop(generator.randrange(len(pending)))
                pending += record_outcome(recorder, generator, contents, *step)


def record_outcome(recorder, generator, contents, state, address, operation):
    """Return the operation's next state, if it has one."""
    content, data = 0, None
    if state == RecordKind.WRITE_INTENT:
        kind = generator.choice([*FINAL_OUTCOMES, *[RecordKind.WRITE_UNKNOWN] * 2])
    elif state == RecordKind.WRITE_UNKNOWN:
        kind = generator.choice([*FINAL_OUTCOMES, *[RecordKind.WRITE_FENCED] * 4])
    elif state == RecordKind.WRITE_FENCED:
        kind = generator.choice(FINAL_OUTCOMES)
    elif state == RecordKind.READ_ABANDONED:
        kind, data = RecordKind.READ_LATE, generator.randbytes(recorder.layout.block_size)
    else:
        kinds = [RecordKind.READ_FAILED, RecordKind.READ_ABANDONED, *[RecordKind.READ_RESULT] * 8]
        kind = generator.choice(kinds)
        if kind == RecordKind.READ_RESULT:
            content = generator.choice(contents[address][-3:])
            if generator.random() < 0.15:
                other = generator.choice(contents[address]), generator.choice([address] * 4 + [0])
                data = generate_block(recorder.layout, address, content)[:512]
                data += generate_block(recorder.layout, other[1], other[0])[512:]
    recorder.add_record(kind, address, operation, content, data=data)
    is_final = kind not in (
        RecordKind.WRITE_UNKNOWN,
        RecordKind.WRITE_FENCED,
        RecordKind.READ_ABANDONED,
    )
    return [] if is_final or generator.random() < 0.3 else [(kind, address, operation)]


@pytest.fixture(scope="module")
def legal_run(tmp_path_factory):
    return uvloop.run(save_run(tmp_path_factory.mktemp("legal"), record_legal_history))


@pytest.fixture
def run_copy(legal_run, tmp_path):
    return shutil.copytree(legal_run[0], tmp_path / "copy")


def check_export(run_directory, consistency):
    path = run_directory / "history.jsonl"
    with path.open("wb") as stream:
        export_history(run_directory, stream)
    return check_history_file(path, consistency)


def test_copied_run_passes_and_explains_as_the_live_run(legal_run, run_copy):
    assert check_saved_run(run_copy).verdict == "pass"
    assert check_export(run_copy, "regular").verdict == "pass"
    assert [explain_saved_block(run_copy, block) for block in range(4)] == legal_run[1]
    assert [item.type for item in legal_run[1][2].operations] == ["read", "write", "write"]
    assert len(legal_run[1][2].legal_stamps) == 2


def test_stricter_consistency_reports_a_mix(run_copy):
    result = check_saved_run(run_copy, "linearizable")
    assert [(item.kind, item.block) for item in result.findings] == [("torn_block", 1)]


@pytest.mark.parametrize(
    ("recorded", "expected"),
    [("pending", "pending"), ("inconclusive", "inconclusive"), ("fail", "inconclusive")],
)
def test_pass_needs_the_pass_of_the_run(run_copy, recorded, expected):
    path = run_copy / "verdict.json"
    path.write_text(path.read_text().replace('"pass"', f'"{recorded}"'))
    assert check_saved_run(run_copy).verdict == expected
    path.unlink()
    assert check_saved_run(run_copy).verdict == "inconclusive"


@pytest.mark.parametrize("pattern", ["log/*.chunk", "log/manifest.json", "checkpoint.json"])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_damaged_history_is_inconclusive(run_copy, pattern, is_deleted):
    path = next((run_copy / "history/shard-0").glob(pattern))
    data = path.read_bytes()
    path.write_bytes(data[: len(data) // 3] + bytes(8) + data[len(data) // 3 + 8 :])
    if is_deleted:
        path.unlink()
    result = check_saved_run(run_copy)
    assert (result.verdict, result.finding_count) == ("inconclusive", 0)
    with pytest.raises(ConfigurationError):
        export_history(run_copy, io.BytesIO())


def test_explain_reports_a_damaged_checkpoint(run_copy):
    for path in (run_copy / "history/shard-0/files").iterdir():
        data = path.read_bytes()
        path.write_bytes(bytes(len(data)))
        with pytest.raises(ConfigurationError, match="damaged"):
            explain_saved_block(run_copy, 1)
        path.write_bytes(data)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_explain_reports_a_damaged_log_chunk(run_copy, is_deleted):
    for path in (run_copy / "history/shard-0/log").glob("*.chunk"):
        path.write_bytes(bytes(path.stat().st_size))
        if is_deleted:
            path.unlink()
    with pytest.raises(ConfigurationError, match="history is damaged"):
        explain_saved_block(run_copy, 1)


def test_unfinished_run_gets_a_clear_message(run_copy):
    shutil.rmtree(run_copy / "history")
    (run_copy / "verdict.json").unlink()
    with pytest.raises(ConfigurationError, match=r"no saved history.*stamphunt finish"):
        check_saved_run(run_copy)


@pytest.mark.parametrize("consistency", ["regular", "linearizable"])
async def test_export_and_check_agree_with_the_run(tmp_path, consistency):
    directory, _ = await save_run(tmp_path, record_random_history, consistency)
    saved, exported = check_saved_run(directory), check_export(directory, consistency)
    assert len({item.kind for item in saved.findings}) >= 6 + (consistency == "linearizable")
    for item in saved.findings:
        if item.may_be_lost:  # a file has one kind for all older content
            item.kind = "lost_write"
    assert sorted((f.file, f.block, f.kind, f.found_value) for f in exported.findings) == sorted(
        (f.file, f.block, f.kind, f.content) for f in saved.findings
    )
    expected_values = {
        (f.file, f.block, f.kind, f.found_value): f.expected_values for f in exported.findings
    }
    for item in saved.findings:
        stamps = [make_stamp(stamp.writer, stamp.sequence) for stamp in item.expected_stamps]
        assert sorted(expected_values[item.file, item.block, item.kind, item.content]) == stamps


def test_resolve_address_accepts_paths_and_short_names():
    layout = create_spec([]).layout
    for file in (layout.get_path(3), f"/mnt/a/{layout.get_path(3)}", "f3", "3"):
        assert resolve_address(layout, file, 7) == make_address(3, 7)
    for file, block in [("f16", 0), ("stamphunt-0/f1", 0), ("f0", -1), ("f0", layout.file_blocks)]:
        with pytest.raises(ConfigurationError):
            resolve_address(layout, file, block)
