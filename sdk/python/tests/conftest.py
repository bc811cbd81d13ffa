"""A real devnet, from the binary in QUORUMPAY_BINARY, and a proxy that misbehaves on demand."""

import base64
import io
import json
import math
import os
import signal
import subprocess
import threading
import time
import tomllib
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import httpx
import pytest

import quorumpay as qp

TIMEOUT_S = 60
BALANCE = 1000


def wait_until(is_done):
    deadline = time.monotonic() + TIMEOUT_S
    while not is_done():
        assert time.monotonic() < deadline
        time.sleep(0.01)


class Devnet:
    def __init__(self, binary, description):
        self.network_path = description["network"]
        self.network = qp.Network.load(self.network_path)
        self._process_ids = {each["name"]: each["pid"] for each in description["processes"]}
        self.client = qp.Client(self.network)
        self._pay_command = [binary, "wallet", "pay", "--network", self.network_path]
        self._pay_command += ["--wallet", description["treasury"]]

    def signal_processes(self, name_prefixes, signal_number):
        for name, process_id in self._process_ids.items():
            if name.startswith(name_prefixes):
                os.kill(process_id, signal_number)
                # The other threads keep running until the main thread takes the signal.
                path = Path(f"/proc/{process_id}/stat")
                if signal_number == signal.SIGSTOP and path.exists():
                    wait_until(lambda path=path: ") T " in path.read_text())

    def build_network(self, **changes):
        return qp.Network(tomllib.loads(Path(self.network_path).read_text()) | changes)

    def build_network_from_bytes(self, **changes):
        lines = Path(self.network_path).read_text().splitlines()
        changed = [f"{name} = {json.dumps(value)}" for name, value in changes.items()]
        kept = [line for line in lines if line.partition(" = ")[0] not in changes]
        return qp.Network("\n".join(changed + kept).encode())

    def create_address(self):
        return self.network.format_address(qp.SigningKey.generate().public_key)

    def create_funded_key(self, units):
        key = qp.SigningKey.generate()
        address = self.network.format_address(key.public_key)
        arguments = ["--to", address, "--amount", qp.format_amount(units)]
        subprocess.run(self._pay_command + arguments, check=True, capture_output=True)
        self.wait_for_account(address, qp.Account(units, 0, 1))
        return key

    def wait_for_account(self, address, expected):
        wait_until(lambda: self.client.read_account(address) == expected)


class Proxy(ThreadingHTTPServer):
    """Forwards to a gateway. `intercept(path, forward)` returns a body, or `None` to close."""

    request_queue_size = 256

    def __init__(self, gateway_url):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.url, self.gateway_url = f"http://127.0.0.1:{self.server_port}", gateway_url
        self.intercept = lambda _, forward: forward()
        self.submissions = []
        # Replace the gateway's status and version header.
        self.status, self.protocol_version = None, "3"
        self.bytes_per_s = math.inf
        self.request_headers, self.response_headers = [], {}
        self.http = httpx.Client()

    def drop_submissions(self, *, is_forwarded):
        def intercept(path, forward):
            body = forward() if is_forwarded or path != "/v1/transfers" else None
            return None if path == "/v1/transfers" else body

        self.intercept = intercept

    def change_replies(self, path_part, change):
        self.intercept = lambda path, forward: change(forward()) if path_part in path else forward()


class ProxyHandler(BaseHTTPRequestHandler):
    def handle_request(self):
        content = self.rfile.read(int(self.headers.get("content-length", 0)))
        time.sleep(len(content) / self.server.bytes_per_s)
        self.server.request_headers.append(self.headers)
        status = 200

        def forward():
            nonlocal status
            url = self.server.gateway_url + self.path
            headers = {name: value for name, value in self.headers.items() if name != "Host"}
            response = self.server.http.request(self.command, url, content=content, headers=headers)
            status = 200 if response.is_success else response.status_code
            return response.json() if response.content else {}

        body = self.server.intercept(self.path, forward)
        if self.path == "/v1/transfers":
            self.server.submissions.append(content)
        if isinstance(body, dict) and status == 200:
            status = body.get("status", status)
        if body is not None:
            self.send_response_only(self.server.status or status)
            for header in (
                {"date": self.date_time_string()} | self.server.response_headers
            ).items():
                self.send_header(*header)
            if self.server.protocol_version:
                self.send_header("quorumpay-protocol", self.server.protocol_version)
            self.end_headers()
            stream = io.BytesIO(body if isinstance(body, bytes) else json.dumps(body).encode())
            while chunk := stream.read(256):
                self.wfile.write(chunk)
                time.sleep(len(chunk) / self.server.bytes_per_s)

    do_GET = do_POST = handle_request  # noqa: N815


def run_devnet(tmp_path_factory, opening_fee: str):
    binary = os.environ["QUORUMPAY_BINARY"]
    command = [binary, "devnet", "--json", "--directory", tmp_path_factory.mktemp("devnet")]
    command += ["--opening-fee", opening_fee]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            yield Devnet(binary, json.loads(process.stdout.readline()))
        finally:
            process.terminate()


@pytest.fixture(scope="session")
def devnet(tmp_path_factory):
    yield from run_devnet(tmp_path_factory, "0")


@pytest.fixture
def proxies(devnet, key):
    """Two proxies of the first gateway, in the order that the account of `key` prefers."""
    url = devnet.network.gateway_urls[0]
    with Proxy(url) as first, Proxy(url) as second:
        by_url = {server.url: server for server in (first, second)}
        for server in by_url.values():
            threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield [
            by_url[url]
            for url in qp.Client(devnet.network, list(by_url)).rank_gateways(key.public_key)
        ]
        for server in by_url.values():
            server.shutdown()


@pytest.fixture
def proxy(proxies):
    return proxies[0]


@pytest.fixture
def urls(proxies):
    return [server.url for server in proxies]


@pytest.fixture
def key(devnet):
    return devnet.create_funded_key(BALANCE)


@pytest.fixture
def payment(devnet):
    return qp.Payment(key="order", recipient=devnet.create_address(), amount=100)


@pytest.fixture
def open_wallet(devnet, key, tmp_path):
    def open_store(
        name="wallet", urls=None, store_class=qp.SqliteStore, client=None, signer=key, **options
    ):
        client = client or qp.Client(devnet.network, urls)
        return qp.Wallet(
            client, signer, store_class(tmp_path / name), **{"origin": "generated"} | options
        )

    return open_store


def inflate_proven_balance(body: dict[str, str]) -> dict[str, str]:
    """Adds 128 units to the balance of a proof: the account has 1,000, and a sequence below 128."""
    proof = base64.b64decode(body["proof"])
    assert b"\xe8\x07" in proof[:5]
    return {"proof": base64.b64encode(proof.replace(b"\xe8\x07", b"\xe8\x08", 1)).decode()}


def expect_error(code):
    return pytest.raises(qp.WalletError, match=f"^{code}:")


def sign_payment(devnet, key, payment, nonce: bytes | None = None):
    output = qp.Output(devnet.network.parse_address(payment.recipient), payment.amount)
    return qp.Transfer(key.public_key, 0, (output,), nonce=nonce).sign(devnet.network, key)
