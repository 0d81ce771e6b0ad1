"""The commands and their options. `handler` names a function that is imported only when needed."""

import argparse
import itertools
from pathlib import Path

_DESCRIPTION = "Hunts data corruption and replica mismatches in a replicated file store."
_EPILOG = """\
Start with `stamphunt run`, then try `stamphunt run --bug lost_heal`.

exit codes:
  0 pass   1 fail   2 usage or configuration error
  3 pending or inconclusive   4 internal error or full disk
  130 interrupted before a verdict"""
_RUN_HELP = "a run's output directory"
_RUN_OR_CAMPAIGN_HELP = "a run's or a campaign's output directory"
_LOCATION_HELP = f"{_RUN_HELP}, or a cluster file for that cluster's latest run"
_SCENARIO_HELP = "a scenario file, or the name of a shipped scenario"


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="stamphunt",
        description=_DESCRIPTION,
        epilog=_EPILOG,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        allow_abbrev=False,
    )
    parser.add_argument("--version", action=_VersionAction, nargs=0, help="print the version")
    commands = _Commands(parser)
    _add_run_commands(commands)
    _add_release_commands(commands)
    _add_history_commands(commands)
    _add_scenario_commands(commands)
    _add_cluster_commands(commands)
    return parser


class _VersionAction(argparse.Action):
    def __call__(self, parser: argparse.ArgumentParser, *_: object, **__: object) -> None:
        from importlib.metadata import version  # slow to import

        print(f"stamphunt {version('stamphunt')}")
        parser.exit()


class _Commands:
    def __init__(self, parser: argparse.ArgumentParser) -> None:
        self._parsers = parser.add_subparsers(title="commands", metavar="COMMAND", required=True)

    def add(
        self, name: str, handler: str, summary: str, json_help: str | None = "print one JSON object"
    ) -> argparse.ArgumentParser:
        description = f"{summary[0].upper()}{summary[1:]}."
        parser = self._parsers.add_parser(
            name, help=summary, description=description, allow_abbrev=False
        )
        parser.set_defaults(handler=handler)
        if json_help:
            parser.add_argument("--json", action="store_true", help=json_help)
        return parser


def _parse_index(text: str) -> int:
    if not (text.isascii() and text.isdigit() and len(text) < 20 and int(text) < 1 << 63):
        raise argparse.ArgumentTypeError(f"{text!r} is not an integer from 0 to 2**63 - 1")
    return int(text)


def _parse_text(text: str) -> str:
    try:
        text.encode()
    except UnicodeEncodeError as error:
        raise argparse.ArgumentTypeError(f"{text!r} is not valid UTF-8") from error
    return text


def _parse_seed_ranges(text: str) -> list[tuple[int, int]]:
    ranges = []
    for part in text.split(","):
        first, separator, last = part.strip().partition("-")
        ranges.append((_parse_index(first), _parse_index(last if separator else first)))
    has_overlap = any(left[1] >= right[0] for left, right in itertools.pairwise(sorted(ranges)))
    if has_overlap or any(first > last for first, last in ranges):
        raise argparse.ArgumentTypeError(f"{text!r} has a descending range, or a seed twice")
    return ranges


def _add_host_config(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--host-config", type=Path, metavar="FILE", help="this machine's fault hooks"
    )


def _add_cluster(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--cluster", type=Path, metavar="FILE", help="use the machines of this cluster file"
    )


def _add_moved_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--moved",
        action="store_true",
        help="accept a copy of a run's directory whose original no longer exists",
    )


def _add_machine_options(parser: argparse.ArgumentParser) -> None:
    _add_cluster(parser)
    _add_host_config(parser)


def _add_output_directory(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--output-directory",
        type=Path,
        metavar="DIR",
        help="a new or empty directory (default: a new one in ./stamphunt-runs/)",
    )


def _add_scenario_options(parser: argparse.ArgumentParser, default_scenario: str) -> None:
    parser.add_argument(
        "scenario",
        nargs="?",
        metavar="SCENARIO",
        help=f"{_SCENARIO_HELP} (default: {default_scenario})",
    )
    _add_output_directory(parser)
    parser.add_argument(
        "--bug",
        action="append",
        default=[],
        metavar="NAME[=PROBABILITY]",
        help="switch on a bug of the reference store, such as lost_heal, torn_write or "
        "stale_replica; repeatable (default probability: one that the quick scenario detects)",
    )
    parser.add_argument(
        "--resume", action="store_true", help="continue after a stop, in --output-directory"
    )
    parser.add_argument(
        "--label", type=_parse_text, default="", metavar="NAME", help="name the release under test"
    )
    _add_machine_options(parser)


