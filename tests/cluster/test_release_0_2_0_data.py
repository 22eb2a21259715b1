"""Data directories, a backup and an archive that release 0.2.0 wrote.

data/ is from three replicas with log.retention_bytes=6000, which were killed after the credits 1 to
1,550 of credit_account(). Their checkpoints are at the positions 900, 900 and 700, and replica-1
fetched the credits 901 to 1,500 as pages. The backup ends at position 700, and the oldest entries
are only in the archive. references/ is from one replica, which was stopped after
append_entries(1, 60) and has reference segments.
"""

import shutil

import pytest
import redis

from harness import run_cidrel, wait_until
from test_backup import copy_key, restore_replicas
from test_reference_segments import RETENTION_BYTES, append_entries, check_log
from test_release_data import check_credits, create_empty_cluster, extract_release
from test_salvage import flip_bit

pytestmark = pytest.mark.release_only
STATE_HASH = "c8fae1db93e97df8f2a009bf268a7f64"  # At position 1,550, as 0.2.0 reported it.


def install_data(cluster, release_directory, data_directory, cluster_id):
    cluster.stop()
    shutil.rmtree(cluster.directory / "data")
    copy_key(release_directory / "backup/request-id.key", cluster)
    cluster.config_path.write_text(
        cluster.config_path.read_text().replace(cluster.read_config()["cluster_id"], cluster_id))
    shutil.move(data_directory, cluster.directory)


def install_release(start_cluster, tmp_path, file_name, replica_count):
    cluster = start_cluster("--replicas", replica_count, "--proxies", 1,
                            "--set", f"log.archive_dir={tmp_path / 'archive'}")
    cluster.stop()
    shutil.rmtree(tmp_path / "archive", ignore_errors=True)
    extract_release(tmp_path, file_name)
    prefix, = (tmp_path / "archive").iterdir()
    install_data(cluster, tmp_path, tmp_path / "data", prefix.name)
    return cluster


@pytest.fixture
def old_cluster(start_cluster, tmp_path):
    return install_release(start_cluster, tmp_path, "release-0.2.0.tar.xz", replica_count=3)


def wait_for_position(cluster, position):
    for name in cluster.list_node_names("replicas"):
        wait_until(lambda: cluster.get_node_status(name)["commit_position"] == position)


def assert_no_damage(cluster):
    for name in cluster.list_node_names("replicas"):
        assert "damaged" not in cluster.read_log(name)


def test_data_directories_and_archive_open_whole(old_cluster):
    names = old_cluster.list_node_names("replicas")
    for name in names:
        assert "intact" in run_cidrel("verify", old_cluster.get_data_directory(name)).stdout
    old_cluster.start()
    wait_for_position(old_cluster, 1550)
    assert {old_cluster.get_node_status(name)["state_hash"] for name in names} == {STATE_HASH}
    check_credits(old_cluster, 1550)
    wait_for_position(old_cluster, 1551)
    # The replicas have replayed from different checkpoints, and must agree on the first branch.
    assert {old_cluster.get_node_status(name)["untagged_position"] for name in names} == {1550}
    old_cluster.kill_nodes(*names)
    old_cluster.start()
    check_credits(old_cluster, 1551)
    assert_no_damage(old_cluster)


def test_backup_and_archive_restore_whole(old_cluster, start_cluster, tmp_path):
    assert "intact" in run_cidrel("verify", tmp_path / "backup").stdout
    assert "intact" in run_cidrel("verify", "--archive-of", old_cluster.config_path).stdout
    target = create_empty_cluster(start_cluster, tmp_path)
    restore_replicas(target, "--from", tmp_path / "backup", "--archive-of", old_cluster.config_path,
                     "--position", 850)
    target.start()
    check_credits(target, 850)


def test_reference_segments_open_whole(start_cluster, tmp_path):
    cluster = start_cluster("--replicas", 1, "--proxies", 1,
                            "--set", f"log.retention_bytes={RETENTION_BYTES}")
    extract_release(tmp_path, "release-0.2.0.tar.xz")
    install_data(cluster, tmp_path, tmp_path / "references/data",
                 (tmp_path / "references/cluster-id").read_text())
    assert "intact" in run_cidrel("verify", cluster.get_data_directory("replica-0")).stdout
    cluster.start()
    append_entries(cluster, 1, 61)
    assert check_log(cluster, 61) == 1
    assert_no_damage(cluster)


@pytest.mark.parametrize("has_damaged_block", [False, True])
def test_entries_of_an_earlier_restore_are_not_served(start_cluster, tmp_path, has_damaged_block):
    """Release 0.2.0 restored two logs under one configuration, and forked the second at 601.

    Log 0 has the first one's entries. A damaged block leaves only the deduplication records.
    """
    cluster = install_release(start_cluster, tmp_path, "wrong-fork-0.2.0.tar.xz", replica_count=1)
    foreign_path, = tmp_path.glob("archive/*/0*/*.segment")
    if has_damaged_block:
        flip_bit(foreign_path, 100)
    cluster.start()
    client = cluster.connect_client()

    def read_final_answer():
        try:
            return client.execute_command("LOG.READ", 600, 1)
        except redis.ResponseError as error:
            return None if str(error).startswith("TIMEOUT") else error

    assert "missing from the archive" in str(wait_until(read_final_answer))
    assert client.execute_command("LOG.READ", 601, 1)[0][1][1] == b"credit-601"
    log_id = cluster.get_node_status("replica-0")["log_id"]

    def verify_archive():
        return run_cidrel("verify", "--archive-of", cluster.config_path, "--log-id", log_id,
                          check=False)

    # The replica records the renewed log's fork in the archive in the background.
    wait_until(lambda: "has no entries" not in verify_archive().stderr)
    assert "--absent 1-600`" in verify_archive().stderr
    cluster.run_with_config("declare-archive", "--log-id", log_id, "--absent", "1-600")
    wait_until(lambda: "positions 601 to 1550" in verify_archive().stdout)
