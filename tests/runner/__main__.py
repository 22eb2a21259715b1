"""Runs the process tests of several presets from one longest-first queue.

Other arguments go to pytest's collection, and select the tests.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from .schedule import create_batches, read_durations

BATCH_TIMEOUT_SECONDS = 1800
EXCLUSIVE_WORKER_COUNT = 2
MEASURED_DURATIONS_PATH = Path("build/durations.json")

PytestRun = collections.namedtuple("PytestRun", "exit_status output results")
stop_event = threading.Event()


def get_binary(preset):
    return Path(f"build/{preset}/cidrel").absolute()


def wait_for_exit(process):
    """Interrupts pytest after the timeout or `stop_event`, so that it stops its clusters."""
    deadline = time.monotonic() + BATCH_TIMEOUT_SECONDS
    while time.monotonic() < deadline and not stop_event.is_set():
        with contextlib.suppress(subprocess.TimeoutExpired):
            return process.wait(timeout=0.5)
    process.send_signal(signal.SIGINT)
    with contextlib.suppress(subprocess.TimeoutExpired):
        return process.wait(timeout=60)
    os.killpg(process.pid, signal.SIGKILL)
    return process.wait()


def run_pytest(preset, arguments, node_ids=None):
    """Keeps the tests' temporary directories only after a failure."""
    directory = Path(tempfile.mkdtemp(prefix="cidrel-test-"))
    report_path, selection_path, output_path = (
        directory / name for name in ("report.json", "selection.json", "output.log"))
    if node_ids:
        selection_path.write_text(json.dumps(node_ids))
        arguments = [*arguments, f"--selection-file={selection_path}"]
    # With a pipe instead of a file, a leaked child process would block the reader.
    with output_path.open("w") as output:
        # Linux divides CPU time among sessions, and local proxies stay in that of their caller.
        exit_status = wait_for_exit(subprocess.Popen(
            [sys.executable, "-m", "pytest", "-qq", "-p", "tests.runner.plugin",
             "-p", "no:cacheprovider", f"--basetemp={directory}/tmp",
             f"--report-file={report_path}", *arguments],
            env=os.environ | {"CIDREL_BINARY": str(get_binary(preset))},
            stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True))
    run = PytestRun(exit_status, output_path.read_text(errors="replace"),
                    json.loads(report_path.read_text()) if report_path.exists() else {})
    if exit_status == 0 or not node_ids:
        shutil.rmtree(directory, ignore_errors=True)
    return run


class Runner:
    def __init__(self, allowed_skips):
        self.allowed_skips = allowed_skips
        self.failures = []
        self.outcome_counts = collections.Counter()
        self.skip_counts = collections.Counter()
        self.durations = collections.defaultdict(dict)

    def collect_tests(self, preset, pytest_arguments):
        """Returns the marker names of each selected test, by node ID."""
        if not get_binary(preset).exists():
            self.failures.append(f"{preset}: {get_binary(preset)} does not exist")
            return {}
        run = run_pytest(preset, ["--collect-only", *pytest_arguments])
        if run.exit_status != 0:
            print(run.output)
            self.failures.append(f"{preset}: the collection exited with {run.exit_status}")
        return {node_id: result["markers"] for node_id, result in run.results.items()}

    def run_batches(self, batches, worker_count):
        start_time = time.monotonic()
        executor = concurrent.futures.ThreadPoolExecutor(worker_count)
        try:
            futures = {executor.submit(run_pytest, batch.preset, ["-m", "", batch.path],
                                       batch.node_ids): batch for batch in batches}
            for count, future in enumerate(concurrent.futures.as_completed(futures), 1):
                batch = futures[future]
                summary = self.record_run(batch, future.result())
                print(f"[{count}/{len(batches)} at {time.monotonic() - start_time:.0f} s] "
                      f"{batch.preset} {batch.path}: {summary}")
        except BaseException:
            stop_event.set()
            raise
        finally:
            executor.shutdown(cancel_futures=True)

    def record_run(self, batch, run):
        """Prints any failure, and returns the counts of the outcomes as text."""
        failures = []
        counts = collections.Counter()
        for node_id in batch.node_ids:
            result = run.results.get(node_id, {"outcome": "not run", "reason": "", "seconds": 0})
            outcome, reason = result["outcome"], result["reason"]
            self.durations[batch.preset][node_id] = round(result["seconds"], 1)
            if outcome == "skipped" and re.search(self.allowed_skips, reason):
                self.skip_counts[reason] += 1
            elif outcome not in ("passed", "xfailed"):
                failures.append(f"{batch.preset} {node_id}: {outcome} {reason}")
                outcome = "failed"
            counts[outcome] += 1
        if run.exit_status != 0 and not failures:
            failures.append(f"{batch.preset} {batch.path}: pytest exited with {run.exit_status}")
        if failures:
            print(run.output, *(f"FAILED {failure}" for failure in failures), sep="\n")
        self.failures += failures
        self.outcome_counts += counts
        return ", ".join(f"{count} {outcome}" for outcome, count in counts.items())

    def print_summary(self):
        for preset, durations in self.durations.items():
            print(f"{preset}: {len(durations)} tests took {sum(durations.values()):.0f} s in total")
        for reason, count in self.skip_counts.items():
            print(f"SKIPPED {count}: {reason}")
        for failure in self.failures:
            print(f"FAILED {failure}")
        counts = self.outcome_counts
        print(f"{counts['xfailed']} expected failures")
        print(f"{counts['passed']} passed, {len(self.failures)} failed, "
              f"{counts['skipped']} skipped")


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--preset", action="append", required=True, dest="presets")
    parser.add_argument("--workers", type=int, default=2, help="concurrent pytest processes")
    parser.add_argument("--allowed-skips", default="", metavar="REGEX",
                        help="a skip whose reason does not match is a failure")
    options, pytest_arguments = parser.parse_known_args()
    sys.stdout.reconfigure(line_buffering=True)
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)

    runner = Runner(options.allowed_skips)
    recorded_durations = read_durations()
    batches = create_batches({preset: runner.collect_tests(preset, pytest_arguments)
                              for preset in options.presets}, recorded_durations)
    if not batches:
        runner.failures.append(f"the arguments {pytest_arguments} select no test")
    runner.run_batches([batch for batch in batches if not batch.is_exclusive], options.workers)
    runner.run_batches([batch for batch in batches if batch.is_exclusive],
                       min(options.workers, EXCLUSIVE_WORKER_COUNT))
    if durations := runner.durations.get("release"):
        MEASURED_DURATIONS_PATH.write_text(
            json.dumps(recorded_durations | durations, indent=0, sort_keys=True) + "\n")
    runner.print_summary()
    return 1 if runner.failures else 0


if __name__ == "__main__":
    sys.exit(main())
