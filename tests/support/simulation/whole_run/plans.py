"""Chooses the faults and the defect of simulated runs, from the sites that plain runs reach."""

import itertools
import random
from collections import defaultdict

from tests.support.simulation.whole_run.pool import run_plans
from tests.support.simulation.whole_run.run import (
    DEFECTS,
    GLOBAL_ACTIONS,
    SITE_ACTIONS,
    Fault,
    Plan,
)

_OUTAGE_SECONDS = 0.3, 2.0, 12.0, 12.0, 40.0


def run_baselines(seed=0, process_count=1):
    """Run the correct store under both contracts, and each defect, without faults."""
    plans = [Plan(seed), Plan(seed, consistency="regular")]
    plans += [Plan(seed, defect=defect) for defect in DEFECTS]
    return run_plans(plans, process_count=process_count)


def list_site_plans(baselines):
    """Yield every fault of a process at every site. Up to its fault, a run equals its baseline."""
    generator = random.Random(baselines[0].plan.seed)
    for site in sorted({site for baseline in baselines for site in baseline.site_counts}):
        for action in SITE_ACTIONS[site.kind]:
            baseline = generator.choice([item for item in baselines if site in item.site_counts])
            fault = Fault(site, generator.randint(1, baseline.site_counts[site]), action)
            yield baseline.plan._replace(faults=(fault,))


def list_step_plans(baselines, actions=GLOBAL_ACTIONS):
    """Yield each of `actions` in each step of the coordinator that has a site for it."""
    generator = random.Random(baselines[0].plan.seed)
    for step, action in itertools.product(_group_sites(baselines[0]), actions):
        baseline = generator.choice([item for item in baselines if step in _group_sites(item)])
        sites = _group_sites(baseline)[step]
        if sites := [site for site in sites if action in SITE_ACTIONS[site.kind] + GLOBAL_ACTIONS]:
            yield baseline.plan._replace(faults=(Fault(generator.choice(sites), 1, action),))


def draw_plan(seed, baselines):
    """Return a plan with several faults, which may overlap."""
    generator = random.Random(seed)
    baseline = generator.choice(baselines)
    sites_by_step = list(_group_sites(baseline).values())
    faults = []
    for _ in range(generator.randint(2, 6)):
        (sites,) = generator.choices(sites_by_step, [len(sites) ** 0.5 for sites in sites_by_step])
        (site,) = generator.choices(sites, [baseline.site_counts[site] ** 0.3 for site in sites])
        occurrence = generator.randint(1, baseline.site_counts[site])
        action = generator.choice(2 * SITE_ACTIONS[site.kind] + GLOBAL_ACTIONS)
        faults.append(Fault(site, occurrence, action, generator.choice(_OUTAGE_SECONDS)))
    return baseline.plan._replace(seed=seed, faults=tuple(faults))


def _group_sites(baseline):
    sites_by_step = defaultdict(list)
    for site in baseline.site_counts:
        sites_by_step[site.step].append(site)
    return sites_by_step
