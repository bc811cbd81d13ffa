"""A local network of the checker's own child processes, started by the documented commands."""

import asyncio
import base64
import contextlib
import json
import random
import re
import shutil
import signal
import socket
import subprocess
import tomllib
from collections.abc import Awaitable, Callable, Container
from pathlib import Path
from time import monotonic
from typing import Any

from .record import Socket

# The timeout of every wait for a condition that must become true.
TIMEOUT_S = 60
# Below Linux's ephemeral range, so that no outgoing connection takes a stopped process's port.
PORTS = range(10_000, 32_000)
# Far below the default, so that restarts and backups also involve snapshots.
SNAPSHOT_INTERVAL_BYTES = 200_000
CHECKPOINT_INTERVAL_S = 2
# About a second of a run's records.
ARCHIVE_LIMIT_BYTES = 65_536
# Records after the newest snapshot stay. Their index entries take less space than they do.
MAX_RECORD_BYTES = ARCHIVE_LIMIT_BYTES + 2 * SNAPSHOT_INTERVAL_BYTES
PRUNING_SETTINGS = f"""checkpoint_interval_s = {CHECKPOINT_INTERVAL_S}
archive_limit_bytes = {ARCHIVE_LIMIT_BYTES}
"""
EXPORTER_CONFIG = """network = "../network.toml"
key = "exporter.key"
validator = {validator}
segment_interval_s = 1
checkpoint_interval_s = 1

[store]
location = "store"
"""
SERVICE_CONFIG = """network = "../network.toml"
seed_file = "../wallet-service/seed.toml"
token_file = "../wallet-service/token"
{store}

[http]
listen = "{address}"
"""
WEBHOOKS_CONFIG = """network = "../network.toml"
data_directory = "data"
addresses = ["{address}"]

[[endpoints]]
name = "checker"
url = "{url}"
secret_file = "secret"
"""
TCP_LISTEN_STATE = "0A"
LOOPBACK_ADDRESS = re.compile(r"127\.0\.0\.1:\d+")


async def wait_until(condition: Callable[[], Awaitable[object]]) -> bool:
    """Returns False if `condition` is still false after `TIMEOUT_S`."""
    deadline = monotonic() + TIMEOUT_S
    while not await condition():
        if monotonic() > deadline:
            return False
        await asyncio.sleep(0.05)
    return True


def reserve_port(port: int) -> bool:
    """Returns whether `port` is free, and then keeps other runs from it until this one exits.

    A port is unbound before its process starts and during faults, so binding it is not enough.
    """
    with socket.socket() as probe, socket.socket(socket.AF_UNIX) as reservation:
        try:
            reservation.bind(f"\0quorumpay-checker-{port}")
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
        reservation.detach()
    return True


def reserve_address() -> str:
    # Not drawn from the seed: two runs with one seed may share a machine.
    return f"127.0.0.1:{next(filter(reserve_port, random.sample(PORTS, len(PORTS))))}"


