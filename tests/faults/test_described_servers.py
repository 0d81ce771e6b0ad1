"""The faults that follow from a server's `command` and `data_directory`, on real processes."""

import asyncio
import contextlib
import errno
import os
import shlex
import subprocess
import sys

import psutil
import pytest
from msgspec import structs

from stamphunt.faults import validation
from stamphunt.faults.actions.server_process import ServerProcess
from stamphunt.faults.host_config import Hooks, HookTable, load_host_config
from stamphunt.faults.links.sockets import read_socket_table
from stamphunt.faults.protocol import FaultError
from stamphunt.faults.syscalls.session import check_tracing
from stamphunt.faults.syscalls.tracer import CallSelector, TraceRequest
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.fault_settings import FaultGeneratorSettings, FaultSettings
from tests.support.described_servers import start_described_harness, start_line_servers
from tests.support.faults import create_fault_spec
from tests.support.namespaces import REPOSITORY, enter_namespaces
from tests.support.nodes import wait_until

FIRST = {"at": 0, "nodes": [0], "duration": "forever"}
TRACE = FIRST | {"action": "syscall_fault", "path": "chunk#"}
LINK = {"at": 1, "duration": "forever", "sides": [["server-0"], ["server-1"]]}


@pytest.fixture
def tracing():
    try:
        check_tracing(FaultSettings())
    except FaultError as error:
        pytest.skip(str(error))


def check_fault(directory, fault):
    config = load_host_config(directory / "hooks.toml")
    validation.check_faults(create_fault_spec(fault), 0, config, has_services=False)


async def test_kill_and_pause_hit_only_the_named_process(tmp_path):
    async with start_line_servers(tmp_path) as (killed, paused, other):
        pause = FIRST | {"action": "pause", "nodes": [1]}
        async with start_described_harness(tmp_path, FIRST, pause) as harness:
            await harness.wait_for_event(0)
            assert killed.first_process.poll() == -9
            await wait_until(lambda: paused.read_status("State") == "T")
            assert await other.call("a") == "re:a"
        assert [await server.call("b") for server in (killed, paused)] == ["re:b"] * 2
        assert killed.read_lines() == ["start", "b"]
        assert paused.first_process.poll() is None


@pytest.mark.parametrize("has_command", [False, True])
async def test_server_that_exits_after_a_full_disk_is_restarted_unless_a_command_ran(
    tmp_path, has_command
):
    hooks = {"fill": "true", "unfill": "true", "commands": {"remove": "true"}}
    fill = FIRST | {"action": "fill_disk", "duration": 0}
    command = fill | {"at": 1, "action": "command", "name": "remove", "nodes": [1]}
    async with (
        start_line_servers(tmp_path, **hooks) as (server, *_),
        start_described_harness(tmp_path, fill, command) as harness,
    ):
        await harness.wait_for_end(0)
        if has_command:
            harness.elapsed_seconds = 1
            await harness.wait_for_end(1)
        server.first_process.kill()
        server.first_process.wait()
        if has_command:
            await asyncio.sleep(1)
            assert not harness.executor.get_late_exits() and not await server.call("a")
        else:
            await wait_until(lambda: server.call("a"))
            await wait_until(lambda: not harness.executor.get_late_exits()["server", 0].is_down)


def test_server_that_was_down_when_the_agent_died_is_back_only_when_it_listens(tmp_path):
    script = "import socket, time; time.sleep(1); s = socket.create_server(('127.0.0.1', 0))"
    command = [sys.executable, "-c", f"{script}; time.sleep(600)", str(tmp_path)]
    process = ServerProcess(Hooks(HookTable(command=command), {}, tmp_path))
    try:
        process.start()
        assert process.list_sockets(read_socket_table()).listeners
    finally:
        process.kill()


async def test_wipe_needs_permission(tmp_path):
    wipe = FIRST | {"action": "wipe_disk", "duration": 0}
    async with start_line_servers(tmp_path) as servers:
        with pytest.raises(ConfigurationError, match=r'allow_destructive = \["wipe_disk"\]'):
            check_fault(tmp_path, wipe)
        async with start_described_harness(tmp_path, wipe) as harness:
            assert "allow_destructive" in (await harness.wait_for_end(0)).error
        assert servers[0].read_lines() == ["start"]


