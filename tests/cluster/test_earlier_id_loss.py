"""Data of earlier releases whose request IDs are lost, or were discarded by `accept-loss`."""

import os
import shutil
import struct

import pytest

from block_file import encode_metadata_file, read_metadata
from harness import wait_until
from test_backup import find_source_end, restore_replicas
from test_given_up_ids import (NO_CHECKPOINTS, SINGLE_REPLICA, delete_files,
                               find_recommended_replica, get_balance)
from test_release_data import create_empty_cluster, extract_release
from test_salvage import (CREDIT_COUNT, DISCARD_IDS, SHAPE, SMALL_CHECKPOINTS, commit_and_stop,
                          create_successor, find_replies, flip_bit, list_credits, run_commands,
                          start_nodes)

pytestmark = pytest.mark.release_only

DIGEST_BYTES = 16
ID_LOSS_AND_PERIOD_BYTES = 26  # The last fields of a manifest of version 5 without periods.


def discard_first_run(cluster, name, manifest_version):
    """Writes a manifest without its first run. Version 4 counts that loss, and version 3 cannot.

    Version 5 describes a loss that the upgrade has not detected.
    """
    directory = cluster.get_data_directory(name)
    payload = read_metadata(directory / "checkpoint/manifest")
    assert payload[:4] == struct.pack("<I", 5)
    start = min(payload.index(path.name.encode()) for path in directory.glob("checkpoint/dedup-*")
                if path.name.encode() in payload)
    run_count, name_size = payload[start - 2:start]
    payload = (struct.pack("<I", manifest_version) + payload[4:start - 2] + bytes([run_count - 1]) +
               payload[start + name_size + DIGEST_BYTES:-ID_LOSS_AND_PERIOD_BYTES] +
               {3: b"", 4: struct.pack("<I", 1),
                5: payload[-ID_LOSS_AND_PERIOD_BYTES:]}[manifest_version])
    for file_name in ("checkpoint/manifest", "manifest-copy"):
        (directory / file_name).write_bytes(encode_metadata_file(b"manifest", payload))


def get_stored_replies(cluster, commands):
    return run_commands(cluster, [("REQUEST.GET", command[1]) for command in commands])


def wait_for_id_loss_count(cluster, expected_count):
    for name in cluster.list_node_names("replicas"):
        wait_until(lambda: cluster.get_node_status(name).get("id_loss_count", 0) == expected_count)


@pytest.mark.parametrize("manifest_version, window", [(3, 0), (3, 100_000), (4, 0)])
def test_loss_from_before_an_upgrade_leaves_all_replicas_with_the_same_ids(
        start_cluster, manifest_version, window):
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS, f"--set=dedup.retention_commands={window}")
    commit_and_stop(cluster)
    discard_first_run(cluster, "replica-0", manifest_version)
    start_nodes(cluster)
    wait_for_id_loss_count(cluster, 1)
    replies = find_replies(cluster, "replica-0")
    assert None in replies and replies == find_replies(cluster, "replica-2")


@pytest.mark.parametrize("manifest_version", [3, 4])
def test_returning_directory_keeps_no_discarded_id(start_cluster, manifest_version):
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS)
    commit_and_stop(cluster)
    discard_first_run(cluster, "replica-0", manifest_version)
    running_nodes = ("replica-0", "replica-1", "proxy-0")
    for name in running_nodes:
        cluster.start_node(name)
    cluster.wait_until_ready(*running_nodes)
    credits = list_credits(CREDIT_COUNT)
    replies = get_stored_replies(cluster, credits)
    offset = replies.index(None)
    replies[offset], = run_commands(cluster, [credits[offset]])
    assert replies[offset][0] == CREDIT_COUNT + 1
    cluster.start_node("replica-2")
    assert find_replies(cluster, "replica-2") == replies


@pytest.mark.parametrize("is_source_disk_lost", [False, True])
def test_source_of_an_interrupted_accept_loss_changes_no_reply(start_cluster, is_source_disk_lost):
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS)
    replies = commit_and_stop(cluster)
    discard_first_run(cluster, "replica-0", 4)
    # The file's content is damaged. The directory of replica-2 was absent during `accept-loss`.
    plan_path = cluster.get_data_directory("replica-1") / "id-loss-plan"
    plan_path.write_bytes(b"damaged")
    for name in ("replica-1", "replica-2", "proxy-0"):
        cluster.start_node(name)
    wait_until(lambda: "id-loss-plan" in cluster.get_node_status("replica-1")["reason"])
    with pytest.raises(AssertionError):
        wait_until(lambda: cluster.get_node_status("replica-2")["state"] == "normal", timeout=3)

    if is_source_disk_lost:
        shutil.rmtree(cluster.get_data_directory("replica-0"))
    cluster.start_node("replica-0")
    wait_until(lambda: not plan_path.exists())
    wait_for_id_loss_count(cluster, 0 if is_source_disk_lost else 1)
    found = find_replies(cluster, "replica-0")
    assert get_balance(cluster) == CREDIT_COUNT
    assert all(reply in (None, original) for reply, original in zip(found, replies))
    assert (found == replies) == is_source_disk_lost
    assert find_replies(cluster, "replica-1") == find_replies(cluster, "replica-2") == found


