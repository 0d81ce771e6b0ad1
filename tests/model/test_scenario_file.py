import re
from pathlib import Path
from typing import Literal

import pytest
from msgspec import Struct, inspect

from stamphunt.model.errors import ConfigurationError
from stamphunt.model.scenario import Duration, Fraction, Scenario, Section, Size
from stamphunt.model.scenario_file import convert_scenario, describe_scenario, load_scenario
from stamphunt.model.scenario_limits import validate_scenario
from stamphunt.model.toml_file import MAX_FILE_SIZE, load_toml
from stamphunt.model.units import format_duration, format_size, parse_duration, parse_size

ROOT = Path(__file__).parents[2]
SAMPLE = """\
duration = "2m"
block_size = "512B"

[target]
chunk_size = "1.5MiB"
delays = ["250ms", 2]
bugs = { lost_heal = 1 }

[[workload.phases]]
at = "10s"
files = [8, 15]

[[faults]]
every = "20s"
duration = "forever"

[[waivers]]
kind = "late_write"
reason = "bekannt: größer, 既知"
"""


class Options(Struct):
    chunk_size: Size = 0
    delays: tuple[Duration, ...] = ()
    bugs: dict[Literal["lost_heal"], Fraction] = {}


def get_options_type(adapter):
    if adapter != "reference":
        raise ConfigurationError(f"{adapter} is not installed")
    return Options


@pytest.fixture
def load_text(tmp_path):
    def load(text):
        path = tmp_path / "szenario-ü.toml"
        path.write_bytes(text if isinstance(text, bytes) else text.encode())
        return load_scenario(path, get_options_type)

    return load


def test_units_are_resolved_also_in_adapter_options(load_text):
    scenario = load_text(SAMPLE)
    assert (scenario.duration, scenario.block_size, scenario.faults[0].every) == (120, 512, 20)
    assert describe_scenario(scenario)["target"] == {
        "adapter": "reference",
        "chunk_size": 3 << 19,
        "delays": [0.25, 2.0],
        "bugs": {"lost_heal": 1.0},
    }


def test_every_key_has_a_default(load_text):
    assert load_text("").workload == Scenario().workload
    assert load_text("workload.client_count = 1").workload.host_count == 1


def test_description_converts_back(load_text):
    scenario = load_text(SAMPLE)
    assert convert_scenario(describe_scenario(scenario), get_options_type) == scenario


@pytest.mark.parametrize(
    "text", ["\ufeff" + SAMPLE, SAMPLE.replace("\n", "\r\n"), "\n \n" + SAMPLE.rstrip()]
)
def test_saved_forms_give_the_same_scenario(load_text, text):
    assert load_text(text) == load_text(SAMPLE)


