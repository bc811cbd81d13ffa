"""Runs one network under faults, and prints the result of each check."""

import argparse
import asyncio
import sys
import tempfile
from functools import partial
from pathlib import Path

from .cluster import Cluster, create_network
from .coverage import count_coverage
from .partitions import enter_network_namespace
from .report import report_run
from .scenario import Scenario, record_run

# One read must list every account, at most 4,096, and a run needs about 8.4 for each second.
DURATIONS_S = range(10, 451)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="checker/run", description=__doc__)
    parser.add_argument("--binary", type=Path, required=True, help="the quorumpay executable")
    parser.add_argument("--seed", type=int, default=1, help="selects the faults and the keys")
    parser.add_argument("--duration", type=int, default=30, help="the minimum seconds of faults")
    parser.add_argument("--validators", type=int, default=4, choices=range(4, 41), metavar="4..40")
    parser.add_argument("--partitions", action="store_true", help="cut processes off; needs root")
    parser.add_argument("--postgres-url", help="an empty database for two wallet service instances")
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


def main() -> int:
    arguments = parse_arguments()
    if arguments.partitions:
        enter_network_namespace()
    directory = Path(tempfile.mkdtemp(prefix="quorumpay-checker-"))
    print(f"seed {arguments.seed}, {arguments.validators} validators, in {directory}", flush=True)
    create_network(arguments.binary.resolve(), directory / "network", arguments.validators)
    cluster = Cluster(arguments.binary.resolve(), directory / "network")
    create_scenario = partial(
        Scenario,
        seed=arguments.seed,
        duration_s=arguments.duration,
        postgres_url=arguments.postgres_url,
    )
    options = {"has_pruning": arguments.pruning, "has_partitions": arguments.partitions}
    record = asyncio.run(record_run(cluster, arguments.seed, create_scenario, **options))
    return report_run(record, count_coverage(record), directory)


if __name__ == "__main__":
    sys.exit(main())
