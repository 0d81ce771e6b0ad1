"""A machine's view of the coordinator's term: whose requests it accepts, and whom it calls.

Terms grow with each start of a cluster's coordinator. A local run has none: its agent starts a
coordinator only after the previous one has exited.
"""

import asyncio
from pathlib import Path

from stamphunt.metadata.version_file import VersionFile
from stamphunt.model.output_files import TERM_FILE
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.run import COORDINATOR, RunSpec
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.method import Method, Request, Response, RpcError


def count_candidates(spec: RunSpec) -> int:
    """Candidate 0 is beside the output directory, and candidate N is on history node N - 1."""
    return 1 + spec.get_node_count("checker") * (len(spec.machine_names) > 1)


def get_holder_index(spec: RunSpec, term: int) -> int:
    return term % count_candidates(spec)


def get_holder_name(spec: RunSpec, term: int) -> str:
    return ProcessKind.COORDINATOR.get_name(get_holder_index(spec, term))


def get_candidate_machine(spec: RunSpec, candidate_index: int) -> int:
    return spec.machine_indexes["checker"][candidate_index - 1] if candidate_index else 0


def compute_next_term(spec: RunSpec, term: int, candidate_index: int) -> int:
    return term - get_holder_index(spec, term) + count_candidates(spec) + candidate_index


class TermGate:
    """Only the agent records terms. The other processes of its machine read its file."""

    def __init__(self, machine_directory: Path, is_agent: bool) -> None:
        self._file = VersionFile(machine_directory / TERM_FILE)
        self._is_agent = is_agent
        self._term = 0

    def admit_term(self, term: int) -> bool:
        """Return False if a later term has been seen."""
        recorded_term = self._file.read_version()
        self._term = max(self._term, recorded_term, term)
        if self._is_agent and self._term > recorded_term:
            self._file.record_version(self._term)
            asyncio.get_running_loop().run_in_executor(None, self._file.sync_version, 1)
        return term == self._term


async def call_coordinator(
    context: NodeContext, method: Method[Request, Response], request: Request, timeout: float | None
) -> Response:
    """Call the holder of the machine's highest term. Raises RpcError if that term has ended."""
    if count_candidates(context.spec) == 1:
        return await context.network.call(COORDINATOR, method, request, timeout)
    term_file = VersionFile(context.machine_directory / TERM_FILE)
    name = get_holder_name(context.spec, term := term_file.read_version())
    response = await context.network.call(name, method, request, timeout)
    if term_file.read_version() != term:
        raise RpcError(f"{method.name} at {name}: {term=} ended before the reply")
    return response
