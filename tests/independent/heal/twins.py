"""Pairs of simulated runs that differ only in whether one damaged block heals in time."""

import errno
import re
from functools import partial

from tests.support.simulation.whole_run.cases import HEAL_WINDOW, Case, StoreBehavior, StoreDefect
from tests.support.simulation.whole_run.defects import DefectInjector
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.sessions import SimulatedSession
from tests.support.simulation.whole_run.store import SimulatedStore
from tests.support.unobserved import assert_passed_unless_unobserved, exceeds_only_unobserved_limit

DAMAGE_SECONDS = 2.1  # of the load
TIMELY = {"duration": 0.9 * HEAL_WINDOW}
LATE = {"duration": 2.5 * HEAL_WINDOW}
# The damage lasts equally long in these two, but a heal window begins only at the write's reply.
LATE_REPLY = {"duration": 4 * HEAL_WINDOW, "is_reply_late": True}
EARLY_REPLY = {"duration": 4 * HEAL_WINDOW}

_KINDS = {"roll_back": "late_heal", "tear": "torn_block", "flip": "corrupt_block"}


class SparseLoadCase(Case):
    """Writes are so rare that none overwrites the damaged block, which was a hole."""

    def build_scenario(self):
        scenario = super().build_scenario()
        scenario["checker"]["shard_count"] = 1
        scenario["workload"] |= {
            "file_size": "4MiB",
            "block_writes_per_second": 20,
            "write_blocks": [1, 1],
            "zipf_exponent": 0,
        }
        return scenario


class PrefilledCase(SparseLoadCase):
    """A copy that misses a write holds an old stamp."""

    def build_scenario(self):
        scenario = super().build_scenario()
        scenario["workload"]["prefill_fraction"] = 1.0
        return scenario


def apply_variants(*variants):
    for variant in variants:
        variant()


def limit_damage_duration(host_index, fails_write=False):
    """The defect hits a write of `host_index`, and ends after its duration. No client reads it."""
    write_block, handle_event = SimulatedSession._write_block, DefectInjector.handle_event
    calls = []

    def record_call(session, call, *arguments):
        calls.append(call)
        write_block(session, call, *arguments)

    def repair_copies(group):
        for server in group.copies:
            group.change_copy(server, lambda _: group.expected)

    def handle_selected_event(injector, trigger, group, *arguments, **options):
        if trigger != "write" or calls[-1].host != host_index or injector.damage_count:
            return
        handle_event(injector, trigger, group, *arguments, **options)
        if injector.damage_count:
            defect = injector._defect
            calls[-1].reply_delay = defect.duration * defect.is_reply_late
            injector._store.call_later(defect.duration, repair_copies, group)
            if fails_write:
                raise OSError(errno.EIO, "the write has failed")

    SimulatedSession._write_block = record_call
    DefectInjector.handle_event = handle_selected_event
    SimulatedStore.serve_tree = lambda _, group: group.expected


def run_twins(
    faults,
    *variants,
    twins=(TIMELY, LATE),
    damage=("roll_back", "one"),
    host_index=0,
    case_type=SparseLoadCase,
    load_seconds=8.0,
    **behavior,
):
    """Return the results of the legal twin and of the defective one.

    No obligation may be unobserved in a `pass`, so that the result does not depend on their number.
    """
    contract = {}
    if LATE_REPLY in twins:  # a write fence before the reply would begin the heal window
        behavior["confirms_fences"], contract["late_write_window"] = False, LATE_REPLY["duration"]
    cases = [
        case_type(
            0,
            StoreBehavior(**behavior),
            StoreDefect("blocks", *damage, "write", "load", DAMAGE_SECONDS, **fields),
            load_seconds,
            has_files=False,
            contract=contract,
            limits={"max_unobserved_fraction": 0.0},
            timed_faults=tuple(faults),
            follow_ups=(),
        )
        for fields in twins
    ]
    variant = partial(apply_variants, partial(limit_damage_duration, host_index), *variants)
    results = run_cases(cases, variant, process_count=2)
    for result in results:
        assert (result.damage_count, result.heals.errors) == (1, []), result.report
        assert len(result.injections) == len(faults)
    return results


def assert_decided(twins, explained_reasons=frozenset(), kind_pattern=None):
    """The defect is a finding, and its legal twin is none. Other blocks may be unobserved."""
    legal, defective = twins
    assert_passed_unless_unobserved(legal.report.to_verdict(), explained_reasons)
    assert defective.report.outcome == "fail", defective.report
    kind_pattern = kind_pattern or _KINDS[defective.case.defect.damage]
    assert re.search(kind_pattern, defective.report.reasons[0]), defective.report


def assert_counted(twins, explained_reasons):
    """The checker cannot tell the twins apart, so both are `inconclusive`."""
    for result in twins:
        verdict = result.report.to_verdict()
        assert exceeds_only_unobserved_limit(verdict, explained_reasons), result.report
