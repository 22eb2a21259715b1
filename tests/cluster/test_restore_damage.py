"""Backups with an unusable key, and restores from a damaged data directory."""

import os
import re
import shutil

import pytest
from harness import run_cidrel, wait_until
from test_backup import ACCEPT_UNCONFIRMED, find_source_end, restore_replicas, restore_unconfirmed
from test_restore_sources import (FREQUENT_CHECKPOINTS, SINGLE_NODE, create_target, read_log,
                                  send_credits)

pytestmark = pytest.mark.release_only


def append_large_entries(cluster, count):
    client = cluster.connect_client()
    for _ in range(count):
        client.execute_command("LOG.APPEND", os.urandom(16), os.urandom(60000))


def test_backup_refuses_a_key_that_does_not_load(start_cluster, tmp_path):
    cluster = start_cluster(*SINGLE_NODE)
    (cluster.directory / "secrets/request-id.key").write_text("")
    result = cluster.run_with_config("backup", "--to", tmp_path / "backup", check=False)
    assert result.returncode == 1 and "request-id.key" in result.stderr


@pytest.mark.parametrize("name", ["bounds", "cluster"])
def test_restore_skips_damaged_history_metadata(start_cluster, tmp_path, name):
    source = start_cluster(*SINGLE_NODE, *FREQUENT_CHECKPOINTS,
                           "--set", f"log.archive_dir={tmp_path / 'archive'}",
                           "--set", "log.retention_bytes=20000")
    send_credits(source, 1, 3000)
    wait_until(lambda: source.get_metric("replica-0", "history_first_position") > 1)
    entries = read_log(source)
    source.stop()
    directory = source.get_data_directory("replica-0")
    (directory / "history" / name).write_bytes(b"damaged")
    assert f"history/{name}" in run_cidrel("verify", directory, check=False).stderr
    target = create_target(start_cluster, source)
    restore_replicas(target, "--from", directory, "--archive-of", source.config_path,
                     "--position", 3000)
    target.start()
    assert read_log(target) == entries


def test_restore_reports_a_missing_newest_log_segment(start_cluster):
    source = start_cluster(*SINGLE_NODE)
    append_large_entries(source, 350)  # They fill the first segment, and part of the second.
    source.stop()
    directory = source.get_data_directory("replica-0")
    target = create_target(start_cluster, source)
    assert "warning" not in restore_replicas(target, "--from", directory, check=False).stderr
    sorted(directory.glob("wal/segment-*"))[1].unlink()
    output = restore_replicas(target, "--from", directory, check=False).stderr
    assert int(re.search(r"the source ends at position (\d+)", output)[1]) < 350
    assert "wal is damaged or incomplete" in output


def test_restore_without_manifests_reads_a_log_that_starts_at_index_1(start_cluster):
    source = start_cluster(*SINGLE_NODE, *FREQUENT_CHECKPOINTS)
    send_credits(source, 1, 1020)
    directory = source.get_data_directory("replica-0")
    wait_until((directory / "checkpoint/manifest").exists)
    entries = read_log(source)
    source.stop()
    for name in ("manifest-copy", "checkpoint/manifest"):
        (directory / name).unlink()
    target = create_target(start_cluster, source)
    restore_replicas(target, "--from", directory, "--position", 1020)
    target.start()
    assert read_log(target) == entries


@pytest.mark.parametrize("subdirectory_name", ["wal", "history"])
def test_restore_treats_a_missing_subdirectory_as_an_empty_one(start_cluster, subdirectory_name):
    source = start_cluster(*SINGLE_NODE, *FREQUENT_CHECKPOINTS)
    send_credits(source, 1, 1000)
    directory = source.get_data_directory("replica-0")
    wait_until((directory / "checkpoint/manifest").exists)
    source.stop()
    shutil.rmtree(directory / subdirectory_name)
    target = create_target(start_cluster, source)
    position = find_source_end(target, "--from", directory)
    if subdirectory_name == "wal":
        assert position > 0
        restore_unconfirmed(target, "--from", directory, "--position", position)
    else:
        assert position == 1000
        restore_replicas(target, "--from", directory, "--position", position, "--log-from", 1001)
    target.start()
    balance = target.connect_client().execute_command("LEDGER.BALANCE", "a")
    assert balance == [position, b"ok", position, 0]


def send_pipelined_credits(cluster, count):
    pipeline = cluster.connect_client().pipeline(transaction=False)
    for _ in range(count):
        pipeline.execute_command("LEDGER.CREDIT", os.urandom(16), "pipelined", 1)
    pipeline.execute()


@pytest.fixture(name="uses_references", params=[False, True], ids=["full", "references"])
def select_segment_format(request):
    return request.param


