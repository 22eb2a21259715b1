"""What a replica writes to the archive before its cluster has been founded."""

import time

import pytest

from harness import wait_until


@pytest.mark.release_only
def test_killed_founder_leaves_no_log_in_the_archive(start_cluster, tmp_path):
    cluster = start_cluster("--replicas", 3, "--proxies", 1, "--set", f"log.archive_dir={tmp_path}")
    cluster.stop()
    cluster.reformat_replicas()
    archive = tmp_path / cluster.read_config()["cluster_id"]
    archive.mkdir(exist_ok=True)
    earlier_forks = set(archive.glob("forks/*.fork"))
    cluster.start_node("replica-0")
    assert cluster.get_node_status("replica-0")["protocol_state"] == "restarting"
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline and set(archive.glob("forks/*.fork")) == earlier_forks:
        time.sleep(0.05)
    cluster.kill_nodes("replica-0")
    assert set(archive.glob("forks/*.fork")) == earlier_forks

    cluster.start()
    log_id = cluster.get_node_status("replica-0")["log_id"]
    new_forks = wait_until(lambda: set(archive.glob("forks/*.fork")) - earlier_forks)
    assert all(fork.name.startswith(log_id) for fork in new_forks)
