"""Clients that read validators' accounts, and the indexer's feed, history and certificates."""

import asyncio
from collections.abc import Sequence
from datetime import datetime
from time import monotonic

from .client import Client, Json
from .cluster import wait_until
from .protocol import Slot
from .record import FeedPage, Payment, StatementDate


async def poll_validator(
    client: Client, validator: int, addresses: Sequence[bytes], scale: int, stop: asyncio.Event
) -> None:
    """Polls faster while there is no answer, to get the first one after a restart."""
    while not stop.is_set():
        read = await client.read_validator(validator, addresses)
        await asyncio.sleep(scale * (0.4 if read else 0.03))


class IndexerReader:
    def __init__(self, client: Client, name: str) -> None:
        self.client = client
        self.record = client.record
        self.name = name
        self.url = client.cluster.get_http_url(name)
        self.feed_cursor: str | None = None

    async def get_page(self, address: bytes, route: str, cursor: str | None) -> Json:
        suffix = f"/{route}?limit=1000" + (f"&cursor={cursor}" if cursor else "")
        _, body = await self.client.get_account_resource(self.url, address, suffix)
        return body

    async def advance_feed(self) -> int:
        """Reads the merchant's next page, and returns its `credit_count`, or 0 without a page."""
        body = await self.get_page(self.record.merchant, "feed", self.feed_cursor)
        if body.get("code") == "unknown_cursor":
            self.feed_cursor = None
            self.record.feed_pages.append(FeedPage(monotonic(), True, (), 0))
        if "code" in body:
            return 0
        self.feed_cursor = body["cursor"]
        payments = tuple(map(self.client.parse_payment, body["payments"]))
        page = FeedPage(monotonic(), False, payments, int(body["credit_count"]))
        self.record.feed_pages.append(page)
        return page.credit_count

    async def follow_feed(self, stop: asyncio.Event) -> None:
        while not stop.is_set():
            await self.advance_feed()
            await asyncio.sleep(0.05)

    async def list_entries(self, address: bytes, route: str, member: str) -> list[Json]:
        """Returns the entries of all pages, or those before an error."""
        entries: list[Json] = []
        cursor = None
        while True:
            body = await self.get_page(address, route, cursor)
            entries += body.get(member, [])
            if not body.get(member) or not (cursor := body.get("cursor")):
                return entries

    async def read_whole_feed(self) -> list[Payment]:
        entries = await self.list_entries(self.record.merchant, "feed", "payments")
        return list(map(self.client.parse_payment, entries))

    async def read_history(self, address: bytes) -> list[tuple[str, Payment]]:
        entries = await self.list_entries(address, "history", "entries")
        return [(entry["direction"], self.client.parse_payment(entry)) for entry in entries]

    async def request_certificate(self, slot: Slot) -> bool:
        """Records the certificate of `slot` or None, and returns whether the indexer has one."""
        suffix = f"/transfers/{slot.sequence}"
        status, body = await self.client.get_account_resource(self.url, slot.sender, suffix)
        found = self.client.parse_certificate(body["certificate"]) if status == 200 else None
        self.record.indexed_certificates[slot] = found
        return found is not None

    async def fetch_certificate(self, slot: Slot) -> bool:
        """Records the certificate of `slot`, or None if the indexer lacks it at the timeout."""
        return await wait_until(lambda: self.request_certificate(slot))

    async def read_counts(self, address: bytes) -> bool:
        """Records the counts of `address`, and returns whether they equal the validators'."""
        status, body = await self.client.get_account_resource(self.url, address, "/counts")
        if status == 200:
            counts = int(body["next_sequence"]), int(body["credit_count"])
            self.record.indexed_counts[address] = counts
        counts = self.record.indexed_counts.setdefault(address, (0, 0))
        return all(counts == read.accounts[address][1:] for read in self.record.final_reads)

    async def read_dates(self, sender: bytes, transfer_count: int) -> bool:
        """Records the dates of `sender`'s transfers, unless there are under `transfer_count`."""
        entries = await self.list_entries(sender, "history", "entries")
        debits = (entry for entry in entries if entry["direction"] == "debit")
        dates = {self.client.parse_slot(entry): entry["indexed_at"] for entry in debits}
        if len(dates) < transfer_count:
            return False
        for slot, date in dates.items():
            suffix = f"/transfers/{slot.sequence}"
            status, body = await self.client.get_account_resource(self.url, sender, suffix)
            if status != 200:
                return False
            proof = self.client.parse_certificate(body["certificate"]).proof
            date_ms = round(datetime.fromisoformat(date).timestamp() * 1000)
            self.record.statement_dates.append(StatementDate(self.name, slot, date_ms, proof))
        return True
