"""Gateways that lie, fail or are slow."""

import base64
import json
import os
import re
import signal
import socket
import subprocess
import threading
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import replace
from email.utils import formatdate
from hashlib import sha256
from pathlib import Path

import pytest
from conftest import (
    BALANCE,
    TIMEOUT_S,
    Devnet,
    expect_error,
    inflate_proven_balance,
    sign_payment,
    wait_until,
)

import quorumpay as qp

DAY_S = 86_400
FOR_BOTH_RECIPIENTS = pytest.mark.parametrize("payee_balance", [0, 1], ids=["new", "existing"])


@pytest.fixture
def payee_balance() -> int:
    return 1


@pytest.fixture
def payee_key(devnet, payee_balance):
    return devnet.create_funded_key(payee_balance) if payee_balance else qp.SigningKey.generate()


@pytest.fixture
def payment(devnet, payment, payee_key):
    return replace(payment, recipient=devnet.network.format_address(payee_key.public_key))


@contextmanager
def run_extra_gateway(devnet: Devnet) -> Iterator[qp.Client]:
    """Yields the client of a new gateway process, which is killed afterwards."""
    directory = Path(devnet.network_path).parent / "gateway-1"
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    (directory / "extra.toml").write_text(
        f'key = "{directory}/key/key.toml"\nnetwork = "{devnet.network_path}"\n'
        f'listen = "127.0.0.1:0"\nadmin.listen = "127.0.0.1:0"\nhttp.listen = "{address}"\n'
    )
    client = qp.Client(devnet.network, [f"http://{address}"])

    def is_ready() -> bool:
        with suppress(qp.GatewayError):
            return client.read_account(devnet.create_address()).balance == 0
        return False

    command = [os.environ["QUORUMPAY_BINARY"], "gateway", "--config", f"{directory}/extra.toml"]
    with subprocess.Popen(command) as process:
        try:
            wait_until(is_ready)
            yield client
        finally:
            process.kill()


@pytest.fixture
def locked_transfer(devnet, key, payment, proxy):
    """Another copy's transfer, which a quorum has locked and nobody completes.

    A vote for a new recipient takes two requests, so two gateways each get half of the votes.
    """
    # The first byte of the nonce is the device number of a new store.
    signed = sign_payment(devnet, key, payment, nonce=bytes(4))
    client = qp.Client(devnet.network, [proxy.url])
    try:
        with run_extra_gateway(devnet) as extra_client:
            devnet.signal_processes(("relay", "validator-2", "validator-3"), signal.SIGSTOP)
            with pytest.raises(qp.GatewayError):
                extra_client.submit_transfer(signed)
        devnet.signal_processes(("validator-0", "validator-1"), signal.SIGSTOP)
        devnet.signal_processes(("validator-2", "validator-3"), signal.SIGCONT)
        with pytest.raises(qp.GatewayError):
            qp.Client(devnet.network, devnet.network.gateway_urls[1:]).submit_transfer(signed)
        devnet.signal_processes("gateway-1", signal.SIGSTOP)
        devnet.signal_processes("validator", signal.SIGCONT)
        wait_until(lambda: client.query_slot(key, 0).unlocked_count <= devnet.network.max_faulty)
        yield signed
    finally:
        devnet.signal_processes("", signal.SIGCONT)


def build_certificate(devnet, transfer):
    """Signs a batch of one with the devnet's keys, so that no validator has the certificate."""
    network, votes = devnet.network, devnet.network.quorum.to_bytes(4, "little")
    batch_id = sha256(b"\7\1\0" + transfer.compute_id(network)).digest()
    for index in range(network.quorum):
        path = Path(devnet.network_path).parent / f"validator-{index}/key/key.toml"
        key = qp.SigningKey(bytes.fromhex(tomllib.loads(path.read_text())["seed"]))
        vote = bytes([index, 0, 0, 0, 0])
        digest = sha256(b"\x08" + network.committee_id + batch_id + vote).digest()
        votes += vote + key.sign_digest(digest)
    proof = {"leaf_count": 1, "index": 0, "path": [], "votes": base64.b64encode(votes).decode()}
    return qp.Certificate.from_json(network, proof | {"transfer": transfer.to_json(network)})


