"""Saves a history from the test's own process, as the history nodes of a run do."""

from stamphunt.archive.saved_shard import SavedShard, stage_shard
from stamphunt.archive.shard_writer import write_shard


async def save_history(context, history, journal, directory):
    """Return False if any record is lost."""
    results = []
    for shard, position in enumerate(await history.take_generation()):
        with stage_shard(SavedShard(directory, shard), context.name) as staged:
            results.append(
                await write_shard(history, journal, staged, position + 1, lambda _: None)
            )
    return all(results)
