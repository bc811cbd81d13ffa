"""The HTTP connections of one client."""

import logging
import socket
import struct
import sys
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from contextvars import ContextVar
from typing import Any
from urllib.parse import urlsplit

import httpx

_MAX_IDLE_PER_SERVER = 32

# httpx logs the URL of each request, whose path or query may hold an API key, and httpcore logs
# the `Location` that repeats it. Each request of the SDK runs in its own task, so the application's
# requests are still logged.
_IS_SDK_TASK = ContextVar("is_sdk_task", default=False)
for _name in ("httpx", "httpcore.http11"):
    logging.getLogger(_name).addFilter(lambda _: not _IS_SDK_TASK.get())


async def configure_socket(event_name: str, arguments: dict[str, Any]) -> None:
    """Is the `trace` extension of a request. It makes a new connection end with a reset.

    After a normal close, the kernel would still deliver an expired transfer. A transport's
    `socket_options` would disable the proxies of the environment.
    """
    if event_name.endswith(".connect_tcp.complete"):
        linger = struct.pack("HH" if sys.platform == "win32" else "ii", 1, 0)
        connection = arguments["return_value"].get_extra_info("socket")
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)


class ConnectionPool:
    """Gives each request its own `httpx.AsyncClient`. The Rust core limits and times requests.

    The pool of a shared one takes quadratic time, and never frees a connection whose request is
    cancelled before it has started.
    """

    def __init__(self) -> None:
        self._ssl_context = httpx.create_ssl_context()
        self._idle: defaultdict[str, list[httpx.AsyncClient]] = defaultdict(list)
        self._is_closed = False

    @asynccontextmanager
    async def acquire_connection(
        self, url: str, is_loopback: bool
    ) -> AsyncIterator[httpx.AsyncClient]:
        if self._is_closed:
            raise RuntimeError("the client is closed")
        _IS_SDK_TASK.set(True)
        idle = self._idle[urlsplit(url).netloc]
        connection = idle.pop() if idle else self._create_connection(is_loopback)
        async with AsyncExitStack() as resources:
            resources.push_async_callback(connection.aclose)
            yield connection
            if len(idle) < _MAX_IDLE_PER_SERVER and not self._is_closed:
                connection.cookies.clear()
                idle.append(connection)
                resources.pop_all()

    async def close_connections(self) -> None:
        self._is_closed = True
        for idle in self._idle.values():
            while idle:
                await idle.pop().aclose()

    def _create_connection(self, is_loopback: bool) -> httpx.AsyncClient:
        headers = {"accept-encoding": "identity"}
        return httpx.AsyncClient(
            headers=headers, timeout=None, verify=self._ssl_context, trust_env=not is_loopback
        )
