"""Asks the MooseFS master about storage classes, with the programs of moosefs-client."""

import re
from pathlib import Path

from stamphunt.targets.store_queries import run_program


def query_goal(directory: Path) -> int | None:
    """Return the number of copies for new files, or None if their storage class has several."""
    name = run_program("mfsgetsclass", str(directory)).rpartition(": ")[2].strip("'\n")
    return parse_goal(run_program("env", f"--chdir={directory}", "mfsscadmin", "list", "-l"), name)


def parse_goal(output: str, class_name: str) -> int | None:
    """Parse the output of `mfsscadmin list -l`. In MooseFS 4, a class with labels gives None."""
    name, inherited = re.escape(class_name), r"_labels: not defined.*\n"
    match = re.search(rf"^{name} : (\d+) ; ", output, re.M) or re.search(
        rf"^name: {name}\n(?:\t.*\n)*?\tcreate{inherited}\tkeep_labels: (\d+)\*\n\tarch{inherited}",
        output,
        re.M,
    )
    return int(match[1]) if match else None
