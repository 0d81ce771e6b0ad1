import pytest

from stamphunt.model.stored_attributes import StoredAttributes, find_attribute_defects


@pytest.mark.parametrize(
    ("copies", "expected"),
    [
        ([(8, "a"), (8, "a"), (None, "")], {}),
        ([(None, "a")], {}),
        ([(8, "a"), (9, "a"), (8, "a")], {1: "wrong_size"}),
        ([(None, "b"), (8, "a"), (8, "a")], {0: "replica_mismatch"}),
        ([(8, "a"), (8, "b")], {0: "replica_mismatch", 1: "replica_mismatch"}),
        ([(None, "", "x"), (None, "", "x"), ()], {0: "replica_mismatch", 1: "replica_mismatch"}),
    ],
)
def test_attributes_must_be_right_and_equal(copies, expected):
    defects = find_attribute_defects(8, dict(enumerate(StoredAttributes(*item) for item in copies)))
    assert {server: item.kind for item in defects for server in defects[item]} == expected
