"""A machine's pings to itself do not show that it has kept its contact with the store."""

import pytest
from msgspec import structs

from tests.support.nodes import create_spec


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ring has no other member")
def test_only_client_machine_does_not_ping_itself():
    machine_indexes = {"checker": [1, 2, 3], "server": [4], "client": [4, 4]}
    spec = structs.replace(create_spec([]), machine_indexes=machine_indexes)
    assert spec.list_ring_machines() != [4]
