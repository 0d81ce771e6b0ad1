"""Run the growth benchmark of `benchmarks.judge` with LMDB as the block index."""

import sys
import tempfile
from pathlib import Path

import lmdb
import numpy as np

from benchmarks import judge as benchmark
from stamphunt.history.rule import state

_ENTRY = np.dtype([("key", "<i8"), ("value", "<i8", 2)])


class LmdbIndex:
    """Quiet blocks only, without scans or checkpoints: a lower bound on the real cost."""

    run_count = 1

    def __init__(self, files, width):
        self._environment = lmdb.open(
            str(files.directory), map_size=1 << 36, max_dbs=1, sync=False, writemap=True
        )
        self._database = self._environment.open_db(
            b"blocks", integerkey=True, dupsort=False, dupfixed=False
        )

    def add_rows(self, rows):
        keys = rows[:, 0].copy().view("V8").tolist()
        values = rows[:, 1:].copy().view("V16")[:, 0].tolist()
        with self._environment.begin(self._database, write=True) as transaction:
            transaction.cursor().putmulti(zip(keys, values, strict=True))

    def find_rows(self, keys):
        with self._environment.begin(self._database) as transaction:
            items = transaction.cursor().getmulti(keys.view("V8").tolist())
        data = bytearray().join([part for item in items for part in item])
        return np.frombuffer(data, np.int64).reshape(-1, 3)

    def advance_merge(self):
        pass


def measure_disk(judge, rng, block_count):
    size = (judge._state.files.directory / "data.mdb").stat().st_blocks * 512
    return {"disk bytes per block": size / block_count}


if __name__ == "__main__":
    benchmark.load_kernels()
    state.SortedIndex = LmdbIndex
    benchmark.measure_queries = measure_disk
    print(benchmark.measure_growth(Path(tempfile.gettempdir()), int(sys.argv[1])))
