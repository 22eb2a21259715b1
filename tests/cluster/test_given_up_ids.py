"""Giving up request IDs changes no earlier reply, and leaves all replicas with the same IDs."""

import ctypes
import re
import shutil
import struct

import pytest

from harness import wait_until
from resp_client import RespClient
from test_known_deployment_issues import KnownIssue
from test_log_identity import replace_disks
from test_lost_hold_ids import damage_request_ids, trim_history
from test_salvage import (CREDIT_COUNT, SHAPE, SHORT_HISTORY, SMALL_CHECKPOINTS, accept_loss,
                          commit_and_stop, flip_bit, list_credits, start_nodes)

pytestmark = pytest.mark.release_only

NO_CHECKPOINTS = ("--set=log.retention_bytes=1073741824",
                  "--set=storage.checkpoint_interval_bytes=67108864")


def stop_and_save_runs(cluster):
    cluster.stop()
    shutil.copytree(cluster.get_data_directory("replica-0") / "checkpoint",
                    cluster.directory / "intact")


def repair_runs(cluster):
    """Restores the saved content of each run of replica-0 that has not been replaced."""
    cluster.stop()
    for path in cluster.get_data_directory("replica-0").glob("checkpoint/dedup-*"):
        if (saved_path := cluster.directory / "intact" / path.name).exists():
            path.write_bytes(saved_path.read_bytes())
    start_nodes(cluster)


def lose_ids_after_retries(start_cluster):
    """Returns a cluster of one replica, and the commands that were retried."""
    cluster = start_cluster("--replicas", 1, "--proxies", 1, SHORT_HISTORY,
                            "--set=storage.checkpoint_interval_bytes=1048576",
                            "--set=proxy.request_timeout_ms=120000")
    credits = list_credits(500)
    with RespClient(cluster.get_client_port()) as client:
        replies = client.call_pipeline(credits)
    trim_history(cluster, len(credits))
    # No checkpoint may cover the retries.
    cluster.stop()
    cluster.start(*NO_CHECKPOINTS)
    with RespClient(cluster.get_client_port()) as client:
        assert client.call_pipeline(credits) == replies
    stop_and_save_runs(cluster)
    damage_request_ids(cluster)
    return cluster, credits


def get_refusal(cluster, *options):
    result = cluster.run_with_config("accept-loss", "--confirm-data-loss", *options, check=False)
    assert result.returncode == 1 and "nothing was changed" in result.stderr
    return result.stderr


def delete_execution_hashes(cluster):
    cluster.stop()
    for path in cluster.get_data_directory("replica-0").glob("execution-hashes-*"):
        path.unlink()
    start_nodes(cluster)


def test_replay_without_the_ids_executes_no_answered_retry(start_cluster):
    cluster, credits = lose_ids_after_retries(start_cluster)
    assert "gets other replies" in get_refusal(cluster, "--accept-changed-replies")

    # The runbook's way to accept the changed replies.
    delete_execution_hashes(cluster)
    assert "no execution hash" in get_refusal(cluster)
    cluster.run_with_config("accept-loss", "--confirm-data-loss", "--accept-changed-replies")
    cluster.wait_until_ready()
    assert cluster.connect_client().execute_command("LEDGER.BALANCE", "account")[2] > len(credits)


def test_accept_loss_fails_if_its_source_stops_at_an_answered_retry(start_cluster):
    cluster, credits = lose_ids_after_retries(start_cluster)
    assert "gets other replies" in get_refusal(cluster)
    repair_runs(cluster)
    cluster.wait_until_ready()
    assert cluster.connect_client().execute_command("LEDGER.BALANCE", "account")[2] == len(credits)


@pytest.mark.parametrize("is_run_missing", [False, True])
@pytest.mark.parametrize("has_hashes", [False, True])
def test_new_ids_after_the_checkpoint_need_hashes_only_if_a_run_is_missing(
        start_cluster, is_run_missing, has_hashes):
    cluster = start_cluster("--replicas", 1, "--proxies", 1, SMALL_CHECKPOINTS, SHORT_HISTORY,
                            "--set=proxy.request_timeout_ms=120000")
    commit_and_stop(cluster)
    cluster.start(*NO_CHECKPOINTS)
    cluster.connect_client().execute_command("LEDGER.CREDIT", "new", "account", 1)
    damage_request_ids(cluster)
    if is_run_missing:
        cluster.stop()
        for path in cluster.get_data_directory("replica-0").glob("checkpoint/dedup-*"):
            path.unlink()
        start_nodes(cluster)
    if not has_hashes:
        delete_execution_hashes(cluster)
    if is_run_missing and not has_hashes:
        assert "no execution hash" in get_refusal(cluster)
    else:
        accept_loss(cluster)
        balance = cluster.connect_client().execute_command("LEDGER.BALANCE", "account")[2]
        assert balance == CREDIT_COUNT + 1


