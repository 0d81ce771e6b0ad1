"""Tells a current output directory from an outdated one, by a token that is stored with the files.

Before and after a command changes the files, it saves a new random token in its directory, and then
in the store. So a stored token that a directory lacks proves that the directory is outdated. A copy
of a directory needs the opposite proof. The original needs none, because it must be able to report
and to clean a store that has lost everything.
"""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from msgspec import Struct

from stamphunt.coordinator.recorded_findings import read_recorded_status
from stamphunt.deployment.cluster_file import Cluster
from stamphunt.deployment.owner_storage import (
    TokenUnavailableError,
    exchange_stored_token,
    query_tokens,
)
from stamphunt.deployment.ownership import get_directory_origin, has_private_store, record_ownership
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import OWNER_TOKENS_FILE, VERDICT_FILE
from stamphunt.model.run import FORMAT_VERSION, RunSpec
from stamphunt.model.stored_json import read_json
from stamphunt.runtime.commit_marks import (
    create_commit_marks,
    has_commit_marks,
    remove_commit_marks,
)
from stamphunt.runtime.run_directory import has_final_verdict, read_verdict, write_json
from stamphunt.targets.owner_blocks import create_token, read_replica_tokens

_REQUIRED_TIMEOUT_SECONDS = 120.0
_OPTIONAL_TIMEOUT_SECONDS = 10.0


class _OwnerTokens(Struct):
    format_version: int = FORMAT_VERSION
    replaced: list[int] = []
    confirmed: int | None = None  # the last one that was read back
    continuation_index: int = 0  # of the run that wrote it
    pending: list[int] = []  # later ones, which may have reached the store
    # While it is False, the files may have changed without a new token.
    is_released: bool = False


def inherit_tokens(earlier_directory: Path, directory: Path) -> None:
    write_json(directory / OWNER_TOKENS_FILE, _load_tokens(earlier_directory))


def adopt_stored_token(directory: Path, spec: RunSpec, cluster: Cluster | None) -> None:
    """For a directory that is made from a cluster's etcd, and so is as current as that."""
    for token in exchange_stored_token(directory, spec, cluster, (), None, 0.0):
        tokens = _OwnerTokens(confirmed=token, continuation_index=spec.continuation_index)
        write_json(directory / OWNER_TOKENS_FILE, tokens)


def check_owner_record(directory: Path, spec: RunSpec, cluster: Cluster | None) -> None:
    """Raise ConfigurationError if `directory` is outdated, or a copy that may be. It only reads."""
    if has_private_store(spec):
        return
    if get_directory_origin(directory) == "original":
        check_not_superseded(directory, spec, cluster)
        return
    tokens, problem = _load_tokens(directory), f"{directory} is a copy of a run's directory"
    try:
        stored = _exchange_token(directory, spec, cluster, None, _REQUIRED_TIMEOUT_SECONDS)
    except TokenUnavailableError as error:
        raise ConfigurationError(
            f"{problem}, and its owner record is unreadable: {error}"
        ) from None
    if tokens.confirmed is not None and {tokens.confirmed, *tokens.pending}.isdisjoint(stored):
        raise ConfigurationError(
            f"{problem}, and may be outdated: the owner record in "
            f"{'etcd' if cluster else spec.layout.get_path(spec.layout.file_count)} is missing, "
            "unreadable or damaged. Until it can be read, only the original directory is accepted"
        )
    check_end_is_recorded(directory, spec)


def check_end_is_recorded(directory: Path, spec: RunSpec) -> None:
    """Raise ConfigurationError for a copy that no token can prove current. It needs no store."""
    if has_private_store(spec) or get_directory_origin(directory) != "copy":
        return
    if not (_load_tokens(directory).is_released or has_commit_marks(directory, spec)):
        raise ConfigurationError(
            f"{directory} is a copy of a run's directory, and may be outdated: that run has "
            "recorded no end in the store. If the run has not gone on since this copy was made, "
            "pass --moved"
        )


def check_copy_is_complete(directory: Path, spec: RunSpec) -> None:
    """Raise ConfigurationError for a copy whose journal may lack the run's last records.

    A copy from during a local run has the same token and files as one from after its crash. Only
    the commit marks tell them apart, so `--moved` does not override this.
    """
    has_local_journal = len(spec.machine_names) == 1 and not has_private_store(spec)
    if not has_local_journal or get_directory_origin(directory) == "original":
        return
    has_ended = (directory / VERDICT_FILE).exists() or _load_tokens(directory).is_released
    if not (has_ended or has_commit_marks(directory, spec)):
        raise ConfigurationError(
            f"{directory} is a copy of a run's directory, and may be outdated: it was made while "
            "that run was running or after its crash, so its history may lack the last writes. "
            "Use it on the run's machine, or with that machine's XDG_STATE_HOME. "
            "`stamphunt clean --moved --discard-history` deletes its files in the store"
        )


