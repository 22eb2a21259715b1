"""Execution on its own thread under heavy load. ThreadSanitizer sees it here."""

import re
import signal
import subprocess

from harness import BINARY, wait_until

TRANSFER_REFUSAL = re.compile(
    r"error: .*(ready to lead|is not the leader|no reachable replica is the leader"
    r"|the view change ended with).*\n")


def test_execution_under_load_survives_view_changes_and_a_restart(start_cluster):
    cluster = start_cluster("--replicas", 3, "--proxies", 2, "--enable-faults",
                            "--set", "storage.checkpoint_interval_bytes=1048576")
    arguments = (BINARY, "bench", "--config", cluster.config_path, "--rate", 0, "--connections", 4,
                 "--pipeline", 1000, "--workers", 1, "--wait", "sleep", "--duration", 600,
                 "--balance-share", 0.001, "--request-get-share", 0.001, "--check", "stream",
                 "--warmup", 0, "--client-timeout", 60, "--tolerate-unavailability")
    replicas = cluster.list_node_names("replicas")

    def wait_until_executing():
        """The load saturates the execution, and commits wait for no more than one follower, so a
        replica that has fallen behind may become `ready` only after the load has ended."""
        wait_until(lambda: all(cluster.get_node_status(name).get("state") == "normal"
                               for name in replicas))
        for name in replicas:
            position = cluster.get_metric(name, "replica_commit_position") + 10_000
            wait_until(lambda: cluster.get_metric(name, "replica_commit_position") > position)

    def transfer_leadership():
        """Under saturation, the command may find no ready follower, or meet a view change."""
        result = cluster.run_with_config("transfer-leader", check=False)
        assert result.returncode == 0 or (
            result.returncode == 1 and TRANSFER_REFUSAL.fullmatch(result.stderr)), result
        return result.returncode == 0

    with subprocess.Popen([str(argument) for argument in arguments]) as load:
        try:
            wait_until_executing()
            wait_until(transfer_leadership)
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
