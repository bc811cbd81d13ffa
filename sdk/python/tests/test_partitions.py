"""Routing by partition. The devnet's whole indexer stands in for each partition that is up."""

from dataclasses import replace
from itertools import chain, count, islice

import pytest
from conftest import BALANCE, TIMEOUT_S

import quorumpay as qp

HALVES = ["0000-7fff", "8000-ffff"]


def find_partition_index(public_key: bytes) -> int:
    return public_key[0] // 128


def create_addresses(devnet) -> list[str]:
    """Returns one for each of `HALVES`."""
    keys = (qp.SigningKey.generate().public_key for _ in count())
    return [
        devnet.network.format_address(
            next(key for key in keys if find_partition_index(key) == half)
        )
        for half in range(2)
    ]


def test_feed_continues_while_one_partition_is_down(devnet, open_wallet, payment, proxy) -> None:
    [url], addresses = devnet.network.indexer_urls, create_addresses(devnet)
    cursor = next(iter(qp.follow_feed(devnet.client, addresses))).cursor
    proxy.intercept = lambda *_: None

    def open_feed(*urls: str):
        urls = [f"{url}#partition={half}" for url, half in zip(urls, HALVES, strict=True)]
        return iter(qp.follow_feed(devnet.client, addresses, indexer_urls=urls, cursor=cursor))

    events = open_feed(url, proxy.url)
    assert not any(event.is_current for event in islice(events, 2))
    with open_wallet() as wallet:
        wallet.pay(replace(payment, recipient=addresses[0]), TIMEOUT_S)
    assert next(event for event in events if event.payments).payments[0].recipient == addresses[0]
    with pytest.raises(qp.GatewayError):
        next(open_feed(proxy.url, proxy.url))


def test_feed_merges_two_partitions_and_resumes_from_its_cursor(
    devnet, open_wallet, payment
) -> None:
    [url] = devnet.network.indexer_urls
    urls = [f"{url}#partition={half}" for half in HALVES]
    addresses = create_addresses(devnet)
    events = iter(qp.follow_feed(devnet.client, addresses, indexer_urls=urls))
    cursor = next(events).cursor
    assert [part.partition("_")[0] for part in cursor.split(".")] == HALVES
    with open_wallet() as wallet:
        for address in addresses:
            wallet.pay(replace(payment, key=address, recipient=address), TIMEOUT_S)
    resumed = qp.follow_feed(devnet.client, addresses, indexer_urls=urls, cursor=cursor)
    for feed in (events, resumed):
        payments = islice(chain.from_iterable(event.payments for event in feed), 2)
        assert {each.recipient for each in payments} == set(addresses)


def test_history_asks_only_the_partition_of_its_account(devnet, key, proxy) -> None:
    [url] = devnet.network.indexer_urls
    own = find_partition_index(key.public_key)
    urls = [f"{proxy.url}#partition={HALVES[1 - own]}", f"{url}#partition={HALVES[own]}"]
    client = qp.Client(devnet.build_network(indexers=urls))
    assert [each.amount for each in qp.read_history(client, key)] == [BALANCE]
    assert not proxy.request_headers
    with pytest.raises(qp.GatewayError, match="malformed `#partition=`"):
        list(qp.read_history(client, key, indexer_urls=[f"{url}#partition=1/2"]))
