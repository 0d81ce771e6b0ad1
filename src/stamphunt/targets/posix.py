"""The adapter for any mounted file system whose servers each hold a copy of every file."""

from pathlib import Path

import numpy as np
from msgspec import structs

from stamphunt.model.errors import ConfigurationError
from stamphunt.model.placement import Placement
from stamphunt.model.scenario import Contract, Scenario
from stamphunt.model.scripted_files import FileLocation
from stamphunt.targets.mounted import AbsolutePath, MountedTarget, MountOptions
from stamphunt.targets.protocol import ReplicaUnavailableError
from stamphunt.targets.registry import get_options

_HEAL_WINDOW_SECONDS = 60.0


class PosixOptions(MountOptions, frozen=True, kw_only=True):
    replica_directories: list[AbsolutePath] = []
    servers: list[str] = []
    replica_template: AbsolutePath | None = None  # with {server} and {index} replaced


class PosixTarget(MountedTarget):
    options_type = PosixOptions

    @classmethod
    def get_contract(cls, scenario: Scenario) -> Contract:
        replica_count = len(_list_replica_directories(get_options(scenario)))
        contract = Contract(
            heal_window=_HEAL_WINDOW_SECONDS,
            replica_count=replica_count or 3,
            atomic_append=False,  # a client's cache, as in NFS, may write pages back in any order
        )
        # NFS caches attributes for up to 60 s by default, which equals the default heal window.
        window = min(scenario.contract.heal_window or _HEAL_WINDOW_SECONDS, _HEAL_WINDOW_SECONDS)
        window = max(window, contract.metadata_cache_window)
        return structs.replace(contract, metadata_cache_window=window)

    @classmethod
    def get_server_names(cls, scenario: Scenario) -> list[str]:
        options: PosixOptions = get_options(scenario)
        directories = _list_replica_directories(options)
        names = options.servers or directories
        if len(set(names)) < len(names):
            raise ConfigurationError(f"[target] names a server or a replica twice: {names}")
        return names

    async def get_placement(self) -> Placement:
        spec = self.context.spec
        server_count = len(_list_replica_directories(get_options(spec.scenario)))
        return Placement(
            replica_sets=[list(range(server_count))],
            unit_blocks=spec.layout.file_blocks,
            units_per_file=1,
            table=np.zeros(1, np.int64),
        )

    async def locate_file(self, path: str) -> FileLocation:
        return FileLocation(tuple(range(len(self.context.spec.server_names))))

    def get_replica_directory(self, server_index: int) -> Path:
        directories = _list_replica_directories(get_options(self.context.spec.scenario))
        if not directories:
            raise ReplicaUnavailableError("[target] has no replica_directories or replica_template")
        return Path(directories[server_index])


def _list_replica_directories(options: PosixOptions) -> list[str]:
    directories, servers = options.replica_directories, options.servers
    if options.replica_template is not None:
        if directories or not servers:
            raise ConfigurationError(
                "target.replica_template needs target.servers, and no target.replica_directories"
            )
        return [
            options.replica_template.replace("{server}", name).replace("{index}", str(index))
            for index, name in enumerate(servers)
        ]
    if directories and servers and len(directories) != len(servers):
        raise ConfigurationError(
            f"target.servers has {len(servers)} entries, "
            f"but target.replica_directories has {len(directories)}"
        )
    return directories
