"""A device that pays each key on its standard input, and prints the sequence of the receipt."""

import sys

import quorumpay as qp

network_path, url, seed, store_path, device, recipient = sys.argv[1:]
client, key = qp.Client(qp.Network.load(network_path), [url]), qp.SigningKey(bytes.fromhex(seed))
store = qp.SqliteStore(store_path)
with qp.Wallet(client, key, store, origin="generated", device=int(device)) as wallet:
    wallet.synchronize()
    print("ready", flush=True)
    for name in map(str.strip, sys.stdin):
        payment = qp.Payment(key=name, recipient=recipient, amount=1, memo=name.encode())
        print(wallet.pay(payment).certificate.transfer.sequence, flush=True)
