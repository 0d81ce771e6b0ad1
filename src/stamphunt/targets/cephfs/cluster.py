"""Reads the OSD map with the programs `ceph` and `osdmaptool`, and file layouts from a mount.

`ceph` finds the cluster by itself, through CEPH_CONF and CEPH_ARGS or /etc/ceph.
"""

import json
import os
import re
import tempfile
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec import Struct

from stamphunt.targets.store_queries import run_program

_REPLICATED_POOL_TYPE = 1
_RJENKINS_HASH = 2
_CONNECT_TIMEOUT_SECONDS = 20
_GROUP_LINE = re.compile(r"^(\d+\.[0-9a-f]+)\t\[([\d,]*)\]\t", re.M)


class Pool(Struct, frozen=True):
    pool_id: int = msgspec.field(name="pool")
    pool_name: str
    type: int
    size: int
    min_size: int
    pg_num: int
    object_hash: int

    @property
    def has_plain_copies(self) -> bool:
        return self.type == _REPLICATED_POOL_TYPE and self.object_hash == _RJENKINS_HASH


class _Osd(Struct, frozen=True):
    osd: int


class _MapDump(Struct, frozen=True):
    fsid: str
    pools: list[Pool]
    osds: list[_Osd]


@dataclass(frozen=True)
class OsdMap:
    cluster_id: str
    pools: dict[str, Pool]  # by name and by ID
    osd_names: list[str]
    acting_sets: dict[str, tuple[str, ...]]  # OSD names by placement group, such as "1.7f"


@dataclass(frozen=True)
class FileLayout:
    object_size: int
    stripe_count: int
    pool: str
    namespace: str


def query_osd_map() -> OsdMap:
    """Get the current map from a monitor. The manager's `pg dump` would lag behind it."""
    with tempfile.TemporaryDirectory(prefix="stamphunt-") as directory:
        path = f"{directory}/osdmap"
        _run_ceph("osd", "getmap", "--out-file", path)
        dump = msgspec.json.decode(run_program("osdmaptool", path, "--dump", "json"), type=_MapDump)
        groups = run_program("osdmaptool", path, "--test-map-pgs-dump")
    return OsdMap(
        cluster_id=dump.fsid,
        pools={key: pool for pool in dump.pools for key in (str(pool.pool_id), pool.pool_name)},
        osd_names=[f"osd.{osd.osd}" for osd in dump.osds],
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
    return run_program("ceph", "--connect-timeout", str(_CONNECT_TIMEOUT_SECONDS), *arguments)
