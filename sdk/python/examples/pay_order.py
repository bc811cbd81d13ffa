"""Usage: pay_order.py NETWORK_FILE DIRECTORY [ORDER RECIPIENT AMOUNT]

Prints the address of the wallet in DIRECTORY. With an order, pays it and verifies the payment.
"""

import os
import sys
from pathlib import Path
from tempfile import NamedTemporaryFile

import quorumpay as qp

network_file, directory, *order = sys.argv[1:]
network = qp.Network.load(network_file)

# A real backend keeps the seed in its secret manager. It must be durable before it gets funds.
Path(directory).mkdir(mode=0o700, exist_ok=True)
seed_path = Path(directory, "seed")
is_new = not seed_path.exists()
if is_new:
    with NamedTemporaryFile(dir=directory) as file:
        file.write(qp.SigningKey.generate().seed)
        file.flush()
        os.fsync(file.fileno())
        os.link(file.name, seed_path)
if os.name == "posix":
    for path in (directory, Path(directory, "..")):
        descriptor = os.open(path, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)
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
