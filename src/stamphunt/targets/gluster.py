"""The adapter for replicated and distributed-replicated GlusterFS volumes.

It asks a FUSE mount, so it needs neither the `gluster` command nor access to glusterd. The mount's
translator graph lists the bricks, and each file's pathinfo attribute names its replica set.
"""

import os
import re
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from stamphunt.model.errors import ConfigurationError
from stamphunt.model.placement import Placement
from stamphunt.model.scenario import Contract, Scenario
from stamphunt.targets.mounted import MountedTarget, MountOptions
from stamphunt.targets.registry import get_options
from stamphunt.targets.threaded import run_in_thread

_GRAPH_PATH = ".meta/graphs/active/volfile"
_PATHINFO_ATTRIBUTE = "glusterfs.pathinfo"
_HEAL_WINDOW_SECONDS = 660.0  # cluster.heal-timeout, 600 s by default, and a minute to heal
_UNSUPPORTED_TRANSLATORS = {"features/shard": "sharded", "cluster/disperse": "dispersed"}


@dataclass(frozen=True)
class GlusterVolume:
    bricks: list[str]  # "host:/path", in the volume's order
    replica_sets: dict[str, list[str]]  # the bricks that hold data, by replicate translator


def parse_graph(text: str) -> GlusterVolume:
    """Parse a client's volfile. Raises ConfigurationError unless bricks hold plain copies."""
    bricks: dict[str, str] = {}
    replica_sets: dict[str, list[str]] = {}
    # A translator is defined before those that use it.
    for name, body in re.findall(r"^volume (\S+)$(.*?)^end-volume", text, re.M | re.S):
        fields = dict(re.findall(r"^\s*(?:option )?(\S+) (.+)$", body, re.M))
        if kind := _UNSUPPORTED_TRANSLATORS.get(fields["type"]):
            raise ConfigurationError(
                f"the volume is {kind}, so its bricks hold no plain copies of its files; "
                "adapter = 'posix' without replica directories judges its reads"
            )
        if fields["type"] == "protocol/client":
            bricks[name] = f"{fields['remote-host']}:{fields['remote-subvolume']}"
        elif fields["type"] == "cluster/replicate":
            members = [bricks[member] for member in fields["subvolumes"].split()]
            has_arbiter = "arbiter-count" in fields or "thin-arbiter" in fields
            replica_sets[name] = members[:-1] if has_arbiter else members
    if not replica_sets:
        raise ConfigurationError("the volume is not replicated")
    return GlusterVolume(list(bricks.values()), replica_sets)


def read_volume(mount: Path) -> GlusterVolume:
    try:
        return parse_graph((mount / _GRAPH_PATH).read_text(errors="replace"))
    except OSError as error:
        raise ConfigurationError(
            f"mount {mount} is not the root of a mounted GlusterFS volume. Is it a bare mount "
            f"point? {_GRAPH_PATH}: {error.strerror}"
        ) from error


class GlusterTarget(MountedTarget):
    options_type = MountOptions
    replica_marker = ".glusterfs"

    @classmethod
    def get_contract(cls, scenario: Scenario) -> Contract:
        volume = read_volume(Path(get_options(scenario).mounts[0]))
        replica_count = min(map(len, volume.replica_sets.values()))
        return Contract(heal_window=_HEAL_WINDOW_SECONDS, replica_count=replica_count)

    @classmethod
    def get_server_names(cls, scenario: Scenario) -> list[str]:
        return read_volume(Path(get_options(scenario).mounts[0])).bricks

    def check_mount(self, mount: Path) -> None:
        if (bricks := read_volume(mount).bricks) != self.context.spec.server_names:
            raise ConfigurationError(
                f"the mounts do not show the same files: mount {mount} has the bricks {bricks}, "
                f"but the run was planned for {self.context.spec.server_names}"
            )

    async def get_placement(self) -> Placement:
        return await run_in_thread(self._query_placement)

    def get_replica_directory(self, server_index: int) -> Path:
        return Path("/" + self.context.spec.server_names[server_index].partition(":/")[2])

    def _query_placement(self) -> Placement:
        """Use only the translator's name: pathinfo omits dead bricks and has other host names."""
        spec, mount = self.context.spec, self.mounts[0]
        try:
            volume = read_volume(mount)
        except ConfigurationError as error:  # during the run this is a fault, and is retried
            raise OSError(str(error)) from error
        if volume.bricks != spec.server_names:
            raise ConfigurationError(f"the volume's bricks changed during the run: {volume.bricks}")
        set_indexes = {name: index for index, name in enumerate(volume.replica_sets)}
        table = np.empty(spec.layout.file_count + 1, np.int64)
        for file_index in range(len(table)):
            path = mount / spec.layout.get_path(file_index)
            pathinfo = os.getxattr(path, _PATHINFO_ATTRIBUTE).decode(errors="replace")
            match = re.search(r"<REPLICATE:([^>]+)>", pathinfo)
            if match is None or match[1] not in set_indexes:
                raise OSError(f"{_PATHINFO_ATTRIBUTE} of {path} names no replica set: {pathinfo!r}")
            table[file_index] = set_indexes[match[1]]
        indexes = {brick: index for index, brick in enumerate(volume.bricks)}
        return Placement(
            replica_sets=[
                [indexes[name] for name in item] for item in volume.replica_sets.values()
            ],
            unit_blocks=spec.layout.file_blocks,
            units_per_file=1,
            table=table,
        )
