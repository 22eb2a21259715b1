"""Short runs of scripts/fault-runner."""

import json
import re
import subprocess
import sys

import pytest

from harness import BINARY, IS_SANITIZED, REPOSITORY, reserve_port_range, run_command, wait_until

RUNNER = (sys.executable, REPOSITORY / "scripts/fault_runner/fault_run.py", "--binary", BINARY)


@pytest.mark.parametrize("durability, seed", [("disk", 1), ("memory", 2)])
@pytest.mark.parametrize("seconds", [20, pytest.param(180, marks=pytest.mark.slow)])
def test_random_faults_break_no_promise(tmp_path, durability, seed, seconds):
    with reserve_port_range() as base_port:
        result = run_command(
            *RUNNER, "--dir", tmp_path / "cluster", "--base-port", base_port, "--seed", seed,
            "--duration", seconds, "--durability", durability,
            "--rate", 500 if IS_SANITIZED else 3000, "--connections", 60,
            # Small enough for checkpoints, sealed segments and state transfers at this rate.
            "--set", "storage.checkpoint_interval_bytes=1000000",
            "--set", "log.segment_bytes=1000000", "--set", "protocol.log_memory_bytes=1000000",
            timeout=1500)
    summary = json.loads(result.stdout.splitlines()[-1])
    assert summary["faults"] and summary["check"]["log_entries"] > 0


def test_aborted_run_reports_the_state_of_its_check(tmp_path):
    def has_checked_entries():
        return any(re.search(r" [1-9]\d* entries", path.read_text())
                   for path in tmp_path.glob("cluster/logs/bench.log"))

    with reserve_port_range() as base_port:
        arguments = (*RUNNER, "--dir", tmp_path / "cluster", "--base-port", base_port, "--seed", 1,
                     "--duration", 600, "--rate", 500, "--connections", 12)
        with subprocess.Popen(map(str, arguments), stdout=subprocess.PIPE, text=True) as process:
            try:
                wait_until(has_checked_entries)
            finally:
                process.terminate()
            output, _ = process.communicate()
    assert process.returncode == 1
    assert re.search(r"last state of the check: .* [1-9]\d* (log )?entries.* 0 violations", output)