def create_source_without_manifests(start_cluster, *options, uses_references, later_option=None):
    """Returns a stopped cluster whose write-ahead log is trimmed, and its entries.

    Reference segments retain the trimmed segments, as sealed ones.
    """
    source = start_cluster(*SINGLE_NODE, "--set", "storage.checkpoint_interval_bytes=4000000",
                           f"--set=log.always_compress={str(not uses_references).lower()}",
                           *options)
    directory = source.get_data_directory("replica-0")
    first_segment = min(directory.glob("wal/segment-*"))
    send_credits(source, 1, 10)
    if later_option:
        source.stop()
        source.start(later_option)

    def is_log_trimmed_after_writes():
        append_large_entries(source, 50)
        if uses_references:
            return not first_segment.exists() and any(directory.glob("history/*.references"))
        return not any(directory.glob(f"wal/{first_segment.name}*"))

    wait_until(is_log_trimmed_after_writes)
    wait_until(lambda: source.get_metric("replica-0", "checkpoints_pending") == 0)
    send_credits(source, 1, 20)  # The first 10 are retries, unless their IDs have expired.
    send_pipelined_credits(source, 2000)
    entries = read_log(source)
    source.stop()
    for name in ("manifest-copy", "checkpoint/manifest"):
        (directory / name).unlink()
    return source, entries


def check_restored_entries(start_cluster, source, entries, *options):
    target = create_target(start_cluster, source, *options)
    restore_replicas(target, "--from", source.get_data_directory("replica-0"),
                     "--position", len(entries))
    target.start()
    assert read_log(target) == entries


@pytest.mark.parametrize("window", [0, 100])
def test_restore_without_manifests_reads_a_trimmed_log(start_cluster, window, uses_references):
    source, entries = create_source_without_manifests(
        start_cluster, "--set", f"dedup.retention_commands={window}",
        uses_references=uses_references)
    check_restored_entries(start_cluster, source, entries)

    # The stream table is an estimate, so only execution hashes confirm the pipelined writes.
    directory = source.get_data_directory("replica-0")
    for path in directory.glob("execution-hashes-*"):
        path.unlink()
    restore_unconfirmed(create_target(start_cluster, source), "--from", directory,
                        "--position", len(entries))


def test_restore_without_manifests_offers_the_writes_after_a_changed_window(start_cluster,
                                                                            uses_references):
    window_option = "--set=dedup.retention_commands=100"
    source, entries = create_source_without_manifests(
        start_cluster, "--set=dedup.retention_commands=5000", later_option=window_option,
        uses_references=uses_references)
    target = create_target(start_cluster, source, window_option)
    restore_unconfirmed(target, "--from", source.get_data_directory("replica-0"),
                        "--position", len(entries))
    target.start()
    assert read_log(target) == entries


def create_source_without_checkpoint(start_cluster, window, uses_references):
    source, entries = create_source_without_manifests(
        start_cluster, "--set", f"dedup.retention_commands={window}",
        uses_references=uses_references)
    for path in source.get_data_directory("replica-0").glob("checkpoint/*"):
        path.unlink()
    return source, entries


def test_restore_without_manifests_and_state_files_reads_a_trimmed_log(start_cluster,
                                                                       uses_references):
    check_restored_entries(
        start_cluster, *create_source_without_checkpoint(start_cluster, 0, uses_references))


def test_restore_without_a_record_of_the_window_reads_a_trimmed_log(start_cluster, uses_references):
    source, entries = create_source_without_checkpoint(start_cluster, 100, uses_references)
    window_option = "--set=dedup.retention_commands=100"
    check_restored_entries(start_cluster, source, entries, window_option)

    # Only the execution hashes prove that the new cluster's window is the source's.
    directory = source.get_data_directory("replica-0")
    for path in directory.glob("execution-hashes-*"):
        path.unlink()
    target = create_target(start_cluster, source, window_option)
    arguments = ("--from", directory, "--position", len(entries))
    result = restore_replicas(target, *arguments, check=False)
    assert result.returncode == 1 and "no execution hash confirms" in result.stderr
    restore_replicas(target, *arguments, ACCEPT_UNCONFIRMED)
    target.start()
    assert read_log(target) == entries


def test_restore_does_not_take_a_lost_window_for_an_unset_one(start_cluster, uses_references):
    source, _ = create_source_without_checkpoint(start_cluster, 100, uses_references)
    target = create_target(start_cluster, source)
    arguments = ("--from", source.get_data_directory("replica-0"))
    result = restore_replicas(target, *arguments, "--position", find_source_end(target, *arguments),
                              check=False)
    assert result.returncode == 1 and ACCEPT_UNCONFIRMED in result.stderr
    assert "do not determine dedup.retention_commands" in result.stderr
