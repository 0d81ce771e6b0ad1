"""A client's observation of an absent file or a wrong size, from its record to its text."""

import pytest

from stamphunt.findings.violations import build_finding
from stamphunt.model.content import END_OF_FILE, FILE_NOT_FOUND, encode_file_size
from stamphunt.model.findings import ClientRequest
from stamphunt.model.layout import make_address
from stamphunt.report.finding_text import describe_finding
from tests.support.judge_histories import LAYOUT, MODELS, History


@pytest.mark.parametrize("consistency", MODELS)
@pytest.mark.parametrize(
    ("content", "kind", "size", "text"),
    [
        (FILE_NOT_FOUND, "missing_file", None, "does not exist"),
        (END_OF_FILE, "wrong_size", None, "end of the file before byte 4,096"),
        (encode_file_size(0), "wrong_size", 0, "a size of 0 bytes"),
        (encode_file_size(1 << 52), "wrong_size", 1 << 52, "4,503,599,627,370,496 bytes"),
    ],
)
def test_file_defect_is_one_finding_per_file(consistency, content, kind, size, text):
    history = History()
    history.write(address=3)  # a running write does not excuse it
    for address in (3, 4, make_address(1, 3)):
        history.read(content, address=address)
    findings = [build_finding(LAYOUT, item) for item in history.judge(consistency)[1]]
    assert [(item.kind, item.file, item.block, item.found_size) for item in findings] == [
        (kind, LAYOUT.get_path(index), 3, size) for index in (0, 1)
    ]
    findings[0].request = ClientRequest(host="client-1", mount="/mnt/b", offset=3072, length=2048)
    lines = describe_finding(findings[0])
    assert text in lines[1]
    assert "  Request   2,048 bytes at offset 3,072, from client-1 through /mnt/b" in lines
