"""What the rule's open obligations say about each server, for the release of further faults."""

from collections import defaultdict

from msgspec import Struct

from stamphunt.judge.heal.checker import HealChecker
from stamphunt.judge.heal.records import NO_SERVER


class HealBacklog(Struct, frozen=True):
    """Times are reference times."""

    checked_at: int = 0  # every sampled write before it has matched, or is in `pending_times`
    pending_times: dict[int, int] = {}  # by server: of the oldest change that it may lack
    # A difference on them waits for a heal window without faults. NO_SERVER stands for all.
    suspect_servers: list[int] = []


def compute_backlog(checker: HealChecker) -> HealBacklog:
    state, window = checker.state, checker.window
    now = max((last for _, last in state.faults.epochs.values()), default=0)
    checked_at = int(checker.get_unread_writes()["position"].min(initial=now))
    pending = defaultdict[int, list[int]](list)  # times by server
    suspects = set[int]()
    for heal in state.fault_heals.values():
        if heal.sampled_at is None and not heal.is_superseded(state.faults):
            for server in heal.servers:
                pending[server].append(heal.fault.begin.earliest.time)
    for block in state.open_blocks.values():
        if block.location is None:
            checked_at = min(checked_at, block.start)
            continue
        servers = block.list_pending_servers()
        if NO_SERVER in servers:  # any server in a heal may have lost that copy
            others = {*block.servers, *checker.list_healing_servers()} - {*block.location.servers}
            servers = [*servers, *others]
        for server in servers:
            pending[server].append(block.start)
        for server, suspect in block.suspects.items():
            is_old = suspect.since < now - window
            if server == NO_SERVER:
                if is_old and block.compute_deadline(state.faults, window, now).remaining <= 0:
                    suspects.add(NO_SERVER)
            elif suspect.read_count > 1 and (is_old or suspect.is_invalid):
                suspects.update(block.location.servers)
    pending_times = {server: min(times) for server, times in pending.items() if server != NO_SERVER}
    return HealBacklog(checked_at, pending_times, sorted(suspects))
