"""A scripted file has waived damage, which changes before a verification or a continuation."""

from functools import partial
from operator import methodcaller

import pytest

from stamphunt.coordinator.scripted_files import ScriptedFiles
from stamphunt.judge.files.entries import ScriptOutcome
from stamphunt.model.findings import FindingKind
from stamphunt.workload.files.execution import ScriptExecution
from tests.support.simulation.whole_run.adapter import SimulatedTarget
from tests.support.simulation.whole_run.cases import DATA_SERVERS, Case, StoreBehavior
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.run import SimulatedRun
from tests.support.simulation.whole_run.store import SimulatedStore
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow

SERVER = DATA_SERVERS[0]
FIRST_OFFSET, LATER_OFFSET = 100, 1500
REPAIR_DELAY = 3.5
LONG_LENGTH = 12_000  # an answer keeps only 8 KiB of corrupt bytes


def corrupt_script_at_restart(change):
    """The restart corrupts a copy of a script that has ended. `change` names what follows."""
    run_hook, run_follow_up = SimulatedStore.run_hook, SimulatedRun._run_follow_up
    run_script, candidates = ScriptExecution.run_script, []

    async def run_and_record_script(execution):
        """A candidate has a large file, and a name that must be absent."""
        entry, layout = await run_script(execution), execution._spec.layout
        paths = [entry.script_id.get_path(layout, name) for name in execution._file_names]
        group = SimulatedTarget.store.get_script_group(paths[0])
        sizes = {
            path: group.expected.get_content(path).size for path in group.expected.list_files()
        }
        min_size = LONG_LENGTH if change.startswith("long") else 2 * LATER_OFFSET
        large_paths = [path for path, size in sizes.items() if size > min_size]
        absent_paths = [path for path in paths if path not in sizes]
        is_eligible = entry.outcome is ScriptOutcome.FINISHED and SERVER in group.copies
        if is_eligible and large_paths and absent_paths:
            candidates.append((group, large_paths[0], absent_paths[0]))
        return entry

    def corrupt_copy(server, offset, data=b"corrupt"):
        group, path, _ = candidates[0]
        write_bytes = methodcaller("write_bytes", offset, data)
        group.change_copy(server, methodcaller("change_file", path, write_bytes))

    def corrupt_all_copies(offset):
        for server in list(candidates[0][0].copies):
            corrupt_copy(server, offset)

    def run_hook_and_corrupt(store, name, server):
        run_hook(store, name, server)
        if name == "restart":
            corrupt_copy(SERVER, FIRST_OFFSET)
            if change.startswith("all_copies"):
                corrupt_all_copies(FIRST_OFFSET)
            if change.startswith("long"):
                corrupt_copy(SERVER, 0, b"x" * LONG_LENGTH)
            if change in ("repair", "repair_and_return"):
                group, *_ = candidates[0]
                store.call_later(REPAIR_DELAY, group.change_copy, SERVER, lambda _: group.expected)

    compare_copies_again = ScriptedFiles.compare_copies_again

    async def repair_and_compare_copies(files):
        """The read-back precedes this comparison, and may repair a copy."""
        if change == "late_repair_and_return" and not files._context.is_verify:
            group, *_ = candidates[0]
            group.change_copy(SERVER, lambda _: group.expected)
        await compare_copies_again(files)

    def change_and_run_follow_up(run, name):
        group, path, absent_path = candidates[0]
        match change:
            case "later_offset":
                corrupt_copy(SERVER, LATER_OFFSET)
            case "long_and_further":
                corrupt_copy(SERVER, LONG_LENGTH - 100)
            case "all_copies_and_further":
                corrupt_all_copies(LATER_OFFSET)
            case "other_copy":
                corrupt_copy(max(group.copies), FIRST_OFFSET)
            case "other_file":
                inode = group.expected.inodes[path]
                group.change_copy(SERVER, methodcaller("add_name", absent_path, inode))
            case "repair_and_return" | "late_repair_and_return":
                corrupt_copy(SERVER, FIRST_OFFSET)
        return run_follow_up(run, name)

    ScriptedFiles.compare_copies_again = repair_and_compare_copies
    ScriptExecution.run_script = run_and_record_script
    SimulatedStore.run_hook = run_hook_and_corrupt
    SimulatedRun._run_follow_up = change_and_run_follow_up


@pytest.mark.parametrize(
    ("change", "placement", "expected"),
    [
        ("none", "table", "pass"),
        ("none", "chunks", "pass"),
        ("repair", "table", "pass"),
        ("long", "table", "pass"),
        ("long_and_further", "table", "fail"),
        ("all_copies", "table", "pass"),
        ("all_copies_and_further", "table", "fail"),
        ("later_offset", "table", "fail"),
        ("other_file", "table", "fail"),
        ("other_copy", "chunks", "fail"),
        ("repair_and_return", "table", "fail"),
        ("late_repair_and_return", "table", "fail"),
    ],
)
def test_action_covers_only_the_script_damage_of_the_last_audit(change, placement, expected):
    """With "all_copies", no replicas are compared, so only the read-back sees the damage."""
    case = Case(
        0,
        StoreBehavior(placement),
        load_seconds=11.0,
        contract={"compare_replicas": False} if change.startswith("all_copies") else {},
        planned_faults=(create_fault("server", "kill", [SERVER], 0.1, 5.0),),
        waivers=tuple(
            {"kind": str(kind), "action": "kill", "reason": "known"} for kind in FindingKind
        ),
    )
    cases = [case._replace(follow_ups=(name,)) for name in ("verify", "continue")]
    for result in run_cases(cases, partial(corrupt_script_at_restart, change), 2):
        assert result.report.outcome == "pass", result.report
        assert result.report.finding_count
        (report,) = result.follow_ups.values()
        assert report.outcome == expected, result.follow_ups
