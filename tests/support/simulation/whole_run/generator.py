"""Draws a case from a seed alone, so that a seed names the same case after the product changes."""

import random

from tests.support.simulation.whole_run.cases import (
    DATA_SERVERS,
    GLOBAL_ACTIONS,
    HEAL_WINDOW,
    SPARE_SERVER,
    Case,
    StoreBehavior,
    StoreDefect,
    TimedFault,
)

_PAGE_DAMAGES = "flip", "flip", "zero", "zero_all", "roll_back", "roll_back", "tear", "misdirect"
_DAMAGES = {
    "blocks": (*_PAGE_DAMAGES, "truncate", "delete", "unreadable", "drop_copy"),
    "files": (*_PAGE_DAMAGES, "truncate", "extend", "delete", "delete", "resurrect", "unreadable"),
}
_DAMAGES["files"] += ("drop_copy",)
_METADATA_DAMAGES = "roll_back", "truncate", "extend", "delete", "resurrect"
_PROTOCOL_DAMAGES = "read_only", "refused_write", "ignored_fence", "wrong_errno"
_SERVER_ACTIONS = (
    *("kill", "kill", "pause", "partition", "power_loss"),
    *("fill_disk", "wipe_disk", "slow_disk", "command"),
)
_CHECKER_ACTIONS = {
    "client": ("kill", "kill", "pause", "partition", "wipe_disk"),
    "checker": ("kill", "pause", "partition", "fill_disk", "wipe_disk"),
    "coordinator": ("kill", "pause", "partition"),
}
_PROCESS_ACTIONS = "crash", "crash", "hang", "pause", "lost_reply", "io_error", "full_disk"
_OUTAGE_SECONDS = 0.3, 1.0, 1.0, 2.0, 2.0, 12.0, 40.0
_WAIVED_KINDS = (
    *("stale_read", "stale_read", "lost_write", "corrupt_block", "replica_mismatch"),
    *("missing_file", "missing_replica", "wrong_size", "torn_block", "late_heal"),
)
_WAIVER_LIMITS = {
    "source": ("read", "audit", "read_back"),
    "fault_location": ("read_path", "stored_bytes"),
    "max_count": (1, 5),
    "max_staleness": ("10ms",),
}


def draw_case(seed):
    generator = random.Random(seed)
    case = Case(
        seed,
        behavior=_draw_behavior(generator),
        load_seconds=generator.choice([3.0, 3.0, 6.0]),
        host_count=generator.choice([2, 2, 3]),
        has_files=generator.random() < 0.7,
        contract={
            "consistency": generator.choice(["regular", "linearizable"]),
            "atomic_append": generator.random() < 0.5,
            "sync_reports_loss": generator.random() < 0.5,
        },
        follow_ups=("check", "verify", *["continue"] * (generator.random() < 0.2)),
    )
    case = _add_planned_faults(generator, case)
    if generator.random() < 0.7:
        case = _add_defect(generator, case)
    return case._replace(
        timed_faults=tuple(_draw_timed_faults(generator, case)),
        waivers=tuple(_draw_waivers(generator, case)),
        behavior=case.behavior._replace(
            tokens=generator.choice([None, "constant", *["exact"] * 4])
        ),
        audit_mode=generator.choice(["auto", "incremental"]),
    )


def _draw_behavior(generator):
    placement = generator.choice(["table", "extents", "chunks"])
    has_versions, moves = generator.random() < 0.6, generator.random() < 0.5
    return StoreBehavior(
        placement=placement,
        has_versions=has_versions,
        moves=moves,
        move_seconds=generator.choice([0, HEAL_WINDOW / 3]),
        scan_moves=generator.choice([0, 0, 1, 3]) * (has_versions and moves),
        lists_only_reachable=placement != "table" and generator.random() < 0.4,
        lag_seconds=generator.choice([0, 0, 0.1, 0.8]) * HEAL_WINDOW,
        heal_seconds=generator.choice([0.05, 0.3, 0.9]) * HEAL_WINDOW,
        repairs=generator.choice([None, None, "extent", "file"]),
        has_late_writes=generator.random() < 0.6,
        idle_failure_count=generator.choice([0, 0, 0, 1, 3]),
        confirms_fences=generator.random() < 0.4,
        has_cached_reads=generator.random() < 0.7,
        cache_seconds=generator.choice([0, 0, 0.5]),
        has_all_operations=generator.random() < 0.6,
    )