def lose_ids_after_retries_without_replica_0(start_cluster):
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS, SHORT_HISTORY)
    replies = commit_and_stop(cluster, releases_log=True)
    cluster.start(*NO_CHECKPOINTS)
    cluster.stop_node("replica-0")
    with RespClient(cluster.get_client_port()) as client:
        assert client.call_pipeline(list_credits(CREDIT_COUNT)) == replies
    stop_and_save_runs(cluster)
    start_without_ids(cluster, *cluster.list_node_names("replicas"))
    return cluster


def test_source_is_a_replica_that_can_check_its_replay(start_cluster):
    cluster = lose_ids_after_retries_without_replica_0(start_cluster)
    plan = wait_until(lambda: re.search(
        r"checkpoint of (replica-\d)", cluster.run_with_config("accept-loss", check=False).stdout))
    assert plan[1] != "replica-0"


def test_replica_without_hashes_executes_no_answered_retry(start_cluster):
    cluster = lose_ids_after_retries_without_replica_0(start_cluster)
    last_index = max(cluster.get_node_status(name)["sync_point"]
                     for name in ("replica-1", "replica-2"))
    wait_until(lambda: cluster.get_node_status("replica-0")["sync_point"] >= last_index)
    replace_disks(cluster, "replica-1", "replica-2")
    assert "no execution hash" in get_refusal(cluster)
    repair_runs(cluster)
    assert "request IDs" not in accept_loss(cluster)
    balance = cluster.connect_client().execute_command("LEDGER.BALANCE", "account")[2]
    assert balance == CREDIT_COUNT


def start_without_ids(cluster, *names):
    for name in names:
        for path in cluster.get_data_directory(name).glob("checkpoint/dedup-*"):
            flip_bit(path, 20)
        cluster.start_node(name)
    cluster.start_node("proxy-0")
    for name in names:
        wait_until(lambda: cluster.get_node_status(name).get("checkpoint_lacks") == "request_ids")


def start_majority_without_ids(start_cluster, *options):
    """Leaves replica-2 stopped and intact. Returns the cluster and the replies of the credits."""
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS, SHORT_HISTORY, *options)
    replies = commit_and_stop(cluster, releases_log=True)
    start_without_ids(cluster, "replica-0", "replica-1")
    return cluster, replies


def replace_directory_and_accept_loss(cluster, saved_directory):
    shutil.move(cluster.get_data_directory("replica-2"), saved_directory)
    cluster.start_node("replica-2")
    cluster.get_node_status("replica-2")
    assert "some request IDs" in accept_loss(cluster)


def find_replies(cluster, leader):
    cluster.wait_until_ready()
    wait_until(lambda: cluster.run_with_config("transfer-leader", leader,
                                               check=False).returncode == 0)
    with RespClient(cluster.get_client_port()) as client:
        return client.call_pipeline([("REQUEST.GET", words[1])
                                     for words in list_credits(CREDIT_COUNT)])


@pytest.mark.parametrize("is_disk_replaced", [False, True])
def test_ids_are_not_given_up_while_a_replica_is_unreachable(start_cluster, tmp_path,
                                                             is_disk_replaced):
    cluster, replies = start_majority_without_ids(start_cluster)
    result = cluster.run_with_config("accept-loss", "--confirm-data-loss", check=False)
    assert result.returncode == 1 and "replica-2 is unreachable" in result.stderr
    if is_disk_replaced:
        replace_directory_and_accept_loss(cluster, tmp_path / "saved")
        assert find_replies(cluster, "replica-0") == find_replies(cluster, "replica-2")
    else:
        cluster.start_node("replica-2")
        assert find_replies(cluster, "replica-0") == replies


def test_directory_that_is_put_back_keeps_no_given_up_id(start_cluster, tmp_path):
    cluster, _ = start_majority_without_ids(start_cluster)
    replace_directory_and_accept_loss(cluster, tmp_path / "saved")
    cluster.stop_node("replica-2")
    shutil.rmtree(cluster.get_data_directory("replica-2"))
    shutil.move(tmp_path / "saved", cluster.get_data_directory("replica-2"))
    cluster.start_node("replica-2")
    assert find_replies(cluster, "replica-0") == find_replies(cluster, "replica-2")


def is_waiting_for_source(cluster, name):
    return "has given up request IDs" in cluster.get_node_status(name).get("checkpoint_damage", "")


