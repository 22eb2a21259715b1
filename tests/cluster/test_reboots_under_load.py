"""Reboots and rollbacks of a bare majority while clients write."""

import random
import shutil
from pathlib import Path

import pytest

from harness import wait_until
from reboots import power_off_replicas
from test_old_disks import roll_back_in_place
from traffic import RetryingTraffic

pytestmark = pytest.mark.release_only


def start_nodes(cluster, *names):
    for name in names:
        cluster.start_node(name)


def roll_back_one_disk(cluster, traffic, majority, minority, is_planned):
    """The rolled-back replica returns beside only the replicas that missed the newest writes."""
    name, *holders = majority
    directory, snapshot = cluster.get_data_directory(name), cluster.directory / "snapshot"
    (cluster.stop_node if is_planned else cluster.kill_nodes)(name)
    shutil.copytree(directory, snapshot)
    cluster.start_node(name)
    traffic.wait_for_replies()
    proxies = cluster.list_node_names("proxies")
    power_off_replicas(cluster, name)
    cluster.kill_nodes(*holders, *proxies)
    for path in list(filter(Path.is_file, directory.rglob("*"))):
        if not (snapshot / path.relative_to(directory)).exists():
            path.unlink()
    roll_back_in_place(snapshot, directory)
    shutil.rmtree(snapshot)
    start_nodes(cluster, name, *minority, *proxies)

    def has_verdict():
        status = cluster.get_node_status(name)
        return (status["ready"] or status["protocol_state"] == "recovering" or
                status.get("awaits_disk_confirmation") or status.get("awaited_shutdown_peers"))

    wait_until(has_verdict)
    start_nodes(cluster, *holders)


def reboot_and_confirm_disks(cluster, traffic, majority, minority, is_planned):
    power_off_replicas(cluster, *majority, is_planned=is_planned)
    start_nodes(cluster, *majority)
    for name in majority:
        wait_until(lambda: not cluster.get_node_status(name)["awaited_shutdown_peers"])
        cluster.run_with_config("confirm-disk", name)
    traffic.wait_for_replies()
    start_nodes(cluster, *minority)


@pytest.mark.parametrize("replica_count, ordering", [(3, "auto"), (5, "deadline"), (5, "leader"),
                                                     (7, "auto")])
def test_no_write_is_lost_or_repeated(start_cluster, replica_count, ordering):
    cluster = start_cluster("--replicas", replica_count, "--proxies", 2,
                            "--set", f"ordering={ordering}")
    cluster.wait_until_ready()
    log_id = cluster.get_node_status("replica-0")["log_id"]
    generator = random.Random(replica_count)
    with RetryingTraffic(cluster) as traffic:
        for is_planned in False, True:
            for inject_faults in roll_back_one_disk, reboot_and_confirm_disks:
                names = generator.sample(cluster.list_node_names("replicas"), replica_count)
                minority, majority = names[:replica_count // 2], names[replica_count // 2:]
                cluster.kill_nodes(*minority)
                traffic.wait_for_replies()
                inject_faults(cluster, traffic, majority, minority, is_planned)
                cluster.wait_until_ready()
                traffic.wait_for_replies()
    traffic.check_replies()
    assert cluster.get_node_status("replica-0")["log_id"] == log_id
