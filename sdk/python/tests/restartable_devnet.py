"""A devnet of one test, whose processes that test replaces."""

import json
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import httpx
from conftest import Devnet, wait_until


class RestartableDevnet(Devnet):
    def __init__(self, binary: str, description: dict[str, Any], stack: ExitStack) -> None:
        super().__init__(binary, description)
        self.binary, self.directory, self._stack = binary, Path(self.network_path).parent, stack
        self._admin_addresses = {each["name"]: each["admin"] for each in description["processes"]}

    def edit_config(self, name: str, old: str, new: str) -> None:
        path = self.directory / name / "config.toml"
        assert old in path.read_text()
        path.write_text(path.read_text().replace(old, new))

    def restart_process(self, name: str, *arguments: str, **environment: str) -> None:
        """Kills the process `name`, and runs the subcommand `arguments` with its configuration."""
        os.kill(self._process_ids[name], signal.SIGKILL)
        # Its files and ports are free once only the zombie of its main thread is left.
        threads = Path(f"/proc/{self._process_ids[name]}/task")
        wait_until(lambda: len(list_directory(threads)) <= 1 and self._get_status(name) is None)
        command = [self.binary, *arguments, "--config", str(self.directory / name / "config.toml")]
        with (self.directory / name / "output.log").open("a") as log:
            process = subprocess.Popen(command, stderr=log, env=os.environ | environment)
        self._stack.callback(self._stack.enter_context(process).kill)
        self._process_ids[name] = process.pid
        wait_until(lambda: self._get_status(name) == httpx.codes.OK)

    def _get_status(self, name: str) -> int | None:
        try:
            return httpx.get(f"http://{self._admin_addresses[name]}/ready").status_code
        except httpx.TransportError:
            return None


def list_directory(path: Path) -> list[str]:
    try:
        return os.listdir(path)
    except (FileNotFoundError, ProcessLookupError):
        return []


@contextmanager
def start_devnet(directory: Path) -> Iterator[RestartableDevnet]:
    binary = os.environ["QUORUMPAY_BINARY"]
    command = [binary, "devnet", "--json", "--directory", str(directory), "--opening-fee", "0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process, ExitStack() as stack:
        stack.callback(process.terminate)
        assert process.stdout
        yield RestartableDevnet(binary, json.loads(process.stdout.readline()), stack)
