"""Prints the coverage counts and the result of each check."""

import shutil
from pathlib import Path

from .checks import find_violations
from .record import Record

PRINTED_VIOLATIONS = 3


def report_run(record: Record, coverage: dict[str, int], directory: Path) -> int:
    """Returns the exit code. Deletes `directory` if every check passed and none was vacuous."""
    violations = find_violations(record)
    for name, count in coverage.items():
        print(f"{count or 'NONE':>8} {name}")
    for name, found in violations.items():
        print(f"VIOLATED {name}, {len(found)} times" if found else f"  passed {name}")
        for violation in found[:PRINTED_VIOLATIONS]:
            print(f"         {violation}")
    if all(coverage.values()) and not any(violations.values()):
        shutil.rmtree(directory)
        print("every promise held")
        return 0
    record.save(directory / "record.jsonl")
    print(f"FAILED: the record, the logs and the data are in {directory}")
    return 1
