"""Amounts are integers of base units, each a millionth of a coin. Text uses decimal coins."""

from ._core import check_amount, evaluate_function


def parse_amount(text: str) -> int:
    """Converts decimal coins, such as "12.50", to base units."""
    return evaluate_function("parse_amount", text=text)


def format_amount(units: int) -> str:
    """Converts base units to decimal coins, such as "12.500000"."""
    return evaluate_function("format_amount", units=check_amount(units))
