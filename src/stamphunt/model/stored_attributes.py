"""What each server records about a file of a fixed size, besides its bytes."""

from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

from stamphunt.model.content import END_OF_FILE, encode_file_size
from stamphunt.model.findings import FindingKind, ReplicaEvidence


class StoredAttributes(NamedTuple):
    size: int | None = None  # of the whole file
    description: str = ""  # of its other attributes
    rejection: str = ""  # see `ExtentValidator`


class AttributeDefect(NamedTuple):
    kind: FindingKind
    content: int  # a content ID
    problem: str  # completes a sentence about the file

    def describe_replica(self, server_name: str) -> ReplicaEvidence:
        return ReplicaEvidence(server=server_name, state="wrong", error=f"the file {self.problem}")


def find_attribute_defects(
    file_size: int, copies: Mapping[int, StoredAttributes]
) -> dict[AttributeDefect, list[int]]:
    """Return the servers with a wrong size, a rejection, or a description that most lack."""
    defects = defaultdict(list)
    descriptions = [copy.description for copy in copies.values() if copy.description]
    for server, (size, description, rejection) in copies.items():
        if size is not None and size != file_size:
            kind, content = FindingKind.WRONG_SIZE, encode_file_size(size)
            problem = f"has the recorded size {size:,}, but file_size = {file_size:,}"
        elif rejection:
            kind, content, problem = FindingKind.REPLICA_MISMATCH, END_OF_FILE, f"has {rejection}"
        elif description and 2 * descriptions.count(description) <= len(descriptions):
            kind, content = FindingKind.REPLICA_MISMATCH, END_OF_FILE
            others = " or ".join(sorted({*descriptions} - {description}))
            problem = f"has {description}, but another copy has {others}"
        else:
            continue
        defects[AttributeDefect(kind, content, problem)].append(server)
    return defects
