from collections import Counter

import msgspec
import pytest

from stamphunt.filestore.options import ReferenceOptions
from stamphunt.filestore.topology import assign_groups


@pytest.mark.parametrize("server_counts", [[3], [9], [2, 2], [3, 3, 3], [4, 2, 1, 1], [10] * 40])
def test_groups_use_as_many_machines_as_possible(server_counts):
    machines = [machine for machine, count in enumerate(server_counts) for _ in range(count)]
    groups = assign_groups(machines)
    assert [members[0] for members in groups] == list(range(len(machines)))
    for members in groups:
        assert len(set(members)) == 3
        assert len({machines[member] for member in members}) == min(3, len(server_counts))
    if len(set(server_counts)) == 1:
        assert set(Counter(member for members in groups for member in members).values()) == {3}


@pytest.mark.parametrize(
    "options",
    [{"server_count": 2}, {"bugs": {"lost": 0.1}}, {"bugs": {"bit_rot": 2}}, {"chunk_size": 5000}],
)
def test_invalid_options_are_rejected(options):
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert(options, ReferenceOptions)
