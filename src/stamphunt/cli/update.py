"""`stamphunt update`."""

from argparse import Namespace

from stamphunt.cli.output import print_json, print_lines
from stamphunt.cli.scenarios import resolve_scenario
from stamphunt.deployment.queries import request_update


def update_scenario(arguments: Namespace) -> int:
    scenario = resolve_scenario(
        arguments.scenario, seed=arguments.seed, duration=arguments.duration, bugs=arguments.bug
    )
    update = request_update(arguments.location, scenario)
    if arguments.json:
        print_json(update or {"changes": []})
    elif update:
        print_lines(["Updated:", *(f"  {change}" for change in update.changes)])
    else:
        print_lines(["Nothing has changed."])
    return 0
