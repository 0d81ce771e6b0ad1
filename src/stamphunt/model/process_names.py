"""The names of a run's processes, which are also the keys of `RunSpec.endpoints`."""

from enum import StrEnum


class ProcessKind(StrEnum):
    """The checker's own processes. An adapter adds the kinds of its `services`."""

    AGENT = "agent"
    BULK = "bulk"
    CLIENT = "client"
    CLOCK = "clock"
    COORDINATOR = "coordinator"
    FILES = "files"
    JOURNAL = "journal"
    JUDGE = "judge"
    METADATA = "metadata"
    RELAY = "relay"
    SCANNER = "scanner"

    def get_name(self, index: int) -> str:
        return format_name(self, index)


def format_name(kind_or_role: str, index: int) -> str:
    """Return the name of a process, or of a node."""
    return f"{kind_or_role}-{index}"
