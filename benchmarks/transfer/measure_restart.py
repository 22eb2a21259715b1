#!/usr/bin/env python3
"""Kills a follower of a local cluster, starts it again, and times its return.

With --all-replicas, it kills and starts every replica, and times the first commit.
To run it under load, pass it to `cidrel bench --config DIRECTORY/cluster.toml --fault-command`.
"""

import argparse
import json
import os
import signal
import socket
import subprocess
import sys
import time
import uuid
from pathlib import Path
from typing import Any

from follower_return import time_return, wait_until

TIMEOUT_SECONDS = 60

NodeStatus = dict[str, Any]


def kill_replicas(replicas: list[NodeStatus]) -> None:
    def have_exited() -> bool:
        return not any(os.path.exists(f"/proc/{replica['pid']}") for replica in replicas)

    for replica in replicas:
        os.kill(replica["pid"], signal.SIGKILL)
    wait_until(have_exited, TIMEOUT_SECONDS)


def time_follower_restart(binary: str, directory: Path, follower: NodeStatus) -> None:
    kill_replicas([follower])
    seconds = time_return(binary, directory, follower["name"], TIMEOUT_SECONDS, {
        "opened": ("replica_executed_index", 1),
        "replayed": ("replica_executed_index", follower["executed_index"])})
    print(f"seconds after the start of {follower['name']}: {seconds}", file=sys.stderr)


def time_cluster_restart(binary: str, directory: Path, replicas: list[NodeStatus],
                         client_address: str) -> None:
    host, _, port = client_address.rpartition(":")

    def has_committed() -> bool:
        with socket.create_connection((host, int(port))) as client:
            client.sendall(
                f"*3\r\n$10\r\nLOG.APPEND\r\n$36\r\n{uuid.uuid4()}\r\n$0\r\n\r\n".encode())
            return client.recv(1) == b"*"

    kill_replicas(replicas)
    start_time = time.monotonic()
    starts = [subprocess.Popen([binary, "cluster", "start-node", "--dir", directory,
                                replica["name"]], stdout=subprocess.DEVNULL)
              for replica in replicas]
    wait_until(has_committed, TIMEOUT_SECONDS)
    print(f"first commit after {time.monotonic() - start_time:.2f} s", file=sys.stderr)
    for start in starts:
        start.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--all-replicas", action="store_true")
    parser.add_argument("cidrel")
    parser.add_argument("directory", type=Path)
    arguments = parser.parse_args()
    # The benchmark runs this on its unreserved cores, and the replicas would inherit that set.
    os.sched_setaffinity(0, range(os.cpu_count() or 1))
    command = [arguments.cidrel, "status", "--json", f"--config={arguments.directory}/cluster.toml"]
    nodes = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)["nodes"]
    replicas = [node for node in nodes if node["name"].startswith("replica-")]
    if arguments.all_replicas:
        time_cluster_restart(arguments.cidrel, arguments.directory, replicas,
                             nodes[-1]["client_address"])
    else:
        followers = [replica for replica in replicas if replica["role"] != "leader"]
        time_follower_restart(arguments.cidrel, arguments.directory, followers[-1])


if __name__ == "__main__":
    main()
