"""What the final audit reports for each kind of damage, and for its nearest legal case."""

import os
import random

import pytest
from msgspec import structs

from stamphunt.audit.expected import address_groups
from stamphunt.audit.scanner import readback, scan
from stamphunt.audit.scheduler import sweep
from stamphunt.audit.scheduler.comparator import Comparator
from stamphunt.model.content import PREFILL_STAMP, split_stamp
from stamphunt.model.findings import Stamp
from stamphunt.model.layout import make_address
from stamphunt.model.records import RecordKind
from stamphunt.stamp.blocks import generate_block
from tests.support.audit import start_cluster
from tests.support.nodes import wait_until

THREE_SETS = ((0, 1, 2), (1, 2, 3), (3, 4, 0))
SPARSE = 300  # a block outside the prefilled half of a file


def assert_complete(progress):
    assert (progress.is_complete, progress.pending_reasons) == (True, [])
    assert progress.replica_blocks_pending == 0


@pytest.mark.parametrize("block_size", [512, 4096, 1 << 20])
async def test_healthy_store_is_read_completely(tmp_path, monkeypatch, block_size):
    monkeypatch.setattr(sweep, "BATCH_BLOCKS", 4)
    options = {"block_size": block_size, "file_blocks": 22, "unit_blocks": 3}
    async with start_cluster(tmp_path, replica_sets=THREE_SETS, **options) as cluster:
        for address in 1, 10, 11, 21, make_address(1, 15):
            await cluster.write(address)
        progress = await cluster.run_final()
    assert_complete(progress)
    assert cluster.ledger.count == 0
    assert progress.replica_blocks_verified + progress.replica_blocks_holes == 3 * 2 * 22
    assert progress.replica_blocks_verified >= 3 * 25
    assert progress.blocks_read_back == 2 * 11 + 3 == cluster.store.read_back_counts.total()
    assert len(cluster.store.read_back_counts) == 2
    assert sum(progress.audited_bytes_by_server.values()) >= 3 * 25 * block_size


@pytest.mark.parametrize("block_size", [512, 4096])
async def test_one_changed_byte_is_found_in_every_block(tmp_path, monkeypatch, block_size):
    monkeypatch.setattr(sweep, "BATCH_BLOCKS", 16)
    options = {"block_size": block_size, "file_blocks": 70, "unit_blocks": 5}
    async with start_cluster(tmp_path, replica_sets=THREE_SETS, **options) as cluster:
        await cluster.write(50)
        store, expected = cluster.store, []
        for address in [*range(70), *range(make_address(1, 0), make_address(1, 70))]:
            server, offset = store.placement.get_servers(address)[address % 2], address % 509
            changed = store.read_bytes(server, address)[offset] ^ 1
            store.write_bytes(server, address, bytes([changed]), offset)
            expected.append(("corrupt_block", address, [server]))
        assert_complete(await cluster.run_final())
    assert cluster.list_findings() == expected
    assert all(item.first_wrong_byte == item.address % 509 for item in cluster.ledger.findings)


