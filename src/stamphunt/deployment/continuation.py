"""`stamphunt run --continue-from`: a run on the files and the history of an earlier one.

Stamps carry the run ID, so the new run keeps it, and appends to the same journal.
"""

import shutil
import signal
import subprocess
import sys
from contextlib import nullcontext
from functools import partial
from pathlib import Path

from msgspec import structs

from stamphunt.agent.spawner import set_parent_death_signal
from stamphunt.archive.saved_shard import HISTORY_DIRECTORY
from stamphunt.coordinator.recorded_findings import read_recorded_status
from stamphunt.deployment.leftover_faults import has_leftover_faults
from stamphunt.deployment.owner_record import check_copy_is_complete, inherit_tokens
from stamphunt.deployment.ownership import (
    check_node_data,
    check_not_outdated,
    check_ownership,
    has_private_store,
)
from stamphunt.faults.validation import has_real_disk
from stamphunt.model import output_files
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.roles import ROLES
from stamphunt.model.run import RunSpec
from stamphunt.model.verdict import Verdict
from stamphunt.report.files import write_reports
from stamphunt.report.printable import make_printable
from stamphunt.runtime import run_directory as files
from stamphunt.runtime.disk import sync_directory
from stamphunt.targets.registry import list_store_services

# A link to the earlier run's directory, until its files have been verified.
_EARLIER_RUN_LINK = "unverified-earlier-run"


def plan_continuation(
    spec: RunSpec, earlier_directory: Path, cluster_file: Path | None = None
) -> RunSpec:
    earlier = files.read_spec(earlier_directory)
    check_history_is_current(earlier_directory, earlier)
    verdict = read_recorded_status(earlier_directory, earlier)
    # A continuation that its preflight check has refused owns the files, and has not changed them.
    is_unused = (
        earlier.continuation_index
        and verdict.phase == "starting"
        and not is_verification_due(earlier_directory)
    )
    if not files.has_final_verdict(earlier_directory) and not is_unused:
        raise ConfigurationError(
            f"the run in {earlier_directory} has not finished; end it with `stamphunt finish`"
        )
    if verdict.waived_finding_count and not set(verdict.waivers) <= set(spec.scenario.waivers):
        raise ConfigurationError(
            f"the findings of the run in {earlier_directory} are part of the history, "
            "so the scenario must keep its [[waivers]]"
        )
    _check_not_failed(earlier_directory)
    if not has_private_store(earlier) and has_leftover_faults(earlier_directory, cluster_file):
        raise ConfigurationError(
            f"a fault of the run in {earlier_directory} has not been undone; "
            "`stamphunt finish` or `verify` does that"
        )
    expected = _get_fixed_settings(earlier)
    for key, value in _get_fixed_settings(spec).items():
        if value != expected[key]:
            raise ConfigurationError(
                f"--continue-from cannot change {key}: it is {value!r}, "
                f"but was {expected[key]!r} in {earlier_directory}"
            )
    script_shard_count = max(spec.layout.script_shard_count, earlier.layout.script_shard_count)
    layout = structs.replace(earlier.layout, script_shard_count=script_shard_count)
    index, contracts = earlier.continuation_index + 1, earlier.earlier_contracts
    contracts += (earlier.contract,) * (index - len(contracts))
    return structs.replace(
        spec,
        layout=layout,
        continuation_index=index,
        earlier_contracts=contracts,
        incarnation_offset=earlier.incarnation_offset,
    )


def copy_earlier_run(earlier_directory: Path, directory: Path, spec: RunSpec) -> None:
    """Copy the nodes' data of a local run. That of a cluster stays where it is."""
    with files.lock_run_directory(earlier_directory):
        files.check_not_retired(earlier_directory)
        names = output_files.NODES_DIRECTORY, *output_files.STATE_FILES
        names += (output_files.CHANGE_VERSIONS_DIRECTORY,)
        _copy_files([path for name in names for path in earlier_directory.glob(name)], directory)
        inherit_tokens(earlier_directory, directory)
    (directory / _EARLIER_RUN_LINK).symlink_to(earlier_directory)
    files.write_spec(directory, spec)


def is_verification_due(directory: Path) -> bool:
    """Also complete the transfer of the files, if the process was killed during it."""
    link = directory / _EARLIER_RUN_LINK
    if not link.is_symlink():
        return False
    if files.read_retirement_reason(link) != _describe_continuation(directory):
        return True
    link.unlink(missing_ok=True)
    return False


