"""What the rule's open obligations say about each server, for the release of further faults."""

from collections import defaultdict

from msgspec import Struct

from stamphunt.judge.heal.index import CopyGroup, ObligationIndex
from stamphunt.judge.heal.records import NO_SERVER


class HealBacklog(Struct, frozen=True):
    """Times are reference times."""

    checked_at: int = 0  # every sampled write before it has matched, or is in `pending_times`
    pending_times: dict[int, int] = {}  # by server: of the oldest change that it may lack
    # A difference on them waits for a heal window without faults. NO_SERVER stands for all.
    suspect_servers: list[int] = []


def compute_backlog(index: ObligationIndex) -> HealBacklog:
    index.apply_changes()
    checker = index.checker
    state, window = checker.state, checker.window
    now = max((last for _, last in state.faults.epochs.values()), default=0)
    checked_at = int(checker.get_unread_writes()["position"].min(initial=now))
    checked_at = min([checked_at, *index.get_oldest_times(CopyGroup.UNLOCATED).values()])
    pending = defaultdict[int, list[int]](list)  # times by server
    for heal in state.fault_heals.values():
        if heal.sampled_at is None and not heal.is_superseded(state.faults):
            for server in heal.servers:
                pending[server].append(heal.fault.begin.earliest.time)
    for group in CopyGroup.INVALID, CopyGroup.PENDING, CopyGroup.FORMER:
        for server, time in index.get_oldest_times(group).items():
            pending[server].append(time)
    times = index.get_oldest_times(CopyGroup.CONFIRMED).items()
    suspects = {server for server, time in times if time < max(now - window, 1)}
    healing_servers = {*checker.list_healing_servers()}  # any of them may have lost a missing copy
    for address in index.iterate_addresses(CopyGroup.PENDING, NO_SERVER):
        block = state.open_blocks[address]
        assert block.location is not None
        for server in healing_servers.difference(block.location.servers):
            pending[server].append(block.start)
        healing_servers.intersection_update(block.location.servers)
        is_old = NO_SERVER not in suspects and block.suspects[NO_SERVER].since < now - window
        if is_old and block.compute_deadline(state.faults, window, now).remaining <= 0:
            suspects.add(NO_SERVER)
    pending_times = {server: min(times) for server, times in pending.items() if server != NO_SERVER}
    return HealBacklog(checked_at, pending_times, sorted(suspects))
