"""One JSON request to a gateway or an indexer, within bounds on time and size."""

import json
import time
from collections.abc import Callable
from dataclasses import dataclass
from email.utils import parsedate_to_datetime
from typing import Any, TypeVar

import httpx

from .errors import FormatError, GatewayError, VerificationError, report_malformed

# 64 kbit/s. Each byte in either direction extends the timeout by its duration at this rate. Socket
# buffers and proxies hide when a request has really left, so its size counts from the start.
_MIN_BYTES_PER_S = 8000
# The pause after a `Retry-After` header. It is fixed, so that a gateway cannot stall the client.
_RETRY_AFTER_S = 1.0
_VERSION_HEADER = "quorumpay-protocol"

T = TypeVar("T")


@dataclass(frozen=True)
class Transport:
    http: httpx.Client
    url: str
    timeout_s: float
    # The most by which a response may be longer than its request.
    max_extra_bytes: int
    # Indexers have none.
    protocol_version: str | None = None

    def send_request(
        self,
        path: str,
        parse: Callable[[Any], T],
        *,
        body: object = None,
        authorize: Callable[[float], str] | None = None,
    ) -> T:
        """Returns the parsed response, or raises `GatewayError`. A `body` makes it a POST.

        `authorize` returns the `Authorization` header for a Unix time.
        """
        try:
            response, content = self._exchange_bytes(
                path, body, authorize(time.time()) if authorize else None
            )
            if authorize and response.status_code == 401 and "date" in response.headers:
                # A device with a wrong clock must still pay.
                with report_malformed("Date header"):
                    server_time = parsedate_to_datetime(response.headers["date"]).timestamp()
                response, content = self._exchange_bytes(path, body, authorize(server_time))
            with report_malformed(f"response with HTTP status {response.status_code}"):
                value: Any = json.loads(content) if content else None
                code = None if response.is_success else str(value["code"])
                self._check_version(response)
                if code is None or code == "superseded":
                    return parse(value)
                retry_after_s = _RETRY_AFTER_S if "retry-after" in response.headers else 0
                raise GatewayError(code, repr(value["detail"]), retry_after_s)
        except httpx.HTTPError as error:
            raise GatewayError("unreachable", f"{self.url}: {error!r}") from error
        except (FormatError, VerificationError) as error:
            raise GatewayError("invalid_reply", f"{self.url}: {error}") from error

    def _check_version(self, response: httpx.Response) -> None:
        version = response.headers.get(_VERSION_HEADER, "2 or older")
        if self.protocol_version not in (None, version):
            detail = f"has protocol version {version}, and this SDK needs {self.protocol_version}"
            raise GatewayError("unsupported_version", f"{self.url} {detail}")

    def _exchange_bytes(
        self, path: str, body: object, authorization: str | None
    ) -> tuple[httpx.Response, bytearray]:
        headers = {"authorization": authorization, _VERSION_HEADER: self.protocol_version}
        sent, received = b"", bytearray()
        if body is not None:
            sent = json.dumps(body, separators=(",", ":")).encode()
            headers["content-type"] = "application/json"
        timeout_s, start_time = self.timeout_s + len(sent) / _MIN_BYTES_PER_S, time.monotonic()
        with self.http.stream(
            "POST" if sent else "GET",
            f"{self.url}/v1/{path}",
            content=sent,
            headers={name: value for name, value in headers.items() if value},
            timeout=httpx.Timeout(timeout_s, connect=self.timeout_s),
        ) as response:
            for chunk in response.iter_raw():
                received += chunk
                if len(received) > (limit := len(sent) + self.max_extra_bytes):
                    raise GatewayError("reply_too_large", f"{self.url} sent over {limit} bytes")
                elapsed_s = time.monotonic() - start_time
                if elapsed_s > timeout_s + len(received) / _MIN_BYTES_PER_S:
                    raise httpx.ReadTimeout(f"{len(received)} bytes arrived in {elapsed_s:.1f} s")
        return response, received
