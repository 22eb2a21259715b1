"""Only a restore discards request IDs. It changes no reply, and gives all replicas the same IDs."""

import os
import re

import pytest
import redis

from harness import wait_until
from test_backup import ACCEPT_UNCONFIRMED, find_source_end, restore_replicas, restore_unconfirmed
from test_lost_hold_ids import trim_history
from test_restore_sources import read_log
from test_salvage import (CREDIT_COUNT, DISCARD_IDS, SHAPE, SHORT_HISTORY, SMALL_CHECKPOINTS,
                          SURVIVOR, commit_and_stop, create_successor, damage_runs, find_replies,
                          flip_bit, list_credits, restore_without_ids, run_commands, start_nodes,
                          start_with_last_disk)

pytestmark = pytest.mark.release_only

SINGLE_REPLICA = ("--replicas", 1, "--proxies", 1, "--set=proxy.request_timeout_ms=120000")
NO_CHECKPOINTS = ("--set=log.retention_bytes=1073741824",
                  "--set=storage.checkpoint_interval_bytes=67108864")


def delete_files(cluster, pattern):
    for path in cluster.get_data_directory("replica-0").glob(pattern):
        path.unlink()


def get_balance(cluster):
    return run_commands(cluster, [("LEDGER.BALANCE", "account")])[0][2]


def get_restore_arguments(source, target):
    arguments = ("--from", source.get_data_directory("replica-0"))
    return (*arguments, "--position", find_source_end(target, *arguments), DISCARD_IDS)


def stop_after_retries(start_cluster):
    """Returns a cluster whose write-ahead log ends with 500 retries and a debit, and its reply."""
    cluster = start_cluster(*SINGLE_REPLICA, SHORT_HISTORY,
                            "--set=storage.checkpoint_interval_bytes=1048576")
    credits = list_credits(500)
    replies = run_commands(cluster, credits)
    trim_history(cluster, len(credits))
    # No checkpoint may cover the retries.
    cluster.stop()
    cluster.start(*NO_CHECKPOINTS)
    assert run_commands(cluster, credits) == replies
    reply, = run_commands(cluster, [("LEDGER.DEBIT", "debit", "account", 100)])
    cluster.stop()
    return cluster, reply


@pytest.mark.parametrize("has_hashes", [False, True])
def test_replay_without_the_ids_executes_no_answered_retry(start_cluster, has_hashes):
    source, reply = stop_after_retries(start_cluster)
    damage_runs(source, "replica-0")
    if not has_hashes:
        delete_files(source, "execution-hashes-*")
    target = create_successor(start_cluster, source)
    arguments = get_restore_arguments(source, target)
    result = restore_replicas(target, *arguments, check=False)
    assert result.returncode == (0 if has_hashes else 1), result.stderr
    if not has_hashes:
        assert "no execution hash" in result.stderr
        assert result.stdout == f'unconfirmed write at position {reply[0]}: request ID "debit"\n'
        restore_replicas(target, *arguments, ACCEPT_UNCONFIRMED)
    target.start()
    assert run_commands(target, [("REQUEST.GET", "debit")]) == [reply]
    assert get_balance(target) == 400


def test_restore_fails_if_it_would_execute_an_answered_retry(start_cluster):
    source, _ = stop_after_retries(start_cluster)
    # Without their key prefixes, nothing tells a retry from a new write.
    delete_files(source, "checkpoint/dedup-*")
    target = create_successor(start_cluster, source)
    directory = source.get_data_directory("replica-0")
    result = restore_replicas(target, "--from", directory, DISCARD_IDS, ACCEPT_UNCONFIRMED,
                              check=False)
    assert result.returncode == 1 and "gets other replies" in result.stderr
    assert f"{directory}/execution-hashes-" in result.stderr

    # The runbook's way to accept the changed replies.
    delete_files(source, "execution-hashes-*")
    arguments = get_restore_arguments(source, target)
    result = restore_replicas(target, *arguments, check=False)
    assert result.returncode == 1 and "no execution hash" in result.stderr
    assert result.stdout.count('request ID "credit-') == 500 and '"debit"' in result.stdout
    restore_replicas(target, *arguments, ACCEPT_UNCONFIRMED)
    target.start()
    assert get_balance(target) == 900


