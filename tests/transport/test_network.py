import asyncio
import contextlib
import socket
import subprocess
import sys
from pathlib import Path
from unittest.mock import AsyncMock, call

import numpy as np
import pytest

from stamphunt.model.arrays import Int64Array
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.run import Endpoint
from stamphunt.transport import network as network_module
from stamphunt.transport.certificates import create_credentials
from stamphunt.transport.connection import HEADER, HELLO, MAX_FRAME_BYTES, REQUEST
from stamphunt.transport.credentials import Credentials
from stamphunt.transport.method import ConnectError, Method, RemoteError, RpcError, RpcTimeoutError
from stamphunt.transport.network import Network
from tests.support.namespaces import enter_namespaces
from tests.support.nodes import CREDENTIALS, create_spec, wait_until

ECHO = Method("echo", Int64Array, Int64Array)
HANG = Method("hang", None, None)
REJECT = Method("reject", str, None)
HELLO_FRAME = HEADER.pack(len(CREDENTIALS.token), HELLO, 0, 0) + CREDENTIALS.token


def reject_request(reason, _):
    raise RemoteError(reason)


@contextlib.contextmanager
def start_server(credentials=CREDENTIALS):
    server = Network(create_spec(["server-0"]).endpoints, credentials)
    server.register(ECHO, lambda array, _: array)
    server.register(HANG, lambda *_: asyncio.Event().wait())
    server.register(REJECT, reject_request)
    server.listen("server-0")
    with contextlib.closing(server):
        yield server


async def assert_server_answers(server, credentials=CREDENTIALS):
    reply = await Network(server.endpoints, credentials).call("server-0", ECHO, np.arange(3), 30)
    assert reply.tolist() == [0, 1, 2]


async def test_pipelined_calls_of_all_sizes_return_their_own_reply():
    with start_server() as server:
        connection = await Network(server.endpoints, CREDENTIALS).connect("server-0")
        arrays = [np.arange(size) for size in (0, 1, 3_000_000, 5, 70_000, 2)]
        replies = await asyncio.gather(*(connection.call(ECHO, array, 60) for array in arrays))
        assert all(map(np.array_equal, replies, arrays))


async def test_errors_tell_whether_the_request_was_sent():
    with start_server() as server:
        client = Network(server.endpoints, CREDENTIALS)
        connection = await client.get_connection("server-0")
        with pytest.raises(RpcTimeoutError):
            await connection.call(HANG, None, 0.05)
        with pytest.raises(RemoteError, match="no thanks"):
            await connection.call(REJECT, "no thanks", 30)
        pending = connection.call(HANG, None, None)
    with pytest.raises(RpcError, match="connection lost"):
        await pending
    with pytest.raises(ConnectError):
        await client.call("server-0", HANG, None, 30)


@pytest.mark.parametrize(
    ("data", "expected_log"),
    [
        (b"GET / HTTP/1.1\r\n\r\n", "does not carry credentials"),
        (HEADER.pack(1, REQUEST, 1, HANG.id) + b"\xc0", "does not carry credentials"),
        (HEADER.pack(5, HELLO, 0, 0) + b"guess", "wrong credentials"),
        (HELLO_FRAME + HEADER.pack(0, 7, 0, 0), "malformed frame: unknown frame kind"),
        (HELLO_FRAME + HEADER.pack(1, REQUEST, 1, REJECT.id) + b"\xc1", "malformed frame"),
        (HELLO_FRAME + HEADER.pack(3, REQUEST, 1, ECHO.id) + b"\xd4\x01\0", "malformed frame"),
        (HELLO_FRAME + HEADER.pack(MAX_FRAME_BYTES + 1, REQUEST, 1, 0), "oversized frame"),
    ],
)
async def test_bad_peer_is_refused_and_the_server_keeps_serving(data, expected_log, caplog):
    with start_server() as server:
        endpoint = server.endpoints["server-0"]
        reader, writer = await asyncio.open_connection(endpoint.host, endpoint.port)
        writer.write(data)
        with contextlib.suppress(ConnectionError):
            assert await reader.read() == b""
        assert "refused peer" in caplog.text
        assert expected_log in caplog.text
        await assert_server_answers(server)


