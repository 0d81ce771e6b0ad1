"""Which of a cluster's candidates coordinates the run.

The holder of the lease rewrites RENEWAL_KEY. Each of its transactions is conditional on the version
of LEASE_KEY, so safety depends on no clock: a wrong timeout only costs a takeover.
"""

import asyncio
import contextlib
from typing import NamedTuple, NoReturn

from msgspec import Struct, msgpack

from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import (
    ABSENT,
    MetadataStore,
    MetadataUnavailableError,
    TermEndedError,
)
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.run import COORDINATOR, RunSpec
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.terms import (
    compute_next_term,
    count_candidates,
    get_candidate_machine,
    get_holder_index,
    get_holder_name,
)

_PREFIX = "election/"
LEASE_KEY = f"{_PREFIX}lease"
RENEWAL_KEY = f"{_PREFIX}renewal"
SESSION_KEY = f"{_PREFIX}session"  # identifies the last `run`, `finish` or `verify` command

RENEWAL_INTERVAL_SECONDS = 0.5
LEASE_SECONDS = 8.0  # clients go on for CONTROL_TIMEOUT_SECONDS, so they stop only for the start
_FIRST_CLAIM_SECONDS = 30.0  # a session's command loads its kernels before it claims the lease
_POLL_SECONDS = 0.5
_SILENCE_SECONDS = 3.0
_RENEWAL_POLL_SECONDS = 0.2


class Lease(Struct, frozen=True):
    term: int = 0
    session: bytes = b""


class LeaseState(NamedTuple):
    lease: Lease
    lease_version: int
    renewal_version: int
    session: bytes


async def read_election(metadata: MetadataStore) -> LeaseState:
    """Raises MetadataUnavailableError."""
    entries = await metadata.get_prefix(_PREFIX)
    lease, renewal, session = map(entries.get, (LEASE_KEY, RENEWAL_KEY, SESSION_KEY))
    return LeaseState(
        msgpack.decode(lease.value, type=Lease) if lease else Lease(),
        lease.version if lease else ABSENT,
        renewal.version if renewal else ABSENT,
        session.value if session else b"",
    )


async def find_coordinator(context: NodeContext) -> str:
    """Return its process name, for a caller outside the run's machines."""
    if count_candidates(context.spec) == 1:
        return COORDINATOR
    state = await retry_until_available(lambda: read_election(context.metadata))
    return get_holder_name(context.spec, state.lease.term)


async def find_silent_term(metadata: MetadataStore) -> int | None:
    """Return the current term if its holder renews the lease no longer. That takes seconds."""
    state = await read_election(metadata)
    for _ in range(round(_SILENCE_SECONDS / _RENEWAL_POLL_SECONDS)):
        await asyncio.sleep(_RENEWAL_POLL_SECONDS)
        if await read_election(metadata) != state:
            return None
    return state.lease.term


async def admit_stored_term(context: NodeContext) -> None:
    """An agent calls it before it listens, because its disk may be old or empty."""
    state = await retry_until_available(lambda: read_election(context.metadata))
    if context.network.admit_term:
        context.network.admit_term(state.lease.term)


class Claim(NamedTuple):
    term: int
    lease_version: int
    session: bytes
    is_takeover: bool  # another candidate held the previous term
    is_same_session: bool  # as that term, so the machines have not been stopped since
    silent_machine: int | None  # of that candidate, if its lease has expired


class LeaseCandidate:
    def __init__(self, spec: RunSpec, metadata: MetadataStore, index: int) -> None:
        self._spec = spec
        self._metadata = metadata
        self._index = index

    async def preempt_lease(self, session: bytes) -> Claim:
        """Take the lease at once. Raises ConfigurationError if a later session has begun."""
        while True:
            state = await retry_until_available(lambda: read_election(self._metadata))
            if state.session and state.session != session:
                raise ConfigurationError("another `stamphunt` command has taken over the run")
            with contextlib.suppress(MetadataUnavailableError):
                if claim := await self._claim_lease(state):
                    return claim
            await asyncio.sleep(_POLL_SECONDS)

    async def wait_for_lease(self) -> Claim:
        """Take the lease once it has expired, or if an earlier process of this candidate held it.

        Silence counts only while the store answers, because the holder cannot renew otherwise.
        """
        previous, silent_seconds = None, 0.0
        while True:
            try:
                state = await read_election(self._metadata)
                silent_seconds = silent_seconds + _POLL_SECONDS if state == previous else 0.0
                previous = state
                if silent_seconds >= self._get_timeout(state) and (
                    claim := await self._claim_lease(state)
                ):
                    return claim
            except MetadataUnavailableError:
                previous = None
            await asyncio.sleep(_POLL_SECONDS)

    def _get_timeout(self, state: LeaseState) -> float:
        if state.lease.session != state.session or not state.lease.term:
            return _FIRST_CLAIM_SECONDS
        is_own = get_holder_index(self._spec, state.lease.term) == self._index
        return 0.0 if is_own else LEASE_SECONDS

    async def _claim_lease(self, state: LeaseState) -> Claim | None:
        term = compute_next_term(self._spec, state.lease.term, self._index)
        value = msgpack.encode(Lease(term, state.session))
        version = await self._metadata.compare_and_swap(LEASE_KEY, state.lease_version, value)
        if version is None:
            return None
        holder = get_holder_index(self._spec, state.lease.term)
        is_takeover, is_same_session = holder != self._index, state.lease.session == state.session
        machine = get_candidate_machine(self._spec, holder) if is_takeover and self._index else None
        return Claim(term, version, state.session, is_takeover, is_same_session, machine)


async def renew_lease(fenced_metadata: MetadataStore, key_prefix: str = "") -> NoReturn:
    """Raises TermEndedError."""
    while True:
        try:
            await fenced_metadata.put(key_prefix + RENEWAL_KEY, b"")
        except TermEndedError:
            raise
        except MetadataUnavailableError:
            pass
        await asyncio.sleep(RENEWAL_INTERVAL_SECONDS)
