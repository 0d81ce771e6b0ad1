"""A continuation's `pass` names the findings that were waived in its verification."""

import json

import pytest

from tests.independent.continuation import test_interrupted_verification as verification
from tests.support.command_line import run_stamphunt

pytestmark = pytest.mark.slow

run, store = verification.run, verification.store


def test_continuation_reports_the_waived_finding_of_its_verification(tmp_path, run, store):
    """The verification finds a corrupt copy, which its read-back then repairs."""
    store.holds_replies = False
    path, directory = tmp_path / "run.toml", tmp_path / "second"
    path.write_text(f'{path.read_text()}\n[[waivers]]\nkind = "corrupt_block"\nreason = "known"\n')
    options = "--continue-from", run.directory, "--output-directory", directory, "--json"
    verdict = json.loads(run_stamphunt("run", path, *options, env=run.environment).stdout)
    if verification.list_kinds(directory / "verify") != ["corrupt_block"]:
        pytest.fail("the verification did not report the corrupt copy")
    assert "corrupt_block" in " ".join(verdict["reasons"])
