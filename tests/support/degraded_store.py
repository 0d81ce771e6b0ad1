"""The reference store behind a layer that fails requests, but never returns wrong data."""

import os
import random

import numpy as np

from stamphunt.targets.protocol import BlockStatus, Service
from stamphunt.targets.reference import ReferenceTarget
from tests.support.namespaces import REPOSITORY

_MODE_VARIABLE = "STAMPHUNT_TEST_DEGRADATION"


def create_environment(directory, mode=""):
    """Return an environment with the adapters `degraded` and `crashing`."""
    (package := directory / "plugins/degraded-1.dist-info").mkdir(parents=True)
    (package / "METADATA").write_text("Name: degraded\nVersion: 1\n")
    (package / "entry_points.txt").write_text(
        f"[stamphunt.adapters]\ndegraded = {__name__}:DegradedTarget\n"
        f"crashing = {__name__}:CrashingTarget\n"
    )
    return {**os.environ, "PYTHONPATH": f"{package.parent}:{REPOSITORY}", _MODE_VARIABLE: mode}


class DegradedTarget(ReferenceTarget):
    async def open_session(self, client_index, session_id):
        session = await super().open_session(client_index, session_id)
        submit_to_store, placement = session.submit, await self.get_placement()
        generator = random.Random(client_index)

        def submit_batch(batch, on_complete):
            status = self._select_failure(batch, client_index, placement, generator)
            if status is None:
                submit_to_store(batch, on_complete)
            else:
                batch.statuses[:] = status
                on_complete(np.arange(len(batch.addresses)))

        session.submit = submit_batch
        return session

    def _select_failure(self, batch, client_index, placement, generator):
        is_load = self.context.name.startswith("client-")
        is_after_fault = any(self.context.machine_directory.glob("faults/*.json"))
        match os.environ[_MODE_VARIABLE]:
            case "no_write_after_fault" if is_after_fault and batch.is_write.any():
                return BlockStatus.UNKNOWN
            case "one_set_stays_read_only" if is_after_fault and batch.is_write.any():
                return (
                    BlockStatus.UNKNOWN if 2 in placement.get_set_indexes(batch.addresses) else None
                )
            case "one_host_stays_read_only" if is_after_fault and batch.is_write.any():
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
