"""Blocked reads at a proxy whose zone has only a learner."""

import pytest
from harness import wait_until
from resp_client import RespClient, encode_command
from test_membership import set_voters

pytestmark = pytest.mark.release_only

ENTRY_COUNT = 20


def test_voter_supplies_the_entry_that_ends_a_block(start_cluster):
    cluster = start_cluster("--replicas", 3, "--proxies", 3, "--set", "network.polling=off")
    cluster.run_with_directory("add-replica")
    set_voters(cluster, 0, 1, 3)
    cluster.wait_until_ready()
    writer = cluster.connect_client(2)
    with RespClient(cluster.get_client_port(2)) as reader:
        for position in range(1, ENTRY_COUNT + 1):
            reader.send_bytes(encode_command("LOG.READ", position, 1, "BLOCK", 0))
            wait_until(lambda: cluster.get_metric("proxy-2", "proxy_blocked_readers") == 1)
            writer.execute_command("LOG.APPEND", position, "x")
            assert reader.read_reply()[0][0] == position
    # The learner supplies only an entry that it has at the first call.
    assert cluster.get_metric("proxy-2", "proxy_learner_pages_total") < ENTRY_COUNT
