"""A lost or truncated write-ahead log in a data directory that once counted as a copy."""

import os
import re
import shutil
import signal
import socket
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import wait_until
from test_backup import SMALL_CLUSTER, copy_key, create_restore_target, restore_unconfirmed
from test_log_identity import (REPLICAS, accept_loss, append_entries, read_request_ids,
                               wait_for_position, wait_for_verdict)

pytestmark = pytest.mark.release_only

DAMAGED = "replica-1"
BLOCK_BYTES = 4096


def mark_as_copies(cluster, *names):
    """Follows the runbook for a new log_id."""
    for name in names:
        (cluster.get_data_directory(name) / "identity.anchor").unlink()


def start_nodes(cluster, *names):
    for name in names:
        cluster.start_node(name)
        cluster.get_node_status(name)


def stop_for_reboot(cluster, name):
    mappings = Path(f"/proc/{cluster.get_pid(name)}/maps").read_text()
    cluster.stop_node(name)
    for path in set(re.findall(r"/dev/shm/cidrel-mark-\w+", mappings)):
        Path(path).unlink()


def renew_log_id(cluster):
    log_id = cluster.get_node_status(DAMAGED)["log_id"]
    paths = [cluster.get_data_directory(name) / "identity.lineage" for name in REPLICAS]
    wait_until(lambda: all(path.exists() for path in paths))
    cluster.stop()
    contents = {path: path.read_bytes() for path in paths}
    mark_as_copies(cluster, *REPLICAS)
    cluster.start()
    assert cluster.get_node_status(DAMAGED)["log_id"] != log_id
    wait_until(lambda: all(path.read_bytes() != contents[path] for path in paths))


def truncate_wal_before_renewals(cluster, renewal_count):
    """Stops the cluster, and returns the request IDs."""
    request_ids = []
    for number in range(20):  # Each flush begins a block.
        request_ids += append_entries(cluster, f"early-{number}", 1)
        wait_for_position(cluster, len(request_ids), DAMAGED)
    for _ in range(renewal_count):
        renew_log_id(cluster)
    request_ids += append_entries(cluster, "renewed", 1)
    wait_for_position(cluster, len(request_ids), *REPLICAS)
    renewed_index = cluster.get_node_status(DAMAGED)["last_index"]
    while any(cluster.get_metric(name, "checkpoint_index") < renewed_index for name in REPLICAS):
        request_ids += append_entries(cluster, f"late-{len(request_ids)}", 500)
        wait_for_position(cluster, len(request_ids), *REPLICAS)
    cluster.stop()
    os.truncate(min(cluster.get_data_directory(DAMAGED).glob("wal/segment-*")), 15 * BLOCK_BYTES)
    return request_ids


