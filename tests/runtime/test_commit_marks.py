"""Which commit counts outlast a power loss."""

import os
from pathlib import Path
from unittest.mock import Mock

import pytest

from stamphunt.runtime import commit_marks


@pytest.mark.parametrize("checker_actions", [set(), {"power_loss"}])
def test_own_count_is_synced_first_if_history_nodes_have_faults(
    tmp_path, monkeypatch, checker_actions
):
    def record_sync(descriptor):
        synced_paths.append(Path(f"/proc/self/fd/{descriptor}").readlink())

    synced_paths, context = [], Mock(machine_directory=tmp_path / "run", is_verify=False)
    context.name, context.spec.layout.directory, context.spec.continuation_index = "node", "id", 0
    context.spec.scenario.get_fault_actions.return_value = checker_actions
    (tmp_path / "run").mkdir()
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setattr(commit_marks, "SHARED_MEMORY_DIRECTORY", tmp_path)
    monkeypatch.setattr(os, "fdatasync", record_sync)
    commit_marks.create_commit_marks(context.machine_directory, context.spec)
    write = commit_marks.CommittedWrite("wal", 0, b"frames")
    commit_marks.CommitMark(context).count_commit(context.machine_directory, write)
    directories = [path.relative_to(tmp_path).parts[0] for path in synced_paths]
    assert directories == ["run"] * len(checker_actions) + ["state"]
