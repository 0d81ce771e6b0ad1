"""Each function changes how the simulated store treats scripted files, for the whole process."""

import asyncio
import errno
import itertools

from tests.support.simulation.whole_run import store as store_module
from tests.support.simulation.whole_run.defects import DefectInjector
from tests.support.simulation.whole_run.ground_truth import GroundTruth
from tests.support.simulation.whole_run.sessions import SimulatedFileHandle, SimulatedFileSession
from tests.support.simulation.whole_run.trees import PAGE_SIZE, create_error


def set_late_write_window(seconds):
    store_module.HEAL_WINDOW = seconds


def allow_damage_after_the_drain():
    DefectInjector._is_before_audit = lambda _: True


def fail_every_third_sync():
    sync_file, numbers = SimulatedFileHandle.sync, itertools.count(1)

    async def sync_or_fail(handle):
        if next(numbers) % 3 == 0:
            raise create_error(errno.EIO)
        await sync_file(handle)

    SimulatedFileHandle.sync = sync_or_fail


def keep_both_names_of_one_failed_rename(lookup_count):
    """After the load, the old name disappears once it has had `lookup_count` lookups."""
    rename, get_size = SimulatedFileSession.rename, SimulatedFileSession.get_size
    begin_audit, old_paths, audited_paths = GroundTruth.begin_audit, [], []
    numbers = itertools.count(1)

    async def link_and_fail(session, path, new_path):
        tree = session.store.get_script_group(path).expected
        if old_paths or path not in tree.list_files() or new_path in tree.inodes:
            return await rename(session, path, new_path)
        if len(set(tree.inodes.values()) | tree.contents.keys()) > 1:
            return await rename(session, path, new_path)
        old_paths.append(path)
        inode = tree.inodes[path]
        await session._change_names(path, True, lambda tree: tree.add_name(new_path, inode))
        raise create_error(errno.ETIMEDOUT)

    def record_and_begin(truth, groups):
        audited_paths.append(old_paths[0])
        begin_audit(truth, groups)

    async def get_size_and_unlink(session, path):
        size = await get_size(session, path)
        if path in audited_paths and next(numbers) == lookup_count:
            await session.unlink(path)
        return size

    SimulatedFileSession.rename, SimulatedFileSession.get_size = link_and_fail, get_size_and_unlink
    GroundTruth.begin_audit = record_and_begin


def corrupt_one_late_read(is_own_read, delay_seconds):
    owner = SimulatedFileHandle if is_own_read else SimulatedFileSession
    name = "read" if is_own_read else "read_file"
    read_bytes, numbers = getattr(owner, name), itertools.count(1)

    async def read_and_corrupt(*arguments):
        if (data := await read_bytes(*arguments)) and next(numbers) == 2:
            await asyncio.sleep(delay_seconds)
            return b"?" * len(data)
        return data

    setattr(owner, name, read_and_corrupt)


def lose_unsynced_data_in_a_kill():
    """A sync takes 0.9 s. After a kill meanwhile, it discards the unsynced steps and succeeds."""
    sync_file, change_content = SimulatedFileHandle.sync, SimulatedFileHandle._change_content
    synced_contents, hook_names, run_hook = {}, [], store_module.SimulatedStore.run_hook

    def record_and_run_hook(store, name, *arguments):
        hook_names.append(name)
        run_hook(store, name, *arguments)

    async def remember_and_change(handle, *arguments):
        synced_contents.setdefault(handle, handle._group.expected.get_inode_content(handle._inode))
        await change_content(handle, *arguments)

    async def sync_or_discard(handle):
        call_count, content = len(hook_names), synced_contents.pop(handle, None)
        await asyncio.sleep(0.9)
        if content and "kill" in hook_names[call_count:]:
            await change_content(handle, lambda _: content)
        await sync_file(handle)

    SimulatedFileHandle._change_content = remember_and_change
    SimulatedFileHandle.sync = sync_or_discard
    store_module.SimulatedStore.run_hook = record_and_run_hook


def damage_only_beyond(min_offset):
    """Clients never see the damage, because a script has one finding of each kind: the first."""

    def draw_change(injector, group, *_):
        paths = group.expected.list_files()
        pages = [
            (index, path) for path in paths for index in group.expected.get_content(path).pages
        ]
        index, path = max(pages, default=(0, ""))
        length = PAGE_SIZE * (index * PAGE_SIZE >= min_offset)
        return lambda tree: tree.change_file(
            path, lambda c: c.punch_hole(index * PAGE_SIZE, length)
        )

    DefectInjector._draw_change = draw_change
    store_module.SimulatedStore.serve_tree = lambda _, group, *__: group.expected


def corrupt_one_unsynced_copy(does_stat_fail, is_zeroed=False):
    """The first sync of written bytes fails. After the load, one copy of them is damaged."""
    sync_file, get_size = SimulatedFileHandle.sync, SimulatedFileSession.get_size
    begin_audit, handles = GroundTruth.begin_audit, []

    def damage_page(content):
        if is_zeroed:
            return content._replace(pages={})
        return content.replace_pages({min(content.pages): b"?" * PAGE_SIZE})

    async def sync_or_fail(handle):
        steps = handle._store.truth._file_steps[handle._group]
        content = handle._group.expected.get_inode_content(handle._inode)
        has_name = handle._inode in handle._group.expected.inodes.values()
        if not handles and content.pages and has_name and all(step.tree for step in steps):
            handles.append(handle)
            raise create_error(errno.EIO)
        await sync_file(handle)

    def damage_and_begin(truth, groups):
        group, inode = handles[0]._group, handles[0]._inode
        group.change_copy(min(group.copies), lambda tree: tree.change_inode(inode, damage_page))
        begin_audit(truth, groups)

    async def get_size_or_fail(session, path):
        if does_stat_fail and handles and path.startswith(f"{handles[0]._group.name}."):
            raise create_error(errno.EIO)
        return await get_size(session, path)

    SimulatedFileHandle.sync, SimulatedFileSession.get_size = sync_or_fail, get_size_or_fail
    GroundTruth.begin_audit = damage_and_begin


def corrupt_one_large_hole():
    """After the load, one copy gets a page of garbage at a third of the largest hole."""
    begin_audit = GroundTruth.begin_audit

    def damage_and_begin(truth, groups):
        holes = [
            (range(first, end), group, path)
            for group in groups
            if not group.pages
            for path in group.expected.list_files()
            for content in [group.expected.get_content(path)]
            for first, end in itertools.pairwise(
                [0, *sorted(content.pages), content.size // PAGE_SIZE]
            )
        ]
        hole, group, path = max(holes, key=lambda item: len(item[0]))
        assert len(hole) * PAGE_SIZE > 8 << 20
        pages = {hole[len(hole) // 3]: b"?" * PAGE_SIZE}
        group.change_copy(
            min(group.copies), lambda tree: tree.change_file(path, lambda c: c.replace_pages(pages))
        )
        begin_audit(truth, groups)

    GroundTruth.begin_audit = damage_and_begin


def omit_one_name_from_one_listing():
    """The name is that of a script that has been idle for 5 s."""
    list_directory, counts = SimulatedFileSession.list_directory, itertools.count()

    async def list_and_omit(session, path):
        names, store = await list_directory(session, path), session.store
        for name in names if path.count("/") == 1 else ():
            group = store.get_script_group(f"{path}/{name}")
            if store.truth.get_past_tree(group, store.loop.time() - 5) == group.expected:
                return names if next(counts) else [item for item in names if item != name]
        return names

    SimulatedFileSession.list_directory = list_and_omit
