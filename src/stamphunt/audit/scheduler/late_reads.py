"""Judges the read-back's replies that no merged comparison has covered."""

import asyncio
import itertools
from collections.abc import Iterator
from operator import attrgetter

import numpy as np

from stamphunt.audit.scanner.late_reads import EXCHANGE_LATE_READS, LateRead
from stamphunt.audit.scheduler.environment import AuditEnvironment
from stamphunt.audit.scheduler.progress import ProgressDeadline
from stamphunt.audit.scheduler.routes import list_abandoned_hosts
from stamphunt.audit.scheduler.sweep import RETRY_SECONDS
from stamphunt.audit.worker.observation import (
    Observation,
    count_excused_replies,
    select_wrong_replies,
)
from stamphunt.audit.worker.replies import journal_replies
from stamphunt.judge.results import BlockStates
from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.content import is_piece
from stamphunt.model.layout import Layout
from stamphunt.model.process_names import ProcessKind
from stamphunt.runtime.exemptions import count_exemption
from stamphunt.runtime.tasks import gather_results
from stamphunt.stamp.blocks import identify_bytes
from stamphunt.stamp.pieces import BlockPiece, complete_piece
from stamphunt.transport.method import RpcError

_CALL_TIMEOUT_SECONDS = 3.0


async def judge_late_reads(
    environment: AuditEnvironment, deadline: ProgressDeadline, is_audited: bool = True
) -> None:
    """Return once every client host has delivered all of them, or is lost.

    A failed run waits for open reads only if `is_audited`, so that a later waiver can give `pass`.
    """
    context = environment.context

    async def judge_read(read: LateRead, end_positions: list[int]) -> None:
        await environment.reporter.report_file_defects(read.client_index, read.file_defects)
        if not len(read.addresses):
            return
        judges, start_positions = environment.judges, [read.start_position] * len(end_positions)
        history = await judges.get_history(read.addresses, start_positions, end_positions)
        # The completion of a piece guesses a stamp, so only whole blocks are journaled.
        replies = Observation([read.contents], [{}], history, end_positions, True)
        await journal_replies(context, judges, replies, start_positions)
        _complete_pieces(context.spec.layout, read, history.states)
        found = Observation([read.contents], [read.invalid_bytes], history, end_positions, True)
        if (is_wrong := select_wrong_replies(context.spec.layout, found)).any():
            wrong = found.select_blocks(is_wrong)
            await environment.reporter.report_read_back(read.client_index, wrong)
        count_exemption(context, UncheckedReason.BUSY_BLOCK, count_excused_replies(found, is_wrong))

    async def judge_host(host_index: int) -> None:
        name, token = ProcessKind.BULK.get_name(host_index), ""
        while True:
            try:
                reply = await context.network.call(
                    name, EXCHANGE_LATE_READS, token, _CALL_TIMEOUT_SECONDS
                )
                if not reply.reads:
                    is_decided = context.stops_at_finding or not is_audited
                    is_decided &= environment.reporter.has_unwaived_findings()
                    if is_decided or not reply.awaits_replies:
                        return
                    deadline.note_progress()  # the host limits this wait
                    await asyncio.sleep(RETRY_SECONDS)
                    continue
                end_positions = await environment.judges.take_generation()
                reads = merge_reads(reply.reads)
                await gather_results(judge_read(read, end_positions) for read in reads)
                token = reply.token
                deadline.note_progress()
            except RpcError:
                if deadline.check_host_loss(host_index):
                    count_exemption(context, UncheckedReason.CLIENT_HOST_LOST)
                    return
                await asyncio.sleep(RETRY_SECONDS)

    hosts = {*range(context.spec.get_node_count("client"))}
    abandoned_hosts = list_abandoned_hosts(environment.faults)
    count_exemption(context, UncheckedReason.CLIENT_HOST_LOST, len(abandoned_hosts))
    await gather_results(map(judge_host, hosts - abandoned_hosts))


def _complete_pieces(layout: Layout, read: LateRead, states: BlockStates) -> None:
    """Replace each piece in `read` with a block that is legal if and only if the piece is."""
    read.contents = read.contents.copy()
    for index in np.flatnonzero(read.contents < 0).tolist():
        if is_piece(read.contents.item(index)):
            address = read.addresses.item(index)
            piece = BlockPiece.decode_payload(read.invalid_bytes[address])
            block = complete_piece(layout, address, piece, states.get_stamps(index))
            read.contents[index] = identify_bytes(layout, address, block)
            read.invalid_bytes[address] = block


def merge_reads(reads: list[LateRead]) -> Iterator[LateRead]:
    """Join the replies of one scan, so that they share their calls to the judges."""
    for _, items in itertools.groupby(reads, attrgetter("client_index", "start_position")):
        group = list(items)
        addresses = np.concatenate([read.addresses for read in group])
        sorted_addresses, order = np.unique(addresses, return_index=True)
        if len(sorted_addresses) < len(addresses):  # each reply for a block is evidence
            yield from group
            continue
        yield LateRead(
            group[0].client_index,
            group[0].start_position,
            sorted_addresses,
            np.concatenate([read.contents for read in group])[order],
            dict(item for read in group for item in read.invalid_bytes.items()),
            dict(item for read in group for item in read.file_defects.items()),
        )
