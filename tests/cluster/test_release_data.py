"""A data directory, a backup and an archive that release 0.1.0 wrote.

They are from one replica with log.retention_bytes=6000 and storage.checkpoint_interval_bytes=65536.
It committed the credits 1 to 1,200 of credit_account(), was backed up, and committed 350 more, the
last of which are only in its write-ahead log. The oldest entries are only in the archive.
"""

import itertools
import os
import shutil
import tarfile
from pathlib import Path

import pytest
import redis

from harness import run_cidrel, wait_until
from kill_injection import run_replica_until_call
from test_backup import MEMO, copy_key, credit_account, restore_replicas
from test_known_deployment_issues import KnownIssue

FREQUENT_CHECKPOINTS = "--set=storage.checkpoint_interval_bytes=65536"


def write_checkpoint(cluster):
    """Needs FREQUENT_CHECKPOINTS. Returns True."""
    index = cluster.get_node_status("replica-0")["applied_index"]
    client = cluster.connect_client()
    for _ in range(10):
        client.execute_command("LOG.APPEND", os.urandom(8).hex(), "x" * 8000)
    return wait_until(lambda: cluster.get_node_status("replica-0")["checkpoint_index"] > index)


def create_empty_cluster(start_cluster, release_directory, *options):
    cluster = start_cluster("--replicas", 1, "--proxies", 1, *options)
    cluster.stop()
    shutil.rmtree(cluster.directory / "data")
    copy_key(release_directory / "backup/request-id.key", cluster)
    return cluster


def extract_release(directory, file_name="release-0.1.0.tar.xz"):
    with tarfile.open(Path(__file__).with_name(file_name)) as archive:
        archive.extractall(directory)


@pytest.fixture
def old_cluster(start_cluster, tmp_path):
    extract_release(tmp_path)
    prefix, = (tmp_path / "archive").iterdir()
    cluster = create_empty_cluster(start_cluster, tmp_path,
                                   "--set", f"log.archive_dir={tmp_path / 'archive'}")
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


@pytest.mark.release_only
def test_kill_at_each_step_of_the_migration_loses_nothing(old_cluster, tmp_path):
    for call_number in itertools.count(1):
        call = run_replica_until_call(old_cluster, "replica-0", "(rename|remove) .*/replica-0/",
                                      call_number)
        old_cluster.start()
        check_credits(old_cluster, 1550)
        old_cluster.stop()
        # The archive's new position is the first change that is not part of the migration.
        if call.startswith("archive-plan"):
            break
        for directory in (old_cluster.directory / "data", tmp_path / "archive"):
            shutil.rmtree(directory)
        extract_release(tmp_path)
        shutil.move(tmp_path / "data", old_cluster.directory)
    assert call_number > 8


def test_backup_and_archive_restore_whole(old_cluster, start_cluster, tmp_path):
    assert "intact" in run_cidrel("verify", tmp_path / "backup").stdout
    assert "intact" in run_cidrel("verify", "--archive-of", old_cluster.config_path).stdout
    target = create_empty_cluster(start_cluster, tmp_path)
    restore_replicas(target, "--from", tmp_path / "backup", "--archive-of", old_cluster.config_path,
                     "--position", 1300)
    target.start()
    check_credits(target, 1300)


@pytest.mark.release_only
def test_restored_directory_joins_its_own_archive(old_cluster, start_cluster, tmp_path):
    (tmp_path / "new-archive").mkdir()
    restored = create_empty_cluster(start_cluster, tmp_path, "--set=log.retention_bytes=6000",
                                    f"--set=log.archive_dir={tmp_path / 'new-archive'}")
    for prefix in (tmp_path / "new-archive").iterdir():  # From the start before the restore.
        shutil.rmtree(prefix)
    restore_replicas(restored, "--archive-of", old_cluster.config_path, "--position", 1300)
    target = create_empty_cluster(start_cluster, tmp_path)
    restore_replicas(target, "--from", restored.get_data_directory("replica-0"),
                     "--archive-of", restored.config_path, "--position", 1300)
    for cluster in (target, restored):
        cluster.start()
        check_credits(cluster, 1300)


@pytest.mark.parametrize("first_position", [1, 11])
def test_backup_with_the_history_of_another_log_is_refused(start_cluster, tmp_path, first_position):
    """backups-0.1.0.tar.xz has two logs of one cluster, each backed up with --log-from 1 and 11.

    They have dedup.retention_commands=60, and a checkpoint at their last position, 200. Request IDs
    have expired, been reused and been unpinned. Only the request ID at position 164 differs.
    """
    extract_release(tmp_path, "backups-0.1.0.tar.xz")
    backup = (tmp_path / f"own-{first_position}").rename(tmp_path / "backup")
    mixed = tmp_path / f"other-{first_position}"
    for directory in (backup, mixed):
        assert "intact" in run_cidrel("verify", directory).stdout
    shutil.copytree(backup / "history", mixed / "history", dirs_exist_ok=True)
    target = create_empty_cluster(start_cluster, tmp_path)
    for result in (restore_replicas(target, "--from", mixed, check=False),
                   restore_replicas(target, "--from", mixed, "--log-from", 164, check=False),
                   run_cidrel("verify", mixed, check=False)):
        assert result.returncode == 1 and "history belongs to another log" in result.stderr

    for log_from in (1, 164, 201):
        assert "through position 200" in restore_replicas(
            target, "--from", backup, "--log-from", log_from).stdout
        shutil.rmtree(target.directory / "data")


