"""A lost or truncated write-ahead log in a data directory that once counted as a copy."""

import os
import re
import shutil
from pathlib import Path

import pytest

from harness import wait_until
from test_backup import SMALL_CLUSTER, copy_key, create_restore_target, restore_replicas
from test_log_identity import (REPLICAS, accept_loss, append_entries, read_request_ids,
                               wait_for_position, wait_for_verdict)

pytestmark = pytest.mark.release_only

DAMAGED = "replica-1"
BLOCK_BYTES = 4096


def mark_as_copies(cluster, *names):
    """Has the effect of `chown -R`."""
    for name in names:
        os.chown(cluster.get_data_directory(name) / "identity.anchor", os.getuid(), -1)


def start_nodes(cluster, *names):
    for name in names:
        cluster.start_node(name)
        cluster.get_node_status(name)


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
    mappings = Path(f"/proc/{cluster.get_pid(DAMAGED)}/maps").read_text()
    cluster.stop_node(DAMAGED)
    for path in set(re.findall(r"/dev/shm/cidrel-mark-\w+", mappings)):
        Path(path).unlink()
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


@pytest.mark.xfail(strict=True, reason="only identity.lineage tells this from a mixed directory")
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
    restore_replicas(target, *source, "--position", match[1])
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
