"""The key of the metadata store that has the records of `stamphunt update`."""

from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model.scenario_update import ScenarioUpdate
from stamphunt.runtime.context import NodeContext


def open_stored_updates(context: NodeContext) -> StoredValue[list[ScenarioUpdate]]:
    """A run that continues an earlier one has a scenario of its own."""
    key = f"updates/{context.spec.continuation_index}"
    return StoredValue(context.metadata, key, list[ScenarioUpdate])
