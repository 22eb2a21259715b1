"""Runs the cidrel binary, and local clusters of it, for the tests.

CIDREL_BINARY selects the binary; the default is build/release/cidrel.
CIDREL_TEST_PORTS=FIRST-END[,FIRST-END...] limits the clusters to the ports from FIRST to END - 1.
"""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
import tomllib
import urllib.error
import urllib.request
from pathlib import Path

import redis

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("CIDREL_BINARY", REPOSITORY / "build/release/cidrel")).resolve()
IS_SANITIZED = BINARY.parent.name in ("asan", "tsan")
PORT_RANGE_SIZE = 1000
# The default avoids the ports of tests/audit and of a default cluster, and the ephemeral ones.
PORT_INTERVALS = os.environ.get("CIDREL_TEST_PORTS", "9000-32000,61000-65000").split(",")
BASE_PORTS = [port for interval in PORT_INTERVALS
              for port in range(*map(int, interval.split("-")), PORT_RANGE_SIZE)]
# A host's scheduler can delay a healthy node beyond the 1.2 s that `cidrel status` waits.
STATUS_ATTEMPT_COUNT = 5


def run_command(*arguments, check=True, timeout=300, **options):
    """Returns the CompletedProcess, with text output. With `check`, asserts exit status 0."""
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True,
                            text=True, timeout=timeout, **options)
    assert not check or result.returncode == 0, \
        f"{result.args} exited with {result.returncode}:\n{result.stdout}\n{result.stderr}"
    return result


def run_cidrel(*arguments, **options):
    return run_command(BINARY, *arguments, **options)


