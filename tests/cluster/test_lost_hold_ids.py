"""An open hold keeps its request ID when a restore discards the index's record of it."""

import pytest

from harness import run_cidrel, wait_until
from resp_client import RespClient, assert_error
from test_salvage import SMALL_CHECKPOINTS, flip_bit, restore_without_ids

pytestmark = pytest.mark.release_only

HOLDS = [("LEDGER.HOLD", f"hold-{number:0200}", "alice", 1) for number in range(600)]
DUE_HOLDS = [(*hold, "EXPIRESAT", 1) for hold in HOLDS]


def open_holds(start_cluster, holds=HOLDS):
    cluster = start_cluster("--replicas", 1, "--proxies", 1, SMALL_CHECKPOINTS,
                            "--set=proxy.request_timeout_ms=120000")
    with RespClient(cluster.get_client_port()) as client:
        client.call_command("LEDGER.CREDIT", "deposit", "alice", 10_000)
        return cluster, client.call_pipeline(holds)


def trim_history(cluster, position):
    with RespClient(cluster.get_client_port()) as client:
        def append_and_check_trimming():
            client.call_command("LOG.APPEND", client.call_command("LOG.TAIL"), bytes(60_000))
            return cluster.get_metric("replica-0", "history_first_position") > position

        wait_until(append_and_check_trimming)


def damage_records(cluster):
    """A run of under 8 KiB begins with its key prefixes, whose damage alone loses no request ID."""
    for path in cluster.get_data_directory("replica-0").glob("checkpoint/dedup-*"):
        size = path.stat().st_size
        flip_bit(path, min(size // 2, 4000) if size > 1000 else 20)


def lose_request_ids(start_cluster, cluster):
    """Returns the restored cluster."""
    cluster.stop()
    cluster.start("--set=log.retention_bytes=1")
    trim_history(cluster, len(HOLDS) + 1)
    cluster.stop()
    damage_records(cluster)
    return restore_without_ids(start_cluster, cluster, "replica-0")


def test_retry_of_an_open_hold_gets_its_reply_and_holds_nothing_more(start_cluster):
    cluster, replies = open_holds(start_cluster)
    cluster = lose_request_ids(start_cluster, cluster)
    with RespClient(cluster.get_client_port()) as client:
        retry_replies = client.call_pipeline(HOLDS)
        assert client.call_command("LEDGER.BALANCE", "alice")[3] == len(HOLDS)
        assert retry_replies == replies
        # Any absent ID may be among the discarded ones.
        assert_error(client.call_command("REQUEST.CANCEL", "old", "SINCE", 0), "FORGOTTEN")
        tail = client.call_command("LOG.TAIL")
        assert client.call_command("REQUEST.CANCEL", "new", "SINCE", tail)[1] == b"cancelled"


def test_expiry_releases_holds_whose_ids_were_given_up(start_cluster):
    cluster = lose_request_ids(start_cluster, open_holds(start_cluster, DUE_HOLDS)[0])
    result = run_cidrel("expire-holds", "--once",
                        f"--address=127.0.0.1:{cluster.get_client_port()}")
    assert result.stdout.endswith(f"released {len(DUE_HOLDS)} holds in total\n")
    assert cluster.connect_client().execute_command("LEDGER.BALANCE", "alice")[3] == 0
