"""Run descriptions for tests of adapters."""

from stamphunt.deployment.plan import plan_run
from stamphunt.model.scenario import (
    MIB,
    ContractSettings,
    Scenario,
    TargetSettings,
    WorkloadSettings,
)
from stamphunt.testing.requests import BLOCK_SIZE


def create_target_spec(
    adapter_name, options, heal_window=1.0, block_size=BLOCK_SIZE, **workload_keys
):
    scenario = Scenario(
        duration=1.0,
        block_size=block_size,
        target=TargetSettings(adapter=adapter_name, options=options),
        contract=ContractSettings(heal_window=heal_window),
        workload=WorkloadSettings(**{"file_count": 12, "file_size": MIB, **workload_keys}),
    )
    return plan_run(scenario, None)