def _add_run_commands(commands: _Commands) -> None:
    run = commands.add("run", "runs:start_run", "run a scenario, audit, and print the verdict")
    _add_scenario_options(run, "quick")
    run.add_argument("--seed", type=_parse_index, metavar="N", help="replace the scenario's seed")
    run.add_argument("--duration", metavar="30s", help="replace the duration of the load")
    run.add_argument(
        "--stop-on-fail", action="store_true", help="end soon after the first unwaived finding"
    )
    run.add_argument(
        "--probe-on-fail",
        action="store_true",
        help="let the closing probes of a failed run overwrite damaged blocks",
    )
    run.add_argument(
        "--earlier-coverage",
        type=Path,
        metavar="FILE",
        help="prefer the fault sequences that this verdict.json or campaign.json did not cover",
    )
    run.add_argument(
        "--continue-from",
        type=Path,
        metavar="DIR",
        help="verify the files of this finished run, then go on writing to them",
    )

    run.add_argument(
        "--detach", action="store_true", help="exit once the run has begun on its cluster"
    )

    attach = commands.add(
        "attach", "runs:follow_run", "follow a cluster's latest run, and write its reports"
    )
    attach.add_argument("cluster", type=Path, metavar="CLUSTER", help="the cluster file")
    _add_output_directory(attach)
    attach.set_defaults(resume=False)

    finish = commands.add(
        "finish", "runs:end_run", "end the load of a running or stopped run, and print its verdict"
    )
    finish.add_argument(
        "directory", type=Path, metavar="DIR", help=f"a campaign's or {_LOCATION_HELP}"
    )
    _add_machine_options(finish)

    update = commands.add(
        "update",
        "update:update_scenario",
        "apply a scenario's rate, duration, faults and waivers to a running run",
    )
    update.add_argument("location", type=Path, metavar="DIR", help=_LOCATION_HELP)
    update.add_argument("scenario", metavar="SCENARIO", help=_SCENARIO_HELP)
    update.add_argument("--duration", metavar="30s", help="replace the duration of the load")
    update.add_argument("--seed", type=_parse_index, metavar="N", help="as given to `run`")
    update.add_argument(
        "--bug", action="append", default=[], metavar="NAME[=PROBABILITY]", help="as given to `run`"
    )

    clean = commands.add(
        "clean", "runs:remove_run_data", "remove a run's files from the store and the nodes"
    )
    clean.add_argument("directory", type=Path, metavar="DIR", help=_RUN_OR_CAMPAIGN_HELP)
    clean.add_argument(
        "--discard-history",
        action="store_true",
        help="also clean a run that has not saved its history, which is then lost",
    )
    _add_cluster(clean)

    status = commands.add("status", "status:show_status", "print the verdict so far")
    status.add_argument(
        "location", type=Path, metavar="DIR", help=f"a campaign's or {_LOCATION_HELP}"
    )
    status.add_argument("--html", type=Path, metavar="FILE", help="also write the report so far")

    verify = commands.add(
        "verify", "runs:verify_store", "audit the store again against a saved run, without a load"
    )
    verify.add_argument("directory", type=Path, metavar="DIR", help=_RUN_HELP)
    _add_machine_options(verify)

    for parser in (run, finish, clean, verify):
        _add_moved_option(parser)

    fault = commands.add("fault", "fault:mark_fault", "record a fault injected by another tool")
    fault.add_argument("location", type=Path, metavar="DIR", help=_LOCATION_HELP)
    fault.add_argument(
        "event", choices=["begin", "end"], help="begin before the fault, end after the recovery"
    )
    fault.add_argument("server", metavar="SERVER", help="the server's name or index, or `metadata`")


def _add_release_commands(commands: _Commands) -> None:
    campaign = commands.add(
        "campaign", "campaign:start_campaign", "run a scenario with many seeds, for one verdict"
    )
    _add_scenario_options(campaign, "randomized")
    campaign.add_argument(
        "--seeds",
        type=_parse_seed_ranges,
        metavar="1-20",
        help="seeds and ranges, separated by commas (default: 1-20, or all that fit in --budget)",
    )
    campaign.add_argument(
        "--budget",
        metavar="10m",
        help="after the first, start no run that is expected to end later",
    )
    campaign.add_argument(
        "--jobs", type=_parse_index, default=1, metavar="N", help="runs at a time (default: 1)"
    )
    campaign.add_argument(
        "--baseline",
        action="append",
        default=[],
        type=Path,
        metavar="DIR",
        help="exit with 1 only for what is new or worse than in this campaign; repeatable",
    )
    campaign.add_argument(
        "--extra-runs",
        type=_parse_index,
        default=12,
        metavar="N",
        help="most runs beyond --seeds while the gate is in doubt (default: 12)",
    )
    campaign.add_argument(
        "--stop-on-fail",
        action="store_true",
        help="end at the first unwaived finding, or with --baseline once the gate fails",
    )
    campaign.add_argument(
        "--keep-files", action="store_true", help="do not `clean` the runs that pass"
    )
    _add_moved_option(campaign)

    minimize = commands.add(
        "minimize", "minimize:minimize_failure", "reduce a failed run to the faults that cause it"
    )
    minimize.add_argument("directory", type=Path, metavar="DIR", help=_RUN_OR_CAMPAIGN_HELP)
    minimize.add_argument("--budget", default="10m", metavar="10m", help="(default: 10m)")
    minimize.add_argument(
        "--kind",
        action="append",
        default=[],
        metavar="KIND",
        help="the kind of finding to reproduce; repeatable (default: those that made DIR fail)",
    )
    _add_machine_options(minimize)

    compare = commands.add(
        "compare", "compare:compare_results", "print two runs or campaigns side by side"
    )
    compare.add_argument(
        "directories",
        type=Path,
        nargs=2,
        metavar="DIR",
        help=_RUN_OR_CAMPAIGN_HELP,
    )

    bundle = commands.add(
        "bundle", "bundle:create_bundle", "pack a run's evidence for the store's developer"
    )
    bundle.add_argument("directory", type=Path, metavar="DIR", help=f"{_RUN_HELP}, or a campaign's")
    bundle.add_argument(
        "--output", type=Path, metavar="FILE", help="the archive (default: DIR/bundle.tar.gz)"
    )
    _add_host_config(bundle)


