"""Where the replicas should be, and the commands that change this. No function does I/O."""

from collections import Counter
from collections.abc import Sequence
from random import Random

from msgspec import Struct, structs

from stamphunt.filestore.membership import Membership, ReplicaMove
from stamphunt.filestore.topology import REPLICA_COUNT


class PlacementPlan(Struct, frozen=True):
    number: int  # grows with each command
    groups: list[list[int]]  # by group index: the servers that should hold its replicas


def advance_move(
    membership: Membership, plan_number: int, planned: list[int], disk_ids: dict[int, int]
) -> Membership | None:
    """Return a serving group's next step towards the servers `planned`, if one is due.

    `disk_ids` has the replicas that are identical to the primary, by server index.
    """
    servers, move = membership.servers, membership.move
    if plan_number < membership.plan_number:
        return None
    if move is None:
        sources = [server for server in servers if server not in planned]
        if not sources:
            return None
        source = min(sources, key=lambda server: server in membership.in_sync)
        move = ReplicaMove(source, next(server for server in planned if server not in servers))
        return structs.replace(membership, move=move, plan_number=plan_number)
    if move.source in planned or move.destination not in planned:
        return structs.replace(membership, move=None, plan_number=plan_number)
    servers = [move.destination if server == move.source else server for server in servers]
    if not all(server in disk_ids for server in servers):
        return None
    return structs.replace(
        membership,
        servers=servers,
        in_sync={server: disk_ids[server] for server in servers},
        move=None,
        move_count=membership.move_count + 1,
    )


class PlacementPlanner:
    """Applies one command to a plan. A spare is a server that holds no replica."""

    def __init__(self, plan: PlacementPlan, machine_indexes: Sequence[int], seed: int) -> None:
        self._plan = plan
        self._groups = [servers.copy() for servers in plan.groups]
        self._machine_indexes = machine_indexes
        self._random = Random(f"{seed}/{plan.number}")
        self._replica_counts = Counter(server for servers in plan.groups for server in servers)

    def apply_command(self, name: str, server: int) -> PlacementPlan | None:
        """Return the next plan, or None if the command moves nothing."""
        {
            "add_server": self._add_server,
            "remove_server": self._remove_server,
            "replace_server": self._replace_server,
            "rebalance": self._rebalance_server,
        }[name](server)
        if list(map(set, self._groups)) == list(map(set, self._plan.groups)):
            return None
        return PlacementPlan(self._plan.number + 1, self._groups)

    def _add_server(self, server: int) -> None:
        """A spare takes replicas from the fullest servers: `server`, if that is a spare."""
        if spares := self._list_spares():
            self._fill_server(server if server in spares else spares[0], self._groups)

    def _fill_server(self, added: int, groups: list[list[int]]) -> None:
        while moves := [
            (group, source, added)
            for group in groups
            for source in group
            if added not in group and self._replica_counts[source] > self._replica_counts[added] + 1
        ]:
            self._apply_best_move(moves)

    def _remove_server(self, server: int) -> None:
        others = [other for other in +self._replica_counts if other != server]
        if len(others) >= REPLICA_COUNT:
            for group in self._list_groups(server):
                self._apply_best_move([(group, server, s) for s in others if s not in group])

    def _replace_server(self, server: int) -> None:
        if spares := self._list_spares():
            machines = self._machine_indexes
            spare = min(spares, key=lambda spare: machines[spare] != machines[server])
            for group in self._list_groups(server):
                self._apply_best_move([(group, server, spare)])

    def _rebalance_server(self, server: int) -> None:
        """`server` passes its replicas to the emptiest servers, and takes some of the fullest."""
        if former_groups := self._list_groups(server):
            self._remove_server(server)
            if not self._replica_counts[server]:
                left = self._random.choice(former_groups)
                self._fill_server(server, [group for group in self._groups if group is not left])

    def _list_spares(self) -> list[int]:
        return [s for s in range(len(self._machine_indexes)) if not self._replica_counts[s]]

    def _list_groups(self, server: int) -> list[list[int]]:
        return [group for group in self._groups if server in group]

    def _apply_best_move(self, moves: list[tuple[list[int], int, int]]) -> None:
        """Of (group, source, destination), prefer distinct machines, and then an even load."""
        counts, machines = self._replica_counts, self._machine_indexes

        def rate_move(move: tuple[list[int], int, int]) -> tuple[int, int, float]:
            group, source, destination = move
            used = {machines[destination if server == source else server] for server in group}
            return len(used), counts[source] - counts[destination], self._random.random()

        group, source, destination = max(moves, key=rate_move)
        group[group.index(source)] = destination
        counts[source] -= 1
        counts[destination] += 1
