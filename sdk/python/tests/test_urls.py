"""Gateway and indexer URLs with secrets, or without TLS."""

import base64
import logging
import traceback

import httpx
import pytest
from conftest import TIMEOUT_S

import quorumpay as qp

SECRET = "example-secret-1234"


@pytest.fixture
def plain_url(proxy) -> str:
    """Reaches the proxy through an address that is not a loopback address."""
    return f"http://0.0.0.0:{proxy.server_port}"


def add_secrets(url: str) -> str:
    return f"{url.replace('//', f'//shop:{SECRET}@')}/?api_key={SECRET}"


def test_url_with_a_password_and_an_api_key_pays(caplog, devnet, key, open_wallet, payment, proxy):
    caplog.set_level(logging.DEBUG)
    indexer_url = add_secrets(devnet.network.indexer_urls[0])
    client = qp.Client(devnet.build_network(indexers=[indexer_url]), [add_secrets(proxy.url)])
    with open_wallet(client=client) as wallet:
        assert wallet.pay(payment, TIMEOUT_S).output_index == 0
    client.query_slot(key, 1)
    expected = "Basic " + base64.b64encode(f"shop:{SECRET}".encode()).decode()
    assert {headers["authorization"] for headers in proxy.request_headers} == {expected}
    # The test's proxy logs the requests that it forwards.
    assert f"{proxy.url}/v1" not in caplog.text
    httpx.get(f"{proxy.url}/v1/network")
    assert f"{proxy.url}/v1" in caplog.text


@pytest.mark.parametrize("is_dropped", [False, True])
def test_error_quotes_no_secret(devnet, key, proxy, is_dropped):
    url = add_secrets(f"{proxy.url}/{SECRET}")
    proxy.intercept = lambda _, forward: None if is_dropped else forward()
    client = qp.Client(devnet.build_network(indexers=[url]), [url])
    for call in (client.query_slot, client.fetch_certificate):
        with pytest.raises(qp.GatewayError, match=proxy.url if is_dropped else "not_found") as info:
            call(key, 0)
        assert SECRET not in "".join(traceback.format_exception(info.value))


def test_unusable_gateway_url_is_refused_at_once(devnet, plain_url, proxy):
    for url, cause in [
        (add_secrets(plain_url), "allow_plaintext"),
        (proxy.url.replace("http://", f"shop:{SECRET}@"), "does not start with"),
        (proxy.url.replace("//", f"//shop:{SECRET}/@"), "malformed"),
    ]:
        with pytest.raises(qp.FormatError, match=cause) as info:
            qp.Client(devnet.network, [proxy.url, url])
        assert SECRET not in str(info.value)


def test_plain_gateway_of_the_network_file_needs_allow_plaintext(devnet, key, plain_url, proxy):
    def create_client(urls: list[str], **changes: bool) -> qp.Client:
        gateways = [{"http_url": url} for url in urls]
        return qp.Client(devnet.build_network(gateways=gateways, **changes))

    assert create_client([plain_url, proxy.url]).rank_gateways(key.public_key) == [proxy.url]
    with pytest.raises(qp.FormatError, match="allow_plaintext"):
        create_client([plain_url])
    client = create_client([plain_url], allow_plaintext=True)
    assert client.read_account(devnet.create_address()).balance == 0


def test_plain_indexer_gets_no_credential(devnet, key, plain_url, proxy):
    with pytest.raises(qp.GatewayError, match="allow_plaintext"):
        qp.Client(devnet.build_network(indexers=[plain_url])).fetch_certificate(key, 0)
    assert proxy.request_headers == []
