"""Compares the adapters' record with `stamphunt export`. It imports nothing from stamphunt.

Every `find_` function returns descriptions of violations. An operation here is one request on one
block, keyed by (file, block, process). The export's process is `writer << 40 | sequence`.
"""

import json
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from tests.independent.stamps import PREFILL, ZEROS, describe_block, make_stamp

FIRST_BULK_SESSION = 2**32


@dataclass
class Operation:
    file: str
    block: int
    writer: int
    sequence: int
    is_write: bool
    begin: float
    stamp: int | None
    checksum: int | None
    end: float = math.inf
    status: str | None = None
    callback: int = 0

    @property
    def key(self):
        return self.file, self.block, make_stamp(self.writer, self.sequence)

    @property
    def is_client(self):
        return self.writer < FIRST_BULK_SESSION


@dataclass
class Record:
    operations: list = field(default_factory=list)
    session_counts: Counter = field(default_factory=Counter)
    fences: set = field(default_factory=set)  # (writer, sequence or None)
    closed_writers: set = field(default_factory=set)
    client_indexes: dict = field(default_factory=dict)  # by writer
    writers_without_spool: set = field(default_factory=set)  # a fault may have destroyed it

    def list_client_operations(self):
        return [item for item in self.operations if item.is_client]


def load_record(directory):
    record = Record()
    for path in directory.iterdir():
        requests = {}
        for line in path.read_bytes().split(b"\n")[:-1]:
            event = json.loads(line)
            if event["event"] == "request":
                record.session_counts[event["writer"]] += not requests
                requests[event["request"]] = _split_request(event)
                if event["file"].split("/")[1][1:].isdigit():  # not the probe file
                    record.operations += requests[event["request"]]
            elif event["event"] == "reply":
                replies = zip(event["statuses"], event["contents"], strict=True)
                for item, (status, content) in zip(
                    requests[event["request"]], replies, strict=True
                ):
                    item.end, item.status, item.callback = event["time"], status, event["callback"]
                    if not item.is_write:
                        item.stamp, item.checksum = content
            elif event["event"] == "fence":
                record.fences.add((event["writer"], event["sequence"]))
            elif event["event"] == "open":
                record.client_indexes[event["writer"]] = event["client_index"]
            else:
                record.closed_writers.add(event["writer"])
    return record


def _split_request(event):
    is_write = event["contents"] is not None
    contents = event["contents"] or [(None, None)] * event["block_count"]
    fields = (event["writer"], event["sequence"], is_write, event["time"])
    return [
        Operation(event["file"], event["block"] + index, *fields, *content)
        for index, content in enumerate(contents)
    ]


def get_key(event):
    return event["file"], event["block"], event["process"]


def index_events(history):
    """Return {key: {event type: event}}, without the prefill."""
    events = defaultdict(dict)
    for event in history:
        if event["process"] != PREFILL:
            events[get_key(event)][event["type"]] = event
    return dict(events)


def find_reused_stamps(record, history):
    operations = record.list_client_operations()
    counts = Counter(item.key for item in operations)
    requests = {(item.key[2], item.begin) for item in operations}
    invocations = Counter(get_key(event) for event in history if event["type"] == "invoke")
    return (
        [f"{key} was sent {count} times" for key, count in counts.items() if count > 1]
        + [f"{key} has {n} requests" for key, n in Counter(k for k, _ in requests).items() if n > 1]
        + [f"{key} is invoked {count} times" for key, count in invocations.items() if count > 1]
        + [f"writer={key} has {n} sessions" for key, n in record.session_counts.items() if n > 1]
        + [
            f"{item} has a foreign stamp"
            for item in operations
            if item.is_write and item.stamp != item.key[2]
        ]
    )


def find_missing_intents(record, history):
    """Every write has an intent. A read has none, so `find_missing_outcomes` covers its absence."""
    events = index_events(history)
    violations = []
    for item in record.list_client_operations():
        if not item.is_write and item.key not in events:
            continue
        event = events.get(item.key, {}).get("invoke", {})
        expected = ("write", item.stamp) if item.is_write else ("read", None)
        if (event.get("f"), event.get("value")) != expected:
            violations.append(f"{item} was issued, but its invoke event is {event}")
    return violations


def _collect_written_contents(record):
    return {(item.stamp, item.checksum) for item in record.operations if item.is_write}


