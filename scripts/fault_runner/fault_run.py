"""Runs seeded random faults on a local cluster under `cidrel bench`, which checks every reply.

After each round of faults, writes must commit again without an operator. At the end every replica
must be ready, with the same state hash. The exit status is 0 only if all of that held.
"""

import argparse
import contextlib
import json
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from fault_schedule import FaultSchedule, log_event
from local_cluster import LocalCluster, RunFailure, measure_resident_bytes

REPOSITORY = Path(__file__).resolve().parents[2]
LOG_BYTES_PER_COMMAND = 150
PROGRESS_TIMEOUT_SECONDS = 30
READINESS_TIMEOUT_SECONDS = 120
CHECK_TIMEOUT_SECONDS = 600
ABORTED_CHECK_TIMEOUT_SECONDS = 30


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True,
                        help="a new directory; its data is deleted if the run passes")
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "build/release/cidrel")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    parser.add_argument("--duration", type=float, default=60, help="seconds of faults")
    parser.add_argument("--durability", choices=["disk", "memory"], default="disk")
    parser.add_argument("--replicas", type=int, choices=[3, 5, 7], default=5)
    parser.add_argument("--proxies", type=int, default=3)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--rate", type=int, default=20_000, help="commands per second")
    parser.add_argument("--connections", type=int, default=600)
    parser.add_argument("--pipeline", type=int, default=1)
    parser.add_argument("--retention", type=int, default=75,
                        help="seconds of load for which log entries and request IDs are kept")
    parser.add_argument("--max-disk-gb", type=float, default=40,
                        help="the run fails if its directory grows beyond this")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    return parser.parse_args()


def list_settings(arguments: argparse.Namespace) -> list[str]:
    """The retention limits bound the disk, and leave the checker time to read the log."""
    retained_count = arguments.rate * arguments.retention
    return [f"durability={arguments.durability}", "enable_faults=true",
            f"log.retention_bytes={retained_count * LOG_BYTES_PER_COMMAND}",
            f"dedup.retention_commands={retained_count}",
            f"dedup.max_batch_age_commands={retained_count // 4}",
            "wal.max_bytes=536870912", "scrub.interval_ms=10000", "log.scrub_interval_ms=10000",
            *arguments.set]