def create_network(binary: Path, directory: Path, validator_count: int) -> None:
    """Lets `quorumpay devnet` create the keys and configuration files, and stops it again."""
    command = [str(binary), "devnet", "--json", "--directory", str(directory)]
    command += ["--validators", str(validator_count)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as devnet:
        try:
            assert devnet.stdout is not None
            description = json.loads(devnet.stdout.readline())
        finally:
            devnet.send_signal(signal.SIGINT)
    if "error" in description:
        raise RuntimeError(f"quorumpay devnet failed: {description['error']['message']}")
    for path in directory.glob("validator-*/config.toml"):
        path.write_text(f"snapshot_interval_bytes = {SNAPSHOT_INTERVAL_BYTES}\n{path.read_text()}")


class Cluster:
    def __init__(self, binary: Path, directory: Path) -> None:
        """Gives the stopped network in `directory` new ports."""
        self.binary = binary
        self.directory = directory
        self.network_file = directory / "network.toml"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.unexpected_exits: list[str] = []
        self.exporter_names: list[str] = []
        self.service_names: list[str] = []
        self.names = sorted(path.parent.name for path in directory.glob("*/config.toml"))
        self.rewrite_configuration()
        # Only this copy gets the key changes.
        shutil.copy(self.network_file, directory / "current.toml")
        file = tomllib.loads(self.network_file.read_text())
        self.validator_endpoints: list[str] = [entry["endpoint"] for entry in file["validators"]]
        self.gateway_urls: list[str] = [entry["http_url"] for entry in file["gateways"]]
        self.gateway_streams: list[tuple[str, bytes]] = [
            (entry["endpoint"], bytes.fromhex(entry["public_key"])) for entry in file["gateways"]
        ]

    def rewrite_configuration(self) -> None:
        texts = {path: path.read_text() for path in map(self.get_config_path, self.names)}
        texts[self.network_file] = self.network_file.read_text()
        addresses = set(LOOPBACK_ADDRESS.findall("\n".join(texts.values())))
        replacements = {address: reserve_address() for address in addresses}
        for path, text in texts.items():
            path.write_text(LOOPBACK_ADDRESS.sub(lambda match: replacements[match[0]], text))

    async def enable_pruning(self, byzantine_validators: Container[int]) -> None:
        """Also gives each honest validator an exporter, from which the indexers backfill."""
        for index in range(len(self.validator_endpoints)):
            path, settings = self.get_config_path(f"validator-{index}"), PRUNING_SETTINGS
            if index not in byzantine_validators:
                settings += f'history_keys = ["{await self.add_exporter(index)}"]\n'
            path.write_text(settings + path.read_text())

    async def add_exporter(self, validator: int) -> str:
        """Configures an exporter, and returns its public key."""
        name = f"exporter-{validator}"
        self.names.append(name)
        self.exporter_names.append(name)
        (self.directory / name / "store").mkdir(parents=True)
        self.get_config_path(name).write_text(EXPORTER_CONFIG.format(validator=validator))
        with self.get_config_path("indexer-0").open("a") as file:
            file.write(f'\n[[exports]]\nlocation = "../{name}/store"\n')
        await self.initialize_store(name)
        key_path = self.directory / name / "exporter.key"
        return str(
            (await self.run_command("delegation", "keygen", "--key", key_path))["public_key"]
        )

    def measure_records(self, validator: int) -> int:
        """Returns the size of a validator's record archive in bytes."""
        size = 0
        for path in self.directory.glob(f"validator-{validator}/data/archive.records.*"):
            with contextlib.suppress(FileNotFoundError):
                size += path.stat().st_size
        return size

    def get_binary(self, name: str) -> Path:
        return self.binary

    def get_config_path(self, name: str) -> Path:
        return self.directory / name / "config.toml"

    def get_http_url(self, name: str) -> str:
        return f"http://{tomllib.loads(self.get_config_path(name).read_text())['http']['listen']}"

    async def initialize_store(self, name: str) -> None:
        """Creates the store of an exporter or indexer."""
        role = name.partition("-")[0]
        await self.run_command(role, "init", "--config", self.get_config_path(name))

    def add_process(self, name: str, config: str) -> None:
        self.names.append(name)
        (self.directory / name).mkdir()
        self.get_config_path(name).write_text(config)

    async def add_wallet_service(self, postgres_url: str | None) -> None:
        """Starts one instance with the embedded store, or two on an empty database."""
        store = f'postgres.url = "{postgres_url}"' if postgres_url else 'data_directory = "data"'
        self.service_names = [f"service-{index}" for index in range(2 if postgres_url else 1)]
        for name in self.service_names:
            self.add_process(name, SERVICE_CONFIG.format(store=store, address=reserve_address()))
        await self.run_command("wallet-service", "init", "--config", self.get_config_path(name))
        for name in self.service_names:
            self.start_process(name)

    def add_webhooks(self, address: str, url: str, secret: bytes) -> None:
        self.add_process("webhooks-0", WEBHOOKS_CONFIG.format(address=address, url=url))
        path = self.directory / "webhooks-0/secret"
        path.write_bytes(b"whsec_" + base64.b64encode(secret))
        self.start_process("webhooks-0")

    async def add_indexer(self, name: str, source: int | None = None) -> None:
        """Starts an empty indexer that follows every validator, or only `source`."""
        ignored = shutil.ignore_patterns("data", "output.log")
        shutil.copytree(self.directory / "indexer-0", self.directory / name, ignore=ignored)
        path = self.get_config_path(name)
        text = LOOPBACK_ADDRESS.sub(lambda _: reserve_address(), path.read_text())
        path.write_text(text if source is None else f"sources = [{source}]\n{text}")
        self.names.append(name)
        await self.initialize_store(name)
        self.start_process(name)

    def start_misconfigured(self, name: str, directory_key: str) -> None:
        """Starts a validator whose setting `directory_key` names a path that does not exist."""
        text = re.sub(f"(?m)^{directory_key} = .*", "", self.get_config_path(name).read_text())
        path = self.directory / name / "misconfigured.toml"
        path.write_text(f'{directory_key} = "misspelled"\n{text}')
        self.start_process(name, config_path=path)

    def list_modification_times(self, name: str) -> set[tuple[str, int]]:
        """Returns each stored path of a process with its modification time in nanoseconds."""
        paths = (self.directory / name).rglob("*")
        stored = (path for path in paths if path.suffix not in (".toml", ".log"))
        return {(str(path), path.stat().st_mtime_ns) for path in stored}

    def start_process(
        self, name: str, behavior: str | None = None, config_path: Path | None = None
    ) -> None:
        """Starts a process, or with `behavior` a validator that lies."""
        role = name.partition("-")[0].replace("service", "wallet-service")
        arguments = [role, "run"] if role in ("validator", "exporter") else [role]
        if behavior:
            arguments = ["byzantine", "--behavior", behavior]
        config_path = config_path or self.get_config_path(name)
        command = [str(self.get_binary(name)), *arguments, "--config", str(config_path)]
        with (self.directory / name / "output.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def stop_process(self, name: str) -> None:
        process = self.processes.pop(name)
        if process.poll() is not None:
            self.unexpected_exits.append(f"{name} exited by itself with {process.returncode}")
        process.kill()
        process.wait()

    async def terminate_process(self, name: str) -> None:
        process = self.processes[name]
        process.terminate()
        exit_code = await asyncio.to_thread(process.wait, TIMEOUT_S)
        del self.processes[name]
        if exit_code != 0:
            self.unexpected_exits.append(f"{name} exited with {exit_code} after SIGTERM")

    def stop_all_processes(self) -> None:
        for name in list(self.processes):
            self.stop_process(name)

    def list_sockets(self, name: str) -> list[Socket]:
        directory = Path("/proc", str(self.processes[name].pid))
        open_files = set()
        for descriptor in (directory / "fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                open_files.add(str(descriptor.readlink()))
        if not open_files:
            return []
        rows = [line.split() for line in (directory / "net/tcp").read_text().splitlines()[1:]]
        return [
            Socket(name, int(row[1].partition(":")[2], 16), row[3] == TCP_LISTEN_STATE)
            for row in rows
            if f"socket:[{row[9]}]" in open_files
        ]

    async def start_command(self, *arguments: str | Path) -> asyncio.subprocess.Process:
        return await asyncio.create_subprocess_exec(
            self.binary, "--json", *arguments, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )

    async def run_command(self, *arguments: str | Path) -> dict[str, Any]:
        """Returns the JSON result of a command, and raises an exception for a JSON error."""
        output, _ = await (await self.start_command(*arguments)).communicate()
        result: dict[str, Any] = json.loads(output)
        if "error" in result:
            raise RuntimeError(f"quorumpay {arguments} failed: {result['error']}")
        return result
