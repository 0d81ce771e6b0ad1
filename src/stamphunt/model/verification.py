"""When the files of an incremental audit become read-only. Times count from the load's begin."""

import math
from typing import NamedTuple

from stamphunt.model.layout import Layout
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import Contract, Scenario

MAX_FULL_SCAN_SECONDS = 600.0  # beyond it, `audit.mode = "auto"` is incremental
UNTHROTTLED_BLOCK_WRITES_PER_SECOND = 20_000  # assumed

_FILES_PER_WRITABLE_FILE = 100  # at the end of the load
_MAX_STEP_COUNT = 64  # each makes the clients plan their requests again
_MIN_STEP_SECONDS = 2.0
_MIN_RESERVE_SECONDS = 20.0  # from the last step until the end of the load
# The verification's share of the load's duration.
_MIN_SHARE, _MAX_SHARE = 0.25, 0.6
_RATE_RESERVE = 1.5  # to catch up after faults
_MIN_SHARE_OF_SCAN_RATE = 0.25


class VerificationPlan(NamedTuple):
    begin_seconds: float  # of the first step, which like each later one takes some files away
    step_seconds: float
    step_count: int
    file_count: int  # these first files become read-only; the others stay writable
    settle_seconds: float  # from a step until the first read of its files
    bytes_per_second: float  # that the verification may read, on all servers together

    def count_read_only_files(self, seconds: float) -> int:
        steps = math.floor((seconds - self.begin_seconds) / self.step_seconds) + 1
        return -(-min(max(steps, 0), self.step_count) * self.file_count // self.step_count)

    def get_scan_time(self, file_index: int) -> float:
        step = file_index * self.step_count // self.file_count
        return self.begin_seconds + step * self.step_seconds + self.settle_seconds

    def get_last_damage_time(self, heal_window: float) -> float:
        """Return until when a fault may begin that makes all copies of a server unverified."""
        middle = self.begin_seconds + self.step_count * self.step_seconds / 2
        return min(self.begin_seconds, middle - heal_window)


def estimate_scan_bytes(scenario: Scenario, layout: Layout, contract: Contract) -> float:
    """Return what one comparison of all replicas and one read-back read together."""
    rate = scenario.workload.block_writes_per_second or UNTHROTTLED_BLOCK_WRITES_PER_SECOND
    block_count = layout.file_count * layout.prefill_blocks + rate * scenario.duration
    block_count = min(block_count, layout.file_count * layout.file_blocks)
    return block_count * layout.block_size * (contract.replica_count + 1)


def plan_verification(spec: RunSpec) -> VerificationPlan | None:
    """Return None if everything is read after the load, even with proven change tokens."""
    disk_count = len(spec.server_names)
    if len(spec.machine_names) == 1:
        disk_count = min(disk_count, 1)
    return plan_for_disks(spec.scenario, spec.layout, spec.contract, disk_count)


def plan_for_disks(
    scenario: Scenario, layout: Layout, contract: Contract, disk_count: int
) -> VerificationPlan | None:
    """Like `plan_verification`, where `disk_count` disks each deliver `audit.scan_rate`."""
    settings, duration = scenario.audit, scenario.duration
    file_count = layout.file_count - max(1, layout.file_count // _FILES_PER_WRITABLE_FILE)
    if settings.mode == "full" or not (contract.compare_replicas and disk_count and file_count):
        return None
    byte_count = estimate_scan_bytes(scenario, layout, contract)
    scan_rate = settings.scan_rate * disk_count
    if settings.mode == "auto" and byte_count <= MAX_FULL_SCAN_SECONDS * scan_rate:
        return None
    period = _RATE_RESERVE * byte_count / scan_rate + 2 * contract.heal_window
    period = min(max(period, _MIN_SHARE * duration), _MAX_SHARE * duration)
    # A fault that overlaps the last step delays its files by an outage and a heal.
    reserve_seconds = min(max(2 * contract.heal_window, _MIN_RESERVE_SECONDS), period / 3)
    stepping_seconds = period - reserve_seconds
    step_count = min(file_count, _MAX_STEP_COUNT, math.ceil(stepping_seconds / _MIN_STEP_SECONDS))
    return VerificationPlan(
        begin_seconds=duration - period,
        step_seconds=stepping_seconds / step_count,
        step_count=step_count,
        file_count=file_count,
        settle_seconds=min(contract.heal_window, reserve_seconds / 4),
        bytes_per_second=max(
            _RATE_RESERVE * byte_count / stepping_seconds, _MIN_SHARE_OF_SCAN_RATE * scan_rate
        ),
    )
