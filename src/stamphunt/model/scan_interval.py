"""How often a relay scans its spools. An outcome waits that long for its record in the log."""

from stamphunt.model.scenario import Scenario

MAX_SCAN_INTERVAL_SECONDS = 1.0

_SCAN_INTERVAL_SECONDS = 0.25
_UNTHROTTLED_SCAN_INTERVAL_SECONDS = 0.025
# Of all hosts together. A scan costs one append per shard, however few records it finds.
_SCANS_PER_SECOND = 40


def compute_scan_interval(scenario: Scenario) -> float:
    workload, interval = scenario.workload, _UNTHROTTLED_SCAN_INTERVAL_SECONDS
    if workload.block_writes_per_second > 0:
        interval = max(_SCAN_INTERVAL_SECONDS, workload.host_count / _SCANS_PER_SECOND)
    return min(max(interval, scenario.checker.batch_delay), MAX_SCAN_INTERVAL_SECONDS)
