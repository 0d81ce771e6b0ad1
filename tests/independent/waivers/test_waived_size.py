"""A waiver of `wrong_size` does not cover the corrupt bytes of a file that is too long."""

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.independent.harness import RecordedRun
from tests.independent.stores.file_base import ReplicatedFileStore
from tests.independent.stores.protocol import SERVERS
from tests.independent.stores.runs import SETTINGS


def corrupt_and_extend(data):
    return data and bytes([data[0] ^ 1]) + data[1:] + b"\0"


class DamagedReadBackStore(ReplicatedFileStore):
    def read_file(self, path, offset, length):
        data = bytes(self.get_inode(path).data)
        return (corrupt_and_extend(data) if self.is_read_back_begun else data)[offset:][:length]


class DamagedCopyStore(ReplicatedFileStore):
    def store_file_copy(self, server, path, data):
        is_damaged = server == SERVERS[2]
        super().store_file_copy(server, path, corrupt_and_extend(data) if is_damaged else data)


@pytest.mark.slow
@pytest.mark.parametrize("store_type", [DamagedReadBackStore, DamagedCopyStore])
def test_corrupt_bytes_fail_the_run(tmp_path, store_type):
    with store_type() as store, RecordedRun(tmp_path) as run:
        settings = {
            "duration": "2s",
            "contract": {"heal_window": "1s"},
            "target": {"adapter": store.adapter, "host": store.host, "port": store.port},
            "waivers": [{"kind": "wrong_size", "reason": "known"}],
        }
        run.start_settings(merge_settings(SETTINGS | settings, store.settings))
        run.wait_for_verdict("fail")
    assert "corrupt_block" in {item["kind"] for item in run.read_findings()}