def find_owner_directory(directory: Path) -> Path:
    """Until a continuation has verified the files, they belong to the earlier run's directory."""
    link = directory / _EARLIER_RUN_LINK
    return link.readlink() if is_verification_due(directory) and link.exists() else directory


def _describe_continuation(directory: Path) -> str:
    return f"was continued in {directory.resolve()}; use that directory"


def check_history_is_current(directory: Path, spec: RunSpec) -> None:
    """Raise ConfigurationError if this machine shows that another directory owns the files."""
    files.check_not_retired(directory)
    check_ownership(directory, spec)
    check_node_data(directory, spec)
    if is_verification_due(directory):
        files.check_not_retired((directory / _EARLIER_RUN_LINK).readlink())
    else:
        check_copy_is_complete(directory, spec)
    check_not_outdated(directory, spec)


def verify_earlier_files(
    directory: Path, cluster_file: Path | None, host_config: Path | None
) -> Verdict:
    """Unless the result is `pass`, it is the verdict of the run, which then writes nothing."""
    earlier_directory = (directory / _EARLIER_RUN_LINK).readlink()
    if not earlier_directory.exists() or not _is_predecessor(earlier_directory, directory):
        raise ConfigurationError(
            f"the run in {directory} continues {earlier_directory}, which no longer has that run; "
            "restore that name, or repeat --continue-from with another output directory"
        )
    is_shared = not has_private_store(files.read_spec(directory))
    # The lock lasts until the files have changed their owner, so only one continuation gets them.
    with files.lock_run_directory(earlier_directory) if is_shared else nullcontext():
        files.check_not_retired(earlier_directory)
        results = directory / output_files.VERIFY_DIRECTORY
        _check_not_failed(earlier_directory, resumed_results=results.resolve())
        if is_shared and _has_same_settings(earlier_directory, directory):
            _redirect_results(results, files.create_verification_path(earlier_directory))
        elif (refused := earlier_directory / output_files.REFUSED_VERIFY_DIRECTORY).exists():
            raise ConfigurationError(
                f"{refused} has findings that count once the owner record is readable, and their "
                f"damage may have been repaired; run `stamphunt verify {earlier_directory}` first"
            )
        verdict = _run_verification(directory, cluster_file, host_config)
        if verdict is None:
            raise ConfigurationError(
                f"the files of the run in {earlier_directory} were not verified"
            )
        _restore_results(results, should_keep_source=verdict.verdict == "fail")
        if verdict.verdict != "pass":
            reason = f"this is the verification of the files of {earlier_directory}"
            verdict.reasons.append(make_printable(f"{reason}; no load was started"))
            _adopt_verification(earlier_directory, directory, verdict)
        elif is_shared:
            files.retire_run(earlier_directory, _describe_continuation(directory))
        (directory / _EARLIER_RUN_LINK).unlink(missing_ok=True)
    return verdict


def _is_predecessor(earlier_directory: Path, directory: Path) -> bool:
    earlier, spec = files.read_spec(earlier_directory), files.read_spec(directory)
    is_previous = earlier.continuation_index + 1 == spec.continuation_index
    return is_previous and earlier.layout.run_id == spec.layout.run_id


def _check_not_failed(directory: Path, resumed_results: Path | None = None) -> None:
    """A failed `verify` counts even if the store has healed since."""
    has_failed = read_recorded_status(directory, files.read_spec(directory)).verdict == "fail"
    paths = [directory] * has_failed + files.list_failed_verifications(directory)
    if failed := [path for path in paths if path.resolve() != resumed_results]:
        raise ConfigurationError(
            f"the run in {failed[0]} failed, so its files are known to be damaged"
        )


def _run_verification(
    directory: Path, cluster_file: Path | None, host_config: Path | None
) -> Verdict | None:
    results = directory / output_files.VERIFY_DIRECTORY
    (results / output_files.VERDICT_FILE).unlink(missing_ok=True)
    # In a process of its own, because an agent leaves threads and namespaces behind.
    command = [sys.executable, "-P", "-m", "stamphunt", "verify", str(directory)]
    command += [f"--cluster={cluster_file}"] if cluster_file else []
    command += [f"--host-config={host_config}"] if host_config else []
    stop_with_parent = partial(set_parent_death_signal, signal.SIGTERM)
    subprocess.run(command, stdout=subprocess.DEVNULL, preexec_fn=stop_with_parent)
    return files.read_verdict(results) if files.has_final_verdict(results) else None


