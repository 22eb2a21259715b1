"""Restores from a data directory or an archive alone, and a backup beside a lagging replica."""

import os
import shutil

import pytest
from harness import run_cidrel, wait_until
from test_backup import copy_key, credit_account, restore_replicas

pytestmark = pytest.mark.release_only

SINGLE_NODE = ("--replicas", 1, "--proxies", 1)
FREQUENT_CHECKPOINTS = ("--set", "storage.checkpoint_interval_bytes=65536")


def create_target(start_cluster, source, *options):
    # With the default reserve, `restore` warns on a host with less than 16 GiB of free space.
    target = start_cluster(*SINGLE_NODE, f"--set=storage.disk_reserve_bytes={1 << 28}", *options)
    target.stop()
    shutil.rmtree(target.directory / "data")
    copy_key(source.directory / "secrets/request-id.key", target)
    return target


def send_credits(cluster, first_number, last_number):
    for start in range(first_number, last_number + 1, 50):
        pipeline = cluster.connect_client().pipeline(transaction=False)
        for number in range(start, min(start + 50, last_number + 1)):
            credit_account(pipeline, number)
        pipeline.execute()


def read_log(cluster, first_position=1):
    client, entries = cluster.connect_client(), []
    while page := client.execute_command("LOG.READ", first_position + len(entries), 1000,
                                         "WITHTIME"):
        entries += page
    return entries


def wait_for_archive(cluster, position):
    wait_until(lambda: f"to {position}" in run_cidrel(
        "verify", "--archive-of", cluster.config_path, check=False).stdout)


@pytest.mark.parametrize("options", [(), FREQUENT_CHECKPOINTS])
def test_restore_recovers_the_writes_in_the_write_ahead_log(start_cluster, options):
    source = start_cluster(*SINGLE_NODE, *options)
    send_credits(source, 1, 1000)
    send_credits(source, 1, 10)  # The log holds these retries too.
    send_credits(source, 1001, 1020)
    entries = read_log(source)
    source.stop()
    directory = source.get_data_directory("replica-0")
    target = create_target(start_cluster, source)
    result = restore_replicas(target, "--from", directory, check=False)
    assert "the source ends at position 1020" in result.stderr
    assert not list(target.get_data_directory("replica-0").iterdir())
    for _ in range(2):
        restore_replicas(target, "--from", directory, "--position", 1019)
    target.start()
    assert read_log(target) == entries[:-1]
    assert credit_account(target.connect_client(), 1019) == entries[-2][2]
    target.stop()
    assert "is not empty" in restore_replicas(target, "--from", directory, "--position", 1019,
                                              check=False).stderr


def test_archive_supplies_what_a_directory_without_bounds_lacks(start_cluster, tmp_path):
    source = start_cluster(*SINGLE_NODE, *FREQUENT_CHECKPOINTS,
                           "--set", f"log.archive_dir={tmp_path / 'archive'}",
                           "--set", "log.retention_bytes=20000")
    send_credits(source, 1, 3000)
    wait_until(lambda: source.get_metric("replica-0", "history_first_position") > 1)
    wait_for_archive(source, 3000)
    entries = read_log(source)
    source.stop()
    directory = source.get_data_directory("replica-0")
    for name in ("history/bounds", "manifest-copy", "checkpoint/manifest"):
        (directory / name).unlink()
    target = create_target(start_cluster, source)
    restore_replicas(target, "--from", directory, "--archive-of", source.config_path,
                     "--position", 3000)
    target.start()
    assert read_log(target) == entries


