"""Formats campaign results as Markdown tables."""

from collections import Counter
from statistics import median

from benchmarks.support.campaign_scenarios import BUG_PROBABILITIES, VARIANTS
from stamphunt.model.units import format_size


def format_summary(results):
    scored = [result for result in results if "injection_count" in result]
    clean = [result for result in results if result["campaign"] == "clean"]
    sections = []
    if clean:
        sections += [_format_clean_table(clean), _format_fault_counts(clean)]
    if scored:
        sections += [_format_guarantee_table(scored), _format_share_table(scored)]
    failed = [result for result in results if result["errors"]]
    sections.append(f"{len(failed)} of {len(results)} runs failed.")
    sections += [f"- {result['name']}: {'; '.join(result['errors'])[:500]}" for result in failed]
    return "\n\n".join(sections)


def _format_clean_table(results):
    sizes = sorted({result["block_size"] for result in results})
    groups = {format_size(size): _select(results, block_size=size) for size in sizes}
    header = ["Block size", "Runs", "`pass`", "Findings", "Faults", "Acknowledged", "Unknown"]
    header += ["Refused", "Runs audited under load"]
    rows = [
        [
            label,
            len(group),
            len(_select(group, verdict="pass")),
            _sum(group, "finding_count"),
            sum(len(result.get("faults", [])) for result in group),
            *(_sum(group, f"block_writes_{key}") for key in ("acknowledged", "unknown", "refused")),
            sum(result.get("bytes_audited_under_load", 0) > 0 for result in group),
        ]
        for label, group in (groups | {"All": results}).items()
    ]
    return _format_table(header, rows)


def _format_fault_counts(results):
    counts = Counter(tuple(fault) for result in results for fault in result.get("faults", []))
    roles, actions = (sorted({fault[index] for fault in counts}) for index in (0, 1))
    rows = [[role, *(counts[role, action] for action in actions)] for role in roles]
    return _format_table(["Role", *(f"`{action}`" for action in actions)], rows)


def _format_guarantee_table(results):
    header = ["Bug", "Runs", "Injections", "False findings", "Still stored: reported"]
    header += ["Forbidden reads: reported"]
    rows = [
        [
            label,
            len(group),
            _sum(group, "injection_count"),
            _sum(group, "false_finding_count"),
            _format_share(group, "stored_reported_count", "stored_count"),
            _format_share(group, "forbidden_reported_count", "forbidden_read_count"),
        ]
        for label, group in _group_by_bug(results).items()
    ]
    return _format_table(header, rows)


def _format_share_table(results):
    present = {result["variant"] for result in results}
    variants = [name for name in VARIANTS if name in present] + sorted(present - set(VARIANTS))
    rows = [
        [
            label,
            *(
                _format_share(_select(group, variant=name), "reported_count", "injection_count")
                for name in variants
            ),
        ]
        for label, group in _group_by_bug(results).items()
    ]
    for label, key in (
        ("Blind interval p50, ms", "blind_interval_p50_ms"),
        ("Blind interval p99, ms", "blind_interval_p99_ms"),
        ("Writes to the hottest block", "hottest_block_write_count"),
        ("Checker CPU seconds", "checker_cpu_seconds"),
    ):
        columns = ([result[key] for result in _select(results, variant=name)] for name in variants)
        rows.append([f"{label} (median run)", *(f"{median(values):.1f}" for values in columns)])
    return _format_table(["Bug", *(f"`{name}`" for name in variants)], rows)


def _group_by_bug(results):
    groups = {f"`{bug}`": _select(results, bug=bug) for bug in BUG_PROBABILITIES}
    return {label: group for label, group in groups.items() if group} | {"All": results}


def _select(results, **values):
    return [item for item in results if all(item.get(key) == values[key] for key in values)]


def _sum(results, key):
    return sum(result.get(key, 0) for result in results)


def _format_share(results, part_key, total_key):
    part, total = _sum(results, part_key), _sum(results, total_key)
    # Rounded down, so that a miss never shows as 100%.
    return f"{100 * part // total}% ({part:,}/{total:,})" if total else "none"


def _format_table(header, rows):
    def format_row(cells):
        texts = (f"{cell:,}" if isinstance(cell, int) else cell for cell in cells)
        return f"| {' | '.join(texts)} |"

    return "\n".join([format_row(header), "|---" * len(header) + "|", *map(format_row, rows)])
