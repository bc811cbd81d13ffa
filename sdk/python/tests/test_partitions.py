"""Routing by partition. The devnet's whole indexer stands in for each partition that is up."""

from dataclasses import replace
from itertools import chain, count, islice

import pytest
from conftest import BALANCE, TIMEOUT_S

import quorumpay as qp

HALVES = ["0000-7fff", "8000-ffff"]


def find_partition_index(public_key: bytes) -> int:
    return public_key[0] // 128


def test_feed_merges_two_partitions_and_resumes_from_its_cursor(
    devnet, open_wallet, payment
) -> None:
    [url] = devnet.network.indexer_urls
    urls = [f"{url}#partition={half}" for half in HALVES]
    keys = (qp.SigningKey.generate().public_key for _ in count())
    addresses = [
        devnet.network.format_address(
            next(key for key in keys if find_partition_index(key) == half)
        )
        for half in range(2)
    ]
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
