"""A deduplication window that is set during NOSPACE expires request IDs without further writes."""

import pytest
from harness import wait_until
from resp_client import RespClient, assert_error
from test_no_space import UNREACHABLE_RESERVE

pytestmark = pytest.mark.release_only


def set_window_during_nospace(start_cluster, *, hold_number):
    """Appends 1,000 entries, and opens a hold before entry `hold_number` that closes at the end."""
    cluster = start_cluster("--replicas", 3, "--proxies", 1)
    commands = [("LOG.APPEND", number, "x") for number in range(1000)]
    commands[hold_number:hold_number] = [("LEDGER.CREDIT", "credit", "account", 5),
                                         ("LEDGER.HOLD", "hold", "account", 5)]
    with RespClient(cluster.get_client_port()) as client:
        replies = client.call_pipeline([*commands, ("LEDGER.RELEASE", "release", "hold")])
        assert replies[-1] == [1003, b"ok", 5, 0]
    cluster.stop()
    cluster.start("--set", f"storage.disk_reserve_bytes={UNREACHABLE_RESERVE}",
                  "--set", "dedup.retention_commands=10",
                  "--set", "dedup.max_batch_age_commands=10")
    with RespClient(cluster.get_client_port()) as client:
        assert_error(client.call_command("LOG.APPEND", "new", "x"), "NOSPACE")
        wait_until(lambda: client.call_command("REQUEST.GET", 0) is None)
        assert client.call_command("LEDGER.HOLD", "hold", "account", 5) == replies[hold_number + 1]
    return cluster


def test_window_that_is_set_during_nospace_expires_old_request_ids(start_cluster):
    cluster = set_window_during_nospace(start_cluster, hold_number=900)
    cluster.stop()
    cluster.start("--set", "storage.disk_reserve_bytes=1")
    with RespClient(cluster.get_client_port()) as client:
        # A batch gets TIMEOUT until its proxy knows that the expiry has committed.
        wait_until(lambda: client.call_command("REQUEST.GET", 899) is None)
        assert client.call_command("LOG.APPEND", 999, "x") == [1002, b"ok"]
        assert client.call_command("LOG.APPEND", "new", "x") == [1004, b"ok"]


def test_ids_after_a_recently_closed_hold_expire_during_nospace(start_cluster):
    cluster = set_window_during_nospace(start_cluster, hold_number=1)
    with RespClient(cluster.get_client_port()) as client:
        assert client.call_command("REQUEST.GET", 500) is None
