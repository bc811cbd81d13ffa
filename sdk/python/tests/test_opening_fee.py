"""The wallet against a devnet that charges 7 base units for each new account."""

import base64
import tomllib
from dataclasses import replace
from pathlib import Path

import httpx
import pytest
from conftest import TIMEOUT_S, run_devnet

import quorumpay as qp


@pytest.fixture(scope="module")
def devnet(tmp_path_factory):
    yield from run_devnet(tmp_path_factory, "0.000007")


def test_only_the_first_payment_to_an_address_has_a_fee(devnet, open_wallet, payment):
    for name, expected_fee in (("first", 7), ("second", 0)):
        with open_wallet() as wallet:
            assert wallet.pay(replace(payment, key=name), TIMEOUT_S).opening_fee == expected_fee


def test_prepared_payment_takes_one_request(devnet, open_wallet, payment, proxy) -> None:
    payee = devnet.network.format_address(devnet.create_funded_key(1).public_key)
    with open_wallet(urls=[proxy.url]) as wallet:
        assert wallet.prepare_payment(payment.recipient, TIMEOUT_S) == qp.PaymentQuote(7, 1000)
        assert wallet.prepare_payment(payee, TIMEOUT_S) == qp.PaymentQuote(0, 1000)
        proxy.request_headers.clear()
        wallet.pay(replace(payment, recipient=payee), TIMEOUT_S)
        assert len(proxy.request_headers) == 1


def test_recipient_behind_a_full_transfer_is_read_from_the_store(devnet, open_wallet, payment):
    other = replace(payment, recipient=devnet.create_address(), amount=1)
    payments = [replace(other, key=str(index)) for index in range(4096)]
    with open_wallet(signer=devnet.create_funded_key(5000)) as wallet:
        wallet.pay(payment, TIMEOUT_S)
        wallet.enqueue([*payments, replace(payment, key="last")])
        assert wallet.synchronize(TIMEOUT_S).proven_balance == 5000 - 4096 - 2 * 107


def assert_fee_is_genuine(devnet, receipt: qp.Receipt) -> None:
    fee_account = tomllib.loads(Path(devnet.network_path).read_text())["fee_account"]
    fee = receipt.certificate.transfer.outputs[-1]
    assert (fee.amount, devnet.network.format_address(fee.recipient)) == (7, fee_account)


@pytest.mark.parametrize("form", ["bytes", "mapping", "description"])
def test_fee_of_an_altered_network_is_not_paid(devnet, open_wallet, payment, form: str) -> None:
    changes = {"opening_fee": "0.0009", "fee_account": devnet.create_address()}
    description = httpx.get(f"{devnet.network.gateway_urls[0]}/v1/network").json()
    networks = {
        "bytes": devnet.build_network_from_bytes(**changes),
        "mapping": devnet.build_network(**changes),
        "description": qp.Network(description | changes),
    }
    with open_wallet(client=qp.Client(networks[form])) as wallet:
        assert_fee_is_genuine(devnet, wallet.pay(payment, TIMEOUT_S))


def test_fee_that_a_gateway_alters_is_not_paid(devnet, open_wallet, payment, proxy, urls) -> None:
    altered_bodies = []

    def raise_fee(body):
        altered_bodies.append(body)
        fee_account = tomllib.loads(Path(devnet.network_path).read_text())["fee_account"]
        suffix = b"\1" + devnet.network.parse_address(fee_account)
        proof = base64.b64decode(body["proof"]).replace(b"\7" + suffix, b"\x70" + suffix)
        return {"proof": base64.b64encode(proof).decode()}

    proxy.change_replies("/v1/preflights", raise_fee)
    with open_wallet(urls=urls) as wallet:
        assert_fee_is_genuine(devnet, wallet.pay(payment, TIMEOUT_S))
    assert altered_bodies
