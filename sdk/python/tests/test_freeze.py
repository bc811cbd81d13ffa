"""The wallet of an account that the devnet's issuer freezes."""

import os
import subprocess
from pathlib import Path

from conftest import TIMEOUT_S, wait_until


def submit_order(devnet, command, key):
    arguments = [os.environ["QUORUMPAY_BINARY"], "issuer", command, "--reference=test"]
    arguments += [devnet.network.format_address(key.public_key), "--network=network.toml"]
    arguments += ["--signing-key=issuer/0.key", "--signing-key=issuer/1.key"]
    subprocess.run(arguments, cwd=Path(devnet.network_path).parent, check=True)


def test_payment_waits_with_the_obstacle_frozen(devnet, key, open_wallet, payment):
    submit_order(devnet, "freeze", key)
    with open_wallet() as wallet:
        (receipt,) = wallet.enqueue([payment])
        wait_until(lambda: getattr(wallet.get_progress().obstacle, "code", None) == "frozen")
        submit_order(devnet, "unfreeze", key)
        assert receipt.result(TIMEOUT_S).certificate.transfer.sequence == 0
