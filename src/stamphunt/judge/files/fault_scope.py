"""Which faults concern a script: those of its clients, its servers and the metadata service."""

import math
from bisect import bisect_left
from collections.abc import Callable, Collection, Iterable
from itertools import pairwise

from msgspec import structs

from stamphunt.judge.files.entries import FaultSpans, NodeSpans, ScriptEntry, SyncWindow, TimeSpan
from stamphunt.model.fault_event import CHECKER_PROCESS_DETAIL, FaultEvent
from stamphunt.model.placement import ExtentState
from stamphunt.model.run import RunSpec
from stamphunt.model.scripted_files import FileLocation
from stamphunt.model.stalls import StallCounter, extend_deadline

MAX_SPAN_COUNT = 2_000_000  # 38 MB in one journal append; 72 hours on 400 servers have fewer

_INSTANT_ACTIONS = ("kill", "power_loss", "wipe_disk")  # they lose data only when they begin
# A process may have died at any time during these.
_CRASH_ACTIONS = ("crash", "unreachable", "metadata_outage", "external", "syscall_fault")
_CONTACT_ACTIONS = ("unreachable", "metadata_outage")
_HOOK_MARGIN_SECONDS = 1.0  # a hook may return before its fault takes effect
_NO_SPANS = NodeSpans()


