"""A store that remembers its fences rejects the session IDs that an earlier run has fenced."""

from unittest import mock

from stamphunt.deployment.plan import plan_run
from stamphunt.model.scenario_file import convert_scenario
from stamphunt.targets.registry import load_adapter


def test_runs_with_different_ids_share_no_session_key():
    def plan_fencing_run(run_id):
        with mock.patch("secrets.randbits", return_value=run_id):
            return plan_run(scenario, None)

    scenario = convert_scenario(
        {"target": {"adapter": "memory"}}, lambda name: load_adapter(name).options_type
    )
    first, second = map(plan_fencing_run, (1000, 1001))
    session_id = first.make_client_writer(0, incarnation=1)
    assert session_id == second.make_client_writer(0, incarnation=0)  # a writer ID has 23 bits
    layouts = first.layout, second.layout
    keys = {item.get_session_key(session_id + offset) for item in layouts for offset in (0, 1)}
    assert len(keys) == 4
