"""Turns the steps of one script into calls to the store."""

import contextlib

from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.script import DIRECTORY, ByteRun, StepKind
from stamphunt.model.layout import Layout
from stamphunt.targets.file_protocol import FileHandle, FileSession


class StepIssuer:
    def __init__(self, layout: Layout, session: FileSession, content: ScriptContent) -> None:
        self._layout = layout
        self._session = session
        self._content = content
        self._handle: FileHandle | None = None

    async def issue_step(self, number: int) -> bytes:
        """Return the bytes of a READ. Raises OSError."""
        session, script = self._session, self._content.script
        step = script.get_step(number)
        path = self._get_path(step.name)
        match step.kind:
            case StepKind.CREATE:
                self._handle = await session.create_file(path)
            case StepKind.OPEN:
                self._handle = await session.open_file(path)
            case StepKind.RENAME | StepKind.REPLACE:
                await session.rename(path, self._get_path(step.new_name))
            case StepKind.UNLINK:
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
                return await self._use_handle(number)
        return b""

    async def release_handle(self) -> None:
        """Close the file of a script that has failed."""
        if self._handle is not None:
            with contextlib.suppress(OSError):
                await self._handle.close()

    async def _use_handle(self, number: int) -> bytes:
        handle, step = self._handle, self._content.script.get_step(number)
        assert handle is not None
        match step.kind:
            case StepKind.APPEND | StepKind.WRITE:
                data = self._content.generate_bytes(ByteRun(step.offset, step.end, number))
                await handle.write(step.offset, data)
            case StepKind.TRUNCATE:
                await handle.truncate(step.size)
            case StepKind.PUNCH_HOLE:
                await handle.punch_hole(step.offset, step.length)
            case StepKind.READ:
                return await handle.read(step.offset, step.length)
            case StepKind.SYNC:
                await handle.sync()
            case StepKind.CLOSE:
                self._handle = None
                await handle.close()
        return b""

    def _get_path(self, name: str) -> str:
        return self._content.script_id.get_path(self._layout, name)
