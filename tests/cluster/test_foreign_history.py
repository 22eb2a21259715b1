"""Files that an operator has copied from another cluster, log or backup."""

import re
import shutil
from pathlib import Path

import pytest
import redis

import test_log_identity
from harness import run_cidrel, wait_until
from test_archive import RETENTION_OPTIONS, append_entries, check_log, wait_for_trim
from test_backup import SMALL_CLUSTER, copy_key, create_restore_target, restore_replicas
from test_release_data import extract_release


def get_verify_error(directory):
    return run_cidrel("verify", directory, check=False).stderr


def test_history_of_another_cluster_is_neither_verified_nor_served(start_cluster, tmp_path):
    other = start_cluster("--replicas", 1, "--proxies", 1)
    other.connect_client().execute_command("LOG.APPEND", "foreign", "x")
    other.run_with_config("backup", "--to", tmp_path / "other")
    segment, = (tmp_path / "other/history").glob("*.segment")
    cluster = start_cluster(*SMALL_CLUSTER)
    append_entries(cluster, 1, 200)
    cluster.run_with_config("backup", "--to", tmp_path / "own")
    directories = [cluster.get_data_directory(f"replica-{index}") for index in (1, 2)]
    wait_until(lambda: all((path / "checkpoint/manifest").exists() for path in directories))
    cluster.stop()

    for directory in (tmp_path / "own", *directories):
        shutil.copy(segment, directory / "history")
        assert "belongs to cluster" in get_verify_error(directory)
    cluster.start()
    check_log(cluster, 1, 200)
    cluster.wait_until_ready()
    cluster.stop_node("replica-1")
    assert get_verify_error(directories[0]) == ""

    shutil.copytree(segment.parent, directories[0] / "history", dirs_exist_ok=True)
    result = cluster.run_with_config("replica", "--name", "replica-1", check=False, timeout=30)
    assert "history belongs to cluster" in result.stderr
    shutil.rmtree(directories[0] / "history")
    cluster.start_node("replica-1")
    cluster.wait_until_ready()


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def test_history_of_another_log_is_refused_and_kept(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER)
    history = cluster.get_data_directory("replica-0") / "history"
    append_until_checkpoint(cluster, "first")
    cluster.run_with_config("backup", "--to", tmp_path / "backup")
    cluster.stop()
    shutil.copytree(history, tmp_path / "history")
    cluster.reformat_replicas()
    cluster.start()
    append_entries(cluster, 1, 200)
    wait_until(lambda: cluster.get_metric("replica-0", "checkpoints_total"))
    cluster.stop_node("replica-0")

    for source in (tmp_path / "history", tmp_path / "backup/history"):
        shutil.rmtree(history)
        shutil.copytree(source, history)
        assert "history belongs to another log" in get_verify_error(history.parent)
        result = cluster.run_with_config("replica", "--name", "replica-0", check=False, timeout=30)
        assert result.returncode != 0 and "history belongs to another log" in result.stderr
        assert read_files(history) == read_files(source)

    shutil.rmtree(history)
    cluster.start_node("replica-0")
    cluster.wait_until_ready()
    check_log(cluster, 1, 200)


def append_until_checkpoint(cluster, prefix):
    names = cluster.list_node_names("replicas")
    request_ids = []
    for number in range(4):
        request_ids += test_log_identity.append_entries(cluster, f"{prefix}{number}", 320)
    for name in names:
        wait_until(lambda: cluster.get_metric(name, "checkpoints_total") >= 4)
    return request_ids