@FOR_BOTH_RECIPIENTS
@pytest.mark.usefixtures("locked_transfer")
def test_hidden_lock_causes_no_conflicting_signature(open_wallet, payment, proxy, urls):
    def hide_transfers(body):
        return body | {"transfers": []}

    def change_states(body):
        states = [state | {"state": "unlocked"} for state in body["states"]]
        return hide_transfers(body) | {"states": states}

    other = replace(payment, key="other", amount=7)
    for change in (change_states, hide_transfers):
        proxy.change_replies("/slots/", change)
        with open_wallet(urls=[proxy.url]) as wallet:
            wallet.enqueue([other])
            wait_until(lambda: wallet.get_progress().obstacle)
    assert proxy.submissions == []
    with open_wallet(urls=urls) as wallet:
        with expect_error("indeterminate"):
            wallet.pay(other, TIMEOUT_S)
        progress = wallet.restore(timeout_s=TIMEOUT_S)
        assert (progress.next_sequence, progress.proven_balance) == (1, 900)
        with expect_error("possible_repeat"):
            wallet.pay(payment)


def test_forged_or_replayed_balance_is_not_reported(devnet, key, proxy, urls):
    address, bodies = devnet.network.format_address(key.public_key), []
    client = qp.Client(devnet.network, [proxy.url])
    proxy.change_replies("/preflights", lambda body: bodies.append(body) or body)
    assert client.read_account(address).balance == BALANCE
    assert len(proxy.request_headers) == len(bodies) == 1
    for change in (inflate_proven_balance, lambda _: bodies[0]):
        proxy.change_replies("/preflights", change)
        with pytest.raises(qp.GatewayError, match="invalid_reply"):
            client.read_account(address)
        assert qp.Client(devnet.network, urls).read_account(address).balance == BALANCE


def test_forged_or_replayed_signed_read_is_not_reported(devnet, key, proxy, urls):
    def inflate_balances(body):
        for reply in body["replies"]:
            reply["account"]["balance"] = "1000000"
        return body

    address, bodies = devnet.network.format_address(key.public_key), []
    client = qp.Client(devnet.network, [proxy.url])
    proxy.change_replies("/signed", lambda body: bodies.append(body) or body)
    assert client.read_signed_accounts(address, 0)[0].balance == BALANCE
    for change in (
        inflate_balances,
        lambda _: bodies[0],
        lambda body: {"replies": body["replies"][:2] * 2},
    ):
        proxy.change_replies("/signed", change)
        with pytest.raises(qp.GatewayError, match="invalid_reply"):
            client.read_signed_accounts(address, 0)
        assert (
            qp.Client(devnet.network, urls).read_signed_accounts(address, 0)[0].balance == BALANCE
        )


@FOR_BOTH_RECIPIENTS
@pytest.mark.parametrize("is_whole", [True, False])
def test_false_acknowledgment_deletes_no_certificate(
    devnet, locked_transfer, payee_key, payee_balance, proxy, urls, tmp_path, is_whole
):
    whole, paths = build_certificate(devnet, locked_transfer.transfer), []
    certificate = whole if is_whole else whole.extract_payments()[0]

    def acknowledge_falsely(path, forward):
        if "/certificates" not in path:
            return forward()
        paths.append(path)
        return {}

    def open_payee(gateway_urls):
        client, store = qp.Client(devnet.network, gateway_urls), qp.SqliteStore(tmp_path / "payee")
        return qp.Wallet(client, payee_key, store, origin="generated")

    proxy.intercept = acknowledge_falsely
    with open_payee([proxy.url]) as wallet:
        with expect_error("timeout"):
            wallet.receive_certificate(certificate, timeout_s=0)
        wait_until(lambda: len(paths) > 1)
        assert wallet.get_progress().undelivered_count == 1
    with open_payee(urls) as wallet:
        wallet.deliver_certificates(TIMEOUT_S)
        assert wallet.synchronize(TIMEOUT_S).proven_balance == 100 + payee_balance


