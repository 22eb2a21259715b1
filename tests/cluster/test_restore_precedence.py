"""A restore prefers a data directory's write-ahead log to its orphans and to the archive."""

import shutil

import pytest
import redis
from harness import wait_until
from test_backup import ACCEPT_UNCONFIRMED, restore_replicas, restore_unconfirmed
from test_restore_damage import append_large_entries
from test_restore_sources import (FREQUENT_CHECKPOINTS, SINGLE_NODE, create_target, read_log,
                                  send_credits)

pytestmark = pytest.mark.release_only

# By default, these large entries give reference segments, which depend on the write-ahead log.
with_both_formats = pytest.mark.parametrize("always_compress", ["true", "false"])


def list_segment_options(always_compress):
    return ("--set", "log.segment_bytes=262144", "--set", f"log.always_compress={always_compress}")


def list_segments(directory):
    return sorted(path for path in directory.glob("history/*")
                  if path.suffix in (".segment", ".references"))


def test_restore_refuses_an_archive_that_contradicts_the_write_ahead_log(start_cluster, tmp_path):
    source = start_cluster(*SINGLE_NODE, "--set", f"log.archive_dir={tmp_path / 'archive'}")
    send_credits(source, 1, 10)
    source.stop()
    original = source.get_data_directory("replica-0").rename(tmp_path / "original")
    source.reformat_replicas()
    source.start(*FREQUENT_CHECKPOINTS)
    append_large_entries(source, 20)
    log_id = source.get_node_status("replica-0")["log_id"]
    wait_until(lambda: source.get_metric("replica-0", "history_unarchived_entries") < 10)
    target = create_target(start_cluster, source)
    arguments = ("--from", original, "--archive-of", source.config_path, "--log-id", log_id)
    for position in (10, 11):
        result = restore_replicas(target, *arguments, "--position", position, check=False)
        assert result.returncode == 1 and "hold different writes" in result.stderr
    shutil.rmtree(original / "wal")
    restore_replicas(target, *arguments, "--position", 10)


def test_archive_of_the_same_log_replaces_an_uncommitted_write(start_cluster, tmp_path):
    source = start_cluster("--replicas", 3, "--proxies", 1, *FREQUENT_CHECKPOINTS,
                           "--set", f"log.archive_dir={tmp_path / 'archive'}")
    send_credits(source, 1, 10)
    followers = source.list_followers()
    [leader] = {f"replica-{index}" for index in range(3)} - set(followers)
    source.kill_nodes(*followers)
    with pytest.raises(redis.RedisError):
        send_credits(source, 11, 11)
    source.kill_nodes(leader, "proxy-0")
    for name in (*followers, "proxy-0"):
        source.start_node(name)
    source.wait_until_ready(*followers, "proxy-0")
    append_large_entries(source, 20)
    entries = read_log(source)
    wait_until(lambda: source.get_metric(followers[0], "history_unarchived_entries") < 10)
    target = create_target(start_cluster, source)
    restore_replicas(target, "--from", source.get_data_directory(leader),
                     "--archive-of", source.config_path, "--position", 20)
    target.start()
    assert read_log(target) == entries[:20]


def test_restore_ignores_the_orphans_of_a_replaced_log(start_cluster, tmp_path):
    """A discard leaves the same files, until the next log's first checkpoint."""
    source = start_cluster(*SINGLE_NODE, *FREQUENT_CHECKPOINTS)
    directory = source.get_data_directory("replica-0")
    append_large_entries(source, 20)
    wait_until(lambda: any(int(path.name[:20]) > 10
                           for path in directory.glob("history/*.segment")))
    source.stop()
    replaced = directory.rename(tmp_path / "replaced")
    source.reformat_replicas()
    source.start()
    send_credits(source, 1, 10)
    entries = read_log(source)
    source.stop()
    for path in replaced.glob("history/*.segment"):
        shutil.copy(path, directory / "history" / f"{path.name}.orphan")
    target = create_target(start_cluster, source)
    result = restore_replicas(target, "--from", directory, check=False)
    assert "the source ends at position 10\n" in result.stderr
    restore_replicas(target, "--from", directory, "--position", 10)
    target.start()
    assert read_log(target) == entries


