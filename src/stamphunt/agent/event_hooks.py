"""Runs the hooks `on_event` and `collect_logs` of the machine's own host configuration."""

import asyncio
import logging
from collections.abc import Callable
from functools import partial

from stamphunt.agent import protocol
from stamphunt.faults.host_config import HostConfig
from stamphunt.faults.protocol import FaultError
from stamphunt.model.output_files import STORE_LOGS_DIRECTORY
from stamphunt.model.run_events import RunEvent
from stamphunt.runtime.context import NodeContext

logger = logging.getLogger(__name__)


def register_event_hooks(context: NodeContext, host_config: HostConfig) -> None:
    """Each handler returns the hook's error, or an empty string."""

    async def notify_owner(event: RunEvent, _: object) -> str:
        if host_config.content.on_event is None:
            return ""
        return await _run_hook(
            partial(
                host_config.notify_owner, context.spec, event, protocol.EVENT_HOOK_TIMEOUT_SECONDS
            )
        )

    async def collect_logs(name: str, _: object) -> str:
        if host_config.content.collect_logs is None:
            return ""
        if not name.isalnum():
            return f"the directory name {name!r} is not alphanumeric"

        def write_directory() -> None:
            directory = context.machine_directory / STORE_LOGS_DIRECTORY / name
            directory.mkdir(parents=True, exist_ok=True)
            host_config.collect_logs(directory, protocol.EVENT_HOOK_TIMEOUT_SECONDS)

        return await _run_hook(write_directory)

    context.network.register(protocol.NOTIFY_OWNER, notify_owner)
    context.network.register(protocol.COLLECT_LOGS, collect_logs)


async def _run_hook(hook: Callable[[], None]) -> str:
    try:
        await asyncio.to_thread(hook)
    except (FaultError, OSError) as error:
        logger.warning("%s", error)
        return str(error)
    return ""
