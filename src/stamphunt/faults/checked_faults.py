"""The faults that an agent accepts: those that `check_faults` has covered on its machine."""

import asyncio
from collections.abc import Callable

from msgspec import structs

from stamphunt.faults.host_config import HostConfig
from stamphunt.faults.protocol import GET_CAPABILITIES, FaultOrder, ServerCapabilities
from stamphunt.faults.validation import GENERATED_ACTIONS, check_faults, find_capabilities
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.fault_event import get_table_index
from stamphunt.model.roles import ROLES, Role
from stamphunt.model.scenario import Scenario
from stamphunt.model.scenario_update import get_submitted_scenario
from stamphunt.model.sides import Node
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.stored_updates import open_stored_updates
from stamphunt.transport.method import Method, RemoteError

# For `stamphunt update`. The reply says why the machine cannot carry out the faults, or is empty.
CHECK_FAULTS: Method[Scenario, str] = Method("faults.check", Scenario, str)


class CheckedFaults:
    """The run's first scenario was checked before the agent started."""

    def __init__(
        self,
        context: NodeContext,
        host_config: HostConfig,
        has_services: bool,
        list_faulted_nodes: Callable[[], set[Node]],
    ) -> None:
        self._spec = self._updated_spec = context.spec
        self._machine = context.index, host_config, has_services
        self._list_faulted_nodes = list_faulted_nodes
        self._stored_updates = open_stored_updates(context)
        self._checked_scenario = scenario = context.spec.scenario
        self._actions = {role: scenario.get_fault_actions(role) for role in ROLES}
        self._has_generator = scenario.fault_generator is not None
        self._table_count = len(scenario.faults)
        self._update_count = 0
        self._lock = asyncio.Lock()
        context.network.register(CHECK_FAULTS, lambda item, _: self._check_scenario(item))
        context.network.register(GET_CAPABILITIES, lambda role, _: self._find_capabilities(role))

    def covers_order(self, order: FaultOrder) -> bool:
        fault, role = order.settings, order.settings.role
        actions = self._actions[role]
        if self._has_generator and (role == "metadata" or fault.process == "mount"):
            actions = actions | self._actions["server"].intersection(GENERATED_ACTIONS[role])
        table_index = get_table_index(order.id)
        return fault.action in actions and (table_index is None or table_index < self._table_count)

    async def load_updates(self) -> None:
        """Also cover the faults of the stored updates. Raises RemoteError if their check fails."""
        updates = await self._stored_updates.load_value()
        scenario, indexes = get_submitted_scenario(self._spec.scenario, updates)
        is_unchecked = any(item.needs_fault_check for item in updates[self._update_count :])
        if is_unchecked and (error := await self._check_scenario(scenario)):
            raise RemoteError(error)
        if len(updates) > self._update_count:
            self._updated_spec = structs.replace(self._spec, scenario=scenario)
            self._update_count = len(updates)
            # An order of a removed fault may still be on its way.
            self._table_count = max([self._table_count, *(index + 1 for index in indexes)])
            self._has_generator |= scenario.fault_generator is not None
            for role, actions in self._actions.items():
                actions.update(scenario.get_fault_actions(role))

    async def _check_scenario(self, scenario: Scenario) -> str:
        """Only the faults, the generator and the duration are taken from `scenario`."""
        scenario = structs.replace(
            self._spec.scenario,
            faults=scenario.faults,
            fault_generator=scenario.fault_generator,
            duration=scenario.duration,
        )
        async with self._lock:
            if scenario != self._checked_scenario:
                spec, faulted = (
                    structs.replace(self._spec, scenario=scenario),
                    self._list_faulted_nodes(),
                )
                try:
                    await asyncio.to_thread(check_faults, spec, *self._machine, faulted)
                except ConfigurationError as error:
                    return str(error)
                self._checked_scenario = scenario
        return ""

    async def _find_capabilities(self, role: Role) -> dict[int, ServerCapabilities]:
        await self.load_updates()
        return await asyncio.to_thread(find_capabilities, self._updated_spec, *self._machine, role)