async def test_permitted_wipe_and_corruption_stay_in_the_data_directory(tmp_path):
    wipe = FIRST | {"action": "wipe_disk", "duration": 0}
    damage = {"at": 1, "action": "corrupt_disk", "nodes": [1], "damage": "zero", "file": 0}
    permission = {"allow_destructive": ["wipe_disk", "corrupt_disk"]}
    async with start_line_servers(tmp_path, **permission) as (wiped, damaged, other):
        (wiped.directory / "link").symlink_to(other.directory)
        check_fault(tmp_path, wipe)
        async with start_described_harness(tmp_path, wipe, damage) as harness:
            assert (await harness.wait_for_end(0)).confirmed
            replica = damaged.directory / harness.spec.layout.get_path(0)
            replica.parent.mkdir()
            replica.write_bytes(b"x" * 8192)
            harness.elapsed_seconds = 1
            await harness.wait_for_event(1)
        assert replica.read_bytes() == bytes(4096) + b"x" * 4096
        assert (os.listdir(wiped.directory), other.read_lines()) == ([], ["start"])
        assert await wiped.call("a") == "re:a"


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ({"data_directory": "absent"}, "is not a directory"),
        ({"data_directory": ".", "allow_destructive": ["wipe_disk"]}, "of the host's file"),
        ({"data_directory": "data0", "allow_destructive": ["wipe_disk"]}, "of server server-0"),
        ({"unit": "filesrv.service"}, "conflicts with `unit`"),
        ({"command": ["./absent"]}, "is not executable"),
        ({"get_pid": "cat pid"}, "also belongs to server server-0"),
    ],
)
async def test_wrong_description_is_refused(tmp_path, keys, expected):
    async with start_line_servers(tmp_path, **keys) as servers:
        (tmp_path / "pid").write_text(str(servers[0].first_process.pid))
        with pytest.raises(ConfigurationError, match=expected):
            check_fault(tmp_path, {"at": 0})


@pytest.mark.parametrize("has_get_pid", [False, True])
async def test_unit_that_runs_a_container_client_needs_get_pid(tmp_path, monkeypatch, has_get_pid):
    (tmp_path / "run").write_text("read line")
    arguments = {"executable": "/bin/sh", "cwd": tmp_path, "stdin": subprocess.PIPE}
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    async with start_line_servers(tmp_path) as (server, *_):
        hook = f"get_pid = 'echo {server.first_process.pid}'" * has_get_pid
        (tmp_path / "hooks.toml").write_text(f"[servers.0]\nunit = 'filesrv.service'\n{hook}")
        refusal = pytest.raises(ConfigurationError, match="only the client `docker run`")
        with subprocess.Popen(["docker", "run"], **arguments) as client:
            (tmp_path / "systemctl").write_text(f"#!/bin/sh\necho {client.pid}")
            (tmp_path / "systemctl").chmod(0o755)
            with contextlib.nullcontext() if has_get_pid else refusal:
                check_fault(tmp_path, FIRST | {"action": "pause"})


async def test_unit_is_stopped_and_started_through_systemctl(tmp_path, monkeypatch):
    async with start_line_servers(tmp_path) as (server, *_):
        (tmp_path / "hooks.toml").write_text("[servers.0]\nunit = 'filesrv.service'")
        (tmp_path / "pid").write_text(str(server.first_process.pid))
        (tmp_path / "systemctl").write_text(
            f"#!/bin/sh\ncd {tmp_path}\ncase $1 in\nshow) exec cat pid;;\nstop) echo 0 >pid;;\n"
            f"start) {shlex.join(server.command)} >log 2>&1 & echo $! >pid;;\nesac\n"
            'echo "$@" >>calls\n'
        )
        (tmp_path / "systemctl").chmod(0o755)
        monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
        async with start_described_harness(tmp_path, FIRST) as harness:
            await harness.wait_for_event(0)
            assert server.first_process.poll() == -9
        assert await server.call("a") == "re:a"
        expected = [f"{verb} filesrv.service" for verb in ("stop", "reset-failed", "start")]
        assert (tmp_path / "calls").read_text().splitlines() == expected


