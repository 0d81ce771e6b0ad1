"""A crash of one of stamphunt's own processes does not explain the store's errors."""

import errno

import pytest

from tests.independent.checker_crashes.test_blocked_clients import DeadlocksUntilAfterTheLoad
from tests.independent.checker_crashes.test_defects_with_crashes import check_run_with_crash
from tests.independent.stores.base import ReplicatedStore, create_error


class FailsManyWrites(ReplicatedStore):
    """From the load's third second on, 40% of the writes fail without any effect."""

    def write(self, path, offset, data):
        if self.load_seconds > 2 and self.draw_event(0.4):
            raise create_error(errno.EIO)
        return self.store_bytes(path, offset, data)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("store_type", "process_prefix"),
    [
        (FailsManyWrites, "judge-0"),
        (FailsManyWrites, "client"),
        (DeadlocksUntilAfterTheLoad, "relay"),
    ],
)
def test_errors_rule_out_pass_after_a_crash_in_the_load(tmp_path, store_type, process_prefix):
    store = store_type()
    store.settings = {
        "duration": "12s",
        "contract": {"heal_window": "12s"},
        "verdict": {"min_load_fraction": 0},
    }
    check_run_with_crash(tmp_path, store, "load", 0.5, process_prefix, "inconclusive")
