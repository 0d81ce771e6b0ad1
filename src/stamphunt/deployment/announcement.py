"""The etcd keys through which the machines of a cluster learn which run to take part in."""

import asyncio
import errno
import os
import secrets
import select
import socket
import time
from collections.abc import Awaitable, Callable, Container, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from typing import TypeVar

from msgspec import Raw, Struct, msgpack, structs
from xxhash import xxh3_64_hexdigest

from stamphunt.deployment.cluster_file import Cluster
from stamphunt.deployment.machine import compute_spec_checksum, normalize_spec, open_etcd
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import Entry, MetadataStore
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.run import RunSpec

T = TypeVar("T")

REMOVAL_TIMEOUT_SECONDS = 3600.0

_KEY = "current"
_REPLY_TIMEOUT_SECONDS = 60.0
_POLL_INTERVAL_SECONDS = 0.25
_TIMEOUT_SECONDS = 15.0
_READ_INTERVAL_SECONDS = 20.0  # a member that is cut off keeps its watches open


class Announcement(Struct):
    """Every machine reads it, so the run's description is in a key of its own."""

    run_id: int
    # After the run, machines keep only the history nodes up, which answer `explain`.
    is_running: bool
    is_verify: bool = False
    cleaning_id: int = 0  # if not 0, the machines remove the run's data; random for each request
    fault_check_id: int = 0  # likewise, but they only report whether a fault has not been undone
    spec_checksum: int = 0  # makes the machines restart for a continuation, or for new addresses

    def has_running_run(self, spec: RunSpec, is_verify: bool) -> bool:
        expected = True, is_verify, compute_spec_checksum(spec)
        return (self.is_running, self.is_verify, self.spec_checksum) == expected


class CleaningReport(Struct):
    is_done: bool
    error: str = ""


class Announcer:
    """Methods block, and raise ConfigurationError if etcd stays unavailable."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._store = open_etcd(cluster)
        self._watch = ExitStack()
        self._watch_descriptor: int | None = None
        self._next_read_time = 0.0
        self._watched: Announcement | None = None

    def read_announcement(self) -> Announcement | None:
        """Return the cluster's current or last run."""
        entry = self._retry_request(lambda: self._store.get(_KEY))
        return _decode(entry) if entry else None

    def poll_announcement(self) -> Announcement | None:
        """Like `read_announcement`, but with few requests while a watch shows no change."""
        if self._watch_descriptor is None or select.select([self._watch_descriptor], [], [], 0)[0]:
            self._watch.close()
            self._watch_descriptor, self._next_read_time = None, 0.0
            with suppress(OSError):  # then the read finds a member that answers
                self._watch_descriptor = self._watch.enter_context(self._store.watch_key(_KEY))
        if time.monotonic() >= self._next_read_time:
            self._watched = self.read_announcement()
            self._next_read_time = time.monotonic() + _READ_INTERVAL_SECONDS
        return self._watched

    def read_spec(self, announcement: Announcement) -> RunSpec:
        if (spec := self.find_spec(announcement.run_id)) is None:
            raise ConfigurationError(f"run {announcement.run_id:016x} was deleted from etcd")
        return spec

    def find_spec(self, run_id: int) -> RunSpec | None:
        entry = self._retry_request(lambda: self._store.get(f"{run_id:016x}/spec"))
        return msgpack.decode(entry.value, type=RunSpec) if entry else None

    def announce_run(self, spec: RunSpec, is_running: bool, is_verify: bool = False) -> None:
        run_id = spec.layout.run_id
        self._put_value(f"{run_id:016x}/spec", normalize_spec(spec))
        checksum = compute_spec_checksum(spec)
        announcement = Announcement(run_id, is_running, is_verify, spec_checksum=checksum)
        self._put_value(_KEY, announcement)

    @contextmanager
    def announce_cleaning(self, spec: RunSpec, is_fault_check: bool) -> Iterator[None]:
        """Afterwards the cluster's last run is announced again, unless it has been cleaned."""
        run_id, previous = spec.layout.run_id, self.read_announcement()
        previous_spec = self._retry_request(lambda: self._store.get(f"{run_id:016x}/spec"))
        self._retry_request(lambda: self._store.delete_prefix(f"{run_id:016x}/cleaning/"))
        self._put_value(f"{run_id:016x}/spec", normalize_spec(spec))
        request_id = 1 + secrets.randbits(62)
        if is_fault_check:
            self._put_value(_KEY, Announcement(run_id, False, fault_check_id=request_id))
        else:
            self._put_value(_KEY, Announcement(run_id, False, cleaning_id=request_id))
        try:
            yield
        finally:
            if previous and (is_fault_check or previous.run_id != run_id):
                if previous_spec:
                    self._put_value(f"{run_id:016x}/spec", Raw(previous_spec.value))
                self._put_value(_KEY, previous)
            else:
                self._retry_request(lambda: self._store.delete(_KEY))

    def report_cleaning(self, run_id: int, machine_name: str, report: CleaningReport) -> None:
        self._put_value(f"{run_id:016x}/cleaning/{machine_name}", report)

    def read_cleaning_reports(self, run_id: int) -> dict[str, CleaningReport]:
        prefix = f"{run_id:016x}/cleaning/"
        return {
            key.removeprefix(prefix): msgpack.decode(entry.value, type=CleaningReport)
            for key, entry in self._retry_request(lambda: self._store.get_prefix(prefix)).items()
        }

    def collect_cleaning_errors(self, spec: RunSpec, is_fault_check: bool = False) -> list[str]:
        """Have the other machines clean or check. Return once all are done, or one has an error."""
        run_id, names = spec.layout.run_id, spec.machine_names[1:]
        with self.announce_cleaning(spec, is_fault_check):
            start = time.monotonic()
            while True:
                reports = self.read_cleaning_reports(run_id)
                if errors := [f"machine {n}: {r.error}" for n, r in reports.items() if r.error]:
                    return errors
                silent = [name for name in names if name not in reports]
                waiting = silent or [name for name in names if not reports[name].is_done]
                if not waiting:
                    return []
                timeout = _REPLY_TIMEOUT_SECONDS if silent else 2 * REMOVAL_TIMEOUT_SECONDS
                if time.monotonic() > start + timeout:
                    raise ConfigurationError(
                        f"machines {waiting[:10]} did not answer within {timeout:g} s. "
                        "Is `stamphunt node` running there?"
                    )
                time.sleep(_POLL_INTERVAL_SECONDS)

    def exchange_owner_token(
        self, run_id: int, known: Container[int], new_token: int | None
    ) -> list[int]:
        """Return the stored token, if any, after writing `new_token` unless it is not `known`."""
        key = f"{run_id:016x}/owner"
        entry = self._retry_request(lambda: self._store.get(key))
        tokens = [msgpack.decode(entry.value, type=int)] if entry else []
        if new_token is None or not all(token in known for token in tokens):
            return tokens
        self._put_value(key, new_token)
        return [new_token]

    def delete_run_keys(self, run_id: int) -> None:
        self._retry_request(lambda: self._store.delete_prefix(f"{run_id:016x}/"))

    def close(self) -> None:
        self._store.close()

    def _put_value(self, key: str, value: object) -> None:
        self._retry_request(lambda: self._store.put(key, msgpack.encode(value)))

    def _retry_request(self, request: Callable[[], Awaitable[T]]) -> T:
        return run_requests(self._cluster, request)