def _add_history_commands(commands: _Commands) -> None:
    explain = commands.add(
        "explain", "explain:show_block", "print what a block may hold, and its history"
    )
    explain.add_argument("location", type=Path, metavar="DIR", help=_LOCATION_HELP)
    explain.add_argument("file", metavar="FILE", help="the file as in a finding, or a name like f3")
    explain.add_argument("block", type=_parse_index, metavar="BLOCK", help="the block's index")

    check = commands.add("check", "history:check_history", "judge a history or a saved run")
    check.add_argument(
        "history",
        type=Path,
        metavar="HISTORY",
        help=f"a JSON Lines file, - for standard input, or {_RUN_HELP}",
    )
    changes = check.add_mutually_exclusive_group()
    changes.add_argument(
        "--waivers",
        type=Path,
        metavar="FILE",
        help="decide a saved run again with the [[waivers]] of this TOML file in place of its own; "
        "the first verdict stays, and the run's reports show both",
    )
    changes.add_argument(
        "--consistency",
        choices=["regular", "linearizable"],
        help="(default: regular for a file, and the run's contract for a directory)",
    )

    export = commands.add(
        "export", "history:print_history", "print the history as JSON Lines", "(the only format)"
    )
    export.add_argument("directory", type=Path, metavar="DIR", help=_RUN_HELP)

    decode = commands.add(
        "decode",
        "decode:decode_file",
        "print the stamps in any file or dumped block, with no history",
        "print one JSON object per range",
    )
    decode.add_argument("file", metavar="FILE", help="any file, or - for standard input")
    decode.add_argument("--offset", default="0", metavar="SIZE", help="start here (default: 0)")
    decode.add_argument("--length", metavar="SIZE", help="such as 4KiB (default: to the end)")


def _add_scenario_commands(commands: _Commands) -> None:
    scenario = commands.add(
        "scenario",
        "scenarios:show_scenario",
        "print a commented scenario",
        "print it as JSON, with every default filled in",
    )
    scenario.add_argument(
        "name",
        nargs="?",
        default="quick",
        metavar="NAME",
        help="quick (default), randomized, nightly, gluster or full-scale",
    )
    validate = commands.add(
        "validate",
        "scenarios:check_scenario",
        "validate a scenario, and estimate its memory, disk and time",
    )
    validate.add_argument("scenario", metavar="SCENARIO", help=_SCENARIO_HELP)
    validate.add_argument(
        "--cluster", type=Path, metavar="FILE", help="also check this file, and size each machine"
    )
    examples = commands.add(
        "examples", "scenarios:copy_examples", "copy the example stores and service files", None
    )
    examples.add_argument(
        "directory", nargs="?", type=Path, default="examples", metavar="DIR", help="a new directory"
    )


def _add_cluster_commands(commands: _Commands) -> None:
    node = commands.add("node", "machines:start_node", "run one machine of a cluster", None)
    launch = commands.add(
        "launch", "machines:launch_cluster", "start `node` on every machine of a cluster", None
    )
    credentials = commands.add(
        "credentials", "machines:create_credentials", "create a cluster's certificates and token"
    )
    for parser in (node, launch, credentials):
        parser.add_argument("cluster", type=Path, metavar="CLUSTER", help="the cluster file")
    node.add_argument("name", metavar="NAME", help="this machine's name in the cluster file")
    _add_host_config(node)
    node.add_argument(
        "--stop-on-end-of-input", action="store_true", help="stop when standard input closes"
    )
    node.add_argument("--launched", action="store_true", help=argparse.SUPPRESS)  # by `launch`