@pytest.mark.parametrize("code", ["insufficient_funds", "outcome_unknown", "superseded"])
def test_unsigned_refusal_causes_a_failover(open_wallet, payment, proxy, urls, code):
    with open_wallet(urls=urls) as wallet:
        wallet.synchronize(TIMEOUT_S)
        proxy.status, proxy.intercept = 409, lambda *_: {"code": code, "detail": ""}
        assert wallet.pay(payment, TIMEOUT_S).certificate.transfer.sequence == 0
    assert proxy.submissions


def test_transfer_completes_on_a_link_slower_than_the_timeout(devnet, open_wallet, payment, proxy):
    # 50 KB take 1.5 s in each direction.
    payments = [replace(payment, key=str(index), amount=1) for index in range(400)]
    proxy.bytes_per_s = 32_000
    with open_wallet(client=qp.Client(devnet.network, [proxy.url], timeout_s=1)) as wallet:
        indexes = [future.result(TIMEOUT_S).output_index for future in wallet.enqueue(payments)]
    assert indexes == list(range(400))


@pytest.mark.parametrize(("bytes_per_s", "length"), [(500, 90_000), (50_000, 4_000_000)])
def test_endless_reply_causes_a_failover(
    devnet, open_wallet, payment, proxy, urls, bytes_per_s, length
):
    assert length / bytes_per_s > TIMEOUT_S
    proxy.bytes_per_s, proxy.intercept = bytes_per_s, lambda *_: b" " * length
    with open_wallet(client=qp.Client(devnet.network, urls, timeout_s=1)) as wallet:
        assert wallet.pay(payment, TIMEOUT_S).output_index == 0


def test_endless_headers_end_at_the_timeout(devnet, payment):
    def send_headers(server):
        with server.accept()[0] as connection, suppress(OSError):
            connection.sendall(b"HTTP/1.1 200 OK\r\npadding: ")
            while connection.send(b"x"):
                time.sleep(0.05)

    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor() as pool:
        client = qp.Client(
            devnet.network, [f"http://127.0.0.1:{server.getsockname()[1]}"], timeout_s=1
        )
        serving = pool.submit(send_headers, server)
        with pytest.raises(qp.GatewayError, match="0 bytes arrived"):
            client.read_account(payment.recipient)
        serving.result(TIMEOUT_S)


def test_large_reply_is_read_if_no_gateway_has_a_smaller_one(devnet, payment, proxy):
    proxy.change_replies("/preflights", lambda body: body | {"padding": " " * 200_000})
    assert qp.Client(devnet.network, [proxy.url]).read_account(payment.recipient).balance == 1


def test_large_reply_of_the_only_gateway_is_fetched_once(devnet, payment, proxy):
    proxy.status, proxy.intercept = 400, lambda *_: {"code": "invalid", "detail": " " * 200_000}
    with pytest.raises(qp.GatewayError):
        qp.Client(devnet.network, [proxy.url], timeout_s=TIMEOUT_S).read_account(payment.recipient)
    assert len(proxy.request_headers) == 1


@pytest.mark.parametrize("offset_s", [-31 * 60, 31 * 60])
def test_wallet_with_a_wrong_clock_pays(monkeypatch, open_wallet, payment, offset_s):
    monkeypatch.setattr(time, "time", lambda: time.time_ns() / 1e9 + offset_s)
    with open_wallet() as wallet:
        assert wallet.pay(payment, TIMEOUT_S).output_index == 0


