"""Upgrades a network of release 0.5.0 under load by the runbook, and runs every check on it."""

import argparse
import asyncio
import itertools
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Coroutine
from functools import partial
from pathlib import Path
from time import monotonic
from typing import Any

from .client import Client
from .cluster import Cluster, create_network, wait_until
from .coverage import count_coverage
from .record import Fault, Round, WalletCall
from .report import report_run
from .scenario import Scenario, record_run
from .wallets import DRIVER_DIRECTORY, SDK_COMMANDS, SdkWallet, Wallet

# The senders of conflicts and of abandoned transfers get keys for this long.
DURATION_S = 90
STEP_INTERVAL_S = 1
# Each wallet completes this many calls in each phase.
PHASE_CALL_COUNT = 8
# These counts need an issuer, or a fault that an upgrade does not have.
UNUSED_COUNTS = (
    *("votes by later keys", "votes on frozen transfers", "frozen results"),
    *("unexported markers", "state syncs", "locks challenged after a state sync", "repaired files"),
)


def install_packages(package_directory: Path, directory: Path) -> dict[str, list[str]]:
    """Installs the SDK packages of `package_directory`, and returns their drivers' commands."""
    (wheel,), (tarball,) = (package_directory.glob(f"quorumpay-*.{end}") for end in ("whl", "tgz"))
    python = directory / "bin/python"
    npm_options = "--silent", "--ignore-scripts", "--no-audit", "--no-fund"
    run_program = partial(subprocess.run, check=True)
    run_program([sys.executable, "-m", "venv", directory])
    run_program([python, "-m", "pip", "install", "--quiet", "--disable-pip-version-check", wheel])
    run_program(["npm", "install", *npm_options, "--prefix", directory, tarball])
    driver = str(shutil.copy(DRIVER_DIRECTORY / "typescript-wallet.mjs", directory))
    return {"python": [str(python), *SDK_COMMANDS["python"][1:]], "typescript": ["node", driver]}


class UpgradingCluster(Cluster):
    """Runs the old executable, except for the processes in `upgraded_names`."""

    def __init__(self, old_binary: Path, new_binary: Path, directory: Path) -> None:
        super().__init__(old_binary, directory)
        self.new_binary = new_binary
        self.upgraded_names: set[str] = set()

    def get_binary(self, name: str) -> Path:
        return self.new_binary if name in self.upgraded_names else self.binary

    async def run_new_command(self, name: str, *arguments: str) -> None:
        """Runs a subcommand of the role of process `name` with its configuration."""
        command = [str(self.new_binary), name.partition("-")[0], *arguments]
        command.append(f"--config={self.get_config_path(name)}")
        await asyncio.to_thread(subprocess.run, command, check=True, stdout=subprocess.DEVNULL)


