"""The two ends of a trimmed log: the checkpoint's position, and the oldest archived entry."""

import shutil

import pytest
from harness import run_cidrel
from test_archive import RETENTION_OPTIONS, append_entries, wait_for_trim
from test_backup import copy_key, restore_replicas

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