@pytest.mark.parametrize("offset_s", [-DAY_S, 0, DAY_S])
@pytest.mark.parametrize("claimed_offset_s", [0, 60 * DAY_S])
def test_indexer_gets_a_query_for_one_slot_at_the_time_that_it_states(
    monkeypatch, devnet, key, proxy, offset_s, claimed_offset_s
):
    claimed_time = int(time.time()) + claimed_offset_s
    monkeypatch.setattr(time, "time", lambda: time.time_ns() / 1e9 + offset_s)
    proxy.status, proxy.intercept = 401, lambda *_: {"code": "unauthorized", "detail": ""}
    proxy.response_headers = {"date": formatdate(claimed_time, usegmt=True)}
    with pytest.raises(qp.GatewayError, match="unauthorized"):
        qp.Client(devnet.build_network(indexers=[proxy.url]), [proxy.url]).fetch_certificate(key, 7)
    monkeypatch.setattr(time, "time", lambda: claimed_time)
    expected = qp.sign_query(devnet.network, key, sequence=7)
    assert [headers["authorization"] for headers in proxy.request_headers[1:]] == [expected]


def test_cookies_are_not_stored(devnet, payment, proxy):
    client, proxy.response_headers = qp.Client(devnet.network, [proxy.url]), {"set-cookie": "a=b"}
    for _ in range(2):
        client.read_account(payment.recipient)
    assert "cookie" not in proxy.request_headers[-1]


def test_read_of_many_recipients_needs_one_gateway(devnet, open_wallet, payment, proxies, urls):
    network = devnet.build_network_from_bytes(fee_account=payment.recipient, opening_fee="0.000001")
    addresses = [devnet.create_address() for _ in range(1000)]
    payments = [qp.Payment(key=each, recipient=each, amount=1) for each in addresses]
    client = qp.Client(network, urls, timeout_s=TIMEOUT_S)
    with open_wallet(client=client, signer=devnet.create_funded_key(2000)) as wallet:
        wallet.enqueue(payments)[-1].result(TIMEOUT_S)
    lengths = [
        int(each.get("content-length", 0)) for proxy in proxies for each in proxy.request_headers
    ]
    # The addresses in base64. A proposal or a transfer of the payments is longer.
    assert sum(42_000 < length < 43_000 for length in lengths) == 1


def test_error_names_the_status_or_the_version(devnet, payment, proxy):
    client, proxy.protocol_version = qp.Client(devnet.network, [proxy.url]), None
    with pytest.raises(qp.GatewayError, match=r"^unsupported_version: .* 2 or older"):
        client.read_account(payment.recipient)
    proxy.status, proxy.intercept = 502, lambda *_: b"<html>Bad Gateway</html>"
    with pytest.raises(qp.GatewayError, match="HTTP status 502"):
        client.read_account(payment.recipient)


@pytest.mark.parametrize("has_indexer", [True, False])
def test_payment_with_a_pruned_certificate_is_not_repeated(
    devnet, open_wallet, payment, proxy, has_indexer
):
    def prune_certificate(path, forward):
        body, is_submission = forward(), path == "/v1/transfers"
        proxy.status = 409 if is_submission else None
        return {"code": "outcome_unknown", "detail": ""} if is_submission else body

    proxy.intercept = prune_certificate
    if not has_indexer:
        with open_wallet(
            client=qp.Client(devnet.build_network(indexers=[]), [proxy.url])
        ) as wallet:
            for _ in range(2):
                with expect_error("indeterminate"):
                    wallet.pay(payment, TIMEOUT_S)
    with open_wallet(urls=[proxy.url]) as wallet:
        wait_until(lambda: wallet.restore(timeout_s=TIMEOUT_S).missing_transfer_count == 0)
        assert wallet.pay(payment, TIMEOUT_S).certificate.transfer.sequence == 0
        assert wallet.synchronize(TIMEOUT_S).proven_balance == BALANCE - 100


