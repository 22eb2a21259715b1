#!/usr/bin/env python3
"""Kills a follower of a local cluster, starts it again, and times its return.

To run it under load, pass it to `cidrel bench --config DIRECTORY/cluster.toml --fault-command`.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

from follower_return import time_return, wait_until

TIMEOUT_SECONDS = 60


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cidrel")
    parser.add_argument("directory", type=Path)
    arguments = parser.parse_args()
    # The benchmark runs this on its unreserved cores, and the replica would inherit that set.
    os.sched_setaffinity(0, range(os.cpu_count() or 1))
    command = [arguments.cidrel, "status", "--json", f"--config={arguments.directory}/cluster.toml"]
    nodes = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)["nodes"]
    killed = [node for node in nodes
              if node["name"].startswith("replica-") and node["role"] != "leader"][-1]
    os.kill(killed["pid"], signal.SIGKILL)

    def has_exited() -> bool:
        return not os.path.exists(f"/proc/{killed['pid']}/exe")

    wait_until(has_exited, TIMEOUT_SECONDS)
    seconds = time_return(arguments.cidrel, arguments.directory, killed["name"], TIMEOUT_SECONDS, {
        "opened": ("replica_executed_index", 1),
        "replayed": ("replica_executed_index", killed["executed_index"])})
    print(f"seconds after the start of {killed['name']}: {seconds}", file=sys.stderr)


if __name__ == "__main__":
    main()
