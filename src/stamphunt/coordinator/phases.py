"""The order of a run's steps, their deadlines, and what a missed deadline means. No I/O.

`docs/internals/coordinator.md` describes the steps.
"""

from collections import deque
from collections.abc import Hashable
from enum import Enum, StrEnum, auto
from typing import Literal, NamedTuple

from stamphunt.coordinator.state import CoordinatorState
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.evidence import DrainEvidence
from stamphunt.model.run import RunSpec
from stamphunt.model.verdict import RunPhase

# "archive" continues a run whose verdict is written.
Job = Literal["run", "verify", "archive"]

_OUTAGE_MARGIN_SECONDS = 120.0
_STARTUP_TIMEOUT_SECONDS = 300.0
_RESTART_TIMEOUT_SECONDS = 10.0
_PROBE_MARGIN_SECONDS = 20.0
# For steps whose own, shorter timeouts name the cause more precisely.
_BACKSTOP_SECONDS = 1800.0
# A longer gap between two ticks means that the coordinator itself was paused or starved.
_MAX_TICK_SECONDS = 1.0
_MAX_STALL_RATIO = 20  # of stalled to other time; a machine below it is slow, and not hung


class Step(StrEnum):
    """The value completes the progress line "waiting for ..."."""

    CONTACT_MACHINES = "the machines to answer"
    CONTACT_JUDGES = "the judges to start"
    CHECK_JOURNAL = "the journal to be compared with the saved history"
    CREATE_FILES = "the files and the preflight check"
    PREFILL = "the prefill"
    GET_PLACEMENT = "the store's placement"
    CONNECT_CLIENTS = "the clients to start"
    LOAD = "the end of the load"
    END_LOAD_FAULTS = "the faults of the load to end"
    DRAIN = "the last results to be journaled"
    CLOSE_WRITERS = "the clients to stop"
    HEAL = "the heal window"
    AUDIT = "the final audit"
    END_AUDIT_FAULTS = "the faults of the final audit to end"
    JUDGE = "the last records to be judged"
    PROBE = "the closing probes"
    AUDIT_PROBES = "the audit of the closing probes' writes"
    JUDGE_PROBES = "the closing probes to be judged"
    WRITE_VERDICT = "the verdict to be written"
    ARCHIVE = "the history to be saved"


class Activity(Enum):
    """A background task that spans several steps."""

    WATCHDOG = auto()
    FAULTS_AND_FINDINGS = auto()
    FAULT_LOG = auto()
    LOAD_CONTROL = auto()
    RECHECKS = auto()
    LATE_WRITERS = auto()
    FINAL_AUDIT = auto()


_STEPS = list(Step)


def _list_steps(first: Step, last: Step) -> list[Step]:
    return _STEPS[_STEPS.index(first) : _STEPS.index(last) + 1]


_ACTIVITY_STEPS = {
    Activity.WATCHDOG: _list_steps(Step.CHECK_JOURNAL, Step.JUDGE_PROBES),
    Activity.FAULTS_AND_FINDINGS: _list_steps(Step.CREATE_FILES, Step.JUDGE_PROBES),
    Activity.FAULT_LOG: _list_steps(Step.CREATE_FILES, Step.JUDGE_PROBES),
    Activity.LOAD_CONTROL: _list_steps(Step.CONNECT_CLIENTS, Step.DRAIN),
    Activity.RECHECKS: _list_steps(Step.LOAD, Step.CLOSE_WRITERS),
    Activity.LATE_WRITERS: _list_steps(Step.HEAL, Step.AUDIT),
    Activity.FINAL_AUDIT: _list_steps(Step.HEAL, Step.AUDIT),
}
_VERIFY_ACTIVITIES = {
    Activity.WATCHDOG,
    Activity.FAULT_LOG,
    Activity.LATE_WRITERS,
    Activity.FINAL_AUDIT,
}

# The phase that a step begins. It is saved before the step has any effect.
_PHASES: dict[Step, RunPhase] = {
    Step.PREFILL: "prefill",
    Step.LOAD: "load",
    Step.END_LOAD_FAULTS: "drain",
    Step.CLOSE_WRITERS: "heal_window",
    Step.HEAL: "heal_window",
    Step.AUDIT: "final_audit",
}

