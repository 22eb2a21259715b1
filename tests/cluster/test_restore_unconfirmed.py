"""Without --accept-unconfirmed-writes, a restore takes only writes that its sources prove."""

import re
import shutil

import pytest
import redis
from harness import run_cidrel, wait_until
from test_backup import ACCEPT_UNCONFIRMED, find_source_end, restore_replicas
from test_restore_sources import (FREQUENT_CHECKPOINTS, SINGLE_NODE, create_target, read_log,
                                  send_credits, wait_for_archive)
from test_salvage import accept_loss, start_nodes

pytestmark = pytest.mark.release_only

DEBIT = ("LEDGER.DEBIT", "debit", "new", 5)


def get_refusal(target, *arguments):
    result = restore_replicas(target, *arguments, check=False)
    assert result.returncode == 1 and ACCEPT_UNCONFIRMED in result.stderr.splitlines()[-1]
    assert not any(target.get_data_directory("replica-0").iterdir())
    return result


def depose_leader(start_cluster):
    """Returns a cluster, and its stopped former leader, which has DEBIT at position 11."""
    source = start_cluster("--replicas", 3, "--proxies", 1)
    send_credits(source, 1, 10)
    followers = source.list_followers()
    [leader] = set(source.list_node_names("replicas")) - set(followers)
    wait_until(lambda: source.get_node_status(leader)["commit_position"] == 10)
    source.kill_nodes(*followers)
    with pytest.raises(redis.RedisError):
        source.connect_client().execute_command(*DEBIT)
    source.kill_nodes("proxy-0")
    source.stop_node(leader)
    for name in (*followers, "proxy-0"):
        source.start_node(name)
    source.wait_until_ready(*followers, "proxy-0")
    source.connect_client().execute_command("LEDGER.CREDIT", "funds", "new", 5)
    assert source.connect_client().execute_command(*DEBIT)[:2] == [12, b"ok"]
    return source, leader


def test_accept_loss_names_the_unconfirmed_batches_of_a_deposed_leader(start_cluster):
    cluster, leader = depose_leader(start_cluster)
    cluster.stop()
    for name in set(cluster.list_node_names("replicas")) - {leader}:
        shutil.rmtree(cluster.get_data_directory(name))
    start_nodes(cluster)
    status = cluster.get_node_status(leader)
    assert (f"indexes {status['commit_point'] + 1} to {status['last_index']}, are unconfirmed"
            in accept_loss(cluster))


def test_uncommitted_write_of_a_deposed_leader_needs_the_option(start_cluster):
    source, leader = depose_leader(start_cluster)
    entries = read_log(source)
    target = create_target(start_cluster, source)
    arguments = ("--from", source.get_data_directory(leader))
    assert "ends at position 11, and its writes after position 10 need" in get_refusal(
        target, *arguments).stderr
    listing = 'unconfirmed write at position 11: request ID "debit"\n'
    assert get_refusal(target, *arguments, "--position", 11).stdout == listing
    result = restore_replicas(target, *arguments, "--position", 10)
    assert "omits the source's positions 11 to 11" in result.stderr
    target.start()
    assert read_log(target) == entries[:10]

    target = create_target(start_cluster, source)
    result = restore_replicas(target, *arguments, "--position", 11, ACCEPT_UNCONFIRMED)
    assert result.stdout.startswith(listing)
    target.start()
    assert target.connect_client().execute_command(*DEBIT)[:2] == [11, b"insufficient_funds"]


def test_cleanly_stopped_follower_needs_no_option(start_cluster):
    source = start_cluster("--replicas", 3, "--proxies", 1)
    send_credits(source, 1, 10)
    follower = source.list_followers()[0]
    wait_until(lambda: source.get_node_status(follower)["commit_position"] == 10)
    source.stop_node(follower)
    target = create_target(start_cluster, source)
    result = restore_replicas(target, "--from", source.get_data_directory(follower),
                              "--position", 10)
    assert result.stderr == "" and "unconfirmed" not in result.stdout


def kill_with_memory_tail(start_cluster):
    """Returns a stopped cluster of one replica, and the replies of its 105 writes."""
    source = start_cluster(*SINGLE_NODE, "--set=durability=memory")
    client = source.connect_client()
    replies = [client.execute_command("LEDGER.CREDIT", number, "a", 1) for number in range(105)]
    source.kill_nodes("replica-0")
    source.stop()
    return source, replies


@pytest.mark.parametrize("is_renamed", [False, True])
def test_restore_reads_the_memory_tail(start_cluster, tmp_path, is_renamed):
    source, replies = kill_with_memory_tail(start_cluster)
    directory = original = source.get_data_directory("replica-0")
    if is_renamed:
        directory = original.rename(tmp_path / "renamed")
    target = create_target(start_cluster, source)
    assert restore_replicas(target, "--from", directory, "--position", 105).stderr == ""
    directory.rename(original)
    for cluster in (target, source):
        cluster.start()
        client = cluster.connect_client()
        assert [client.execute_command("REQUEST.GET", number) for number in range(105)] == replies


def test_end_of_a_directory_without_its_memory_tail_needs_the_option(start_cluster, tmp_path):
    source, _ = kill_with_memory_tail(start_cluster)
    copy = shutil.copytree(source.get_data_directory("replica-0"), tmp_path / "copy")
    assert "memory tail is missing" in run_cidrel("verify", copy, check=False).stderr
    target = create_target(start_cluster, source)
    arguments = ("--from", copy, "--position", find_source_end(target, "--from", copy))
    assert "memory tail is missing" in get_refusal(target, *arguments).stderr
    restore_replicas(target, *arguments, ACCEPT_UNCONFIRMED)


def test_end_of_a_rolled_back_directory_needs_the_option(start_cluster):
    source = start_cluster(*SINGLE_NODE)
    send_credits(source, 1, 10)
    source.stop()
    directory = source.get_data_directory("replica-0")
    snapshot = {path: path.read_bytes() for path in directory.glob("wal/segment-*001")}
    source.start()
    send_credits(source, 11, 20)
    source.stop()
    for path, content in snapshot.items():
        path.write_bytes(content)
    target = create_target(start_cluster, source)
    arguments = ("--from", directory, "--position", 10)
    assert "was rolled back" in get_refusal(target, *arguments).stderr
    restore_replicas(target, *arguments, ACCEPT_UNCONFIRMED)


def test_restore_reaches_a_reported_end_inside_an_archive_gap(start_cluster, tmp_path):
    source = start_cluster(*SINGLE_NODE, *FREQUENT_CHECKPOINTS, "--set=log.segment_bytes=65536",
                           f"--set=log.archive_dir={tmp_path / 'archive'}")
    send_credits(source, 1, 3000)
    source.run_with_config("backup", "--to", tmp_path / "backup")
    send_credits(source, 3001, 4500)
    wait_for_archive(source, 4500)
    entries = read_log(source)
    source.stop()
    # A segment's name starts with its last position.
    paths = {int(path.name[:20]): path for path in (tmp_path / "archive").rglob("*.segment")}
    gap_end = min(position for position in paths if position > 3000)
    assert gap_end < 4500
    for position in range(3000, gap_end + 1):
        if position in paths:
            paths[position].unlink()

    target = create_target(start_cluster, source)
    arguments = ("--from", tmp_path / "backup", "--archive-of", source.config_path)
    assert find_source_end(target, *arguments) == 3000
    result = restore_replicas(target, *arguments, "--position", 3000)
    assert re.search("omits the source's positions 3001 to 4500", result.stderr)
    target.start()
    assert read_log(target) == entries[:3000]
