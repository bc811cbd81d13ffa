"""A device that pays each key on its standard input, and prints the sequence of the receipt."""

import sys

import quorumpay as qp

network_path, url, seed, store_path, device, recipient = sys.argv[1:]
client, key = qp.Client(qp.Network.load(network_path), [url]), qp.SigningKey(bytes.fromhex(seed))
store = qp.SqliteStore(store_path)
# `device` is a number, or the key's origin for a store with default options.
origin, number = ("generated", int(device)) if device.isdigit() else (device, None)
with qp.Wallet(client, key, store, origin=origin, device=number) as wallet:
    if wallet.get_progress().needs_restore:
        wallet.restore()
    wallet.synchronize()
    print("ready", flush=True)
    for name in map(str.strip, sys.stdin):
        payment = qp.Payment(key=name, recipient=recipient, amount=1, memo=name.encode())
        print(wallet.pay(payment).certificate.transfer.sequence, flush=True)
