"""What a process of a run is given."""

from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar, cast

from stamphunt.metadata.store import MetadataStore
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.run import RunSpec
from stamphunt.runtime.disk import Disk
from stamphunt.runtime.metrics import Metrics
from stamphunt.transport.network import Network

T = TypeVar("T")


@dataclass(kw_only=True)
class NodeContext:
    """A process's entry point is `async def run_x(context)`, and runs until it is killed.

    The network starts to listen at the entry point's first suspension, so register handlers before
    the first `await`. Peers and the metadata store may be down at any time, also at the start. An
    exception that escapes the entry point ends the process, and the agent restarts it.
    """

    spec: RunSpec
    name: str  # such as "journal-2"
    index: int  # the number in the name
    network: Network
    metadata: MetadataStore  # private to the run; each package uses its own key prefix
    disk: Disk  # the node's data directory, shared by its processes and subject to faults
    machine_directory: Path  # the machine's directory that faults never touch
    is_verify: bool = False  # the run only audits again, so the store must not change its data
    metrics: Metrics = field(default_factory=Metrics)
    _singletons: dict[object, object] = field(default_factory=dict, init=False, repr=False)

    @property
    def stops_at_finding(self) -> bool:
        """Whether an unwaived finding skips the remaining checks."""
        return (self.spec.stop_on_fail or self.is_verify) and not self.spec.probe_on_fail

    def get_singleton(self, create: Callable[["NodeContext"], T]) -> T:
        """Return the result of this process's only call of `create`."""
        if create not in self._singletons:
            self._singletons[create] = create(self)
        return cast(T, self._singletons[create])


def start_listening(context: NodeContext) -> None:
    endpoint = context.spec.endpoints[context.name]
    try:
        context.network.listen(context.name)
        context.metrics.start_server(endpoint, context.network.credentials)
    except OSError as error:
        raise ConfigurationError(
            f"{context.name} cannot listen on {endpoint.host}, "
            f"ports {endpoint.port} and {endpoint.port + 1}: {error.strerror}"
        ) from error
