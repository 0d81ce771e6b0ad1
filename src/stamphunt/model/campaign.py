"""The contents of `campaign.json`: many runs of one scenario, and their common verdict."""

from collections.abc import Iterator
from typing import Literal, get_args

from msgspec import Struct, field

from stamphunt.model.fault_coverage import FaultCoverage
from stamphunt.model.run import FORMAT_VERSION
from stamphunt.model.signature import Signature
from stamphunt.model.verdict import Outcome

MAX_SEED = (1 << 63) - 1

SignatureStatus = Literal["new", "worse", "fixed", "known", "not_exercised"]
SIGNATURE_STATUSES: tuple[SignatureStatus, ...] = get_args(SignatureStatus)


class CampaignSettings(Struct, frozen=True, kw_only=True):
    seed_ranges: list[tuple[int, int]]  # inclusive, in the order in which they run
    budget_seconds: float | None = None
    job_count: int = 1
    stop_on_fail: bool = False
    keep_files: bool = False
    label: str = ""
    bugs: list[str] = []  # as given to --bug
    cluster_file: str | None = None
    host_config: str | None = None
    baselines: list[str] = []  # the directories of earlier campaigns
    max_extra_run_count: int = 0  # beyond `seed_ranges`, while the gate is in doubt

    def has_seed(self, seed: int) -> bool:
        return any(first <= seed <= last for first, last in self.seed_ranges)

    def iterate_seeds(self) -> Iterator[int]:
        for first, last in self.seed_ranges:
            yield from range(first, last + 1)


class CampaignRun(Struct, frozen=True, kw_only=True):
    seed: int
    directory: str  # relative to the campaign's output directory
    verdict: Outcome
    reasons: list[str]
    finding_count: int = 0
    has_verdict: bool = True  # False if it was refused or ended early; --resume tries it again
    seconds: float  # wall time, from the start of the command to its exit


class SignatureResult(Signature, frozen=True, kw_only=True):
    status: SignatureStatus | None = None  # None without a baseline
    is_confirmed: bool = True  # False: the evidence is too thin to fail the gate, or to pass it
    reason: str = ""
    finding_count: int
    waived_count: int
    trial_count: int  # the sequences, or intervals of the load, that had such a finding
    baseline_trial_count: int
    seeds: tuple[int, ...]


class Campaign(Struct, kw_only=True):
    format_version: int = FORMAT_VERSION
    verdict: Outcome = "pending"
    reasons: list[str] = []
    gate: Outcome | None = None  # None without a baseline
    gate_reasons: list[str] = []
    is_finished: bool = False
    seconds: float = 0.0  # wall time, without the time between a stop and a resume
    settings: CampaignSettings
    runs: list[CampaignRun] = []  # the first run of each seed, in the order in which they ended
    repetitions: list[CampaignRun] = []  # the retries of seeds that proved too little
    control_runs: list[CampaignRun] = []  # each asks whether the store still heals a simple fault
    suspect_run: str = ""  # it missed a heal, and no control run has shown a heal since
    signatures: list[SignatureResult] | None = None  # None before a run ends, and in old files
    fault_coverage: FaultCoverage = field(default_factory=FaultCoverage)

    @property
    def all_runs(self) -> list[CampaignRun]:
        return self.runs + self.repetitions

    @property
    def outcome(self) -> Outcome:
        """What decides the exit code."""
        return self.gate or self.verdict
