"""The limits on a scenario's values, and the rules between its keys."""

import math

from stamphunt.model.scenario import MIB, FaultSettings, Scenario
from stamphunt.model.toml_file import InvalidValueError

MIN_BLOCK_SIZE = 512
MAX_BLOCK_SIZE = MIB
MAX_FILE_BLOCKS = 1 << 40
MAX_REQUEST_SIZE = 64 * MIB
MAX_REQUEST_BLOCKS = (1 << 16) - 1  # the `count` field of a journal record
MAX_FILE_COUNT = 100_000
MAX_CLIENT_COUNT = 100_000
MAX_HOST_COUNT = 1_000
MAX_NODE_COUNT = 100
MAX_SHARD_COUNT = 1_024
MAX_LIST_LENGTH = 1_000
MAX_SCHEDULED_FAULTS = 10_000
MAX_SECONDS = 30 * 24 * 3600.0

_PROCESS_ROLES = {"relay": "client", "client": "client", "journal": "checker", "judge": "checker"}


def validate_scenario(scenario: Scenario, server_count: int | None = None) -> None:
    """Raise ConfigurationError. Faults on servers are checked against `server_count`, if given."""
    block_size = scenario.block_size
    _check_range("seed", scenario.seed, 0, math.inf)
    _check_range("duration", scenario.duration, 0.001, MAX_SECONDS, " s")
    if not MIN_BLOCK_SIZE <= block_size <= MAX_BLOCK_SIZE or block_size.bit_count() != 1:
        raise InvalidValueError(
            "block_size", block_size, "expected a power of two from 512 B to 1 MiB"
        )
    _check_checker(scenario)
    _check_workload(scenario)
    _check_phases(scenario)
    _check_faults(scenario, server_count)
    for key, seconds in (
        ("contract.heal_window", scenario.contract.heal_window),
        ("contract.late_write_window", scenario.contract.late_write_window),
        ("audit.interval", scenario.audit.interval),
        ("audit.final_timeout", scenario.audit.final_timeout),
    ):
        _check_range(key, seconds, 0, MAX_SECONDS, " s")
    _check_range("contract.replica_count", scenario.contract.replica_count, 1, 16)
    waived_kinds = [waiver.kind for waiver in scenario.waivers]
    for index, waiver in enumerate(scenario.waivers):
        if not waiver.reason.strip():
            raise InvalidValueError(
                f"waivers[{index}].reason", waiver.reason, "a waiver needs a reason"
            )
        if waiver.kind in waived_kinds[:index]:
            raise InvalidValueError(f"waivers[{index}].kind", waiver.kind, "is already waived")


def get_first_seconds(fault: FaultSettings) -> float:
    """Return when `fault` first begins, counted from the start of its phase."""
    return fault.at if fault.at is not None else fault.every or 0.0


def count_scheduled_faults(scenario: Scenario) -> int:
    """Count one per node and repetition. Every phase is assumed to last as long as the load."""
    return sum(_count_occurrences(fault, scenario.duration) for fault in scenario.faults)


def _count_occurrences(fault: FaultSettings, duration: float) -> int:
    repetitions = (duration - get_first_seconds(fault)) / fault.every if fault.every else 1
    return max(1, math.ceil(repetitions)) * (len(fault.nodes) or fault.count)


def _check_range(
    key: str, value: float | None, minimum: float, maximum: float, unit: str = ""
) -> None:
    if value is not None and not minimum <= value <= maximum:
        bound = f"at least {minimum:.15g}" if value < minimum else f"at most {maximum:.15g}"
        raise InvalidValueError(key, value, f"expected {bound}{unit}")


def _check_whole_blocks(key: str, size: int, block_size: int) -> None:
    if size % block_size or not 1 <= size // block_size <= MAX_FILE_BLOCKS:
        raise InvalidValueError(
            key, size, f"expected a multiple of block_size = {block_size}, of 1 to 2**40 blocks"
        )


def _check_checker(scenario: Scenario) -> None:
    checker = scenario.checker
    _check_range("checker.node_count", checker.node_count, 3, MAX_NODE_COUNT)
    _check_range("checker.shard_count", checker.shard_count, 0, MAX_SHARD_COUNT)
    _check_whole_blocks("checker.region_size", checker.region_size, scenario.block_size)
    _check_range("checker.batch_delay", checker.batch_delay, 0, 1, " s")
    _check_range("checker.max_judge_lag", checker.max_judge_lag, 0.1, MAX_SECONDS, " s")
    _check_range("checker.checkpoint_interval", checker.checkpoint_interval, 0.1, MAX_SECONDS, " s")