def test_restore_names_the_end_before_a_gap_in_the_archive(start_cluster, tmp_path):
    source = start_cluster(*SINGLE_NODE, *FREQUENT_CHECKPOINTS, "--set", "log.segment_bytes=65536",
                           "--set", f"log.archive_dir={tmp_path / 'archive'}")
    send_credits(source, 1, 5000)
    wait_for_archive(source, 5000)
    entries = read_log(source)
    source.stop()
    # A stop during parallel uploads leaves such a gap. A name begins with the last position.
    *_, previous_object, missing_object, _ = sorted((tmp_path / "archive").rglob("*.segment"))
    missing_object.unlink()
    end = int(previous_object.name[:20])
    target = create_target(start_cluster, source)
    arguments = ("--archive-of", source.config_path)
    for options in ((), ("--position", 5000), ("--position", 5001)):
        result = restore_replicas(target, *arguments, *options, check=False)
        assert result.stderr.endswith(f"the source ends at position {end}\n")
        assert not list(target.get_data_directory("replica-0").iterdir())
    restore_replicas(target, *arguments, "--position", end)
    target.start()
    assert read_log(target) == entries[:end]


def test_restore_from_the_archive_keeps_old_entries_off_the_disk(start_cluster, tmp_path):
    source = start_cluster(*SINGLE_NODE, "--set", f"log.archive_dir={tmp_path / 'source'}")
    send_credits(source, 1, 2000)
    wait_for_archive(source, 2000)
    for first_position in (1, 500, 1990):
        target = create_target(start_cluster, source, "--set", "log.retention_bytes=100000000",
                               "--set", f"log.archive_dir={tmp_path / 'target'}")
        restore_replicas(target, "--archive-of", source.config_path, "--position", 2000,
                         "--log-from", first_position)
        report = run_cidrel("verify", target.get_data_directory("replica-0")).stdout
        assert f"positions {max(first_position, 1745)} to 2000" in report
        target.start()
        assert read_log(target, first_position) == read_log(source, first_position)
        assert credit_account(target.connect_client(), 1) == [1, b"ok", 1, 0]


def test_restore_and_verify_refuse_a_missing_archive(start_cluster, tmp_path):
    (tmp_path / "archive").mkdir()
    source = start_cluster(*SINGLE_NODE, "--set", f"log.archive_dir={tmp_path / 'archive'}")
    send_credits(source, 1, 10)
    source.run_with_config("backup", "--to", tmp_path / "backup")
    source.stop()
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    arguments = ("--archive-of", source.config_path)
    assert run_cidrel("verify", *arguments, check=False).returncode == 1
    result = restore_replicas(create_target(start_cluster, source), "--from", tmp_path / "backup",
                              *arguments, "--position", 10, check=False)
    assert result.returncode == 1 and "mounted" in result.stderr


def test_verify_names_each_damaged_metadata_file(start_cluster):
    cluster = start_cluster(*SINGLE_NODE, *FREQUENT_CHECKPOINTS)
    send_credits(cluster, 1, 500)
    directory = cluster.get_data_directory("replica-0")
    wait_until((directory / "manifest-copy").exists)
    cluster.stop()
    run_cidrel("verify", directory)
    for path in (directory / "wal/manifest", *directory.iterdir()):
        if path.is_file() and (content := path.read_bytes()) and path.suffix != ".tmp":
            path.write_bytes(bytes([content[0] ^ 1]) + content[1:])
            assert str(path) in run_cidrel("verify", directory, check=False).stderr
            path.write_bytes(content)


def test_backup_beside_a_lagging_replica(start_cluster, tmp_path):
    settings = ("log.retention_bytes=4000000", "wal.catch_up_bytes=0",
                "protocol.log_memory_bytes=1000000", "transfer.bytes_per_second=262144",
                "log.backfill_bytes_per_second=65536")
    cluster = start_cluster("--replicas", 3, "--proxies", 1, *FREQUENT_CHECKPOINTS,
                            *(f"--set={setting}" for setting in settings))
    cluster.run_with_config("transfer-leader", "replica-1")
    send_credits(cluster, 1, 500)
    wait_until(lambda: cluster.get_metric("replica-0", "checkpoint_index") > 0)
    cluster.stop_node("replica-0")
    client = cluster.connect_client()
    for number in range(501, 901):
        client.execute_command("LOG.APPEND", number, os.urandom(50000))
    wait_until(lambda: all(cluster.get_metric(name, "history_first_position") > 510
                           for name in ("replica-1", "replica-2")))
    cluster.start_node("replica-0")

    def is_catching_up():
        # After an election it is normal only at the end of its transfer, which takes minutes.
        status = cluster.get_node_status("replica-0")
        return status["protocol_state"] == "normal" or "fetching" in status["reason"]

    wait_until(is_catching_up)
    output = cluster.run_with_config("backup", "--to", tmp_path / "backup").stdout
    assert "through position 900" in output
    run_cidrel("verify", tmp_path / "backup")


