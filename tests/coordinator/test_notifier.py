import asyncio
from types import SimpleNamespace

import pytest
from msgspec import structs

from stamphunt.agent import protocol
from stamphunt.coordinator import notifier
from stamphunt.findings.ledger import FindingLedger
from stamphunt.metadata.store import MetadataUnavailableError
from stamphunt.model.findings import FindingKind
from tests.support.memory_store import MemoryStore
from tests.support.reports import HOSTILE_TEXT, make_faults, make_finding, make_layout, make_verdict

LAYOUT = make_layout()


class Owner:
    """Records the calls of a run with one server on each of the machines 1 to 4."""

    def __init__(self):
        self.events, self.log_machines, self.warnings, self.faults = [], [], [], []
        self.metadata, self.ledger, self.error = MemoryStore(), FindingLedger(LAYOUT), ""

    async def call(self, name, method, request, _):
        if method is protocol.COLLECT_LOGS:
            self.log_machines.append(name)
        else:
            self.events.append(request)
        return self.error

    def create_notifier(self):
        spec = SimpleNamespace(
            server_names=[f"server-{index}" for index in range(4)],
            machine_names=["control", "s1", "s2", "s3", "s4"],
            machine_indexes={"server": [1, 2, 3, 4]},
        )
        context = SimpleNamespace(spec=spec, network=self, metadata=self.metadata, index=0)
        timeline = SimpleNamespace(get_time=lambda: 100.0, get_open_events=lambda: self.faults)
        return notifier.Notifier(context, timeline, self.ledger, self.warnings.append)


@pytest.fixture
def owner(monkeypatch):
    monkeypatch.setattr(notifier, "_POLL_INTERVAL_SECONDS", 0)
    return Owner()


async def test_successor_announces_only_new_signatures(owner):
    owner.ledger.add_finding(make_finding(LAYOUT, summary=HOSTILE_TEXT))
    await owner.create_notifier().announce_verdict(make_verdict())
    assert sorted(owner.log_machines) == ["agent-0", "agent-1", "agent-2", "agent-3"]
    owner.ledger.add_finding(make_finding(LAYOUT, block=13))
    owner.ledger.add_finding(make_finding(LAYOUT, FindingKind.CORRUPT_BLOCK, block=14))
    await owner.create_notifier().announce_verdict(make_verdict())
    findings = [event.message for event in owner.events if event.type == "finding"]
    assert [message.split()[0] for message in findings] == ["torn_block", "corrupt_block"]
    assert findings[0].isprintable()


async def test_only_a_long_unplanned_outage_is_a_lost_machine(owner):
    def create_outage(index, **changes):
        defaults = {"action": "unreachable", "planned": False, "begin_seconds": 10.0}
        return structs.replace(make_faults(4, 10)[index], end_seconds=None, **defaults | changes)

    owner.faults = [
        create_outage(0, begin_seconds=99.0),
        create_outage(1),
        create_outage(1, action="power_loss", planned=True),
        create_outage(2, action="crash"),
        create_outage(3),
    ]
    task = asyncio.create_task(owner.create_notifier().run())
    for _ in range(200):
        await asyncio.sleep(0)
    task.cancel()
    assert [(event.type, event.message) for event in owner.events] == [
        ("machine_lost", "machine s4 has been unreachable for 30 s")
    ]


async def test_failing_hook_and_metadata_store_do_not_hold_up_the_verdict(owner, monkeypatch):
    async def refuse_request(_):
        raise MetadataUnavailableError

    monkeypatch.setattr(notifier, "_METADATA_TIMEOUT_SECONDS", 0.01)
    owner.metadata.get, owner.error = refuse_request, "hook on_event failed"
    owner.ledger.add_finding(make_finding(LAYOUT))
    await owner.create_notifier().announce_verdict(make_verdict())
    assert [event.type for event in owner.events] == ["finding", "verdict"]
    assert owner.warnings == ["hook on_event failed"]
