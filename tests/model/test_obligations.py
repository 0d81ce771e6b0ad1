from msgspec import json

from stamphunt.model.obligations import ObligationAccount, ObligationResult, UnobservedReason


def test_superseded_obligations_do_not_dilute_the_unobserved_fraction():
    account = (
        ObligationAccount.from_result(ObligationResult.MET, 2)
        + ObligationAccount.from_result(ObligationResult.VIOLATED)
        + ObligationAccount.from_result(ObligationResult.SUPERSEDED, 1000)
        + ObligationAccount.from_result(ObligationResult.UNOBSERVED, 1, UnobservedReason.MOVED)
    )
    assert account.unobserved_fraction == 0.25
    assert json.decode(json.encode(account)) == {
        "met": 2,
        "violated": 1,
        "superseded": 1000,
        "unobserved": {"moved": 1},
    }


def test_empty_account_has_nothing_unobserved():
    account = ObligationAccount.from_result(ObligationResult.UNOBSERVED, 0)
    assert (account.unobserved, account.unobserved_fraction) == ({}, 0)