@pytest.mark.parametrize("cause", ["format", "accept-loss"])
def test_segments_of_another_branch_yield_no_entry_and_no_request_id(start_cluster, tmp_path,
                                                                     cause):
    cluster = start_cluster(*SMALL_CLUSTER)
    names = cluster.list_node_names("replicas")
    data = cluster.directory / "data"
    request_ids = append_until_checkpoint(cluster, "kept")
    cluster.stop()
    shutil.copytree(data, tmp_path / "prefix")
    cluster.start()
    append_until_checkpoint(cluster, "old")
    cluster.stop()
    data.rename(tmp_path / "other")
    if cause == "format":
        request_ids = []
        for name in names:
            cluster.run_with_config("format", "--name", name)
    else:
        (tmp_path / "prefix").rename(data)
        for name in names:
            if name != "replica-0":
                shutil.rmtree(data / name)
            cluster.start_node(name)
            cluster.get_node_status(name)
        cluster.run_with_config("accept-loss", "--confirm-data-loss")
    cluster.start()
    position = len(request_ids) + 1
    request_ids += append_until_checkpoint(cluster, "new")
    cluster.stop()

    shutil.copytree(data / "replica-0/history", tmp_path / "own")
    for name in names:
        for path in (data / name).glob("history/*.segment"):
            path.unlink()
        for path in (tmp_path / "other" / name).glob("history/*.segment"):
            shutil.copy(path, data / name / "history")
        assert "segment belongs to another log" in get_verify_error(data / name)
    for name in cluster.list_node_names():
        cluster.start_node(name)
    cluster.wait_until_ready("proxy-0")
    with pytest.raises(redis.ResponseError, match="belongs to another log"):
        cluster.connect_client().execute_command("LOG.READ", position, 1)
    cluster.stop()

    for path in data.glob("*/checkpoint/dedup-*"):
        path.unlink()
    for name in names:
        cluster.start_node(name)
    wait_until(lambda: "some request IDs" in cluster.get_node_status("replica-0")["reason"])
    cluster.stop()
    shutil.copytree(tmp_path / "own", data / "replica-0/history", dirs_exist_ok=True)
    cluster.start()
    assert cluster.connect_client().execute_command(
        "LOG.APPEND", request_ids[position - 1], "x" * 200) == [position, b"ok"]
    assert test_log_identity.read_request_ids(cluster) == request_ids


def test_archived_objects_of_another_log_are_not_served(start_cluster, tmp_path):
    cluster = start_cluster(*RETENTION_OPTIONS, "--set", f"log.archive_dir={tmp_path}")
    append_entries(cluster, 1, 600)
    wait_for_trim(cluster, 600)
    cluster.stop()
    other, = tmp_path.glob("*/log-*")
    cluster.reformat_replicas()
    cluster.start()
    append_entries(cluster, 1, 600)
    wait_for_trim(cluster, 600)
    own, = set(tmp_path.glob("*/log-*")) - {other}
    for path in own.glob(f"*/*-{1:020}.segment"):
        path.unlink()
    for path in other.glob(f"*/*-{1:020}.segment"):
        shutil.copy(path, own / path.parent.name)
    with pytest.raises(redis.ResponseError, match="belongs to another log"):
        cluster.connect_client().execute_command("LOG.READ", 1, 1)
    assert "belongs to another log" in run_cidrel(
        "verify", "--archive-of", cluster.config_path, "--log-id", own.name.removeprefix("log-"),
        check=False).stderr


def test_mixed_or_misplaced_backup_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.run_with_config("backup", "--to", tmp_path / "old")
    append_until_checkpoint(cluster, "first")
    cluster.run_with_config("backup", "--to", tmp_path / "new")
    shutil.copy(tmp_path / "old/backup", tmp_path / "new")
    assert "mixes two backups" in get_verify_error(tmp_path / "new")

    inside = cluster.get_data_directory("replica-0") / "checkpoint/backup"
    result = cluster.run_with_config("backup", "--to", inside, check=False)
    assert "inside the data directory" in result.stderr and not inside.exists()


def test_backup_without_log_id_file_still_refuses_another_log(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER)
    for name in ("own", "other"):
        cluster.start()
        append_until_checkpoint(cluster, name)
        cluster.run_with_config("backup", "--to", tmp_path / name)
        (tmp_path / name / "history/log-id").unlink()
        run_cidrel("verify", tmp_path / name)
        cluster.stop()
        shutil.rmtree(cluster.directory / "data")
        for replica in cluster.list_node_names("replicas"):
            cluster.run_with_config("format", "--name", replica)
    shutil.rmtree(tmp_path / "own/history")
    (tmp_path / "other/history").rename(tmp_path / "own/history")
    assert "belongs to another log" in get_verify_error(tmp_path / "own")


def test_segments_of_another_restore_of_the_same_backup_are_refused(start_cluster, tmp_path):
    source = start_cluster(*SMALL_CLUSTER)
    # A restored cluster begins in view 1, so no change of the view marks the restore.
    source.run_with_config("transfer-leader", "replica-1")
    append_until_checkpoint(source, "kept")
    source.run_with_config("backup", "--to", tmp_path / "backup")
    source.stop()
    target = create_restore_target(start_cluster)
    copy_key(tmp_path / "backup/request-id.key", target)
    for name in ("old", "new"):
        output = restore_replicas(target, "--from", tmp_path / "backup").stdout
        target.start()
        assert target.get_node_status("replica-0")["state_hash"] in output
        append_until_checkpoint(target, name)
        target.stop()
        (target.directory / "data").rename(tmp_path / name)

    directory = tmp_path / "new/replica-0"
    run_cidrel("verify", directory)
    for path in directory.glob("history/*.segment"):
        path.unlink()
    for path in tmp_path.glob("old/replica-0/history/*.segment"):
        shutil.copy(path, directory / "history")
    assert "segment belongs to another log" in get_verify_error(directory)


