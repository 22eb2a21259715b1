"""A replica that executes the committed log differently answers no command, and stops."""

import pytest

from harness import wait_until
from resp_client import ErrorReply
from test_earlier_id_loss import discard_first_run
from test_salvage import (CREDIT_COUNT, SMALL_CHECKPOINTS, commit_and_stop, list_credits,
                          run_commands)

pytestmark = pytest.mark.release_only

BALANCE = ("LEDGER.BALANCE", "account")
EXPECTED_BALANCE = CREDIT_COUNT + 1


def read_balance(cluster):
    """Returns None after an error reply or a refused connection."""
    try:
        reply, = run_commands(cluster, [BALANCE])
    except ConnectionRefusedError:
        return None
    return None if isinstance(reply, ErrorReply) else reply[2]


def execute_retry_without_replica_2(start_cluster, window):
    """Returns a cluster in which only replica-2, which is stopped, has the ID of the last write."""
    cluster = start_cluster("--replicas", 3, "--proxies", 1, SMALL_CHECKPOINTS,
                            f"--set=dedup.retention_commands={window}")
    commit_and_stop(cluster)
    for name in ("replica-0", "replica-1"):
        discard_first_run(cluster, name, 5)
        cluster.start_node(name)
    cluster.start_node("proxy-0")
    cluster.wait_until_ready("replica-0", "replica-1", "proxy-0")
    run_commands(cluster, list_credits(1))
    assert wait_until(lambda: read_balance(cluster)) == EXPECTED_BALANCE
    return cluster


def check_only_replica_2_stops(cluster):
    wait_until(lambda: cluster.get_node_status("replica-2").get("protocol_state") == "diverged")
    status = cluster.get_node_status("replica-2")
    assert not status["ready"] and "differs from a majority's" in status["reason"]
    cluster.wait_until_ready("replica-0", "replica-1")
    assert wait_until(lambda: read_balance(cluster)) == EXPECTED_BALANCE


@pytest.mark.parametrize("window", [0, 100_000])
def test_replica_with_a_different_position_stops(start_cluster, window):
    cluster = execute_retry_without_replica_2(start_cluster, window)
    cluster.start_node("replica-2")
    check_only_replica_2_stops(cluster)


@pytest.mark.parametrize("window", [0, 100_000])
@pytest.mark.parametrize("absent_replica", ["replica-0", "replica-1"])
def test_disputed_position_yields_no_stale_reply(start_cluster, window, absent_replica):
    cluster = execute_retry_without_replica_2(start_cluster, window)
    cluster.stop_node("proxy-0")
    cluster.stop_node(absent_replica)
    cluster.start_node("replica-2")
    wait_until(lambda: "different position" in cluster.get_node_status("replica-2")["reason"])
    assert not cluster.get_node_status("replica-2")["ready"]
    cluster.start_node("proxy-0")
    cluster.get_node_status("proxy-0")
    # The other replica answers if it leads, and had matched the absent one before that stopped.
    assert read_balance(cluster) in (None, EXPECTED_BALANCE)

    cluster.start_node(absent_replica)
    check_only_replica_2_stops(cluster)
