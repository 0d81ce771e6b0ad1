"""`stamphunt fault`. A fault tool waits for it, so it imports no kernels."""

from argparse import Namespace

from stamphunt.cli.output import print_json, print_lines
from stamphunt.deployment.queries import record_fault
from stamphunt.report.verdict_text import describe_fault


def mark_fault(arguments: Namespace) -> int:
    event = record_fault(arguments.location, arguments.event == "begin", arguments.server)
    if arguments.json:
        print_json(event)
    else:
        print_lines([f"Recorded: {describe_fault(event)}"])
    return 0
