"""The file of exchanges, which is overwritten in place."""

import numpy as np

from stamphunt.judge.ordering.batch_format import EXCHANGE_DTYPE
from stamphunt.judge.ordering.saved_exchanges import load_exchanges, save_exchanges

CLOCK_ID = 7


def create_exchanges(count):
    exchanges = np.zeros(count, EXCHANGE_DTYPE)
    exchanges["sent_at"] = exchanges["reference_time"] = np.arange(count) + count
    return exchanges


def test_last_save_is_loaded_for_its_own_clock_only(tmp_path):
    path = tmp_path / "exchanges"
    assert len(load_exchanges(path, CLOCK_ID)) == 0
    for count in 100, 3, 0, 1:
        save_exchanges(path, CLOCK_ID, exchanges := create_exchanges(count))
        assert load_exchanges(path, CLOCK_ID).tolist() == exchanges[-64:].tolist()
        assert len(load_exchanges(path, CLOCK_ID + 1)) == 0


def test_torn_or_truncated_file_yields_no_exchange(tmp_path):
    path = tmp_path / "exchanges"
    save_exchanges(path, CLOCK_ID, create_exchanges(3))
    old = path.read_bytes()
    save_exchanges(path, CLOCK_ID, create_exchanges(4))
    new = path.read_bytes()
    for length in range(1, len(new)):
        for content in new[:length], new[:length] + old[length:]:
            path.write_bytes(content)
            assert content == old or len(load_exchanges(path, CLOCK_ID)) == 0
