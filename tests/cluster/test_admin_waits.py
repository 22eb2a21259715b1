"""What `transfer-leader` and `bench` wait for, and what they do not."""

import contextlib
import signal
import subprocess
import threading
import time

import pytest

from harness import BINARY, is_process_running, wait_until
from test_bench import run_bench

pytestmark = pytest.mark.release_only

STABLE_LEADER = ("--set", "protocol.leader_timeout_ms=3600000",
                 "--set", "protocol.disk_stall_timeout_ms=10000",
                 "--set", "protocol.slow_leader_timeout_ms=0")


@contextlib.contextmanager
def pause_node(cluster, name, duration):
    cluster.signal_node(name, signal.SIGSTOP)
    timer = threading.Timer(duration, cluster.signal_node, (name, signal.SIGCONT))
    timer.start()
    try:
        yield
    finally:
        timer.join()


@pytest.fixture
def stable_cluster(start_cluster):
    """Its leader, replica-0, is never suspected."""
    cluster = start_cluster("--replicas", 3, "--proxies", 1, "--enable-faults", *STABLE_LEADER)
    cluster.wait_until_ready()
    return cluster


def test_transfer_without_a_majority_names_the_cause(stable_cluster):
    cluster = stable_cluster
    # A leader that shuts down starts a view change to a follower that it has heard recently.
    for name in ("replica-1", "replica-2"):
        cluster.signal_node(name, signal.SIGKILL)
    cluster.signal_node("replica-0", signal.SIGTERM)
    wait_until(lambda: not is_process_running(cluster.get_pid("replica-0")))
    cluster.start_node("replica-0")
    result = cluster.run_with_config("transfer-leader", check=False, timeout=20)
    assert result.returncode == 1 and "1 of 3 replicas" in result.stderr, result.stderr


def test_transfer_waits_for_a_briefly_paused_leader(stable_cluster):
    with pause_node(stable_cluster, "replica-0", 2):
        output = stable_cluster.run_with_config("transfer-leader", "replica-0").stdout
    assert output.splitlines()[-1].startswith("replica-0 leads view")


def test_transfer_waits_for_a_successor_that_is_not_ready_yet(stable_cluster):
    cluster = stable_cluster
    cluster.inject_fault("network", "replica-1", "replica-0", "--loss", 1)
    time.sleep(2)  # The leader's record of the successor expires.
    with subprocess.Popen([BINARY, "transfer-leader", "replica-1",
                           "--config", cluster.config_path]) as command:
        time.sleep(1)
        cluster.inject_fault("clear")
    assert command.returncode == 0
    assert cluster.wait_for_leader() == "replica-1"


def test_transfer_waits_for_a_view_change_and_repeats_one_that_is_superseded(stable_cluster):
    cluster = stable_cluster
    # No replica leads for 1 s of a view change, and its leader knows no follower for another 2 s.
    cluster.inject_fault("network", "all", "all", "--delay-us", 1_000_000)
    time.sleep(4)  # The heartbeats resume.
    with subprocess.Popen([BINARY, "transfer-leader", "replica-1", "--config", cluster.config_path],
                          stdout=subprocess.PIPE, text=True) as superseded_command:
        try:
            wait_until(lambda: cluster.get_node_status("replica-0")["view"] > 0)
            superseded_command.send_signal(signal.SIGSTOP)
            output = cluster.run_with_config("transfer-leader", "replica-2").stdout
            assert output.splitlines()[-1].startswith("replica-2 leads view")
            superseded_command.send_signal(signal.SIGCONT)
            output, _ = superseded_command.communicate(timeout=120)
        finally:
            superseded_command.kill()
    assert superseded_command.returncode == 0
    assert output.splitlines()[-1].startswith("replica-1 leads view")


def test_bench_kills_a_follower_that_misses_the_first_status_call(stable_cluster, tmp_path):
    pid = stable_cluster.get_pid("replica-1")
    with pause_node(stable_cluster, "replica-1", 3):
        run_bench(tmp_path, "--config", stable_cluster.config_path, "--fault", "kill-followers")
    assert not is_process_running(pid)
