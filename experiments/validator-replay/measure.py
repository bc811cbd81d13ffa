"""Measures validators under the traffic of replay_batches, which take turns in slices of 250 ms.

Usage: measure.py RUN_COUNT VARIANT...
A variant is a comma-separated list of KEY=VALUE: a key of DEFAULTS, or an environment variable.
"""

import collections
import json
import os
import re
import shutil
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

PROGRAM_DIRECTORY = Path(__file__).resolve().parent
WORK_DIRECTORY = Path.cwd()
ACCOUNT_COUNT, GATEWAY_COUNT, WARMUP_S = 16_000_000, 6, 1
DURATION_S = int(os.environ.get("DURATION_S", 4))
DEFAULTS = {"binary": "base", "workers": "4", "delay_us": "10000", "rate": "200000", "flags": "", "cores": "0-2"}


def prepare_network(directory: Path, port: int, variant: dict[str, str]) -> Path:
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    (directory / "workload.toml").write_text(
        f'name="replay"\nseed=9\naccounts={ACCOUNT_COUNT}\nwarmup_s={WARMUP_S}\nduration_s={DURATION_S}\n'
        '[[traffic]]\nname="retail"\nkind="payment"\nrate=1\n'
    )
    # Only the first validator is on the prepared host.
    validators = ",".join(f"127.0.0.{1 + bool(index)}:{port + index}" for index in range(40))
    gateways = ",".join(f"127.0.0.2:{7900 + index}" for index in range(GATEWAY_COUNT))
    subprocess.run(
        [PROGRAM_DIRECTORY / DEFAULTS["binary"], "bench", "prepare", "--workload", directory / "workload.toml"]
        + ["--directory", directory, "--host", "127.0.0.1", "--validators", validators, "--gateways", gateways]
        + ["--genesis", WORK_DIRECTORY / "genesis.bin"],
        check=True,
        stdout=subprocess.DEVNULL,
        stderr=(directory / "prepare.log").open("w"),
    )
    config = directory / "validator-0/config.toml"
    text = re.sub(r"worker_threads = .*\n", "", config.read_text())
    config.write_text(f"worker_threads = {variant['workers']}\n{text}")
    return config


def sample_counters(process_id: int, port: int) -> dict[str, float]:
    counters: dict[str, float] = collections.defaultdict(float)
    for task in Path(f"/proc/{process_id}/task").iterdir():
        name = "main" if task.name == str(process_id) else (task / "comm").read_text().strip()
        run_ns, _, switch_count = map(int, (task / "schedstat").read_text().split())
        counters[f"thread {name}"] += run_ns / 1e3
        counters["switch_count"] += switch_count
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = opener.open(f"http://127.0.0.1:{port + 1000}/metrics").read().decode()
    counters |= {name: float(value) for name, value in re.findall(r"_(commit_seconds_\w+) (\S+)\n", metrics)}
    counters["steal_ticks"] = int(Path("/proc/stat").read_text().split()[8])
    return counters


def format_result(variant: dict[str, str], report: dict, start: dict[str, float], end: dict[str, float]) -> str:
    delta = {name: value - start[name] for name, value in end.items()}
    batch_count = report["batch_count"]
    transfer_count = batch_count * report["batch_size"]
    threads = {name[7:]: value / transfer_count for name, value in delta.items() if name.startswith("thread ")}
    return " ".join(
        [
            f"us={sum(threads.values()):.2f}",
            "vote_ms={:.2f}/{:.2f}/{:.2f}".format(*report["vote_ms"]),
            "ack_ms={:.2f}".format(*report["acknowledgment_ms"]),
            f"switches={delta['switch_count'] / batch_count:.1f}",
            f"commits={delta['commit_seconds_count'] / batch_count:.2f}",
            f"commit_ms={delta['commit_seconds_sum'] / delta['commit_seconds_count'] * 1e3:.2f}",
            f"steal={delta['steal_ticks']:.0f}",
            *(f"{name}={value:.2f}" for name, value in threads.items() if value > 0.02),
            *report["violations"],
        ]
    )


def measure_variants(arguments: list[str]) -> None:
    variants = [DEFAULTS | dict(pair.split("=") for pair in text.split(",")) for text in arguments]
    ports = [7000 + 50 * index for index in range(len(variants))]
    validators, replays = [], []
    try:
        for variant, port in zip(variants, ports):
            directory = WORK_DIRECTORY / f"network-{port}"
            config = prepare_network(directory, port, variant)
            command = ["taskset", "-c", variant["cores"], PROGRAM_DIRECTORY / variant["binary"], "validator", "run"]
            log = (directory / "validator.log").open("w")
            validators.append(subprocess.Popen([*command, "--config", config], env=os.environ | variant, stderr=log))
            command = ["taskset", "-c", "4-7", PROGRAM_DIRECTORY / "replay_batches", directory / "workload.toml"]
            command += [directory / "network.toml", "genesis.bin", "transfers.bin", variant["rate"]]
            command += [variant["delay_us"], *variant["flags"].split("+")]
            slices = {"REPLAY_SLICE_INDEX": str(len(replays)), "REPLAY_SLICE_COUNT": str(len(variants))}
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            replays.append(subprocess.Popen(command, env=os.environ | slices, text=True, **pipes))
            assert replays[-1].stdout.readline() == "prepared\n"
        start_time, samples = time.time() + 0.5, []
        time_scale = 1 if len(variants) == 1 else len(variants) * 1.08
        for replay in replays:
            print(start_time, file=replay.stdin, flush=True)
        for offset_s in (WARMUP_S, WARMUP_S + DURATION_S):
            time.sleep(max(0, start_time + offset_s * time_scale - 0.003 - time.time()))
            samples.append([sample_counters(process.pid, port) for process, port in zip(validators, ports)])
            if "PERF" in os.environ and offset_s == WARMUP_S:
                options = ["-F", "4000", "-p", str(validators[0].pid), "-o", os.environ["PERF"]]
                subprocess.run(["perf", "record", "-q", *options, "sleep", str(DURATION_S - 1)], check=True)
        for text, variant, replay, start, end in zip(arguments, variants, replays, *samples):
            print(file=replay.stdin, flush=True)
            print(text, format_result(variant, json.loads(replay.stdout.readline()), start, end), flush=True)
    finally:
        for process in validators + replays:
            process.kill()
            process.wait()


if __name__ == "__main__":
    for _ in range(int(sys.argv[1])):
        measure_variants(sys.argv[2:])