@pytest.mark.slow
@pytest.mark.parametrize("is_source_disk_lost", [False, True])
def test_source_of_an_interrupted_accept_loss_changes_no_reply(start_cluster, tmp_path,
                                                               is_source_disk_lost):
    cluster, replies = start_majority_without_ids(start_cluster, "--enable-faults")
    shutil.move(cluster.get_data_directory("replica-2"), tmp_path / "saved")
    # A peer that has heard of the empty directory would recognize the saved one as outdated.
    cluster.run_with_config("fault", "partition", "replica-2", "replica-0,replica-1,proxy-0",
                            check=False)
    cluster.start_node("replica-2")
    source = wait_until(lambda: re.search(
        r"checkpoint of (replica-\d)",
        cluster.run_with_config("accept-loss", check=False).stdout))[1]
    peer = "replica-1" if source == "replica-0" else "replica-0"
    wait_until(lambda: len({(status["last_normal_view"], status["sync_point"])
                            for status in map(cluster.get_node_status, (source, peer))}) == 1)
    cluster.inject_fault("partition", source, f"{peer},proxy-0", "replica-2")
    # The option skips the wait for the peer's log, which the partition could prolong.
    cluster.run_with_config("accept-loss", "--confirm-data-loss", "--accept-changed-replies")
    cluster.stop()
    shutil.rmtree(cluster.get_data_directory("replica-2"))
    shutil.move(tmp_path / "saved", cluster.get_data_directory("replica-2"))
    for name in (peer, "replica-2", "proxy-0"):
        cluster.start_node(name)
    wait_until(lambda: is_waiting_for_source(cluster, "replica-2") or
               cluster.get_node_status(peer)["ready"])
    if not is_waiting_for_source(cluster, "replica-2"):
        with RespClient(cluster.get_client_port()) as client:
            assert client.call_pipeline(list_credits(CREDIT_COUNT)) == replies

    if is_source_disk_lost:
        shutil.rmtree(cluster.get_data_directory(source))
    cluster.start_node(source)
    found = find_replies(cluster, source)
    assert cluster.connect_client().execute_command("LEDGER.BALANCE", "account")[2] == CREDIT_COUNT
    assert all(reply in (None, original) for reply, original in zip(found, replies))
    assert (found == replies) == is_source_disk_lost
    assert find_replies(cluster, "replica-2") == found
    wait_until(lambda: not any(cluster.directory.glob("data/*/id-loss-plan")))


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="the check counts a read as a retry")
def test_unanswered_read_of_a_lost_id_does_not_block_accept_loss(start_cluster):
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS, SHORT_HISTORY)
    commit_and_stop(cluster, releases_log=True)
    cluster.start(*NO_CHECKPOINTS, "--set=proxy.request_timeout_ms=2000")
    cluster.stop()
    replicas = cluster.list_node_names("replicas")
    start_without_ids(cluster, *replicas)

    def send_reads_and_check_log():
        reads = [("REQUEST.GET", words[1]) for words in list_credits(200)]
        with RespClient(cluster.get_client_port()) as client:
            client.call_pipeline([*reads, ("REQUEST.GET", "last-read")])
        return all(any(b"last-read" in path.read_bytes()
                       for path in cluster.get_data_directory(name).glob("wal/segment-*"))
                   for name in replicas)

    wait_until(send_reads_and_check_log)
    result = cluster.run_with_config("accept-loss", "--confirm-data-loss", check=False)
    if "may retry a lost request ID" in result.stderr:
        raise KnownIssue(result.stderr)
    assert result.returncode == 0, result.stderr
    cluster.wait_until_ready()


def compute_checksum(content):
    hash_function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    hash_function.restype = ctypes.c_uint64
    return struct.pack("<Q", hash_function(content, ctypes.c_size_t(len(content))))


def remove_id_loss_count(manifest_path):
    """Converts a manifest, a block file with only a metadata block, from version 4 to version 3."""
    payload = manifest_path.read_bytes()[12:-48]
    assert payload[:4] == struct.pack("<I", 4)
    payload = struct.pack("<I", 3) + payload[4:-4]
    checksum = compute_checksum(payload)
    trailer = struct.pack("<8sQ8sII", b"manifest", 0, compute_checksum(checksum), 1, 2)
    manifest_path.write_bytes(checksum + struct.pack("<I", len(payload)) + payload +
                              checksum + trailer + compute_checksum(trailer))


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="old manifests have no id_loss_count")
def test_loss_from_before_an_upgrade_leaves_all_replicas_with_the_same_ids(start_cluster, tmp_path):
    cluster, _ = start_majority_without_ids(start_cluster)
    replace_directory_and_accept_loss(cluster, tmp_path / "saved")
    wait_until(lambda: not any(cluster.directory.glob("data/*/id-loss-plan")))
    cluster.stop()
    shutil.rmtree(cluster.get_data_directory("replica-2"))
    shutil.move(tmp_path / "saved", cluster.get_data_directory("replica-2"))
    for name in ("replica-0", "replica-1"):
        for file_name in ("checkpoint/manifest", "manifest-copy"):
            remove_id_loss_count(cluster.get_data_directory(name) / file_name)
    start_nodes(cluster)
    if find_replies(cluster, "replica-0") != find_replies(cluster, "replica-2"):
        raise KnownIssue("the replies to REQUEST.GET depend on the leader")