@pytest.mark.parametrize("always_compress", ["true", "false"])
def test_restore_rebuilds_the_checkpoint_that_the_write_ahead_log_continues(start_cluster,
                                                                            always_compress):
    source = start_cluster(*SINGLE_NODE, "--set", "storage.checkpoint_interval_bytes=4000000",
                           "--set", f"log.always_compress={always_compress}")
    directory = source.get_data_directory("replica-0")
    client = source.connect_client()
    credit_account(client, 1)
    first_segment = min(directory.glob("wal/segment-*"))

    def is_log_trimmed_after_writes():
        for _ in range(50):
            client.execute_command("LOG.APPEND", os.urandom(16), os.urandom(60000))
        # Reference segments retain it as a sealed segment, whose name has a suffix.
        suffix = "*" if always_compress == "true" else ""
        return not any(directory.glob(f"wal/{first_segment.name}{suffix}"))

    wait_until(is_log_trimmed_after_writes)
    send_credits(source, 1, 20)
    tail = client.execute_command("LOG.TAIL")
    source.stop()
    for path in (state_paths := list(directory.glob("checkpoint/state-*"))):
        path.write_bytes(b"damaged")
    assert state_paths
    target = create_target(start_cluster, source)
    restore_replicas(target, "--from", directory, "--position", tail)
    target.start()
    assert credit_account(target.connect_client(), 20) == [tail, b"ok", 20, 0]


def test_repeated_restore_with_another_key_is_refused(start_cluster):
    source = start_cluster(*SINGLE_NODE)
    send_credits(source, 1, 10)
    source.stop()
    target = create_target(start_cluster, source)
    arguments = ("--from", source.get_data_directory("replica-0"), "--position", 10)
    (target.directory / "secrets/request-id.key").write_text("0" * 32)
    restore_replicas(target, *arguments)
    copy_key(source.directory / "secrets/request-id.key", target)
    assert "is not empty" in restore_replicas(target, *arguments, check=False).stderr


def test_verify_checks_the_key_of_a_backup_without_a_checkpoint(start_cluster, tmp_path):
    source = start_cluster(*SINGLE_NODE)
    send_credits(source, 1, 10)
    source.run_with_config("backup", "--to", tmp_path / "backup")
    run_cidrel("verify", tmp_path / "backup")
    key_path = tmp_path / "backup/request-id.key"
    key = key_path.read_text()
    key_path.write_text(("1" if key[0] == "0" else "0") + key[1:])
    result = run_cidrel("verify", tmp_path / "backup", check=False)
    assert result.returncode == 1 and "does not match the hash" in result.stderr


def test_first_start_needs_the_archive_that_a_restore_has_filled(start_cluster, tmp_path):
    source = start_cluster(*SINGLE_NODE, *FREQUENT_CHECKPOINTS, "--set", "log.retention_bytes=6000",
                           "--set", f"log.archive_dir={tmp_path / 'source-archive'}")
    send_credits(source, 1, 1500)
    wait_until(lambda: source.get_metric("replica-0", "history_first_position") > 1)
    entries = read_log(source)
    source.run_with_config("backup", "--to", tmp_path / "backup")
    target = create_target(start_cluster, source,
                           "--set", f"log.archive_dir={tmp_path / 'archive'}")
    restore_replicas(target, "--from", tmp_path / "backup", "--archive-of", source.config_path,
                     "--position", 1500)
    config_text = target.config_path.read_text()
    target.config_path.write_text(config_text.replace("archive_dir =", "# archive_dir ="))
    result = run_cidrel("cluster", "start", "--dir", target.directory, check=False)
    assert result.returncode == 1 and "has no archive" in target.read_log("replica-0")
    target.stop()
    target.config_path.write_text(config_text)
    target.start()
    assert read_log(target) == entries