@pytest.mark.parametrize("is_run_missing", [False, True])
@pytest.mark.parametrize("has_hashes", [False, True])
def test_new_ids_after_the_checkpoint_need_hashes_only_if_a_run_is_missing(
        start_cluster, is_run_missing, has_hashes):
    source = start_cluster(*SINGLE_REPLICA, SMALL_CHECKPOINTS, SHORT_HISTORY)
    commit_and_stop(source)
    source.start(*NO_CHECKPOINTS)
    run_commands(source, [("LEDGER.CREDIT", "new", "account", 1)])
    source.stop()
    damage_runs(source, "replica-0")
    if is_run_missing:
        delete_files(source, "checkpoint/dedup-*")
    if not has_hashes:
        delete_files(source, "execution-hashes-*")
    target = create_successor(start_cluster, source)
    result = restore_replicas(target, *get_restore_arguments(source, target), check=False)
    if is_run_missing and not has_hashes:
        assert result.returncode == 1 and "no execution hash" in result.stderr
    else:
        assert result.returncode == 0, result.stderr
        target.start()
        assert get_balance(target) == CREDIT_COUNT + 1


@pytest.mark.parametrize("has_hashes", [False, True])
def test_final_reuse_of_an_expired_lost_id_is_not_dropped_silently(start_cluster, has_hashes):
    source = start_cluster(*SINGLE_REPLICA, SHORT_HISTORY, "--set=dedup.retention_commands=30",
                           "--set=storage.checkpoint_interval_bytes=1048576")
    credits = list_credits(20)
    run_commands(source, credits)
    for number in range(20):
        run_commands(source, [("LOG.APPEND", number, bytes(60_000))])
    wait_until(lambda: source.get_metric("replica-0", "history_first_position") > 1)
    source.stop()
    source.start(*NO_CHECKPOINTS)
    # An ID expires by the position that the proxy knows.
    assert run_commands(source, [("LOG.TAIL",)]) == [40]
    reply, = run_commands(source, [("LEDGER.DEBIT", credits[8][1], "account", 5)])
    assert reply == [41, b"ok", 15, 0]
    source.stop()
    # The oldest run has the credits: a small prefix block, and then one record block.
    path = min(source.get_data_directory("replica-0").glob("checkpoint/dedup-*"),
               key=lambda run: run.stat().st_mtime_ns)
    flip_bit(path, path.stat().st_size // 2)
    if not has_hashes:
        delete_files(source, "execution-hashes-*")
    target = create_successor(start_cluster, source)
    arguments = get_restore_arguments(source, target)
    if has_hashes:
        restore_replicas(target, *arguments)
        target.start()
        assert get_balance(target) == 15
    else:
        assert "skipped no write" in restore_unconfirmed(target, *arguments).stderr


def start_without_ids(cluster, *names):
    for name in names:
        damage_runs(cluster, name)
        cluster.start_node(name)
    cluster.start_node("proxy-0")
    for name in names:
        wait_until(lambda: cluster.get_node_status(name).get("checkpoint_lacks") == "request_ids")


def find_recommended_replica(cluster):
    result = cluster.run_with_config("accept-loss", "--confirm-data-loss", check=False)
    assert result.returncode == 1 and "nothing was changed" in result.stderr
    return re.search(rf"restore --from \S+/(replica-\d) {DISCARD_IDS}", result.stderr)[1]


def test_accept_loss_recommends_a_replica_that_can_check_its_replay(start_cluster):
    source = start_cluster(*SHAPE, SMALL_CHECKPOINTS, SHORT_HISTORY)
    replies = commit_and_stop(source, releases_log=True)
    source.start(*NO_CHECKPOINTS)
    source.stop_node("replica-0")
    assert run_commands(source, list_credits(CREDIT_COUNT)) == replies
    position = run_commands(source, [("LEDGER.DEBIT", "debit", "account", 1)])[0][0]
    entries = read_log(source, position)
    source.stop()
    replicas = source.list_node_names("replicas")
    start_without_ids(source, *replicas)
    wait_until(lambda: len({source.get_node_status(name)[field] for name in replicas
                            for field in ("commit_point", "last_index")}) == 1)
    name = find_recommended_replica(source)
    assert name != "replica-0"
    target = restore_without_ids(start_cluster, source, name)
    assert read_log(target, position) == entries
    assert get_balance(target) == CREDIT_COUNT - 1
    assert find_replies(target, "replica-0") == find_replies(target, "replica-2")


def test_lagging_replica_does_not_hide_the_loss_from_accept_loss(start_cluster):
    cluster = start_cluster(*SHAPE, SHORT_HISTORY, "--set=wal.catch_up_bytes=0",
                            "--set=storage.checkpoint_interval_bytes=1048576")
    run_commands(cluster, list_credits(1))
    cluster.stop_node("replica-2")
    for number in range(800):
        run_commands(cluster, [("LOG.APPEND", number, os.urandom(60_000))])
    wait_until(lambda: not any(cluster.directory.glob("data/replica-[01]/wal/segment-*001")))
    for name in ("replica-0", "replica-1"):
        wait_until(lambda: cluster.get_metric(name, "history_first_position") > 700)
    cluster.stop()
    cluster.start_node("replica-2")
    start_without_ids(cluster, "replica-0", "replica-1")
    wait_until(lambda: cluster.get_node_status("replica-2")["protocol_state"] != "restarting")
    assert find_recommended_replica(cluster) != "replica-2"


def test_last_disk_without_its_wal_reports_lost_ids(start_cluster):
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS, SHORT_HISTORY)
    commit_and_stop(cluster)
    damage_runs(cluster, SURVIVOR)
    for path in cluster.get_data_directory(SURVIVOR).glob("wal/*"):
        path.unlink()
    start_with_last_disk(cluster)
    assert find_recommended_replica(cluster) == SURVIVOR


