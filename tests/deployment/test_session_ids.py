"""A store that remembers its fences rejects the session IDs that an earlier run has fenced."""

from unittest import mock

import pytest

from stamphunt.deployment.plan import plan_run
from stamphunt.model.scenario_file import convert_scenario
from stamphunt.targets.registry import load_adapter


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a writer ID has 23 bits")
def test_runs_with_different_ids_share_no_session_id():
    def plan_fencing_run(run_id):
        with mock.patch("secrets.randbits", return_value=run_id):
            return plan_run(scenario, None)

    scenario = convert_scenario(
        {"target": {"adapter": "memory"}}, lambda name: load_adapter(name).options_type
    )
    first, second = map(plan_fencing_run, (1000, 1001))
    if not (first.contract.confirms_fences and first.incarnation_offset):
        pytest.fail("the adapter does not confirm fences")
    assert first.make_client_writer(0, incarnation=1) != second.make_client_writer(0, incarnation=0)
