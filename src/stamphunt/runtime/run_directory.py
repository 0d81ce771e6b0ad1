"""The files of a run's output directory."""

import contextlib
import fcntl
import os
import re
import secrets
import time
from collections.abc import Iterator
from pathlib import Path

from msgspec import Struct, json
from xxhash import xxh3_64_hexdigest

from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import (
    CLEANING_FILE,
    EVIDENCE_FILE,
    FINDINGS_FILE,
    LOCK_FILE,
    RESERVE_FILE,
    RETIRED_FILE,
    SPEC_FILE,
    STATUS_FILE,
    VERDICT_FILE,
    VERIFY_DIRECTORY,
)
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario_update import ScenarioUpdate, apply_updates
from stamphunt.model.stored_json import read_json, read_json_lines
from stamphunt.model.verdict import Verdict
from stamphunt.runtime.disk import replace_file
from stamphunt.transport.credentials import TOKEN_FILE, Credentials

RESERVE_BYTES = 8 << 20

_LOCK_TIMEOUT_SECONDS = 5.0


def encode_json(value: object) -> bytes:
    return json.format(json.encode(value)) + b"\n"


def write_json(path: Path, value: object, durable: bool = True) -> None:
    replace_file(path, encode_json(value), durable)


def write_spec(directory: Path, spec: RunSpec) -> None:
    fields = json.decode(json.encode(spec))
    write_json(directory / SPEC_FILE, fields | {"checksum": _compute_checksum(fields)})


def read_spec(directory: Path) -> RunSpec:
    """Files of earlier releases have no checksum."""
    path = directory / SPEC_FILE
    spec, fields = read_json(path, RunSpec), read_json(path, dict[str, object])
    if fields.pop("checksum", None) not in (None, _compute_checksum(fields)):
        raise ConfigurationError(f"{path} is damaged: its content does not match its checksum")
    return spec


def read_updated_spec(directory: Path) -> RunSpec:
    """Return the spec with which the run's verdict was decided, after every `stamphunt update`."""
    path = directory / EVIDENCE_FILE
    updates = read_json(path, _UpdatedEvidence).scenario_updates if path.exists() else []
    return apply_updates(read_spec(directory), updates)


class _UpdatedEvidence(Struct):
    scenario_updates: list[ScenarioUpdate] = []


def _compute_checksum(fields: dict[str, object]) -> str:
    return xxh3_64_hexdigest(json.encode(fields, order="sorted"))


def read_verdict(directory: Path) -> Verdict:
    """Return the final verdict, or else the verdict so far."""
    name = VERDICT_FILE if (directory / VERDICT_FILE).exists() else STATUS_FILE
    return read_json(directory / name, Verdict)


def has_final_verdict(directory: Path) -> bool:
    """A run that was stopped has a verdict file too, in an earlier phase."""
    return (directory / VERDICT_FILE).exists() and read_verdict(directory).phase == "done"


def list_campaign_runs(directory: Path) -> list[Path]:
    """Return the directories of a campaign's runs that have started, ended or not."""
    paths = (path.parent for path in directory.glob(f"seed-*/{SPEC_FILE}"))
    return sorted(path for path in paths if re.fullmatch(r"seed-\d+(-retry-\d+)?", path.name))


def list_control_runs(directory: Path) -> list[Path]:
    """Like `list_campaign_runs`, for the runs that test whether the store still heals."""
    return sorted(path.parent for path in directory.glob(f"control-*/{SPEC_FILE}"))


def list_failed_verifications(directory: Path) -> list[Path]:
    """Return the result directory of each `stamphunt verify` that failed, the oldest first."""
    paths = [*sorted(directory.glob(f"{VERIFY_DIRECTORY}-*")), directory / VERIFY_DIRECTORY]
    return [path for path in paths if _has_failed(path)]


def create_verification_path(directory: Path) -> Path:
    """Return where to keep the results of a failed verification."""
    return directory / f"{VERIFY_DIRECTORY}-{time.strftime('%Y%m%d-%H%M%S', time.gmtime())}"