def test_segment_that_arrives_after_the_upgrade_is_not_trusted(old_cluster, tmp_path):
    directory = old_cluster.get_data_directory("replica-0")
    segment = max(directory.glob("history/*.segment"))
    segment.rename(tmp_path / "segment")
    old_cluster.start_node("replica-0")
    old_cluster.get_node_status("replica-0")
    old_cluster.stop()
    (tmp_path / "segment").rename(segment)
    assert "may belong to another log" in run_cidrel("verify", directory, check=False).stderr
    (directory / "identity.segments").unlink()
    run_cidrel("verify", directory)


def test_checkpoint_of_an_earlier_upgrade_is_refused(old_cluster, tmp_path):
    directory = old_cluster.get_data_directory("replica-0")
    shutil.copytree(directory, tmp_path / "original")
    old_cluster.start("--set", "storage.checkpoint_interval_bytes=65536")
    abandoned_log_id = old_cluster.get_node_status("replica-0")["log_id"]
    client = old_cluster.connect_client()
    for number in range(30):
        client.execute_command("LOG.APPEND", f"abandoned-{number}", bytes(10_000))
    wait_until(lambda: old_cluster.get_metric("replica-0", "checkpoints_pending") == 0)
    old_cluster.stop()
    directory.rename(tmp_path / "abandoned")
    (tmp_path / "original").rename(directory)
    old_cluster.start()
    check_credits(old_cluster, 1550)
    check_credits(old_cluster, 1551)
    assert old_cluster.get_node_status("replica-0")["log_id"] != abandoned_log_id
    old_cluster.stop()
    for name in ("checkpoint", "history", "manifest-copy"):
        shutil.rmtree(directory / name, ignore_errors=True)
        (tmp_path / "abandoned" / name).rename(directory / name)
    assert "another data directory" in run_cidrel("verify", directory, check=False).stderr


@pytest.mark.release_only
def test_copied_entries_of_an_earlier_release_are_tied_to_their_log(start_cluster, tmp_path):
    extract_release(tmp_path, "backups-0.1.0.tar.xz")
    backup = (tmp_path / "own-1").rename(tmp_path / "backup")
    target = create_empty_cluster(start_cluster, tmp_path)
    directory = target.get_data_directory("replica-0")
    restore_replicas(target, "--from", tmp_path / "other-1")
    directory.rename(tmp_path / "other")
    restore_replicas(target, "--from", backup)
    run_cidrel("verify", directory)
    for path in (tmp_path / "other/history").glob("*.segment"):
        shutil.copy(path, directory / "history")
    result = run_cidrel("verify", directory, check=False)
    assert result.returncode == 1 and "may belong to another log" in result.stderr
    target.start()
    with pytest.raises(redis.ResponseError):
        target.connect_client().execute_command("LOG.READ", 164, 1)


@pytest.mark.release_only
@pytest.mark.parametrize("first_position", [1, 11])
def test_segments_that_were_mixed_before_the_upgrade_are_refused(start_cluster, tmp_path,
                                                                 first_position):
    """A directory without identity.segments is in the state before its upgrade."""
    extract_release(tmp_path, "backups-0.1.0.tar.xz")
    backup = (tmp_path / f"own-{first_position}").rename(tmp_path / "backup")
    cluster = create_empty_cluster(start_cluster, tmp_path)
    directory = cluster.get_data_directory("replica-0")
    restore_replicas(cluster, "--from", backup)
    (directory / "identity.segments").unlink()

    def replace_segments(source):
        for path in list(directory.glob("history/*.segment")):
            path.unlink()
        for path in source.glob("history/*.segment"):
            shutil.copy(path, directory / "history")

    replace_segments(tmp_path / f"other-{first_position}")
    for _ in range(2):
        result = run_cidrel("replica", "--config", cluster.config_path, "--name", "replica-0",
                            check=False, timeout=60)
        assert result.returncode == 1 and "history belongs to another log" in result.stderr
    replace_segments(backup)
    cluster.start()
    assert cluster.connect_client().execute_command("LOG.READ", 164, 1)[0][0] == 164


