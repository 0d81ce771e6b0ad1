"""How the request budget of a scenario is divided."""

from dataclasses import dataclass

from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import WorkloadSettings

# Of the aimed reads. A read before an overwrite is the last chance to see the previous content,
# whatever damaged it. See journal/aimed-reads.md.
_READ_BEFORE_WRITE_SHARE = 0.85
_MIN_OVERWRITTEN_SHARE = 0.02


@dataclass(frozen=True)
class RequestMix:
    """An arrival is a write, with or without a read before it, a hinted read or a random read."""

    write_probability: float
    hint_probability: float
    read_before_write_fraction: float  # of the writes: those to the most frequent addresses
    arrivals_per_second: float  # of all clients; 0 is unthrottled


def get_spot_check_rate(spec: RunSpec) -> float:
    """Return the checks per second of one host after its writes."""
    return spec.scenario.workload.spot_checks_per_second if spec.contract.replica_count > 1 else 0


def compute_lookahead_rate(spec: RunSpec) -> float:
    """Return the checks per second of one client before its writes.

    They preserve damage at rest, which is lost only on the share of blocks that a run overwrites.
    """
    workload, layout = spec.scenario.workload, spec.layout
    block_write_count = workload.block_writes_per_second * spec.scenario.duration
    if block_write_count < _MIN_OVERWRITTEN_SHARE * layout.file_count * layout.file_blocks:
        return 0.0
    return get_spot_check_rate(spec) * workload.host_count / workload.client_count


def compute_mix(workload: WorkloadSettings) -> RequestMix:
    """Without writes, `block_writes_per_second` sets the rate of block reads."""
    writes = 1 - workload.read_fraction
    aimed_reads = workload.read_fraction * workload.aimed_read_fraction if writes else 0.0
    reads_before_writes = min(writes, _READ_BEFORE_WRITE_SHARE * aimed_reads)
    arrivals = 1 - reads_before_writes
    if writes:
        blocks_per_arrival = writes / arrivals * sum(workload.write_blocks) / 2
    else:
        blocks_per_arrival = sum(workload.read_blocks) / 2
    return RequestMix(
        write_probability=writes / arrivals,
        hint_probability=(aimed_reads - reads_before_writes) / arrivals,
        read_before_write_fraction=reads_before_writes / writes if writes else 0.0,
        arrivals_per_second=workload.block_writes_per_second / blocks_per_arrival,
    )
