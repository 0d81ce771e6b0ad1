from stamphunt.runtime.run_directory import list_campaign_runs


def test_copy_of_a_run_is_no_run_of_the_campaign(tmp_path):
    for name in "seed-1", "seed-1.bak", "seed-1-old", "seed-1 (copy)", "seed-12-retry-1":
        (tmp_path / name).mkdir()
        (tmp_path / name / "run.json").touch()
    assert [path.name for path in list_campaign_runs(tmp_path)] == ["seed-1", "seed-12-retry-1"]