# At the deadline of any step that is not listed here, the coordinator gives up.
_OPTIONAL_STEPS = {
    Step.CONTACT_MACHINES,  # only after a restart
    Step.CONTACT_JUDGES,
    Step.CONNECT_CLIENTS,
    Step.END_LOAD_FAULTS,
    Step.END_AUDIT_FAULTS,
    Step.ARCHIVE,
}
# The run goes on, but cannot pass.
_EVIDENCE_STEPS = {Step.DRAIN, Step.AUDIT, Step.PROBE, Step.AUDIT_PROBES}


class StepProgress(NamedTuple):
    detail: str = ""  # what exactly the step is waiting for
    marker: Hashable = None  # each change restarts the step's timeout
    wait_subject: str = ""  # shown in the progress line even while `marker` changes


def get_outage_timeout(spec: RunSpec) -> float:
    """Return how long the checker's own services may be unavailable."""
    durations = [fault.duration for fault in spec.scenario.faults if fault.duration != "forever"]
    return _OUTAGE_MARGIN_SECONDS + max(durations, default=0.0)


class StallLimit:
    """Stalls extend heal deadlines without bound, so a machine that hangs must end the wait."""

    def __init__(self) -> None:
        self._start: tuple[float, float] | None = (
            None  # of the current wait: the run seconds, and the stalled ones
        )

    def describe_excess(self, now: float, stall_seconds: float, is_waiting: bool) -> str:
        """Return a reason to give up, if there is one. `is_waiting` is for a heal deadline."""
        if not (is_waiting and self._start):
            self._start = now, stall_seconds
        waited, stalled = now - self._start[0], stall_seconds - self._start[1]
        if stalled <= _OUTAGE_MARGIN_SECONDS + _MAX_STALL_RATIO * max(waited - stalled, 0.0):
            return ""
        return (
            f"a server's machine was stalled for {stalled:.0f} of the {waited:.0f} s that the run "
            "has waited for the heal window"
        )


def plan_steps(job: Job, phase: RunPhase) -> list[Step]:
    """Return the steps of a coordinator that finds the run in `phase`. Each can be repeated."""
    match job, phase:
        case "archive", _:
            steps = [Step.ARCHIVE]
        case "verify", _:
            steps = [Step.CONTACT_JUDGES, Step.CHECK_JOURNAL]
            steps += [Step.HEAL, Step.AUDIT, Step.JUDGE, Step.WRITE_VERDICT]
        case _, "starting":
            steps = [Step.CONTACT_JUDGES, *_list_steps(Step.CREATE_FILES, Step.ARCHIVE)]
        case _, "prefill":
            steps = _list_steps(Step.PREFILL, Step.ARCHIVE)
        case _, "load":
            steps = [Step.GET_PLACEMENT, *_list_steps(Step.LOAD, Step.ARCHIVE)]
        case _, "drain":
            steps = [Step.GET_PLACEMENT, *_list_steps(Step.END_LOAD_FAULTS, Step.ARCHIVE)]
        case _:
            steps = _list_steps(Step.CLOSE_WRITERS, Step.ARCHIVE)
    return [Step.CONTACT_MACHINES, *steps]