def run_requests(
    cluster: Cluster, send: Callable[[], Awaitable[T]], timeout_seconds: float = _TIMEOUT_SECONDS
) -> T:
    """Repeat `send` until etcd answers. It blocks, and raises ConfigurationError at the timeout."""
    errors: list[object] = ["no reply"]
    try:
        return asyncio.run(
            asyncio.wait_for(retry_until_available(send, errors.append), timeout_seconds)
        )
    except TimeoutError:
        raise ConfigurationError(f"etcd = {cluster.etcd} is unavailable: {errors[-1]}") from None


async def is_run_announced(store: MetadataStore, spec: RunSpec, is_verify: bool) -> bool:
    """`store` has the cluster's keys."""
    entry = await retry_until_available(lambda: store.get(_KEY))
    return entry is not None and _decode(entry).has_running_run(spec, is_verify)


async def end_announced_run(store: MetadataStore, spec: RunSpec, is_verify: bool) -> None:
    """Leave the announcement of any other run or command as it is."""

    async def swap_announcement() -> bool:
        entry = await store.get(_KEY)
        if entry is None or not (current := _decode(entry)).has_running_run(spec, is_verify):
            return True
        ended = msgpack.encode(structs.replace(current, is_running=False, is_verify=False))
        return await store.compare_and_swap(_KEY, entry.version, ended) is not None

    while not await retry_until_available(swap_announcement):
        pass


def _decode(entry: Entry) -> Announcement:
    return msgpack.decode(entry.value, type=Announcement)


@contextmanager
def lock_cluster(cluster: Cluster | None) -> Iterator[None]:
    """Admit one command at a time to the announcement. All run on the coordinator's machine.

    The lock is an abstract socket, which the kernel releases when this process dies.
    """
    if cluster is None:
        yield
        return
    name = xxh3_64_hexdigest(msgpack.encode([cluster.name, sorted(cluster.etcd)]))
    with socket.socket(socket.AF_UNIX) as lock:
        try:
            lock.bind(f"\0stamphunt-cluster-{name}")
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
            raise ConfigurationError(
                f"cluster {cluster.name!r} is busy with another `stamphunt` command"
            ) from None
        os.register_at_fork(after_in_child=lock.close)  # a node may hang in the kernel
        yield


def read_current_run(cluster: Cluster) -> tuple[RunSpec, bool] | None:
    """Return the cluster's current or last run, and whether it is running."""
    with closing(Announcer(cluster)) as announcer:
        announcement = announcer.read_announcement()
        return (
            (announcer.read_spec(announcement), announcement.is_running) if announcement else None
        )


def announce_run(
    cluster: Cluster, spec: RunSpec, is_running: bool, is_verify: bool = False
) -> None:
    with closing(Announcer(cluster)) as announcer:
        announcer.announce_run(spec, is_running, is_verify)
