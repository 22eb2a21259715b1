"""`cidrel member` beside members that answer the command, but not each other."""

import contextlib
import fcntl
import subprocess
import time

import pytest

from harness import wait_until
from test_member_discovery import DISCOVERY_SECONDS, remove_members, start_nodes
from test_membership import list_names, set_voters, start_with_learners
from traffic import RetryingTraffic

pytestmark = pytest.mark.release_only


def isolate_member(cluster, name, others):
    cluster.inject_fault("partition", name, others)
    wait_until(lambda: not cluster.get_node_status(name)["ready"])


def test_allow_absent_accepts_a_partitioned_member(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    isolate_member(cluster, "replica-3", "replica-0,replica-1,replica-2")
    set_voters(cluster, 0, 1, 3, options=["--allow-absent"])
    assert cluster.get_node_status("replica-0")["voters"] == ["replica-0", "replica-1", "replica-3"]


def test_learner_is_removed_beside_a_partitioned_voter(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    isolate_member(cluster, "replica-2", "replica-0,replica-1,replica-3")
    cluster.run_with_config("member", "remove", "replica-3", "--allow-absent")
    assert cluster.get_node_status("replica-0")["learners"] == []


def test_learner_is_added_beside_a_voter_that_lags_for_good(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    remove_members(cluster, ["replica-3"])
    with RetryingTraffic(cluster, thread_count=1):
        cluster.inject_fault("network", "all", "replica-2", "--delay-us", 1_500_000)
        wait_until(lambda: not cluster.get_node_status("replica-2")["ready"])
        cluster.run_with_config("member", "add", "replica-3", timeout=60)
    assert cluster.get_node_status("replica-0")["learners"] == ["replica-3"]


def test_new_voters_must_reach_a_majority_of_the_previous_ones(start_cluster):
    cluster = start_with_learners(start_cluster, 3)
    cluster.inject_fault("partition", "replica-0,replica-1", "replica-3,replica-4,replica-5")
    result = set_voters(cluster, 3, 4, 5, check=False)
    assert "nothing was changed" in result.stderr and "cannot reach replica-0" in result.stderr
    assert cluster.get_node_status("replica-0")["generation"] == 3


def test_unfinished_takeover_waits_for_voters_that_load_their_disks(start_cluster):
    voters, standby = list_names(0, 1, 2), list_names(3, 4, 5)
    cluster = start_with_learners(start_cluster, 3)
    cluster.wait_until_ready()
    cluster.inject_fault("partition", *standby)
    cluster.kill_nodes(*voters)
    with subprocess.Popen([*cluster.command, "accept-loss", "--config", cluster.config_path,
                           "--voters", ",".join(standby), "--confirm-data-loss"]) as command:
        wait_until(lambda: all("is unfinished" in cluster.get_node_status(name)["reason"]
                               for name in standby))
        command.kill()
    cluster.kill_nodes(*standby)
    cluster.run_with_config("fault", "heal", check=False)  # No replica runs.
    with contextlib.ExitStack() as stack:
        for name in voters:
            # A starting replica waits for this lock, as for a write of its previous process.
            path = cluster.get_data_directory(name) / "wal/manifest"
            fcntl.flock(stack.enter_context(path.open()), fcntl.LOCK_EX)
        start_nodes(cluster, voters)
        wait_until(lambda: all("wal_write_pending" in cluster.read_log(name) for name in voters))
        start_nodes(cluster, standby)
        for name in standby:
            cluster.get_node_status(name)
        time.sleep(DISCOVERY_SECONDS)
        assert all("is unfinished" in cluster.get_node_status(name)["reason"] for name in standby)
