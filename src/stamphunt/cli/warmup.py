"""`python -m stamphunt.cli.warmup` compiles the kernels of every command.

A run loads only those of `deployment.warmup`.
"""

import tempfile
from pathlib import Path

import numpy as np

from stamphunt.archive.export import ShardExporter
from stamphunt.archive.jsonl import check_history_file
from stamphunt.cli.decode_kernel import measure_range
from stamphunt.deployment.warmup import load_all_kernels
from stamphunt.findings.pair_set import PairSet
from stamphunt.judge.warmup import LAYOUT, create_records


def load_command_kernels() -> None:
    """Export and check a short history, which calls each kernel with its production types."""
    with tempfile.TemporaryDirectory(prefix="stamphunt-") as directory:
        path = Path(directory, "history.jsonl")
        path.write_bytes(
            b"".join(ShardExporter(LAYOUT, PairSet()).format_records(create_records()))
        )
        check_history_file(path)
    measure_range(np.frombuffer(bytes(1), np.uint8), 0, 1)


if __name__ == "__main__":
    load_all_kernels()
    load_command_kernels()
