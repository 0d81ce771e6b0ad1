"""Asks the store where the extents of a script's files are."""

from stamphunt.judge.files.final_state import list_read_queries
from stamphunt.judge.files.generator import generate_script
from stamphunt.judge.files.identity import ScriptId
from stamphunt.judge.files.protocol import NamedLocations
from stamphunt.targets.extents import ExtentTarget
from stamphunt.targets.protocol import Target


async def locate_script(target: Target, script_id: ScriptId) -> NamedLocations:
    """Locate each extent that the audit reads. Raises OSError and MetadataUnavailableError."""
    layout = target.context.spec.layout
    script = generate_script(layout.run_id, script_id)
    names = {script_id.get_path(layout, name): name for name in script.list_names()}

    def select_indexes(path: str, size: int) -> list[int]:
        indexes = {
            index
            for read in list_read_queries(script, names[path])
            for index in range(read.offset // size, (read.offset + read.length - 1) // size + 1)
        }
        return sorted(indexes - {0})

    if isinstance(target, ExtentTarget):
        files = await target.locate_files(list(names), select_indexes)
        return [(names[path], item) for path, items in files.items() for item in items]
    return [(names[path], item) for path in names if (item := await target.locate_file(path))]
