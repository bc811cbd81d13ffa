"""Two devices, each near half of the validators, pay at once while processes are killed.

It needs both SDKs, so `sdk/test.sh` passes this file to pytest after it has built them.
"""

import asyncio
import json
import os
import random
import signal
import sys
import tomllib
from abc import ABC, abstractmethod
from asyncio.subprocess import PIPE, Process
from base64 import b64encode
from contextlib import AsyncExitStack, closing, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import pytest
from conftest import BALANCE
from restartable_devnet import RestartableDevnet, start_devnet

import quorumpay as qp

ROUND_COUNT = 200
OWNER_ROUND_COUNT = 12
# A store owns the slot after this many consecutive transfers.
CLAIM_PAYMENT_COUNT = 4
FAR_DELAY_S = 0.025
# Only a frozen account takes this long.
ROUND_TIMEOUT_S = 120
TYPESCRIPT_PAYER = Path(__file__).parents[2] / "typescript/build/test/device-payer.js"
PKCS8_PREFIX = bytes.fromhex("302e020100300506032b657004220420")


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(OSError), closing(writer):
        while chunk := await reader.read(1 << 16):
            await asyncio.sleep(FAR_DELAY_S)
            writer.write(chunk)
            await writer.drain()


async def forward_connection(
    endpoint: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    with suppress(OSError, asyncio.CancelledError), closing(writer):
        far_reader, far_writer = await asyncio.open_connection(*endpoint.split(":"))
        await asyncio.gather(copy_stream(reader, far_writer), copy_stream(far_reader, writer))


async def create_site(devnet: RestartableDevnet, number: int, stack: AsyncExitStack) -> str:
    """Returns a network file with delays to two validators, and makes gateway `number` use it."""
    text = Path(devnet.network_path).read_text()
    for validator in tomllib.loads(text)["validators"][2 * number :][:2]:
        forward = partial(forward_connection, validator["endpoint"])
        server = await asyncio.start_server(forward, "127.0.0.1")
        stack.callback(server.close)
        port = server.sockets[0].getsockname()[1]
        text = text.replace(f'"{validator["endpoint"]}"', f'"127.0.0.1:{port}"')
    path = devnet.directory / f"network-{number}.toml"
    path.write_text(text)
    devnet.edit_config(f"gateway-{number}", devnet.network_path, str(path))
    await asyncio.to_thread(devnet.restart_process, f"gateway-{number}", "gateway")
    return str(path)


@dataclass
class Device(ABC):
    devnet: RestartableDevnet
    number: int
    network_path: str
    key: qp.SigningKey
    recipient: str
    # If it is set, the store has default options, and so can own a slot.
    origin: str | None
    process: Process | None = None

    @abstractmethod
    async def open_wallet(self) -> None: ...

    @abstractmethod
    async def try_payment(self, name: str) -> int | None:
        """Returns the sequence of the payment's receipt, or `None` if the process ends first."""

    async def make_payment(self, name: str) -> int:
        while (sequence := await self.try_payment(name)) is None:
            assert self.process
            assert await self.process.wait() == -signal.SIGKILL
        return sequence

    def get_store_path(self) -> str:
        return str(self.devnet.directory / f"device-{self.number}")

    def kill_process(self) -> None:
        # `Process.kill` may reap the child, and lose its exit code.
        if self.process and self.process.returncode is None:
            with suppress(ProcessLookupError):
                os.kill(self.process.pid, signal.SIGKILL)

    async def stop_process(self) -> None:
        self.kill_process()
        if self.process:
            await self.process.wait()


class CliDevice(Device):
    async def run_command(self, *arguments: str) -> bytes | None:
        command = [self.devnet.binary, "wallet", *arguments, "--json", "--direct"]
        command += ["--wallet", self.get_store_path(), "--network", self.network_path]
        command += ["--timeout", str(ROUND_TIMEOUT_S)]
        self.process = await asyncio.create_subprocess_exec(*command, stdout=PIPE)
        output, _ = await self.process.communicate()
        assert self.process.returncode in (0, -signal.SIGKILL), output
        return None if self.process.returncode else output

    async def open_wallet(self) -> None:
        path, text = self.devnet.directory / "key.pem", b64encode(PKCS8_PREFIX + self.key.seed)
        path.write_bytes(b"-----BEGIN PRIVATE KEY-----\n%b\n-----END PRIVATE KEY-----\n" % text)
        path.chmod(0o600)
        await self.run_command("restore", f"--key-file={path}", f"--device={self.number}", "--yes")

    async def try_payment(self, name: str) -> int | None:
        options = [f"--to={self.recipient}", f"--memo={name}", f"--idempotency-key={name}"]
        output = await self.run_command("pay", "--amount=0.000001", *options)
        return int(json.loads(output)["sequence"]) if output else None


class PythonDevice(Device):
    COMMAND = (sys.executable, str(Path(__file__).with_name("device_payer.py")))

    async def open_wallet(self) -> None:
        url = self.devnet.network.gateway_urls[self.number]
        command = [*self.COMMAND, self.network_path, url, self.key.seed.hex()]
        command += [self.get_store_path(), self.origin or str(self.number), self.recipient]
        self.process = await asyncio.create_subprocess_exec(*command, stdin=PIPE, stdout=PIPE)
        await self.process.stdout.readline()

    async def try_payment(self, name: str) -> int | None:
        if self.process.returncode is not None:
            await self.open_wallet()
        self.process.stdin.write(f"{name}\n".encode())
        line = await self.process.stdout.readline()
        return int(line) if line else None


class TypeScriptDevice(PythonDevice):
    COMMAND = ("node", str(TYPESCRIPT_PAYER))


async def open_devices(
    devnet: RestartableDevnet,
    device_class: type[Device],
    origins: list[str | None],
    stack: AsyncExitStack,
) -> list[Device]:
    key, recipient, devices = devnet.create_funded_key(BALANCE), devnet.create_address(), []
    for number, origin in enumerate(origins):
        network_path = await create_site(devnet, number, stack)
        devices.append(device_class(devnet, number, network_path, key, recipient, origin))
        stack.push_async_callback(devices[-1].stop_process)
        await asyncio.wait_for(devices[-1].open_wallet(), ROUND_TIMEOUT_S)
    # Without this validator's vote, any two transfers that both get a lock freeze the account.
    arguments = ["byzantine", "--behavior", "refuse_everything"]
    await asyncio.to_thread(devnet.restart_process, "validator-3", *arguments)
    return devices


async def pay_at_once(devices: list[Device], index: int, generator: random.Random) -> list[int]:
    """Makes one payment on each device beside a fault, and returns their sequences."""

    async def inject_fault() -> None:
        await asyncio.sleep(generator.uniform(0, 0.4))
        if index % 20 == 10:
            name = f"validator-{generator.randrange(3)}"
            await asyncio.to_thread(devices[0].devnet.restart_process, name, "validator", "run")
        elif index % 4 == 1:
            generator.choice(devices).kill_process()

    async with asyncio.timeout(ROUND_TIMEOUT_S):
        payments = [device.make_payment(f"order-{index}-{device.number}") for device in devices]
        return (await asyncio.gather(*payments, inject_fault()))[:2]


async def wait_for_accounts(device: Device, sequences: list[int]) -> None:
    count, sender = len(sequences), device.devnet.network.format_address(device.key.public_key)
    for address, expected in [
        (device.recipient, qp.Account(count, 0, count)),
        (sender, qp.Account(BALANCE - count, max(sequences) + 1, 1)),
    ]:
        await asyncio.to_thread(device.devnet.wait_for_account, address, expected)


async def run_rounds(devnet: RestartableDevnet, device_class: type[Device]) -> None:
    generator, sequences = random.Random(0), []
    # Stores of an imported key fence slot 0, which its generator may own.
    first_sequence = int(device_class is CliDevice)
    async with AsyncExitStack() as stack:
        devices = await open_devices(devnet, device_class, [None, None], stack)
        for index in range(ROUND_COUNT):
            sequences += await pay_at_once(devices, index, generator)
            assert sorted(sequences) == list(range(first_sequence, first_sequence + 2 * index + 2))
        await wait_for_accounts(devices[0], sequences)


async def run_owner_rounds(devnet: RestartableDevnet, device_class: type[Device]) -> None:
    """In each round, one store owns the slot, and the other must fence it."""
    generator, sequences = random.Random(0), []
    async with AsyncExitStack() as stack:
        devices = await open_devices(devnet, device_class, ["generated", "imported"], stack)
        for index in range(OWNER_ROUND_COUNT):
            sequences += await pay_at_once(devices, index, generator)
            async with asyncio.timeout(ROUND_TIMEOUT_S):
                for number in range(CLAIM_PAYMENT_COUNT):
                    sequences.append(await devices[index % 2].make_payment(f"{index}-{number}"))
        assert len(set(sequences)) == len(sequences)
        # The cancellations of the fences have the other sequences.
        assert max(sequences) >= len(sequences)
        await wait_for_accounts(devices[0], sequences)


@pytest.mark.parametrize("device_class", [CliDevice, PythonDevice, TypeScriptDevice])
def test_devices_make_each_payment_once_despite_faults(
    tmp_path: Path, device_class: type[Device]
) -> None:
    with start_devnet(tmp_path) as devnet:
        asyncio.run(run_rounds(devnet, device_class))


@pytest.mark.parametrize("device_class", [PythonDevice, TypeScriptDevice])
def test_owner_and_joiner_make_each_payment_once_despite_faults(
    tmp_path: Path, device_class: type[Device]
) -> None:
    with start_devnet(tmp_path) as devnet:
        asyncio.run(run_owner_rounds(devnet, device_class))