class UpgradeScenario(Scenario):
    def __init__(
        self, client: Client, seed: int, cluster: UpgradingCluster, commands: dict[str, list[str]]
    ) -> None:
        super().__init__(client, seed, DURATION_S)
        self.upgrading_cluster = cluster
        self.old_sdk_commands = commands
        self.old_calls: list[WalletCall] = []

    async def create_wallets(self) -> None:
        await super().create_wallets()
        for wallet in self.wallets:
            if isinstance(wallet, SdkWallet):
                wallet.command = self.old_sdk_commands[wallet.name]

    def create_frozen_owners(self) -> list[Coroutine[Any, Any, None]]:
        """The network has no issuer."""
        return []

    async def wait_for_wallets(self, phase: str) -> None:
        start = monotonic()

        async def has_each_wallet_paid() -> bool:
            calls = (call for call in self.record.wallet_calls if call.start > start)
            counts = Counter(call.wallet for call in calls if call.outcome == "final")
            return all(counts[wallet.name] >= PHASE_CALL_COUNT for wallet in self.wallets)

        if not await wait_until(has_each_wallet_paid):
            raise RuntimeError(f"a wallet has under {PHASE_CALL_COUNT} final calls: {phase}")
        print(f"each wallet has paid: {phase}", flush=True)

    async def restart_process(self, name: str) -> None:
        """Restarts `name` with the new executable. A payment must become final while it is down.

        Validators lock slots before, and get the conflicting transfers afterwards.
        """
        cluster, injector = self.upgrading_cluster, self.injector
        role, _, index = name.partition("-")
        conflicting = await injector.lock_slots([int(index)]) if role == "validator" else []
        fault = Fault("terminate", name, monotonic())
        await cluster.terminate_process(name)
        start = monotonic()
        await injector.wait_for_payment(start)
        end = monotonic()
        cluster.upgraded_names.add(name)
        cluster.start_process(name)
        is_recovered = await injector.wait_for_votes(conflicting)
        self.record.rounds.append(Round((fault,), start, end, True, is_recovered))
        print(f"restarted {name} in {monotonic() - fault.start:.1f} s", flush=True)
        await asyncio.sleep(STEP_INTERVAL_S)

    async def upgrade_servers(self) -> None:
        """Steps 1 to 3 of the upgrade procedure."""
        cluster = self.upgrading_cluster
        for index in self.record.network.validators:
            await cluster.run_new_command(f"validator-{index}", "check")
            await self.restart_process(f"validator-{index}")
            await self.restart_process(f"relay-{index}")
        for name in ("indexer-0", "indexer-2", *cluster.exporter_names, "webhooks-0"):
            await self.restart_process(name)
        for index in range(len(cluster.gateway_urls)):
            await self.restart_process(f"gateway-{index}")

    async def verify_pruning(self) -> None:
        await self.injector.pruning.wait_for_pruning([], [])
        await self.injector.pruning.replay_markers()

    async def wipe_validators(self) -> None:
        plan = self.injector.plan_round("wipe")
        self.record.rounds.append(await self.injector.run_round("wipe", plan, STEP_INTERVAL_S))

    async def run_rounds(self) -> None:
        await self.wait_for_wallets("old wallets, old servers")
        await self.verify_pruning()
        await self.wipe_validators()
        await self.upgrade_servers()
        await self.wipe_validators()
        await self.wait_for_wallets("old wallets, new servers")
        await self.verify_pruning()
        self.cluster.binary = self.upgrading_cluster.new_binary
        await self.restart_process("service-0")
        for wallet in self.wallets:
            if isinstance(wallet, SdkWallet):
                wallet.command = SDK_COMMANDS[wallet.name]
                calls = (call for call in self.record.wallet_calls if call.wallet == wallet.name)
                sequence = max(receipt.slot.sequence for call in calls for receipt in call.receipts)
                self.record.upgrade_sequences[wallet.address] = sequence + 1
        self.old_calls = list(self.record.wallet_calls)
        await self.wait_for_wallets("new wallets, new servers")

    async def run_clients(self) -> None:
        await super().run_clients()
        await asyncio.gather(*map(self.repeat_old_calls, self.wallets))

    async def repeat_old_calls(self, wallet: Wallet) -> None:
        """Repeats each key that the old program has paid, which must return the same receipt."""
        calls = [call for call in self.old_calls if call.wallet == wallet.name]
        paid = {call.key: call.outputs for call in calls if call.outcome == "final"}
        for key, outputs in paid.items():
            if key not in wallet.forgotten_keys:
                await wallet.call_pay(key, outputs, "final")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="checker/upgrade", description=__doc__)
    parser.add_argument("old_binary", type=Path, help="the quorumpay executable of 0.5.0")
    parser.add_argument("new_binary", type=Path, help="the quorumpay executable of this checkout")
    parser.add_argument("old_packages", type=Path, help="a directory with the SDKs of 0.5.0")
    parser.add_argument("--seed", type=int, default=1, help="selects the keys")
    parser.add_argument("--validators", type=int, default=4, choices=range(4, 14))
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    directory = Path(tempfile.mkdtemp(prefix="quorumpay-upgrade-"))
    print(f"seed {arguments.seed}, {arguments.validators} validators, in {directory}", flush=True)
    commands = install_packages(arguments.old_packages.resolve(), directory / "old-sdks")
    binaries = arguments.old_binary.resolve(), arguments.new_binary.resolve()
    create_network(binaries[0], directory / "network", arguments.validators)
    cluster = UpgradingCluster(*binaries, directory / "network")
    scenario = partial(UpgradeScenario, seed=arguments.seed, cluster=cluster, commands=commands)
    record = asyncio.run(record_run(cluster, arguments.seed, scenario, has_pruning=True))
    times = sorted(entry.end for entry in record.submissions if entry.result == "final")
    start, end = record.rounds[1].start, record.rounds[-2].end
    pause_s = max(b - a for a, b in itertools.pairwise(times) if start < b and a < end)
    print(f"the longest interval without a final transfer was {pause_s:.2f} s")
    counts = {name: n for name, n in count_coverage(record).items() if name not in UNUSED_COUNTS}
    return report_run(record, counts, directory)


if __name__ == "__main__":
    sys.exit(main())
