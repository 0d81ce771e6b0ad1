"""Builds the finding for an illegal answer about a scripted file."""

import struct

from msgspec import structs
from xxhash import xxh3_64_intdigest

from stamphunt.judge.files.content import STAMP_FILE_INDEX, ScriptContent, locate_pieces
from stamphunt.judge.files.description import describe_origin, list_step_records
from stamphunt.judge.files.entries import KnownBytes, QueryKind, ScriptEntry, ScriptOutcome
from stamphunt.judge.files.identity import ScriptId
from stamphunt.judge.files.observations import IllegalAnswer
from stamphunt.judge.files.rule import ViolationKind, judge_answer, list_inodes
from stamphunt.judge.files.script import DELETED_SUFFIX, DIRECTORY, FileImage
from stamphunt.judge.files.step_errors import ABSENCE_ERRORS, TYPE_ERRORS
from stamphunt.model.content import SECTOR_SIZE
from stamphunt.model.findings import Finding, FindingKind, FindingSource, SectorRun
from stamphunt.model.layout import Layout, make_address
from stamphunt.model.scripted_files import ScriptEvidence
from stamphunt.stamp.blocks import describe_sectors

_SHOWN_BYTE_COUNT = 4096
_LEDGER_FILE_COUNT = 1 << 22  # also the first such file index, which is above those of shared files
_REPLICA_SET_KINDS = ViolationKind.DIVERGED, ViolationKind.TOO_FEW_COPIES, ViolationKind.SHARED_COPY
_QUERY_NAMES = {
    QueryKind.READ: "A read",
    QueryKind.OWN_READ: "The writer's own read",
    QueryKind.STAT: "A stat",
    QueryKind.LIST: "A listing",
    QueryKind.STEP: "A step",
}


def build_file_finding(
    layout: Layout, entry: ScriptEntry, illegal: IllegalAnswer, source: FindingSource
) -> Finding:
    """The ledger keeps one finding of each kind per script."""
    content = ScriptContent(layout.run_id, entry.script_id)
    violation, bounds, query = illegal.violation, illegal.bounds, illegal.query
    images = _list_images(content, illegal)
    start, end, found_size = _locate_violation(illegal, images[-1])
    shown_end = min(end, start + _SHOWN_BYTE_COUNT)
    runs = [run for image in images for run in image.slice_runs(start, min(start + 1, end))]
    expected_steps = list(dict.fromkeys(run.step_number for run in runs))
    sectors = _list_sector_runs(content, layout, illegal, start, shown_end)
    kind, statement, synced_step = _classify_violation(illegal, sectors)
    if _shows_refused_write(content, entry, illegal):
        kind = FindingKind.REFUSED_WRITE_APPLIED
    if violation.kind is ViolationKind.BYTES:
        statement += f" where {' or '.join(map(describe_origin, expected_steps or [0]))} belong"
    elif violation.kind is ViolationKind.SIZE:
        statement += f", but step {bounds.last_step} leaves {images[-1].size:,} bytes"
    if violation.kind not in _REPLICA_SET_KINDS:
        statement += (
            f": no state from step {synced_step}, which it must reflect, "
            f"to step {bounds.last_step} allows that"
        )
    if setting := _find_permitting_setting(content, entry, illegal, source):
        statement += f". It would be legal with {setting}"
    subject = "The audit of a replica" if source == "audit" else _QUERY_NAMES[query.kind]
    has_name = violation.name in content.script.states[bounds.last_step].inodes
    address, content_id = make_ledger_key(entry.script_id)
    return Finding(
        kind=FindingKind.LOST_WRITE if (kind, source) == ("stale_read", "audit") else kind,
        file=entry.script_id.get_path(layout, violation.name.removesuffix(DELETED_SUFFIX)),
        block=start // layout.block_size,
        expected_stamps=[content.find_stamp(number, start) for number in expected_steps],
        found_bytes=content.decode_range(query.offset, illegal.answer.pieces, start, shown_end),
        found_stamps=sectors,
        replicas=[],
        summary=f"{subject} {statement}.",
        source=source,
        found_size=found_size,
        script=ScriptEvidence(
            offset=start,
            length=end - start,
            expected_bytes=b"".join(
                map(content.generate_bytes, images[-1].slice_runs(start, shown_end))
            ),
            expected_size=images[-1].size if has_name else None,
            synced_step=synced_step,
            steps=list_step_records(content, entry)[
                : max(bounds.last_step, entry.completed_count + 1)
            ],
        ),
        address=address,
        content=content_id,
    )


