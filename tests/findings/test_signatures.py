"""Which fault sequence a finding counts for, and its signature."""

import pytest
from msgspec import structs

from stamphunt.findings.attribution import is_server_cut_off
from stamphunt.findings.signatures import compute_signature
from stamphunt.model.findings import Finding, FindingKind, Operation, ReplicaEvidence, Stamp
from stamphunt.model.timing import OperationTiming
from tests.support.fault_simulation import create_event
from tests.support.nodes import create_spec

EVENTS = [
    create_event(0, 1, 2, "pause", sequence_id="s1", heal_window=100.0),
    create_event(0, 10, 11, "power_loss", sequence_id="s2", heal_window=100.0),
    create_event(1, 12, 13, "fill_disk", sequence_id="s2", heal_window=100.0),
]


def create_finding(written_seconds, wrong_servers=(), faults=EVENTS, source="read", **fields):
    timing = OperationTiming(
        clock_id="", issued_at=0, causal_begin=0, begin_epoch=0, issued_unix_seconds=0
    )
    begin = int(written_seconds * 1e9)
    write = Operation(
        type="write", writer=2, sequence=1, begin=begin, outcome="acknowledged", timing=timing
    )
    replicas = [
        ReplicaEvidence(server=f"server-{n}", state="wrong" if n in wrong_servers else "correct")
        for n in range(3)
    ]
    return Finding(
        kind=FindingKind.STALE_READ,
        file="f0",
        block=0,
        expected_stamps=[Stamp(2, 1)],
        found_bytes=b"",
        found_stamps=[],
        replicas=replicas,
        summary="",
        source=source,
        operations=[write],
        faults=faults,
        seconds=60.0,
        position=60 * 10**9,
        **fields,
    )


@pytest.mark.parametrize(
    ("finding", "expected"),
    [
        (create_finding(0), ("fill_disk", "power_loss")),
        (create_finding(0, [1]), ("fill_disk",)),
        (create_finding(59), ()),
        (create_finding(59, source="audit"), ("fill_disk", "power_loss")),
        (
            create_finding(
                0, [1], [*EVENTS, create_event(0, 50, 51, "kill", "metadata", sequence_id="s3")]
            ),
            ("fill_disk",),
        ),
    ],
)
def test_signature_has_the_last_sequence_that_reached_the_data(finding, expected):
    assert compute_signature(finding).fault_actions == expected


@pytest.mark.parametrize(("seconds", "expected"), [(None, None), (0, -2), (0.02, -1), (3, 1)])
def test_staleness_counts_in_orders_of_magnitude(seconds, expected):
    finding = create_finding(0, staleness_seconds=seconds)
    assert compute_signature(finding).staleness_exponent == expected


@pytest.mark.parametrize(
    ("actions", "written_seconds", "fields", "expected"),
    [
        (["kill", "pause"], 15, {}, "kill"),  # the replica missed the write
        (["kill", "pause"], 35, {}, "pause"),
        (["power_loss", "pause"], 9, {}, "power_loss"),
        (["kill", "pause"], 9, {}, "pause"),
        (["kill", "pause"], 9, {"reply_seconds": 25.0}, "kill"),
        (["kill", "pause"], 35, {"write_seconds": 15.0}, "kill"),  # the report was 20 s late
    ],
)
@pytest.mark.parametrize("is_generated", [False, True])
def test_fault_that_hit_the_replica_before_the_damage_is_blamed(
    actions, written_seconds, fields, expected, is_generated
):
    faults = [
        create_event(1, begin, begin + 10, name, sequence_id=f"s{begin}" * is_generated)
        for begin, name in zip((10, 30), actions, strict=True)
    ]
    finding = create_finding(written_seconds, [1], faults, "audit", **fields)
    assert compute_signature(finding).fault_actions == (expected,)


@pytest.mark.parametrize(
    ("sides", "wrong_servers", "expected"),
    [
        ([[0], [1, 2, 3, 4]], [1], [0, 1, 2]),  # server-0 may be the primary
        ([[0, 3], [4]], [0], []),
        ([[3], [0, 1, 2, 4]], [1], []),
        ([[3], [0, 1, 2, 4]], [0, 1, 2], []),
        ([["client-0"], [0, 1, 2]], [1], [0, 1, 2]),
        ([["mds"], [0, 1, 2]], [1], [0, 1, 2]),
    ],
)
def test_partition_counts_only_for_the_servers_that_it_cut_off(sides, wrong_servers, expected):
    spec = structs.replace(create_spec([]), server_names=[f"server-{n}" for n in range(5)])
    names = tuple(tuple(n if isinstance(n, str) else f"server-{n}" for n in side) for side in sides)
    events = [structs.replace(create_event(n, 1, 2, "partition"), sides=names) for n in range(3)]
    events = [e for e in events if any(e.node in side for side in names)]
    finding = create_finding(0, wrong_servers, events)
    assert [e.index for e in events if is_server_cut_off(spec, e, finding)] == expected
