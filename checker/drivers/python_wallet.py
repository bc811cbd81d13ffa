"""Pays each JSON line of standard input with the Python SDK, and prints the result as a line."""

import json
import sys
from pathlib import Path

import quorumpay as qp

network_file, directory, origin = sys.argv[1:]
network = qp.Network.load(network_file)
key = qp.SigningKey(Path(directory, "seed").read_bytes())
store = qp.SqliteStore(Path(directory, "wallet.sqlite"))
is_new = origin == "generated"
with (
    qp.Client(network) as client,
    qp.Wallet(client, key, store, origin="generated" if is_new else "imported") as wallet,
):
    for request in map(json.loads, sys.stdin):
        payment = qp.Payment(
            key=request["key"],
            recipient=request["to"],
            amount=int(request["amount"]),
            memo=request["memo"].encode(),
        )
        try:
            receipt = wallet.pay(payment, timeout_s=60)
            certificate = receipt.certificate.extract_payments()[receipt.output_index]
            reply = {"certificate": certificate.encode_file().hex()}
        except qp.WalletError as error:
            reply = {"code": error.code, "message": str(error)}
        print(json.dumps(reply), flush=True)