@pytest.mark.release_only
@pytest.mark.parametrize("lost_names", [("wal",), ("wal", "identity.lineage")])
def test_accept_loss_refuses_a_checkpoint_of_an_unrelated_log(start_cluster, tmp_path, lost_names):
    cluster = start_cluster(*SMALL_CLUSTER)
    directory = cluster.get_data_directory("replica-2")
    append_until_checkpoint(cluster, "old")
    cluster.stop()
    shutil.copytree(directory, tmp_path / "old", ignore=shutil.ignore_patterns(*lost_names))
    cluster.reformat_replicas()
    cluster.start()
    request_ids = test_log_identity.append_entries(cluster, "new", 3)
    test_log_identity.wait_for_position(cluster, 3, "replica-0")
    cluster.stop()
    shutil.rmtree(cluster.get_data_directory("replica-1"))
    shutil.rmtree(directory)
    shutil.move(tmp_path / "old", directory)
    for name in cluster.list_node_names():
        cluster.start_node(name)
        cluster.get_node_status(name)
    result = cluster.run_with_config("accept-loss", "--confirm-data-loss", check=False)
    assert result.returncode == 1 and "the unrelated log_id" in result.stderr

    test_log_identity.replace_disks(cluster, "replica-2")
    test_log_identity.accept_loss(cluster)
    assert test_log_identity.read_request_ids(cluster) == request_ids


@pytest.mark.release_only
@pytest.mark.parametrize("name_without_wal", ["replica-0", "replica-2"])
def test_accept_loss_refuses_a_checkpoint_past_a_renewal(start_cluster, tmp_path, name_without_wal):
    cluster = start_cluster(*SMALL_CLUSTER)
    names = cluster.list_node_names("replicas")
    test_log_identity.append_entries(cluster, "base", 3)
    cluster.stop()
    shutil.copytree(cluster.directory / "data", tmp_path / "snapshot")
    cluster.start()
    append_until_checkpoint(cluster, "old")
    mappings = "".join(Path(f"/proc/{cluster.get_pid(name)}/maps").read_text() for name in names)
    cluster.stop()
    shutil.move(cluster.directory / "data", tmp_path / "original")
    shutil.move(tmp_path / "snapshot", cluster.directory / "data")
    for path in set(re.findall(r"/dev/shm/cidrel-mark-\w+", mappings)):
        Path(path).unlink()
    cluster.start()
    append_until_checkpoint(cluster, "new")
    cluster.stop()
    for name in ("replica-1", "replica-2"):
        shutil.rmtree(cluster.get_data_directory(name))
    shutil.move(tmp_path / "original/replica-2", cluster.get_data_directory("replica-2"))
    shutil.rmtree(cluster.get_data_directory(name_without_wal) / "wal")
    for name in names:
        cluster.start_node(name)
        cluster.get_node_status(name)
    result = cluster.run_with_config("accept-loss", "--confirm-data-loss", check=False)
    assert result.returncode == 1 and "the unrelated log_id" in result.stderr


@pytest.mark.release_only
def test_accept_loss_refuses_an_unrelated_checkpoint_of_0_1_0(start_cluster, tmp_path):
    extract_release(tmp_path)
    prefix, = (tmp_path / "archive").iterdir()
    cluster = start_cluster(*SMALL_CLUSTER, "--set", f"log.archive_dir={tmp_path / 'archive'}")
    cluster.stop()
    copy_key(tmp_path / "backup/request-id.key", cluster)
    cluster.config_path.write_text(
        cluster.config_path.read_text().replace(cluster.read_config()["cluster_id"], prefix.name))
    cluster.reformat_replicas()
    cluster.start()
    test_log_identity.append_entries(cluster, "new", 3)
    test_log_identity.wait_for_position(cluster, 3, "replica-0")
    cluster.stop()
    for name in ("replica-1", "replica-2"):
        shutil.rmtree(cluster.get_data_directory(name))
    # The identity file names a cluster of one replica.
    shutil.copytree(tmp_path / "data/replica-0", cluster.get_data_directory("replica-2"),
                    ignore=shutil.ignore_patterns("wal", "identity"))
    for name in cluster.list_node_names("replicas"):
        cluster.start_node(name)
        cluster.get_node_status(name)
    result = cluster.run_with_config("accept-loss", "--confirm-data-loss", check=False)
    assert result.returncode == 1 and "the unrelated log_id" in result.stderr