FAULT = '[[faults]]\nat = "1s"\n'


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("sead = 3", "sead = 3: unknown key; did you mean 'seed'?"),
        (
            "[workload]\nfile_cuont = 3",
            "workload.file_cuont = 3: unknown key; did you mean 'file_c",
        ),
        ('target.adaptor = "posix"', "did you mean 'adapter'?"),
        ('target.adapter = "nfs"', "nfs is not installed"),
        ("target.adapter = [1]", "target.adapter = [1]: expected str"),
        ("target = 1", "target = 1: expected a table"),
        ("target.bugs.lost_hael = 1", "lost_hael = 1: unknown key; did you mean 'lost_heal'?"),
        ("target.bugs.lost_heal = 2", "target.bugs.lost_heal = 2: expected float <= 1.0"),
        ("seed = 1\n\nseed = 2", "line 3"),
        (b"\n# caf\xe9", "line 2 has the byte 0xe9"),
        ("a = " + "[" * 5000, "invalid TOML"),
        ("seed = " + "9" * 5000, "invalid TOML"),
        ("seed = 0x" + "f" * 5000, "the magnitude exceeds"),
        ("#" * (MAX_FILE_SIZE + 1), "larger than the limit"),
        ("\n[" + "a." * 100 + "a]", "line 2 has a key of more than 100 parts"),
        ("a = {b = 1, " + "'a' . \"a\"." * 50 + "a = 1}", "a key of more than 100 parts"),
        ("[" + "a." * 99 + "a]", "unknown key"),
        pytest.param(
            "[[randomize]]\nchoices = [{}, {}]\n" * 1001,
            "choices = 2002: expected at most 2000",
            id="choice_count",
        ),
        pytest.param(
            "[[randomize]]\nchoices = [{}, {}]\n" * 500 + "[[faults]]\n" * 101,
            "[[waivers]] = 101000: expected at most 100000",
            id="choice_table_product",
        ),
        pytest.param(
            '[[waivers]]\nkind = "stale_read"\nreason = "x"\n' * 10_001,
            "the number of waivers = 10001: expected at most 10000",
            id="waiver_count",
        ),
        ("seed = -1", "seed = -1: expected at least 0"),
        ("seed = true", "seed = true: expected int, got bool"),
        ("seed = 2020-01-01", 'seed = "2020-01-01": expected int'),
        ("workload = 3", "workload = 3: expected table, got int"),
        ("duration = nan", "duration = NaN: expected a finite number"),
        ("workload.zipf_exponent = inf", "expected a finite number"),
        ('duration = "30"', 'duration = "30": expected a duration such as'),
        ('duration = "-1s"', 'duration = "-1s"'),
        ('duration = "0s"', "expected at least 0.001 s"),
        ('duration = "9999h"', "expected at most 2592000 s"),
        ('block_size = "4KB"', 'block_size = "4KB": expected a size such as "4KiB"'),
        ('block_size = "0.3KiB"', "whole number of bytes"),
        ('block_size = "3KiB"', "block_size = 3072: expected a power of two"),
        ('block_size = "2MiB"', "from 512 B to 1 MiB"),
        ("workload.file_size = 4097", "expected a multiple of block_size = 4096"),
        ('workload.file_size = "5PiB"', "2**40 blocks"),
        ("checker.region_size = 0", "checker.region_size = 0"),
        ("checker.node_count = 2", "checker.node_count = 2: expected at least 3"),
        ("workload.host_count = 1001", "expected at most 1000"),
        ("workload.host_count = 65", "exceeds workload.client_count = 64"),
        ("workload.write_blocks = [8, 1]", "workload.write_blocks = [8, 1]: expected an ascending"),
        ("workload.write_blocks = [1]", "expected array of length 2"),
        ('workload.file_size = "16KiB"', "within [1, 4]"),
        ('workload = {file_size = "1GiB", read_blocks = [1, 16385]}', "within [1, 16384]"),
        ("[[workload.phases]]\nfiles = [0, 16]", "phases[0].files = [0, 16]"),
        ("[[workload.phases]]\n[[workload.phases]]", "phases[1].at = 0.0: is not after"),
        ("[[faults]]", "needs `at` or `every`"),
        ('[[faults]]\nat = "30s"', "faults[0].at = 30.0: is not before the end of the load"),
        ('[[faults]]\nevery = "0s"', "faults[0].every = 0.0"),
        ('duration = "72h"\n[[faults]]\nevery = "1s"', "scheduled faults = 259199"),
        (FAULT + 'action = "kil"', "faults[0].action = \"kil\": did you mean 'kill'?"),
        (FAULT + 'duration = "for ever"', "did you mean 'forever'?"),
        (FAULT + 'role = "checker"\nnodes = [3]', "the run has 3 checker nodes"),
        (FAULT + "nodes = [1, 1]", "expected distinct node indexes"),
        (FAULT + "nodes = [-1]", "faults[0].nodes = [-1]"),
        (FAULT + "nodes = [1]\ncount = 2", "conflicts with nodes"),
        (FAULT + 'role = "client"\ncount = 3', "faults[0].count = 3"),
        (FAULT + 'action = "command"', "needs a `name`"),
        (FAULT + 'damage = "zero"', 'needs action = "corrupt_disk"'),
        (FAULT + 'action = "corrupt_disk"\nrole = "checker"', 'needs role = "server"'),
        (FAULT + 'action = "corrupt_disk"\nfile = 16', "faults[0].file = 16: expected at most 15"),
        (FAULT + 'after_end_of = "first"', "no earlier fault"),
        (2 * (FAULT + 'id = "first"\n'), "has the same id"),
        ("fault_generator.actions = []", "expected at least one action"),
        ("duration = 1\n[fault_generator]", "needs more than 1 s"),
        ("fault_generator.max_steps = 13", "expected at most 12"),
        ("[[randomize]]\nchoices = []", "randomize[0].choices"),
        ("[[randomize]]\nchoices = [{}, {}, {block_size = 3}]", "choices[2]: block_size = 3"),
        (FAULT + 'process = "relay"', 'needs role = "client"'),
        (FAULT + 'direction = "inbound"', 'needs action = "partition"'),
        (FAULT + 'role = "coordinator"\nduration = "forever"', "without its coordinator"),
        ('[[waivers]]\nkind = "late_write"', "waivers[0].reason is required"),
        ('[[waivers]]\nkind = "late_write"\nreason = " "', "a waiver needs a reason"),
        ('[[waivers]]\nkind = "late"\nreason = "x"', 'waivers[0].kind = "late"'),
    ],
    ids=lambda value: repr(value[:40]),
)
def test_error_names_file_key_and_value(load_text, text, expected):
    with pytest.raises(ConfigurationError) as error:
        load_text(text)
    assert "szenario-ü.toml: " in str(error.value)
    assert expected in str(error.value)