def check_replica_tokens(directory: Path, spec: RunSpec) -> None:
    """Like `check_not_superseded` for a local run's copy, but no read can repair the store."""
    is_copy = not has_private_store(spec) and get_directory_origin(directory) != "original"
    if is_copy and spec.contract.compare_replicas:
        with contextlib.suppress(TokenUnavailableError):
            stored = query_tokens(directory, spec, read_replica_tokens, _OPTIONAL_TIMEOUT_SECONDS)
            _check_tokens_are_known(directory, stored)


def check_not_superseded(directory: Path, spec: RunSpec, cluster: Cluster | None) -> None:
    """Raise ConfigurationError if the store has a token that `directory` lacks."""
    if not has_private_store(spec):
        with contextlib.suppress(TokenUnavailableError):
            _exchange_token(directory, spec, cluster, None, _OPTIONAL_TIMEOUT_SECONDS)


def claim_files(directory: Path, spec: RunSpec, cluster: Cluster | None, is_optional: bool) -> None:
    """Outdate every other copy of `directory`. Call it after `check_owner_record`.

    Raises ConfigurationError if another directory has claimed the files. Unless the claim
    `is_optional`, it also does if the store did not take the token.
    """
    if has_private_store(spec):
        return
    timeout_seconds = _OPTIONAL_TIMEOUT_SECONDS if is_optional else _REQUIRED_TIMEOUT_SECONDS
    try:
        _replace_token(directory, spec, cluster, timeout_seconds, is_release=False)
    except TokenUnavailableError as error:
        if not is_optional:
            raise ConfigurationError(
                f"cannot write the owner record to {spec.layout.get_path(spec.layout.file_count)}: "
                f"{error}"
            ) from None


@contextlib.contextmanager
def record_writes(directory: Path, spec: RunSpec, cluster: Cluster | None) -> Iterator[None]:
    """Make `directory` the original, and outdate each copy from before the end of the block."""
    if has_private_store(spec):
        yield
        return
    tokens = _load_tokens(directory)
    is_transfer = spec.continuation_index > tokens.continuation_index
    is_transfer |= tokens.confirmed is not None and get_directory_origin(directory) != "original"
    if _has_files(directory, spec):  # they may be unavailable until the run has undone its fault
        claim_files(directory, spec, cluster, is_optional=not is_transfer)
    record_ownership(directory)
    if len(spec.machine_names) == 1:  # on a cluster, the journal is not in the directory
        create_commit_marks(directory, spec)
    try:
        yield
    finally:
        # A broken store or a full disk must not hide the result.
        with contextlib.suppress(TokenUnavailableError, ConfigurationError, OSError):
            _release_files(directory, spec, cluster)


def _release_files(directory: Path, spec: RunSpec, cluster: Cluster | None) -> None:
    """Without a new token, the commit marks stay to expose the copies from during the run."""
    if (
        has_final_verdict(directory)
        and read_verdict(directory).verdict == "pending"
        and not cluster
    ):
        return  # a client's call may repair the probe file, whose copies are still to be compared
    if _has_files(directory, spec):
        _replace_token(directory, spec, cluster, _OPTIONAL_TIMEOUT_SECONDS, is_release=True)
    remove_commit_marks(directory, spec)


def _has_files(directory: Path, spec: RunSpec) -> bool:
    return spec.continuation_index > 0 or read_recorded_status(directory, spec).phase != "starting"


def _replace_token(
    directory: Path, spec: RunSpec, cluster: Cluster | None, timeout: float, is_release: bool
) -> None:
    tokens, token = _load_tokens(directory), create_token()
    tokens.pending.append(token)
    tokens.is_released = False
    write_json(directory / OWNER_TOKENS_FILE, tokens)
    if token not in _exchange_token(directory, spec, cluster, token, timeout):
        raise TokenUnavailableError("its blocks cannot be written and read back")
    replaced = [*tokens.replaced, *filter(None, [tokens.confirmed]), *tokens.pending[:-1]]
    tokens = _OwnerTokens(
        replaced=replaced,
        confirmed=token,
        continuation_index=spec.continuation_index,
        is_released=is_release,
    )
    write_json(directory / OWNER_TOKENS_FILE, tokens)


def _exchange_token(
    directory: Path, spec: RunSpec, cluster: Cluster | None, new_token: int | None, timeout: float
) -> list[int]:
    """Return the stored tokens. Raise ConfigurationError if one is another directory's."""
    known = _list_known_tokens(directory)
    stored = exchange_stored_token(directory, spec, cluster, known, new_token, timeout)
    _check_tokens_are_known(directory, stored)
    return stored


def _list_known_tokens(directory: Path) -> set[int]:
    tokens = _load_tokens(directory)
    return {*tokens.replaced, *filter(None, [tokens.confirmed]), *tokens.pending}


def _check_tokens_are_known(directory: Path, stored: list[int]) -> None:
    if not _list_known_tokens(directory).issuperset(stored):
        raise ConfigurationError(
            f"{directory} is outdated, as after a restore from a backup: the run's files in the "
            "store were changed through a later state or another copy of it"
        )


def _load_tokens(directory: Path) -> _OwnerTokens:
    """Earlier releases wrote no tokens."""
    path = directory / OWNER_TOKENS_FILE
    return read_json(path, _OwnerTokens) if path.exists() else _OwnerTokens()
