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
import time
from typing import Any

TIMEOUT_SECONDS = 60
POLL_SECONDS = 0.05
# About 50 ms of batches at peak load.
MAX_LAG_ENTRIES = 2000


def fetch_replicas(cidrel: str, directory: str) -> list[dict[str, Any]]:
    command = [cidrel, "status", "--json", "--config", f"{directory}/cluster.toml"]
    output = subprocess.run(command, capture_output=True, check=False).stdout
    return [node for node in json.loads(output)["nodes"] if node["name"].startswith("replica-")]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cidrel")
    parser.add_argument("directory")
    arguments = parser.parse_args()
    # The benchmark runs this on its unreserved cores, and the replica would inherit that set.
    os.sched_setaffinity(0, range(os.cpu_count() or 1))
    replicas = fetch_replicas(arguments.cidrel, arguments.directory)
    index = max(index for index, status in enumerate(replicas) if status["role"] != "leader")
    killed = replicas[index]
    os.kill(killed["pid"], signal.SIGKILL)
    start_command = [arguments.cidrel, "cluster", "start-node", "--dir", arguments.directory]
    while os.path.exists(f"/proc/{killed['pid']}/exe"):
        time.sleep(POLL_SECONDS)
    start_time = time.monotonic()
    seconds: dict[str, float] = {}
    with subprocess.Popen([*start_command, killed["name"]], stdout=subprocess.DEVNULL):
        while "caught up" not in seconds:
            elapsed = time.monotonic() - start_time
            if elapsed > TIMEOUT_SECONDS:
                raise SystemExit(f"{killed['name']} has not caught up; reached {seconds}")
            replicas = fetch_replicas(arguments.cidrel, arguments.directory)
            executed_index = replicas[index].get("executed_index", 0)
            commit_point = max(status.get("commit_point", 0) for status in replicas)
            for stage, is_reached in {
                "opened": executed_index > 0,
                "replayed": executed_index >= killed["executed_index"],
                "caught up": executed_index + MAX_LAG_ENTRIES >= commit_point,
            }.items():
                if is_reached:
                    seconds.setdefault(stage, round(time.monotonic() - start_time, 2))
            time.sleep(POLL_SECONDS)
    print(f"seconds after the start of {killed['name']}: {seconds}", file=sys.stderr)


if __name__ == "__main__":
    main()
