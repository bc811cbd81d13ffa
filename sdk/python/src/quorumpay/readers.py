"""The feed, history, search and totals of indexers. A certificate proves each payment."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from datetime import UTC, date, datetime, timedelta
from typing import Any, Generic, Literal, Self, TypeVar

from ._runtime import run_cleanup, start_coroutine
from .client import Client
from .crypto import Signer

T = TypeVar("T")

_UNIX_EPOCH = datetime.fromtimestamp(0, UTC)


@dataclass(frozen=True)
class FinalPayment:
    """One output of a final transfer. `transfer_id` and `output_index` identify it."""

    direction: Literal["debit", "credit"]
    transfer_id: bytes
    output_index: int
    sender: str
    sequence: int
    recipient: str
    amount: int
    memo: bytes
    # The median timestamp of the votes that accept the transfer.
    date: datetime
    # For a credit, the input of `decode_certificate_file`.
    certificate_file: bytes | None

    @classmethod
    def _from_value(cls, value: Any) -> Self:
        date = _UNIX_EPOCH + timedelta(milliseconds=value.pop("date_ms"))
        return cls(**value | {"transfer_id": bytes.fromhex(value["transfer_id"]), "date": date})


@dataclass(frozen=True)
class FeedEvent:
    """A feed has one at its start, and at least one every 2 s."""

    payments: tuple[FinalPayment, ...]
    # Continues the feed after `payments`, at any indexer.
    cursor: str
    # The indexer's claims: it has read all archives, and it lacks a credit that they have pruned.
    is_current: bool
    has_missing_credits: bool


@dataclass(frozen=True)
class DailyTotals:
    """An indexer's claim of one day's payments. Amounts are base units."""

    day: date
    credit_count: int
    credit_amount: int
    debit_count: int
    debit_amount: int

    @classmethod
    def _from_value(cls, value: Any) -> Self:
        day = date.fromisoformat(value.pop("day"))
        return cls(day=day, **{name: int(number) for name, number in value.items()})


class Reader(Generic[T]):
    """For `for` and `async for`. A loop raises `GatewayError` once every indexer has failed."""

    def __init__(
        self,
        client: Client,
        account: Signer | str | Sequence[str],
        indexer_urls: Sequence[str] | None,
        token: str | None,
        kind: Mapping[str, object],
        convert_value: Callable[[Any], Iterable[T]],
    ) -> None:
        self._client, self._convert_value = client, convert_value
        self._options = {"indexer_urls": indexer_urls, "token": token, "kind": kind}
        self._account = [account] if isinstance(account, str) else account
        # What each loop yields before it reads.
        self._first_items: tuple[T, ...] = ()

    def __iter__(self) -> Iterator[T]:
        yield from self._first_items
        with self._open_reader() as (opening, read_next):
            opening.result()
            while (value := read_next().result()) is not None:
                yield from self._convert_value(value)

    async def __aiter__(self) -> AsyncIterator[T]:
        for item in self._first_items:
            yield item
        with self._open_reader() as (opening, read_next):
            await asyncio.wrap_future(opening)
            while (value := await asyncio.wrap_future(read_next())) is not None:
                for item in self._convert_value(value):
                    yield item

    @contextmanager
    def _open_reader(self) -> Iterator[tuple[Future[Any], Callable[[], Future[Any]]]]:
        engine, account = self._client._engine, self._account
        reader_id = engine.allocate_id()
        with ExitStack() as resources:
            options: dict[str, object] = {"addresses": account, "signer": None}
            if not isinstance(account, Sequence):
                options["addresses"] = [self._client.network.format_address(account.public_key)]
                options["signer"] = resources.enter_context(self._client._register_signer(account))
            resources.callback(
                lambda: run_cleanup(engine.execute_call("close_reader", reader=reader_id))
            )
            options |= self._options
            yield (
                start_coroutine(
                    engine.execute_call("open_reader", reader=reader_id, options=options)
                ),
                lambda: start_coroutine(engine.execute_call("read_next", reader=reader_id)),
            )


def follow_feed(
    client: Client,
    account: Signer | str | Sequence[str],
    *,
    cursor: str | None = None,
    start: Literal["oldest", "latest"] = "oldest",
    indexer_urls: Sequence[str] | None = None,
    token: str | None = None,
) -> Reader[FeedEvent]:
    """Iterates over the incoming payments after `cursor`, or else from `start`, without an end.

    `account` is a key, or addresses at a public indexer or with its operator's `token`. Store an
    event's cursor with its payments, and discard a payment that you have: they can repeat.
    A repeated loop over the result starts where the first one has.
    """

    def convert_event(value: Any) -> list[FeedEvent]:
        payments = tuple(_convert_payments(value["payments"]))
        event = FeedEvent(**value | {"payments": payments})
        if start == "latest" and position["cursor"] is None:
            # A repeated loop would otherwise skip the payments since the first one's start.
            position["cursor"], reader._first_items = event.cursor, (event,)
        return [event]

    position = {"cursor": cursor, "start": start}
    reader = Reader(client, account, indexer_urls, token, {"feed": position}, convert_event)
    return reader


def read_history(
    client: Client,
    account: Signer | str,
    *,
    accept_missing_history: bool = False,
    indexer_urls: Sequence[str] | None = None,
    token: str | None = None,
) -> Reader[FinalPayment]:
    """Iterates over the debits and credits, newest first, and fails unless they are complete.

    `accept_missing_history` accepts an indexer's claim that some have expired or are missing.
    """
    kind = {"history": {"accept_missing_history": accept_missing_history}}
    return Reader(client, account, indexer_urls, token, kind, _convert_payments)


def search_payments(
    client: Client,
    account: Signer | str,
    *,
    reference: str | bytes | None = None,
    from_: date | str | None = None,
    to: date | str | None = None,
    utc_offset_minutes: int = 0,
    accept_missing_history: bool = False,
    indexer_urls: Sequence[str] | None = None,
    token: str | None = None,
) -> Reader[FinalPayment]:
    """Iterates over the debits and credits with the whole memo `reference`, newest first.

    `from_` and `to` are inclusive: days, which are `utc_offset_minutes` east of UTC, or times with
    a time zone. The indexer must claim the validators' counts, but it can omit a match unnoticed.
    """
    search = {
        "reference": reference.encode() if isinstance(reference, str) else reference,
        "dates": _encode_dates(from_, to, utc_offset_minutes),
        "accept_missing_history": accept_missing_history,
    }
    kind = {"search": search}
    return Reader(client, account, indexer_urls, token, kind, _convert_payments)


def read_daily_totals(
    client: Client,
    account: Signer | str,
    *,
    from_: date | str | None = None,
    to: date | str | None = None,
    utc_offset_minutes: int = 0,
    accept_missing_history: bool = False,
    indexer_urls: Sequence[str] | None = None,
    token: str | None = None,
) -> Reader[DailyTotals]:
    """Iterates over the days with payments, newest first. No certificate proves these sums.

    The parameters are those of `search_payments`.
    """
    dates = _encode_dates(from_, to, utc_offset_minutes)
    kind = {"totals": {"dates": dates, "accept_missing_history": accept_missing_history}}
    return Reader(client, account, indexer_urls, token, kind, _convert_totals)


def _convert_payments(values: Any) -> Iterable[FinalPayment]:
    return map(FinalPayment._from_value, values)


def _convert_totals(values: Any) -> Iterable[DailyTotals]:
    return map(DailyTotals._from_value, values)


def _encode_dates(
    from_: date | str | None, to: date | str | None, utc_offset_minutes: int
) -> dict[str, object]:
    first, last = (each.isoformat() if isinstance(each, date) else each for each in (from_, to))
    return {"from": first, "to": last, "utc_offset_minutes": utc_offset_minutes}
