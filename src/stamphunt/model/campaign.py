"""The contents of `campaign.json`: many runs of one scenario, and their common verdict."""

from msgspec import Struct, field

from stamphunt.model.fault_coverage import FaultCoverage
from stamphunt.model.run import FORMAT_VERSION
from stamphunt.model.verdict import Outcome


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


class CampaignRun(Struct, frozen=True, kw_only=True):
    seed: int
    directory: str  # relative to the campaign's output directory
    verdict: Outcome
    reasons: list[str]
    finding_count: int = 0
    seconds: float  # wall time, from the start of the command to its exit


class Campaign(Struct, kw_only=True):
    format_version: int = FORMAT_VERSION
    verdict: Outcome = "pending"
    reasons: list[str] = []
    is_finished: bool = False
    seconds: float = 0.0  # wall time, without the time between a stop and a resume
    settings: CampaignSettings
    runs: list[CampaignRun] = []  # those that have ended, in that order
    fault_coverage: FaultCoverage = field(default_factory=FaultCoverage)