def _draw_time(generator, limit):
    return round(generator.uniform(0, limit), 3)


def _draw_planned_fault(generator, case, role, action, node):
    fault = {
        "role": role,
        "action": action,
        "nodes": [node],
        "at": max(0.2, _draw_time(generator, case.load_seconds - 0.8)),
        "duration": generator.choice([0.3, 1.0, 1.0, 2.5]),
    }
    return fault | {"name": "rebalance"} if action == "command" else fault


def _add_server_fault(generator, case, action):
    node = generator.choice(DATA_SERVERS)
    fault = _draw_planned_fault(generator, case, "server", action, node)
    return case._replace(planned_faults=(*case.planned_faults, fault))


def _add_planned_faults(generator, case):
    if generator.random() < 0.1:
        case = case._replace(has_fault_generator=True, load_seconds=8.0)
    else:
        for _ in range(generator.choice([0, 1, 1, 2, 3])):
            case = _add_server_fault(generator, case, generator.choice(_SERVER_ACTIONS))
    faults = list(case.planned_faults)
    if faults and generator.random() < 0.3:
        action = generator.choice(["kill", "partition", "fill_disk", "power_loss"])
        fault = _draw_planned_fault(generator, case, "server", action, SPARE_SERVER)
        faults.append(fault | {"at": 0.1, "duration": case.load_seconds})
    if faults and generator.random() < 0.1:
        faults.append(faults[0] | {"phase": "final_audit", "at": _draw_time(generator, 0.1)})
    for role, node_count in (("client", case.host_count), ("checker", 3), ("coordinator", 1)):
        if generator.random() < (0.25 if role == "client" else 0.1):
            action, node = generator.choice(_CHECKER_ACTIONS[role]), generator.randrange(node_count)
            fault = _draw_planned_fault(generator, case, role, action, node)
            if role != "coordinator" and action == "kill" and generator.random() < 0.6:
                fault["duration"] = "forever"
            if generator.random() < 0.2:
                fault |= {"phase": "final_audit", "at": _draw_time(generator, 0.1)}
            faults.append(fault)
    return case._replace(planned_faults=tuple(faults))


def _add_defect(generator, case):
    subject = generator.choice(["blocks", "files"])
    damage = generator.choice(_DAMAGES[subject])
    scope = generator.choice(["reply", "reply", "one", "one", "one", "two", "all", "all"])
    triggers = ["write", "write", "idle", "idle", "failed_write", "read", "heal", "move"]
    triggers += ["idle"] * 4 * bool(case.behavior.repairs)  # which no recheck of a write sees
    trigger = generator.choice(triggers + ["sync"] * 2 * (subject == "files"))
    if damage in ("drop_copy", "unreadable") and scope == "reply":
        scope = "one"
    if scope == "reply":
        trigger = "read"
    if generator.random() < 0.08:
        damage, scope, trigger = generator.choice(_PROTOCOL_DAMAGES), "all", "call"
        subject = "files" if damage == "wrong_errno" else subject
    phases = ["load"] * 6
    if trigger == "read" or damage == "read_only" or (trigger, subject) == ("write", "blocks"):
        phases += ["heal_window"] * 5
    if subject == "blocks" and trigger in ("read", "write"):
        phases += ["starting", "prefill", "probes", "probes"]
    phase = generator.choice(phases + ["drain"] * 3 * (trigger == "idle"))
    is_rare_event = trigger in ("failed_write", "heal", "move", "call")
    limit = 0 if is_rare_event or phase != "load" else case.load_seconds
    defect = StoreDefect(
        *(subject, damage, scope, trigger, phase),
        delay=generator.choice([_draw_time(generator, limit)] * 3 + [max(0, limit - 0.4)]),
        count=generator.choice([1, 1, 1, 3, 20]),
        hits_neighbor=scope != "reply" and generator.random() < 0.25,
        is_reply_late=scope == "reply" and generator.random() < 0.25,
    )
    case = case._replace(defect=defect, has_files=case.has_files or subject == "files")
    return _add_trigger(generator, case)