def _is_equal_content(event, item, written):
    is_valid = item.stamp == ZEROS or (item.stamp, item.checksum) in written
    return not is_valid if "defect" in event else is_valid and item.stamp == event["value"]


def find_false_outcomes(record, history):
    operations = {item.key: item for item in record.list_client_operations()}
    written = _collect_written_contents(record)
    violations = []
    for key, events in index_events(history).items():
        item = operations.get(key)
        event = events.get("ok")
        if event and not (item and item.status == "OK" and _is_equal_content(event, item, written)):
            violations.append(f"{event} contradicts {item}")
        event = events.get("fail")
        if event and event["f"] == "write" and item and item.status != "REFUSED":
            violations.append(f"{event} contradicts {item}")
    return violations


def get_last_callbacks(record):
    last_callbacks = defaultdict(int)
    for item in record.operations:
        last_callbacks[item.writer] = max(last_callbacks[item.writer], item.callback)
    return last_callbacks


def find_missing_outcomes(record, history, judged_read_count=0):
    """Every reply is in the history, also one that came after its timeout.

    A killed client may lack the replies of its last callback. If its spool was destroyed too, it
    lacks only its last replies per file: one file is in one shard, which keeps a client's order.
    The export ends a legal mix with `info`, so `judged_read_count` has to account for such reads.
    """
    events = index_events(history)
    operations = record.list_client_operations()
    # docs/histories.md: a repetition of a reported read of invalid bytes ends with `info`.
    reported = {
        (item.key[:2], item.checksum)
        for item in operations
        if "defect" in events.get(item.key, {}).get("ok", {})
    }
    last_callbacks, last_journaled_callbacks = get_last_callbacks(record), defaultdict(int)
    missing = []
    for item in operations:
        types = events.get(item.key, {})
        expected_type = {"OK": "ok", "REFUSED": "fail"}.get(item.status, "invoke")
        if expected_type not in types:
            if not ((item.key[:2], item.checksum) in reported and "info" in types):
                missing.append(item)
        elif expected_type != "invoke":
            stream = item.writer, item.file
            last_journaled_callbacks[stream] = max(last_journaled_callbacks[stream], item.callback)

    def is_required(item):
        if item.writer in record.closed_writers:
            return True
        if item.writer in record.writers_without_spool:
            return 0 < item.callback < last_journaled_callbacks[item.writer, item.file]
        return 0 < item.callback < last_callbacks[item.writer]

    returned_count = sum(not item.is_write and item.status == "OK" for item in operations)
    missing_reads = [item for item in missing if not item.is_write and item.status == "OK"]
    if judged_read_count >= returned_count - sum(not is_required(item) for item in missing_reads):
        missing = [item for item in missing if item.is_write]
    return [
        f"the outcome of {item} is missing; the history has {list(events.get(item.key, {}))}"
        for item in filter(is_required, missing)
    ]


def find_order_contradictions(record, history):
    """An end before a begin in the export must be one in real time."""
    operations = {item.key: item for item in record.list_client_operations()}
    last_ended = {}
    violations = []
    for event in history:
        if not (item := operations.get(get_key(event))):
            continue
        previous = last_ended.get(item.key[:2])
        if event["type"] == "invoke" and previous and previous.end > item.begin:
            violations.append(f"{previous} ends before {item} begins only in the export")
        is_end = event["type"] == "ok" or (event["type"] == "fail" and item.is_write)
        if is_end and (not previous or item.end > previous.end):
            last_ended[item.key[:2]] = item
    return violations


def find_unconfirmed_fences(record, history):
    """For a store that confirms fences."""
    operations = {item.key: item for item in record.list_client_operations()}
    return [
        f"{item} has a fence that the store did not confirm"
        for event in history
        if event["type"] == "fence" and (item := operations.get(get_key(event)))
        if not record.fences & {(item.writer, item.sequence), (item.writer, None)}
    ]


def find_unjournaled_store_writes(received_writes, record, history):
    """Each write that the store received has an intent, and precedes what follows its fence."""
    operations = {item.key: item for item in record.list_client_operations()}
    events = index_events(history)
    times = {write[:3]: write.time for write in received_writes}
    violations = [f"{key} has no intent" for key in times if "invoke" not in events.get(key, {})]
    if len(times) != len(received_writes):
        violations.append("the store received a stamp twice")
    fenced_times = defaultdict(float)
    for event in history:
        key = get_key(event)
        if event["type"] == "fence":
            fenced_times[key[:2]] = max(fenced_times[key[:2]], times.get(key, 0))
        item = operations.get(key)
        if event["type"] == "invoke" and item and item.begin < fenced_times[key[:2]]:
            violations.append(f"{item} began before a fenced write arrived")
    return violations


