"""`trials.json`: a run as trials, each with the signatures of its findings.

A trial is a fault sequence. The findings that follow no fault count for an interval of the load.
"""

import math
import re
import tomllib
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path

from msgspec import Struct, structs

from stamphunt.faults.archive import read_records, select_replayed_records
from stamphunt.faults.generator.sequence import FaultSequence, extract_sequences
from stamphunt.faults.generator.templates import read_templates
from stamphunt.findings.signatures import compute_signature, list_last_sequence
from stamphunt.findings.verdict import decide_verdict, list_notes
from stamphunt.model.evidence import ProbeEvidence, RunEvidence
from stamphunt.model.fault_event import FaultEvent, get_table_index, is_colocated
from stamphunt.model.fault_settings import FaultSettings
from stamphunt.model.findings import FILE_KINDS, Finding, FindingKind
from stamphunt.model.output_files import EVIDENCE_FILE, FAULTS_FILE, REPLAY_FILE
from stamphunt.model.run import FORMAT_VERSION
from stamphunt.model.scenario import Scenario, VerdictSettings
from stamphunt.model.signature import SequenceFindings, Signature
from stamphunt.model.stored_json import read_json
from stamphunt.model.toml_file import convert_table
from stamphunt.report.finding_index import read_findings
from stamphunt.runtime.run_directory import read_updated_spec, read_verdict

NO_FAULT = "no fault"

_MIN_INTERVAL_SECONDS = 2.0
_MAX_INTERVAL_COUNT = 200
# The details that distinguish the causes of a pending audit. The rest names servers and paths.
_PENDING_CAUSES = (
    "has not come back",
    "cannot be read",
    "placement query",
    "does not confirm the location",
    "answers their reads with errors",
    "are being written",
)
_NO_LIMITS = structs.replace(
    VerdictSettings(needs_heal_per_action=False),
    **{
        key: float(key.startswith("max_"))
        for key in VerdictSettings.__struct_fields__
        if key.endswith("_fraction")
    },
)


class SignatureCount(Struct):
    signature: Signature
    count: int = 0
    waived_count: int = 0


class Trial(Struct, omit_defaults=True):
    name: str  # of its template, of a listed fault, or NO_FAULT
    is_complete: bool = True  # every step was confirmed
    findings: list[SignatureCount] = []

    def has_unwaived_finding(self, kinds: Collection[FindingKind]) -> bool:
        return any(i.signature.kind in kinds and i.count > i.waived_count for i in self.findings)

    def add_findings(self, signature: Signature, count: int, is_waived: bool) -> None:
        item = next((item for item in self.findings if item.signature == signature), None)
        if item is None:
            self.findings.append(item := SignatureCount(signature))
        item.count += count
        item.waived_count += count * is_waived


class RunTrials(Struct, kw_only=True):
    format_version: int = FORMAT_VERSION
    scenario: Scenario
    load_seconds: float = 1.0
    templates: dict[str, FaultSequence] = {}  # of its generated sequences, in their order
    trials: list[Trial] = []
    shortfall: str = ""  # why the run would not pass even without its unwaived findings
    further_shortfalls: list[str] = []
    is_audited: bool = True  # False if the shortfall is more than a missed limit of `[verdict]`
    finding_counts: dict[FindingKind, int] = {}  # exact
    truncated_kinds: list[FindingKind] = []  # some of their findings are in no trial
    has_broken_store: bool = False  # afterwards, the store did not heal a simple fault any more
    has_only_missed_heals: bool = False  # on a shared store: no simple fault was seen to heal
    baseline_index: int = 0  # among several `--baseline` campaigns; set when it is read as one

    @property
    def shortfall_severity(self) -> int:
        return bool(self.shortfall) + (not self.is_audited)

    @property
    def shortfall_causes(self) -> set[tuple[str, str]]:
        """The shortfalls without their numbers and details, apart from `_PENDING_CAUSES`."""
        return {
            (re.sub(r"\d[\d,.]*|[:(].*", "", item), cause)
            for item in (self.shortfall, *self.further_shortfalls)
            for cause in [text for text in _PENDING_CAUSES if text in item] or [""]
        }