async def test_stale_replica_is_a_mismatch_with_full_evidence(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        old = await cluster.write(7)
        cluster.faults.begin_fault(1)
        new = await cluster.write(7, servers=[0, 2])
        cluster.faults.end_faults()
        assert_complete(await cluster.run_final())
    assert cluster.list_findings() == [("replica_mismatch", 7, [1])]
    (finding,) = cluster.ledger.findings
    assert (finding.file, finding.block) == (cluster.layout.get_path(0), 7)
    assert finding.expected_stamps == [Stamp(*split_stamp(new))]
    assert finding.found_bytes == generate_block(cluster.layout, 7, old)
    assert finding.first_wrong_byte == 24
    assert [item.found_stamps[0].sequence for item in finding.replicas] == [2, 1, 2]
    assert [(item.sequence, item.outcome) for item in finding.operations] == [
        (1, "acknowledged"),
        (2, "acknowledged"),
    ]
    assert [event.node for event in finding.faults] == ["server-1"]
    assert "server-1" in finding.summary


async def test_all_replicas_restored_to_older_or_foreign_content(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        old = await cluster.write(7)
        await cluster.write(7)
        cluster.store.apply_write(7, old)
        await cluster.write(8, servers=[])
        stamp = await cluster.write(9)
        earlier_run = structs.replace(cluster.layout, run_id=5)
        for server in range(3):
            cluster.store.write_bytes(server, 9, generate_block(earlier_run, 9, stamp))
        await cluster.write(SPARSE, servers=[])
        assert_complete(await cluster.run_final())
    assert cluster.list_findings() == [
        ("lost_write", 7, [0, 1, 2]),
        ("lost_write", 8, [0, 1, 2]),
        ("foreign_block", 9, [0, 1, 2]),
        ("lost_write", SPARSE, [0, 1, 2]),
    ]


async def test_swapped_blocks_name_both_files(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        store, other = cluster.store, make_address(1, 5)
        first, second = store.read_bytes(0, 5), store.read_bytes(0, other)
        store.write_bytes(0, 5, second)
        store.write_bytes(0, other, first)
        store.write_bytes(1, SPARSE, first)
        assert_complete(await cluster.run_final())
    assert cluster.list_findings() == [
        ("misdirected_block", 5, [0]),
        ("misdirected_block", SPARSE, [1]),
        ("misdirected_block", other, [0]),
    ]
    finding = next(item for item in cluster.ledger.findings if item.address == 5)
    assert finding.found_stamps[0].file == cluster.layout.get_path(1)
    assert all(cluster.layout.get_path(index) in finding.summary for index in (0, 1))


async def test_each_wrong_content_of_a_block_is_a_finding(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        stamp = await cluster.write(7, servers=[2])
        cluster.store.write_bytes(0, 7, generate_block(cluster.layout, 7, stamp)[:1024])
        assert_complete(await cluster.run_final())
    findings = {item.kind: item for item in cluster.ledger.findings}
    assert findings.keys() == {"torn_block", "replica_mismatch"}
    assert [run.sector_count for run in findings["torn_block"].found_stamps] == [2, 6]
    assert findings["torn_block"].replicas[1].found_bytes == cluster.store.read_bytes(1, 7)


async def test_truncated_and_deleted_files(tmp_path):
    async with start_cluster(tmp_path, file_count=3, prefill_fraction=4 / 512) as cluster:
        await cluster.write(SPARSE)
        os.truncate(cluster.store.get_path(0, 0), 2 * 4096 + 100)
        cluster.store.get_path(1, 1).unlink()
        os.truncate(cluster.store.get_path(1, 2), 400 * 4096)
        assert_complete(await cluster.run_final())
    assert cluster.list_findings() == [
        *(("missing_replica", block, [0]) for block in (2, 3, SPARSE)),
        *(("missing_replica", make_address(1, block), [1]) for block in range(4)),
        ("missing_replica", make_address(2, 400), [1]),
    ]


async def test_only_the_failing_blocks_are_unreadable(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        cluster.store.unreadable_blocks = [(1, 100), (1, 101), (0, 255)]
        assert_complete(await cluster.run_final())
    assert cluster.list_findings() == [
        ("unreadable_block", 100, [1]),
        ("unreadable_block", 101, [1]),
        ("unreadable_block", 255, [0]),
    ]


async def test_hole_equals_written_zeros_but_not_the_prefill(tmp_path):
    async with start_cluster(tmp_path, prefill_fraction=4 / 512) as cluster:
        cluster.store.write_bytes(0, SPARSE, bytes(8 * 4096))
        os.truncate(cluster.store.get_path(1, 1), 3 * 4096)
        os.truncate(cluster.store.get_path(1, 1), cluster.layout.file_size)
        assert_complete(await cluster.run_final())
    assert cluster.list_findings() == [("replica_mismatch", make_address(1, 3), [1])]
    assert cluster.ledger.findings[0].expected_stamps == [Stamp(*split_stamp(PREFILL_STAMP))]


async def test_refused_write_must_leave_the_old_content(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        for address, servers in (1, []), (2, [1]), (SPARSE, [0, 1, 2]):
            await cluster.write(address, servers=servers, outcome=RecordKind.WRITE_REFUSED)
        assert_complete(await cluster.run_final())
    assert cluster.list_findings() == [
        ("refused_write_applied", 2, [1]),
        ("refused_write_applied", SPARSE, [0, 1, 2]),
    ]


@pytest.mark.parametrize("is_fenced", [False, True])
async def test_unknown_write_may_land_late_only_before_its_fence(tmp_path, is_fenced):
    async with start_cluster(tmp_path) as cluster:
        hung = await cluster.write(7, servers=[], outcome=RecordKind.WRITE_UNKNOWN)
        if is_fenced:
            await cluster.append_record(RecordKind.WRITE_FENCED, 7, hung)
        await cluster.write(7)
        cluster.store.apply_write(7, hung)
        assert_complete(await cluster.run_final())
    assert cluster.list_findings() == ([("late_write", 7, [0, 1, 2])] if is_fenced else [])


@pytest.mark.parametrize("is_fenced", [False, True])
async def test_unknown_write_must_resolve_equally_on_all_replicas(tmp_path, is_fenced):
    async with start_cluster(tmp_path) as cluster:
        for address, servers in (1, []), (2, [0, 1, 2]), (3, [1]), (4, [1, 2]):
            stamp = await cluster.write(address, servers=servers, outcome=RecordKind.WRITE_UNKNOWN)
            if is_fenced:
                await cluster.append_record(RecordKind.WRITE_FENCED, address, stamp)
        assert_complete(await cluster.run_final())
    assert cluster.list_findings() == [
        ("replica_mismatch", 3, [0, 1, 2]),
        ("replica_mismatch", 4, [0]),
    ]
    minorities = {item.block: item.list_wrong_servers() for item in cluster.ledger.findings}
    assert minorities == {3: ["server-1"], 4: ["server-0"]}


async def test_many_unknown_writes_on_one_block_are_legal(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        stamps = [cluster.create_stamp() for _ in range(5000)]
        for stamp in stamps:
            cluster.append_record(RecordKind.WRITE_INTENT, 7, stamp)
            appended = cluster.append_record(RecordKind.WRITE_UNKNOWN, 7, stamp)
        await appended
        cluster.store.apply_write(7, stamps[1234])
        assert_complete(await cluster.run_final())
    assert cluster.ledger.count == 0


async def test_read_back_finds_a_wrong_read_path(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        store = cluster.store
        old = await cluster.write(SPARSE)
        await cluster.write(SPARSE)
        await cluster.write(SPARSE + 2)
        served = {SPARSE: generate_block(cluster.layout, SPARSE, old), SPARSE + 2: b"x" * 4096}
        serve_read = store.serve_read
        store.serve_read = lambda address, count: (
            served.pop(address, 0) or serve_read(address, count)
        )
        assert_complete(await cluster.run_final())
    assert cluster.list_findings() == [
        ("stale_read", SPARSE, []),
        ("corrupt_block", SPARSE + 2, []),
    ]
    findings = cluster.ledger.findings
    assert {(item.source, item.fault_location) for item in findings} == {("read_back", "read_path")}
    assert b"x" * 4096 in [item.found_bytes for item in findings]


async def test_scan_that_ends_early_is_continued(tmp_path, monkeypatch):
    monkeypatch.setattr(scan, "MAX_ENTRIES", 100)
    async with start_cluster(tmp_path, file_blocks=8192, prefill_fraction=0) as cluster:
        cluster.store.write_bytes(0, 0, b"x" * 8192 * 4096)
        assert_complete(await cluster.run_final())
    assert cluster.ledger.count == 8192


async def test_scan_that_ends_early_with_many_reads_in_flight_is_confirmed(tmp_path, monkeypatch):
    """The confirming read has more suspects than a scan that may end early holds."""
    monkeypatch.setattr(scan, "MAX_ENTRIES", 100)
    options = {"file_blocks": 2000, "file_count": 1, "prefill_fraction": 1, "final_timeout": 6.0}
    async with start_cluster(tmp_path, **options) as cluster:
        for address in range(0, 2000, 2):
            cluster.store.invert_byte(0, address)
        assert_complete(await cluster.run_final())
    assert cluster.ledger.count == 1000


async def test_batches_of_a_prefilled_range_grow(tmp_path, monkeypatch):
    monkeypatch.setattr(sweep, "BATCH_BLOCKS", 8)
    options = {"file_blocks": 8192, "unit_blocks": 5, "block_size": 512}
    async with start_cluster(tmp_path, replica_sets=THREE_SETS, **options) as cluster:
        damaged = [3000, 4095, 4096, make_address(1, 2500)]
        for address in 100, *damaged, 4097, 6000:
            await cluster.write(address, servers=[] if address in damaged else None)
        progress = await cluster.run_final()
    assert_complete(progress)
    assert [item[:2] for item in cluster.list_findings()] == [("lost_write", n) for n in damaged]
    assert progress.blocks_read_back == 8192 + 3 == cluster.store.read_back_counts.total()
    # Without growth, each set's read-back alone has 1,365 batches.
    assert cluster.count_comparisons().total() < 1365 // 2


@pytest.mark.parametrize("damage", ["deleted", "truncated", "overwritten"])
async def test_damage_in_a_grown_batch_ends_it_early(tmp_path, monkeypatch, damage):
    monkeypatch.setattr(sweep, "BATCH_BLOCKS", 8)
    monkeypatch.setattr(sweep, "_MIN_BATCH_COUNT", 1)
    monkeypatch.setattr(scan, "MAX_ENTRIES", 16)
    monkeypatch.setattr(readback, "_BUFFER_SIZE", 8 * 4096)
    async with start_cluster(tmp_path, file_count=4, file_blocks=128) as cluster:
        store, first_block = cluster.store, 0 if damage == "deleted" else 20
        for file_index in 1, 2:
            if damage == "deleted":
                store.get_path(1, file_index).unlink()
            elif damage == "truncated":
                os.truncate(store.get_path(1, file_index), first_block * 4096)
            else:
                # The read-back is served by this replica.
                store.apply_write(make_address(file_index, first_block), 0, 44, servers=[2])
        progress = await cluster.run_final()
    assert_complete(progress)
    assert progress.blocks_read_back == 4 * 64 == store.read_back_counts.total()
    assert sorted({item[1] for item in cluster.list_findings()}) == [
        make_address(file_index, block) for file_index in (1, 2) for block in range(first_block, 64)
    ]


async def test_million_bad_blocks_are_counted_exactly(tmp_path):
    options = {"block_size": 512, "file_blocks": 1_000_100, "file_count": 1, "prefill_fraction": 0}
    async with start_cluster(tmp_path, **options) as cluster:
        for address in range(0, 1_000_000, 10_000):
            cluster.store.apply_write(address, PREFILL_STAMP, 10_000, servers=[0])
        cluster.store.invert_byte(1, 1_000_050)
        assert_complete(await cluster.run_final())
        cluster.store.get_path(0, 0).unlink()
    groups = [(group.kind, group.servers, group.count) for group in cluster.ledger.get_groups()]
    assert groups == [
        ("replica_mismatch", ["server-0"], 1_000_000),
        ("corrupt_block", ["server-1"], 1),
    ]
    assert len(cluster.ledger.findings) <= 10_000
    assert "corrupt_block" in {finding.kind for finding in cluster.ledger.findings}


async def test_cost_of_a_sparse_store_follows_the_written_bytes(tmp_path, monkeypatch):
    # A suspect that the first comparison leaves undecided is read once more, on each copy.
    rechecked, recheck_blocks = [], Comparator.recheck_blocks

    def record_recheck(self, undecided, *arguments):
        rechecked.extend(undecided.observation.addresses.tolist())
        return recheck_blocks(self, undecided, *arguments)

    monkeypatch.setattr(Comparator, "recheck_blocks", record_recheck)
    options = {"file_blocks": 1 << 31, "file_count": 16, "unit_blocks": 256, "prefill_fraction": 0}
    async with start_cluster(tmp_path, replica_sets=((0, 1, 2), (0, 1, 3)), **options) as cluster:
        addresses = [make_address(index, index * 123_456_789) for index in range(16)]
        for address in addresses:
            await cluster.write(address)
        cold = make_address(3, 1 << 30)
        cluster.store.invert_byte(1, cold)
        cluster.store.get_path(0, 5).unlink()
        # The three missing blocks are polled for a late heal, as often as the time allows.
        cluster.store.before_cached_read = (polls := []).append
        progress = await cluster.run_final()
    assert_complete(progress)
    assert progress.replica_blocks_verified == 3 * 16  # one copy is lost, and one block is extra
    assert progress.replica_blocks_holes == (3 * 16 << 31) - 3 * 16
    assert len(rechecked) <= 4
    max_block_count = 64 + len(polls) + 3 * len(rechecked)
    assert sum(progress.audited_bytes_by_server.values()) < max_block_count * 4096
    assert cluster.list_findings() == [
        ("corrupt_block", cold, [1]),
        *(("missing_replica", make_address(5, block), [0]) for block in (0, 256, 5 * 123_456_789)),
    ]


async def test_sparse_sets_share_one_pass_over_the_block_index(tmp_path, monkeypatch):
    monkeypatch.setattr(address_groups, "MIN_WINDOW_SIZE", 7)
    monkeypatch.setattr(address_groups, "_ADDRESSES_PER_INDEX", 1)
    monkeypatch.setattr(sweep, "BATCH_BLOCKS", 24)
    window_starts = []
    build_window = address_groups.AddressGroups._build_window

    def record_window(self, judge, start):
        build_window(self, judge, start)
        window_starts.append(start)

    monkeypatch.setattr(address_groups.AddressGroups, "_build_window", record_window)
    options = {"file_blocks": 1 << 31, "file_count": 4, "unit_blocks": 256, "prefill_fraction": 0}
    async with start_cluster(tmp_path, replica_sets=THREE_SETS, **options) as cluster:
        generator = random.Random(1)
        addresses = sorted(make_address(n % 4, generator.getrandbits(31)) for n in range(120))
        for address in addresses:
            await cluster.write(address)
        lost = addresses[::9]
        for address in lost:
            for server in cluster.store.placement.get_servers(address):
                cluster.store.write_bytes(server, address, bytes(4096))
        progress = await cluster.run_final()
    assert_complete(progress)
    assert progress.blocks_read_back == len(addresses)
    assert [item[:2] for item in cluster.list_findings()] == [("lost_write", item) for item in lost]
    assert 120 // 7 <= len(window_starts) <= 120 // 7 + cluster.layout.shard_count


@pytest.mark.parametrize("phase", ["rounds", "final"])
async def test_file_system_without_hole_reporting_is_announced(tmp_path, phase):
    options = {"file_blocks": 8192, "prefill_fraction": 0.01}
    async with start_cluster(tmp_path, **options) as cluster:
        cluster.store.servers_without_holes = [1]
        if phase == "rounds":
            cluster.start_task(cluster.auditor.follow_heals())
        else:
            assert_complete(await cluster.run_final())
        (warning,) = await wait_until(lambda: cluster.auditor.get_progress().warnings)
    assert "of server-1 reports" in warning and "64 MiB" in warning


async def test_stored_zeros_between_holes_cause_no_warning(tmp_path):
    async with start_cluster(tmp_path, file_blocks=8192, prefill_fraction=0.01) as cluster:
        zeros = bytes(4096 * cluster.layout.block_size)
        cluster.store.write_bytes(1, make_address(0, 1024), zeros)
        assert_complete(await cluster.run_final())
        assert cluster.auditor.get_progress().warnings == []
