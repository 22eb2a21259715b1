"""An open bug: see journal/bugs/dedup_retention_does_not_end_nospace.md."""

import pytest
from harness import wait_until
from resp_client import RespClient, assert_error
from test_no_space import UNREACHABLE_RESERVE


class RequestIdsAreKept(Exception):
    pass


@pytest.mark.release_only
@pytest.mark.xfail(raises=RequestIdsAreKept, strict=True,
                   reason="a window expires IDs only after further writes, which NOSPACE refuses")
def test_window_that_is_set_during_nospace_expires_old_request_ids(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    with RespClient(cluster.get_client_port()) as client:
        replies = client.call_pipeline([("LOG.APPEND", number, "x") for number in range(1000)])
        assert replies[-1] == [1000, b"ok"]
    cluster.stop()
    cluster.start("--set", f"storage.disk_reserve_bytes={UNREACHABLE_RESERVE}",
                  "--set", "dedup.retention_commands=10",
                  "--set", "dedup.max_batch_age_commands=10")
    # The window is the only record of the state table.
    wait_until(lambda: cluster.get_metric("replica-0", "state_records") == 1)
    with RespClient(cluster.get_client_port()) as client:
        assert_error(client.call_command("LOG.APPEND", "new", "x"), "NOSPACE")
        if client.call_command("REQUEST.GET", 0) is not None:
            raise RequestIdsAreKept()
