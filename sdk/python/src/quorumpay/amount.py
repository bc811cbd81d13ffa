"""Amounts are integers of base units, each a millionth of a coin. Text uses decimal coins."""

import re

from .codec import MAX_U64, check_integer
from .errors import FormatError

_UNITS_PER_COIN = 10**6
_AMOUNT_PATTERN = re.compile(r"0*([0-9]{1,14})(?:\.([0-9]{1,6}))?")


def parse_amount(text: str) -> int:
    """Converts decimal coins, such as "12.50", to base units."""
    match = _AMOUNT_PATTERN.fullmatch(text)
    if match is None:
        raise FormatError(f"amount {text!r} is not a number of up to 14 digits and 6 decimals")
    coins, fraction = match.groups(default="")
    return check_integer("amount in base units", int(coins + fraction.ljust(6, "0")), 0, MAX_U64)


def format_amount(units: int) -> str:
    """Converts base units to decimal coins, such as "12.500000"."""
    coins, fraction = divmod(check_integer("units", units, 0, MAX_U64), _UNITS_PER_COIN)
    return f"{coins}.{fraction:06}"
