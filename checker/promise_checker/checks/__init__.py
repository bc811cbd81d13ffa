"""One check for each promise. A check yields a description of each violation."""

from collections.abc import Callable, Iterator

from ..evidence import Evidence
from ..record import Record
from . import clients, history, reads, services, settlement

CHECKS: dict[str, Callable[[Evidence], Iterator[str]]] = {
    name.removeprefix("check_"): function
    for module in (settlement, reads, clients, services, history)
    for name, function in vars(module).items()
    if name.startswith("check_")
}


def find_violations(record: Record) -> dict[str, list[str]]:
    evidence = Evidence(record)
    return {name: list(check(evidence)) for name, check in CHECKS.items()}
