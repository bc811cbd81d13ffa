"""A backend that pays through the wallet service, and repeats each request until its outcome."""

import asyncio
import itertools
from collections.abc import Coroutine, Sequence
from datetime import UTC, datetime, timedelta
from time import monotonic
from typing import Any, NamedTuple

import aiohttp

from .client import HTTP_TIMEOUT, Json
from .cluster import wait_until
from .encoding import format_amount, parse_amount
from .protocol import Output, Receipt, decode_receipts, format_address, parse_address
from .record import UNFINISHED_STATUSES, ServiceBalance, ServiceReply, WalletCall
from .senders import Senders

# Only the accounts in `CANCELLING_ACCOUNTS` cancel payments and let them expire.
CANCELLING_ACCOUNTS = ("expiring-0", "expiring-1")
ACCOUNTS = ("plain-0", "plain-1", *CANCELLING_ACCOUNTS)
# The requests of one account overlap, so its payments share transfers.
CALLERS_PER_ACCOUNT = 2
MAX_BULK_SIZE = 5


class Order(NamedTuple):
    account: str
    key: str
    output: Output
    allowed_outcomes: tuple[str, ...] = ("final",)
    expires_at: str | None = None


class ServiceClient:
    def __init__(self, senders: Senders) -> None:
        self.senders = senders
        self.client = senders.client
        self.cluster = senders.client.cluster
        self.record = senders.record
        self.random = senders.random
        self.addresses: dict[str, bytes] = {}
        self.headers: dict[str, str] = {}
        self.orders: list[Order] = []

    def choose_url(self, path: str) -> str:
        name = self.random.choice(self.cluster.service_names)
        return f"{self.cluster.get_http_url(name)}/v1/{path}"

    async def send_request(self, path: str, body: Json | None = None) -> Json:
        return (await self.client.send_request(self.choose_url(path), body, self.headers))[1]

    async def create_accounts(self) -> None:
        token = (self.cluster.directory / "wallet-service/token").read_text().strip()
        self.headers["Authorization"] = f"Bearer {token}"

        async def request_accounts() -> bool:
            body = await self.send_request("accounts", {"names": ACCOUNTS})
            for entry in body.get("accounts", []):
                self.addresses[entry["name"]] = parse_address(self.client.network, entry["address"])
            return bool(self.addresses)

        if not await wait_until(request_accounts):
            raise RuntimeError("the wallet service has created no account")
        self.senders.funded_addresses += self.addresses.values()
        self.record.cancelling_senders |= {self.addresses[name] for name in CANCELLING_ACCOUNTS}

    def format_order(self, order: Order) -> Json:
        return {
            "account": order.account,
            "key": order.key,
            "recipient": format_address(self.client.network, order.output.recipient),
            "amount": format_amount(order.output.amount),
            "memo_hex": order.output.memo.hex(),
            "expires_at": order.expires_at,
        }

    def record_reply(self, order: Order, start: float, body: Json) -> str:
        """Returns the payment's status, or the error's code."""
        status, output, position = str(body.get("code") or body["status"]), None, None
        if "code" not in body:
            output = self.client.parse_output(body)
        if status == "failed":
            status = body["error"]["code"]
        if status == "final":
            identity = bytes.fromhex(body["transfer_id"]), body["output_index"]
            position = int(body["sequence"]), *identity
        request = self.addresses[order.account], order.key, start, monotonic()
        self.record.service_replies.append(ServiceReply(*request, status, output, position))
        return status

    async def submit_orders(self, orders: Sequence[Order]) -> list[str]:
        """Uses the bulk route for more than one order."""
        start, query = monotonic(), f"?wait_ms={self.random.choice([0, 0, 1000])}"
        bodies = list(map(self.format_order, orders))
        if len(orders) == 1:
            replies = [await self.send_request(f"payments{query}", bodies[0])]
        else:
            body = await self.send_request(f"payments/bulk{query}", {"payments": bodies})
            replies = [entry.get("payment") or entry["error"] for entry in body.get("results", [])]
            replies = replies or [body] * len(orders)
        pairs = zip(orders, replies, strict=True)
        return [self.record_reply(order, start, reply) for order, reply in pairs]

    async def request_order(self, order: Order, suffix: str = "") -> str:
        """Reads the status of `order`, or with the suffix `/cancel` cancels it."""
        start, path = monotonic(), f"accounts/{order.account}/payments/{order.key}{suffix}"
        return self.record_reply(
            order, start, await self.send_request(path, {} if suffix else None)
        )

    async def fetch_receipts(self, order: Order) -> tuple[Receipt, ...]:
        receipts: list[Receipt] = []

        async def request_file() -> bool:
            url = self.choose_url(f"accounts/{order.account}/payments/{order.key}/certificate")
            request = self.client.session.get(url, headers=self.headers, timeout=HTTP_TIMEOUT)
            try:
                async with request as reply:
                    if reply.status == 200:
                        receipts.extend(decode_receipts(self.client.network, await reply.read()))
                    return reply.status != 503
            except (aiohttp.ClientError, TimeoutError):
                return False

        await wait_until(request_file)
        return tuple(receipts)

    async def finish_order(self, order: Order, start: float) -> bool:
        """Records the outcome of `order` as a wallet's call, and returns whether it has one."""
        outcome = ""

        async def is_finished() -> bool:
            nonlocal outcome
            await self.request_order(order)
            (outcome,) = await self.submit_orders([order])
            return outcome not in UNFINISHED_STATUSES

        has_outcome = await wait_until(is_finished)
        receipts = await self.fetch_receipts(order) if outcome == "final" else ()
        expected = outcome if outcome in order.allowed_outcomes else order.allowed_outcomes[0]
        request = "service", self.addresses[order.account], order.key, (order.output,), expected
        call = WalletCall(*request, start, monotonic(), outcome, receipts, "")
        self.record.wallet_calls.append(call)
        self.orders.append(order)
        return has_outcome

    async def read_balance(self, account: str) -> None:
        start, body = monotonic(), await self.send_request(f"accounts/{account}/balance")
        if "balance" in body:
            state = parse_amount(body["balance"]), int(body["next_sequence"])
            read = ServiceBalance(self.addresses[account], start, monotonic(), *state)
            self.record.service_balances.append(read)

    def draw_order(self, account: str, key: str) -> Order:
        order = Order(account, key, self.senders.draw_output()._replace(memo=key.encode()))
        draw = self.random.random()
        if draw < 0.1:
            output = order.output._replace(amount=self.client.network.supply + 1)
            return order._replace(output=output, allowed_outcomes=("insufficient_funds",))
        if account in CANCELLING_ACCOUNTS and draw < 0.3:
            return order._replace(allowed_outcomes=("final", "cancelled"))
        if account in CANCELLING_ACCOUNTS and draw < 0.7:
            deadline = datetime.now(UTC) + timedelta(seconds=self.random.random() ** 4)
            outcomes = "final", "expired"
            return order._replace(allowed_outcomes=outcomes, expires_at=deadline.isoformat())
        return order

    async def make_payments(self, account: str, caller: int) -> None:
        keys = (f"service-{account}-{caller}-{number}" for number in itertools.count())
        while not self.senders.stop.is_set():
            size = self.random.choice([1, self.random.randint(2, MAX_BULK_SIZE)])
            orders = [self.draw_order(account, key) for key in itertools.islice(keys, size)]
            start = monotonic()
            await self.submit_orders(orders)
            for order in orders:
                if "cancelled" in order.allowed_outcomes:
                    await self.request_order(order, "/cancel?wait_ms=0")
            if not all(await asyncio.gather(*(self.finish_order(o, start) for o in orders))):
                return
            await self.read_balance(account)
            await self.submit_orders([self.random.choice(self.orders)])
            await asyncio.sleep(self.random.uniform(0, 0.8))

    def create_callers(self) -> list[Coroutine[Any, Any, None]]:
        pairs = itertools.product(ACCOUNTS, range(CALLERS_PER_ACCOUNT))
        return list(itertools.starmap(self.make_payments, pairs))

    async def repeat_all_orders(self) -> None:
        for index in range(0, len(self.orders), 1000):
            await self.submit_orders(self.orders[index : index + 1000])
