"""Cuts processes off with routing rules, in a network namespace of the checker's own.

Every address of 127.0.0.0/8 reaches a validator, so the destination identifies the caller: clients
and gateways dial 127.0.0.1, relay N dials its peers at 127.1.0.N, and its validator at 127.2.0.1.
"""

import ctypes
import os
import subprocess
import tomllib

from .cluster import Cluster

CLONE_NEWNET = 0x4000_0000
BLACKHOLE_PRIORITY, LOCAL_PRIORITY = 1, 2


def run_ip_command(arguments: str) -> None:
    subprocess.run(["ip", *arguments.split()], check=True)


def enter_network_namespace() -> None:
    """Call it before any thread or child process starts."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        cause = os.strerror(ctypes.get_errno())
        raise SystemExit(
            f"--partitions cannot create a network namespace, which needs root: {cause}"
        )
    run_ip_command("link set lo up")
    run_ip_command(f"rule add priority {LOCAL_PRIORITY} lookup local")
    run_ip_command("rule delete priority 0")


def assign_destinations(cluster: Cluster) -> None:
    for index, endpoint in enumerate(cluster.validator_endpoints):
        port = endpoint.partition(":")[2]
        path = cluster.get_config_path(f"validator-{index}")
        path.write_text(path.read_text().replace(endpoint, f"0.0.0.0:{port}"))
        path = cluster.get_config_path(f"relay-{index}")
        network_text, network_file = (
            cluster.network_file.read_text(),
            path.with_name("network.toml"),
        )
        peer_prefix = f'endpoint = "127.1.0.{index}:'
        network_file.write_text(network_text.replace('endpoint = "127.0.0.1:', peer_prefix))
        text = path.read_text().replace(endpoint, f"127.2.0.1:{port}")
        path.write_text(text.replace(str(cluster.network_file), str(network_file)))


def set_isolation(cluster: Cluster, name: str, *, is_isolated: bool) -> None:
    """A validator is cut off together with its relay. Any other process only from its clients."""
    config = tomllib.loads(cluster.get_config_path(name).read_text())
    addresses = filter(None, [config.get("listen"), config.get("http", {}).get("listen")])
    selectors = [f"to 127.0.0.0/15 dport {address.partition(':')[2]}" for address in addresses]
    if name.startswith("validator"):
        selectors.append(f"to 127.1.0.{name.partition('-')[2]}")
    action = "add" if is_isolated else "delete"
    for selector in selectors:
        run_ip_command(f"rule {action} priority {BLACKHOLE_PRIORITY} {selector} blackhole")
