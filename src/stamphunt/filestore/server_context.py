"""What the replica groups of one server share."""

from dataclasses import dataclass

from stamphunt.filestore.client_load import ClientLoad
from stamphunt.filestore.failure_detector import FailureDetector
from stamphunt.filestore.injector import Injector
from stamphunt.filestore.membership import MembershipTable
from stamphunt.filestore.options import ReferenceOptions
from stamphunt.filestore.plan_store import PlanStore
from stamphunt.filestore.storage import Storage
from stamphunt.filestore.topology import GroupTopology
from stamphunt.runtime.context import NodeContext


@dataclass(frozen=True, kw_only=True)
class ServerContext:
    node: NodeContext
    options: ReferenceOptions
    topology: GroupTopology
    storage: Storage
    memberships: MembershipTable
    plans: PlanStore
    detector: FailureDetector
    client_load: ClientLoad
    injector: Injector
