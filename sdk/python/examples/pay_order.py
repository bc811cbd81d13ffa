"""Usage: pay_order.py NETWORK_FILE DIRECTORY [ORDER RECIPIENT AMOUNT]

Prints the address of the wallet in DIRECTORY. With an order, pays it and verifies the payment.
"""

import os
import sys
from functools import partial
from pathlib import Path

import quorumpay as qp

network_file, directory, *order = sys.argv[1:]
network = qp.Network.load(network_file)

# A real backend keeps the seed in its secret manager.
Path(directory).mkdir(mode=0o700, exist_ok=True)
seed_path = Path(directory, "seed")
is_new = not seed_path.exists()
if is_new:
    with open(seed_path, "xb", opener=partial(os.open, mode=0o600)) as file:
        file.write(qp.SigningKey.generate().seed)
key = qp.SigningKey(seed_path.read_bytes())

store = qp.SqliteStore(Path(directory, "wallet.sqlite"))
with (
    qp.Client(network) as client,
    qp.Wallet(client, key, store, origin="generated" if is_new else "imported") as wallet,
):
    if not order:
        print(wallet.address)
        sys.exit()
    order_id, recipient, amount = order[0], order[1], qp.parse_amount(order[2])
    memo = order_id.encode()
    # After a crash or a timeout, the same call returns the same receipt and pays nothing more.
    payment = qp.Payment(key=order_id, recipient=recipient, amount=amount, memo=memo)
    receipt = wallet.pay(payment, timeout_s=60)
    wallet.deliver_certificates(timeout_s=60)

# The recipient needs only this payment's certificate and the network file.
certificate = receipt.certificate.extract_payments()[receipt.output_index]
Path(directory, "payment.cert").write_bytes(certificate.encode_file())
paid = qp.verify_payment(network, certificate, recipient=recipient, amount=amount, memo=memo)
print(f"{order_id} is final in transfer {paid.transfer_id.hex()}")
