"""The product's wallets as separate processes, which are killed at random during payments."""

import asyncio
import contextlib
import itertools
import json
import shutil
import subprocess
import sys
from abc import ABC, abstractmethod
from collections.abc import Sequence
from pathlib import Path
from time import monotonic
from typing import NamedTuple

from .client import Client
from .cluster import TIMEOUT_S, wait_until
from .encoding import format_amount
from .protocol import Output, decode_receipts, format_address
from .record import WalletCall
from .senders import Senders

DRIVER_DIRECTORY = Path(__file__).parent.parent / "drivers"
# A certificate file includes key changes, each with a quorum of approvals.
MAX_REPLY_BYTES = 1 << 20
SDK_COMMANDS = {
    "python": [sys.executable, str(DRIVER_DIRECTORY / "python_wallet.py")],
    "typescript": ["node", str(DRIVER_DIRECTORY / "typescript-wallet.mjs")],
}


class Reply(NamedTuple):
    outcome: str
    certificate_files: Sequence[bytes] = ()
    message: str = ""


class Wallet(ABC):
    max_output_count = 1

    def __init__(self, client: Client, name: str, address: bytes, directory: Path) -> None:
        self.client = client
        self.name = name
        self.address = address
        self.directory = directory
        self.process: asyncio.subprocess.Process | None = None
        self.forgotten_keys: set[str] = set()
        """Paid keys that the store has lost in a rollback."""

    @abstractmethod
    async def send_request(self, key: str, outputs: Sequence[Output]) -> None:
        """Asks `self.process`, which it starts if necessary, to pay."""

    @abstractmethod
    async def receive_reply(self, key: str) -> Reply: ...

    async def kill_process(self) -> None:
        if self.process:
            with contextlib.suppress(ProcessLookupError):
                self.process.kill()
            await self.process.wait()
            self.process = None

    async def call_pay(
        self, key: str, outputs: Sequence[Output], expected: str, kill_after_s: float = TIMEOUT_S
    ) -> str:
        start = monotonic()
        await self.send_request(key, outputs)
        try:
            async with asyncio.timeout(kill_after_s):
                outcome, files, message = await self.receive_reply(key)
        except TimeoutError:
            await self.kill_process()
            outcome, files, message = Reply("killed" if kill_after_s < TIMEOUT_S else "timeout")
        network = self.client.network
        receipts = tuple(receipt for file in files for receipt in decode_receipts(network, file))
        request = self.name, self.address, key, tuple(outputs), expected
        call = WalletCall(*request, start, monotonic(), outcome, receipts, message)
        self.client.record.wallet_calls.append(call)
        return outcome

    async def pay_order(self, order_number: int, key: str, outputs: Sequence[Output]) -> str:
        return await self.call_pay(key, outputs, "final")

    async def make_payments(self, senders: Senders, new_payee: bytes) -> None:
        """Pays orders with unique memos, and adds kills, repeats, key reuse and overdrafts."""
        random = senders.random
        for order_number in itertools.count():
            if senders.stop.is_set():
                return
            key = f"{self.name}-{order_number}"
            outputs = [
                senders.draw_output()._replace(memo=f"{key} row {row}".encode())
                for row in range(random.randint(1, self.max_output_count))
            ]
            if order_number == 0:
                outputs[0] = outputs[0]._replace(recipient=new_payee)
            if order_number % 5 == 1:
                overdraft = outputs[0]._replace(amount=self.client.network.supply + 1)
                await self.call_pay(key, [overdraft], "insufficient_funds")
            if order_number % 3 == 2:
                await self.call_pay(key, outputs, "final", 0.1 * random.random() ** 2)
            if await self.pay_order(order_number, key, outputs) != "final":
                return
            if order_number % 4 == 0:
                await self.call_pay(key, outputs, "final")
                if self.max_output_count == 1:
                    changed = outputs[0]._replace(amount=outputs[0].amount + 1)
                    await self.call_pay(key, [changed], "key_conflict")
            await asyncio.sleep(random.uniform(0, 0.5))


