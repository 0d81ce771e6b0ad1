"""Journal nodes as real processes. Running this module starts one of them."""

import asyncio
import gc
import signal
import subprocess
import sys
from pathlib import Path

import uvloop
from msgspec import json

from stamphunt.journal.catalog import Catalog
from stamphunt.journal.node import run_journal
from stamphunt.journal.protocol import get_node_name
from stamphunt.journal.settings import Settings
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import CheckerSettings, Scenario
from stamphunt.runtime.disk_faults import lose_power
from tests.support.nodes import create_context, create_spec, start_metadata_store, wait_until

REPOSITORY = Path(__file__).parents[2]
SMALL_SETTINGS = Settings(
    chunk_records=1 << 13,
    extent_bytes=256 << 10,
    replacement_seconds=2,
    repair_seconds=0.5,
    scrub_pause_seconds=0.01,
    watermark_seconds=0.2,
)


class JournalCluster:
    """An async context manager. With `volatile`, killing a node is a power loss."""

    def __init__(self, directory, node_count=3, settings=SMALL_SETTINGS, volatile=True):
        self.directory = directory
        self.indexes = range(node_count)
        self.spec = create_spec(
            [get_node_name(index) for index in self.indexes],
            Scenario(checker=CheckerSettings(node_count=node_count)),
        )
        self.processes = {}
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "cluster.json").write_bytes(json.encode([self.spec, settings, volatile]))

    async def __aenter__(self):
        self.start_metadata_store()
        self.context = create_context(self.spec, "relay-0", self.directory)
        self.start_nodes(*self.indexes)
        return self

    async def __aexit__(self, *_):
        self.kill_nodes(*self.processes)
        self.context.network.close()
        self.metadata_network.close()

    def start_metadata_store(self):
        self.metadata_network = start_metadata_store(self.spec, self.directory)

    def start_nodes(self, *indexes):
        for index in indexes:
            command = [sys.executable, "-m", __name__, str(self.directory), get_node_name(index)]
            self.processes[index] = subprocess.Popen(command, cwd=REPOSITORY)

    def kill_nodes(self, *indexes):
        processes = [self.processes.pop(index) for index in indexes]
        for process in processes:
            process.send_signal(signal.SIGKILL)
        assert all(process.wait() == -signal.SIGKILL for process in processes), "a node crashed"
        for index, process in zip(indexes, processes, strict=True):
            lose_power(self.get_directory(index), process.pid)

    def get_directory(self, index):
        return self.directory / get_node_name(index)

    async def load_states(self):
        return [await Catalog(self.context.metadata, shard).load_state() for shard in self.indexes]

    async def wait_until_balanced(self):
        """Wait until node N leads shard N with three members."""

        async def is_balanced():
            return all(
                head and len(head.open.members) == 3 and head.open.members[0].node == shard
                for shard, (head, _, _) in enumerate(await self.load_states())
            )

        await wait_until(is_balanced)


def load_cluster_file(directory):
    content = (directory / "cluster.json").read_bytes()
    return json.decode(content, type=tuple[RunSpec, Settings, bool])


async def run_node(directory, name):
    spec, settings, volatile = load_cluster_file(directory)
    context = create_context(spec, name, directory, volatile=volatile)
    asyncio.get_running_loop().call_soon(context.network.listen, name)
    await run_journal(context, settings)


if __name__ == "__main__":
    gc.freeze()  # as the fork server of a run does
    uvloop.run(run_node(Path(sys.argv[1]), sys.argv[2]))
