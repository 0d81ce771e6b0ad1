"""A checkpoint is the segments of both indexes, and a manifest with all other state."""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard

from stamphunt.judge.block_index.files import (
    CorruptFileError,
    create_file,
    get_body,
    map_file,
    verify_contents,
)
from stamphunt.judge.block_index.segment import select_segment_paths
from stamphunt.judge.results import MixedRead
from stamphunt.judge.rule import cache
from stamphunt.judge.rule import heap as h
from stamphunt.judge.rule.state import JudgeState
from stamphunt.model.arrays import Int64Array
from stamphunt.model.layout import Layout


class Progress(msgspec.Struct, kw_only=True):
    """The judge's state outside JudgeState."""

    layout: Layout
    consistency: str
    position: int
    held_records: bytes
    mixed_count: int
    assumed_mix_count: int = 0
    mixed_bytes: dict[int, bytes]
    mixed_reads: list[MixedRead] = []


class _RuleManifest(msgspec.Struct, kw_only=True):
    progress: Progress
    heap: memoryview
    active_slots: memoryview
    extents: list[tuple[bytes, bytes]]  # starts and ends: prefill begun, prefill acknowledged
    runs: list[list[list[str]]]  # segment names by index and run: blocks, outcomes


class CapturedCheckpoint(NamedTuple):
    """It shares no memory with the judge, so another thread may write it."""

    paths: list[Path]  # the last one is the manifest, which does not exist yet
    manifest: bytes

    def write_manifest(self) -> list[Path]:
        """Complete the checkpoint, and return its files. The compression releases the GIL."""
        create_file(self.paths[-1], [memoryview(zstandard.compress(self.manifest, level=1))])
        return self.paths


def capture_checkpoint(state: JudgeState, progress: Progress) -> CapturedCheckpoint:
    state.flush_blocks()
    state.flush_tombstones()
    state.outcomes.flush()
    state.compact_indexes()
    runs = [state.blocks.save_runs(), state.outcomes.index.save_runs()]
    manifest = _RuleManifest(
        progress=progress,
        heap=state.heap[: state.heap[h.TOP]].data,
        active_slots=state.scan_active_slots().ravel().data,
        extents=[
            (extents.starts.tobytes(), extents.ends.tobytes())
            for extents in (state.prefill_begun, state.prefill_acknowledged)
        ],
        runs=[[[path.name for path in run] for run in index] for index in runs],
    )
    paths = [path for index in runs for run in index for path in run]
    paths.append(state.files.create_path("manifest"))
    state.files.set_checkpoint(paths)
    return CapturedCheckpoint(paths, msgspec.msgpack.encode(manifest))


def read_checkpoint(state: JudgeState, paths: Sequence[Path], only_address: int | None) -> Progress:
    """Load the checkpoint in `paths` into a new `state`. See `Judge.restore`."""
    contents = map_file(paths[-1])
    verify_contents(paths[-1], contents)
    try:
        manifest = msgspec.msgpack.decode(
            zstandard.decompress(get_body(contents)), type=_RuleManifest
        )
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise CorruptFileError(f"{paths[-1]} is not a manifest: {error}") from error
    paths_by_name = {path.name: path for path in paths}
    for index, runs in zip((state.blocks, state.outcomes.index), manifest.runs, strict=True):
        absent = [name for run in runs for name in run if name not in paths_by_name]
        if absent:
            raise CorruptFileError(f"{paths[-1]} requires the segment {absent[0]}, which is absent")
        run_paths = [[paths_by_name[name] for name in run] for run in runs]
        if only_address is None:
            index.open_runs(run_paths)
        elif index is state.blocks:
            index.open_runs([select_segment_paths(run, only_address) for run in run_paths])
    extent_sets = state.prefill_begun, state.prefill_acknowledged
    for extents, (starts, ends) in zip(extent_sets, manifest.extents, strict=True):
        extents.add(_decode_words(starts), _decode_words(ends))
    active_slots = _decode_words(manifest.active_slots).reshape(-1, cache.SLOT_SIZE)
    state.restore_memory(_decode_words(manifest.heap), active_slots)
    state.files.set_checkpoint(paths)
    return manifest.progress


def _decode_words(data: bytes | memoryview) -> Int64Array:
    return np.frombuffer(data, np.int64).copy()
