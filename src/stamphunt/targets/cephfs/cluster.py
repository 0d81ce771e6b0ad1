"""Fetches the OSD map and decodes it with `osdmaptool`, and reads file layouts from a mount.

`ceph` finds the cluster by itself, through CEPH_CONF and CEPH_ARGS or /etc/ceph.
"""

import json
import os
import re
import tempfile
from dataclasses import dataclass, field, replace
from functools import lru_cache, partial
from pathlib import Path

from stamphunt.targets.cephfs.monitor import TIMEOUT_SECONDS, MonitorConnection
from stamphunt.targets.store_queries import query_in_threads, run_program
from stamphunt.targets.threaded import run_in_thread

_MAX_SKIPPED_EPOCHS = 16
_MAP_HEADER = re.compile(r"^epoch (\d+)\nfsid (\S+)$", re.M)
_POOL_LINE = re.compile(
    r"^pool (\d+) '(.*)' (\w+) (?:profile \S* )?size (\d+) min_size (\d+) .*?"
    r"object_hash (\S+) pg_num (\d+) ",
    re.M,
)
_OSD_LINE = re.compile(r"^(osd\.\d+) +(up|down) +(in|out) ", re.M)
_GROUP_LINE = re.compile(r"^(\d+\.[0-9a-f]+)\t\[([\d,]*)\]\t", re.M)


@dataclass(frozen=True)
class Pool:
    pool_id: int
    pool_name: str
    size: int
    min_size: int
    pg_num: int
    has_plain_copies: bool


@dataclass(frozen=True)
class OsdMap:
    epoch: int
    cluster_id: str
    pools: dict[str, Pool]  # by name and by ID
    osd_names: list[str]
    acting_sets: dict[str, tuple[str, ...]]  # OSD names by placement group, such as "1.7f"
    # By placement group: an epoch since which its acting set is unchanged. See `advance_osd_map`.
    versions: dict[str, int] = field(default_factory=dict)
    unused_osd_names: list[str] = field(default_factory=list)  # down and out


@dataclass(frozen=True)
class FileLayout:
    object_size: int
    stripe_count: int
    pool: str
    namespace: str

    @property
    def has_plain_objects(self) -> bool:
        """Each object is one range of the file, and its key needs no escaping."""
        return self.stripe_count == 1 and bool(re.fullmatch(r"[\w.-]*", self.namespace, re.ASCII))


def query_osd_map(epoch: int = 0, monitor: MonitorConnection | None = None) -> OsdMap:
    """Get a map from a monitor, by default the current one. The manager's `pg dump` would lag."""
    if monitor:
        return _decode_osd_map(monitor.fetch_osd_map(epoch))
    with tempfile.TemporaryDirectory(prefix="stamphunt-") as directory:
        path = Path(directory, "osdmap")
        _run_ceph("osd", "getmap", *([str(epoch)] if epoch else []), "--out-file", str(path))
        return _decode_osd_map(path.read_bytes())


async def advance_osd_map(
    previous: OsdMap | None, monitor: MonitorConnection | None = None
) -> OsdMap:
    """Return the current map with `versions`, which follow every epoch since `previous`.

    Ceph commonly changes an acting set and changes it back, as with `pg_temp` during a backfill.
    """
    query = partial(query_osd_map, monitor=monitor)
    current = await run_in_thread(query)
    if previous and previous.epoch == current.epoch:
        return previous
    epochs = range(previous.epoch + 1 if previous else current.epoch, current.epoch)
    skipped = await query_in_threads(query, epochs if len(epochs) <= _MAX_SKIPPED_EPOCHS else [])
    versions = dict.fromkeys(current.acting_sets, current.epoch)
    if previous and len(skipped) == len(epochs):
        earlier_maps = [previous, *skipped.values()]
        for group, servers in current.acting_sets.items():
            if all(item.acting_sets.get(group) == servers for item in earlier_maps):
                versions[group] = previous.versions[group]
    return replace(current, versions=versions)


def resolve_pool(layout: FileLayout, osd_map: OsdMap) -> FileLayout:
    """Replace the pool's name by its ID. A mount may have an older map, with a former name."""
    epoch, distance = osd_map.epoch, 1
    while layout.pool not in osd_map.pools:
        if distance >= epoch:
            raise OSError(f"no OSD map has the pool {layout.pool!r}; mount the file system again")
        osd_map, distance = query_osd_map(epoch - distance), 2 * distance
    return replace(layout, pool=str(osd_map.pools[layout.pool].pool_id))


@lru_cache(maxsize=1)
def _decode_osd_map(data: bytes) -> OsdMap:
    with tempfile.TemporaryDirectory(prefix="stamphunt-") as directory:
        Path(path := f"{directory}/osdmap").write_bytes(data)
        # Not `--dump json`: that of Ceph 18 aborts if a placement group has no OSD that is up.
        text = run_program("osdmaptool", path, "--print")
        groups = run_program("osdmaptool", path, "--test-map-pgs-dump")
    header, osds = _MAP_HEADER.search(text), _OSD_LINE.findall(text)
    pools = []
    for number, name, kind, size, min_size, hash_name, count in _POOL_LINE.findall(text):
        is_plain = (kind, hash_name) == ("replicated", "rjenkins")
        pools.append(Pool(int(number), name, int(size), int(min_size), int(count), is_plain))
    if not header or len(pools) + len(osds) != len(re.findall(r"^(?:pool |osd\.)\d", text, re.M)):
        raise OSError(f"the output of `osdmaptool --print` was not recognized: {text[:500]!r}")
    return OsdMap(
        epoch=int(header[1]),
        cluster_id=header[2],
        pools={key: pool for pool in pools for key in (str(pool.pool_id), pool.pool_name)},
        osd_names=[name for name, _, _ in osds],
        unused_osd_names=[name for name, *state in osds if state == ["down", "out"]],
        acting_sets={
            group: tuple(f"osd.{number}" for number in members.split(",") if number)
            for group, members in _GROUP_LINE.findall(groups)
        },
    )


def query_osd_host(osd_name: str) -> str:
    return str(json.loads(_run_ceph("osd", "find", osd_name, "--format", "json")).get("host", ""))


def read_cluster_id(mount: Path) -> str:
    return os.getxattr(mount, "ceph.cluster_fsid").decode()


def read_file_layout(path: Path) -> FileLayout:
    return _parse_layout(os.getxattr(path, "ceph.file.layout"))


def read_inherited_layout(directory: Path) -> FileLayout:
    """Return the layout of new files in `directory`: that of its nearest ancestor that has one."""
    try:
        return _parse_layout(os.getxattr(directory, "ceph.dir.layout"))
    except OSError:
        if directory.resolve().is_mount():
            raise
        return read_inherited_layout(directory.resolve().parent)


def _parse_layout(attribute: bytes) -> FileLayout:
    fields = dict(re.findall(r"(\w+)=(\S+)", attribute.decode(errors="replace")))
    return FileLayout(
        int(fields["object_size"]),
        int(fields["stripe_count"]),
        fields["pool"],
        fields.get("pool_namespace", ""),
    )


def _run_ceph(*arguments: str) -> str:
    return run_program("ceph", "--connect-timeout", str(TIMEOUT_SECONDS), *arguments)