async def test_run_says_which_actions_it_lacks(tmp_path, capsys, monkeypatch):
    monkeypatch.setattr("platform.machine", lambda: "aarch64")
    monkeypatch.setattr("stamphunt.faults.requirements.find_packet_obstacle", lambda: "no root")
    validation._print_note.cache_clear()
    spec = create_fault_spec(fault_generator=FaultGeneratorSettings())
    spec = structs.replace(spec, contract=structs.replace(spec.contract, min_durable_copies=2))
    async with start_line_servers(tmp_path):
        config = load_host_config(tmp_path / "hooks.toml")
        validation.check_faults(spec, 0, config, has_services=False)
    assert validation.find_capabilities(spec, 0, config, False)[0].actions == ("kill", "pause")
    notes = capsys.readouterr().err
    assert "delay_link on server nodes: no root" in notes
    assert "syscall_fault on server nodes: it needs an x86-64 machine" in notes
    assert 'allow_destructive = ["wipe_disk"]' in notes
    assert "leaves out the metadata service" in notes


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ({"effect": "EIO", "call": "fdatasync", "ordinal": 2}, ["8192", "EIO", "8192"]),
        ({"effect": "ENOSPC", "call": "pwrite*", "call_count": 2}, ["ENOSPC", "ENOSPC", "8192"]),
        ({"effect": "short_write"}, ["4096", "8192", "8192"]),
        ({"effect": "kill", "call": "pwrite64", "ordinal": 2}, ["8192", "", ""]),
    ],
)
async def test_system_call_gets_its_effect(tracing, tmp_path, keys, expected):
    async with start_line_servers(tmp_path) as (server, *_):
        async with start_described_harness(tmp_path, TRACE | keys) as harness:
            assert (await harness.wait_for_event(0)).triggered_seconds is None
            assert await server.call("store other") == "8192"
            assert [await server.call(f"store chunk{number}") for number in range(3)] == expected
            event = await harness.wait_for_event(0, lambda event: event.triggered_seconds)
            assert event.detail.startswith(keys["effect"]) and event.detail.endswith(" chunk#")
        if keys["effect"] == "kill":
            assert (server.directory / "chunk1").stat().st_size == 0  # it died before the write
        assert await server.call("store chunk3") == "8192"
        assert server.read_status("TracerPid") == "0"


@pytest.mark.parametrize("action", [0x50000 | errno.ENOSYS, 0x80000000], ids=["errno", "kill"])
@pytest.mark.parametrize(("call", "expected_sizes"), [("openat", []), ("pwrite64", [0])])
async def test_failed_call_has_its_error_and_no_effect_under_seccomp(
    tracing, tmp_path, action, call, expected_sizes
):
    async with start_line_servers(tmp_path) as (server, *_):
        assert await server.call(f"confine {action}") == "0"
        fault = TRACE | {"effect": "EIO", "call": call}
        async with start_described_harness(tmp_path, fault) as harness:
            await harness.wait_for_event(0)
            assert await server.call("store chunk0") == "EIO"
            assert await server.call("store other") == "8192"
        assert [path.stat().st_size for path in server.directory.glob("chunk0")] == expected_sizes


async def test_server_whose_command_fails_is_named(tmp_path):
    (tmp_path / "hooks.toml").write_text("[servers.1]\ncommand = ['sh', '-c', 'exit 3']")
    with pytest.raises(ConfigurationError, match="server-1: `command` exited with code 3"):
        async with start_described_harness(tmp_path, FIRST | {"nodes": [1]}):
            pass


async def test_fault_that_matches_no_call_is_not_confirmed(tracing, tmp_path):
    async with (
        start_line_servers(tmp_path),
        start_described_harness(tmp_path, TRACE | {"duration": 0}) as harness,
    ):
        event = await harness.wait_for_end(0)
    assert (event.confirmed, event.skipped) == (False, True)