def compute_fault_spans(
    spec: RunSpec,
    iterate_events: Callable[[], Iterable[FaultEvent]],
    unnoticed_seconds: float,
    stalls: Collection[StallCounter] = (),
) -> FaultSpans:
    """An unplanned fault may have begun `unnoticed_seconds` before it was recorded.

    `stalls` extend every heal window.
    """
    spans = FaultSpans(
        spec.continuation_index,
        host_count=spec.scenario.workload.host_count,
        copy_count=min(spec.contract.replica_count, len(spec.server_names)),
    )
    shared = NodeSpans(crashes=spans.losses, outages=spans.outages)
    stopped: list[TimeSpan] = []  # the run clock, so that the hosts' bounds of it may be ahead
    for event in (e for e in iterate_events() if e.role == "coordinator" and not e.skipped):
        # The clock resumed at `span.begin` or later, so the times up to that one are exact.
        span = _get_span(event, 0.0)
        begin = math.nextafter(span.begin, math.inf)
        add_span(stopped, TimeSpan(begin, span.end + unnoticed_seconds))
        if event.may_hide_outage:
            # Another machine's outage has no event if it began around this one, and ended first.
            unobserved = TimeSpan(span.begin - unnoticed_seconds, span.begin + unnoticed_seconds)
            add_span(shared.outages, unobserved)
    faults = ((e, index) for e in iterate_events() if not e.skipped for index in e.node_indexes)
    for number, (event, index) in enumerate(faults, 1):
        if number % (MAX_SPAN_COUNT // 4) == 0:  # an event adds up to four spans
            spans = limit_spans(spans, MAX_SPAN_COUNT)
            shared = NodeSpans(crashes=spans.losses, outages=spans.outages)
        if event.role == "metadata":
            node = shared
        elif event.role in ("server", "client") and event.detail != CHECKER_PROCESS_DETAIL:
            nodes = spans.servers if event.role == "server" else spans.hosts
            node = nodes.setdefault(index, NodeSpans())
        else:
            continue
        span = crash = _get_span(event, unnoticed_seconds)
        if event.action in _INSTANT_ACTIONS and event.applied_seconds is not None:
            end = min(span.end, event.applied_seconds + _HOOK_MARGIN_SECONDS)
            crash = TimeSpan(span.begin, end)
        if event.action in _INSTANT_ACTIONS + _CRASH_ACTIONS:
            margin = unnoticed_seconds * overlaps_any(crash, stopped)
            add_span(node.crashes, TimeSpan(crash.begin, crash.end + margin))
        span = TimeSpan(span.begin, span.end + unnoticed_seconds * overlaps_any(span, stopped))
        if event.action == "command":  # it may move any file, and takes no server away
            node = shared
        else:
            add_span(node.slowdowns if event.action == "slow_disk" else node.faults, span)
        if event.action in _CONTACT_ACTIONS:
            add_span(node.contact_gaps, span)
        deadline = extend_deadline(stalls, span.end, event.heal_window_seconds)
        add_span(node.outages, TimeSpan(span.begin, deadline))
    return limit_spans(spans, MAX_SPAN_COUNT)


def limit_spans(spans: FaultSpans, max_count: int) -> FaultSpans:
    """Return about `max_count` spans at most, by closing the shortest gaps within each list."""
    nodes = [*spans.hosts.values(), *spans.servers.values()]
    count = sum(len(items) for node in nodes for items in structs.astuple(node))
    if (count := count + len(spans.losses) + len(spans.outages)) <= max_count:
        return spans

    def close_gaps(items: list[TimeSpan]) -> list[TimeSpan]:
        by_gap = sorted(range(1, len(items)), key=lambda i: items[i - 1].end - items[i].begin)
        bounds = sorted({0, *by_gap[: (len(items) - 1) * max_count // count], len(items)})
        return [TimeSpan(items[start].begin, items[end - 1].end) for start, end in pairwise(bounds)]

    hosts, servers = (
        {index: NodeSpans(*map(close_gaps, structs.astuple(node))) for index, node in group.items()}
        for group in (spans.hosts, spans.servers)
    )
    losses, outages = close_gaps(spans.losses), close_gaps(spans.outages)
    return structs.replace(spans, losses=losses, outages=outages, hosts=hosts, servers=servers)


def select_holders(faults: FaultSpans, entry: ScriptEntry, servers: Collection[int]) -> FaultSpans:
    """Keep the faults of `servers`, and of the servers that held the files at an earlier sync."""
    holders = set(servers).union(*(item for w in entry.sync_windows for item in w.replica_sets))
    return structs.replace(faults, servers={i: faults.servers.get(i, _NO_SPANS) for i in holders})


def may_lose_steps(faults: FaultSpans, entry: ScriptEntry, window: SyncWindow) -> bool:
    """Return whether a crash in `window` hit the writer, the metadata service, or all holders.

    A server that has been in a fault since the script began may not hold the file.
    """
    host = faults.hosts.get(entry.client_index % faults.host_count, _NO_SPANS)
    if overlaps_any(window.span, faults.losses) or overlaps_any(window.span, host.crashes):
        return True
    servers = faults.servers.items()
    crashed = {index for index, node in servers if overlaps_any(window.span, node.crashes)}
    if not crashed:
        return False
    span = TimeSpan(min(entry.begin_seconds, window.span.begin), window.span.end)
    absent = crashed | {index for index, node in servers if overlaps_any(span, node.faults)}
    if not window.replica_sets:
        return len(absent) >= faults.copy_count
    return any(absent.issuperset(item) and crashed & set(item) for item in window.replica_sets)


def list_replica_sets(
    locations: Collection[FileLocation], copy_count: int
) -> tuple[tuple[int, ...], ...]:
    """Return none if an extent lacks copies, because the store does not say who had them."""
    if any(lacks_copies(item, copy_count) for item in locations):
        return ()
    return tuple(sorted({item.servers for item in locations if item.servers}))


def lacks_copies(location: FileLocation, copy_count: int) -> bool:
    return 0 < len(set(location.servers)) < copy_count or location.state == ExtentState.LOST


def has_outage(
    faults: FaultSpans, span: TimeSpan, clients: Iterable[int], servers: Collection[int] | None
) -> bool:
    """Return whether a fault or its heal window overlaps `span`. No `servers` means any."""
    nodes = [faults.hosts.get(index % faults.host_count, _NO_SPANS) for index in clients]
    nodes += [faults.servers.get(index, _NO_SPANS) for index in servers or faults.servers]
    return any(overlaps_any(span, item) for item in [faults.outages, *(n.outages for n in nodes)])


def may_invalidate_open_files(
    faults: FaultSpans, span: TimeSpan, opened_seconds: float, client_index: int
) -> bool:
    """Return whether a fault can reach files that were open from `opened_seconds` through `span`.

    A server's fault cannot if it had ended before the open and before all unsynced steps. Other
    faults count with their heal windows: a mount may open a file before it learns that its session
    has expired, and a command may still be moving the file.
    """
    if has_outage(structs.replace(faults, servers={}), span, [client_index], None):
        return True
    period = TimeSpan(min(opened_seconds, span.begin) - _HOOK_MARGIN_SECONDS, span.end)
    nodes = faults.servers.values()
    return any(overlaps_any(period, item) for n in nodes for item in (n.faults, n.slowdowns))


def has_unavailable_set(
    faults: FaultSpans, span: TimeSpan, replica_sets: Iterable[Collection[int]]
) -> bool:
    """Return whether all servers of one of the complete `replica_sets` had a proven fault."""
    period = TimeSpan(span.begin - _HOOK_MARGIN_SECONDS, span.end)
    servers = {
        index
        for index, node in faults.servers.items()
        if overlaps_any(period, node.faults) and not overlaps_any(period, node.contact_gaps)
    }
    return len(servers) >= faults.copy_count and any(
        len(item) >= faults.copy_count and servers.issuperset(item) for item in replica_sets
    )


def has_crash(faults: FaultSpans, span: TimeSpan, client_index: int) -> bool:
    """Return whether a crash in `span` hit the client's host, the metadata service or a server."""
    nodes = [
        faults.hosts.get(client_index % faults.host_count, _NO_SPANS),
        *faults.servers.values(),
    ]
    return any(overlaps_any(span, item) for item in [faults.losses, *(n.crashes for n in nodes)])


def overlaps_any(span: TimeSpan, merged: list[TimeSpan]) -> bool:
    index = bisect_left(merged, span.begin, key=lambda item: item.end)
    return index < len(merged) and merged[index].begin <= span.end


def _get_span(event: FaultEvent, unnoticed_seconds: float) -> TimeSpan:
    begin = event.begin_seconds - (0.0 if event.planned else unnoticed_seconds)
    return TimeSpan(begin, math.inf if event.end_seconds is None else event.end_seconds)


def add_span(merged: list[TimeSpan], span: TimeSpan) -> None:
    index = bisect_left(merged, span.begin, key=lambda item: item.end)
    while index < len(merged) and merged[index].begin <= span.end:
        other = merged.pop(index)
        span = TimeSpan(min(span.begin, other.begin), max(span.end, other.end))
    merged.insert(index, span)
