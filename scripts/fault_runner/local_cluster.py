"""A cluster on loopback whose nodes are child processes, so that every exit status is known."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import time
from pathlib import Path
from typing import Any, Callable

Status = dict[str, Any]

EXIT_TIMEOUT_SECONDS = 60


class RunFailure(Exception):
    """The cluster broke a promise, crashed, or made no progress."""


def measure_resident_bytes(pid: int) -> int:
    """Includes the process's descendants. A process that has ended counts as 0."""
    try:
        page_count = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    except OSError:
        return 0
    return page_count * os.sysconf("SC_PAGE_SIZE") + sum(
        measure_resident_bytes(int(child)) for child in children)


class LocalCluster:
    def __init__(self, binary: Path, directory: Path, base_port: int, replica_count: int,
                 proxy_count: int) -> None:
        self.binary = binary
        self.directory = directory
        self.base_port = base_port
        self.config_path = directory / "cluster.toml"
        self.replicas = [f"replica-{index}" for index in range(replica_count)]
        self.proxies = [f"proxy-{index}" for index in range(proxy_count)]
        self.nodes = self.replicas + self.proxies
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def run_cidrel(self, *arguments: object, check: bool = True) -> str:
        command = [str(argument) for argument in (self.binary, *arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        if check and result.returncode != 0:
            raise RunFailure(f"{command} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def run_with_config(self, *arguments: object, check: bool = True) -> str:
        return self.run_cidrel(*arguments, "--config", self.config_path, check=check)

    def create(self, settings: list[str]) -> None:
        """Writes the configuration with the KEY=VALUE `settings`, and formats the replicas."""
        options = [f"--set={setting}" for setting in settings]
        for option, names in (("--replica", self.replicas), ("--proxy", self.proxies)):
            options += [f"{option}=127.0.0.1,{'abc'[index % 3]}" for index in range(len(names))]
        self.run_cidrel("init", "--dir", self.directory, "--base-port", self.base_port,
                        "--data-root", self.directory / "data", *options)
        (self.directory / "logs").mkdir()
        for name in self.replicas:
            self.run_with_config("format", "--name", name)

    def get_data_directory(self, name: str) -> Path:
        return self.directory / "data" / name

    def measure_disk_bytes(self) -> int:
        block_count = 0
        for directory, _, names in os.walk(self.directory):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    block_count += os.stat(os.path.join(directory, name)).st_blocks
        return 512 * block_count

    def get_log_path(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def start_process(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        with self.get_log_path(name).open("ab") as log:
            command = [self.binary, *arguments, "--config", self.config_path]
            return subprocess.Popen([str(argument) for argument in command], stdout=log,
                                    stderr=log, stdin=subprocess.DEVNULL)

    def start_nodes(self, *names: str) -> None:
        """Skips the nodes that run."""
        for name in names:
            if name not in self.processes:
                kind = "replica" if name in self.replicas else "proxy"
                self.processes[name] = self.start_process(name, kind, "--name", name)

    def signal_nodes(self, signal_number: int, *names: str) -> None:
        for name in names:
            if name in self.processes:
                self.processes[name].send_signal(signal_number)

    def stop_nodes(self, signal_number: int, *names: str) -> None:
        """Sends the signal to all of `names`, and waits for their exits."""
        self.signal_nodes(signal_number, *names)
        self.signal_nodes(signal.SIGCONT, *names)
        for name in [name for name in names if name in self.processes]:
            try:
                exit_status = self.processes[name].wait(EXIT_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                raise RunFailure(f"{name} still ran {EXIT_TIMEOUT_SECONDS} s after "
                                 f"signal {signal_number}") from None
            del self.processes[name]
            # SIGTERM ends a process that has yet to install its handler.
            if exit_status not in (0, -signal_number):
                raise RunFailure(f"{name} exited with {exit_status} on signal {signal_number}")

    def check_processes(self) -> None:
        for name, process in self.processes.items():
            if process.poll() is not None:
                raise RunFailure(f"{name} exited by itself with {process.returncode}")

    def get_statuses(self) -> dict[str, Status]:
        nodes = json.loads(self.run_with_config("status", "--json"))["nodes"]
        return {node["name"]: node for node in nodes}

    def fetch_tail(self, proxy: str) -> int | None:
        """Returns the reply to LOG.TAIL, which is ordered like a write, or None after 1 s."""
        address = ("127.0.0.1", self.base_port + self.proxies.index(proxy))
        try:
            with socket.create_connection(address, timeout=1) as connection:
                connection.sendall(b"*1\r\n$8\r\nLOG.TAIL\r\n")
                reply = connection.makefile("rb").readline()
        except OSError:
            return None
        return int(reply[1:]) if reply.startswith(b":") else None

    def wait_until(self, condition: Callable[[], bool], timeout: float, expected: str) -> float:
        """Returns the seconds that passed."""
        start_time = time.monotonic()
        while not condition():
            self.check_processes()
            if time.monotonic() - start_time > timeout:
                raise RunFailure(f"expected {expected} within {timeout:g} s")
            time.sleep(0.05)
        return time.monotonic() - start_time
