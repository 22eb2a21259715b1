"""`cidrel accept-loss` while learners have writes that no voter has."""

import shutil

import pytest

from harness import wait_until
from test_membership import list_names, start_with_learners

pytestmark = pytest.mark.release_only


def test_accept_loss_keeps_a_write_that_only_learners_have(start_cluster):
    cluster = start_with_learners(start_cluster, 3)
    voters, learners = list_names(0, 1, 2), list_names(3, 4, 5)

    def commit_credit(position, holders):
        reply = cluster.connect_client().execute_command("LEDGER.CREDIT", position, "alice", 1)
        assert reply == [position, b"ok", position, 0]
        wait_until(lambda: all(cluster.get_node_status(name)["commit_position"] == position
                               for name in holders))

    commit_credit(1, voters + learners)
    cluster.kill_nodes(voters[2])
    commit_credit(2, learners)
    cluster.kill_nodes(*voters[:2])
    for name in voters[:2]:
        shutil.rmtree(cluster.get_data_directory(name))
    for name in voters:
        cluster.start_node(name)
        cluster.get_node_status(name)

    plan = cluster.run_with_config("accept-loss", check=False)
    assert plan.returncode == 1 and "--voters" in plan.stderr
    cluster.run_with_config("accept-loss", "--voters", ",".join(learners), check=False)
    cluster.run_with_config("accept-loss", "--voters", ",".join(learners), "--confirm-data-loss")
    cluster.wait_until_ready()
    assert cluster.connect_client().execute_command("LEDGER.BALANCE", "alice") == [2, b"ok", 2, 0]
