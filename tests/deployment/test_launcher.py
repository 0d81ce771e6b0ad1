import socket
import subprocess
import sys

from tests.deployment.test_cluster_file import write_cluster
from tests.support.runs import COMMAND

# Like ssh to a machine that rebooted, it learns of the lost connection only when it sends.
LAUNCHER = """
import os, socket, sys
connection = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
while data := os.read(0, 4096):
    connection.sendall(data)
"""


def test_node_is_started_again_after_its_connection_was_lost_silently(tmp_path):
    script = tmp_path / "launcher.py"
    script.write_text(LAUNCHER)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(120)
        launcher = f"{sys.executable} {script} {listener.getsockname()[1]}"
        path = write_cluster(tmp_path, launcher=launcher)
        with subprocess.Popen(
            [*COMMAND, "launch", path], stderr=subprocess.PIPE, text=True
        ) as launch:
            try:
                connections = [listener.accept()[0] for _ in range(3)]
                connections[0].close()
                connections.append(listener.accept()[0])
            finally:
                launch.terminate()
            assert launch.stderr.read().count("restarting") == 1
