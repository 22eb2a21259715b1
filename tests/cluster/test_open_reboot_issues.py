"""The advice that `cidrel status` gives after a reboot."""

import shutil

import pytest

from harness import wait_until
from reboots import power_off_replicas
from test_old_disks import replace_directory
from test_rebooted_disks import (REBOOTED, assert_write_waits, commit_credit, reboot_replicas,
                                 start_bare_majority, wait_for_field)

pytestmark = pytest.mark.release_only


def test_copied_replica_advises_confirm_disk_instead_of_accept_loss(start_cluster, tmp_path):
    cluster, _, (copied_name,) = start_bare_majority(start_cluster, 3)
    reboot_replicas(cluster, REBOOTED)
    directory = cluster.get_data_directory(copied_name)
    replace_directory(shutil.copytree(directory, tmp_path / "copy"), directory)
    cluster.start_node(copied_name)
    wait_for_field(cluster, copied_name, "disk_state", "copied")
    wait_for_field(cluster, REBOOTED, "awaits_disk_confirmation", True)
    assert_write_waits(cluster, 2)
    reason = wait_for_field(cluster, copied_name, "unconfirmed_replicas", [REBOOTED])["reason"]

    cluster.run_with_config("confirm-disk", REBOOTED)
    commit_credit(cluster, 2)
    assert "confirm-disk" in reason and "accept-loss" not in reason


def test_peer_does_not_advise_confirm_disk_while_a_shutdown_peer_is_missing(start_cluster):
    cluster, (_, shutdown_peer), (other_peer,) = start_bare_majority(start_cluster, 3)
    power_off_replicas(cluster, REBOOTED, is_planned=True)
    cluster.kill_nodes(shutdown_peer)
    for name in REBOOTED, other_peer:
        cluster.start_node(name)
    wait_for_field(cluster, REBOOTED, "awaited_shutdown_peers", [shutdown_peer])
    result = cluster.run_with_config("confirm-disk", REBOOTED, check=False)
    assert result.returncode == 1 and f"start {shutdown_peer}" in result.stderr
    assert_write_waits(cluster, 2)

    wait_until(lambda: cluster.get_node_status(other_peer)["protocol_state"] != "restarting")
    reason = wait_for_field(cluster, other_peer, "unconfirmed_replicas", [REBOOTED])["reason"]
    assert "confirm-disk" not in reason and "at its last stop" in reason


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_operator_ends_the_wait_for_a_shutdown_peer(start_cluster, is_rebooted):
    cluster, (_, shutdown_peer), (other_peer,) = start_bare_majority(start_cluster, 3)
    log_id = cluster.get_node_status(REBOOTED)["log_id"]
    if is_rebooted:
        power_off_replicas(cluster, REBOOTED, is_planned=True)
    else:
        cluster.stop_node(REBOOTED)
    cluster.kill_nodes(shutdown_peer)
    for name in REBOOTED, other_peer:
        cluster.start_node(name)
    wait_until(lambda: "--without-shutdown-peers" in cluster.get_node_status(REBOOTED)["reason"])
    cluster.run_with_config("confirm-disk", REBOOTED, "--without-shutdown-peers")
    commit_credit(cluster, 2)
    assert cluster.get_node_status(REBOOTED)["log_id"] == log_id
