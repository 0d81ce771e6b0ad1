"""Adapters for a SimulatedStore, from `docs/adapters.md`, one per kind of placement."""

from collections import defaultdict

import numpy as np
from msgspec import Struct, structs

from stamphunt.model.placement import HOLE_EXTENT, ExtentLocation, Placement
from stamphunt.model.scenario import Contract
from stamphunt.model.scripted_files import ALL_FILE_OPERATIONS, FILE_OPERATIONS, FileLocation
from stamphunt.targets.extents import ExtentTarget
from stamphunt.targets.protocol import ReplicaUnavailableError, Target
from tests.support.simulation.whole_run.cases import HEAL_WINDOW, SERVER_NAMES
from tests.support.simulation.whole_run.sessions import SimulatedFileSession, SimulatedSession
from tests.support.simulation.whole_run.store import BLOCK_FILE_INODE, EXTENT_BLOCKS
from tests.support.simulation.whole_run.trees import PAGE_SIZE, SparseContent


class SimulatedReplicaFile:
    def __init__(self, get_content):
        self._get_content = get_content
        self._content = None
        if self._load_content() is None:
            raise FileNotFoundError("the server has no copy")

    def get_size(self):
        return self._load_content().size

    def find_data(self, offset):
        content = self._load_content()
        first = end = min((i for i in content.pages if i >= offset // PAGE_SIZE), default=None)
        if first is None or offset >= content.size:
            return None
        while end in content.pages:
            end += 1
        return max(offset, first * PAGE_SIZE), min(end * PAGE_SIZE, content.size)

    def read_into(self, offset, buffer):
        data = self.read_bytes(offset, len(buffer))
        buffer[: len(data)] = np.frombuffer(data, np.uint8)
        return len(data)

    def read_bytes(self, offset, length):
        return self._load_content().read_bytes(offset, length)

    def close(self):
        pass

    def _load_content(self):
        """An open file keeps its last content after it is deleted."""
        self._content = self._get_content() or self._content
        return self._content


class SimulatedTokenFile(SimulatedReplicaFile):
    def get_change_token(self):
        content = self._load_content()
        if SimulatedTarget.store.behavior.tokens == "constant":
            return b"constant"
        pages = sorted((index, page or b"") for index, page in content.pages.items())
        return repr((content.size, hash(tuple(pages)))).encode()


class SimulatedReplicaReader:
    def __init__(self, store, server):
        self._store = store
        self._server = server
        self._file_type = SimulatedTokenFile if store.behavior.tokens else SimulatedReplicaFile

    def open_file(self, path):
        store = self._store
        groups = store.list_file_groups(path) or [store.get_script_group(path)]
        self._begin_scan(groups)
        return self._file_type(lambda: self._join_copies(groups, path))

    def _begin_scan(self, groups):
        store, server = self._store, self._server
        is_unmounted = store.loop.time() < store.reader_outage_ends[server]
        if is_unmounted or "unpowered" in store.states[server]:
            raise ReplicaUnavailableError(f"the disk of server {server} is not mounted")
        for group in groups[:1]:
            if store.truth.audit_time < store.loop.time():
                group.scan_count += server == min(group.copies)
                if server == min(group.copies) and group.scan_count <= store.behavior.scan_moves:
                    store.move_during_scan(group, server)

    def _join_copies(self, groups, path):
        trees = [group.copies[self._server] for group in groups if self._server in group.copies]
        contents = [tree.get_content(path) for tree in trees]
        if not contents or None in contents:
            return None
        pages = {index: page for content in contents for index, page in content.pages.items()}
        return SparseContent(min(content.size for content in contents), pages)


class SimulatedCachedReader(SimulatedReplicaReader):
    def read_cached(self, path, offset, length):
        return self.open_file(path).read_bytes(offset, length)


class SimulatedChunkReader(SimulatedReplicaReader):
    """A key is the name of a group, the index of an extent and an inode."""

    def list_extents(self, keys):
        self._begin_scan([])
        return [key for key in keys if self._cut_chunk(key)]

    def open_extent(self, key):
        self._begin_scan([self._parse_key(key)[0]])
        return self._file_type(lambda: self._cut_chunk(key))

    def _parse_key(self, key):
        name, index, inode = key.split()
        groups = self._store.groups
        return groups.get((name, int(index))) or groups[name, None], int(index), int(inode)

    def _cut_chunk(self, key):
        group, index, inode = self._parse_key(key)
        tree = group.copies.get(self._server)
        if tree is None or inode not in tree.inodes.values():
            return None
        content, first = tree.get_inode_content(inode), index * EXTENT_BLOCKS
        pages = {item: content.get_page(first + item) for item in range(EXTENT_BLOCKS)}
        size = min(max(content.size - first * PAGE_SIZE, 0), EXTENT_BLOCKS * PAGE_SIZE)
        return SparseContent(size).replace_pages(pages)


class SimulatedCachedChunkReader(SimulatedChunkReader):
    def read_cached_extent(self, key, offset, length):
        return self.open_extent(key).read_bytes(offset, length)


class SimulatedOptions(Struct):
    pass


class SimulatedTarget(Target):
    """What the adapters share."""

    options_type = SimulatedOptions
    reader_types = {False: SimulatedReplicaReader, True: SimulatedCachedReader}
    store = None  # these two exist once per operating system process
    writes = defaultdict(dict)  # by session ID and sequence

    @classmethod
    def get_contract(cls, scenario):
        confirms_fences = cls.store.behavior.confirms_fences
        return Contract(
            heal_window=HEAL_WINDOW, min_durable_copies=2, confirms_fences=confirms_fences
        )

    @classmethod
    def get_server_names(cls, scenario):
        return list(SERVER_NAMES)

    @classmethod
    def get_file_operations(cls, scenario):
        return ALL_FILE_OPERATIONS if cls.store.behavior.has_all_operations else FILE_OPERATIONS

    @classmethod
    def get_command_names(cls, scenario):
        return ["rebalance"]

    async def run_command(self, name, server_index):
        self.store.move_groups(0.5, server_index)
        return True

    async def create_files(self):
        layout = self.context.spec.layout
        for index in range(layout.file_count + 1):
            path = layout.get_path(index)
            self.store.create_block_file(path, layout.file_size, layout.file_blocks)

    async def probe_new_file(self, client_index):
        return not self.store.defect.is_read_only()

    async def open_session(self, client_index, session_id):
        layout, host = self.context.spec.layout, self._get_host(client_index)
        return SimulatedSession(self.store, layout, host, self.writes[session_id])

    async def open_file_session(self, client_index, session_id):
        return SimulatedFileSession(self.store, self._get_host(client_index))

    async def fence_session(self, session_id):
        return await self.store.fence_calls(self.writes[session_id].values())

    def _create_reader(self, server):
        return self.reader_types[self.store.behavior.has_cached_reads](self.store, server)

    def _get_group(self, file_index, extent_index):
        return self.store.groups[self.context.spec.layout.get_path(file_index), extent_index]

    def _get_host(self, client_index):
        return client_index % self.context.spec.scenario.workload.host_count


class SimulatedTableTarget(SimulatedTarget):
    async def get_placement(self):
        store, layout = self.store, self.context.spec.layout
        store.check_placement_service()
        extents_per_file, set_indexes = layout.file_blocks // EXTENT_BLOCKS, {}
        table = [
            set_indexes.setdefault(store.list_servers(self._get_group(*key)), len(set_indexes))
            for key in np.ndindex(layout.file_count + 1, extents_per_file)
        ]
        versions = [store.set_versions[servers] for servers in set_indexes]
        return Placement(
            replica_sets=[list(servers) for servers in set_indexes],
            unit_blocks=EXTENT_BLOCKS,
            units_per_file=extents_per_file,
            table=np.array(table),
            set_versions=versions if store.behavior.has_versions else [],
        )

    async def locate_file(self, path):
        self.store.check_placement_service()
        group = self.store.get_script_group(path)
        version = group.version * self.store.behavior.has_versions
        return FileLocation(self.store.list_servers(group), version=version)

    def open_replica(self, server_index):
        return self._create_reader(server_index)


class SimulatedExtentTarget(SimulatedTarget, ExtentTarget):
    async def get_extent_blocks(self):
        return EXTENT_BLOCKS

    async def locate_extents(self, extents):
        return [self._locate_group(self._get_group(*extent)) for extent in extents]

    async def locate_first_extent(self, path):
        return self._locate_group(self.store.get_script_group(path))

    def open_server(self, server_name):
        return self._create_reader(SERVER_NAMES.index(server_name))

    def _locate_group(self, group):
        self.store.check_placement_service()
        names = tuple(SERVER_NAMES[server] for server in self.store.list_servers(group))
        return ExtentLocation(names, version=group.version * self.store.behavior.has_versions)


class SimulatedChunkTarget(SimulatedExtentTarget):
    reader_types = {False: SimulatedChunkReader, True: SimulatedCachedChunkReader}

    async def locate_extents(self, extents):
        self.store.check_placement_service()
        return [
            self._locate_chunk(group, extent.extent_index, BLOCK_FILE_INODE)
            if len(self.store.truth.list_past_trees(group := self._get_group(*extent))) > 1
            or any(tree != group.expected for tree in group.copies.values())
            else HOLE_EXTENT
            for extent in extents
        ]

    locate_first_extent = ExtentTarget.locate_first_extent

    async def locate_file_extents(self, path, indexes):
        group = self.store.get_script_group(path)
        if path not in group.expected.inodes:
            raise FileNotFoundError(path)
        return [self._locate_chunk(group, index, group.expected.inodes[path]) for index in indexes]

    def _locate_chunk(self, group, index, inode):
        return structs.replace(self._locate_group(group), key=f"{group.name} {index} {inode}")
