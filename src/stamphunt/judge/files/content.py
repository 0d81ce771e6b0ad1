"""The stamped bytes that steps write, and the short form in which the log holds read bytes."""

import itertools
from collections.abc import Iterator, Sequence

import numpy as np
from xxhash import xxh3_64_intdigest

from stamphunt.judge.files.entries import FileAnswer, KnownBytes
from stamphunt.judge.files.generator import generate_script
from stamphunt.judge.files.identity import ScriptId
from stamphunt.judge.files.script import CONTENT_STEPS, ZERO_STEP, ByteRun, Script, StepKind
from stamphunt.model.content import SECTOR_SIZE, make_stamp
from stamphunt.model.findings import Stamp
from stamphunt.model.layout import make_address
from stamphunt.stamp.kernels import fill_range

STAMP_FILE_INDEX = 8_000_000  # in the stamps of all scripted files; no shared file has it

_MAX_UNKNOWN_BYTES = 8192


class ScriptContent:
    """A step writes its byte range of a file whose sectors all carry the step's stamp."""

    def __init__(self, run_id: int, script_id: ScriptId, script: Script | None = None) -> None:
        self.run_id = run_id
        self.script_id = script_id
        self.script = script or generate_script(run_id, script_id)

    def generate_step_bytes(self, number: int) -> bytes:
        step = self.script.get_step(number)
        return self.generate_bytes(ByteRun(step.offset, step.end, number))

    def generate_bytes(self, run: ByteRun) -> bytes:
        return b"".join(map(self._generate_stamped_bytes, self.script.iterate_origins(run)))

    def find_stamp(self, step_number: int, offset: int) -> Stamp:
        """Return the stamp of the byte that a step puts at `offset`. A copy keeps its stamps."""
        origin = next(self.script.iterate_origins(ByteRun(offset, offset + 1, step_number)))
        return self.script_id.get_stamp(origin.step_number)

    def _generate_stamped_bytes(self, run: ByteRun) -> bytes:
        if run.step_number == ZERO_STEP:
            return bytes(run.end - run.start)
        if self.script.get_step(run.step_number).kind is StepKind.CONCURRENT_APPEND:
            return bytes([run.step_number]) * (run.end - run.start)
        first_sector, skipped = divmod(run.start, SECTOR_SIZE)
        buffer = np.empty((-(-run.end // SECTOR_SIZE) - first_sector) * SECTOR_SIZE, np.uint8)
        stamp = self.script_id.get_stamp(run.step_number)
        address = make_address(STAMP_FILE_INDEX, first_sector)
        stamp_id = make_stamp(stamp.writer, stamp.sequence)
        fill_range(buffer, SECTOR_SIZE, self.run_id, address, stamp_id)
        return buffer[skipped : skipped + run.end - run.start].tobytes()

    def encode_read(self, offset: int, data: bytes) -> FileAnswer:
        pieces: list[KnownBytes | bytes] = []
        unknown_count = 0
        for piece in self._identify_pieces(offset, data):
            previous = pieces[-1] if pieces else None
            if isinstance(piece, bytes):
                unknown_count += len(piece)
            elif isinstance(previous, KnownBytes) and previous.step_number == piece.step_number:
                pieces[-1] = KnownBytes(previous.length + piece.length, piece.step_number)
                continue
            pieces.append(piece)
            if unknown_count >= _MAX_UNKNOWN_BYTES:
                digest = xxh3_64_intdigest(data)
                return FileAnswer(byte_count=len(data), pieces=pieces, truncated_digest=digest)
        return FileAnswer(byte_count=len(data), pieces=pieces)

    def decode_range(
        self, offset: int, pieces: Sequence[KnownBytes | bytes], start: int, end: int
    ) -> bytes:
        """Return the bytes [start, end) of a read at `offset`, as far as `pieces` have them."""
        parts = []
        for piece_start, piece_end, piece in locate_pieces(offset, pieces):
            first, last = max(start, piece_start), min(end, piece_end)
            if first < last and isinstance(piece, bytes):
                parts.append(piece[first - piece_start : last - piece_start])
            elif first < last and isinstance(piece, KnownBytes):
                parts.append(self.generate_bytes(ByteRun(first, last, piece.step_number)))
        return b"".join(parts)

    def _identify_pieces(self, offset: int, data: bytes) -> Iterator[KnownBytes | bytes]:
        """Between two edges of steps the bytes usually have one origin. If not, try each sector."""
        end, steps = offset + len(data), self.script.steps
        writes = [
            ByteRun(step.offset, step.end, number)
            for number, step in enumerate(steps, 1)
            if step.kind in CONTENT_STEPS and step.offset < end and offset < step.end
        ]
        # A short range can match several writes. Oldest first, because the newer may be unissued.
        origins = [ByteRun(offset, end, ZERO_STEP), *writes]

        def identify_range(first: int, last: int) -> KnownBytes | bytes:
            part = data[first - offset : last - offset]
            for index, origin in enumerate(origins):
                run = ByteRun(first, last, origin.step_number)
                if (
                    origin.start <= first
                    and last <= origin.end
                    and self.generate_bytes(run) == part
                ):
                    origins.insert(0, origins.pop(index))
                    return KnownBytes(last - first, origin.step_number)
            return part

        edges = {edge for step in steps for edge in (step.offset, step.end, step.size)}
        inner_edges = sorted(edge for edge in edges if offset < edge < end)
        for first, last in itertools.pairwise([offset, *inner_edges, end] if data else []):
            if isinstance(piece := identify_range(first, last), KnownBytes):
                yield piece
                continue
            sectors = range(first - first % SECTOR_SIZE + SECTOR_SIZE, last, SECTOR_SIZE)
            yield from itertools.starmap(
                identify_range, itertools.pairwise([first, *sectors, last])
            )


def locate_pieces(
    offset: int, pieces: Sequence[KnownBytes | bytes]
) -> Iterator[tuple[int, int, KnownBytes | bytes]]:
    """Yield each piece of a read at `offset`, after its start and its end."""
    for piece in pieces:
        end = offset + (len(piece) if isinstance(piece, bytes) else piece.length)
        yield offset, end, piece
        offset = end
