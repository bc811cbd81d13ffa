"""Payment requests, refunds, and the verified feed and history."""

import asyncio
import json
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import chain, islice

import httpx
import pytest
from conftest import BALANCE, TIMEOUT_S, expect_error

import quorumpay as qp


@contextmanager
def serve_altered_indexer(indexer_url: str) -> Iterator[str]:
    """Forwards a page or the first event of a stream, with another amount for each payment."""

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            options = {"json": json.loads(body or "null"), "trust_env": False}
            text = ""
            with httpx.stream(self.command, indexer_url + self.path, **options) as response:
                for chunk in response.iter_text():
                    if "\n\n" in (text := text + chunk):
                        break
            self.send_response(200)
            self.end_headers()
            self.wfile.write(text.replace('"amount":"0', '"amount":"9').encode())

        do_GET = do_POST = forward_request  # noqa: N815

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def read_payments(feed: qp.Reader[qp.FeedEvent], count: int) -> list[qp.FinalPayment]:
    return list(islice(chain.from_iterable(event.payments for event in feed), count))


def test_request_is_paid_once_and_not_after_its_deadline(devnet, open_wallet) -> None:
    network, deadline = (
        devnet.network,
        datetime.now(UTC).replace(microsecond=0) + timedelta(hours=1),
    )
    fields = {"recipient": devnet.create_address(), "amount": 100, "reference": "order #1 + é"}
    uri = qp.format_payment_request(network, **fields, expires_at=deadline)
    payment = qp.parse_payment_request(network, uri)
    assert (payment.amount, payment.memo.decode()) == (100, fields["reference"])
    assert payment.expires_at == deadline
    with open_wallet() as wallet:
        receipt = wallet.pay(payment, TIMEOUT_S)
        reissued = qp.parse_payment_request(network, qp.format_payment_request(network, **fields))
        assert wallet.pay(reissued, TIMEOUT_S) == receipt
        late = uri.replace("order", "late").replace(f"={deadline.timestamp():.0f}", "=1")
        with expect_error("expired"):
            wallet.pay(qp.parse_payment_request(network, late), TIMEOUT_S)
        assert wallet.synchronize(TIMEOUT_S).proven_balance == BALANCE - 100
    with pytest.raises(qp.FormatError, match="another network"):
        qp.parse_payment_request(network, uri + "0")


def test_refunds_stay_within_the_payment_across_restarts(devnet, key, open_wallet) -> None:
    [credit] = read_payments(qp.follow_feed(devnet.client, key), 1)
    whole = qp.Refund(certificate=qp.decode_certificate_file(credit.certificate_file))
    with open_wallet() as wallet:
        receipt = wallet.refund(replace(whole, key="first", amount=600), TIMEOUT_S)
    with open_wallet() as wallet:
        assert wallet.refund(replace(whole, key="first", amount=600), TIMEOUT_S) == receipt
        for excess in (whole, replace(whole, key="second", amount=BALANCE - 599)):
            with expect_error("refund_exceeded"):
                wallet.refund(excess, TIMEOUT_S)
        with pytest.raises(qp.FormatError, match="needs `key`"):
            wallet.refund(replace(whole, amount=1))
        wallet.refund(replace(whole, key="second", amount=BALANCE - 600), TIMEOUT_S)
        wallet.deliver_certificates(TIMEOUT_S)
    history = list(qp.read_history(devnet.client, key))
    assert [(each.direction, each.amount) for each in history] == [
        ("debit", BALANCE - 600),
        ("debit", 600),
        ("credit", BALANCE),
    ]
    memo = f"refund {credit.transfer_id[:16].hex()}:0".encode()
    assert (history[0].recipient, history[0].memo, history[2]) == (credit.sender, memo, credit)


def test_readers_leave_an_indexer_that_alters_payments(devnet, key) -> None:
    [honest_url] = devnet.network.indexer_urls
    expected = list(qp.read_history(devnet.client, key))
    with serve_altered_indexer(honest_url) as url:
        for open_reader in (qp.follow_feed, qp.read_history, qp.search_payments):
            with pytest.raises(qp.GatewayError, match="differs from the certificate"):
                next(iter(open_reader(devnet.client, key, indexer_urls=[url])))
        urls = [url, honest_url]
        assert read_payments(qp.follow_feed(devnet.client, key, indexer_urls=urls), 1) == expected
        assert list(qp.read_history(devnet.client, key, indexer_urls=urls)) == expected
        assert list(qp.search_payments(devnet.client, key, indexer_urls=urls)) == expected
    with pytest.raises(qp.FormatError, match="`token` needs `indexer_urls`"):
        list(qp.read_history(devnet.client, key, token="a" * 32))
    with pytest.raises(qp.GatewayError, match="cursor"):
        next(iter(qp.follow_feed(devnet.client, key, cursor="00")))


