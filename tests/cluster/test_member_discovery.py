"""How a node finds the members: from its directory, and from its peers."""

import time

from harness import wait_until
from test_membership import start_with_learners

# Several rounds of a node's discovery, which repeats every 0.4 s.
DISCOVERY_SECONDS = 2


def test_discovery_does_not_cross_an_injected_partition(start_cluster):
    cluster = start_with_learners(start_cluster, 2)
    others = [name for name in cluster.list_node_names() if name != "proxy-1"]
    cluster.inject_fault("partition", "proxy-1", ",".join(others))
    cluster.run_with_config("member", "remove", "replica-4")
    time.sleep(DISCOVERY_SECONDS)
    assert cluster.get_node_status("proxy-1")["generation"] == 2
    cluster.run_with_config("fault", "heal", check=False)  # The removed member has exited.
    wait_until(lambda: cluster.get_node_status("proxy-1")["generation"] == 3)
