"""Names the client request that observed a violation."""

from collections.abc import Sequence

from stamphunt.judge.results import Violation
from stamphunt.model.content import make_stamp, split_stamp
from stamphunt.model.findings import ClientRequest, Operation, Stamp
from stamphunt.model.run import RunSpec
from stamphunt.targets.registry import load_adapter


def create_request(
    spec: RunSpec, client_index: int, first_block: int | None, block_count: int | None
) -> ClientRequest:
    """The range is None if it is unknown."""
    host_index = client_index % spec.scenario.workload.host_count
    host = f"client host {host_index}"
    if len(spec.machine_names) > 1:
        host += f" ({spec.machine_names[spec.machine_indexes['client'][host_index]]})"
    adapter = load_adapter(spec.scenario.target.adapter)
    request = ClientRequest(host=host, mount=adapter.get_route_name(spec.scenario, client_index))
    if first_block is not None and block_count is not None:
        request.offset = first_block * spec.layout.block_size
        request.length = block_count * spec.layout.block_size
    return request


def find_request(spec: RunSpec, reader: int, operations: Sequence[Operation]) -> ClientRequest:
    """Describe the read with the operation ID `reader`."""
    writer, sequence = split_stamp(reader)
    ranges = (
        (item.first_block, item.block_count)
        for item in operations
        if (item.writer, item.sequence) == (writer, sequence)
    )
    return create_request(spec, spec.get_writer_client(writer), *next(ranges, (None, None)))


def find_contradicted_request(
    spec: RunSpec, violation: Violation, operations: Sequence[Operation]
) -> ClientRequest | None:
    """Describe the last read of the content before the write outcome that proves `violation`."""
    stamp = Stamp(*split_stamp(violation.content))
    reads = (
        item
        for item in operations
        if item.returned == stamp and item.end is not None and item.end <= violation.position
    )
    read = max(reads, key=lambda item: item.begin, default=None)
    return find_request(spec, make_stamp(read.writer, read.sequence), operations) if read else None