class FaultRun:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.cluster = LocalCluster(arguments.binary.resolve(), arguments.dir.resolve(),
                                    arguments.base_port, arguments.replicas, arguments.proxies)
        self.schedule = FaultSchedule(self.cluster)
        self.result_path = self.cluster.directory / "bench.json"
        self.bench: subprocess.Popen[bytes] | None = None
        self.max_progress_seconds = 0.0
        self.max_readiness_seconds = 0.0
        self.max_disk_gb = 0.0
        self.max_memory_gb = 0.0

    def start_load(self) -> None:
        arguments = self.arguments
        self.bench = self.cluster.start_process(
            "bench", "bench", "--rate", arguments.rate, "--connections", arguments.connections,
            "--pipeline", arguments.pipeline, "--accounts", 1_000_000, "--seed", arguments.seed,
            "--duration", arguments.duration + CHECK_TIMEOUT_SECONDS, "--warmup", 0,
            "--wait", "sleep", "--workers", arguments.rate // 40_000 + 1, "--check", "stream",
            "--back-office-share", 0.1, "--tolerate-unavailability", "--json", self.result_path)

    def report_aborted_check(self) -> None:
        """Ends the load, and prints the violations so far and how much was checked."""
        if not self.bench:
            return
        self.bench.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.bench.wait(ABORTED_CHECK_TIMEOUT_SECONDS)
        output = self.cluster.get_log_path("bench").read_text(errors="replace")
        lines = output.splitlines()
        count_lines = [line for line in lines if " violations" in line] or ["nothing was checked"]
        print(f"the output of the load ends with:\n{output[-4000:]}")
        print(f"the last state of the check: {count_lines[-1]}",
              *(line for line in lines if line.startswith("violation: ")), sep="\n", flush=True)

    def wait_for_progress(self, proxies: list[str]) -> None:
        """Waits until each of `proxies` has reported a tail beyond the first that any reported."""
        tails: list[int] = []
        pending = set(proxies)

        def has_tail_advanced() -> bool:
            if self.bench and self.bench.poll() is not None:
                raise RunFailure("the load ended early")
            for proxy in sorted(pending):
                if (tail := self.cluster.fetch_tail(proxy)) is not None:
                    tails.append(tail)
                    if tail > tails[0]:
                        pending.remove(proxy)
            return not pending

        seconds = self.cluster.wait_until(has_tail_advanced, PROGRESS_TIMEOUT_SECONDS,
                                          f"commits through {proxies}")
        self.max_progress_seconds = max(self.max_progress_seconds, seconds)
        log_event(f"  progress after {seconds:.2f} s, at position {tails[-1]}")

    def wait_for_readiness(self) -> None:
        def are_nodes_ready() -> bool:
            statuses = self.cluster.get_statuses()
            self.schedule.observe_statuses(statuses)
            return all(status.get("ready") for status in statuses.values())

        seconds = self.cluster.wait_until(are_nodes_ready, READINESS_TIMEOUT_SECONDS,
                                          "every node to be ready")
        self.schedule.observe_ready_cluster()
        self.max_readiness_seconds = max(self.max_readiness_seconds, seconds)
        log_event(f"  ready after {seconds:.2f} s")

    def check_resources(self) -> None:
        disk_gb = self.cluster.measure_disk_bytes() / 1e9
        node_gb = sum(map(measure_resident_bytes,
                          (process.pid for process in self.cluster.processes.values()))) / 1e9
        load_gb = measure_resident_bytes(self.bench.pid) / 1e9 if self.bench else 0
        self.max_disk_gb = max(self.max_disk_gb, disk_gb)
        self.max_memory_gb = max(self.max_memory_gb, node_gb + load_gb)
        log_event(f"  disk {disk_gb:.1f} GB, memory of the nodes {node_gb:.1f} GB "
                  f"and of the load {load_gb:.1f} GB")
        if disk_gb > self.arguments.max_disk_gb:
            raise RunFailure(f"{disk_gb:.1f} GB of disk exceed --max-disk-gb")

    def run_round(self, index: int) -> None:
        schedule = self.schedule
        schedule.begin_round(f"{self.arguments.seed}/{index}")
        generator = random.Random(schedule.random.random())
        log_event(f"round {index}: the leader is {schedule.leader}")
        for _ in range(generator.choice([1, 1, 2, 2, 3, 4])):
            schedule.inject_random_fault()
            time.sleep(generator.choice([0, 0.02, 0.05, 0.3, 1]))
        time.sleep(generator.choice([0, 0, 0.2, 1, 2, 5]))
        if schedule.has_connected_majority() and generator.random() < 0.7:
            self.wait_for_progress(schedule.list_intact_proxies())
        generator.shuffle(schedule.repairs)
        log_event("  ending the faults")
        while schedule.repairs:
            schedule.repairs.pop()()
            time.sleep(generator.choice([0, 0, 0.05, 0.3]))
        self.wait_for_progress(self.cluster.proxies)
        # The other rounds begin while replicas are still catching up.
        if generator.random() < 0.4:
            self.wait_for_readiness()
            time.sleep(generator.choice([0, 1, 3]))

    def finish_load(self) -> dict[str, object]:
        assert self.bench
        self.bench.terminate()
        if self.bench.wait(CHECK_TIMEOUT_SECONDS) != 0:
            raise RunFailure("the check failed")
        result = json.loads(self.result_path.read_text())
        return {key: result[key] for key in ("check", "errors", "view_changes")}

    def compare_state_hashes(self) -> str:
        hashes: list[str] = []

        def are_commit_points_equal() -> bool:
            statuses = [status for name, status in self.cluster.get_statuses().items()
                        if name in self.cluster.replicas]
            hashes[:] = [status.get("state_hash", "") for status in statuses]
            indexes = {status.get(field) for status in statuses
                       for field in ("commit_point", "executed_index")}
            return len(indexes) == 1 and None not in indexes

        self.cluster.wait_until(are_commit_points_equal, READINESS_TIMEOUT_SECONDS,
                                "every replica to execute through one commit point")
        if len(set(hashes)) != 1:
            raise RunFailure(f"the replicas' state hashes differ: {hashes}")
        return hashes[0]

    def run_faults(self) -> dict[str, object]:
        cluster = self.cluster
        cluster.create(list_settings(self.arguments))
        cluster.start_nodes(*cluster.nodes)
        self.wait_for_readiness()
        self.start_load()
        self.wait_for_progress(cluster.proxies)
        start_time = time.monotonic()
        round_count = 0
        while time.monotonic() - start_time < self.arguments.duration:
            self.run_round(round_count)
            self.check_resources()
            round_count += 1
        seconds = time.monotonic() - start_time
        self.wait_for_readiness()
        summary = {"seed": self.arguments.seed, "seconds": round(seconds), "rounds": round_count,
                   "faults": self.schedule.fault_counts,
                   "max_progress_seconds": round(self.max_progress_seconds, 2),
                   "max_readiness_seconds": round(self.max_readiness_seconds, 2),
                   "max_disk_gb": round(self.max_disk_gb, 1),
                   "max_memory_gb": round(self.max_memory_gb, 1),
                   **self.finish_load(), "state_hash": self.compare_state_hashes()}
        cluster.check_processes()
        cluster.stop_nodes(signal.SIGTERM, *cluster.proxies)
        cluster.stop_nodes(signal.SIGTERM, *cluster.replicas)
        return summary

    def kill_processes(self) -> None:
        for process in filter(None, [self.bench, *self.cluster.processes.values()]):
            process.kill()
            process.wait()


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    log_event(f"seed {arguments.seed}")
    run = FaultRun(arguments)
    summary = None
    try:
        summary = run.run_faults()
    except (RunFailure, subprocess.TimeoutExpired) as failure:
        log_event(f"FAILED: {failure}")
        if run.cluster.processes:
            print(run.cluster.run_with_config("status", "--json", check=False))
        print(f"the logs and the data are in {arguments.dir}")
        return 1
    finally:
        try:
            if summary is None:
                run.report_aborted_check()
        finally:
            run.kill_processes()
    for directory in (run.cluster.directory / "data", run.schedule.copy_directory):
        shutil.rmtree(directory, ignore_errors=True)
    log_event("PASSED")
    print(json.dumps(summary))
    return 0


if __name__ == "__main__":
    sys.exit(main())