async def test_server_that_is_down_is_traced_once_it_is_ready(tracing, tmp_path):
    ready = "until [ -e data0/chunk0 ]; do sleep 0.01; done"
    kill = FIRST | {"id": "kill", "duration": 1}
    async with (
        start_line_servers(tmp_path, ready=ready) as (server, *_),
        start_described_harness(tmp_path, kill, TRACE | {"after_start_of": "kill"}) as harness,
    ):
        await harness.wait_for_event(1)
        await wait_until(lambda: server.call("store chunk0"))
        assert not (await harness.wait_for_end(0)).error
        async with asyncio.timeout(60):
            while await server.call("store chunk1"):
                pass
        await harness.wait_for_event(1, lambda event: event.triggered_seconds)


async def test_tracer_selects_a_class_and_reports_those_that_it_saw(tracing, tmp_path):
    fault = FIRST | {"action": "syscall_fault", "effect": "delay", "delay": 0.001, "duration": 3}
    async with (
        start_line_servers(tmp_path) as (server, *_),
        start_described_harness(tmp_path, fault) as harness,
    ):
        while (event := await harness.wait_for_event(0)).end_seconds is None:
            assert await server.call("store chunk17") == "8192"
    classes = {f"{call} {path}" for call, path, _ in event.observed_calls}
    assert classes == {"openat chunk#", "pwrite64 chunk#", "fdatasync chunk#", "sendto socket"}
    assert event.detail.removeprefix("delay at ") in classes


@pytest.mark.parametrize(
    ("hit_classes", "last_rename_step", "expected"),
    [([], 3000, "rename"), ([(("rename", "f"), 1)], 3000, "fsync"), ([], 500, "fsync")],
)
def test_rarest_class_that_recurs_is_selected_first(hit_classes, last_rename_step, expected):
    request = TraceRequest(
        pids=[], directory="", observation_seconds=1, hit_classes=hit_classes, effect="kill"
    )
    selector, selected = CallSelector(request), []
    for step in range(3000):
        is_rename = step % 200 == 199 and step < last_rename_step
        name = "rename" if is_rename else "write" if step % 10 else "fsync"
        selected += [name] * selector.select_call((name, "f"), step / 1000)
    assert selected == [expected]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("host", "keys"),
    [("127.0.0.1", {}), ("::1", {}), ("127.0.0.1", {"sides": [], "nodes": [0]})],
    ids=["sides", "ipv6", "whole-server"],
)
async def test_partition_cuts_old_and_new_connections(request, tmp_path, host, keys):
    if not enter_namespaces(request):
        return
    async with start_line_servers(tmp_path, host) as (first, second, third):
        async with start_described_harness(tmp_path, LINK | keys | {"action": "partition"}) as run:
            await first.exchange_lines(second, "before")
            run.elapsed_seconds = 1
            await run.wait_for_event(0)
            await first.send(second, "old") if not keys else await second.send(first, "old")
            await second.send(first, "new", "dial")
            for number in range(20):
                await third.exchange_lines(second, f"a{number}", "dial")
                await second.exchange_lines(third, f"b{number}", "dial")
            assert not {"old", "new"} & {*first.read_lines(), *second.read_lines()}
        await first.wait_for_line("new")
        await (first if keys else second).wait_for_line("old")


@pytest.mark.slow
async def test_held_packets_arrive_in_order_after_their_sender_has_died(request, tmp_path):
    if not enter_namespaces(request):
        return
    delay = LINK | {"action": "delay_link", "min_packet_size": 1000, "duration": 5, "at": 0}
    cut = LINK | {"action": "partition", "duration": 0, "sides": [["server-1"], ["server-2"]]}
    async with (
        start_line_servers(tmp_path) as (first, second, _),
        start_described_harness(tmp_path, delay, FIRST | {"at": 1}, cut) as harness,
    ):
        await harness.wait_for_event(0)
        await first.exchange_lines(second, "small")
        await second.send(first, "y" * 2000)
        await first.wait_for_line("y" * 2000)
        await first.send(second, "x" * 2000)
        await harness.wait_for_event(0, lambda event: event.triggered_seconds)
        await first.send(second, "later")
        harness.elapsed_seconds = 1
        await harness.wait_for_event(1)
        await harness.wait_for_end(2)
        assert second.read_lines() == ["start", "small"]
        await second.wait_for_line("later")
        assert second.read_lines().index("x" * 2000) < second.read_lines().index("later")


