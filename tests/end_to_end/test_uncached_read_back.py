"""The read-back of scripted files finds damage that the client's page cache hides."""

import mmap
import subprocess

from benchmarks.support.scenarios import read_json_lines
from tests.support.namespaces import enter_namespaces
from tests.support.runs import Run, run_command
from tests.support.unobserved import format_test_scenario


def test_damage_behind_the_page_cache_is_found(request, tmp_path):
    if not enter_namespaces(request, "mkfs.ext4"):
        return
    commands = "mkdir store; truncate -s 64M disk.img; mkfs.ext4 -q -b 4096 disk.img"
    subprocess.run(
        ["sh", "-ec", f"{commands}; mount -o loop disk.img store"], cwd=tmp_path, check=True
    )
    store = tmp_path / "store"
    settings = {
        "duration": "2s",
        "target": {"adapter": "posix", "mounts": [str(store)]},
        "contract": {"heal_window": "1s", "compare_replicas": False},
        "workload": {
            "client_count": 2,
            "file_count": 2,
            "file_size": "64KiB",
            "block_writes_per_second": 50,
            "operation_timeout": "30s",
            "files": {"operations": ["append"]},
        },
    }
    (path := tmp_path / "scenario.toml").write_text(format_test_scenario(settings))
    with Run(tmp_path).start(path) as run:
        run.wait_for_verdict("pass")
    damaged_path = max(store.glob("*/s*/*"), key=lambda item: item.stat().st_size)
    first_sector = damaged_path.read_bytes()[:512]
    with (tmp_path / "disk.img").open("r+b") as stream, mmap.mmap(stream.fileno(), 0) as image:
        offsets = range(0, len(image), 4096)
        (offset,) = (item for item in offsets if image[item : item + 512] == first_sector)
        image[offset + 100] ^= 1
    assert run_command("verify", run.directory).returncode == 1
    findings = read_json_lines(run.directory / "verify/findings.jsonl")
    causes = {(store / item["file"], item["kind"], item["source"]) for item in findings}
    assert causes == {(damaged_path, "corrupt_block", "read_back")}
