"""Compares the record of `sparse_adapter` with an export of tens of millions of lines.

An event is reduced to a 64-bit hash of its address, process, type and value.
"""

from concurrent.futures import ProcessPoolExecutor
from functools import partial

import msgspec
import numpy as np

from tests.independent.oracle import FIRST_BULK_SESSION
from tests.independent.sparse_adapter import BLOCK_MASK, ROW_TYPE
from tests.independent.stamps import PREFILL

OK, REFUSED = 1, 2  # statuses of a row; 0 is unknown, and is also that of a request
_STATUSES = {"invoke": 0, "ok": OK, "fail": REFUSED}
_PART_BYTES = 16 << 20
_PROCESS_COUNT = 6


class Event(msgspec.Struct, gc=False):
    type: str
    file: str
    block: int
    f: str = ""
    process: int = 0
    value: int | None = None


def get_address(file, block):
    return int(file.rpartition("/f")[2]) << 40 | block


def read_rows(path):
    """A killed client may leave a partial last row."""
    return np.fromfile(path, ROW_TYPE, path.stat().st_size // ROW_TYPE.itemsize)


def list_sessions(directory, is_client=True):
    paths = sorted(directory.glob("*.replies"))
    return [p for p in paths if (int(p.name.split("-")[0]) < FIRST_BULK_SESSION) == is_client]


def load_replies(directory, is_client=True):
    return np.concatenate([read_rows(path) for path in list_sessions(directory, is_client)])


def hash_rows(rows):
    hashes = np.zeros(len(rows), np.uint64)
    for name in ("address", "process", "value", "is_write", "status"):
        hashes = (hashes ^ rows[name].astype(np.uint64)) * np.uint64(0x9E3779B97F4A7C15)
        hashes ^= hashes >> np.uint64(31)
    return hashes


def select_present(values, sorted_values):
    order, is_present = np.argsort(values), np.empty(len(values), bool)
    indexes = sorted_values.searchsorted(values[order])
    is_present[order] = sorted_values.take(indexes, mode="clip") == values[order]
    return is_present


def _hash_part(path, offset):
    """Return the hashes of the invocations and the outcomes whose lines start in one part."""
    with path.open("rb") as file:
        file.seek(max(offset - 1, 0))
        if offset:
            file.readline()
        data = file.read(max(offset + _PART_BYTES - 1 - file.tell(), 0))
        data += file.readline()
    rows = [
        (get_address(e.file, e.block), e.process, e.value or 0, 0, e.f == "write", status, False)
        for e in msgspec.json.Decoder(Event).decode_lines(data)
        if (status := _STATUSES.get(e.type)) is not None and e.process != PREFILL
    ]
    rows = np.array(rows, ROW_TYPE)
    hashes = hash_rows(rows)
    return hashes[rows["status"] == 0], hashes[rows["status"] != 0]


def hash_export(path):
    """Return the sorted hashes of the invocations, and those of the outcomes."""
    with ProcessPoolExecutor(_PROCESS_COUNT) as executor:
        offsets = range(0, path.stat().st_size, _PART_BYTES)
        parts = list(executor.map(partial(_hash_part, path), offsets))
    return [np.sort(np.concatenate(column)) for column in zip(*parts, strict=True)]


def check_export(directory, invocations, outcomes, killed_paths, region_blocks, shard_count):
    """Every request has an intent, and every outcome is the store's.

    A session has every outcome. One of `killed_paths` lacks only its last ones in each shard.
    """
    assert np.diff(invocations).all(), "an operation is invoked twice"
    assert np.diff(outcomes).all(), "an operation has its outcome twice"
    matched_count = 0
    for path in list_sessions(directory):
        requests = read_rows(path.with_suffix(".requests"))
        missing = requests[~select_present(hash_rows(requests), invocations)]
        assert not len(missing), f"{len(missing)} requests have no intent: {missing[:3]}"
        replies = read_rows(path)
        replies = replies[replies["status"] != 0]
        is_present = select_present(hash_rows(replies), outcomes)
        matched_count += is_present.sum()
        addresses = replies["address"]
        shards = ((addresses >> 40) + (addresses & BLOCK_MASK) // region_blocks) % shard_count
        last_callbacks = np.zeros(shard_count, np.int32)
        np.maximum.at(last_callbacks, shards[is_present], replies["callback"][is_present])
        is_required = (path not in killed_paths) | (replies["callback"] < last_callbacks[shards])
        missing = replies[is_required & ~is_present]
        assert not len(missing), f"{len(missing)} outcomes are missing: {missing[:3]}"
    assert matched_count == len(outcomes), f"{len(outcomes) - matched_count} outcomes are false"