def _check_workload(scenario: Scenario) -> None:
    workload = scenario.workload
    _check_range("workload.client_count", workload.client_count, 1, MAX_CLIENT_COUNT)
    _check_range("workload.host_count", workload.host_count, 1, MAX_HOST_COUNT)
    if workload.host_count > workload.client_count:
        raise InvalidValueError(
            "workload.host_count",
            workload.host_count,
            f"exceeds workload.client_count = {workload.client_count}",
        )
    _check_range("workload.file_count", workload.file_count, 1, MAX_FILE_COUNT)
    _check_whole_blocks("workload.file_size", workload.file_size, scenario.block_size)
    _check_range("workload.block_writes_per_second", workload.block_writes_per_second, 0, 1e9)
    _check_range("workload.spot_checks_per_second", workload.spot_checks_per_second, 0, 1e5)
    _check_range("workload.zipf_exponent", workload.zipf_exponent, 0, 10)
    _check_range("workload.operation_timeout", workload.operation_timeout, 0.001, 3600, " s")
    max_size = min(MAX_REQUEST_SIZE, workload.file_size)
    max_blocks = min(MAX_REQUEST_BLOCKS, max_size // scenario.block_size)
    for name in ("write_blocks", "read_blocks"):
        first, last = getattr(workload, name)
        if not 1 <= first <= last <= max_blocks:
            raise InvalidValueError(
                f"workload.{name}",
                [first, last],
                f"expected an ascending range within [1, {max_blocks}]: a request must fit the "
                f"file, and have at most 64 MiB and {MAX_REQUEST_BLOCKS} blocks",
            )


def _check_phases(scenario: Scenario) -> None:
    phases, file_count = scenario.workload.phases, scenario.workload.file_count
    _check_range("the number of workload.phases", len(phases), 0, MAX_LIST_LENGTH)
    for index, phase in enumerate(phases):
        key = f"workload.phases[{index}]"
        _check_before_end(f"{key}.at", phase.at, scenario)
        if index and phase.at <= phases[index - 1].at:
            raise InvalidValueError(
                f"{key}.at", phase.at, f"is not after the previous phase at {phases[index - 1].at}"
            )
        if phase.files and not 0 <= phase.files[0] <= phase.files[1] < file_count:
            raise InvalidValueError(
                f"{key}.files",
                phase.files,
                f"expected an ascending range of file indexes within [0, {file_count - 1}]",
            )
        _check_range(f"{key}.rate_multiplier", phase.rate_multiplier, 0, 1000)


def _check_before_end(key: str, seconds: float, scenario: Scenario) -> None:
    if seconds >= scenario.duration:
        raise InvalidValueError(
            key, seconds, f"is not before the end of the load at duration = {scenario.duration:g} s"
        )


def _check_faults(scenario: Scenario, server_count: int | None) -> None:
    _check_range("the number of faults", len(scenario.faults), 0, MAX_LIST_LENGTH)
    node_counts = {
        "server": server_count,
        "checker": scenario.checker.node_count,
        "client": scenario.workload.host_count,
        "coordinator": 1,
    }
    for index, fault in enumerate(scenario.faults):
        key = f"faults[{index}]"
        _check_fault_times(key, fault, scenario)
        _check_fault_nodes(key, fault, node_counts[fault.role])
        if fault.direction != "both" and fault.action != "partition":
            raise InvalidValueError(
                f"{key}.direction", fault.direction, 'needs action = "partition"'
            )
        role = _PROCESS_ROLES.get(fault.process)
        if role and (fault.role != role or fault.action not in ("kill", "pause")):
            raise InvalidValueError(
                f"{key}.process", fault.process, f'needs role = "{role}", and "kill" or "pause"'
            )
    scheduled_count = count_scheduled_faults(scenario)
    _check_range("the number of scheduled faults", scheduled_count, 0, MAX_SCHEDULED_FAULTS)


def _check_fault_times(key: str, fault: FaultSettings, scenario: Scenario) -> None:
    if fault.at is None and fault.every is None:
        raise InvalidValueError(f"{key}.action", fault.action, "the fault needs `at` or `every`")
    _check_range(f"{key}.at", fault.at, 0, MAX_SECONDS, " s")
    _check_range(f"{key}.every", fault.every, 0.1, MAX_SECONDS, " s")
    _check_range(f"{key}.heal_window", fault.heal_window, 0, MAX_SECONDS, " s")
    if fault.phase == "load":
        name = "every" if fault.at is None else "at"
        _check_before_end(f"{key}.{name}", get_first_seconds(fault), scenario)
    if fault.duration != "forever":
        _check_range(f"{key}.duration", fault.duration, 0, MAX_SECONDS, " s")
    elif fault.role == "coordinator":
        raise InvalidValueError(
            f"{key}.duration", fault.duration, "a run cannot end without its coordinator"
        )


def _check_fault_nodes(key: str, fault: FaultSettings, node_count: int | None) -> None:
    limit = math.inf if node_count is None else node_count
    scope = "" if node_count is None else f"; the run has {node_count} {fault.role} nodes"
    if len(set(fault.nodes)) < len(fault.nodes) or not all(0 <= i < limit for i in fault.nodes):
        raise InvalidValueError(
            f"{key}.nodes", fault.nodes, f"expected distinct node indexes from 0{scope}"
        )
    if fault.nodes and fault.count not in (1, len(fault.nodes)):
        raise InvalidValueError(
            f"{key}.count", fault.count, f"conflicts with nodes = {fault.nodes}"
        )
    if not 1 <= fault.count <= limit:
        raise InvalidValueError(f"{key}.count", fault.count, f"expected 1 or more nodes{scope}")
