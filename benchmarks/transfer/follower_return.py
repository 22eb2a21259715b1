"""Starts a stopped follower of a local cluster, and times the stages of its return."""

import re
import subprocess
import time
import tomllib
import urllib.request
from collections.abc import Callable
from pathlib import Path

POLL_SECONDS = 0.1
# About 50 ms of the log at peak. The replicas report their metrics at slightly different times.
MAX_LAG_COMMANDS = 15_000

Metrics = dict[str, float]


def wait_until(condition: Callable[[], bool], timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"{condition.__name__} is still false after {timeout_seconds} s")
        time.sleep(POLL_SECONDS)


def read_metrics_addresses(directory: Path) -> dict[str, str]:
    config = tomllib.loads((directory / "cluster.toml").read_text())
    return {replica["name"]: replica["metrics_address"] for replica in config["replicas"]}


def fetch_metrics(address: str) -> Metrics:
    """Is empty unless the node answers. Polling `cidrel status` instead would raise the p99."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{address}/metrics", timeout=1) as response:
            text = response.read().decode()
    except OSError:
        return {}
    return {name: float(value)
            for name, value in re.findall(r"^cidrel_(\w+)\{.*\} (\S+)$", text, re.MULTILINE)}


def fetch_newest_position(directory: Path) -> float:
    return max(fetch_metrics(address).get("replica_commit_position", 0)
               for address in read_metrics_addresses(directory).values())


def time_return(binary: str, directory: Path, name: str, timeout_seconds: float,
                stages: dict[str, tuple[str, float]]) -> dict[str, float]:
    """Returns the seconds from the start of `name` to each of `stages`, and to "caught up".

    A stage is the name of a metric and its minimum.
    """
    address = read_metrics_addresses(directory)[name]
    seconds: dict[str, float] = {}
    start_time = time.monotonic()

    def has_caught_up() -> bool:
        metrics = fetch_metrics(address)
        reached_stages = [stage for stage, (metric, minimum) in stages.items()
                          if metrics.get(metric, 0) >= minimum]
        if metrics.get("replica_is_normal") and (metrics["replica_commit_position"]
                                                 + MAX_LAG_COMMANDS
                                                 > fetch_newest_position(directory)):
            reached_stages.append("caught up")
        for stage in reached_stages:
            seconds.setdefault(stage, round(time.monotonic() - start_time, 2))
        return "caught up" in seconds

    with subprocess.Popen([binary, "cluster", "start-node", "--dir", directory, name],
                          stdout=subprocess.DEVNULL):
        wait_until(has_caught_up, timeout_seconds)
    return seconds
