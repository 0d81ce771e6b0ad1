"""What the replica groups of one server share."""

from dataclasses import dataclass

from stamphunt.filestore.failure_detector import FailureDetector
from stamphunt.filestore.injector import Injector
from stamphunt.filestore.storage import Storage
from stamphunt.filestore.topology import GroupTopology
from stamphunt.runtime.context import NodeContext


@dataclass(kw_only=True)
class ServerContext:
    node: NodeContext
    topology: GroupTopology
    storage: Storage
    detector: FailureDetector
    injector: Injector
    healed_block_count: int = 0