def _has_same_settings(earlier_directory: Path, directory: Path) -> bool:
    """With other settings, those may be the cause of a failed verification."""
    earlier, spec = files.read_spec(earlier_directory), files.read_spec(directory)
    return earlier.scenario.target == spec.scenario.target and (
        earlier.scenario.contract == spec.scenario.contract  # an upgrade may change the defaults
        or earlier.contract == spec.get_script_contract(earlier.continuation_index)
    )


def _redirect_results(results: Path, destination: Path) -> None:
    """Make `results` a link to `destination`, in the earlier run's directory.

    The verification's reads may repair the store, so its findings must count for that run even if
    the continuation is killed and its directory is deleted.
    """
    if not results.is_symlink():
        destination.mkdir(exist_ok=True)
        if results.exists():  # an interrupted verification's
            if paths := list(results.iterdir()):
                _copy_files(paths, destination)
            shutil.rmtree(results)
        results.symlink_to(destination)
    results.resolve().mkdir(exist_ok=True)
    sync_directory(destination.parent)
    sync_directory(results.parent)


def _restore_results(results: Path, should_keep_source: bool) -> None:
    """Replace the link of `_redirect_results` with a copy."""
    if results.is_symlink():
        source, staging_directory = results.resolve(), results.with_name(f".{results.name}.tmp")
        staging_directory.mkdir(exist_ok=True)
        _copy_files(list(source.iterdir()), staging_directory)
        results.unlink()
        staging_directory.rename(results)
        sync_directory(results.parent)
        if not should_keep_source:
            shutil.rmtree(source)


def _adopt_verification(earlier_directory: Path, directory: Path, verdict: Verdict) -> None:
    results = directory / output_files.VERIFY_DIRECTORY
    names = output_files.FINDINGS_FILE, output_files.SAMPLES_FILE, output_files.EVIDENCE_FILE
    paths = [results / name for name in names]
    _copy_files([*paths, *earlier_directory.glob(HISTORY_DIRECTORY)], directory)
    files.retire_run(directory, f"started no load; use {earlier_directory}")
    files.write_json(directory / output_files.VERDICT_FILE, verdict)
    write_reports(directory)


def _copy_files(paths: list[Path], directory: Path) -> None:
    """Unlike `shutil`, `cp` keeps the holes of sparse files."""
    for command in (["cp", "--archive", "--reflink=auto", *paths], ["sync", "--file-system"]):
        result = subprocess.run([*command, directory], capture_output=True, text=True)
        if result.returncode:
            cause = result.stderr.partition("\n")[0]
            raise ConfigurationError(f"cannot copy the earlier run's data: {cause}")


def _get_fixed_settings(spec: RunSpec) -> dict[str, object]:
    """Return what the files, the writer IDs and the nodes' data depend on."""
    scenario, workload = spec.scenario, spec.scenario.workload
    has_services = bool(list_store_services(scenario))
    options = {key: value for key, value in scenario.target.options.items() if key != "bugs"}
    machines = {
        role: [spec.machine_names[index] for index in indexes]
        for role, indexes in spec.machine_indexes.items()
    }
    return {
        "the format of the run": spec.format_version,
        "block_size": scenario.block_size,
        "target.adapter": scenario.target.adapter,
        "[target] of a store that stamphunt runs": has_services and options,
        "contract.consistency": spec.contract.consistency,
        "contract.atomic_refusal": spec.contract.atomic_refusal,
        "workload.file_count": workload.file_count,
        "workload.file_size": workload.file_size,
        "workload.prefill_fraction": workload.prefill_fraction,
        "workload.client_count": workload.client_count,
        "workload.host_count": workload.host_count,
        "checker.node_count": scenario.checker.node_count,
        "checker.shard_count": spec.layout.shard_count,
        "checker.region_size": scenario.checker.region_size,
        "the machines of the history nodes": machines["checker"],
        "the machines of the servers": has_services and machines["server"],
        "the roles with real disk faults": [
            role for role in ROLES if has_real_disk(spec, role, has_services)
        ],
    }
