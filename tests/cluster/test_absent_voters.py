"""A change of the members while a voter is down."""

import shutil

import pytest

from harness import wait_until
from test_commit_witnesses import try_append
from test_membership import start_with_learners

pytestmark = pytest.mark.release_only


def test_change_names_the_replacement_disk_of_an_absent_voter(start_cluster):
    """The previous seal has the tokens of the disk that was replaced."""
    cluster = start_with_learners(start_cluster, 1)
    cluster.stop_node("replica-2")
    shutil.rmtree(cluster.get_data_directory("replica-2"))
    cluster.start_node("replica-2")
    cluster.wait_until_ready()
    # This commit needs replica-2, so its recovery is durable, and the leader knows its incarnation.
    cluster.kill_nodes("replica-1")
    wait_until(lambda: try_append(cluster, "first"))
    cluster.start_node("replica-1")
    cluster.wait_until_ready()

    cluster.kill_nodes("replica-2")
    cluster.run_with_config("member", "remove", "replica-3", "--allow-absent")
    cluster.kill_nodes("replica-1")
    cluster.start_node("replica-2")
    wait_until(lambda: try_append(cluster, "second"))