def wait_until(condition, timeout=60):
    """Returns the first truthy result of `condition()`."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        assert time.monotonic() < deadline, f"{condition} was still false after {timeout} s"
        time.sleep(0.05)
    return result


def read_process_state(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]


def is_process_running(pid):
    """A zombie counts as ended once its other threads have ended too."""
    try:
        return read_process_state(pid) != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def is_port_range_free(base_port):
    for port in range(base_port, base_port + PORT_RANGE_SIZE):
        with socket.socket() as probe:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                return False
    return True


@contextlib.contextmanager
def reserve_port_range():
    """Yields the first of 1000 free ports, outside the kernel's ephemeral range.

    A cluster leaves the offsets 950 to 999 to the test. A UDP socket on the last port is the
    reservation: it excludes other test processes, and ends with this one.
    """
    def reserve_free_range():
        for base_port in BASE_PORTS:
            reservation = socket.socket(type=socket.SOCK_DGRAM)
            with contextlib.suppress(OSError):
                # Before the probes, which would otherwise occupy the ports of another test.
                reservation.bind(("127.0.0.1", base_port + PORT_RANGE_SIZE - 1))
                if is_port_range_free(base_port):
                    return base_port, reservation
            reservation.close()
        return None

    base_port, reservation = wait_until(reserve_free_range, timeout=600)
    with reservation:
        yield base_port


class Cluster:
    """A `cidrel cluster` directory. `command` is the binary, after any wrapper."""

    def __init__(self, directory, base_port, command=(BINARY,)):
        self.directory = Path(directory)
        self.base_port = base_port
        self.command = command
        self.config_path = self.directory / "cluster.toml"

    def run_cidrel(self, *arguments, **options):
        return run_command(*self.command, *arguments, **options)

    def run_with_config(self, subcommand, *arguments, **options):
        """Runs `cidrel SUBCOMMAND ARGUMENTS --config FILE`."""
        return self.run_cidrel(subcommand, *arguments, "--config", self.config_path, **options)

    def run_with_directory(self, subcommand, *arguments, **options):
        """Runs `cidrel cluster SUBCOMMAND --dir DIR ARGUMENTS`."""
        return self.run_cidrel("cluster", subcommand, "--dir", self.directory, *arguments,
                               **options)

    def start(self, *arguments, **options):
        if not self.config_path.exists():
            arguments += ("--base-port", self.base_port)
        return self.run_with_directory("start", *arguments, **options)

    def stop(self):
        self.run_with_directory("stop")

    def reformat_replicas(self):
        """Deletes the data of the stopped cluster, and founds a new log."""
        shutil.rmtree(self.directory / "data")
        for name in self.list_node_names("replicas"):
            self.run_with_config("format", "--name", name)

    def start_node(self, name):
        self.run_with_directory("start-node", name)

    def stop_node(self, name):
        self.run_with_directory("stop-node", name)

    def inject_fault(self, *arguments):
        self.run_with_config("fault", *arguments)

    def read_config(self):
        return tomllib.loads(self.config_path.read_text())

    def list_node_names(self, *kinds):
        """`kinds` are "replicas" and "proxies"; the default is both."""
        config = self.read_config()
        return [node["name"] for kind in kinds or ("replicas", "proxies") for node in config[kind]]

    def get_data_directory(self, name):
        return self.directory / "data" / name

    def read_log(self, name):
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def get_pid(self, name):
        """Returns the PID of the node's latest process, also while it is paused."""
        return int((self.directory / "run" / f"{name}.pid").read_text())

    def signal_node(self, name, signal_number):
        os.kill(self.get_pid(name), signal_number)

    def kill_nodes(self, *names):
        """Sends SIGKILL to all of `names`, then waits for their end."""
        pids = [self.get_pid(name) for name in names]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not any(map(is_process_running, pids)))

    def get_status(self):
        """Returns each node's status object by name."""
        for _ in range(STATUS_ATTEMPT_COUNT):
            nodes = json.loads(self.run_with_config("status", "--json").stdout)["nodes"]
            if not any(map(self.has_missed_status_timeout, nodes)):
                break
        return {node["name"]: node for node in nodes}

    def has_missed_status_timeout(self, status):
        """Whether the call timed out although the node's process is neither paused nor dead."""
        try:
            return (not status["reachable"] and "Connection timed out" in status["reason"]
                    and read_process_state(self.get_pid(status["name"])) not in "TZ")
        except (FileNotFoundError, ProcessLookupError):
            return False

    def get_node_status(self, name):
        """Waits until the node answers."""
        def fetch_status():
            status = self.get_status()[name]
            return status if status["reachable"] else None

        return wait_until(fetch_status)

    def get_metric(self, name, metric):
        """Returns the first sample of `cidrel_<metric>` on the node `name`."""
        return self.get_metrics(name)[metric]

    def get_metrics(self, name):
        """Returns the first sample of each metric of the node, by its name without `cidrel_`."""
        samples = re.findall(r"^cidrel_(\w+)\S* (\S+)", self.fetch_metrics_page(name), re.M)
        return {metric: float(value) for metric, value in reversed(samples)}

    def fetch_metrics_page(self, name):
        """Waits while the node answers 503, which it does if its event loop is 1 s behind."""
        config = self.read_config()
        address, = (node["metrics_address"] for node in config["replicas"] + config["proxies"]
                    if node["name"] == name)

        def fetch_page():
            try:
                with urllib.request.urlopen(f"http://{address}/metrics") as page:
                    return page.read().decode()
            except urllib.error.HTTPError as error:
                if error.code != 503:
                    raise
                return None

        return wait_until(fetch_page)

    def wait_until_ready(self, *names):
        """The default is every node."""
        unready_statuses = []

        def are_nodes_ready():
            statuses = self.get_status()
            unready_statuses[:] = [statuses[name] for name in names or statuses
                                   if not statuses[name].get("ready")]
            return not unready_statuses

        try:
            wait_until(are_nodes_ready)
        except AssertionError as error:
            raise AssertionError(f"these nodes are not ready: {unready_statuses}") from error

    def wait_for_leader(self):
        """Returns the name of the normal leader with the highest view."""
        leaders = wait_until(lambda: [
            node for node in self.get_status().values()
            if node.get("role") == "leader" and node["state"] == "normal"])
        return max(leaders, key=lambda node: node["view"])["name"]

    def list_followers(self):
        leader = self.wait_for_leader()
        return [name for name in self.list_node_names("replicas") if name != leader]

    def get_client_port(self, proxy_index=0):
        return self.base_port + proxy_index

    def connect_client(self, proxy_index=0, **options):
        """Returns a redis.Redis; send commands with execute_command()."""
        options.setdefault("socket_timeout", 60)
        return redis.Redis("127.0.0.1", self.get_client_port(proxy_index), **options)