@contextlib.asynccontextmanager
async def run_doomed_agent(directory, *faults, kills_children=True):
    """On exit, the agent gets SIGKILL. With `kills_children`, so does all that it has started."""
    script = (
        "import asyncio; from tests.support.described_servers import run_agent_until_killed; "
        f"asyncio.run(run_agent_until_killed({str(directory)!r}, *{faults!r}))"
    )
    agent = await asyncio.create_subprocess_exec(
        sys.executable, "-c", script, cwd=REPOSITORY, stdout=subprocess.PIPE
    )
    try:
        assert await agent.stdout.readline() == b"applied\n"
        yield agent
    finally:
        (process := psutil.Process(agent.pid)).suspend()
        for child in process.children(recursive=True) if kills_children else []:
            child.kill()
        agent.kill()
        await agent.wait()


@pytest.mark.parametrize("uses_hooks", [False, True])
async def test_sigkill_of_the_agent_leaves_no_server_stopped(tmp_path, uses_hooks):
    hooks = {"pause": "kill -STOP $(cat pid)", "resume": "kill -CONT $(cat pid)"}
    async with start_line_servers(tmp_path, **(hooks if uses_hooks else {})) as (server, *_):
        (tmp_path / "pid").write_text(str(server.first_process.pid))
        pause = FIRST | {"action": "pause"}
        async with run_doomed_agent(tmp_path, pause, kills_children=not uses_hooks):
            await wait_until(lambda: server.read_status("State") == "T")
        assert await asyncio.wait_for(server.call("a"), 30) == "re:a"


@pytest.mark.parametrize("kills_children", [False, True])
async def test_sigkill_of_the_agent_leaves_no_server_traced(tracing, tmp_path, kills_children):
    fault = TRACE | {"effect": "delay", "delay": 3600}
    async with start_line_servers(tmp_path) as (server, *_):
        async with run_doomed_agent(tmp_path, fault, kills_children=kills_children) as agent:
            reply = asyncio.create_task(server.call("store chunk1"))
            assert await agent.stdout.readline() == b"triggered\n"
            assert server.read_status("TracerPid") != "0" and not reply.done()
        assert await asyncio.wait_for(reply, 30) == "8192"
        assert server.read_status("TracerPid") == "0"


@pytest.mark.slow
async def test_sigkill_of_the_agent_leaves_no_packet_held_or_filtered(request, tmp_path):
    if not enter_namespaces(request, "nft"):
        return
    delay = LINK | {"action": "delay_link", "at": 0}
    cut = delay | {"action": "partition", "sides": [["server-1"], ["server-2"]]}
    async with start_line_servers(tmp_path) as (first, second, third):
        async with run_doomed_agent(tmp_path, delay, cut) as agent:
            await third.send(second, "dropped")
            await first.send(second, "held")
            assert await agent.stdout.readline() == b"triggered\n"
            assert second.read_lines() == ["start"] and list_tables()
        assert not list_tables()
        await second.wait_for_line("held")
        await second.wait_for_line("dropped")


@pytest.mark.slow
async def test_sigkill_of_the_agent_ends_the_partition_of_a_history_node(request, tmp_path):
    if not enter_namespaces(request, "nft"):
        return
    (tmp_path / "hooks.toml").touch()
    cut = FIRST | {"action": "partition", "role": "checker"}
    async with run_doomed_agent(tmp_path, cut, kills_children=False):
        assert list_tables()
    await wait_until(lambda: not list_tables())


def list_tables():
    return subprocess.run(["nft", "list", "tables"], capture_output=True, check=True).stdout