def _has_failed(directory: Path) -> bool:
    """A power loss can leave `status.json` empty or outdated, but not the findings."""
    if (directory / VERDICT_FILE).exists():
        return read_verdict(directory).verdict == "fail"
    with contextlib.suppress(ConfigurationError):
        if read_verdict(directory).verdict == "fail":
            return True
    return bool(read_unwaived_damage(directory))


class _FindingIdentity(Struct):
    address: int = 0
    content: int = 0
    waiver: str | None = None


def read_unwaived_damage(directory: Path) -> set[tuple[int, int]]:
    """Return the address and the content of each detailed finding that no waiver covers."""
    findings = (item for _, item in read_json_lines(directory / FINDINGS_FILE, _FindingIdentity))
    return {(item.address, item.content) for item in findings if item.waiver is None}


def find_result_directory(directory: Path) -> Path:
    """Return where the run's current verdict is. A failed verification overrides any other."""
    failed = list_failed_verifications(directory)
    has_failed = (directory / VERDICT_FILE).exists() and read_verdict(directory).verdict == "fail"
    return failed[-1] if failed and not has_failed else directory


def reserve_space(directory: Path) -> None:
    """Keep room for the verdict and the reports."""
    with contextlib.suppress(OSError), (directory / RESERVE_FILE).open("ab") as stream:
        os.posix_fallocate(stream.fileno(), 0, RESERVE_BYTES)


def release_space(directory: Path) -> None:
    (directory / RESERVE_FILE).unlink(missing_ok=True)


def retire_run(directory: Path, reason: str) -> None:
    """Record that the store can no longer be compared with this run's history."""
    replace_file(directory / RETIRED_FILE, os.fsencode(reason) + b"\n")


def read_retirement_reason(directory: Path) -> str | None:
    path = directory / RETIRED_FILE
    return os.fsdecode(path.read_bytes()).strip() if path.exists() else None


def check_not_retired(directory: Path) -> None:
    if (reason := read_retirement_reason(directory)) is not None:
        raise ConfigurationError(f"the run in {directory} {reason}")
    if (directory / CLEANING_FILE).exists():
        raise ConfigurationError(f"`stamphunt clean` has begun to remove the run in {directory}")


def create_run_directory(directory: Path) -> None:
    try:
        directory.mkdir(parents=True, exist_ok=True)
        is_used = any(directory.iterdir())
        if not is_used:
            (directory / LOCK_FILE).touch(exist_ok=False)
    except OSError as error:
        raise ConfigurationError(
            f"cannot create the output directory {directory}: {error.strerror}"
        ) from error
    if is_used:
        hint = ", or continue its run with --resume" if (directory / SPEC_FILE).exists() else ""
        raise ConfigurationError(f"output directory {directory} is not empty; name another{hint}")


def create_local_credentials(directory: Path) -> Credentials:
    """Create a new token, which keeps other users of this machine away from the run's ports."""
    token = secrets.token_hex(32).encode()
    path = directory / TOKEN_FILE
    path.unlink(missing_ok=True)
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as stream:
        stream.write(token)
    return Credentials(token)


@contextlib.contextmanager
def lock_run_directory(directory: Path, name: str = LOCK_FILE) -> Iterator[None]:
    """Forked processes inherit the lock, so it is free only when the last of them is dead."""
    with (directory / name).open("a+") as stream:
        deadline = time.monotonic() + _LOCK_TIMEOUT_SECONDS
        while not _try_lock(stream.fileno(), fcntl.LOCK_EX):
            if time.monotonic() > deadline:
                raise ConfigurationError(f"the run in {directory} is still running")
            time.sleep(0.05)
        stream.truncate(0)
        print(os.getpid(), file=stream, flush=True)
        try:
            yield
        finally:
            stream.truncate(0)  # a process that hangs in the kernel may keep the lock


def get_running_pid(directory: Path, name: str = LOCK_FILE) -> int | None:
    """Return the process ID of the `stamphunt run` that holds the directory, if any."""
    with (
        contextlib.suppress(FileNotFoundError, ValueError),
        (directory / name).open() as stream,
    ):
        return None if _try_lock(stream.fileno(), fcntl.LOCK_SH) else int(stream.read())
    return None


def _try_lock(descriptor: int, mode: int) -> bool:
    try:
        fcntl.flock(descriptor, mode | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
