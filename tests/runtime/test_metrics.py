import socket
import ssl
from contextlib import closing
from http.client import HTTPConnection, HTTPSConnection

import pytest

from stamphunt.model.run import Endpoint
from stamphunt.runtime import metrics as metrics_module
from stamphunt.transport.certificates import create_credentials
from stamphunt.transport.credentials import Credentials
from tests.support.nodes import CREDENTIALS, create_loopback_address

RPC_PORT, METRICS_PORT = 7000, 7001


def start_server(credentials):
    metrics, host = metrics_module.Metrics(), create_loopback_address()
    metrics.add_gauge("example", "An example", lambda: 3)
    metrics.start_server(Endpoint(host, RPC_PORT), credentials)
    return host


def scrape_metrics(connection):
    with closing(connection):
        connection.request("GET", "/metrics")
        return connection.getresponse().read().decode()


def test_loopback_address_serves_plain_http():
    connection = HTTPConnection(start_server(CREDENTIALS), METRICS_PORT, timeout=30)
    assert "stamphunt_example 3.0" in scrape_metrics(connection)


def test_other_address_requires_a_client_certificate(tmp_path, monkeypatch):
    monkeypatch.setattr(metrics_module, "is_loopback", lambda host: False)
    create_credentials(tmp_path / "credentials", [])
    credentials = Credentials(b"token", tmp_path / "credentials")
    host = start_server(credentials)
    anonymous = ssl.create_default_context(cafile=tmp_path / "credentials/authority.pem")
    anonymous.check_hostname = False
    with pytest.raises(OSError):
        scrape_metrics(HTTPSConnection(host, METRICS_PORT, timeout=30, context=anonymous))
    context = credentials.get_tls_context(server_side=False)
    connection = HTTPSConnection(host, METRICS_PORT, timeout=30, context=context)
    assert "stamphunt_example 3.0" in scrape_metrics(connection)


def test_idle_connection_does_not_block_the_tls_port(tmp_path, monkeypatch):
    monkeypatch.setattr(metrics_module, "is_loopback", lambda host: False)
    create_credentials(tmp_path / "credentials", [])
    credentials = Credentials(b"token", tmp_path / "credentials")
    host = start_server(credentials)
    context = credentials.get_tls_context(server_side=False)
    with socket.create_connection((host, METRICS_PORT)):
        connection = HTTPSConnection(host, METRICS_PORT, timeout=20, context=context)
        assert "stamphunt_example 3.0" in scrape_metrics(connection)