@pytest.mark.release_only
def test_accept_loss_accepts_a_restored_checkpoint_of_its_own_log(start_cluster, tmp_path):
    source = start_cluster(*SMALL_CLUSTER)
    append_until_checkpoint(source, "old")
    source.run_with_config("backup", "--to", tmp_path / "backup")
    source.stop()
    cluster = create_restore_target(start_cluster)
    copy_key(source.directory / "secrets/request-id.key", cluster)
    restore_replicas(cluster, "--from", tmp_path / "backup")
    directory = cluster.get_data_directory("replica-1")
    shutil.copytree(directory / "checkpoint", tmp_path / "restored")
    cluster.start()
    position = cluster.connect_client().execute_command("LOG.APPEND", "new", "x")[0]
    test_log_identity.wait_for_position(cluster, position, "replica-0")
    cluster.stop()
    # No later checkpoint may name the log, and release 0.2.0 wrote no identity.lineage.
    shutil.rmtree(directory / "checkpoint")
    shutil.move(tmp_path / "restored", directory / "checkpoint")
    (directory / "identity.lineage").unlink()
    shutil.rmtree(directory / "wal")
    shutil.rmtree(cluster.get_data_directory("replica-2"))
    for name in cluster.list_node_names("replicas"):
        cluster.start_node(name)
        cluster.get_node_status(name)
    result = cluster.run_with_config("accept-loss", "--confirm-data-loss", check=False)
    assert result.returncode == 0, result.stderr
    cluster.start_node("proxy-0")
    cluster.wait_until_ready()
    assert cluster.connect_client().execute_command("REQUEST.GET", "new")[0] == position


@pytest.mark.release_only
def test_accept_loss_relates_a_restored_checkpoint_to_a_later_one(start_cluster, tmp_path):
    source = start_cluster(*SMALL_CLUSTER)
    append_until_checkpoint(source, "old")
    source.run_with_config("backup", "--to", tmp_path / "backup")
    source.stop()
    cluster = create_restore_target(start_cluster)
    copy_key(source.directory / "secrets/request-id.key", cluster)
    restore_replicas(cluster, "--from", tmp_path / "backup")
    directory = cluster.get_data_directory("replica-1")
    shutil.copytree(directory / "checkpoint", tmp_path / "restored")
    cluster.start("--set=storage.checkpoint_interval_bytes=65536")
    cluster.stop_node("replica-1")
    client = cluster.connect_client()
    position = client.execute_command("LOG.APPEND", "new", "x")[0]
    for number in range(20):
        client.execute_command("LOG.APPEND", f"large-{number}", "x" * 60_000)
    wait_until(lambda: cluster.get_node_status("replica-0")["checkpoint_index"] > 10)
    cluster.stop()
    shutil.rmtree(directory / "checkpoint")
    shutil.move(tmp_path / "restored", directory / "checkpoint")
    for name in ("replica-0", "replica-1"):
        (cluster.get_data_directory(name) / "identity.lineage").unlink()
        shutil.rmtree(cluster.get_data_directory(name) / "wal")
    shutil.rmtree(cluster.get_data_directory("replica-2"))
    for name in cluster.list_node_names():
        cluster.start_node(name)
        cluster.get_node_status(name)
    cluster.run_with_config("accept-loss", "--confirm-data-loss")
    cluster.wait_until_ready()
    assert cluster.connect_client().execute_command("REQUEST.GET", "new")[0] == position


@pytest.mark.release_only
def test_accept_loss_refuses_a_restored_checkpoint_of_another_backup(start_cluster, tmp_path):
    source = start_cluster(*SMALL_CLUSTER)
    for name in ("own", "other"):
        append_until_checkpoint(source, name)
        source.run_with_config("backup", "--to", tmp_path / name)
    source.stop()
    cluster, other = (create_restore_target(start_cluster) for _ in range(2))
    for target, name in ((cluster, "own"), (other, "other")):
        copy_key(source.directory / "secrets/request-id.key", target)
        restore_replicas(target, "--from", tmp_path / name)
    cluster.start()
    cluster.stop()
    for name in ("replica-1", "replica-2"):
        shutil.rmtree(cluster.get_data_directory(name))
    shutil.copytree(other.get_data_directory("replica-1") / "checkpoint",
                    cluster.get_data_directory("replica-1") / "checkpoint")
    for name in cluster.list_node_names("replicas"):
        cluster.start_node(name)
        cluster.get_node_status(name)
    result = cluster.run_with_config("accept-loss", "--confirm-data-loss", check=False)
    assert result.returncode == 1 and "the unrelated log_id" in result.stderr
