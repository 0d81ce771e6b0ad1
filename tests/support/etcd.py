"""A real three-member etcd for tests."""

import shutil
import signal
import subprocess

import pytest

from tests.support.nodes import create_loopback_address

requires_etcd = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not installed")


class EtcdCluster:
    def __init__(self, directory, host=None, command_prefix=(), use_tls=False):
        """With `use_tls`, `start` expects the credentials in `directory / "credentials"`."""
        self.directory = directory
        self.host = host or create_loopback_address()
        self.command_prefix = list(command_prefix)
        self.use_tls = use_tls
        scheme = "https" if use_tls else "http"
        self.urls = [f"{scheme}://{self.host}:{2379 + 10 * index}" for index in range(3)]
        self.peer_urls = [f"{scheme}://{self.host}:{2380 + 10 * index}" for index in range(3)]
        self.members = {}

    def start(self, indexes=range(3)):
        initial = ",".join(f"m{index}={url}" for index, url in enumerate(self.peer_urls))
        for index in indexes:
            command = [
                *self.command_prefix,
                "etcd",
                f"--name=m{index}",
                f"--data-dir={self.directory}/etcd-{index}",
                f"--listen-client-urls={self.urls[index]}",
                f"--advertise-client-urls={self.urls[index]}",
                f"--listen-peer-urls={self.peer_urls[index]}",
                f"--initial-advertise-peer-urls={self.peer_urls[index]}",
                f"--initial-cluster={initial}",
            ]
            for prefix in ("--", "--peer-") if self.use_tls else ():
                credentials = self.directory / "credentials"
                command += [
                    f"{prefix}client-cert-auth",
                    f"{prefix}trusted-ca-file={credentials}/authority.pem",
                    f"{prefix}cert-file={credentials}/certificate.pem",
                    f"{prefix}key-file={credentials}/key.pem",
                ]
            with (self.directory / f"etcd-{index}.log").open("ab") as log:
                self.members[index] = subprocess.Popen(command, stdout=log, stderr=log)

    def save_backup(self):
        self._copy_data("etcd", "backup")

    def restore_backup(self):
        self._copy_data("backup", "etcd")

    def _copy_data(self, source_name, destination_name):
        self.kill()
        for index in range(3):
            destination = self.directory / f"{destination_name}-{index}"
            shutil.rmtree(destination, ignore_errors=True)
            source = self.directory / f"{source_name}-{index}"
            subprocess.run(["cp", "--archive", "--sparse=always", source, destination], check=True)
        self.start()

    def find_leader(self):
        """Return the index of the member that logged the newest won election."""
        terms = {}
        for index in self.members:
            for line in (self.directory / f"etcd-{index}.log").read_text().splitlines():
                if "became leader at term " in line:
                    terms[int(line.partition("became leader at term ")[2].split('"')[0])] = index
        return terms[max(terms)]

    def kill(self, indexes=range(3)):
        for index in indexes:
            if member := self.members.pop(index, None):
                member.send_signal(signal.SIGKILL)
                member.wait()
