"""A large cluster quarantines dozens of blocks per second, so each must be cheap."""

from unittest import mock

from stamphunt.workload.messages import QuarantineUpdate
from stamphunt.workload.planner.fault_policy import FaultPolicy
from tests.support.workload import run_load


async def test_a_quarantine_is_published_without_a_pass_over_the_replica_sets(tmp_path):
    async with run_load(tmp_path) as harness:
        controller = harness.controller
        version = controller._control.version
        with mock.patch.object(FaultPolicy, "compute_steering") as compute_steering:
            controller._handle_quarantine(QuarantineUpdate([7, 3], []), None)
        compute_steering.assert_not_called()
        assert controller._control.steering.quarantined == [3, 7]
        assert controller._control.version != version
