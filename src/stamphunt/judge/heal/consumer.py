"""Feeds the heal rule with the ordered records of one judge."""

import logging
import secrets
import time

import numpy as np
import zstandard
from msgspec import msgpack

from stamphunt.judge.heal.checker import (
    WRITE_DTYPE,
    HealChecker,
    HealRecord,
    HealState,
    JudgedObservation,
    PeriodChange,
)
from stamphunt.judge.heal.copies import BlockState
from stamphunt.judge.heal.index import ObligationIndex
from stamphunt.judge.heal.records import ObservationPeriod, ReplicaObservation
from stamphunt.judge.heal.scripts import ScriptComparisons
from stamphunt.judge.heal.violations import ReplicaViolation
from stamphunt.judge.judge import Judge
from stamphunt.judge.ordering.ordered_judge import OrderedJudge
from stamphunt.judge.ordering.sorting import OrderedRecords
from stamphunt.judge.results import Event
from stamphunt.model.arrays import Int64Array, expand_ranges
from stamphunt.model.fault_log import FaultUpdate
from stamphunt.model.layout import FILE_SHIFT
from stamphunt.model.messages import Message, MessageType
from stamphunt.model.obligations import ObligationResult, UnobservedReason
from stamphunt.model.records import RecordKind

logger = logging.getLogger(__name__)

_IS_OUTCOME = np.zeros(256, np.bool_)
_IS_OUTCOME[RecordKind.WRITE_ACKNOWLEDGED : RecordKind.WRITE_FENCED + 1] = True
_MAX_LOGGED_VIOLATIONS = 1000


def list_block_states(judge: Judge, addresses: Int64Array) -> list[BlockState]:
    if not len(addresses):
        return []
    states = judge.get_block_states(addresses)
    stamps, offsets = states.stamps.tolist(), states.offsets.tolist()
    rows = offsets, offsets[1:], states.changed_positions.tolist(), states.flags.tolist()
    return [BlockState(stamps[start:end], *rest) for start, end, *rest in zip(*rows, strict=False)]


class HealConsumer:
    """An exception in the rule stops only the rule, until the next ObservationPeriod."""

    def __init__(self, ordered: OrderedJudge, checkpoint: bytes | None = None) -> None:
        """`checkpoint` is a result of `encode_checkpoint`."""
        self._ordered = ordered
        self.checker = HealChecker(
            msgpack.decode(zstandard.decompress(checkpoint), type=HealState) if checkpoint else None
        )
        self.index = ObligationIndex(self.checker)
        self.instance_id = secrets.token_hex(8)  # another one may number its results differently
        self.work_seconds = 0.0  # on observations, until the observer resets it
        ordered.record_consumers.append(self._consume_records)
        ordered.message_consumers.append(self._consume_message)

    def adopt_state(self, replay: "HealConsumer") -> None:
        """Continue with what `replay` has decided, with the true times of late outcomes."""
        self.checker.replace_state(replay.checker.state)
        self.instance_id = replay.instance_id

    def encode_checkpoint(self) -> bytes:
        return zstandard.compress(msgpack.encode(self.checker.state), 1)

    def _consume_records(self, ordered: OrderedRecords) -> None:
        if not self.checker.is_observing:
            return
        records = ordered.records
        indexes = np.flatnonzero(_IS_OUTCOME[records["kind"]])
        indexes = indexes[
            records["address"][indexes] >> FILE_SHIFT < self._ordered.judge.layout.file_count
        ]
        if len(indexes):
            counts = records["count"][indexes].astype(np.int64)
            writes, owners = np.empty(counts.sum(), WRITE_DTYPE), np.repeat(indexes, counts)
            writes["address"] = expand_ranges(records["address"][indexes], counts)
            writes["position"] = ordered.positions[owners]
            writes["log_position"] = ordered.log_positions[owners]
            writes["is_acknowledged"] = records["kind"][owners] == RecordKind.WRITE_ACKNOWLEDGED
            self._apply_record(writes)

    def _consume_message(self, message: Message) -> list[Event]:
        state = self.checker.state
        if self._ordered.judge.history_lost:
            state.failure = state.failure or UnobservedReason.HISTORY_LOST
        match message.message_type:
            case MessageType.FAULT_UPDATE:
                self._apply_record(message.decode_value(FaultUpdate))
            case MessageType.OBSERVATION_PERIOD:
                period = message.decode_value(ObservationPeriod)
                self._apply_record(PeriodChange(period, message.log_position))
            case MessageType.OBSERVATION:
                started_at, read = time.monotonic(), message.decode_value(ReplicaObservation)
                addresses = np.array([block.address for block in read.blocks], np.int64)
                states = list_block_states(self._ordered.judge, addresses)
                self._apply_record(JudgedObservation(read, states, message.position))
                self.work_seconds += time.monotonic() - started_at
            case MessageType.SCRIPT_COMPARISONS:
                self._apply_record(message.decode_value(ScriptComparisons))
            case MessageType.AUDIT_VIOLATIONS:
                for violation in message.decode_value(list[ReplicaViolation]):
                    self._apply_record(violation)
        return []

    def _apply_record(self, record: HealRecord) -> None:
        state = self.checker.state
        if state.failure == UnobservedReason.CHECKER_ERROR and not isinstance(record, PeriodChange):
            return
        try:
            results = self.checker.apply_record(record)
        except Exception:
            logger.exception("the heal rule has failed")
            state.failure = UnobservedReason.CHECKER_ERROR
            return
        if state.violations.next_sequence <= _MAX_LOGGED_VIOLATIONS:
            for result in results:
                if result.result == ObligationResult.VIOLATED:
                    logger.info("heal rule: %s of %s is violated", result.account, result.subject)