class PhaseMachine:
    """The caller carries out `step`, reports time and progress, and saves `state` when told to."""

    def __init__(self, spec: RunSpec, job: Job, state: CoordinatorState) -> None:
        self._spec = spec
        # The results that an expired drain has left in the spools can still be journaled.
        phase = "drain" if Step.DRAIN.name in state.expired_steps else state.phase
        self._steps = deque(plan_steps(job, phase))
        self._is_new_run = job == "run" and state.phase == "starting"
        self._progress = StepProgress()
        self._tick_seconds = 0.0
        self._idle_seconds = 0.0
        self.job = job
        self.state = state
        self.failure = ""  # why the coordinator gave up
        self.warnings: list[str] = []

    @property
    def step(self) -> Step | None:
        """None when nothing is left to do."""
        return self._steps[0] if self._steps else None

    def get_activities(self) -> set[Activity]:
        activities = {item for item, steps in _ACTIVITY_STEPS.items() if self.step in steps}
        return activities & _VERIFY_ACTIVITIES if self.job == "verify" else activities

    def begin_step(self, now: float, unix_time: float) -> bool:
        """Return whether `state` must be saved before the step is carried out."""
        self._progress, self._tick_seconds, self._idle_seconds = StepProgress(), now, 0.0
        begins = self.state.phase_begin_seconds
        if self.step == Step.WRITE_VERDICT and not self.failure:
            begins["done"] = now  # made durable by verdict.json
        phase = _PHASES.get(self._steps[0])
        if phase is None or phase in begins:
            return False
        begins[phase] = now
        if phase == "drain":
            self.state.load_end_unix_time = unix_time
        return self.job == "run"

    def advance_time(self, now: float, progress: StepProgress) -> bool:
        """Return whether the step has reached its deadline, and must be expired."""
        self._idle_seconds += min(now - self._tick_seconds, _MAX_TICK_SECONDS)
        if progress.marker != self._progress.marker:
            self._idle_seconds = 0.0
        self._tick_seconds, self._progress = now, progress
        return self._idle_seconds > self._get_timeout()

    def complete_step(self, drain: DrainEvidence | None = None) -> None:
        """`drain` is the result of the step DRAIN."""
        step = self._steps.popleft()
        self.state.expired_steps.pop(step.name, None)
        if step == Step.DRAIN:
            self.state.drain = drain

    def expire_step(self) -> None:
        """Raises ConfigurationError if the run has written nothing yet."""
        step, text = self._steps[0], f"gave up {self._describe_step()}"
        if self._is_new_run and step == Step.CONTACT_MACHINES:
            raise ConfigurationError(f"{text}. Is `stamphunt node` running there?")
        if step == Step.CREATE_FILES:
            raise ConfigurationError(text)
        if step in _OPTIONAL_STEPS:
            self.warnings.append(text)
        elif step in _EVIDENCE_STEPS:
            self.state.expired_steps[step.name] = text
        elif step != Step.WRITE_VERDICT:
            self.give_up(text)
            return
        self._steps.popleft()

    def give_up(self, reason: str) -> None:
        """Write the verdict so far and stop. The run keeps its phase, so it can be resumed."""
        self.failure = reason
        self._steps = deque([Step.WRITE_VERDICT])

    def describe_wait(self, min_idle_seconds: float) -> str:
        """Return the progress line of a step that has been idle for `min_idle_seconds`."""
        if self._progress.wait_subject:
            return f"waiting for {self._progress.wait_subject}"
        if self.step is None or self._idle_seconds < min_idle_seconds:
            return ""
        return self._describe_step()

    def _describe_step(self) -> str:
        timeout = self._get_timeout()
        detail = f": {self._progress.detail}" if self._progress.detail else ""
        seconds = min(self._idle_seconds, timeout)
        return f"waiting for {self.step} ({seconds:.0f} of {timeout:.0f} s){detail}"

    def _get_timeout(self) -> float:
        """Return how long the step may go without progress."""
        scenario, contract = self._spec.scenario, self._spec.contract
        outage_timeout = get_outage_timeout(self._spec)
        windows = [fault.heal_window or 0.0 for fault in scenario.faults]
        if generator := scenario.fault_generator:
            windows.append(generator.wipe_heal_window or 0.0)
        window = max(contract.heal_window, contract.late_write_window or 0.0, *windows)
        match self.step:
            case Step.CONTACT_MACHINES if self._is_new_run:
                return _STARTUP_TIMEOUT_SECONDS
            case Step.CONTACT_MACHINES | Step.CONTACT_JUDGES:
                return _RESTART_TIMEOUT_SECONDS
            case Step.CONNECT_CLIENTS:
                return _STARTUP_TIMEOUT_SECONDS
            case Step.DRAIN:
                return outage_timeout + scenario.workload.operation_timeout
            case Step.PROBE:
                return _PROBE_MARGIN_SECONDS + 2 * scenario.workload.operation_timeout
            case Step.LOAD | Step.CLOSE_WRITERS | Step.JUDGE | Step.WRITE_VERDICT | Step.ARCHIVE:
                return 2 * outage_timeout  # the watchdog is first, and names the service
        final_timeout = scenario.audit.final_timeout or 0.0
        return _BACKSTOP_SECONDS + outage_timeout + 2 * window + final_timeout
