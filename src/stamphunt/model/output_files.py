"""The names in a run's output directory."""

from pathlib import Path

SPEC_FILE = "run.json"
STATUS_FILE = "status.json"
VERDICT_FILE = "verdict.json"
EVIDENCE_FILE = "evidence.json"
FINISH_REQUEST_FILE = "finish-requested"
RETIRED_FILE = "retired"  # says why the run's history no longer describes the store
OWNER_FILE = "owner.json"  # tells the directory that a run created from its copies
OWNER_TOKENS_FILE = "owner-tokens.json"  # what the directory has written to the owner record
LOCK_FILE = "lock"
TRANSFER_LOCK_FILE = "transfer.lock"  # a continuation leaves LOCK_FILE to its verification
CLEANING_FILE = "cleaning"  # exists while `stamphunt clean` has not completed
RESERVE_FILE = ".reserve"
STATE_VERSION_FILE = "coordinator.version"
HEARTBEAT_VERSION_FILE = "heartbeat.version"
TERM_FILE = "term"  # the highest term of a coordinator that a cluster's machine has seen
CONTINUATION_VERSION_FILE = "continuation.version"  # on a node: the last continuation that ran
FINDINGS_FILE = "findings.jsonl"
FINDINGS_TEXT_FILE = "findings.txt"  # only in a bundle
FAULTS_FILE = "faults.jsonl"
SAMPLES_FILE = "samples.jsonl"
INJECTIONS_FILE = "injections.jsonl"
METADATA_FILE = "metadata.sqlite"
# The metadata store of a local run, and the files that expose an old copy of it.
STATE_FILES = (
    *(f"{METADATA_FILE}{suffix}" for suffix in ("", "-wal", "-shm")),
    "metadata.version",
    STATE_VERSION_FILE,
    HEARTBEAT_VERSION_FILE,
    TERM_FILE,
)
CLUSTER_LINK = "cluster.toml"
REPLAY_FILE = "replay.toml"
CAMPAIGN_FILE = "campaign.json"
TRIALS_FILE = "trials.json"
MINIMAL_FILE = "minimal.toml"
STORE_DESCRIPTION_FILE = "store.txt"
SCENARIO_FILE = "scenario.toml"
REPORT_FILE = "report.html"
JUNIT_FILE = "junit.xml"
BUNDLE_FILE = "bundle.tar.gz"
VERIFY_DIRECTORY = "verify"
VERIFY_NOTES_DIRECTORY = f"{VERIFY_DIRECTORY}/notes"  # a verification does not journal its findings
# A failed verification after which the owner record did not prove the directory to be current.
REFUSED_VERIFY_DIRECTORY = "refused-verify"
WAIVER_CHECKS_DIRECTORY = "waiver-checks"  # one file for each decision of `check --waivers`
MINIMIZE_DIRECTORY = "minimize"
LOGS_DIRECTORY = "logs"
STORE_LOGS_DIRECTORY = "store-logs"
NODES_DIRECTORY = "nodes"
FAULTS_DIRECTORY = "faults"
SPOOLS_DIRECTORY = "spools"
COMMIT_MARKS_DIRECTORY = "commit-marks"
CHANGE_VERSIONS_DIRECTORY = "etcd-versions"


def get_log_path(machine_directory: Path, node_name: str) -> Path:
    return machine_directory / LOGS_DIRECTORY / f"{node_name}.log"


def get_node_directory(machine_directory: Path, node_name: str) -> Path:
    return machine_directory / NODES_DIRECTORY / node_name


def get_spool_directory(machine_directory: Path, host_index: int) -> Path:
    """It is outside the node's directory, because a disk fault must not roll a spool back."""
    return machine_directory / SPOOLS_DIRECTORY / str(host_index)
