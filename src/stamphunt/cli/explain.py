"""`stamphunt explain`."""

from argparse import Namespace

from stamphunt.cli.output import print_json, print_lines
from stamphunt.deployment.explain import explain_block, explain_scripted_file
from stamphunt.judge.files.identity import parse_script_path
from stamphunt.model.explanation import BlockExplanation
from stamphunt.model.scripted_files import ScriptExplanation
from stamphunt.report.finding_text import format_stamps, list_operations, list_steps


def show_block(arguments: Namespace) -> int:
    explanation: BlockExplanation | ScriptExplanation
    if path := parse_script_path(arguments.file):
        explanation = explain_scripted_file(arguments.location, path)
        lines = describe_script(explanation)
    else:
        explanation = explain_block(arguments.location, arguments.file, arguments.block)
        lines = describe_explanation(explanation)
    if arguments.json:
        print_json(explanation)
    else:
        print_lines(lines)
    return 0


def describe_script(explanation: ScriptExplanation) -> list[str]:
    outcome = ": ".join(filter(None, [explanation.outcome, explanation.error]))
    return [
        f"{explanation.file}, scripted by {explanation.host} ({outcome})",
        *(f"May hold: {state}" for state in explanation.legal_states),
        "",
        "Steps:",
        *(f"  {line}" for line in list_steps(explanation.steps)),
    ]


def describe_explanation(explanation: BlockExplanation) -> list[str]:
    notes = {
        "A write to the block is running.": explanation.has_open_write,
        "A write with an unknown outcome may still land.": explanation.has_unfenced_unknown_write,
        "History was lost, so other contents may be legal too.": explanation.history_lost,
    }
    lines = [
        f"{explanation.file}, block {explanation.block}, "
        f"at position {explanation.position} of shard {explanation.shard}",
        f"May hold: {format_stamps(explanation.legal_stamps)}",
        *(note for note, applies in notes.items() if applies),
        "",
    ]
    if not explanation.operations and explanation.history_lost:
        return [*lines, "The remaining history has no operation on this block."]
    if not explanation.operations:
        return [*lines, "No client has written or read this block since the prefill began."]
    return [
        *lines,
        "Latest operations, as [begin, end] positions; 7:41 is request 41 of writer 7:",
        *(f"  {line}" for line in list_operations(explanation.operations)),
    ]
