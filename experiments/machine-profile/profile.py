"""Runs a scenario of scripts/measure-scenarios, and prints where the whole machine's CPU time goes.

It prints the cores that each command uses over time, and for one interval a perf profile by thread
and symbol, and the increments of one validator's, gateway's and relay's counters. It needs psutil.
"""

import argparse
import json
import os
import re
import resource
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from runpy import run_path

import psutil

SCENARIO_SCRIPT = run_path(str(Path(__file__).parents[2] / "scripts/measure-scenarios"))
SAMPLE_INTERVAL_S = 3
# The gateways use more cores than this once the warm-up has begun.
MIN_LOADED_CORE_COUNT = 0.1
MONITORED_PROCESSES = ("validator-3", "gateway-0", "relay-3")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIO_SCRIPT["SCENARIOS"])
    parser.add_argument("--executable", default="target/release/quorumpay")
    parser.add_argument("--validators", type=int, default=40)
    parser.add_argument("--rate-scale", type=float, default=1)
    parser.add_argument("--duration", type=float, default=20)
    parser.add_argument("--profile-at", type=float, default=18, help="seconds since the warm-up")
    parser.add_argument("--symbol-count", type=int, default=40)
    parser.add_argument("--without", nargs="*", default=[], help="kinds of traffic or faults")
    return parser.parse_args()


def read_counters(directory: Path) -> Counter[str]:
    counters: Counter[str] = Counter()
    for name in MONITORED_PROCESSES:
        config = tomllib.loads((directory / name / "config.toml").read_text())
        url = f"http://{config['admin']['listen']}/metrics"
        with suppress(OSError), urllib.request.urlopen(url, timeout=2) as response:
            pattern = r"^quorumpay_(\w+_(?:total|sum|count)\b\S*) (\S+)$"
            for key, value in re.findall(pattern, response.read().decode(), re.MULTILINE):
                if "validator=" not in key:
                    counters[re.sub(r'\w+=|"|_total|_seconds', "", key)] += round(float(value))
    return counters


def print_profile(path: Path, commands: dict[int, str], symbol_count: int) -> None:
    command = ["perf", "script", f"--input={path}", "--fields=comm,pid,ip,sym"]
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    threads: Counter[str] = Counter()
    symbols: Counter[str] = Counter()
    pattern = r"^ *(.*?) +(\d+) +([0-9a-f]+) (.*)$"
    for thread, pid, address, symbol in re.findall(pattern, output, re.MULTILINE):
        name = commands.get(int(pid), "other")
        threads[f"{name}/{thread.rstrip('0123456789')}"] += 1
        if address.startswith("ffff"):
            symbol = "kernel"
        elif re.search("ed25519_simd|dalek", symbol):
            symbol = "verification"
        elif "25519_scalarmulbase" in symbol:
            symbol = "signing"
        symbols[f"{name}/{symbol.replace('quorumpay_', '')[-45:]}"] += 1
    for counts in (threads, symbols):
        rows = counts.most_common(symbol_count)
        print(", ".join(f"{key} {count / counts.total():.1%}" for key, count in rows))


def monitor_run(process: psutil.Popen, directory: Path, options: argparse.Namespace) -> None:
    commands: dict[int, str] = {}
    cpu_times: dict[int, float] = defaultdict(float)
    sample_time, load_start_time, counters, perf = time.monotonic(), None, None, None
    while process.poll() is None:
        time.sleep(SAMPLE_INTERVAL_S)
        previous_time, sample_time = sample_time, time.monotonic()
        cores: dict[str, float] = defaultdict(float)
        for member in [process, *process.children(recursive=True)]:
            with suppress(psutil.Error, IndexError):
                name = commands.setdefault(member.pid, member.cmdline()[1])
                cpu_time = sum(member.cpu_times()[:2])
                cores[name] += (cpu_time - cpu_times[member.pid]) / (sample_time - previous_time)
                cpu_times[member.pid] = cpu_time
        if cores["gateway"] < MIN_LOADED_CORE_COUNT:
            continue
        load_start_time = load_start_time or sample_time
        elapsed_s = sample_time - load_start_time
        print(f"{elapsed_s:.0f}s", *(f"{name}={count:.1f}" for name, count in cores.items()))
        if counters:
            print(*(f"{key}={count}" for key, count in (read_counters(directory) - counters).items()))
            counters = None
        elif not perf and elapsed_s >= options.profile_at:
            counters = read_counters(directory)
            command = ["perf", "record", "-q", "-F299", "-o", directory / "perf.data", "-p"]
            pids = ",".join(str(pid) for pid in commands if psutil.pid_exists(pid))
            perf = subprocess.Popen([*command, pids, "sleep", str(SAMPLE_INTERVAL_S)])
    print_profile(directory / "perf.data", commands, options.symbol_count)


def main() -> None:
    options = parse_options()
    # perf opens one descriptor for each thread.
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    workload = SCENARIO_SCRIPT["SCENARIOS"][options.scenario]()
    SCENARIO_SCRIPT["resize_committee"](workload, options.validators)
    workload["duration_s"] = options.duration
    for key in ("traffic", "faults"):
        workload[key] = [
            entry
            for entry in workload.get(key, [])
            if entry["kind"] not in options.without and entry.get("at_s", 0) < options.duration
        ]
    with tempfile.TemporaryDirectory() as name:
        workload_path, report_path, directory = (Path(name, part) for part in ("w", "r", "cluster"))
        workload_path.write_text(SCENARIO_SCRIPT["format_toml_pairs"](workload, "\n"))
        command = [
            os.path.abspath(options.executable),
            "bench",
            f"--workload={workload_path}",
            f"--report={report_path}",
            f"--directory={directory}",
            f"--rate-scale={options.rate_scale}",
        ]
        process = psutil.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        monitor_run(process, directory, options)
        report = json.loads(report_path.read_text()) | {"steal_share": float("nan")}
    print(SCENARIO_SCRIPT["format_report"](report))
    print(SCENARIO_SCRIPT["format_timeline"](report))


if __name__ == "__main__":
    main()