@pytest.mark.parametrize("is_restore", [True, False])
def test_batch_starts_with_few_connections(
    devnet, open_wallet, payment, payee_key, proxy, is_restore
):
    with open_wallet() as wallet:
        receipts = [wallet.pay(replace(payment, key=str(index)), TIMEOUT_S) for index in range(8)]
        wallet.deliver_certificates(TIMEOUT_S)
    proxy.intercept = lambda *_: None
    with open_wallet("payee", urls=[proxy.url], signer=payee_key) as wallet:
        for receipt in receipts:
            with expect_error("timeout"):
                wallet.receive_certificate(receipt.certificate, 0)
    paths, barrier = [], threading.Barrier(len(receipts))

    def record_burst(path, forward):
        with suppress(threading.BrokenBarrierError):
            # A lookup, or the preflight with which a delivery starts.
            if re.search("/transfers/|/preflights", path):
                barrier.wait(2)
                paths.append(path)
        return forward()

    proxy.intercept = record_burst
    if is_restore:
        proxy.gateway_url = devnet.network.indexer_urls[0]
        client = qp.Client(devnet.build_network(indexers=[proxy.url]), timeout_s=TIMEOUT_S)
        with open_wallet("restored", client=client, origin="imported") as wallet:
            wait_until(lambda: wallet.restore(timeout_s=TIMEOUT_S).missing_transfer_count == 0)
    else:
        client = qp.Client(devnet.network, [proxy.url], timeout_s=TIMEOUT_S)
        with open_wallet("payee", client=client, signer=payee_key) as wallet:
            wallet.deliver_certificates(TIMEOUT_S)
    assert (paths, barrier.broken) == ([], True)


def test_gateway_that_pads_valid_replies_goes_last(devnet, open_wallet, payment, proxy, urls):
    proxy.bytes_per_s = 20_000
    proxy.intercept = lambda _, forward: json.dumps(forward()).encode().ljust(90_000)
    with open_wallet(client=qp.Client(devnet.network, urls, timeout_s=4)) as wallet:
        wallet.pay(payment, TIMEOUT_S)
    assert proxy.submissions == []


def test_cancelled_slot_supersedes_a_transfer(devnet, key, open_wallet, payment, proxy) -> None:
    proxy.drop_submissions(is_forwarded=False)
    with open_wallet(urls=[proxy.url]) as wallet:
        wallet.enqueue([payment])
        wait_until(lambda: proxy.submissions)
        wallet.cancel_payments([payment.key])
        wallet.deliver_certificates(TIMEOUT_S)
    with pytest.raises(qp.SupersededError):
        devnet.client.submit_transfer(sign_payment(devnet, key, payment))


def test_gateway_cannot_state_a_failure_of_the_signer(open_wallet, payment, proxy) -> None:
    forward_request, refused_paths = proxy.intercept, []

    def refuse_request(path, _):
        refused_paths.append(path)
        return {"status": 500, "code": "signer_failed", "detail": "no signer"}

    proxy.intercept = refuse_request
    with open_wallet(urls=[proxy.url]) as wallet:
        [future] = wallet.enqueue([payment])
        wait_until(lambda: future.done() or len(refused_paths) >= 3)
        proxy.intercept = forward_request
        assert future.result(TIMEOUT_S).certificate.transfer.sequence == 0


def test_sequence_gap_is_followed_by_a_delivery_and_no_state_query(open_wallet, proxy, payment):
    paths = []

    def intercept(path, forward):
        paths.append(path)
        if path == "/v1/transfers" and paths.count(path) == 2:
            proxy.status = 503
            return {"code": "sequence_gap", "detail": "an earlier sequence is missing"}
        proxy.status = None
        return forward()

    proxy.intercept = intercept
    wallet = open_wallet(urls=[proxy.url])
    wallet.pay(payment, TIMEOUT_S)
    wallet.pay(replace(payment, key="next", amount=1), TIMEOUT_S)
    assert paths.count("/v1/transfers") == 3
    assert set(paths) == {"/v1/transfers", "/v1/preflights"}
