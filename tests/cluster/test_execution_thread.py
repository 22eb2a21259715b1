"""Execution on its own thread under heavy load. ThreadSanitizer sees it here."""

import signal
import subprocess

import pytest

from harness import BINARY, wait_until


@pytest.mark.parametrize("rate", [0, pytest.param(20_000, marks=pytest.mark.release_only)])
def test_execution_under_load_survives_view_changes_and_a_restart(start_cluster, rate):
    cluster = start_cluster("--replicas", 3, "--proxies", 2, "--enable-faults",
                            "--set", "storage.checkpoint_interval_bytes=1048576")
    arguments = (BINARY, "bench", "--config", cluster.config_path, "--rate", rate,
                 "--connections", 4, "--pipeline", 1000,
                 "--workers", 1, "--wait", "sleep", "--duration", 600,
                 "--balance-share", 0.001, "--request-get-share", 0.001, "--check", "stream",
                 "--warmup", 0, "--client-timeout", 60, "--tolerate-unavailability")
    replicas = cluster.list_node_names("replicas")

    def wait_until_executing():
        """The rate 0 saturates the execution, and commits wait for no more than one follower, so a
        replica that has fallen behind may then become `ready` only after the load has ended."""
        if rate > 0:
            cluster.wait_until_ready()
        wait_until(lambda: all(cluster.get_node_status(name).get("state") == "normal"
                               for name in replicas))
        for name in replicas:
            position = cluster.get_metric(name, "replica_commit_position") + 10_000
            wait_until(lambda: cluster.get_metric(name, "replica_commit_position") > position)

    with subprocess.Popen([str(argument) for argument in arguments]) as load:
        try:
            wait_until_executing()
            cluster.run_with_config("transfer-leader")
            wait_until_executing()

            # The isolated leader executes batches that it must roll back when it rejoins.
            leader = cluster.wait_for_leader()
            for follower in set(replicas) - {leader}:
                cluster.inject_fault("network", leader, follower, "--loss", 1)
                cluster.inject_fault("network", follower, leader, "--loss", 1)
            wait_until(lambda: cluster.wait_for_leader() != leader)
            cluster.inject_fault("clear")
            wait_until_executing()

            leader = cluster.wait_for_leader()
            cluster.kill_nodes(leader)
            cluster.start_node(leader)
            wait_until_executing()
        finally:
            load.send_signal(signal.SIGINT)
    assert load.returncode == 0

    cluster.wait_until_ready()
    wait_until(lambda: len({cluster.get_node_status(name)["state_hash"] for name in replicas}) == 1)
