"""How often a relay scans its spools. An outcome waits that long for its record in the log."""

from stamphunt.model.scenario import Scenario

MAX_SCAN_INTERVAL_SECONDS = 1.0

_SCAN_INTERVAL_SECONDS = 0.25
_UNTHROTTLED_SCAN_INTERVAL_SECONDS = 0.025
# Of all hosts together. A scan costs one append per shard, however few records it finds.
_SCANS_PER_SECOND = 40
_SHORT_CALL_SECONDS = 0.15
_WATERMARK_LEAD_SECONDS = 0.1  # of a delayed watermark over the previous scan


def compute_scan_interval(scenario: Scenario) -> float:
    workload, interval = scenario.workload, _UNTHROTTLED_SCAN_INTERVAL_SECONDS
    if workload.block_writes_per_second > 0:
        interval = max(_SCAN_INTERVAL_SECONDS, workload.host_count / _SCANS_PER_SECOND)
    return min(max(interval, scenario.checker.batch_delay), MAX_SCAN_INTERVAL_SECONDS)


def compute_watermark_delay(scan_interval: float) -> float:
    """Return the seconds by which a scan's watermark waits for the outcomes of running calls.

    The time in an outcome is more exact than that in a slot. An outcome that a descheduled client
    appends behind the watermark costs a replay, and that happens where the hosts are many.
    """
    return max(min(scan_interval, _SHORT_CALL_SECONDS), scan_interval - _WATERMARK_LEAD_SECONDS)
