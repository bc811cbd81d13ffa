"""Payments with `expires_at`, and the cancellation of signed ones."""

import socket
from dataclasses import replace
from datetime import UTC, datetime, timedelta

import pytest
from conftest import BALANCE, TIMEOUT_S, expect_error, wait_until

import quorumpay as qp


def expire_after(payment: qp.Payment, seconds: float) -> qp.Payment:
    now = datetime.now(UTC).replace(microsecond=0)
    return replace(payment, expires_at=now + timedelta(seconds=seconds))


@pytest.mark.parametrize("is_signed", [False, True])
def test_checkout_without_a_link_expires_and_the_account_pays_again(
    devnet, open_wallet, payment, proxy, is_signed: bool
) -> None:
    forward_request = proxy.intercept
    with open_wallet(urls=[proxy.url], device=None if is_signed else 0) as wallet:
        wallet.pay(replace(payment, key="earlier", amount=1), TIMEOUT_S)
        wallet.deliver_certificates(TIMEOUT_S)
        proxy.intercept = lambda *_: None
        checkout = expire_after(payment, 3)
        with expect_error("timeout"):
            wallet.pay(checkout, 4)
        unfinished = [qp.UnfinishedPayment(**vars(checkout), is_signed=is_signed)]
        assert wallet.list_unfinished() == unfinished
    proxy.intercept, submission_count = forward_request, len(proxy.submissions)

    with open_wallet(urls=[proxy.url]) as wallet:
        with expect_error("expired") as caught:
            wallet.pay(payment, TIMEOUT_S)
        assert len(proxy.submissions) == submission_count
        assert (caught.value.proof is not None) == is_signed
        if is_signed:
            proof = qp.decode_certificate_file(caught.value.proof)
            proof.verify(devnet.network)
            assert (proof.get_slot()[1], proof.get_outputs()) == (1, {})
        wallet.pay(replace(payment, key="next", amount=2), TIMEOUT_S)
        assert wallet.synchronize(TIMEOUT_S).proven_balance == BALANCE - 3


def test_signed_payment_is_cancelled_unless_it_is_final(open_wallet, payment, proxy) -> None:
    proxy.drop_submissions(is_forwarded=False)
    with open_wallet(urls=[proxy.url]) as wallet:
        [future] = wallet.enqueue([payment])
        wait_until(lambda: proxy.submissions)
        wallet.cancel_payments([payment.key])
        with expect_error("cancelled"):
            future.result()

        proxy.drop_submissions(is_forwarded=True)
        proxy.submissions.clear()
        [future] = wallet.enqueue([payment])
        wait_until(lambda: proxy.submissions)
        with expect_error("already_signed"):
            wallet.cancel_payments([payment.key])
        assert future.result().certificate.transfer.sequence == 1


@pytest.mark.parametrize("expires_at", [datetime(2030, 1, 1), 1_900_000_000])
def test_expiry_needs_a_datetime_with_a_time_zone(open_wallet, payment, expires_at: object) -> None:
    with open_wallet() as wallet, pytest.raises(qp.FormatError, match=r"^expires_at .* time zone"):
        wallet.pay(replace(payment, expires_at=expires_at))


def test_failed_payment_keeps_its_expiry_time(open_wallet, payment) -> None:
    unfunded = expire_after(replace(payment, amount=BALANCE + 1), 3600)
    unbounded = replace(unfunded, key="unbounded", expires_at=datetime.max.replace(tzinfo=UTC))
    with open_wallet() as wallet:
        for each in (unfunded, unbounded):
            with expect_error("insufficient_funds"):
                wallet.pay(each, TIMEOUT_S)
        assert wallet.list_failed()[0].expires_at == unfunded.expires_at


def test_abandoned_request_resets_its_connection(devnet) -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        url = f"http://127.0.0.1:{server.getsockname()[1]}"
        with qp.Client(devnet.network, [url], timeout_s=1) as client:
            with pytest.raises(qp.GatewayError):
                client.read_account(devnet.create_address())
            with server.accept()[0] as connection:
                wait_until(lambda: connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR))