def _find_permitting_setting(
    content: ScriptContent, entry: ScriptEntry, illegal: IllegalAnswer, source: FindingSource
) -> str:
    """Return the change of the contract that would make the answer legal, or ""."""
    if _shows_refused_write(content, entry, illegal):
        return "contract.atomic_refusal = false"
    if source != "read" or illegal.query.kind in (QueryKind.OWN_READ, QueryKind.STEP):
        return ""
    candidates = {
        "contract.atomic_append = false": structs.replace(illegal.bounds, is_append_atomic=False),
        "a longer contract.metadata_cache_window": structs.replace(
            illegal.bounds, name_step=0, size_step=0
        ),
    }
    for setting, bounds in candidates.items():
        if judge_answer(content, bounds, illegal.query, illegal.answer) is None:
            return setting
    return ""


def _shows_refused_write(
    content: ScriptContent, entry: ScriptEntry, illegal: IllegalAnswer
) -> bool:
    """Return whether the answer would be legal if the refused step had been issued."""
    bounds = structs.replace(illegal.bounds, last_step=entry.completed_count + 1)
    return (
        entry.outcome is ScriptOutcome.REFUSED
        and illegal.violation.kind in (ViolationKind.SIZE, ViolationKind.BYTES)
        and judge_answer(content, bounds, illegal.query, illegal.answer) is None
    )


def make_ledger_key(script_id: ScriptId) -> tuple[int, int]:
    """Return an address and a content ID that no block has."""
    digest = xxh3_64_intdigest(struct.pack("<QQ", script_id.writer, script_id.number))
    file_index = _LEDGER_FILE_COUNT + digest % _LEDGER_FILE_COUNT
    return make_address(file_index, script_id.number), -script_id.writer


def _list_images(content: ScriptContent, illegal: IllegalAnswer) -> list[FileImage]:
    """Return the legal images of the compared file, or of the newest one with the name."""
    bounds, script = illegal.bounds, content.script
    inodes = list_inodes(script, bounds, illegal.violation.name)
    for inode in (illegal.violation.inode, *reversed(inodes)):
        if inode is not None and inode != DIRECTORY:
            states = script.states[bounds.data_step : bounds.last_step + 1]
            return [state.get_image(inode) for state in states]
    return [FileImage()]


def _locate_violation(illegal: IllegalAnswer, expected: FileImage) -> tuple[int, int, int | None]:
    """Return the wrong byte range, and the file's size if that is wrong and known."""
    violation, query, answer = illegal.violation, illegal.query, illegal.answer
    if violation.kind in (ViolationKind.BYTES, ViolationKind.DIVERGED):
        return violation.start, violation.end, None
    if violation.kind in (ViolationKind.DUPLICATE, ViolationKind.SECOND_NAME, ViolationKind.ERROR):
        return 0, 0, None
    if violation.kind in (
        ViolationKind.ABSENT,
        ViolationKind.TOO_FEW_COPIES,
        ViolationKind.SHARED_COPY,
    ):
        return 0, expected.size, None
    size = answer.size if query.kind is QueryKind.STAT else query.offset + answer.byte_count
    is_known = query.kind is QueryKind.STAT or (
        answer.byte_count < query.length and bool(answer.byte_count or not query.offset)
    )
    start = query.offset if violation.kind is ViolationKind.PRESENT else min(size, expected.size)
    return start, max(size, expected.size), size if is_known else None


