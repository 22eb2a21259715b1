#!/usr/bin/env python3
"""Kills all replicas of a local cluster, starts them again, and times the first commit.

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

from follower_return import wait_until

TIMEOUT_SECONDS = 60


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cidrel")
    parser.add_argument("directory", type=Path)
    arguments = parser.parse_args()
    # The benchmark runs this on its unreserved cores, and the replicas would inherit that set.
    os.sched_setaffinity(0, range(os.cpu_count() or 1))
    command = [arguments.cidrel, "status", "--json", f"--config={arguments.directory}/cluster.toml"]
    nodes = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)["nodes"]
    replicas = [node for node in nodes if node["name"].startswith("replica-")]
    host, _, port = nodes[-1]["client_address"].rpartition(":")
    for replica in replicas:
        os.kill(replica["pid"], signal.SIGKILL)

    def have_exited() -> bool:
        return not any(os.path.exists(f"/proc/{replica['pid']}") for replica in replicas)

    def has_committed() -> bool:
        with socket.create_connection((host, int(port))) as client:
            client.sendall(
                f"*3\r\n$10\r\nLOG.APPEND\r\n$36\r\n{uuid.uuid4()}\r\n$0\r\n\r\n".encode())
            return client.recv(1) == b"*"

    wait_until(have_exited, TIMEOUT_SECONDS)
    start_time = time.monotonic()
    starts = [subprocess.Popen([arguments.cidrel, "cluster", "start-node", "--dir",
                                arguments.directory, replica["name"]], stdout=subprocess.DEVNULL)
              for replica in replicas]
    wait_until(has_committed, TIMEOUT_SECONDS)
    print(f"first commit after {time.monotonic() - start_time:.2f} s", file=sys.stderr)
    for start in starts:
        start.wait()


if __name__ == "__main__":
    main()
