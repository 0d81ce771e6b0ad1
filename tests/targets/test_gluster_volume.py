"""Parsing of a GlusterFS client's translator graph."""

import pytest

from stamphunt.model.errors import ConfigurationError
from stamphunt.targets.gluster.volume import parse_graph


def format_graph(replicate_option="", top_type="cluster/distribute"):
    clients = "".join(
        f"volume v-client-{index}\n    type protocol/client\n    option remote-host h{index}\n"
        f"    option remote-subvolume /data/brick\nend-volume\n\n"
        for index in (0, 1, 5)
    )
    return (
        f"{clients}volume v-replicate-0\n    type cluster/replicate\n{replicate_option}"
        "    subvolumes v-client-0 v-client-1 v-client-5\nend-volume\n\n"
        f"volume v\n    type {top_type}\n    subvolumes v-replicate-0\nend-volume\n"
    )


def test_arbiter_brick_is_no_replica():
    volume = parse_graph(format_graph("    option arbiter-count 1\n"))
    assert volume.bricks == ["h0:/data/brick", "h1:/data/brick", "h5:/data/brick"]
    assert volume.replica_sets == {"v-replicate-0": tuple(volume.bricks[:2])}


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("", 2),
        ("option arbiter-count 1\n", 1),
        ("option quorum-type none\n", 1),
        ("option quorum-type fixed\noption quorum-count 3\n", 3),
    ],
)
def test_write_quorum(options, expected):
    assert parse_graph(format_graph(options)).write_quorum == expected


@pytest.mark.parametrize(
    ("translator", "expected"),
    [
        ("cluster/distribute", None),
        ("features/shard", 64 << 20),
        ("features/shard\n option shard-block-size 4MB", 4 << 20),
        ("features/shard\n option shard-block-size 8388608", 8 << 20),
    ],
)
def test_shard_size(translator, expected):
    assert parse_graph(format_graph(top_type=translator)).shard_size == expected


def test_dispersed_volume_is_refused():
    with pytest.raises(ConfigurationError, match="dispersed"):
        parse_graph(format_graph(top_type="cluster/disperse"))
