"""Damaged files on every replica, or on the last disk, cost only what no disk can yield."""

import os
import shutil

import pytest

from harness import wait_until
from resp_client import RespClient
from test_backup import copy_key, find_source_end, restore_replicas

SHAPE = ("--replicas", 3, "--proxies", 1, "--set=proxy.request_timeout_ms=120000")
SMALL_CHECKPOINTS = "--set=storage.checkpoint_interval_bytes=65536"
SHORT_HISTORY = "--set=log.retention_bytes=1"
CREDIT_COUNT = 4000
SURVIVOR = "replica-1"
DISCARD_IDS = "--discard-lost-request-ids"


def list_credits(count):
    return [("LEDGER.CREDIT", f"credit-{number:020}", "account", 1)
            for number in range(1, count + 1)]


def commit_and_stop(cluster, releases_log=False):
    """Returns the replies. Each replica then has a checkpoint, too small for any merge."""
    with RespClient(cluster.get_client_port()) as client:
        replies = client.call_pipeline(list_credits(CREDIT_COUNT))
        if releases_log:  # Otherwise the write-ahead log's first segment still has every write.
            # A lagging follower stores compressed pages, so zeros would not fill its segment.
            client.call_pipeline([("LOG.APPEND", number, os.urandom(60_000))
                                  for number in range(350)])
        tail = client.call_command("LOG.TAIL")
    for name in cluster.list_node_names("replicas"):
        wait_until(lambda: cluster.get_metric(name, "replica_commit_position") == tail and
                   cluster.get_metric(name, "checkpoints_pending") == 0)
        if releases_log:
            wait_until(lambda: not any(cluster.get_data_directory(name).glob("wal/segment-*001")))
        if cluster.read_config().get("log", {}).get("retention_bytes"):
            wait_until(lambda: cluster.get_metric(name, "history_first_position") > 1)
    cluster.stop()
    return replies


def flip_bit(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        byte, = file.read(1)
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


def damage_file(cluster, name, pattern, offset=20):
    flip_bit(min(cluster.get_data_directory(name).rglob(pattern)), offset)


def start_with_last_disk(cluster):
    for name in cluster.list_node_names("replicas"):
        if name != SURVIVOR:
            shutil.rmtree(cluster.get_data_directory(name))
    start_nodes(cluster)


def start_nodes(cluster):
    for name in cluster.list_node_names():
        cluster.start_node(name)
    for name in cluster.list_node_names():
        cluster.get_node_status(name)


def accept_loss(cluster):
    """Follows the runbook, and returns the plan."""
    plan = cluster.run_with_config("accept-loss", check=False)
    assert plan.returncode == 1 and "--confirm-data-loss" in plan.stderr
    cluster.run_with_config("accept-loss", "--confirm-data-loss")
    cluster.wait_until_ready()
    return plan.stdout


def damage_runs(cluster, name):
    for path in cluster.get_data_directory(name).glob("checkpoint/dedup-*"):
        flip_bit(path, 20)


def create_successor(start_cluster, source):
    """Returns a stopped cluster of the size of `source`, with its key and no data directories."""
    target = start_cluster("--replicas", len(source.list_node_names("replicas")), *SHAPE[2:])
    target.stop()
    shutil.rmtree(target.directory / "data")
    copy_key(source.directory / "secrets/request-id.key", target)
    return target


def restore_without_ids(start_cluster, source, name):
    """Follows the runbook with the directory of replica `name`, and returns the new cluster."""
    source.stop()
    target = create_successor(start_cluster, source)
    arguments = ("--from", source.get_data_directory(name))
    arguments += ("--position", find_source_end(target, *arguments))
    refusal = restore_replicas(target, *arguments, check=False)
    assert refusal.returncode == 1 and DISCARD_IDS in refusal.stderr
    assert "some request IDs of the positions 1 to" in refusal.stderr
    restore_replicas(target, *arguments, DISCARD_IDS)
    target.start()
    return target


def run_commands(cluster, commands):
    with RespClient(cluster.get_client_port()) as client:
        return client.call_pipeline(commands)


def find_replies(cluster, leader):
    cluster.wait_until_ready()
    wait_until(lambda: cluster.run_with_config("transfer-leader", leader,
                                               check=False).returncode == 0)
    return run_commands(cluster,
                        [("REQUEST.GET", words[1]) for words in list_credits(CREDIT_COUNT)])


def check_credits(cluster, replies):
    with RespClient(cluster.get_client_port()) as client:
        assert client.call_command("LEDGER.BALANCE", "account")[2] == len(replies)
        assert client.call_pipeline(list_credits(len(replies))) == replies


@pytest.mark.parametrize("patterns", [("state-*", "dedup-*", "manifest"), ("state-*",) * 3],
                         ids=["different_files", "same_file"])
def test_damage_on_every_replica_is_repaired_without_the_history(start_cluster, patterns):
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS, SHORT_HISTORY)
    replies = commit_and_stop(cluster)
    for index, pattern in enumerate(patterns):
        damage_file(cluster, f"replica-{index}", pattern, 20 + index)
    cluster.start()
    check_credits(cluster, replies)