def test_recovered_replica_is_no_copy_at_its_next_start(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    for number in range(300):
        append_entries(cluster, f"early-{number}", 1)
    cluster.stop_node(DAMAGED)
    mark_as_copies(cluster, DAMAGED)
    cluster.start_node(DAMAGED)
    cluster.wait_until_ready()
    wait_until(lambda: "directory_copied" in cluster.read_log(DAMAGED))
    stop_for_reboot(cluster, DAMAGED)
    shutil.rmtree(cluster.get_data_directory(DAMAGED) / "wal")
    cluster.start_node(DAMAGED)
    cluster.wait_until_ready()

    cluster.stop_node("replica-2")
    cluster.stop_node(DAMAGED)
    cluster.start_node(DAMAGED)
    assert "directory is a copy" not in cluster.get_node_status(DAMAGED).get("reason", "")
    cluster.wait_until_ready("replica-0", DAMAGED, "proxy-0")
    assert cluster.connect_client().execute_command("LOG.APPEND", "late", "x")[0] == 301


@pytest.mark.parametrize("renewal_count", [1, 2])
def test_wal_truncated_before_a_renewal_recovers(start_cluster, renewal_count):
    cluster = start_cluster(*SMALL_CLUSTER)
    request_ids = truncate_wal_before_renewals(cluster, renewal_count)
    start_nodes(cluster, *cluster.list_node_names())
    assert wait_for_verdict(cluster, DAMAGED)["ready"]
    cluster.stop_node("replica-0")
    cluster.wait_until_ready(DAMAGED, "replica-2", "proxy-0")
    request_ids += append_entries(cluster, "final", 1)
    assert read_request_ids(cluster) == request_ids


def test_wal_truncated_before_a_renewal_recovers_without_the_lineage(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    truncate_wal_before_renewals(cluster, 1)
    (cluster.get_data_directory(DAMAGED) / "identity.lineage").unlink()
    cluster.start()
    assert wait_for_verdict(cluster, DAMAGED)["ready"]


def test_last_disk_with_wal_truncated_before_a_renewal_keeps_its_checkpoint(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    request_ids = truncate_wal_before_renewals(cluster, 1)
    target = create_restore_target(start_cluster)
    copy_key(cluster.directory / "secrets/request-id.key", target)
    source = ("--from", cluster.get_data_directory(DAMAGED))
    result = target.run_with_config("restore", "--name", "replica-0", *source, check=False)
    match = re.search(r"the source ends at position (\d+)", result.stderr)
    assert match and int(match[1]) > 20, result.stderr
    restore_unconfirmed(target, *source, "--position", match[1])
    target.start()
    assert read_request_ids(target) == request_ids[:int(match[1])]
    target.stop()

    for name in ("replica-0", "replica-2"):
        shutil.rmtree(cluster.get_data_directory(name))
    start_nodes(cluster, *cluster.list_node_names())
    accept_loss(cluster)
    cluster.wait_until_ready()
    kept_ids = read_request_ids(cluster)
    assert len(kept_ids) > 20 and kept_ids == request_ids[:len(kept_ids)]


@pytest.mark.parametrize("has_peer_wal", [True, False])
def test_accept_loss_relates_logs_across_two_renewals(start_cluster, has_peer_wal):
    cluster = start_cluster(*SMALL_CLUSTER)
    request_ids = truncate_wal_before_renewals(cluster, 2)
    directory = cluster.get_data_directory(DAMAGED)
    shutil.rmtree(directory / "checkpoint")
    (directory / "manifest-copy").unlink()
    shutil.rmtree(cluster.get_data_directory("replica-2"))
    if not has_peer_wal:
        shutil.rmtree(cluster.get_data_directory("replica-0") / "wal")
    start_nodes(cluster, *cluster.list_node_names())
    accept_loss(cluster)
    cluster.wait_until_ready()
    kept_ids = read_request_ids(cluster)
    assert len(kept_ids) > 20
    assert kept_ids == (request_ids if has_peer_wal else request_ids[:len(kept_ids)])


def test_copy_verdict_outlasts_a_start_with_an_older_wal(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    directory = cluster.get_data_directory(DAMAGED)
    older_wal, judged_wal = cluster.directory / "older-wal", cluster.directory / "judged-wal"
    append_entries(cluster, "early", 1)
    wait_for_position(cluster, 1, *REPLICAS)
    cluster.stop()
    shutil.copytree(directory / "wal", older_wal)
    cluster.start()
    for number in range(20):
        append_entries(cluster, f"late-{number}", 1)
    wait_for_position(cluster, 21, *REPLICAS)
    cluster.stop()
    mark_as_copies(cluster, DAMAGED)

    def assert_starts_as_copy():
        start_nodes(cluster, DAMAGED)
        status = cluster.get_node_status(DAMAGED)
        assert status["protocol_state"] == "recovering", status["reason"]
        stop_for_reboot(cluster, DAMAGED)

    assert_starts_as_copy()
    (directory / "wal").rename(judged_wal)
    older_wal.rename(directory / "wal")
    assert_starts_as_copy()
    shutil.rmtree(directory / "wal")
    judged_wal.rename(directory / "wal")
    assert_starts_as_copy()


def append_until_checkpoint(cluster, request_id):
    """Returns once the checkpoint of DAMAGED includes `request_id`. It needs few batches."""
    client = cluster.connect_client()
    wait_for_position(cluster, client.execute_command("LOG.APPEND", request_id, "x")[0], DAMAGED)
    index = cluster.get_node_status(DAMAGED)["commit_point"]
    for number in range(3):
        client.execute_command("LOG.APPEND", f"padding-{number}", "x" * 65536)
    wait_until(lambda: cluster.get_metric(DAMAGED, "checkpoint_index") >= index)


def test_accept_loss_prefers_a_later_checkpoint_to_an_uncommitted_tail(start_cluster):
    proxy_count = 6
    cluster = start_cluster("--replicas", 3, "--proxies", proxy_count, *SMALL_CLUSTER[4:])
    proxies = cluster.list_node_names("proxies")
    cluster.run_with_config("transfer-leader", "--to", "replica-0")
    request_ids = append_entries(cluster, "early", 10)
    wait_for_position(cluster, len(request_ids), *REPLICAS)
    with ExitStack() as stack:
        connections = [
            stack.enter_context(socket.create_connection(("127.0.0.1", port)))
            for port in map(cluster.get_client_port, range(proxy_count))]
        for name in (DAMAGED, "replica-2"):
            cluster.signal_node(name, signal.SIGSTOP)
        for number in range(60):
            connections[number % proxy_count].sendall(
                b"*3\r\n$10\r\nLOG.APPEND\r\n$7\r\ntail-%02d\r\n$1\r\nx\r\n" % number)
            time.sleep(0.001)
        time.sleep(0.3)
        cluster.kill_nodes(*cluster.list_node_names())
    start_nodes(cluster, DAMAGED, "replica-2", *proxies)
    cluster.wait_until_ready(DAMAGED, "replica-2", *proxies)
    append_until_checkpoint(cluster, "acknowledged")
    cluster.stop()
    shutil.rmtree(cluster.get_data_directory(DAMAGED) / "wal")
    shutil.rmtree(cluster.get_data_directory("replica-2"))
    start_nodes(cluster, *cluster.list_node_names())
    accept_loss(cluster)
    cluster.wait_until_ready()
    assert read_request_ids(cluster)[:11] == request_ids + ["acknowledged"]


@pytest.mark.parametrize("has_second_loss", [False, True])
def test_wal_truncated_before_a_loss_outranks_the_abandoned_log(start_cluster, has_second_loss):
    cluster = start_cluster(*SMALL_CLUSTER)
    request_ids = []
    for number in range(20):  # Each flush begins a block.
        request_ids += append_entries(cluster, f"early-{number}", 1)
        wait_for_position(cluster, len(request_ids), DAMAGED)
    cluster.stop_node(DAMAGED)
    cluster.wait_until_ready("replica-0", "replica-2", "proxy-0")
    for number in range(100):
        append_entries(cluster, f"abandoned-{number}", 1)

    def resume_from_one_disk():
        cluster.stop()
        shutil.rmtree(cluster.get_data_directory("replica-2"))
        start_nodes(cluster, DAMAGED, "replica-2", "proxy-0")
        accept_loss(cluster)
        cluster.wait_until_ready(DAMAGED, "replica-2", "proxy-0")

    resume_from_one_disk()
    append_until_checkpoint(cluster, "acknowledged")
    if has_second_loss:
        resume_from_one_disk()
    cluster.stop()
    os.truncate(min(cluster.get_data_directory(DAMAGED).glob("wal/segment-*")), 15 * BLOCK_BYTES)
    shutil.rmtree(cluster.get_data_directory("replica-2"))
    start_nodes(cluster, *cluster.list_node_names())
    accept_loss(cluster)
    cluster.wait_until_ready()
    assert read_request_ids(cluster)[:21] == request_ids + ["acknowledged"]
