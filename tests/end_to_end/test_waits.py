"""A run on a cluster says what it is waiting for. The simulation tests the deadlines."""

import json
import re
import subprocess

from tests.support.etcd import requires_etcd
from tests.support.machines import Machines
from tests.support.namespaces import require_root
from tests.support.runs import Run, wait_until


def set_quota_alarm(machines, action):
    credentials = machines.cluster_file.with_name("credentials")
    command = [*machines.hub_prefix, "curl", "--silent", "--fail", "--noproxy", "*"]
    command += ["--cacert", credentials / "authority.pem", "--key", credentials / "key.pem"]
    command += ["--cert", credentials / "certificate.pem"]
    command += ["--data", json.dumps({"action": action, "alarm": "NOSPACE", "memberID": 1})]
    subprocess.run([*command, f"{machines.etcd.urls[0]}/v3/maintenance/alarm"], check=True)


@requires_etcd
def test_progress_names_a_missing_machine_and_the_quota_alarm_of_etcd(tmp_path):
    require_root("curl")
    with Machines(tmp_path) as machines, Run(tmp_path, machines.hub_prefix) as run:

        def wait_for_line(pattern):
            wait_until(lambda: re.search(pattern, run.log_path.read_text()), 60)

        machines.set_link_state(4, "down")
        settings = {"duration": "3s", "contract": {"heal_window": "4s"}}
        run.start_scenario(settings, "--cluster", machines.cluster_file)
        wait_for_line(f"waiting for the machines .* {machines.names[4]} is unreachable")
        machines.set_link_state(4, "up")
        run.wait_for_phase("heal_window")
        set_quota_alarm(machines, "ACTIVATE")
        wait_for_line("waiting for the checker's metadata store .* database space exceeded")
        set_quota_alarm(machines, "DEACTIVATE")
        run.wait_for_verdict("pass")
