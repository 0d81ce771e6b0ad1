"""The limits on a scenario's values, and the rules between its keys."""

import math
import re

from msgspec import msgpack, structs

from stamphunt.model.fault_settings import (
    MAX_DAMAGED_BYTES,
    validate_fault_generator,
    validate_faults,
    validate_templates,
)
from stamphunt.model.roles import Role
from stamphunt.model.scenario import Scenario, Waiver
from stamphunt.model.settings import MAX_SECONDS, MIB, check_before_end, check_range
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
MAX_WAIVER_COUNT = 10_000


def validate_scenario(scenario: Scenario, server_count: int | None = None) -> None:
    """Raise ConfigurationError. Faults on servers are checked against `server_count`, if given."""
    block_size = scenario.block_size
    check_range("seed", scenario.seed, 0, math.inf)
    check_range("duration", scenario.duration, 0.001, MAX_SECONDS, " s")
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
        check_range(key, seconds, 0, MAX_SECONDS, " s")
    check_range("audit.scan_rate", scenario.audit.scan_rate, 1, math.inf)
    check_range("contract.replica_count", scenario.contract.replica_count, 1, 16)
    validate_waivers(scenario.waivers)


def validate_waivers(waivers: list[Waiver]) -> None:
    check_range("the number of waivers", len(waivers), 0, MAX_WAIVER_COUNT)
    scopes: set[bytes] = set()
    for index, waiver in enumerate(waivers):
        if not waiver.reason.strip():
            raise InvalidValueError(
                f"waivers[{index}].reason", waiver.reason, "a waiver needs a reason"
            )
        try:
            re.compile(waiver.pattern or "")
        except (re.error, OverflowError, RecursionError) as error:
            key = f"waivers[{index}].pattern"
            raise InvalidValueError(key, waiver.pattern, str(error)) from error
        check_range(f"waivers[{index}].max_count", waiver.max_count, 1, math.inf)
        if (scope := msgpack.encode(structs.replace(waiver, reason=""))) in scopes:
            raise InvalidValueError(f"waivers[{index}].kind", waiver.kind, "is already waived")
        scopes.add(scope)


def _check_whole_blocks(key: str, size: int, block_size: int) -> None:
    if size % block_size or not 1 <= size // block_size <= MAX_FILE_BLOCKS:
        raise InvalidValueError(
            key, size, f"expected a multiple of block_size = {block_size}, of 1 to 2**40 blocks"
        )


def _check_checker(scenario: Scenario) -> None:
    checker = scenario.checker
    check_range("checker.node_count", checker.node_count, 3, MAX_NODE_COUNT)
    check_range("checker.shard_count", checker.shard_count, 0, MAX_SHARD_COUNT)
    _check_whole_blocks("checker.region_size", checker.region_size, scenario.block_size)
    check_range("checker.batch_delay", checker.batch_delay, 0, 1, " s")
    check_range("checker.max_judge_lag", checker.max_judge_lag, 0.1, MAX_SECONDS, " s")
    check_range("checker.checkpoint_interval", checker.checkpoint_interval, 0.1, MAX_SECONDS, " s")


def _check_workload(scenario: Scenario) -> None:
    workload = scenario.workload
    check_range("workload.client_count", workload.client_count, 1, MAX_CLIENT_COUNT)
    check_range("workload.host_count", workload.host_count, 1, MAX_HOST_COUNT)
    if workload.host_count > workload.client_count:
        raise InvalidValueError(
            "workload.host_count",
            workload.host_count,
            f"exceeds workload.client_count = {workload.client_count}",
        )
    check_range("workload.file_count", workload.file_count, 1, MAX_FILE_COUNT)
    _check_whole_blocks("workload.file_size", workload.file_size, scenario.block_size)
    check_range("workload.block_writes_per_second", workload.block_writes_per_second, 0, 1e9)
    check_range("workload.spot_checks_per_second", workload.spot_checks_per_second or 0, 0, 1e5)
    check_range("workload.zipf_exponent", workload.zipf_exponent, 0, 10)
    check_range("workload.operation_timeout", workload.operation_timeout, 0.001, 3600, " s")
    check_range("workload.probe_fraction", workload.probe_fraction, 0, 0.5)
    check_range("workload.burst_fraction", workload.burst_fraction, 0.05, 1)
    check_range("workload.burst_period", workload.burst_period, 0.05, 60, " s")
    check_range("workload.idle_fraction", workload.idle_fraction, 0, 0.9)
    check_range("workload.idle_period", workload.idle_period, 0.05, 3600, " s")
    if workload.working_set_size:
        key, size = "workload.working_set_size", workload.working_set_size
        _check_whole_blocks(key, size, scenario.block_size)
        check_range(key, size, scenario.block_size, workload.file_size, " bytes")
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
    check_range("the number of workload.phases", len(phases), 0, MAX_LIST_LENGTH)
    for index, phase in enumerate(phases):
        key = f"workload.phases[{index}]"
        check_before_end(f"{key}.at", phase.at, scenario.duration)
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
        check_range(f"{key}.rate_multiplier", phase.rate_multiplier, 0, 1000)


def _check_faults(scenario: Scenario, server_count: int | None) -> None:
    node_counts: dict[Role, int | None] = {
        "server": server_count,
        "checker": scenario.checker.node_count,
        "client": scenario.workload.host_count,
        "coordinator": 1,
        "metadata": None,
    }
    validate_faults(scenario.faults, scenario.duration, node_counts)
    validate_templates(scenario.faults, scenario.fault_generator)
    if scenario.fault_generator is not None:
        validate_fault_generator(scenario.fault_generator, scenario.duration)
    file_blocks = scenario.workload.file_size // scenario.block_size
    for index, fault in enumerate(scenario.faults):
        max_count = min(file_blocks - fault.block, MAX_DAMAGED_BYTES // scenario.block_size)
        check_range(f"faults[{index}].file", fault.file, 0, scenario.workload.file_count - 1)
        check_range(f"faults[{index}].block", fault.block, 0, file_blocks - 1)
        check_range(f"faults[{index}].block_count", fault.block_count, 1, max_count)
