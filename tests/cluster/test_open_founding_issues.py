"""Open bugs of a cluster's first start."""

import pytest

from harness import BINARY, is_process_running, wait_until
from test_known_deployment_issues import KnownIssue
from test_rolling_upgrade import NEXT_BINARY

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(strict=True, raises=KnownIssue,
                   reason="each founder proposes the highest versions of its own binary")
def test_founders_of_two_releases_take_the_lower_versions(start_cluster):
    cluster = start_cluster("--replicas", 3, "--proxies", 1)
    cluster.stop()
    cluster.reformat_replicas()
    for name, binary in ("replica-0", BINARY), ("replica-1", BINARY), ("replica-2", NEXT_BINARY):
        cluster.command = (binary,)
        cluster.start_node(name)
    version = cluster.get_node_status("replica-2")["max_cluster_version"]

    def are_versions_agreed():
        if not is_process_running(cluster.get_pid("replica-0")):
            assert "start a newer one" in cluster.read_log("replica-0")
            raise KnownIssue("replica-0 has exited")
        statuses = cluster.get_status()
        return all(statuses[name].get("ready") and statuses[name]["cluster_version"] == version - 1
                   for name in cluster.list_node_names("replicas"))

    wait_until(are_versions_agreed)
