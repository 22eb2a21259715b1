"""A relabel changes the same file times as a copy into the existing files, but no content."""

import os
import shutil

import pytest

from harness import wait_until
from reboots import power_off_replicas

pytestmark = pytest.mark.release_only

REPLICA = "replica-0"


def relabel_directory(directory):
    """Like the new extended attribute of SELinux, chown() updates only the change time."""
    for path in [directory, *directory.rglob("*")]:
        os.chown(path, os.getuid(), -1)


def append_entry(cluster, position):
    assert cluster.connect_client().execute_command("LOG.APPEND", position, "") == [position, b"ok"]


@pytest.mark.parametrize("durability", ["disk", "memory"])
@pytest.mark.parametrize("is_killed", [False, True])
def test_bare_majority_commits_after_a_relabel(start_cluster, durability, is_killed):
    cluster = start_cluster("--replicas", 3, "--proxies", 1, "--durability", durability)
    cluster.wait_until_ready()
    cluster.stop_node("replica-2")
    for position in (1, 2):
        (cluster.kill_nodes if is_killed else cluster.stop_node)(REPLICA)
        relabel_directory(cluster.get_data_directory(REPLICA))
        cluster.start_node(REPLICA)
        cluster.wait_until_ready(REPLICA, "replica-1", "proxy-0")
        append_entry(cluster, position)


@pytest.mark.parametrize("durability", ["disk", "memory"])
def test_new_pods_on_relabeled_volumes_keep_the_log_id(start_cluster, durability):
    cluster = start_cluster("--replicas", 3, "--proxies", 1, "--durability", durability)
    names = cluster.list_node_names("replicas")
    append_entry(cluster, 1)
    log_id = cluster.get_node_status(REPLICA)["log_id"]
    power_off_replicas(cluster, *names, is_planned=True)
    relabel_directory(cluster.directory / "data")
    cluster.start()
    append_entry(cluster, 2)
    assert cluster.get_node_status(REPLICA)["log_id"] == log_id


@pytest.mark.parametrize("is_snapshot_clean", [False, True])
@pytest.mark.parametrize("is_last_stop_clean", [False, True])
def test_copy_into_the_existing_files_is_no_relabel(start_cluster, tmp_path, is_snapshot_clean,
                                                    is_last_stop_clean):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    directory = cluster.get_data_directory(REPLICA)
    append_entry(cluster, 1)
    log_id = cluster.get_node_status(REPLICA)["log_id"]
    (cluster.stop_node if is_snapshot_clean else cluster.kill_nodes)(REPLICA)
    shutil.copytree(directory, tmp_path / "snapshot")
    cluster.start()
    append_entry(cluster, 2)
    power_off_replicas(cluster, REPLICA, is_planned=is_last_stop_clean)
    cluster.stop()
    shutil.copytree(tmp_path / "snapshot", directory, dirs_exist_ok=True)
    shutil.rmtree(tmp_path / "snapshot")
    cluster.start()
    wait_until(lambda: "directory_copied" in cluster.read_log(REPLICA))
    assert cluster.get_node_status(REPLICA)["log_id"] != log_id