def test_peer_with_a_withdrawn_id_loss_plan_does_not_stop_commits(start_cluster):
    cluster = start_cluster("--replicas", 5, *SHAPE[2:])
    cluster.stop_node("replica-4")
    plan_path = cluster.get_data_directory("replica-4") / "id-loss-plan"
    plan_path.touch()
    cluster.stop_node("replica-3")
    cluster.start_node("replica-4")
    wait_until(lambda: "id-loss-plan" in cluster.get_node_status("replica-4")["reason"])
    for position, command in enumerate(list_credits(200), 1):
        assert run_commands(cluster, [command]) == [[position, b"ok", position, 0]]
    assert plan_path.exists()
    cluster.start_node("replica-3")
    cluster.wait_until_ready()
    wait_until(lambda: not plan_path.exists())


def start_with_discarded_ids(start_cluster, tmp_path):
    """Returns a cluster with a complete archive, and the credits whose IDs it has discarded."""
    # With a limit of 1 byte, each entry would be an object of the archive, with its own flushes.
    cluster = start_cluster(*SINGLE_REPLICA, SMALL_CHECKPOINTS, "--set=log.retention_bytes=4000",
                            f"--set=log.archive_dir={tmp_path / 'archive'}")
    commit_and_stop(cluster)
    discard_first_run(cluster, "replica-0", 4)
    cluster.start()
    credits = list_credits(CREDIT_COUNT)
    replies = get_stored_replies(cluster, credits)
    assert None in replies
    # A checkpoint with a new run covers the reads.
    index = cluster.get_node_status("replica-0")["last_index"]
    run_commands(cluster, [("LOG.APPEND", number, bytes(60_000)) for number in range(4)])
    wait_until(lambda: cluster.get_node_status("replica-0")["checkpoint_index"] > index)
    return cluster, [command for command, reply in zip(credits, replies) if reply is None]


def damage_trailers(cluster, *patterns):
    cluster.stop()
    for pattern in patterns:
        for path in cluster.get_data_directory("replica-0").glob(f"checkpoint/{pattern}"):
            flip_bit(path, os.path.getsize(path) - 1)


def restore_directory(start_cluster, source):
    target = create_successor(start_cluster, source)
    arguments = ("--from", source.get_data_directory("replica-0"),
                 "--archive-of", source.config_path)
    restore_replicas(target, *arguments, "--position", find_source_end(target, *arguments))
    target.start()
    return target


@pytest.mark.parametrize("has_hashes", [False, True])
def test_restore_keeps_acknowledged_retries_of_given_up_ids(start_cluster, tmp_path, has_hashes):
    source, discarded_credits = start_with_discarded_ids(start_cluster, tmp_path)
    source.stop()
    source.start(*NO_CHECKPOINTS)
    # The debit succeeds only because the retries take effect again.
    commands = discarded_credits[:10] + [("LEDGER.DEBIT", "debit", "account", CREDIT_COUNT + 5)]
    acknowledged_replies = run_commands(source, commands)
    assert get_balance(source) == 5
    source.kill_nodes("replica-0")
    damage_trailers(source, "state-*")
    if not has_hashes:
        delete_files(source, "execution-hashes-*")
    target = restore_directory(start_cluster, source)
    assert get_stored_replies(target, commands) == acknowledged_replies


def test_rebuild_of_the_state_files_regains_no_id(start_cluster, tmp_path):
    cluster, discarded_credits = start_with_discarded_ids(start_cluster, tmp_path)
    expected_replies = get_stored_replies(cluster, list_credits(CREDIT_COUNT))
    assert expected_replies.count(None) == len(discarded_credits)
    damage_trailers(cluster, "state-*")
    cluster.start()
    assert get_stored_replies(cluster, list_credits(CREDIT_COUNT)) == expected_replies


@pytest.mark.parametrize("patterns", [("dedup-*",), ("dedup-*", "state-*")], ids=["runs", "all"])
def test_source_keeps_running_after_a_second_accept_loss(start_cluster, tmp_path, patterns):
    source, _ = start_with_discarded_ids(start_cluster, tmp_path)
    damage_trailers(source, *patterns)
    start_nodes(source)
    # The history would also yield the discarded IDs, so only a new cluster may rebuild the runs.
    wait_until(lambda: source.get_node_status("replica-0").get("checkpoint_lacks") == "request_ids")
    assert find_recommended_replica(source) == "replica-0"
    assert source.get_node_status("replica-0")["id_loss_count"] == 1
    source.stop()
    target = restore_directory(start_cluster, source)
    assert get_balance(target) == CREDIT_COUNT
    assert None not in get_stored_replies(target, list_credits(CREDIT_COUNT))


def test_restore_discards_lost_ids_of_release_0_1_0(start_cluster, tmp_path):
    extract_release(tmp_path)
    directory = tmp_path / "data/replica-0"
    for path in directory.glob("checkpoint/dedup-*"):
        flip_bit(path, 20)
    target = create_empty_cluster(start_cluster, tmp_path)
    arguments = ("--from", directory, "--position", 1550)
    result = restore_replicas(target, *arguments, check=False)
    assert result.returncode == 1 and DISCARD_IDS in result.stderr
    restore_replicas(target, *arguments, DISCARD_IDS)
    target.start()
    assert run_commands(target, [("LEDGER.BALANCE", "a")]) == [[1550, b"ok", 1550, 0]]
    replies = run_commands(target,
                           [("REQUEST.GET", f"credit-{number}") for number in range(1, 1551)])
    assert None in replies and replies[-1] is not None
    for position, reply in enumerate(replies, 1):
        assert reply in (None, [position, b"ok", position, 0])