def test_consecutive_seeds_draw_every_choice_and_keep_the_other_keys(tmp_path):
    path = tmp_path / "scenario.toml"
    choices = "{}, {workload.file_count = 2}, {workload = {file_count = 3}}"
    path.write_text(f"workload.client_count = 7\n[[randomize]]\nchoices = [{choices}]")
    workloads = [load_scenario(path, get_options_type, seed).workload for seed in range(1, 31)]
    counts = [workload.file_count for workload in workloads]
    orders = {tuple(counts[start : start + 3]) for start in range(0, 30, 3)}
    assert len(orders) > 1 and {tuple(sorted(order)) for order in orders} == {(2, 3, 16)}
    assert {workload.client_count for workload in workloads} == {7}


def test_server_indexes_are_checked_against_the_server_count(load_text):
    scenario = load_text(FAULT + "nodes = [8]")
    validate_scenario(scenario, server_count=9)
    with pytest.raises(ConfigurationError, match="the run has 8 server nodes"):
        validate_scenario(scenario, server_count=8)


def test_other_files_get_the_same_messages(tmp_path):
    class Hook(Section, frozen=True):
        timeout: Duration

    class Host(Section, frozen=True):
        hooks: dict[str, Hook]

    path = tmp_path / "host.toml"
    with pytest.raises(ConfigurationError, match=r"host\.toml: cannot read the file"):
        load_toml(path, Host)
    path.write_text('hooks.kill.timeout = "1m"')
    assert load_toml(path, Host) == Host({"kill": Hook(60.0)})
    path.write_text('hooks.kill.timeot = "1m"')
    with pytest.raises(ConfigurationError, match=r"hooks\.kill\.timeot = .*mean 'timeout'"):
        load_toml(path, Host)


def test_units_parse_and_format():
    assert [parse_size(text) for text in ("1B", "4 kib", "2PiB")] == [1, 4096, 2 << 50]
    assert [parse_duration(text) for text in ("1ms", "1.5min", "72h")] == [0.001, 90, 259200]
    assert [format_size(size) for size in (0, 1536, 2 << 50)] == ["0 B", "1.5 KiB", "2 PiB"]
    durations = [format_duration(seconds) for seconds in (0, 0.25, 0.9999, 90, 150, 3660)]
    assert durations == ["0 s", "250 ms", "1 s", "90 s", "2 min 30 s", "1 h 1 min"]


def list_keys(struct_type, prefix=""):
    for field in struct_type.fields:
        member = field.type.item_type if isinstance(field.type, inspect.ListType) else field.type
        if isinstance(member, inspect.UnionType):
            member = member.types[0]
        if isinstance(member, inspect.StructType):
            yield from list_keys(member, f"{prefix}{field.name}.")
        elif field.name != "options":
            yield prefix + field.name


def test_manual_lists_exactly_the_keys_of_the_model():
    documented, prefix = set(), ""
    for line in (ROOT / "docs/scenarios.md").read_text().splitlines():
        if line.startswith("#"):
            table = re.search(r"`\[+([a-z_.]+)\]+`", line)
            prefix = "" if line == "## Top level" else table and f"{table[1]}."
        elif prefix is not None and line.startswith("| `"):
            documented.update(prefix + key for key in re.findall(r"\w+", line.split("|")[1]))
    assert documented == set(list_keys(inspect.type_info(Scenario)))