class CommandWallet(Wallet):
    """`quorumpay wallet pay`, through a gateway."""

    def build_arguments(self, key: str, outputs: Sequence[Output], path: Path) -> list[str]:
        """Returns a wallet subcommand that writes its certificates into the directory `path`."""
        ((recipient, amount, memo),) = outputs
        return [
            "pay",
            f"--to={format_address(self.client.network, recipient)}",
            f"--amount={format_amount(amount)}",
            f"--memo={memo.decode()}",
            f"--idempotency-key={key}",
            f"--certificate={path / 'payment.certificate'}",
        ]

    async def pay_order(self, order_number: int, key: str, outputs: Sequence[Output]) -> str:
        """Sometimes goes back to a copy from before the payment, which must refuse to sign."""
        # `make_payments` neither kills nor repeats these orders: the copy would lack their keys.
        if order_number % 12 != 3:
            return await self.call_pay(key, outputs, "final")
        copy = self.directory.with_suffix(".copy")
        shutil.copytree(self.directory, copy)
        outcome = await self.call_pay(key, outputs, "final")
        shutil.rmtree(self.directory)
        copy.rename(self.directory)
        self.forgotten_keys.add(key)
        refused = outputs[0]._replace(memo=f"{key} from a copy".encode())
        await self.call_pay(f"{key}-copy", [refused], "needs_restore")
        if await self.restore_store():
            self.client.record.complete_first_restore_count += 1
        elif not await wait_until(self.restore_store):
            raise RuntimeError(f"the restores of wallet {self.name} leave a transfer missing")
        return outcome

    async def restore_store(self) -> bool:
        """Returns whether no transfer is missing. A restore during an outage can need a repeat."""
        arguments = "wallet", "restore", "--yes", *self.list_options()
        return not (await self.client.cluster.run_command(*arguments))["missing_transfer_count"]

    def list_options(self) -> list[str]:
        network_file = self.client.cluster.network_file
        return [f"--wallet={self.directory}", f"--network={network_file}", f"--timeout={TIMEOUT_S}"]

    def get_output_directory(self, key: str) -> Path:
        return self.directory.with_name(f"{self.name}-output") / key

    async def send_request(self, key: str, outputs: Sequence[Output]) -> None:
        output_directory = self.get_output_directory(key)
        output_directory.mkdir(parents=True, exist_ok=True)
        for path in output_directory.glob("*.certificate"):
            path.unlink()
        self.process = await self.client.cluster.start_command(
            "wallet",
            *self.build_arguments(key, outputs, output_directory),
            *self.list_options(),
        )

    async def receive_reply(self, key: str) -> Reply:
        assert self.process is not None
        output, _ = await self.process.communicate()
        if not output:
            return Reply("crashed", message=f"exit code {self.process.returncode}")
        if error := json.loads(output).get("error"):
            outcome = error["kind"].replace("idempotency_conflict", "key_conflict")
            return Reply(outcome, message=error["message"])
        paths = self.get_output_directory(key).glob("*.certificate")
        return Reply("final", [path.read_bytes() for path in paths])


class DirectWallet(CommandWallet):
    """`quorumpay wallet pay --direct`."""

    def build_arguments(self, key: str, outputs: Sequence[Output], path: Path) -> list[str]:
        return [*super().build_arguments(key, outputs, path), "--direct"]


class PayrollWallet(CommandWallet):
    """`quorumpay wallet payroll`, with the key as the run id."""

    max_output_count = 20

    def build_arguments(self, key: str, outputs: Sequence[Output], path: Path) -> list[str]:
        rows = [
            f"{format_address(self.client.network, payee)},{format_amount(amount)},{memo.decode()}"
            for payee, amount, memo in outputs
        ]
        file = path / "payroll.csv"
        total = format_amount(sum(amount for _, amount, _ in outputs))
        file.write_text("\n".join(["address,amount,memo", *rows, f"Total,{total}"]))
        return ["payroll", str(file), "--yes", f"--run-id={key}", f"--certificates={path}"]


class SdkWallet(Wallet):
    """A program of `drivers/`, which answers each JSON line of a payment with one of a result."""

    def __init__(self, client: Client, name: str, address: bytes, seed: bytes) -> None:
        super().__init__(client, name, address, client.cluster.directory / "wallets" / name)
        self.origin = "imported" if self.directory.exists() else "generated"
        self.directory.mkdir(exist_ok=True)
        (self.directory / "seed").write_bytes(seed)
        self.command = self.running_command = SDK_COMMANDS[name]

    async def send_request(self, key: str, outputs: Sequence[Output]) -> None:
        """Replaces the process first if `self.command` has changed."""
        if self.command != self.running_command:
            await self.kill_process()
        if self.process is None:
            self.running_command = self.command
            arguments = str(self.client.cluster.network_file), str(self.directory), self.origin
            self.process = await asyncio.create_subprocess_exec(
                *self.command,
                *arguments,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                limit=MAX_REPLY_BYTES,
            )
            self.origin = "imported"
        ((recipient, amount, memo),) = outputs
        address = format_address(self.client.network, recipient)
        request = {"key": key, "to": address, "amount": str(amount), "memo": memo.decode()}
        assert self.process.stdin is not None
        self.process.stdin.write(json.dumps(request).encode() + b"\n")

    async def receive_reply(self, key: str) -> Reply:
        assert self.process is not None
        assert self.process.stdout is not None
        if not (line := await self.process.stdout.readline()):
            return Reply("crashed", message=f"exit code {await self.process.wait()}")
        reply = json.loads(line)
        if "code" in reply:
            return Reply(reply["code"], message=reply["message"])
        return Reply("final", [bytes.fromhex(reply["certificate"])])
