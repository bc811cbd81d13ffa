"""Gateway and indexer URLs with secrets, without TLS, or behind a provider's proxy."""

import base64
import logging
import time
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


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_loopback_bypasses_the_proxy_of_the_environment(monkeypatch, devnet, key, proxy, host):
    proxy.intercept = lambda *_: None
    monkeypatch.setenv("http_proxy", proxy.url)
    monkeypatch.setenv("no_proxy", "")
    url = devnet.network.gateway_urls[0].replace("127.0.0.1", host)
    qp.Client(devnet.network, [url]).query_slot(key, 0)
    assert proxy.request_headers == []


def test_other_host_uses_the_proxy_of_the_environment(monkeypatch, devnet, key, plain_url, proxy):
    paths = []
    proxy.intercept = lambda path, _: paths.append(path)
    monkeypatch.setenv("http_proxy", proxy.url)
    monkeypatch.setenv("no_proxy", "")
    with pytest.raises(qp.GatewayError):
        qp.Client(devnet.build_network(allow_plaintext=True), [plain_url]).query_slot(key, 0)
    assert paths[0].startswith(plain_url)


@pytest.mark.parametrize("is_problem", [False, True])
def test_secret_that_a_server_quotes_is_redacted(caplog, devnet, key, proxy, is_problem):
    caplog.set_level(logging.DEBUG)
    url = f"{proxy.url}/{SECRET}?api_key={SECRET}"
    proxy.status, proxy.response_headers = 307, {"location": url}
    proxy.intercept = lambda path, _: {"code": "moved", "detail": path} if is_problem else path
    with pytest.raises(qp.GatewayError, match="/v1/accounts") as info:
        qp.Client(devnet.network, [url]).query_slot(key, 0)
    assert SECRET not in str(info.value)
    assert SECRET not in caplog.text
    assert len(proxy.request_headers) == 1


def test_url_in_place_of_a_list_is_not_quoted(devnet, proxy):
    for build_network in (devnet.build_network, devnet.build_network_from_bytes):
        with pytest.raises(qp.FormatError, match="list of URLs") as info:
            build_network(indexers=add_secrets(proxy.url))
        assert SECRET not in str(info.value)


def refuse_requests(proxy, status: int, count: int, **headers: str) -> list[float]:
    """Answers `count` requests as a provider's proxy does. Returns the times of all requests."""
    times = []

    def intercept(_, forward):
        times.append(time.monotonic())
        is_refused = len(times) <= count
        proxy.status, proxy.protocol_version = (status, None) if is_refused else (None, "3")
        proxy.response_headers = headers if is_refused else {}
        return b"<html>refused</html>" if is_refused else forward()

    proxy.intercept = intercept
    return times


def test_call_waits_for_retry_after_and_for_a_restart(devnet, proxy):
    client = qp.Client(devnet.network, [proxy.url], timeout_s=TIMEOUT_S)
    times = refuse_requests(proxy, 429, 1, **{"retry-after": "2"})
    assert client.read_account(devnet.create_address()).balance == 0
    assert times[1] - times[0] > 1.9
    times = refuse_requests(proxy, 502, 2)
    assert client.read_account(devnet.create_address()).balance == 0
    assert len(times) == 3


def test_long_rate_limit_gets_no_further_request(devnet, key, proxy, urls):
    times = refuse_requests(proxy, 429, 9, **{"retry-after": "60"})
    client = qp.Client(devnet.network, [proxy.url])
    for _ in range(3):
        with pytest.raises(qp.GatewayError, match=r"^rate_limited: .* for 60s"):
            client.query_slot(key, 0)
    assert len(times) == 1
    qp.Client(devnet.network, urls).query_slot(key, 0)


def test_refused_password_is_named(devnet, key, proxy):
    times = refuse_requests(proxy, 401, 9)
    with pytest.raises(qp.GatewayError, match=r"^unauthorized: .* check the credentials") as info:
        qp.Client(devnet.network, [add_secrets(proxy.url)]).query_slot(key, 0)
    assert SECRET not in str(info.value)
    assert len(times) == 1
