"""The two ends of a trimmed log: the checkpoint's position, and the oldest archived entry."""

import shutil

import pytest
from harness import run_cidrel, wait_until
from test_archive import RETENTION_OPTIONS, append_entries, check_log, wait_for_trim
from test_backup import copy_key, restore_replicas
from test_salvage import flip_bit

pytestmark = pytest.mark.release_only


def test_backup_succeeds_with_a_retention_below_the_checkpoint_interval(start_cluster, tmp_path):
    cluster = start_cluster(*RETENTION_OPTIONS)
    append_entries(cluster, 1, 1000)
    wait_for_trim(cluster, 1000)
    cluster.run_with_config("backup", "--to", tmp_path / "backup")
    assert "intact" in run_cidrel("verify", tmp_path / "backup").stdout


def test_verify_misses_no_oldest_object_of_a_restored_cluster(start_cluster, tmp_path):
    options = (*RETENTION_OPTIONS, "--set", f"log.archive_dir={tmp_path / 'archive'}",
               "--set", "storage.checkpoint_interval_bytes=65536")
    source = start_cluster(*options)
    append_entries(source, 1, 1000)
    wait_for_trim(source, 1000)
    source.run_with_config("backup", "--to", tmp_path / "backup", "--log-from", 800)
    source.stop()
    target = start_cluster(*options)
    target.stop()
    shutil.rmtree(target.directory / "data")
    copy_key(tmp_path / "backup/request-id.key", target)
    restore_replicas(target, "--from", tmp_path / "backup", "--archive-of", source.config_path,
                     "--position", 1000)
    target.start()
    append_entries(target, 1001, 1600)
    wait_for_trim(target, 1600)
    target.stop()
    assert "positions 1 to" in run_cidrel("verify", "--archive-of", target.config_path).stdout
    archive = tmp_path / "archive" / target.read_config()["cluster_id"]
    min(archive.rglob("*.segment"), key=lambda path: path.name).unlink()
    result = run_cidrel("verify", "--archive-of", target.config_path, check=False)
    assert "position 1 is missing from the archive" in result.stderr


def test_replica_is_not_ready_while_a_moved_archive_has_a_damaged_object(start_cluster, tmp_path):
    old_archive, new_archive = tmp_path / "old-archive", tmp_path / "new-archive"
    cluster = start_cluster(*RETENTION_OPTIONS, "--set", f"log.archive_dir={old_archive}")
    append_entries(cluster, 1, 1000)
    wait_for_trim(cluster, 1000)
    cluster.stop()
    shutil.copytree(old_archive, new_archive)
    paths = list(new_archive.rglob(f"*-{1:020}.segment"))
    for path in paths:
        flip_bit(path, 100)
    cluster.config_path.write_text(
        cluster.config_path.read_text().replace(str(old_archive), str(new_archive)))
    for name in cluster.list_node_names("replicas", "proxies"):
        cluster.start_node(name)
    wait_until(lambda: "copy that object again" in cluster.get_node_status("replica-0")["reason"])
    assert not cluster.get_node_status("replica-0")["ready"]
    append_entries(cluster, 1001, 1001)
    for path in paths:
        shutil.copyfile(old_archive / path.relative_to(new_archive), path)
    cluster.wait_until_ready()
    check_log(cluster, 1, 1001)