def _list_sector_runs(
    content: ScriptContent, layout: Layout, illegal: IllegalAnswer, start: int, end: int
) -> list[SectorRun]:
    """Sectors count from the start of the finding's block. Two runs may share a sector."""
    runs: list[SectorRun] = []
    block_start = start - start % layout.block_size
    offset, pieces = illegal.query.offset, illegal.answer.pieces
    for first, last, piece in locate_pieces(offset, pieces):
        first, last = max(first, start), min(last, end)
        if first >= last:
            continue
        sector_start = first - first % SECTOR_SIZE  # the edge of a step may split the sector
        sector = content.decode_range(offset, pieces, sector_start, sector_start + SECTOR_SIZE)
        run = SectorRun(first_sector=0, sector_count=1, state="corrupt")
        if isinstance(piece, KnownBytes):
            stamp = content.find_stamp(piece.step_number, first)
            run.state = "valid" if stamp.sequence else "zeros"
            run.writer, run.sequence = stamp.writer or None, stamp.sequence or None
        elif len(sector) == SECTOR_SIZE and (found := describe_sectors(sector)[0]).state == "valid":
            run = found
            run.state = "misdirected" if run.run_id == f"{layout.run_id:016x}" else "foreign"
            if run.file == layout.get_path(STAMP_FILE_INDEX):
                run.file = "a scripted file"
        run.first_sector = (first - block_start) // SECTOR_SIZE
        run.sector_count = (last - 1) // SECTOR_SIZE - first // SECTOR_SIZE + 1
        if runs and runs[-1].state == run.state == "corrupt":
            runs[-1].sector_count = run.first_sector + run.sector_count - runs[-1].first_sector
        elif run not in runs[-1:]:
            runs.append(run)
    return runs


def _classify_violation(
    illegal: IllegalAnswer, sectors: list[SectorRun]
) -> tuple[FindingKind, str, int]:
    """Return the kind, what was observed, and the step that the answer had to reflect."""
    violation, bounds = illegal.violation, illegal.bounds
    query, answer = illegal.query, illegal.answer
    match violation.kind:
        case ViolationKind.ABSENT:
            return FindingKind.MISSING_FILE, "did not find the name", bounds.name_step
        case ViolationKind.PRESENT:
            return FindingKind.UNEXPECTED_FILE, "found the name", bounds.name_step
        case ViolationKind.DUPLICATE:
            return FindingKind.UNEXPECTED_FILE, "found the name more than once", bounds.name_step
        case ViolationKind.SECOND_NAME:
            text = f"kept finding the same file as {query.name} too"
            return FindingKind.UNEXPECTED_FILE, text, bounds.name_step
        case ViolationKind.ERROR if (
            query.kind is not QueryKind.STEP and answer.error not in TYPE_ERRORS
        ):
            return (
                FindingKind.UNREADABLE_BLOCK,
                f"kept failing with {answer.error}",
                bounds.data_step,
            )
        case ViolationKind.ERROR:
            is_absent = answer.error in ABSENCE_ERRORS
            kind = FindingKind.MISSING_FILE if is_absent else FindingKind.UNEXPECTED_FILE
            return kind, f"failed with {answer.error}", bounds.name_step
        case ViolationKind.DIVERGED if answer.rejection:
            text = f"found that it has {answer.rejection}"
            return FindingKind.REPLICA_MISMATCH, text, bounds.data_step
        case ViolationKind.DIVERGED:
            text = "found that it differs from the others, which an unknown step does not excuse"
            text += f". It has {answer.attributes}" if answer.attributes else ""
            return FindingKind.REPLICA_MISMATCH, text, bounds.data_step
        case ViolationKind.TOO_FEW_COPIES:
            text = "found that the store names fewer servers than contract.replica_count"
            return FindingKind.MISSING_REPLICA, text, bounds.name_step
        case ViolationKind.SHARED_COPY:
            text = "found that it is the same inode as another server's copy"
            return FindingKind.MISSING_REPLICA, text, bounds.name_step
        case ViolationKind.SIZE if query.kind is QueryKind.STAT:
            return FindingKind.WRONG_SIZE, f"found {answer.size:,} bytes", bounds.size_step
        case ViolationKind.SIZE:
            text = f"got {answer.byte_count:,} bytes from offset {query.offset:,}"
            return FindingKind.WRONG_SIZE, text, bounds.size_step
    pieces = locate_pieces(query.offset, answer.pieces)
    piece = next(piece for _, end, piece in pieces if end > violation.start)
    states = {run.state for run in sectors}
    if isinstance(piece, KnownBytes):
        kind, text = FindingKind.STALE_READ, describe_origin(piece.step_number)
    elif "foreign" in states:
        kind, text = FindingKind.FOREIGN_BLOCK, "bytes of another run"
    elif "misdirected" in states:
        kind, text = FindingKind.MISDIRECTED_BLOCK, "bytes of another file or offset"
    else:
        kind, text = FindingKind.CORRUPT_BLOCK, "bytes that match no stamp"
    return kind, f"found {text} at offset {violation.start:,},", bounds.data_step
