"""A gateway that answers correctly, but much later than another."""

import time
from collections.abc import Callable
from dataclasses import replace
from itertools import count

import pytest
from conftest import TIMEOUT_S, Devnet, Proxy

import quorumpay as qp

DELAY_S = 0.4
# The first trial of another gateway is the 16th payment.
MAX_PAYMENT_COUNT = 60


@pytest.fixture(params=["wallet", "client"])
def send_payment(request, devnet: Devnet, key, open_wallet, payment, urls):
    """Yields a function that makes one payment through the gateways at `urls`."""
    client, sequences = qp.Client(devnet.network, urls), count()
    outputs = [qp.Output(devnet.network.parse_address(payment.recipient), 1)]

    def submit_transfer() -> None:
        transfer = qp.Transfer.build_randomized(key.public_key, next(sequences), outputs)
        client.submit_transfer(transfer.sign(devnet.network, key))

    if request.param == "client":
        yield submit_transfer
        return
    with open_wallet(client=client) as wallet:
        yield lambda: wallet.pay(replace(payment, key=str(next(sequences)), amount=1), TIMEOUT_S)


def test_new_payments_leave_a_slow_gateway(
    proxies: list[Proxy], send_payment: Callable[[], object]
) -> None:
    slow, prompt = proxies

    def delay_submission(path, forward):
        time.sleep(DELAY_S if path == "/v1/transfers" else 0)
        return forward()

    slow.intercept, payment_count = delay_submission, 0
    # Trials alone are at most one in 16 payments.
    while len(prompt.submissions) < 10:
        assert payment_count < MAX_PAYMENT_COUNT, f"{len(prompt.submissions)} payments have moved"
        send_payment()
        payment_count += 1
    assert len(slow.submissions) + len(prompt.submissions) == payment_count
