"""What a replica writes to the archive before its cluster has been founded."""

import time

import pytest

from test_known_deployment_issues import KnownIssue


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=KnownIssue,
                   reason="the archiver uses a founder's provisional log_id")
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
    if new_forks := set(archive.glob("forks/*.fork")) - earlier_forks:
        raise KnownIssue(f"a log that was never founded has the forks {new_forks}")
