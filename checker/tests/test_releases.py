"""The stores that the programs of an earlier release have written open whole.

A fixture is the directory of a killed network with an exporter and three wallets. Never regenerate
one. To add a release, run `python tests/test_releases.py BINARY SDK_PACKAGES FIXTURE`.
"""

import asyncio
import contextlib
import json
import os
import sys
import tarfile
import tempfile
import tomllib
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp
import pytest
from nacl.signing import SigningKey

from promise_checker.client import Client
from promise_checker.cluster import Cluster, create_network, wait_until
from promise_checker.key_changes import DELEGATION_FILES
from promise_checker.protocol import Network, Output, parse_address
from promise_checker.readers import IndexerReader
from promise_checker.record import Record
from promise_checker.senders import get_address
from promise_checker.upgrade import UpgradingCluster, install_packages
from promise_checker.wallets import SDK_COMMANDS, CommandWallet, SdkWallet, Wallet

FIXTURE_DIRECTORY = Path(__file__).with_name("fixtures")
MERCHANT = get_address(SigningKey(bytes(32)))
# Each wallet has paid these. It was killed during "unfinished", while no quorum was running.
FINAL_KEYS = ("first", "second")
ALL_KEYS = (*FINAL_KEYS, "unfinished", "new")


@contextlib.asynccontextmanager
async def run_network(cluster: Cluster) -> AsyncIterator[tuple[Client, list[Wallet]]]:
    """Yields a client and the wallets, of which the first is the treasury's."""
    network, directory = Network.load(cluster.network_file), cluster.directory / "wallets/treasury"
    options = f"--wallet={directory}", f"--network={cluster.network_file}"
    address = (await cluster.run_command("wallet", "address", *options))["address"]
    record = Record(network, parse_address(network, address), MERCHANT, frozenset())
    async with aiohttp.ClientSession() as session, contextlib.AsyncExitStack() as resources:
        client = Client(cluster, record, session)
        wallets: list[Wallet] = [CommandWallet(client, "command", record.treasury, directory)]
        for name in SDK_COMMANDS:
            key = SigningKey(name.encode().ljust(32))
            wallets.append(SdkWallet(client, name, get_address(key), bytes(key)))
        resources.callback(cluster.stop_all_processes)
        for wallet in wallets:
            resources.push_async_callback(wallet.kill_process)
        for name in cluster.names:
            cluster.start_process(name)
        yield client, wallets


def build_output(wallet: Wallet, key: str) -> Output:
    return Output(MERCHANT, 1, f"{wallet.name} {key}".encode())


async def pay_merchant(wallet: Wallet, key: str) -> str:
    """Returns the transfer id."""
    outcome = await wallet.call_pay(key, [build_output(wallet, key)], "final")
    call = wallet.client.record.wallet_calls[-1]
    assert outcome == "final", call
    return call.receipts[0].transfer_id.hex()


async def wait_for_history(client: Client, indexer: IndexerReader, credit_count: int) -> None:
    """Waits until `indexer` has the merchant's credits, and the export has every transfer."""
    cluster, record = client.cluster, client.record

    async def is_complete() -> bool:
        if await indexer.advance_feed() < credit_count:
            return False
        feed = await indexer.read_whole_feed()
        arguments = "exporter", "verify", "--config", cluster.get_config_path("exporter-0")
        # The treasury has also funded each SDK's wallet.
        transfer_count = len({payment.slot for payment in feed}) + len(SDK_COMMANDS)
        return bool((await cluster.run_command(*arguments))["transfer_count"] == transfer_count)

    assert await wait_until(is_complete)
    assert not any(page.is_cursor_refused for page in record.feed_pages)


async def write_fixture(binary: Path, packages: Path, fixture: Path, directory: Path) -> None:
    commands = install_packages(packages, directory / "sdks")
    create_network(binary, directory / "network", 4)
    # This release's `init` commands never run.
    cluster = UpgradingCluster(binary, Path(), directory / "network")
    await cluster.enable_pruning(byzantine_validators=(1, 2, 3))
    async with run_network(cluster) as (client, wallets):
        for wallet in wallets:
            if isinstance(wallet, SdkWallet):
                wallet.command = commands[wallet.name]
                await wallets[0].call_pay(wallet.name, [Output(wallet.address, 100_000)], "final")
                await asyncio.sleep(1)
        ids = {w.name: [await pay_merchant(w, key) for key in FINAL_KEYS] for w in wallets}
        indexer = IndexerReader(client, "indexer-0")
        await wait_for_history(client, indexer, len(wallets) * len(FINAL_KEYS))
        # Leaves time for an exported checkpoint.
        await asyncio.sleep(10)
        cluster.stop_process("validator-2")
        cluster.stop_process("validator-3")
        for wallet in wallets:
            await wallet.call_pay("unfinished", [build_output(wallet, "unfinished")], "final", 3)
    expected = {"directory": str(cluster.directory), "ids": ids, "cursor": indexer.feed_cursor}
    (cluster.directory / "expected.json").write_text(json.dumps(expected))
    with tarfile.open(fixture, "w:xz") as archive:
        archive.add(
            cluster.directory, ".", filter=lambda e: None if e.name.endswith("output.log") else e
        )


async def check_fixture(directory: Path) -> None:
    expected = json.loads((directory / "expected.json").read_text())
    for path in directory.glob("*/config.toml"):
        path.write_text(path.read_text().replace(expected["directory"], str(directory)))
    cluster = Cluster(Path(os.environ["QUORUMPAY_BINARY"]), directory)
    network_option = f"--network={cluster.network_file}"
    # The stored delegations expire.
    for path in (directory / name for name in DELEGATION_FILES):
        await cluster.run_command(
            *("delegation", "sign", network_option, f"--output={path}"),
            f"--validator-key={directory}/validator-0/key/key.toml",
            f"--public-key={tomllib.loads(path.read_text())['public_key']}",
        )
    for role in ("indexer", "exporter"):
        config = cluster.get_config_path(f"{role}-0")
        await cluster.run_command(role, "init", "--adopt", "--config", config)
    async with run_network(cluster) as (client, wallets):
        for wallet in wallets:
            ids = [await pay_merchant(wallet, key) for key in ALL_KEYS]
            assert ids[: len(FINAL_KEYS)] == expected["ids"][wallet.name]
        indexer = IndexerReader(client, "indexer-0")
        indexer.feed_cursor = expected["cursor"]
        await wait_for_history(client, indexer, len(wallets) * len(ALL_KEYS))
        later = [payment for page in client.record.feed_pages for payment in page.payments]
        for payments, keys in (
            (await indexer.read_whole_feed(), ALL_KEYS),
            (later, ALL_KEYS[len(FINAL_KEYS) :]),
        ):
            outputs = [build_output(wallet, key) for wallet in wallets for key in keys]
            assert sorted(payment.output for payment in payments) == sorted(outputs)
        audit = await cluster.run_command("audit", network_option, f"--key={directory}/auditor.key")
        assert audit["verdict"] == "passed"


@pytest.mark.skipif("QUORUMPAY_BINARY" not in os.environ, reason="QUORUMPAY_BINARY is not set")
@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
def test_every_store_of_a_release_opens_whole(release: str, tmp_path: Path) -> None:
    with tarfile.open(FIXTURE_DIRECTORY / f"{release}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    asyncio.run(check_fixture(tmp_path))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        binary, packages, fixture = (Path(argument).resolve() for argument in sys.argv[1:])
        asyncio.run(write_fixture(binary, packages, fixture, Path(name)))
