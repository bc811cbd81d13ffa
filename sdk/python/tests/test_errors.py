"""Errors that quote untrusted input."""

import pickle
from dataclasses import replace
from pathlib import Path

import pytest

import quorumpay as qp


@pytest.mark.parametrize(("length", "expected"), [(10**6, "invalid UTF-8"), (10**7, "the limit")])
def test_long_network_file_gets_a_short_error(tmp_path: Path, length: int, expected: str) -> None:
    path = tmp_path / "network.toml"
    path.write_bytes(b"\xff" * length)
    with pytest.raises(qp.FormatError, match=expected) as caught:
        qp.Network.load(path)
    assert len(str(caught.value)) < 2000


def test_server_text_is_escaped() -> None:
    assert str(qp.GatewayError("code", "é\x9b\u202e")) == r"code: é\x9b\u202e"


def test_wrong_type_names_only_the_field(open_wallet, payment) -> None:
    with open_wallet() as wallet:
        with pytest.raises(qp.FormatError, match=r"^amount is of type str, .* parse_amount"):
            wallet.pay(replace(payment, amount="12.50"))
        with pytest.raises(qp.FormatError, match=r"^memo: .*bytes"):
            wallet.pay(replace(payment, memo="order 7"))


def test_errors_can_be_pickled(open_wallet, payment) -> None:
    with open_wallet() as wallet:
        superseded = qp.SupersededError(wallet.pay(payment).certificate)
    for error in (qp.WalletError("in_use", "\n"), qp.GatewayError("code", "detail"), superseded):
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))
