"""The description of one simulated run: the store, its defect, the faults and the commands."""

import math
from typing import NamedTuple

HEAL_WINDOW = 1.0
OPERATION_TIMEOUT = 1.0
REPLICA_COUNT = 3
SERVER_NAMES = tuple(f"server-{index}" for index in range(6))
DATA_SERVERS = range(5)
SPARE_SERVER = 5  # never holds data


class StoreBehavior(NamedTuple):
    """What a correct store may do."""

    placement: str = "table"  # or "extents" within whole files, or "chunks" with keys
    has_versions: bool = True
    moves: bool = False  # by itself, at any time
    move_seconds: float = 0.0  # for which a moving group lacks one copy
    scan_moves: int = 0  # how often a copy moves away and back while the final audit reads it
    lists_only_reachable: bool = False  # a location leaves out the servers that are down
    lag_seconds: float = 0.0  # after which the third copy gets an acknowledged write
    heal_seconds: float = 0.3
    repairs: str | None = None  # what an access repairs: "extent" or "file"
    has_late_writes: bool = False  # a failed write lands within the late write window
    idle_failure_count: int = 0  # the first writes after the load fail
    confirms_fences: bool = True
    has_cached_reads: bool = True
    cache_seconds: float = 0.0  # the age of a size or a listing
    has_all_operations: bool = False  # also those of `ExtendedFileSession`
    tokens: str | None = None  # "exact" ones follow the content, and "constant" ones never change


class StoreDefect(NamedTuple):
    subject: str  # "blocks" or "files"
    damage: str
    scope: str  # "reply", or the copies: "one", "two" or "all"
    trigger: str  # "read", "write", "failed_write", "sync", "heal", "move" or "idle"
    phase: str  # from which the defect exists: one of the run, or "probes"
    delay: float = 0.0  # after the start of `phase`
    count: int = 1
    hits_neighbor: bool = False
    is_reply_late: bool = False  # the reply arrives after the client's timeout
    duration: float = math.inf  # of the damage, with `limit_damage_duration`


class Site(NamedTuple):
    """A file operation or a request that some kind of process executes during a step."""

    step: str
    process_kind: str
    kind: str  # "file" or "request"
    operation: str


class SiteFault(NamedTuple):
    """A fault that the scenario does not plan, at an exact point of the code."""

    site: Site
    occurrence: int  # from 1
    action: str
    seconds: float = 12.0  # of an outage


class TimedFault(NamedTuple):
    """A fault that the scenario does not plan, at a time."""

    anchor: str  # a phase, or "damage" for the defect's first damage
    delay: float
    action: str  # one of SITE_ACTIONS waits for the next site of `process`
    process: str = ""
    seconds: float = 12.0


class Case(NamedTuple):
    seed: int
    behavior: StoreBehavior = StoreBehavior()
    defect: StoreDefect | None = None
    load_seconds: float = 3.0
    host_count: int = 2
    has_files: bool = True
    contract: dict = {}
    limits: dict = {}  # the table [verdict]
    planned_faults: tuple[dict, ...] = ()
    has_fault_generator: bool = False
    timed_faults: tuple[TimedFault, ...] = ()
    site_faults: tuple[SiteFault, ...] = ()  # they need `records_sites`
    waivers: tuple[dict, ...] = ()
    follow_ups: tuple[str, ...] = ("check",)  # also "verify" and "continue"
    records_sites: bool = False
    audit_mode: str = "auto"
    file_count: int = 2

    @property
    def has_checker_faults(self):
        """Whether results may wait on their client host for a long time."""
        roles = {fault["role"] for fault in self.planned_faults}
        client_fault_count = sum(fault["role"] == "client" for fault in self.planned_faults)
        has_other_role = bool(roles - {"server", "client"}) or client_fault_count > 1
        return has_other_role or bool(self.list_unplanned_faults())

    def list_unplanned_faults(self):
        return [*self.timed_faults, *self.site_faults]

    def list_lost_hosts(self):
        """Return the client hosts that lose their disk, or never come back."""
        return [
            fault["nodes"][0]
            for fault in self.planned_faults
            if fault["role"] == "client"
            if fault["action"] == "wipe_disk" or fault["duration"] == "forever"
        ]

    def build_scenario(self):
        scenario = {
            "seed": self.seed,
            "duration": self.load_seconds,
            "disk_faults": "emulated",
            "target": {"adapter": self.behavior.placement},
            "checker": {"shard_count": 2, "region_size": "64KiB", "checkpoint_interval": "1s"},
            "contract": {"metadata_cache_window": self.behavior.cache_seconds} | self.contract,
            "audit": {"interval": "0.4s", "mode": self.audit_mode},
            "verdict": self.limits,
            "workload": {
                "client_count": self.host_count,
                "host_count": self.host_count,
                "file_count": self.file_count,
                "file_size": "256KiB",
                "block_writes_per_second": 60,
                "write_blocks": [1, 3],
                "read_blocks": [1, 3],
                "operation_timeout": OPERATION_TIMEOUT,
            },
            "faults": list(self.planned_faults),
            "waivers": list(self.waivers),
        }
        if self.has_files:
            scenario["workload"]["files"] = {"steps_per_second": 80}
        if self.has_fault_generator:
            scenario["fault_generator"] = {}
        return scenario


# Faults of the process that reaches a site, by the kind of the site.
SITE_ACTIONS = {
    "file": ("io_error", "full_disk", "crash"),
    "request": ("lost_reply", "crash", "pause"),
}
GLOBAL_ACTIONS = (
    "crash_coordinator",
    "crash_machine",
    "journal_outage",
    "judge_outage",
    "metadata_outage",
    "placement_outage",
    "reader_outage",
    "stall",
)