def test_accept_loss_discards_no_id_that_an_absent_replica_has(start_cluster):
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS, SHORT_HISTORY)
    replies = commit_and_stop(cluster, releases_log=True)
    start_without_ids(cluster, "replica-0", "replica-1")
    find_recommended_replica(cluster)
    cluster.start_node("replica-2")
    assert find_replies(cluster, "replica-0") == replies


def test_replicas_that_are_restored_with_different_ids_do_not_serve(start_cluster):
    source = start_cluster(*SHAPE, SMALL_CHECKPOINTS, SHORT_HISTORY)
    commit_and_stop(source, releases_log=True)
    damage_runs(source, "replica-0")
    for path in source.get_data_directory("replica-1").glob("checkpoint/dedup-*"):
        flip_bit(path, path.stat().st_size - 1)
    target = create_successor(start_cluster, source)
    position = find_source_end(target, "--from", source.get_data_directory("replica-2"))
    for name in source.list_node_names("replicas"):
        target.run_with_config("restore", "--name", name, "--from", source.get_data_directory(name),
                               "--position", position, DISCARD_IDS)
    start_nodes(target)
    wait_until(lambda: "not restored from the same source" in
               target.run_with_config("status", check=False).stdout)
    assert not any(status.get("ready") for status in target.get_status().values())


def test_unanswered_read_of_a_lost_id_does_not_block_the_restore(start_cluster):
    source = start_cluster(*SHAPE, SMALL_CHECKPOINTS, SHORT_HISTORY)
    commit_and_stop(source, releases_log=True)
    source.start(*NO_CHECKPOINTS, "--set=proxy.request_timeout_ms=2000")
    source.stop()
    replicas = source.list_node_names("replicas")
    start_without_ids(source, *replicas)

    def send_reads_and_check_log():
        reads = [("REQUEST.GET", words[1]) for words in list_credits(200)]
        run_commands(source, [*reads, ("REQUEST.GET", "last-read")])
        return all(any(b"last-read" in path.read_bytes()
                       for path in source.get_data_directory(name).glob("wal/segment-*"))
                   for name in replicas)

    wait_until(send_reads_and_check_log)
    target = restore_without_ids(start_cluster, source, find_recommended_replica(source))
    assert get_balance(target) == CREDIT_COUNT


def test_later_restore_keeps_the_position_of_the_loss(start_cluster, tmp_path):
    source, _ = stop_after_retries(start_cluster)
    damage_runs(source, "replica-0")
    successor = create_successor(start_cluster, source)
    restore_replicas(successor, *get_restore_arguments(source, successor))
    successor.start()
    (position, _), = run_commands(successor, [("LOG.APPEND", "later", "x")])
    successor.run_with_config("backup", "--to", tmp_path / "backup")
    successor.stop()
    target = create_successor(start_cluster, successor)
    restore_replicas(target, "--from", tmp_path / "backup")
    target.start()
    client = target.connect_client()
    assert client.execute_command("REQUEST.GET", "unused", "SINCE", position - 1) is None
    with pytest.raises(redis.ResponseError, match="FORGOTTEN"):
        client.execute_command("REQUEST.GET", "unused", "SINCE", position - 2)
