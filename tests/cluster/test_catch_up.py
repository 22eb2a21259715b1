"""A replica with an intact disk fetches only the log that it missed."""

import os

import pytest

from harness import wait_until
from test_state_transfer import SMALL_LOG, append_entries, make_leader


def test_lagging_follower_is_not_ready_and_needs_no_checkpoint(start_cluster):
    cluster = start_cluster(*SMALL_LOG, "--replicas", 3, "--enable-faults")
    name = cluster.list_followers()[0]
    others = [other for other in cluster.list_node_names("replicas", "proxies") if other != name]
    cluster.inject_fault("partition", name, ",".join(others))
    replies = append_entries(cluster, 20_000)
    # Until a checkpoint covers them, the leader keeps its newest entries in memory.
    leader, last_index = cluster.wait_for_leader(), cluster.get_node_status(name)["last_index"]
    wait_until(lambda: cluster.get_metric(leader, "checkpoint_index") > last_index)

    # It hears how far the others are, and cannot ask them for anything.
    cluster.inject_fault("network", name, "all", "--loss", 1)
    cluster.inject_fault("heal")
    wait_until(lambda: cluster.get_node_status(name)["lag_commands"] == 20_000)
    wait_until(lambda: not cluster.get_node_status(name)["ready"])
    assert cluster.get_metric(name, "replica_lag_commands") == 20_000

    cluster.inject_fault("clear")
    cluster.kill_nodes(cluster.wait_for_leader())
    cluster.wait_until_ready(name)
    make_leader(cluster, name)
    assert append_entries(cluster, 20_000) == replies
    assert cluster.get_metric(name, "replica_catch_up_bytes_total") > 0
    assert cluster.get_metric(name, "transfer_received_bytes_total") == 0


@pytest.mark.release_only
def test_replica_that_missed_an_election_reports_its_catch_up(start_cluster):
    cluster = start_cluster(*SMALL_LOG, "--replicas", 3, "--set", "wal.catch_up_bytes=0",
                            "--set", "transfer.bytes_per_second=262144",
                            "--set", "log.backfill_bytes_per_second=65536")
    name = cluster.list_followers()[0]
    cluster.stop_node(name)
    append_entries(cluster, 50_000)  # The transfer of their request IDs takes several seconds.
    client = cluster.connect_client()
    for number in range(400):
        client.execute_command("LOG.APPEND", number, os.urandom(60_000))
    cluster.run_with_config("transfer-leader")
    cluster.start_node(name)

    def is_fetching_in_view_change():
        status = cluster.get_node_status(name)
        return status["protocol_state"] == "view_change" and "behind; fetching" in status["reason"]

    wait_until(is_fetching_in_view_change, timeout=30)