async def test_tls_admits_only_the_certificate_of_the_cluster(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(network_module, "is_loopback", lambda host: False)
    for name in ("own", "other"):
        create_credentials(tmp_path / name, [])
    (tmp_path / "other/authority.pem").write_bytes((tmp_path / "own/authority.pem").read_bytes())
    own = Credentials(b"token", tmp_path / "own")
    with start_server(own) as server:
        with pytest.raises(RpcError):
            await assert_server_answers(server, Credentials(b"token", tmp_path / "other"))
        await wait_until(lambda: "TLS handshake failed" in caplog.text)
        await assert_server_answers(server, own)


async def test_peers_that_have_given_up_cost_no_handshake(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(network_module, "is_loopback", lambda host: False)
    create_credentials(tmp_path / "own", [])
    credentials = Credentials(b"token", tmp_path / "own")
    with start_server(credentials) as server:
        endpoint = server.endpoints["server-0"]
        for _ in range(100):  # the event loop does not run meanwhile
            socket.create_connection((endpoint.host, endpoint.port)).close()
        await asyncio.gather(*(assert_server_answers(server, credentials) for _ in range(40)))
    assert "TLS handshake failed" not in caplog.text


async def test_paced_handshakes_start_one_at_a_time(tmp_path, monkeypatch):
    monkeypatch.setattr(network_module, "is_loopback", lambda host: False)
    monkeypatch.setattr(network_module, "_PACED_HANDSHAKE_INTERVAL_SECONDS", 3600)
    create_credentials(tmp_path / "own", [])
    credentials = Credentials(b"token", tmp_path / "own")
    with start_server(credentials) as server:
        client = Network(dict.fromkeys("abc", server.endpoints["server-0"]), credentials)
        client.connect = AsyncMock(wraps=client.connect)
        tasks = {name: asyncio.create_task(client.pace_handshake(name)) for name in "abc"}
        for expected_count, (name, task) in enumerate(tasks.items(), 1):
            await wait_until(lambda name=name: call(name) in client.connect.call_args_list)
            await asyncio.wait_for(client.pace_handshake(name), 30)  # it needs no new handshake
            assert (await client.call(name, ECHO, np.arange(1), 30)).tolist() == [0]
            assert client.connect.call_count == expected_count
            task.cancel()  # ends the interval
        client.close()


async def test_address_other_than_loopback_requires_tls():
    network = Network({"server-0": Endpoint("192.0.2.1", 7000)}, CREDENTIALS)
    with pytest.raises(ConfigurationError, match="requires TLS"):
        network.listen("server-0")


def test_connecting_to_a_numeric_address_starts_no_thread():
    """Four resolver threads in each of 5,000 clients would exhaust the process IDs."""
    script = """
import os, uvloop
from tests.transport.test_network import assert_server_answers, start_server
async def count_new_threads():
    before = len(os.listdir("/proc/self/task"))
    with start_server() as server:
        await assert_server_answers(server)
    return len(os.listdir("/proc/self/task")) - before
print(uvloop.run(count_new_threads()))
"""
    root = Path(__file__).parents[2]
    assert subprocess.check_output([sys.executable, "-c", script], cwd=root) == b"0\n"


class ExampleError(RemoteError):
    pass


async def test_error_keeps_its_class():
    def raise_error(reason, _):
        raise ExampleError(reason)

    with start_server() as server:
        client = Network(server.endpoints, CREDENTIALS)
        with pytest.raises(RemoteError) as caught:
            await client.call("server-0", REJECT, "ExampleError", 30)
        assert caught.type is RemoteError
        server.register(REJECT, raise_error)
        with pytest.raises(ExampleError, match="the reason"):
            await client.call("server-0", REJECT, "the reason", 30)


@pytest.mark.slow
async def test_name_that_resolves_to_loopback_is_reachable_from_outside(request, tmp_path):
    if not enter_namespaces(request):
        return
    (tmp_path / "hosts").write_text("127.0.0.1 localhost\n127.0.1.1 h1\n")
    subprocess.run(["mount", "--bind", tmp_path / "hosts", "/etc/hosts"], check=True)
    subprocess.run(["ip", "address", "add", "192.0.2.1/32", "dev", "lo"], check=True)
    create_credentials(tmp_path / "credentials", [])
    credentials = Credentials(b"token", tmp_path / "credentials")
    server = Network({"server-0": Endpoint("h1", 7000)}, credentials)
    server.register(ECHO, lambda array, _: array)
    server.listen("server-0")
    client = Network({"server-0": Endpoint("192.0.2.1", 7000)}, credentials)
    await assert_server_answers(client, credentials)
