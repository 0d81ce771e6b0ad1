"""Finds scenarios and applies command-line overrides. `scenario`, `validate` and `examples`."""

import itertools
import os
import shutil
from argparse import Namespace
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from msgspec import structs

from stamphunt.cli.output import print_json, print_lines, print_message
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.fault_settings import FIRST_GENERATED_SECONDS, list_first_seconds
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import Contract, Duration, Fraction, Scenario
from stamphunt.model.scenario_file import convert_scenario, describe_scenario, load_scenario
from stamphunt.model.scenario_limits import validate_scenario
from stamphunt.model.toml_file import convert_argument, prefix_errors, suggest_name

_MAX_CHECKED_SEEDS = 500


def _find_shipped_directory(name: str) -> Path:
    """A wheel has it inside the package, and a checkout has it beside `src/`."""
    package = Path(__file__).resolve().parents[1]
    return package / name if (package / name).is_dir() else package.parents[1] / name


def list_shipped_scenarios() -> dict[str, Path]:
    paths = _find_shipped_directory("scenarios").glob("*.toml")
    return {path.stem: path for path in sorted(paths)}


def copy_examples(arguments: Namespace) -> int:
    if os.path.lexists(arguments.directory):
        raise ConfigurationError(f"{arguments.directory} already exists; name a new directory")
    ignore = shutil.ignore_patterns("__pycache__")
    shutil.copytree(_find_shipped_directory("examples"), arguments.directory, ignore=ignore)
    print_message(f"Created {arguments.directory}.")
    return 0


def find_scenario(name: str) -> Path:
    """A shipped scenario wins over a file of the same name, which `./NAME` selects."""
    shipped = list_shipped_scenarios()
    if name in shipped:
        return shipped[name]
    if not os.path.lexists(name):
        raise ConfigurationError(
            f"{name}: no such file or shipped scenario; {suggest_name(name, shipped)}"
        )
    return Path(name)


def resolve_scenario(
    name: str,
    *,
    seed: int | None = None,
    duration: str | None = None,
    bugs: Sequence[str] = (),
    checked_seeds: Iterable[int] = (),
) -> Scenario:
    checked_seeds = itertools.islice(checked_seeds, _MAX_CHECKED_SEEDS)
    scenario = load_scenario(find_scenario(name), _get_options_type, seed, checked_seeds)
    if duration is not None:
        scenario = _replace_duration(scenario, convert_argument("--duration", duration, Duration))
    if bugs:
        scenario = _add_bugs(scenario, bugs)
    with prefix_errors("with the command-line options"):
        validate_scenario(scenario)
    return scenario


def show_scenario(arguments: Namespace) -> int:
    shipped = list_shipped_scenarios()
    if arguments.name not in shipped:
        raise ConfigurationError(
            f"no scenario is named {arguments.name!r}; {suggest_name(arguments.name, shipped)}"
        )
    if arguments.json:
        print_json(describe_scenario(resolve_scenario(arguments.name)))
    else:
        print_lines(shipped[arguments.name].read_text("utf-8").splitlines())
    return 0


def check_scenario(arguments: Namespace) -> int:
    from stamphunt.cli import estimates
    from stamphunt.deployment.plan import check_contract

    scenario = resolve_scenario(arguments.scenario, checked_seeds=itertools.count(1))
    server_names, contract, warnings = _query_store(scenario)
    if not scenario.faults and scenario.fault_generator is None:
        warnings.append("the scenario lists no faults")
    with prefix_errors(arguments.scenario):
        validate_scenario(scenario, None if server_names is None else len(server_names))
        check_contract(contract, len(server_names or ()))
    spec = None
    if arguments.cluster:
        spec = _check_cluster(arguments.cluster, scenario, contract, server_names, warnings)
        server_names = spec.server_names
    server_count = len(server_names or ()) or contract.replica_count
    totals = estimates.compute_estimates(scenario, server_count, contract)
    machines = estimates.compute_machine_estimates(spec, totals) if spec else []
    if arguments.json:
        result = {
            "warnings": warnings,
            "estimates": totals,
            "scenario": describe_scenario(scenario),
        }
        print_json(result | {"machines": machines} if machines else result)
    else:
        notes = [f"Warning: {warning}" for warning in warnings]
        lines = [
            f"{arguments.scenario} is valid.",
            *notes,
            "",
            *estimates.describe_estimates(totals),
        ]
        print_lines(lines + (estimates.describe_machine_estimates(machines) if machines else []))
    return 0


