"""Which of the faults that a finding lists may have caused it."""

from collections import defaultdict
from collections.abc import Collection

from stamphunt.findings.classification import MAX_FAULTS
from stamphunt.model.content import FIRST_CLIENT_WRITER, split_stamp
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.findings import FILE_KINDS, Finding, FindingKind, Stamp
from stamphunt.model.health import ReplicaSetHealth
from stamphunt.model.run import RunSpec

_SEARCHED_FAULT_COUNT = 256


def select_faults(
    health: ReplicaSetHealth, servers: Collection[int], finding: Finding
) -> list[FaultEvent]:
    """Return the last faults of `servers` before the reply, the oldest first.

    `FaultIndex` adds the earlier ones that matter.
    """
    events = health.get_last_events(servers or None, _SEARCHED_FAULT_COUNT)
    return [event for event in events if not began_after_reply(event, finding)][-MAX_FAULTS:]


def attribute_actions(finding: Finding) -> dict[str, bool]:
    """Return the actions of the possible causes, and whether each provably reached the data."""
    causes, actions = list_possible_causes(finding), {}
    for action in sorted({event.action for event in causes}):
        events = [event for event in causes if event.action == action]
        has_healed = all(event.healed_position is not None for event in events)
        actions[action] = not (
            (has_healed and _lacks_write_time(finding)) or _may_be_unrelated(events, finding)
        )
    return actions


def is_server_cut_off(spec: RunSpec, event: FaultEvent, finding: Finding) -> bool:
    """Return False if `event` is of a link fault that only took other servers away from its own.

    A link fault has an event for every server of its sides. One that still reached all clients, the
    metadata service and all replicas of the finding's data was not cut off.
    """
    if not event.sides or not finding.replicas or event.role != "server":
        return True
    aliases = {f"server-{index}": name for index, name in enumerate(spec.server_names)}
    aliases |= {name: name for name in spec.server_names}
    sides = [{aliases.get(name) for name in side} for side in event.sides]
    lost = {name for side in sides if event.node not in side for name in side}
    return None in lost or any(item.server in lost for item in finding.replicas)


def list_possible_causes(finding: Finding) -> list[FaultEvent]:
    """Return the faults that reached the finding's data, by their time and by their servers.

    If only some replicas are wrong, faults with one action must have hit each of those servers.
    """
    events = [event for event in finding.faults if _was_in_effect(event, finding)]
    wrong = set(finding.list_wrong_servers())
    is_block_audit = finding.source == "audit" and finding.script is None
    unread_count = sum(is_block_audit and item.state == "unreachable" for item in finding.replicas)
    may_affect_all = len(wrong) + unread_count == len(finding.replicas) or (
        finding.may_be_lost and finding.kind == FindingKind.REPLICA_MISMATCH
    )
    # A refused write is applied by the servers that did not refuse it.
    if may_affect_all or finding.kind == FindingKind.REFUSED_WRITE_APPLIED:
        return events
    reached: defaultdict[str, set[str]] = defaultdict(set)
    for event in events:
        reached[event.action] |= {event.node} if event.role == "server" else wrong
    return [
        event
        for event in events
        if wrong <= reached[event.action]
        and (not wrong or event.role != "server" or event.node in wrong)
    ]


def began_after_reply(event: FaultEvent, finding: Finding) -> bool:
    """An unplanned fault is recorded late, so its begin proves nothing."""
    reply_seconds = finding.reply_seconds
    return event.planned and reply_seconds is not None and event.begin_seconds > reply_seconds


def _lacks_write_time(finding: Finding) -> bool:
    """Return whether a block with written content was reported without its operations."""
    is_written = any(item.writer >= FIRST_CLIENT_WRITER for item in finding.expected_stamps)
    has_writes = any(item.type == "write" for item in finding.operations)
    return finding.position > 0 and finding.kind not in FILE_KINDS and is_written and not has_writes


def _may_be_unrelated(causes: list[FaultEvent], finding: Finding) -> bool:
    """Return whether all `causes` may have been on other servers. A command can move any file."""
    is_local = all(event.role == "server" and event.action != "command" for event in causes)
    return is_local and len({event.node for event in causes}) <= finding.uninvolved_server_count


def _was_in_effect(event: FaultEvent, finding: Finding) -> bool:
    """A fault cannot be the cause if the data was written, or found correct, after its heal."""
    if event.skipped or began_after_reply(event, finding):
        return False
    end_seconds, verified_seconds = event.end_seconds, finding.verified_seconds
    if end_seconds is not None and verified_seconds is not None and end_seconds <= verified_seconds:
        return False
    if finding.script is not None:
        begin_seconds = finding.script_begin_seconds
        return event.heal_deadline_seconds >= (
            finding.seconds if begin_seconds is None else begin_seconds
        )
    if finding.kind in FILE_KINDS and finding.source == "read":
        position = finding.position
    else:
        position = _get_last_write_begin(finding)
    return event.healed_position is None or position <= event.healed_position


def _get_last_write_begin(finding: Finding) -> int:
    """Older content is wrong because of an acknowledged write, whatever timed out after that."""
    found = Stamp(*split_stamp(finding.content))
    writes = {
        Stamp(item.writer, item.sequence): item
        for item in finding.operations
        if item.type == "write"
    }
    expected = [writes[stamp] for stamp in finding.expected_stamps if stamp in writes]
    if finding.content >= 0 and found not in finding.expected_stamps:
        expected = [item for item in expected if item.outcome == "acknowledged"] or expected
    return max((item.begin for item in (*expected, writes.get(found)) if item), default=0)
