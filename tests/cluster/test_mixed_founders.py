"""The first start of a cluster whose founders run different releases."""

import pytest

from harness import BINARY, is_process_running, wait_until
from test_rolling_upgrade import NEXT_BINARY

pytestmark = pytest.mark.release_only


def test_founders_of_two_releases_take_the_lower_versions(start_cluster):
    cluster = start_cluster("--replicas", 3, "--proxies", 1)
    cluster.stop()
    cluster.reformat_replicas()
    for name, binary in ("replica-0", BINARY), ("replica-1", BINARY), ("replica-2", NEXT_BINARY):
        cluster.command = (binary,)
        cluster.start_node(name)
    version = cluster.get_node_status("replica-2")["max_cluster_version"]

    def are_versions_agreed():
        assert is_process_running(cluster.get_pid("replica-0"))
        statuses = cluster.get_status()
        return all(statuses[name].get("ready") and statuses[name]["cluster_version"] == version - 1
                   for name in cluster.list_node_names("replicas"))

    wait_until(are_versions_agreed)
