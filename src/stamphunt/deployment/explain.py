"""`stamphunt explain`: asks the judges of a running run, or else reads the saved history."""

from pathlib import Path

from stamphunt.archive.saved import explain_saved_block, resolve_address
from stamphunt.deployment.queries import locate_live_run, query_run
from stamphunt.journal.client import JournalClient
from stamphunt.judge.client import HistoryClient
from stamphunt.model.explanation import BlockExplanation
from stamphunt.runtime.run_directory import read_spec


def explain_block(location: Path, file: str, block: int) -> BlockExplanation:
    run = locate_live_run(location)
    if run is None:
        return explain_saved_block(
            location, resolve_address(read_spec(location).layout, file, block)
        )
    address = resolve_address(run.spec.layout, file, block)
    return query_run(
        run, lambda context: HistoryClient(context, JournalClient(context)).explain_block(address)
    )