@pytest.mark.release_only
@pytest.mark.parametrize("first_position", [1, 11])
def test_mixed_segments_that_were_listed_without_a_comparison_are_refused(start_cluster, tmp_path,
                                                                          first_position):
    """A directory without identity.compared is as release 0.3.0 has upgraded it."""
    extract_release(tmp_path, "backups-0.1.0.tar.xz")
    (tmp_path / f"own-{first_position}").rename(tmp_path / "backup")
    cluster = create_empty_cluster(start_cluster, tmp_path, FREQUENT_CHECKPOINTS)
    directory = cluster.get_data_directory("replica-0")
    restore_replicas(cluster, "--from", tmp_path / f"other-{first_position}")
    other_directory = directory.rename(tmp_path / "other-directory")
    restore_replicas(cluster, "--from", tmp_path / "backup")

    # The hash of a later segment stands for the checkpoint's.
    cluster.start()
    for _ in range(2):
        write_checkpoint(cluster)
    cluster.stop()
    (directory / "identity.compared").unlink(missing_ok=True)
    cluster.start()
    assert cluster.connect_client().execute_command("LOG.READ", 164, 1)[0][0] == 164
    cluster.stop()

    (directory / "identity.compared").unlink(missing_ok=True)
    shutil.copy(other_directory / "identity.segments", directory)
    for path in other_directory.glob("history/*.segment"):
        assert (directory / "history" / path.name).exists()
        shutil.copy(path, directory / "history")
    result = run_cidrel("replica", "--config", cluster.config_path, "--name", "replica-0",
                        check=False, timeout=60)
    assert result.returncode == 1 and "history belongs to another log" in result.stderr


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="no hash covers the entries")
def test_mixed_segments_of_a_trimmed_log_with_expired_ids_are_not_served(start_cluster, tmp_path):
    extract_release(tmp_path, "backups-0.1.0.tar.xz")
    (tmp_path / "own-11").rename(tmp_path / "backup")
    cluster = create_empty_cluster(start_cluster, tmp_path, FREQUENT_CHECKPOINTS,
                                   "--set=dedup.retention_commands=1",
                                   "--set=dedup.max_batch_age_commands=250")
    directory = cluster.get_data_directory("replica-0")
    restore_replicas(cluster, "--from", tmp_path / "backup")
    old_runs = list(directory.glob("checkpoint/dedup-*"))
    cluster.start()
    client = cluster.connect_client()
    expected_entries = client.execute_command("LOG.READ", 164, 1)
    for number in range(250):
        client.execute_command("LOG.APPEND", f"later-{number}", "x")
    wait_until(lambda: write_checkpoint(cluster) and not any(path.exists() for path in old_runs))
    cluster.stop()
    (directory / "identity.segments").unlink()
    for path in tmp_path.glob("other-11/history/*.segment"):
        shutil.copy(path, directory / "history")
    cluster.start()
    if cluster.connect_client().execute_command("LOG.READ", 164, 1) != expected_entries:
        raise KnownIssue("the replica serves the entry of another log")


@pytest.mark.release_only
def test_replica_serves_its_own_copies_of_an_earlier_releases_entries(start_cluster, tmp_path):
    """Replica 1 gets them by a state transfer, and replica 2 by a repair."""
    extract_release(tmp_path)
    cluster = start_cluster("--replicas", 3, "--proxies", 1)
    cluster.stop()
    shutil.rmtree(cluster.directory / "data")
    copy_key(tmp_path / "backup/request-id.key", cluster)
    restore_replicas(cluster, "--from", tmp_path / "backup")
    cluster.start()
    cluster.stop()
    shutil.rmtree(cluster.get_data_directory("replica-1"))
    min(cluster.get_data_directory("replica-2").glob("history/*.segment")).write_bytes(b"damaged")
    cluster.start()
    for name in ("replica-1", "replica-2"):
        wait_until(lambda: cluster.get_node_status(name)["ready"] and
                   cluster.get_metric(name, "history_missing_entries") == 0)
    cluster.stop()
    for name in ("replica-1", "replica-2"):
        assert "to 1200" in run_cidrel("verify", cluster.get_data_directory(name)).stdout
    assert (cluster.get_data_directory("replica-1") / "identity.segments").exists()


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="it equals a copy without file times")
def test_directory_that_0_1_0_has_recovered_after_the_last_write_is_no_copy(old_cluster):
    directory = old_cluster.get_data_directory("replica-0")
    original = directory.rename(directory.with_name("original"))
    # A recovery creates every file after the last entry.
    shutil.copytree(original, directory, copy_function=shutil.copy)
    recovery_time = (original / "state-machine").stat().st_mtime + 3600
    os.utime(directory / "state-machine", (recovery_time, recovery_time))
    old_cluster.start()
    if "directory_copied" in old_cluster.read_log("replica-0"):
        raise KnownIssue("replica-0 counts as a copy")
