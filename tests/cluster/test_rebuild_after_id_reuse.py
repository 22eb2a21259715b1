"""Damaged state files are rebuilt from a history in which a request ID occurs twice."""

import pytest

from harness import wait_until
from resp_client import RespClient
from test_salvage import SMALL_CHECKPOINTS, flip_bit, list_credits, start_nodes

pytestmark = pytest.mark.release_only


def test_state_is_rebuilt_after_a_hold_has_reused_an_expired_id(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1, SMALL_CHECKPOINTS,
                            "--set=dedup.retention_commands=100")
    # The window is the only record of the state table. It expires no ID of an earlier write yet.
    wait_until(lambda: cluster.get_metric("replica-0", "state_records") == 1)
    credits = list_credits(2000)
    with RespClient(cluster.get_client_port()) as client:
        client.call_pipeline(credits)
        wait_until(lambda: client.call_command("REQUEST.GET", credits[1000][1]) is None)
        reply = client.call_command("LEDGER.HOLD", credits[1000][1], "account", 1)
        assert reply[:2] == [2001, b"ok"]
    cluster.stop()
    cluster.start("--set=dedup.retention_commands=100000")
    with RespClient(cluster.get_client_port()) as client:
        for number in range(4):
            client.call_command("LOG.APPEND", f"padding-{number}", bytes(60_000))
    wait_until(lambda: cluster.get_metric("replica-0", "replica_commit_position") == 2005 and
               cluster.get_metric("replica-0", "checkpoints_pending") == 0)
    cluster.stop()
    for path in cluster.get_data_directory("replica-0").glob("checkpoint/state-*"):
        flip_bit(path, 20)
    start_nodes(cluster)

    def fetch_final_status():
        status = cluster.get_node_status("replica-0")
        return status if status["ready"] or "checkpoint_lacks" in status else None

    status = wait_until(fetch_final_status)
    assert status["ready"], status["reason"]
