"""Creates the coordinator's components, and connects them."""

from stamphunt.audit.auditor import Auditor
from stamphunt.audit.evidence.investigator import Investigator
from stamphunt.coordinator.fault_log import FaultLogWriter
from stamphunt.coordinator.heal_accounts import HealAccounts
from stamphunt.coordinator.load_recorder import LoadRecorder
from stamphunt.coordinator.monitor import MachineMonitor
from stamphunt.coordinator.scripted_files import ScriptedFiles
from stamphunt.coordinator.waived_faults import ReplyTimes
from stamphunt.coordinator.watchdog import Watchdog
from stamphunt.coordinator.writers import WriterReaper
from stamphunt.faults.injector import FaultInjector
from stamphunt.faults.timeline import Timeline
from stamphunt.findings.collector import FindingCollector
from stamphunt.findings.content_changes import ContentChangeFilter
from stamphunt.findings.fault_index import FaultIndex
from stamphunt.journal.client import JournalClient
from stamphunt.judge.client import HistoryClient
from stamphunt.model.output_files import VERIFY_NOTES_DIRECTORY
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.control import TargetControl


class Components:
    def __init__(self, context: NodeContext, timeline: Timeline, is_verify: bool) -> None:
        """`timeline` must be loaded."""
        self.context = context
        self.timeline = timeline
        self.journal = journal = JournalClient(context)
        self.history = history = HistoryClient(context, journal)
        self.target = target = TargetControl(context)
        self.monitor = MachineMonitor(context, timeline)
        timeline.on_refresh = self.monitor.refresh
        self.fault_log = FaultLogWriter(context, timeline, self.monitor.reports, journal)
        self.watchdog = Watchdog(context, history)
        self.heal_accounts = HealAccounts(context, journal, history)
        self.injector = FaultInjector(
            context, timeline, history, self.heal_accounts.get_heals_by_action
        )
        self.reaper = WriterReaper(context, history, target, timeline)
        self.recorder = LoadRecorder(context, timeline, self.watchdog)
        investigator = Investigator(context, history, timeline)
        self.reply_times = ReplyTimes(context, timeline)
        investigator.add_times = self.reply_times.add_times
        investigator.load_times = self.reply_times.load_anchors
        self.content_changes = ContentChangeFilter(
            context, history, timeline, investigator.get_servers
        )
        self.collector = FindingCollector(
            context,
            history,
            journal,
            investigator.investigate,
            context.machine_directory / VERIFY_NOTES_DIRECTORY if is_verify else None,
            self.content_changes,
            FaultIndex(context.spec, timeline),
        )
        self.files = ScriptedFiles(context, journal, history, self.collector, timeline)
        self.auditor = Auditor(
            context, history, self.collector, investigator, timeline, is_durable=not is_verify
        )
        self.auditor.get_script_backlog = self.files.get_backlog
        self.auditor.heal_totals = self.heal_accounts.totals
