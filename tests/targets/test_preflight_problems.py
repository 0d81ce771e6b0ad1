"""Which problems of the preflight check's rounds count as one lasting set-up error."""

import pytest

from stamphunt.targets.preflight import _ProblemTracker, _ReplicaProblem

WRONG, OTHER, UNLISTED = (_ReplicaProblem(7, server, "") for server in (0, 1, None))


@pytest.mark.parametrize(
    ("rounds", "expected"),
    [
        ([[WRONG], [UNLISTED], [WRONG], [UNLISTED]], WRONG),
        ([[WRONG], [OTHER, WRONG]], WRONG),
        ([[WRONG], [OTHER], [WRONG]], None),
        ([[UNLISTED], [UNLISTED]], UNLISTED),
    ],
)
async def test_only_a_problem_without_a_break_is_selected(rounds, expected):
    tracker = _ProblemTracker()
    results = [tracker.select_oldest(problems) for problems in rounds]
    assert results[-1] == expected
