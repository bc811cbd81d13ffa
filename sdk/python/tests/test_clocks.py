"""Validators whose clocks differ. It needs `faketime`."""

import signal
import subprocess
from pathlib import Path

from conftest import BALANCE, TIMEOUT_S
from restartable_devnet import start_devnet

import quorumpay as qp


def test_wallet_pays_through_an_unlisted_gateway_despite_clock_offsets(tmp_path: Path) -> None:
    command = ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"]
    library = subprocess.check_output(command, text=True).strip()
    environment = {"LD_PRELOAD": library, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    with start_devnet(tmp_path / "devnet") as devnet:
        key = devnet.create_funded_key(BALANCE)
        devnet.edit_config("gateway-0", "gateway-0/key", "indexer-0/key")
        devnet.restart_process("gateway-0", "gateway")
        for name, offset in [("validator-1", "+1h"), ("validator-2", "-22h")]:
            devnet.restart_process(name, "validator", "run", FAKETIME=offset, **environment)
        devnet.signal_processes("validator-0", signal.SIGKILL)
        client = qp.Client(devnet.network, devnet.network.gateway_urls[:1])
        store = qp.SqliteStore(tmp_path / "wallet")
        with qp.Wallet(client, key, store, origin="generated") as wallet:
            payment = qp.Payment(key="order", recipient=devnet.create_address(), amount=1)
            assert wallet.pay(payment, TIMEOUT_S).certificate.transfer.sequence == 0
