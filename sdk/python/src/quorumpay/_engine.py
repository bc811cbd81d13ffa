"""Performs the I/O of the Rust core. It runs on the shared event loop."""

import asyncio
import os
import time
from collections.abc import Awaitable, Callable, Sequence
from itertools import count
from typing import Any

from . import _native
from ._connections import ConnectionPool, configure_socket
from ._core import build_error, call_native
from ._receipts import PaymentResults, ReceiptFuture, settle_futures
from ._runtime import check_process, get_runtime
from .certificate import Certificate, Receipt
from .errors import QuorumPayError, WalletError
from .network import Network

# Answers a request to the store or the signer of one wallet.
RequestHandler = Callable[[Any], Awaitable[object]]


class Engine:
    def __init__(self, network: Network, gateway_urls: Sequence[str], timeout_s: float) -> None:
        options = {"gateway_urls": gateway_urls, "timeout_ms": timeout_s * 1000}
        self.native = call_native(_native.Engine, network._native, options)
        self.connections, self.process_id = ConnectionPool(), os.getpid()
        self.wallets: dict[int, RequestHandler] = {}
        self._ids = count()
        self._calls: dict[int, asyncio.Future[Any]] = {}
        self._receipts: dict[tuple[int, int], ReceiptFuture] = {}
        self._requests: dict[int, asyncio.Task[None]] = {}
        self._next_poll: asyncio.Handle | None = None

    def allocate_id(self) -> int:
        return next(self._ids) % 2**32

    async def execute_call(
        self, kind: str, receipts: Sequence[ReceiptFuture] = (), **fields: object
    ) -> Any:
        """Returns the call's value. `receipts` get the results of its payments."""
        check_process(self.process_id)
        call_id = self.allocate_id()
        self._add_input({kind: {"id": call_id, **fields}})
        self._calls[call_id] = future = asyncio.get_running_loop().create_future()
        self._receipts.update(((call_id, index), each) for index, each in enumerate(receipts))
        return await future

    def _add_input(self, value: object) -> None:
        call_native(self.native.add_input, value)
        if isinstance(self._next_poll, asyncio.TimerHandle):
            self._next_poll.cancel()
            self._next_poll = None
        self._next_poll = self._next_poll or asyncio.get_running_loop().call_soon(self._poll_core)

    def _poll_core(self) -> None:
        loop, self._next_poll = asyncio.get_running_loop(), None
        output = self.native.poll(time.monotonic() * 1000, time.time() * 1000)
        delay_ms = output["delay_ms"]
        self._next_poll = loop.call_later(delay_ms / 1000, self._poll_core) if delay_ms else None
        certificates: dict[str, Certificate] = {}
        results: PaymentResults = []
        for event in output["events"]:
            match event["type"]:
                case "request":
                    task = loop.create_task(self._perform_request(event["id"], event["request"]))
                    self._requests[event["id"]] = task
                case "cancel":
                    self._requests.pop(event["id"]).cancel()
                case "certificate":
                    certificate = Certificate._from_value(event["certificate"])
                    certificates[event["transfer_id"]] = certificate
                case "receipt":
                    id_hex, index = event["transfer_id"], event["output_index"]
                    certificate, fee = certificates[id_hex], event["opening_fee"]
                    receipt = Receipt(bytes.fromhex(id_hex), index, certificate, fee)
                    self._finish_payment(event, receipt, results)
                case "error" if event["index"] is not None:
                    self._finish_payment(event, build_error(event["error"]), results)
                case _:
                    self._finish_call(event)
        if results:
            get_runtime().callback_pool.submit(settle_futures, results)

    def _finish_payment(
        self, event: Any, result: Receipt | QuorumPayError, results: PaymentResults
    ) -> None:
        future = self._receipts.pop((event["id"], event["index"]))
        # Until its call returns, a future has no callback that could block the event loop.
        if event["id"] in self._calls:
            settle_futures([(future, result)])
        else:
            results.append((future, result))

    def _finish_call(self, event: Any) -> None:
        future, index = self._calls.pop(event["id"]), 0
        while "error" in event and (event["id"], index) in self._receipts:
            del self._receipts[event["id"], index]
            index += 1
        if future.cancelled():
            return
        if "error" in event:
            future.set_exception(build_error(event["error"]))
        else:
            future.set_result(event["value"])

    async def _perform_request(self, request_id: int, request: Any) -> None:
        def send_response(response: object) -> None:
            self._add_input({"respond": {"id": request_id, "response": response}})

        try:
            if request["type"] == "http":
                await self._exchange_http(request, send_response)
            else:
                send_response(await self.wallets[request["wallet"]](request))
        except BaseException as error:
            failure = {"is_corrupt": False, "detail": repr(error)}
            if isinstance(error, WalletError) and error.code == "corrupt_store":
                failure = {"is_corrupt": True, "detail": str(error)}
            send_response({"failed": failure})
        self._requests.pop(request_id, None)

    async def _exchange_http(self, request: Any, send_response: Callable[[object], None]) -> None:
        url, headers, body = request["url"], request["headers"], request["body"]
        method = "POST" if body else "GET"
        async with (
            self.connections.acquire_connection(url, request["is_loopback"]) as connection,
            connection.stream(
                method, url, content=body, headers=headers, extensions={"trace": configure_socket}
            ) as response,
        ):
            head = {"status": response.status_code, "headers": response.headers.multi_items()}
            send_response({"head": head})
            async for chunk in response.aiter_raw():
                send_response({"chunk": chunk})
        send_response("done")
