"""A data directory, a backup and an archive that release 0.1.0 wrote.

They are from one replica with log.retention_bytes=6000 and storage.checkpoint_interval_bytes=65536.
It committed the credits 1 to 1,200 of credit_account(), was backed up, and committed 350 more, the
last of which are only in its write-ahead log. The oldest entries are only in the archive.
"""

import shutil
import tarfile
from pathlib import Path

import pytest

from harness import run_cidrel
from test_backup import MEMO, copy_key, credit_account, restore_replicas


def create_empty_cluster(start_cluster, release_directory, *options):
    cluster = start_cluster("--replicas", 1, "--proxies", 1, *options)
    cluster.stop()
    shutil.rmtree(cluster.directory / "data")
    copy_key(release_directory / "backup/request-id.key", cluster)
    return cluster


@pytest.fixture
def old_cluster(start_cluster, tmp_path):
    with tarfile.open(Path(__file__).with_name("release-0.1.0.tar.xz")) as archive:
        archive.extractall(tmp_path)
    cluster = create_empty_cluster(start_cluster, tmp_path,
                                   "--set", f"log.archive_dir={tmp_path / 'archive'}")
    prefix, = (tmp_path / "archive").iterdir()
    cluster.config_path.write_text(
        cluster.config_path.read_text().replace(cluster.read_config()["cluster_id"], prefix.name))
    shutil.move(tmp_path / "data", cluster.directory)
    return cluster


def check_credits(cluster, last):
    client = cluster.connect_client()
    entries = []
    while page := client.execute_command("LOG.READ", len(entries) + 1, 1000):
        entries += page
    assert entries == [
        [number, [b"LEDGER.CREDIT", b"credit-%d" % number, b"a", b"1", b"MEMO", MEMO],
         [number, b"ok", number, 0]] for number in range(1, last + 1)]
    for number in (1, last, last + 1):
        assert credit_account(client, number) == [number, b"ok", number, 0]


def test_data_directory_and_archive_open_whole(old_cluster):
    assert "intact" in run_cidrel("verify", old_cluster.get_data_directory("replica-0")).stdout
    for last in (1550, 1551):
        old_cluster.start()
        check_credits(old_cluster, last)
        old_cluster.kill_nodes("replica-0")


def test_backup_and_archive_restore_whole(old_cluster, start_cluster, tmp_path):
    assert "intact" in run_cidrel("verify", tmp_path / "backup").stdout
    assert "intact" in run_cidrel("verify", "--archive-of", old_cluster.config_path).stdout
    target = create_empty_cluster(start_cluster, tmp_path)
    restore_replicas(target, "--from", tmp_path / "backup", "--archive-of", old_cluster.config_path,
                     "--position", 1300)
    target.start()
    check_credits(target, 1300)
