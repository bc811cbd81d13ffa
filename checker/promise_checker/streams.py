"""A merchant that follows indexers' streams, and one that receives webhooks."""

import asyncio
import base64
import contextlib
import hmac
import itertools
import json
from collections.abc import AsyncIterator, Sequence
from time import monotonic

import aiohttp
from aiohttp import web

from .client import Json
from .protocol import decode_receipts, format_address
from .record import StreamEvent, WebhookRequest
from .senders import Senders

# An event comes at least every 2 s, so a longer silence means that the indexer is paused.
STREAM_TIMEOUT = aiohttp.ClientTimeout(sock_connect=3, sock_read=3)
MAX_CONNECTION_S = 2
# An event of 1,000 payments is one line.
READ_BUFFER_SIZE = 1 << 22
WEBHOOK_FAILURE_RATIO = 0.02


class StreamReader:
    """Reconnects at random times with its last cursor, each time to the next of `indexers`."""

    def __init__(
        self, senders: Senders, name: str, indexers: Sequence[str], addresses: Sequence[bytes]
    ) -> None:
        self.senders = senders
        self.client = senders.client
        self.name = name
        self.indexers = indexers
        self.addresses = addresses
        self.cursor: str | None = None
        self.payment_ids: set[tuple[bytes, int]] = set()
        senders.record.stream_addresses[name] = frozenset(addresses)

    def record_event(self, indexer: str, start: float, body: Json) -> None:
        payments = tuple(map(self.client.parse_payment, body.get("payments", [])))
        event = StreamEvent(self.name, indexer, start, monotonic(), payments, body.get("code"))
        self.client.record.stream_events.append(event)
        self.payment_ids |= {(payment.transfer_id, payment.output_index) for payment in payments}
        self.cursor = body.get("cursor", self.cursor)

    async def read_events(self, indexer: str) -> None:
        """Uses the route of one account if it has one address."""
        addresses = [format_address(self.client.network, address) for address in self.addresses]
        url, session = self.client.cluster.get_http_url(indexer), self.client.session
        start, method, path, headers = monotonic(), "POST", "feed/stream", {}
        body: Json | None = {"addresses": addresses, "cursor": self.cursor}
        if len(addresses) == 1:
            method, path, body = "GET", f"accounts/{addresses[0]}/feed/stream", None
            headers = {"Last-Event-ID": self.cursor} if self.cursor else {}
        async with session.request(
            method,
            f"{url}/v1/{path}",
            json=body,
            headers=headers,
            timeout=STREAM_TIMEOUT,
            read_bufsize=READ_BUFFER_SIZE,
        ) as reply:
            if reply.status != 200:
                self.record_event(indexer, start, json.loads(await reply.read()))
                return
            async for line in reply.content:
                if line.startswith(b"data:") and line.endswith(b"\n"):
                    self.record_event(indexer, start, json.loads(line.removeprefix(b"data:")))

    async def follow_stream(self) -> None:
        """Runs until it is cancelled."""
        for indexer in itertools.cycle(self.indexers):
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with asyncio.timeout(self.senders.random.uniform(0, MAX_CONNECTION_S)):
                    await self.read_events(indexer)
            await asyncio.sleep(0.05)

    async def is_complete(self) -> bool:
        accounts = self.client.record.final_reads[0].accounts
        return len(self.payment_ids) >= sum(accounts[key].credit_count for key in self.addresses)


class WebhookReceiver:
    """Fails a few requests, which `quorumpay webhooks` must repeat."""

    def __init__(self, senders: Senders) -> None:
        self.senders = senders
        self.client = senders.client
        self.secret = senders.random.randbytes(32)
        self.accepted_ids: set[str] = set()

    async def handle_request(self, request: web.Request) -> web.Response:
        body, message_id = await request.read(), request.headers["webhook-id"]
        prefix = f"{message_id}.{request.headers['webhook-timestamp']}.".encode()
        signature = base64.b64encode(hmac.digest(self.secret, prefix + body, "sha256")).decode()
        is_signed = f"v1,{signature}" in request.headers["webhook-signature"].split()
        data = json.loads(body)["data"]
        (receipt,) = decode_receipts(
            self.client.network, base64.b64decode(data["certificate_file"])
        )
        is_accepted = self.senders.random.random() > WEBHOOK_FAILURE_RATIO
        payment = self.client.parse_payment(data)
        entry = WebhookRequest(message_id, payment, receipt, is_signed, is_accepted)
        self.client.record.webhook_requests.append(entry)
        self.accepted_ids |= {message_id} if is_accepted else set()
        return web.Response(status=204 if is_accepted else 500)

    @contextlib.asynccontextmanager
    async def serve_requests(self, recipient: bytes) -> AsyncIterator[None]:
        """Starts the process `webhooks-0` for the payments to `recipient`."""
        record, application = self.client.record, web.Application()
        application.router.add_post("/", self.handle_request)
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=1)
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        record.webhook_recipient = recipient
        url = f"http://127.0.0.1:{runner.addresses[0][1]}/"
        self.client.cluster.add_webhooks(
            format_address(record.network, recipient), url, self.secret
        )
        try:
            yield
        finally:
            await runner.cleanup()

    async def is_complete(self) -> bool:
        record = self.client.record
        account = record.final_reads[0].accounts[record.webhook_recipient]
        return len(self.accepted_ids) >= account.credit_count
