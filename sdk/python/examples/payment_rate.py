"""Usage: payment_rate.py NETWORK_FILE DIRECTORY RECIPIENT CALLERS PAYMENTS

Measures separate payments per second from a wallet that pay_order.py has created. Each caller waits
for one payment's receipt before it requests the next.
"""

import asyncio
import sys
import time
import uuid
from pathlib import Path

import quorumpay as qp

network_file, directory, recipient, caller_count, payment_count = sys.argv[1:]
remaining_payments = iter(range(int(payment_count)))
latencies_ms: list[float] = []


async def run_caller(wallet: qp.AsyncWallet) -> None:
    for _ in remaining_payments:
        start = time.perf_counter()
        await wallet.pay(qp.Payment(key=uuid.uuid4().hex, recipient=recipient, amount=1))
        latencies_ms.append(1000 * (time.perf_counter() - start))


async def measure_rate(client: qp.Client) -> float:
    key = qp.SigningKey(Path(directory, "seed").read_bytes())
    store = qp.SqliteStore(Path(directory, "wallet.sqlite"))
    async with await qp.AsyncWallet.open(client, key, store) as wallet:
        start = time.perf_counter()
        await asyncio.gather(*(run_caller(wallet) for _ in range(int(caller_count))))
        return len(latencies_ms) / (time.perf_counter() - start)


with qp.Client(qp.Network.load(network_file)) as network_client:
    rate = asyncio.run(measure_rate(network_client))
latencies_ms.sort()
median, p99 = (latencies_ms[len(latencies_ms) * percent // 100] for percent in (50, 99))
print(f"Python, {caller_count} callers: {rate:.0f} payments/s, p50 {median:.1f}ms, p99 {p99:.1f}ms")
