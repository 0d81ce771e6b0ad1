"""Recognizes the findings of the MooseFS defects that `examples/moosefs/*.py` confirm."""

from stamphunt.judge.files.generator import generate_script
from stamphunt.judge.files.identity import (
    GENERATOR_VERSION,
    ScriptId,
    make_operation_mask,
    parse_script_path,
)
from stamphunt.judge.files.script import TRUNCATE_STEPS, ZERO_STEP

OPERATIONS = ["append", "write", "truncate", "rename", "replace", "unlink", "directory"]
_OPERATION_MASK = make_operation_mask(OPERATIONS)


def is_confirmed_defect(run_id, finding):
    """Each defect is in a mount's cache, so a finding on stored data never matches."""
    if finding["source"] == "audit" or any(
        replica["state"] in ("wrong", "minority", "missing") for replica in finding["replicas"]
    ):
        return False
    if not (path := parse_script_path(finding["file"])):
        return (finding["kind"], finding["source"]) == ("stale_read", "read")  # stale_read.py
    script_id = ScriptId(path.writer, path.number, _OPERATION_MASK, GENERATOR_VERSION)
    script = generate_script(int(run_id, 16), script_id)
    return (
        _is_stale_size(script, finding)
        or _is_stale_size_of_reader(script, path.name, finding)
        or _is_truncated_data(script_id, script, path.name, finding)
    )


def _is_stale_size_of_reader(script, name, finding):
    """truncated_size.py: a read just after a sync ends exactly at an earlier size of the file."""
    if finding["kind"] != "wrong_size" or not finding["summary"].startswith("A read"):
        return False
    offset, length = finding["request"]["offset"], finding["request"]["length"]
    states = script.states[: finding["script"]["synced_step"]]
    inodes = {state.find_inode(name) for state in script.states} - {None}
    sizes = {state.get_image(inode).size for state in states for inode in inodes}
    byte_counts = {min(max(0, size - offset), length) for size in sizes}
    return any(f"got {count:,} bytes" in finding["summary"] for count in byte_counts)


def _is_stale_size(script, finding):
    """stale_size.py: the writer's own read ends exactly at an earlier size of the file."""
    if finding["kind"] != "wrong_size" or not finding["summary"].startswith("The writer's own"):
        return False
    read_number = finding["script"]["synced_step"] + 1
    read = script.get_step(read_number)
    inode = script.find_step_inode(read_number)
    sizes = {state.get_image(inode).size for state in script.states[:read_number]}
    byte_counts = {min(max(0, size - read.offset), read.length) for size in sizes}
    return any(f"got {count:,} bytes" in finding["summary"] for count in byte_counts)


def _is_synced_hole(script, name, finding, truncated_inode):
    """The `expected_stamps` of a slow read may be those of a later state, without the hole."""
    state, offset = script.states[finding["script"]["synced_step"]], finding["script"]["offset"]
    inode = state.find_inode(name)
    runs = state.get_image(truncated_inode).slice_runs(offset, offset + 1)
    return inode == truncated_inode and any(run.step_number == ZERO_STEP for run in runs)


def _is_truncated_data(script_id, script, name, finding):
    """truncated_data.py: a hole reads as the bytes from before a truncation to size 0."""
    kind = "lost_write" if finding["source"] == "read_back" else "stale_read"
    if finding["kind"] != kind or not finding["summary"].startswith("A read"):
        return False
    sequences = [
        run["sequence"]
        for run in finding["found_stamps"]
        if run["state"] == "valid" and run["writer"] == script_id.get_stamp(1).writer
    ]
    is_hole_expected = any(not stamp["sequence"] for stamp in finding["expected_stamps"])
    return (
        bool(sequences)
        and script_id.get_stamp(1).sequence <= sequences[0]
        and any(
            step.kind in TRUNCATE_STEPS
            and not step.size
            and (
                is_hole_expected
                or _is_synced_hole(script, name, finding, script.find_step_inode(number))
            )
            and sequences[0] < script_id.get_stamp(number).sequence
            for number, step in enumerate(script.steps[: finding["script"]["synced_step"]], 1)
        )
    )
