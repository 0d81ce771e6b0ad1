"""`stamphunt status`. Scripts poll it, so it imports neither NumPy nor Rich."""

from argparse import Namespace

from stamphunt.cli.output import print_json, print_lines
from stamphunt.deployment.status_query import read_status
from stamphunt.model.verdict import EXIT_CODES
from stamphunt.report.verdict_text import describe_progress, describe_verdict


def show_status(arguments: Namespace) -> int:
    status = read_status(arguments.location)
    if arguments.json:
        print_json(status)
    else:
        progress = [] if status.phase == "done" else [describe_progress(status), ""]
        print_lines([*progress, *describe_verdict(status)])
    return EXIT_CODES[status.verdict]