def list_closing_bulk_operations(record):
    """Return the calls after the start of the load that have no writer ID: the read-back."""
    load_begin = min(item.begin for item in record.list_client_operations())
    return [item for item in record.operations if not item.is_client and item.begin > load_begin]


def find_unplanned_writes(record):
    operations = list_closing_bulk_operations(record)
    return [f"{item} changes a block without an intent" for item in operations if item.is_write]


def group_writes(record):
    writes = defaultdict(list)
    for item in record.operations:
        if item.is_write:
            writes[item.file, item.block].append(item)
    return writes


def is_legal_content(writes, stamp, checksum, begin, end):
    """The rule of a regular register, in real time, for a read from `begin` to `end`."""
    ended = [item.begin for item in writes if item.status == "OK" and item.end < begin]
    if stamp == ZEROS:
        return not ended
    return any(
        (item.stamp, item.checksum) == (stamp, checksum)
        and item.begin < end
        and item.status != "REFUSED"
        and (item.status != "OK" or item.end >= max(ended, default=0))
        for item in writes
    )


def find_illegal_reads(record):
    """Return the reads themselves, including those of the read-back."""
    writes = group_writes(record)
    return [
        item
        for item in record.operations
        if not item.is_write and item.status == "OK"
        if not is_legal_content(
            writes[item.file, item.block], item.stamp, item.checksum, item.begin, item.end
        )
    ]


def contradicts_other_read(writes, reads, stamp, begin):
    """A read orders `stamp` before an overlapping write that was acknowledged before `begin`."""
    acknowledged = {item.stamp: item for item in writes if item.status == "OK" and item.end < begin}
    acknowledged.pop(stamp, None)
    write = next((item for item in writes if item.stamp == stamp and item.status == "OK"), None)
    first_read_end = min((item.end for item in reads if item.stamp == stamp), default=math.inf)
    if any(first_read_end < item.begin for item in acknowledged.values()):
        return True
    return write and any(item.stamp in acknowledged and write.end < item.begin for item in reads)


def find_unproven_findings(record, findings):
    """Return the findings of old content that the true times do not prove. Checksums must be 0."""
    writes, reads = group_writes(record), defaultdict(list)
    for item in record.operations:
        if not item.is_write:
            reads[item.file, item.block].append(item)

    def is_proven(finding):
        key, stamp = (finding["file"], finding["block"]), finding["content"]
        intervals = [(item.begin, item.end) for item in reads[key] if item.stamp == stamp]
        return any(
            not is_legal_content(writes[key], stamp, 0, begin, end)
            or contradicts_other_read(writes[key], reads[key], stamp, begin)
            for begin, end in (intervals if finding["source"] == "read" else [(math.inf, math.inf)])
        )

    return [(item["block"], item["summary"]) for item in findings if not is_proven(item)]


def find_wrong_stored_blocks(record, replica_roots, block_size):
    """Return each (file, block) that lacks three equal, legal copies, or zeros where legal."""
    writes = group_writes(record)
    wrong_blocks = set()
    for path in {path for path, _ in writes}:
        files = [(root / path).read_bytes() for root in replica_roots if (root / path).exists()]
        for block in range(max(map(len, files)) // block_size):
            copies = [data[block * block_size : (block + 1) * block_size] for data in files]
            copies = [data for data in copies if data != bytes(len(data))]
            content = describe_block(copies[0], path, block) if copies else (ZEROS, 0)
            is_replicated = copies == copies[:1] * 3
            history = writes.get((path, block), [])
            if not (is_replicated and is_legal_content(history, *content, math.inf, math.inf)):
                wrong_blocks.add((path, block))
    return wrong_blocks


def find_unread_blocks(record):
    """`pass` needs a read of every written block after its last acknowledged write."""
    last_reads = defaultdict(float)
    for item in record.operations:
        if not item.is_write and item.status == "OK":
            last_reads[item.key[:2]] = max(last_reads[item.key[:2]], item.begin)
    return [
        f"{item} was never read back"
        for item in record.operations
        if item.is_write and item.status == "OK" and item.end > last_reads[item.key[:2]]
    ]
