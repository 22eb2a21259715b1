"""A local cluster, controlled only through the `cidrel` command line and signals."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any, Callable

from .connection import Address, Connection, parse_address

NodeStatus = dict[str, Any]
# A host's scheduler can delay a healthy node beyond the 1.2 s that `cidrel status` waits.
STATUS_ATTEMPT_COUNT = 5


def wait_until(condition: Callable[[], object], description: str, timeout_s: float = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {timeout_s} s")
        time.sleep(0.02)


def read_process_state(pid: int) -> str:
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]


def is_running(pid: int) -> bool:
    """A killed process keeps its sockets and file locks until its last thread has exited."""
    try:
        return read_process_state(pid) != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


class Cluster:
    def __init__(self, binary: Path, directory: Path, base_port: int) -> None:
        self.base_port = base_port
        self.binary = binary
        self.directory = directory
        self.config_file = directory / "cluster.toml"
        # The status of each node when it was last reachable.
        self.nodes: dict[str, NodeStatus] = {}

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_: object) -> None:
        if self.config_file.exists():
            self.stop_cluster()

    def run_command(self, *arguments: object) -> str:
        """Returns standard output. Raises RuntimeError with standard error after a failure."""
        words = [str(argument) for argument in (self.binary, *arguments)]
        result = subprocess.run(words, capture_output=True, text=True, timeout=180, check=False)
        if result.returncode != 0:
            raise RuntimeError(f"{' '.join(words)} exited with {result.returncode}: "
                               f"{result.stderr}")
        return result.stdout

    def create_cluster(self, *options: object) -> None:
        self.start_cluster("--base-port", self.base_port, *options)

    def start_cluster(self, *options: object) -> None:
        self.run_command("cluster", "start", "--dir", self.directory, *options)
        self.get_status()

    def stop_cluster(self) -> None:
        self.run_command("cluster", "stop", "--dir", self.directory)

    def start_node(self, name: str) -> None:
        self.run_command("cluster", "start-node", "--dir", self.directory, name)

    def inject_fault(self, *arguments: object) -> None:
        self.run_command("fault", "--config", self.config_file, *arguments)

    def get_status(self) -> dict[str, NodeStatus]:
        for _ in range(STATUS_ATTEMPT_COUNT):
            output = self.run_command("status", "--config", self.config_file, "--json")
            status = {node["name"]: node for node in json.loads(output)["nodes"]}
            if not any(map(self.has_missed_status_timeout, status.values())):
                break
        self.nodes.update({name: node for name, node in status.items() if node["reachable"]})
        return status

    def has_missed_status_timeout(self, status: NodeStatus) -> bool:
        """Whether the call timed out although the node's process is neither paused nor dead."""
        try:
            return (not status["reachable"] and "Connection timed out" in status["reason"]
                    and read_process_state(self.get_pid(status["name"])) not in "TZ")
        except (FileNotFoundError, ProcessLookupError):
            return False

    def get_names(self, kind: str) -> list[str]:
        return sorted(name for name in self.nodes if name.startswith(kind))

    def get_addresses(self) -> list[Address]:
        return [parse_address(self.nodes[n]["client_address"]) for n in self.get_names("proxy")]

    def connect_to_proxy(self, index: int = 0) -> Connection:
        return Connection(("127.0.0.1", self.base_port + index), timeout_s=30)

    def get_leader(self) -> str:
        """Returns the leader of the highest view in the latest status."""
        return max(self.get_names("replica"),
                   key=lambda n: (self.nodes[n]["role"] == "leader", self.nodes[n]["view"]))

    def get_pid(self, name: str) -> int:
        return int((self.directory / "run" / f"{name}.pid").read_text())

    def signal_nodes(self, names: list[str], signal_number: signal.Signals) -> None:
        """Sends the signal, and waits for the exit after SIGKILL or SIGTERM."""
        pids = [self.get_pid(name) for name in names]
        for pid in pids:
            os.kill(pid, signal_number)
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            wait_until(lambda: not any(map(is_running, pids)), f"exit of {names}")

    def wait_until_ready(self) -> None:
        def is_ready() -> bool:
            if exited := [name for name in self.nodes if not is_running(self.get_pid(name))]:
                raise RuntimeError(f"{exited} exited without an injected cause")
            return all(node.get("ready") for node in self.get_status().values())

        try:
            wait_until(is_ready, "readiness of all nodes")
        except TimeoutError as error:
            reasons = {name: node["reason"] for name, node in self.get_status().items()}
            raise TimeoutError(f"{error}: {reasons}") from error

    def wait_until_committed(self, position: int) -> None:
        wait_until(lambda: all(node.get("commit_position", -1) >= position
                               for name, node in self.get_status().items() if "replica" in name),
                   f"commit_position {position} on all replicas")

    def wait_until_converged(self) -> None:
        def is_converged() -> bool:
            status = self.get_status()
            states = {(status[name].get("commit_position"), status[name].get("state_hash"))
                      for name in self.get_names("replica")}
            return len(states) == 1 and states != {(None, None)}

        wait_until(is_converged, "equal commit_position and state_hash on all replicas")