def _add_trigger(generator, case):
    """Add what the defect needs in order to cause damage."""
    defect, behavior = case.defect, case.behavior
    # A chunk has neither the name nor the size of its file.
    is_on_chunks = (behavior.placement, defect.subject) == ("chunks", "files")
    if is_on_chunks and defect.scope in ("one", "two") and defect.damage in _METADATA_DAMAGES:
        case = case._replace(behavior=behavior._replace(placement="extents"))
    if defect.trigger == "move":
        return _add_server_fault(generator, case, "command")
    if defect.damage == "refused_write":
        return _add_server_fault(generator, case, "fill_disk")
    if defect.damage == "ignored_fence":
        behavior = behavior._replace(confirms_fences=True, has_late_writes=True)
        case = case._replace(behavior=behavior, defect=defect._replace(count=20))
    elif defect.trigger not in ("heal", "failed_write"):
        return case
    return _add_server_fault(generator, case, generator.choice(["kill", "partition"]))


def _draw_process(generator, case):
    counts = {"coordinator": 1, "metadata": 1, "journal": 3, "judge": 3}
    counts |= {"scanner": len(DATA_SERVERS)}
    counts |= dict.fromkeys(["relay", "client", "bulk", "files"], case.host_count)
    kind = generator.choice(list(counts))
    return f"{kind}-{generator.randrange(counts[kind])}"


def _draw_timed_faults(generator, case):
    limits = {"prefill": 0.05, "load": case.load_seconds, "drain": 0.3, "probes": 0.05}
    limits |= {"heal_window": 2 * HEAL_WINDOW, "final_audit": generator.choice([0.1, 2.0])}
    anchors = [*limits, "load", "heal_window", "final_audit", *["damage"] * 2 * bool(case.defect)]
    for _ in range(generator.choice([0, 0, 0, 1, 1, 2, 4])):
        anchor, seconds = generator.choice(anchors), generator.choice(_OUTAGE_SECONDS)
        delay = _draw_time(generator, limits.get(anchor, 0.02))
        action = generator.choice(generator.choice([GLOBAL_ACTIONS, _PROCESS_ACTIONS]))
        seconds = min(seconds, 1.5) if action == "stall" else seconds
        yield TimedFault(anchor, delay, action, _draw_process(generator, case), seconds)
    if case.behavior.repairs and generator.random() < 0.4:  # clients could overtake the scanners
        action = generator.choice(["reader_outage", "reader_outage", "hang", "placement_outage"])
        process = f"scanner-{generator.choice(DATA_SERVERS)}"
        yield TimedFault("heal_window", _draw_time(generator, HEAL_WINDOW), action, process, 3.0)
    if generator.random() < 0.1:  # every process of a kind dies while results cannot be journaled
        anchor = "damage" if case.defect else "drain"
        yield TimedFault(anchor, 0.0, "journal_outage", seconds=2.0)
        kind = generator.choice(["relay", "client", "files", "files", "bulk"])
        for host in range(case.host_count):
            yield TimedFault(anchor, 0.5, "hang", f"{kind}-{host}", 0.0)


def _draw_waivers(generator, case):
    if generator.random() < 0.65:
        return
    actions = [fault["action"] for fault in case.planned_faults if fault["role"] == "server"]
    limits = {"action": generator.choice(actions[-1:] + actions + ["fill_disk"])}
    limits = generator.choice([limits, {}]) | {
        key: generator.choice(values)
        for key, values in _WAIVER_LIMITS.items()
        if generator.random() < 0.15
    }
    for kind in dict.fromkeys(generator.choices(_WAIVED_KINDS, k=12 if limits else 2)):
        waiver = {"kind": kind, "reason": "drawn"} | limits
        if kind != "stale_read":
            waiver.pop("max_staleness", None)
        yield waiver
