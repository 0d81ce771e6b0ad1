"""Whole runs on virtual time: each fault at each site, then seeded combinations of faults."""

import argparse
import os
import re
import sys
from collections import Counter

from tests.support.simulation.whole_run.plans import (
    draw_plan,
    list_site_plans,
    list_step_plans,
    run_baselines,
)
from tests.support.simulation.whole_run.pool import run_plans


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="the first seed")
    parser.add_argument("--combinations", type=int, default=500, help="runs with several faults")
    parser.add_argument("--no-sweep", action="store_true", help="leave out the single faults")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--only", type=int, metavar="INDEX", help="repeat one run, with its log")
    arguments = parser.parse_args()

    baselines = run_baselines(arguments.seed, arguments.jobs)
    seeds = range(arguments.seed, arguments.seed + arguments.combinations)
    plans = [draw_plan(seed, baselines) for seed in seeds]
    if not arguments.no_sweep:
        plans += [*list_step_plans(baselines), *list_site_plans(baselines)]
    if arguments.only is None:
        results = run_plans(plans, process_count=arguments.jobs)
    else:
        results = run_plans([plans[arguments.only]], log_path="/dev/stderr")

    texts = {}  # with the first run that had each
    text_counts = Counter()
    for index, result in enumerate(results):
        if result.violation:
            print(f"run {index}: {result.violation}\n  {result.plan}\n  {result.reasons}")
        is_unproven = result.plan.defect != "read_only" and result.outcome not in ("pass", "fail")
        stops = [f"stopped: {reason}" for reason in result.stop_reasons]
        for text in stops + (result.reasons if is_unproven else []):
            text = re.sub(r"/\S+|[0-9][0-9a-f,.]*", "N", text)[:150]
            texts.setdefault(text, index)
            text_counts[text] += 1
    for text, count in text_counts.most_common():
        print(f"{count:5} times, first in run {texts[text]}: {text}")
    violation_count = sum(bool(result.violation) for result in results)
    print(
        f"{len(results)} runs, {sum(result.injected_count for result in results)} faults, "
        f"{dict(Counter(result.outcome for result in results))}, {violation_count} violations"
    )
    sys.exit(violation_count > 0)


if __name__ == "__main__":
    main()