@pytest.mark.parametrize("pattern", ["dedup-*", "state-*", "*.segment"])
def test_last_disk_with_a_damaged_file_keeps_every_write(start_cluster, pattern):
    cluster = start_cluster(*SHAPE, "--set=storage.checkpoint_interval_bytes=5000000")
    replies = commit_and_stop(cluster, releases_log=True)
    damage_file(cluster, SURVIVOR, pattern)
    start_with_last_disk(cluster)
    assert "request IDs" not in accept_loss(cluster)
    check_credits(cluster, replies)


def damage_logged_credit(cluster, name, words):
    for path in (cluster.get_data_directory(name) / "wal").glob("segment-*"):
        if (offset := path.read_bytes().find(words[1].encode())) >= 0:
            flip_bit(path, offset)


@pytest.mark.parametrize("is_last_disk", [True, False])
def test_damaged_log_yields_every_readable_entry(start_cluster, is_last_disk):
    cluster = start_cluster(*SHAPE)
    cluster.stop_node("replica-2")  # The others then flush each write before the next one.
    credits = list_credits(100)
    with RespClient(cluster.get_client_port()) as client:
        replies = [client.call_command(*words) for words in credits]
    wait_until(lambda: cluster.get_node_status(SURVIVOR)["commit_position"] == 100)
    cluster.stop()
    damage_logged_credit(cluster, "replica-0", credits[50])
    damage_logged_credit(cluster, SURVIVOR, credits[90])
    if is_last_disk:
        start_with_last_disk(cluster)
        plan = accept_loss(cluster)
        check_credits(cluster, replies[:90])
        assert "give up 10 batches" in plan
    else:
        start_nodes(cluster)
        wait_until(lambda: "log_salvaged" in cluster.read_log(SURVIVOR))
        assert "batches, at the indexes" not in accept_loss(cluster)
        check_credits(cluster, replies)


@pytest.mark.parametrize("is_last_disk", [True, False])
def test_request_ids_that_nothing_yields_need_the_operator(start_cluster, is_last_disk):
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS, SHORT_HISTORY)
    replies = commit_and_stop(cluster)
    for name in cluster.list_node_names("replicas"):
        damage_file(cluster, name, "dedup-*")
    (start_with_last_disk if is_last_disk else start_nodes)(cluster)
    result = cluster.run_with_config("accept-loss", "--confirm-data-loss", check=False)
    assert result.returncode == 1 and DISCARD_IDS in result.stderr
    cluster = restore_without_ids(start_cluster, cluster, SURVIVOR)
    with RespClient(cluster.get_client_port()) as client:
        assert client.call_command("LEDGER.BALANCE", "account")[2] == CREDIT_COUNT
        found = client.call_pipeline([("REQUEST.GET", words[1])
                                      for words in list_credits(CREDIT_COUNT)])
    assert 0 < found.count(None) < 300  # One block of the run.
    assert all(reply in (None, original) for reply, original in zip(found, replies))


def test_accept_loss_refuses_a_state_that_nothing_yields(start_cluster):
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS, SHORT_HISTORY)
    commit_and_stop(cluster)
    damage_file(cluster, SURVIVOR, "state-*")
    directory = cluster.get_data_directory(SURVIVOR) / "checkpoint"
    files = {path: path.read_bytes() for path in directory.iterdir()}
    start_with_last_disk(cluster)
    result = cluster.run_with_config("accept-loss", "--confirm-data-loss", check=False)
    assert result.returncode == 1 and "cidrel restore" in result.stderr
    assert {path: path.read_bytes() for path in directory.iterdir()} == files
