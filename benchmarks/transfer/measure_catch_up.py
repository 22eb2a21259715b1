#!/usr/bin/env python3
"""Measures how fast an emptied follower catches up under the `peak` load, and the cost in latency.

Further arguments, such as `--check off` or `--rate 100000`, are passed to `cidrel bench`.
"""

import argparse
import json
import re
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from follower_return import fetch_newest_position, time_return, wait_until

REPLICA_NAME = "replica-2"
WARMUP_SECONDS = 2


class Experiment:
    def __init__(self, binary: str, directory: Path, bench_arguments: list[str]) -> None:
        self.binary = binary
        self.directory = directory
        self.bench_arguments = bench_arguments
        self.config_arguments = ["--config", str(directory / "cluster.toml")]
        self.result_path = directory / "result.json"

    def run_cluster_command(self, subcommand: str, *arguments: str) -> None:
        subprocess.run([self.binary, "cluster", subcommand, "--dir", self.directory, *arguments],
                       check=True, stdout=subprocess.DEVNULL)

    def start_bench(self, *arguments: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            [self.binary, "bench", *self.config_arguments, "--quiet", "--tolerate-lag", "--json",
             self.result_path, "--warmup", str(WARMUP_SECONDS), *self.bench_arguments, *arguments],
            stdout=subprocess.DEVNULL)

    def report_latency(self, label: str, bench: subprocess.Popen[bytes]) -> None:
        exit_status = bench.wait()
        result = json.loads(self.result_path.read_text())
        latency = result["latency"]
        violation_count = result.get("check", {}).get("violation_count", "unchecked")
        print(f"{label}: {result['commit_rate']:.0f}/s, p50 {latency['p50_us']:.0f} us, "
              f"p99 {latency['p99_us']:.0f} us, p99.9 {latency['p999_us']:.0f} us, "
              f"violations: {violation_count}", flush=True)
        if exit_status != 0:
            raise SystemExit(f"cidrel bench exited with status {exit_status}")

    def inject_round_trip(self, round_trip_us: int) -> None:
        subprocess.run([self.binary, "fault", *self.config_arguments, "network", "all", "all",
                        "--delay-us", str(round_trip_us // 2)],
                       check=True, stdout=subprocess.DEVNULL)

    def measure_catch_up(self, timeout_seconds: float) -> None:
        data_directory = self.directory / "data" / REPLICA_NAME
        self.run_cluster_command("stop-node", REPLICA_NAME)
        history_bytes = sum(path.stat().st_size for path in data_directory.glob("history/*"))
        shutil.rmtree(data_directory)
        idle_position = fetch_newest_position(self.directory)

        def has_load_started() -> bool:
            return fetch_newest_position(self.directory) > idle_position

        bench = self.start_bench("--duration", str(timeout_seconds))
        try:
            wait_until(has_load_started, 60)
            time.sleep(WARMUP_SECONDS)
            seconds = time_return(self.binary, self.directory, REPLICA_NAME, timeout_seconds, {
                "transferred": ("checkpoint_index", 1), "normal": ("replica_is_normal", 1)})
            bench.send_signal(signal.SIGINT)
        except BaseException:
            bench.kill()
            raise
        finally:
            log = (self.directory / "logs" / f"{REPLICA_NAME}.log").read_text()
            print(*log.splitlines()[-20:], sep="\n", flush=True)
        checkpoint_bytes = int(re.findall(r"fetched the checkpoint .*\((\d+) bytes\)", log)[-1])
        print(f"{checkpoint_bytes / 1e6:.0f} MB of checkpoint and {history_bytes / 1e6:.0f} MB of "
              "compressed history")
        for stage, elapsed in seconds.items():
            print(f"{stage} after {elapsed:.1f} s: "
                  f"{(checkpoint_bytes + history_bytes) / elapsed / 1e6:.0f} MB/s")
        self.report_latency("during the catch-up", bench)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("binary", help="the cidrel program")
    parser.add_argument("--data-dir", default="/var/tmp", help="the parent of the cluster's files")
    parser.add_argument("--base-port", default="7400")
    parser.add_argument("--durability", default="disk")
    parser.add_argument("--round-trip-us", type=int, default=0, help="injected between all nodes")
    parser.add_argument("--set", action="append", default=[], help="a setting of the cluster")
    parser.add_argument("--preload", default="10000000", help="credits before the first run")
    parser.add_argument("--duration", default="10", help="seconds of the first run")
    parser.add_argument("--timeout", type=float, default=600, help="seconds for the catch-up")
    options, bench_arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir=options.data_dir) as directory:
        experiment = Experiment(options.binary, Path(directory), bench_arguments)
        try:
            experiment.run_cluster_command(
                "start", "--base-port", options.base_port, "--durability", options.durability,
                "--proxies", "8", "--enable-faults",
                *(f"--set={setting}" for setting in options.set))
            experiment.inject_round_trip(options.round_trip_us)
            experiment.report_latency("before", experiment.start_bench(
                "--preload", options.preload, "--duration", options.duration))
            experiment.measure_catch_up(options.timeout)
        finally:
            experiment.run_cluster_command("stop")


if __name__ == "__main__":
    main()
