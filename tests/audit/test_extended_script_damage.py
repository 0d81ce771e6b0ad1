"""A reported copy of a scripted file is confirmed again if another fault extends its damage."""

from unittest.mock import AsyncMock, Mock

import pytest

from stamphunt.audit.files.inspection import FileExtent, ScriptInspection
from stamphunt.audit.files.recheck import ScriptRecheckQueue, _Suspect, _WrongCopy
from stamphunt.judge.files.rule import FileViolation, ViolationKind
from stamphunt.model.scripted_files import FileLocation
from tests.independent.waivers.test_waivers_with_partial_evidence import KILL, create_script_finding

EXTENT = FileExtent("a", 0)
LOCATION = FileLocation(servers=(0,), version=1)


@pytest.mark.parametrize(
    ("later_offset", "last_fault", "expected_offsets"),
    [(2, Mock(), [9, 2]), (9, Mock(), [9]), (2, KILL, [9])],
)
async def test_copy_is_reported_again_only_if_a_fault_extends_its_damage(
    later_offset, last_fault, expected_offsets
):
    environment = Mock(inspect_copies=AsyncMock(), refresh_faults=AsyncMock())
    environment.faults.get_time.return_value = 1.0
    reporter, get_last_events = environment.reporter, environment.faults.health.get_last_events
    reporter.report_findings = AsyncMock()
    reporter.build_finding = lambda _entry, illegal, source, _inspection: create_script_finding(
        source, illegal.violation.start, get_last_events()
    )
    queue, suspect = ScriptRecheckQueue(environment, Mock()), _Suspect(Mock(), set())
    queue._get_deadline = lambda _: 0.0
    queue._create_copy = lambda _, illegal, location: _WrongCopy(illegal, location, 0, [], 0, False)
    for offset, fault in [(9, KILL)] * 4 + [(later_offset, last_fault)] * 4:
        get_last_events.return_value = [fault]
        illegal = Mock(violation=FileViolation(ViolationKind.BYTES, "a", offset, 10), is_tail=False)
        inspection = ScriptInspection({EXTENT: LOCATION}, {(EXTENT, 0): [illegal]})
        environment.inspect_copies.return_value = inspection
        await queue._inspect_suspect(suspect, is_final=True)
    findings = [item for call in reporter.report_findings.call_args_list for item in call.args[0]]
    assert [finding.script.offset for finding in findings] == expected_offsets
