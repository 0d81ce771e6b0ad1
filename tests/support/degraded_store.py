"""The reference store behind a layer that fails requests or corrupts replies."""

import asyncio
import os
import random
import time
from functools import partial
from pathlib import Path

import numpy as np

from stamphunt.targets.protocol import BlockStatus, Service
from stamphunt.targets.reference import ReferenceTarget
from tests.support.plugins import install_adapters

CORRUPTION_MARKER = "corrupted"  # a file in the directory of `create_environment`
_DIRECTORY_VARIABLE = "STAMPHUNT_TEST_DIRECTORY"
_MODE_VARIABLE = "STAMPHUNT_TEST_DEGRADATION"


def create_environment(directory, mode=""):
    """Return an environment with the adapters `degraded` and `crashing`."""
    classes = {"degraded": f"{__name__}:DegradedTarget", "crashing": f"{__name__}:CrashingTarget"}
    return install_adapters(directory, **classes) | {
        _MODE_VARIABLE: mode,
        _DIRECTORY_VARIABLE: str(directory),
    }


class DegradedTarget(ReferenceTarget):
    async def open_session(self, client_index, session_id):
        session = await super().open_session(client_index, session_id)
        submit_to_store, placement = session.submit, await self.get_placement()
        generator = random.Random(client_index)

        def submit_batch(batch, on_complete):
            status = self._select_failure(batch, client_index, placement, generator)
            if os.environ[_MODE_VARIABLE] == "corrupt_reads_during_fault":
                submit_to_store(batch, partial(self._delay_reply, batch, on_complete))
            elif status is None:
                submit_to_store(batch, on_complete)
            else:
                batch.statuses[:] = status
                on_complete(np.arange(len(batch.addresses)))

        session.submit = submit_batch
        return session

    def _delay_reply(self, batch, on_complete, indexes):
        def complete_requests():
            if self.context.name.startswith("client-") and self._get_fault_age() > 0.3:
                for index in indexes[~batch.is_write[indexes]]:
                    batch.buffer[
                        batch.offsets[index] * self.context.spec.layout.block_size + 99
                    ] ^= 1
                    Path(os.environ[_DIRECTORY_VARIABLE], CORRUPTION_MARKER).touch()
            on_complete(indexes)

        asyncio.get_running_loop().call_later(0.6, complete_requests)

    def _get_fault_age(self):
        """Return the seconds since a fault last changed its state, or 0 before the first."""
        paths = Path(os.environ[_DIRECTORY_VARIABLE]).glob("run/faults/*.json")
        return min((time.time() - path.stat().st_mtime for path in paths), default=0)

    def _select_failure(self, batch, client_index, placement, generator):
        is_load = self.context.name.startswith("client-")
        is_after_fault = self._get_fault_age() > 0
        match os.environ[_MODE_VARIABLE]:
            case "no_write_after_fault" if is_after_fault and batch.is_write.any():
                return BlockStatus.UNKNOWN
            case "one_set_stays_read_only" if is_after_fault and batch.is_write.any():
                return (
                    BlockStatus.UNKNOWN if 2 in placement.get_set_indexes(batch.addresses) else None
                )
            case "one_host_stays_read_only" if is_after_fault and batch.is_write.any():
                return BlockStatus.UNKNOWN if client_index % 2 else None
            case "one_host_fails_probes" if is_after_fault and batch.is_write.any() and not is_load:
                return BlockStatus.UNKNOWN if client_index % 2 else None
            case "refused_writes" if is_load and batch.is_write.all() and generator.random() > 0.02:
                return BlockStatus.REFUSED
            case "failed_reads" if (
                is_load and not batch.is_write.any() and generator.random() < 0.4
            ):
                return BlockStatus.UNKNOWN
        return None


async def crash_at_start(context):
    raise RuntimeError("the server cannot format its disk")


class CrashingTarget(ReferenceTarget):
    services = (Service("server", "server", crash_at_start), *ReferenceTarget.services[1:])