def test_search_and_daily_totals(devnet, key, open_wallet, payment) -> None:
    client = devnet.client
    with open_wallet() as wallet:
        for amount, memo in enumerate(["order 1 & é".encode(), b"\xff", "order 1 & é".encode()], 1):
            wallet.pay(replace(payment, key=str(amount), amount=amount, memo=memo), TIMEOUT_S)
        wallet.deliver_certificates(TIMEOUT_S)

    def find_amounts(account: qp.Signer | str = key, **options) -> list[int]:
        return [each.amount for each in qp.search_payments(client, account, **options)]

    assert find_amounts(reference="order 1 & é") == [3, 1]
    assert find_amounts(payment.recipient, reference=b"\xff") == [2]
    assert find_amounts(reference="order 1") == []
    history = list(qp.read_history(client, key))
    assert find_amounts(from_=history[2].date, to=history[1].date) == [2, 1]

    # All payments fall on one day of this time zone.
    offset = timedelta(hours=12 - history[0].date.hour)
    day, minutes = (history[0].date + offset).date(), offset // timedelta(minutes=1)
    assert find_amounts(from_=day, to=str(day), utc_offset_minutes=minutes) == [3, 2, 1, BALANCE]
    # A gateway has no totals, so the reader continues at the indexer.
    urls = [*devnet.network.gateway_urls, *devnet.network.indexer_urls]
    totals = qp.read_daily_totals(client, key, utc_offset_minutes=minutes, indexer_urls=urls)
    assert list(totals) == [qp.DailyTotals(day, 1, BALANCE, 3, 6)]
    assert list(qp.read_daily_totals(client, key, to=day - timedelta(days=2))) == []
    for options, cause in [
        ({"reference": ""}, "reference: is empty"),
        ({"from_": datetime.fromisoformat("2027-01-31T12:00")}, "from: expected a day"),
        ({"from_": "2027-02-01", "to": "2027-01-31"}, "precedes"),
        ({"utc_offset_minutes": 841}, "outside"),
    ]:
        with pytest.raises(qp.FormatError, match=cause):
            find_amounts(**options)


def test_slow_reader_misses_nothing_and_resumes_from_its_cursor(
    devnet, open_wallet, payment
) -> None:
    events, amounts = iter(qp.follow_feed(devnet.client, [payment.recipient])), []
    cursor = next(events).cursor
    with open_wallet() as wallet:
        # Each payment has its own event, and the buffer holds 32.
        for amount in range(1, 41):
            wallet.pay(replace(payment, key=str(amount), amount=amount), TIMEOUT_S)
            time.sleep(0.11)
    while len(amounts) < 40:
        amounts += [each.amount for each in next(events).payments]
    assert sorted(amounts) == list(range(1, 41))

    async def count_first_payments() -> int:
        feed = qp.follow_feed(devnet.client, payment.recipient, cursor=cursor, start="latest")
        return len((await anext(aiter(feed))).payments)

    assert asyncio.run(count_first_payments()) == 40


def test_credit_has_the_certificate_of_its_own_output(devnet, key, open_wallet, payment) -> None:
    address = devnet.network.format_address(key.public_key)
    payments = [replace(payment, key=str(n), recipient=address, amount=n) for n in (500, 5)]
    with open_wallet() as wallet:
        receipts = [future.result(TIMEOUT_S) for future in wallet.enqueue(payments)]
        wallet.deliver_certificates(TIMEOUT_S)
    assert receipts[0].transfer_id == receipts[1].transfer_id
    history = qp.read_history(devnet.client, key)
    credits = [each for each in history if each.direction == "credit" and each.amount != BALANCE]
    files = [qp.decode_certificate_file(each.certificate_file) for each in credits]
    assert [list(file.get_outputs()) for file in files] == [[each.output_index] for each in credits]
    assert len(credits) == 2


def test_only_a_feed_takes_several_addresses(devnet) -> None:
    addresses = [devnet.create_address(), devnet.create_address()]
    for open_reader in (qp.read_history, qp.search_payments, qp.read_daily_totals):
        with pytest.raises(qp.FormatError, match="only a feed"):
            list(open_reader(devnet.client, addresses))


def test_repeated_loop_from_latest_skips_no_payment(devnet, open_wallet, payment) -> None:
    feed = qp.follow_feed(devnet.client, payment.recipient, start="latest")
    assert not next(iter(feed)).payments
    with open_wallet() as wallet:
        wallet.pay(payment, TIMEOUT_S)
    expected = read_payments(qp.follow_feed(devnet.client, payment.recipient), 1)
    assert [each for event in islice(feed, 2) for each in event.payments] == expected


def test_feed_leaves_an_indexer_that_sends_unknown_events(devnet, key, proxy) -> None:
    proxy.intercept = lambda *_: b"event: other\ndata: 1\n\n" * 100
    urls = [proxy.url, *devnet.network.indexer_urls]
    [credit] = read_payments(qp.follow_feed(devnet.client, key, indexer_urls=urls), 1)
    assert credit.amount == BALANCE
    assert proxy.request_headers


def test_large_feed_leaves_a_silent_indexer(devnet, key) -> None:
    addresses = [devnet.network.format_address(key.public_key)] * 100_000
    with socket.create_server(("127.0.0.1", 0)) as silent:
        urls = [f"http://127.0.0.1:{silent.getsockname()[1]}", *devnet.network.indexer_urls]
        feed = qp.follow_feed(devnet.client, addresses, indexer_urls=urls)

        async def read_first_event() -> qp.FeedEvent:
            return await asyncio.wait_for(anext(aiter(feed)), 2 * TIMEOUT_S)

        assert [each.amount for each in asyncio.run(read_first_event()).payments] == [BALANCE]
