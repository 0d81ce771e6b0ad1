"""Whole runs on stores whose only defect is a wrong answer about a name."""

import pytest

from tests.independent.stores.runs import check_store


@pytest.mark.slow
@pytest.mark.parametrize(
    ("name", "expected_kind"),
    [("ReplacedNameIsCachedAsAbsent", "missing_file"), ("NewNameExistsOnce", "unexpected_file")],
)
def test_wrong_answer_about_a_name_fails(tmp_path, name, expected_kind):
    verdict, findings = check_store(tmp_path, name, {})
    assert verdict["verdict"] == "fail"
    assert {item["kind"] for item in findings} == {expected_kind}
