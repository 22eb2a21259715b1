"""Starts a stopped follower of a local cluster, and times the stages of its return."""

import json
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

POLL_SECONDS = 0.1
# About 50 ms of the log at peak. The replicas report their status at slightly different times.
MAX_LAG_COMMANDS = 15_000

ReplicaStatus = dict[str, Any]


def wait_until(condition: Callable[[], bool], timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"{condition.__name__} is still false after {timeout_seconds} s")
        time.sleep(POLL_SECONDS)


def fetch_replicas(binary: str, directory: Path) -> dict[str, ReplicaStatus]:
    command = [binary, "status", "--json", "--config", str(directory / "cluster.toml")]
    output = subprocess.run(command, capture_output=True, check=False).stdout
    return {node["name"]: node for node in json.loads(output)["nodes"]
            if node["name"].startswith("replica-")}


def get_newest_position(replicas: dict[str, ReplicaStatus]) -> int:
    return max(int(status.get("commit_position", 0)) for status in replicas.values())


def time_return(binary: str, directory: Path, name: str, timeout_seconds: float,
                stages: dict[str, Callable[[ReplicaStatus], bool]]) -> dict[str, float]:
    """Returns the seconds from the start of `name` to each of `stages`, and to "caught up"."""
    seconds: dict[str, float] = {}
    start_time = time.monotonic()

    def has_caught_up() -> bool:
        replicas = fetch_replicas(binary, directory)
        status = replicas[name]
        reached_stages = [stage for stage, is_reached in stages.items() if is_reached(status)]
        if (status.get("state") == "normal"
                and status["commit_position"] + MAX_LAG_COMMANDS > get_newest_position(replicas)):
            reached_stages.append("caught up")
        for stage in reached_stages:
            seconds.setdefault(stage, round(time.monotonic() - start_time, 2))
        return "caught up" in seconds

    with subprocess.Popen([binary, "cluster", "start-node", "--dir", directory, name],
                          stdout=subprocess.DEVNULL):
        wait_until(has_caught_up, timeout_seconds)
    return seconds
