"""Runs one network under faults, and prints the result of each check."""

import argparse
import asyncio
import shutil
import sys
import tempfile
from pathlib import Path

from .checks import find_violations
from .cluster import Cluster
from .coverage import count_coverage
from .record import Record
from .scenario import record_run

# One read must list every account, at most 4,096, and a run needs about 8.4 for each second.
DURATIONS_S = range(10, 451)
PRINTED_VIOLATIONS = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="checker/run", description=__doc__)
    parser.add_argument("--binary", type=Path, required=True, help="the quorumpay executable")
    parser.add_argument("--seed", type=int, default=1, help="selects the faults and the keys")
    parser.add_argument("--duration", type=int, default=30, help="the minimum seconds of faults")
    # The search for compatible quorums is exponential in the size of the committee.
    parser.add_argument("--validators", type=int, default=4, choices=range(4, 14))
    parser.add_argument(
        "--pruning",
        action="store_true",
        help="add checkpoints, pruning, exporters and their faults",
    )
    arguments = parser.parse_args()
    if arguments.duration not in DURATIONS_S:
        limits = f"{DURATIONS_S[0]} to {DURATIONS_S[-1]}"
        parser.error(f"--duration is {arguments.duration}, expected {limits}")
    return arguments


def print_report(record: Record) -> bool:
    """Returns whether every check passed and none was vacuous."""
    coverage, violations = count_coverage(record), find_violations(record)
    for name, count in coverage.items():
        print(f"{count or 'NONE':>8} {name}")
    for name, found in violations.items():
        print(f"VIOLATED {name}, {len(found)} times" if found else f"  passed {name}")
        for violation in found[:PRINTED_VIOLATIONS]:
            print(f"         {violation}")
    return all(coverage.values()) and not any(violations.values())


def main() -> int:
    arguments = parse_arguments()
    directory = Path(tempfile.mkdtemp(prefix="quorumpay-checker-"))
    print(f"seed {arguments.seed}, {arguments.validators} validators, in {directory}", flush=True)
    cluster = Cluster(arguments.binary.resolve(), directory / "network", arguments.validators)
    record = asyncio.run(record_run(cluster, arguments.seed, arguments.duration, arguments.pruning))
    if print_report(record):
        shutil.rmtree(directory)
        print("every promise held")
        return 0
    record.save(directory / "record.jsonl")
    print(f"FAILED: the record, the logs and the data are in {directory}")
    return 1


if __name__ == "__main__":
    sys.exit(main())
