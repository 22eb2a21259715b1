"""Damage to the only voter's disk, beside a learner."""

import pytest

from harness import wait_until
from test_known_deployment_issues import KnownIssue
from test_restore_sources import FREQUENT_CHECKPOINTS, send_credits
from test_salvage import flip_bit

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="a recovery needs other voters")
def test_sole_voter_without_manifests_takes_the_checkpoint_of_its_learner(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1, *FREQUENT_CHECKPOINTS)
    cluster.run_with_directory("add-replica")
    send_credits(cluster, 1, 100)
    wait_until(lambda: cluster.get_node_status("replica-1")["commit_position"] == 100)
    paths = [cluster.get_data_directory("replica-0") / name
             for name in ("checkpoint/manifest", "manifest-copy")]
    wait_until(lambda: all(path.exists() for path in paths))
    cluster.stop_node("replica-0")
    for path in paths:
        flip_bit(path, 100)
    result = cluster.run_with_directory("start-node", "replica-0", check=False)
    if "there is no peer to recover from" in result.stderr:
        raise KnownIssue("the voter exits")
    wait_until(lambda: cluster.get_node_status("replica-0")["commit_position"] == 100)
