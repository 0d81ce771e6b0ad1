"""Turns the steps of one script into calls to the store."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import cast

from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.script import CONCURRENT_CALL_COUNT, DIRECTORY, StepKind
from stamphunt.model.layout import Layout
from stamphunt.targets.file_protocol import (
    ExtendedFileHandle,
    ExtendedFileSession,
    FileHandle,
    FileSession,
)


class StepIssuer:
    def __init__(
        self,
        layout: Layout,
        session: FileSession,
        content: ScriptContent,
        call_peer: Callable[[int], Awaitable[None]],
    ) -> None:
        """`call_peer` has another client run `issue_peer_append` for a step number."""
        self._layout = layout
        # A script has only the operations that the adapter declares.
        self._session = cast(ExtendedFileSession, session)
        self._content = content
        self._call_peer = call_peer
        self._handles: dict[int | None, FileHandle] = {}  # by inode

    async def issue_step(self, number: int) -> bytes:
        """Return the bytes of a READ. Raises OSError."""
        session, script = self._session, self._content.script
        step = script.get_step(number)
        path, inode = self._get_path(step.name), script.states[number].find_inode(step.name)
        match step.kind:
            case StepKind.CREATE:
                self._handles[inode] = await session.create_file(path)
            case StepKind.OPEN:
                self._handles[inode] = await session.open_file(path)
            case StepKind.OPEN_TRUNCATE:
                self._handles[inode] = await session.open_truncated(path)
            case StepKind.OPEN_APPEND:
                self._handles[inode] = await session.open_for_append(path)
            case StepKind.PEER_APPEND:
                await self._call_peer(number)
            case StepKind.CONCURRENT_APPEND | StepKind.CONCURRENT_WRITE:
                await self._write_concurrently(number, path)
            case StepKind.SYNC:
                for handle in self._handles.values():
                    await handle.sync()
            case StepKind.CLOSE | StepKind.CLOSE_UNSYNCED:
                while self._handles:
                    await self._handles.popitem()[1].close()
            case StepKind.TRUNCATE_PATH:
                await session.truncate_file(path, step.size)
            case StepKind.RENAME | StepKind.RENAME_OPEN | StepKind.REPLACE:
                await session.rename(path, self._get_path(step.new_name))
            case StepKind.UNLINK | StepKind.UNLINK_OPEN:
                await session.unlink(path)
            case StepKind.MAKE_DIRECTORY:
                await session.make_directory(path)
            case StepKind.REMOVE_DIRECTORY:
                await session.remove_directory(path)
            case StepKind.SYNC_DIRECTORY:
                inodes = script.states[number].inodes
                for name in [*(name for name in inodes if inodes[name] == DIRECTORY), ""]:
                    await session.sync_directory(self._get_path(name))
            case _:
                return await self._use_handle(
                    cast(ExtendedFileHandle, self._handles[inode]), number
                )
        return b""

    def has_open_files(self) -> bool:
        return bool(self._handles)

    async def release_handle(self) -> None:
        """Close the files of a script that has failed."""
        while self._handles:
            with contextlib.suppress(OSError):
                await self._handles.popitem()[1].close()

    async def _write_concurrently(self, number: int, path: str) -> None:
        """Return or raise only after every call has returned."""
        step, data = (
            self._content.script.get_step(number),
            self._content.generate_step_bytes(number),
        )
        length, is_append = (
            step.length // CONCURRENT_CALL_COUNT,
            step.kind is StepKind.CONCURRENT_APPEND,
        )
        open_file = self._session.open_for_append if is_append else self._session.open_file

        async def write_part(handle: FileHandle, start: int) -> None:
            if is_append:
                await cast(ExtendedFileHandle, handle).append(data[:length])
            else:
                await handle.write(step.offset + start, data[start : start + length])
            await handle.sync()

        async with contextlib.AsyncExitStack() as stack:
            handles = []
            for _ in range(CONCURRENT_CALL_COUNT):
                handles.append(await open_file(path))
                stack.push_async_callback(handles[-1].close)
            calls = (
                write_part(handle, index * length % step.length)
                for index, handle in enumerate(handles, number)
            )
            for error in await asyncio.gather(*calls, return_exceptions=True):
                if error:
                    raise error

    async def _use_handle(self, handle: ExtendedFileHandle, number: int) -> bytes:
        script = self._content.script
        match (step := script.get_step(number)).kind:
            case StepKind.APPEND if number in script.dependent_steps:
                await handle.append(self._content.generate_step_bytes(number))
            case StepKind.APPEND | StepKind.WRITE | StepKind.SPARSE_WRITE:
                await handle.write(step.offset, self._content.generate_step_bytes(number))
            case StepKind.COPY_RANGE:
                source_path = self._get_path(step.source_name)
                await handle.copy_range(source_path, step.source_offset, step.offset, step.length)
            case StepKind.TRUNCATE:
                await handle.truncate(step.size)
            case StepKind.PUNCH_HOLE:
                await handle.punch_hole(step.offset, step.length)
            case StepKind.ALLOCATE | StepKind.ALLOCATE_KEEP_SIZE:
                keep_size = step.kind is StepKind.ALLOCATE_KEEP_SIZE
                await handle.allocate(step.offset, step.length, keep_size)
            case StepKind.READ:
                return await handle.read(step.offset, step.length)
        return b""

    def _get_path(self, name: str) -> str:
        return self._content.script_id.get_path(self._layout, name)


async def issue_peer_append(
    layout: Layout, session: FileSession, content: ScriptContent, number: int
) -> None:
    """Raises OSError."""
    path = content.script_id.get_path(layout, content.script.get_step(number).name)
    handle = await cast(ExtendedFileSession, session).open_for_append(path)
    try:
        await handle.append(content.generate_step_bytes(number))
        await handle.sync()
    finally:
        await handle.close()
