"""Gives a seat a new key by the runbook. Every other process keeps the original network file."""

import asyncio
import tomllib

from .cluster import Cluster
from .protocol import Network, SeatKey, compute_key_version

# `quorumpay devnet` signs these with the key of validator 0.
DELEGATION_FILES = ("auditor.delegation", "indexer-0/key/key.delegation")


async def replace_key(cluster: Cluster, network: Network, seat: int, *, is_forced: bool) -> None:
    """Certifies a new key for the stopped validator `seat`, and installs it.

    Without `is_forced`, the command refuses a change beside more than f faults.
    """
    directory, current = cluster.directory, cluster.directory / "current.toml"
    keys = [directory / f"validator-{index}/key/key.toml" for index in network.validators]
    new_key, proposal = directory / "new.key", directory / "new.proposal"

    async def run_committee(*arguments: str) -> None:
        await cluster.run_command("committee", *arguments, f"--network={current}")

    await run_committee("propose", f"--seat={seat}", f"--key={new_key}", f"--output={proposal}")
    contents = tomllib.loads(proposal.read_text())
    public_key = bytes.fromhex(contents["public_key"])
    version = compute_key_version(seat, contents["counter"], public_key)
    network.later_keys.append(SeatKey(seat, version, public_key))
    approvers = [index for index in network.validators if index != seat][: network.quorum]
    approvals = [str(directory / f"{index}.approval") for index in approvers]
    async with asyncio.TaskGroup() as tasks:
        for index, approval in zip(approvers, approvals, strict=True):
            options = f"--validator-key={keys[index]}", f"--output={approval}"
            tasks.create_task(run_committee("approve", f"--proposal={proposal}", *options))
    force_options = ["--force"] if is_forced else []
    await run_committee("submit", *force_options, f"--proposal={proposal}", *approvals)
    await run_committee("update")

    new_key.replace(keys[seat])
    config = cluster.get_config_path(f"validator-{seat}")
    config.write_text(config.read_text().replace(cluster.network_file.name, current.name))
    for name in DELEGATION_FILES if seat == 0 else ():
        delegate = tomllib.loads((directory / name).read_text())["public_key"]
        await cluster.run_command(
            *("delegation", "sign", f"--network={current}", f"--validator-key={keys[0]}"),
            *(f"--public-key={delegate}", f"--output={directory / name}"),
        )
