import contextlib

import pytest
from msgspec import structs

from stamphunt.deployment.machine import MachineRun
from stamphunt.runtime.disk import Disk
from stamphunt.transport.method import Method, RpcError
from tests.support.nodes import CREDENTIALS, create_spec


async def test_process_of_an_earlier_run_is_refused(tmp_path):
    """Machines change over at different moments, so two runs briefly use the same ports."""
    spec = create_spec(["journal-0"])
    earlier_spec = structs.replace(spec, layout=structs.replace(spec.layout, run_id=1))
    method = Method("ping", None, bool)

    def create_network(item):
        run = MachineRun(
            spec=item, index=0, directory=tmp_path, credentials=CREDENTIALS, cluster=None
        )
        return run.create_context("journal-0", Disk(tmp_path), None).network

    with contextlib.closing(create_network(spec)) as server:
        server.register(method, lambda *_: True)
        server.listen("journal-0")
        assert await create_network(spec).call("journal-0", method, None, 30)
        with pytest.raises(RpcError):
            await create_network(earlier_spec).call("journal-0", method, None, 30)