def collect_trials(directory: Path) -> RunTrials:
    """`directory` is that of a run with a verdict."""
    spec, verdict = read_updated_spec(directory), read_verdict(directory)
    counts: Counter[FindingKind] = Counter()
    for group in verdict.finding_groups:
        counts[group.kind] += group.count
    run = RunTrials(scenario=spec.scenario, finding_counts=dict(counts))
    tables: list[FaultSettings] = []
    if (directory / REPLAY_FILE).exists():
        faults = tomllib.loads((directory / REPLAY_FILE).read_text("utf-8")).get("faults", [])
        tables = convert_table(faults, list[FaultSettings], "faults")
    events, totals = verdict.faults, list[SequenceFindings]()
    if verdict.phase == "done":
        evidence = read_json(directory / EVIDENCE_FILE, RunEvidence)
        totals = evidence.sequence_counts
    if verdict.omitted_fault_count and verdict.phase == "done":
        sequence_ids = {e.sequence_id for item in read_findings(directory) for e in item.faults}
        event_ids = {item.event_id for item in totals}
        archived = (record.event for record in read_records(directory / FAULTS_FILE))
        sequence_ids |= {event.sequence_id for event in archived if event.id in event_ids}
        records = select_replayed_records(read_records(directory / FAULTS_FILE), sequence_ids)
        events = [record.event for record in records]
    sequences = _create_sequence_trials(run, verdict.run_id, events, tables)
    begin_seconds = verdict.phase_begin_seconds.get("load", 0.0)
    load_seconds = verdict.phase_begin_seconds.get("drain", verdict.seconds) - begin_seconds
    run.load_seconds = max(load_seconds, 1.0)
    length = max(_MIN_INTERVAL_SECONDS, spec.scenario.duration / _MAX_INTERVAL_COUNT)
    intervals = [Trial(NO_FAULT) for _ in range(max(1, round(load_seconds / length)))]
    damaged: dict[tuple[str, int, int], Trial] = {}
    sampled_counts: Counter[tuple[Signature, str, bool]] = Counter()
    sampled_trials: dict[Signature, Trial] = {}
    for finding in read_findings(directory):
        counts[finding.kind] -= 1
        index = math.floor((finding.seconds - begin_seconds) / length)
        trial = intervals[min(max(index, 0), len(intervals) - 1)]
        last_events = list_last_sequence(finding)
        for event in last_events or _list_open_faults(events, finding):
            trial = sequences.get(_get_sequence_key(event), trial)
        if finding.kind not in FILE_KINDS:  # a later sequence may only expose the same damage
            trial = damaged.setdefault((finding.file, finding.block, finding.content), trial)
        signature, is_waived = compute_signature(finding, last_events), finding.waiver is not None
        trial.add_findings(signature, 1, is_waived)
        sampled_counts[signature, last_events[-1].id if last_events else "", is_waived] += 1
        sampled_trials[signature] = trial
    keys = {event.id: _get_sequence_key(event) for event in events}
    for item in totals:  # the findings that did not keep their bytes
        count = item.count - sampled_counts[item.signature, item.event_id, item.is_waived]
        if (count := min(count, counts[item.signature.kind])) > 0:
            counts[item.signature.kind] -= count
            default = sampled_trials.get(item.signature, intervals[-1])
            trial = sequences.get(keys.get(item.event_id, ""), default)
            trial.add_findings(item.signature, count, item.is_waived)
    run.trials = [*sequences.values(), *intervals]
    run.truncated_kinds = [] if totals else sorted(+counts)  # earlier releases wrote no totals
    run.shortfall, run.is_audited = "the run stopped before its verdict", False
    if verdict.phase == "done":
        # Without `probe_on_fail`, a run with findings may lack its closing probes.
        probes = evidence.probes or (None if spec.probe_on_fail else ProbeEvidence())
        waived = [group for group in evidence.finding_groups if group.waiver is not None]
        evidence = structs.replace(evidence, finding_groups=waived, probes=probes)
        lenient = structs.replace(spec.scenario, verdict=_NO_LIMITS)
        outcome, reasons = decide_verdict(structs.replace(spec, scenario=lenient), evidence)
        run.shortfall, run.is_audited = "", outcome == "pass"
        if run.is_audited:
            outcome, reasons = decide_verdict(spec, evidence)
        if outcome != "pass":
            notes = list_notes(spec, evidence)
            run.shortfall, *run.further_shortfalls = (item for item in reasons if item not in notes)
    return run


def _create_sequence_trials(
    run: RunTrials, run_id: str, events: Iterable[FaultEvent], tables: Sequence[FaultSettings]
) -> dict[str, Trial]:
    """Return the trials by sequence key, and add their templates to `run`."""
    groups: defaultdict[str, list[FaultEvent]] = defaultdict(list)
    for event in events:
        if event.planned and not is_colocated(event):
            groups[_get_sequence_key(event)].append(event)
    given, started = read_templates(run.scenario), extract_sequences(tables)
    names = {fault.sequence_id: fault.template for fault in tables}
    trials = {}
    for key, group in groups.items():
        name, step_count = key, len(group)
        if key in started and get_table_index(group[0].id) is None:
            name = names[key] or f"{key}.{run_id[:8]}"
            run.templates[name] = given.get(name, started[key])
            step_count = len(run.templates[name].faults)
        trials[key] = Trial(name, sum(event.confirmed for event in group) == step_count)
    return trials


def _get_sequence_key(event: FaultEvent) -> str:
    """The nodes of one occurrence of a listed fault share a key."""
    return event.sequence_id or f"fault {event.id.rpartition('-')[0] or event.id}"


def _list_open_faults(events: Iterable[FaultEvent], finding: Finding) -> list[FaultEvent]:
    """Return the faults that reach beyond the servers of their events, so no finding lists them."""
    return [
        event
        for event in events
        if event.planned and (event.action == "command" or event.role == "client")
        if event.begin_seconds <= finding.seconds <= (event.end_seconds or math.inf)
        if not event.sides
    ]