@with_both_formats
def test_restore_reads_the_orphans_that_replace_a_lost_write_ahead_log(start_cluster,
                                                                       always_compress):
    source = start_cluster(*SINGLE_NODE, "--set", "storage.checkpoint_interval_bytes=2000000",
                           *list_segment_options(always_compress))
    directory = source.get_data_directory("replica-0")
    append_large_entries(source, 35)
    wait_until((directory / "checkpoint/manifest").exists)
    append_large_entries(source, 20)
    wait_until(lambda: any(int(path.name[:20]) >= 48 for path in list_segments(directory)))
    entries = read_log(source)
    source.stop()
    has_references = any(path.suffix == ".references" for path in list_segments(directory)
                         if int(path.name[21:41]) <= 48)
    for path in directory.glob("wal/segment-*"):
        path.unlink()
    source.start_node("replica-0")
    wait_until(lambda: has_references
               or source.get_node_status("replica-0").get("orphaned_position", 0) >= 48)
    checkpoint_position = wait_until(lambda: source.get_node_status("replica-0")["commit_position"])
    source.stop()
    target = create_target(start_cluster, source)
    if not has_references:
        restore_unconfirmed(target, "--from", directory, "--position", 48)
        target.start()
        assert read_log(target) == entries[:48]
        return
    # The write-ahead log had the only copy of those commands.
    result = restore_replicas(target, "--from", directory, "--position", 48, ACCEPT_UNCONFIRMED,
                              check=False)
    assert result.returncode == 1, result.stderr
    restore_replicas(target, "--from", directory, "--position", checkpoint_position,
                     "--log-from", checkpoint_position + 1, ACCEPT_UNCONFIRMED)
    target.start()
    _, command, reply = entries[checkpoint_position - 1][:3]
    assert target.connect_client().execute_command("REQUEST.GET", command[1]) == reply


def test_restore_takes_trimmed_entries_after_the_checkpoint_from_the_log(start_cluster):
    """Earlier releases trimmed before their first checkpoint, which leaves the same files."""
    source = start_cluster(*SINGLE_NODE, *FREQUENT_CHECKPOINTS,
                           "--set", "log.retention_bytes=6000")
    send_credits(source, 1, 1500)
    wait_until(lambda: source.get_metric("replica-0", "history_first_position") > 1)
    source.stop()
    directory = source.get_data_directory("replica-0")
    for name in ("manifest-copy", "checkpoint/manifest"):
        (directory / name).unlink()
    for position in (100, 1500):
        target = create_target(start_cluster, source)
        restore_replicas(target, "--from", directory, "--position", position)
        target.start()
        assert len(read_log(target)) == position


@pytest.mark.parametrize("damage", ["missing", "truncated"])
@with_both_formats
def test_log_replaces_an_unreadable_segment_after_the_checkpoint(start_cluster, damage,
                                                                 always_compress):
    source = start_cluster(*SINGLE_NODE, *list_segment_options(always_compress))
    directory = source.get_data_directory("replica-0")
    append_large_entries(source, 30)
    wait_until(lambda: len(list_segments(directory)) >= 3)
    entries = read_log(source)
    source.stop()
    paths = list_segments(directory)
    paths[1].write_bytes(b"")
    if damage == "missing":
        paths[1].unlink()
    position = int(paths[2].name[:20])
    target = create_target(start_cluster, source)
    restore_replicas(target, "--from", directory, "--position", position)
    target.start()
    assert read_log(target) == entries[:position]


@pytest.mark.parametrize("object_index", [0, 1])
@with_both_formats
def test_log_replaces_a_lost_object_of_the_archive(start_cluster, tmp_path, object_index,
                                                   always_compress):
    source = start_cluster(*SINGLE_NODE, *list_segment_options(always_compress),
                           "--set", f"log.archive_dir={tmp_path / 'archive'}")
    append_large_entries(source, 30)
    source.stop()
    copy = shutil.copytree(source.get_data_directory("replica-0"), tmp_path / "copy",
                           ignore=shutil.ignore_patterns("*.segment", "*.references"))
    source.start()
    append_large_entries(source, 30)
    wait_until(lambda: source.get_metric("replica-0", "history_unarchived_entries") < 10)
    entries = read_log(source)
    source.stop()
    sorted((tmp_path / "archive").rglob("*.segment"))[object_index].unlink()
    target = create_target(start_cluster, source)
    restore_replicas(target, "--from", copy, "--archive-of", source.config_path, "--position", 40)
    target.start()
    assert read_log(target) == entries[:40]
