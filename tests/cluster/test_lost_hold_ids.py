"""An open hold keeps its request ID when a restore discards the index's record of it."""

import pytest

from harness import wait_until
from resp_client import RespClient
from test_salvage import SMALL_CHECKPOINTS, damage_runs, restore_without_ids
from test_statements import execute_sql, postgres, project_writes, run_example  # noqa: F401

pytestmark = pytest.mark.release_only

HOLDS = [("LEDGER.HOLD", f"hold-{number:0200}", "alice", 1) for number in range(600)]


def open_holds(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1, SMALL_CHECKPOINTS,
                            "--set=proxy.request_timeout_ms=120000")
    with RespClient(cluster.get_client_port()) as client:
        client.call_command("LEDGER.CREDIT", "deposit", "alice", 10_000)
        return cluster, client.call_pipeline(HOLDS)


def trim_history(cluster, position):
    with RespClient(cluster.get_client_port()) as client:
        def append_and_check_trimming():
            client.call_command("LOG.APPEND", client.call_command("LOG.TAIL"), bytes(60_000))
            return cluster.get_metric("replica-0", "history_first_position") > position

        wait_until(append_and_check_trimming)


def lose_request_ids(start_cluster, cluster):
    """Returns the restored cluster."""
    cluster.stop()
    cluster.start("--set=log.retention_bytes=1")
    trim_history(cluster, len(HOLDS) + 1)
    cluster.stop()
    damage_runs(cluster, "replica-0")
    return restore_without_ids(start_cluster, cluster, "replica-0")


def test_retry_of_an_open_hold_gets_its_reply_and_holds_nothing_more(start_cluster):
    cluster, replies = open_holds(start_cluster)
    cluster = lose_request_ids(start_cluster, cluster)
    with RespClient(cluster.get_client_port()) as client:
        retry_replies = client.call_pipeline(HOLDS)
        assert client.call_command("LEDGER.BALANCE", "alice")[3] == len(HOLDS)
        assert retry_replies == replies


@pytest.mark.slow
def test_expiry_releases_holds_whose_ids_were_given_up(postgres, start_cluster):  # noqa: F811
    cluster, _ = open_holds(start_cluster)
    run_example(cluster, "init")
    project_writes(cluster)
    cluster = lose_request_ids(start_cluster, cluster)
    # It stands for `rewind`, which needs an entry that has been trimmed.
    execute_sql(f"UPDATE feed_cursor SET log_id = '{cluster.get_node_status('proxy-0')['log_id']}'")
    assert run_example(cluster, "expire", 0).stdout.count(" ok\n") == len(HOLDS)
    assert cluster.connect_client().execute_command("LEDGER.BALANCE", "alice")[3] == 0