def _check_cluster(
    path: Path,
    scenario: Scenario,
    contract: Contract,
    server_names: list[str] | None,
    warnings: list[str],
) -> RunSpec:
    """Return the assignment of the nodes, and extend `warnings`. It contacts no machine."""
    from stamphunt.deployment.cluster_file import load_cluster
    from stamphunt.deployment.plan import plan_machines

    cluster = load_cluster(path)
    if server_names is None:
        server_names = [name for machine in cluster.machines for name in machine.servers]
    with prefix_errors(path):
        spec = plan_machines(scenario, cluster, contract, server_names)
    try:
        cluster.load_credentials()
    except ConfigurationError as error:
        warnings.append(str(error))
    return spec


def _query_store(scenario: Scenario) -> tuple[list[str] | None, Contract, list[str]]:
    """Return the servers, the contract and warnings. A real store may not be mounted yet."""
    from stamphunt.deployment.plan import resolve_contract
    from stamphunt.targets.registry import load_adapter

    try:
        server_names = load_adapter(scenario.target.adapter).get_server_names(scenario)
        return server_names, resolve_contract(scenario), []
    except ConfigurationError as error:
        contract = Contract(heal_window=scenario.contract.heal_window or 0.0)
        return None, contract, [f"the store's servers and contract were not checked: {error}"]


def _get_options_type(adapter: str) -> type[Any]:
    from stamphunt.targets.registry import load_adapter

    return load_adapter(adapter).options_type


def _replace_duration(scenario: Scenario, duration: float) -> Scenario:
    if not duration:
        raise ConfigurationError("--duration = 0: expected more than 0 s")
    phases = [phase for phase in scenario.workload.phases if phase.at < duration]
    timed = list(zip(scenario.faults, list_first_seconds(scenario.faults), strict=True))
    faults = [fault for fault, seconds in timed if fault.phase != "load" or seconds < duration]
    times = [seconds for fault, seconds in timed if (fault.role, fault.phase) == ("server", "load")]
    if scenario.fault_generator is not None:
        times.append(FIRST_GENERATED_SECONDS)
    if duration <= (first_seconds := min(times, default=0)):
        raise ConfigurationError(
            f"--duration {duration:g}s leaves out every server fault of the load, so that `pass` "
            f"would prove nothing about them; the first begins at {first_seconds:g} s"
        )
    for name, kept, listed in (
        ("faults", faults, scenario.faults),
        ("workload phases", phases, scenario.workload.phases),
    ):
        if len(kept) < len(listed):
            print_message(
                f"warning: --duration {duration:g}s leaves out {len(listed) - len(kept)} of the "
                f"scenario's {len(listed)} {name}, which begin later"
            )
    workload = structs.replace(scenario.workload, phases=phases)
    return structs.replace(scenario, duration=duration, faults=faults, workload=workload)


def _add_bugs(scenario: Scenario, bugs: Sequence[str]) -> Scenario:
    from stamphunt.filestore.bugs import DEFAULT_PROBABILITIES

    table = describe_scenario(scenario)
    if "bugs" not in table["target"]:
        raise ConfigurationError(
            f"--bug {bugs[0]} needs the reference store, but target.adapter = "
            f"{scenario.target.adapter!r}"
        )
    defaults = {str(name): value for name, value in DEFAULT_PROBABILITIES.items()}
    for bug in bugs:
        name, separator, text = bug.partition("=")
        if name not in defaults:
            raise ConfigurationError(f"--bug {bug}: unknown bug; {suggest_name(name, defaults)}")
        table["target"]["bugs"][name] = (
            convert_argument(f"--bug {name}", text, Fraction) if separator else defaults[name]
        )
    return convert_scenario(table, _get_options_type)
