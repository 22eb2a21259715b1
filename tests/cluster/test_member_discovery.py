"""How a node finds the members: from its directory, and from its peers."""

import contextlib
import shutil
import signal
import subprocess
import time

import pytest
import redis

from harness import is_process_running, wait_until
from reboots import power_off_replicas
from test_known_deployment_issues import KnownIssue
from test_membership import drop_tables, list_names, set_voters, start_with_learners
from test_restore_sources import FREQUENT_CHECKPOINTS, send_credits
from test_salvage import flip_bit

# Several rounds of a node's discovery, which repeats every 0.4 s.
DISCOVERY_SECONDS = 2
EXPIRING_HOLD = ("LEDGER.HOLD", "hold", "a", 1, "EXPIRESAT", 1000)  # Of execution version 2.


@contextlib.contextmanager
def omit_tables(cluster, names):
    """The nodes that start meanwhile have a file without those tables."""
    text = cluster.config_path.read_text()
    drop_tables(cluster, names)
    yield
    cluster.config_path.write_text(text)


def remove_members(cluster, names, *options):
    for name in names:
        cluster.run_with_config("member", "remove", name, *options)
        wait_until(lambda: not is_process_running(cluster.get_pid(name)))


def start_nodes(cluster, names):
    for name in names:
        cluster.start_node(name)


def append_two_tables(cluster):
    with cluster.config_path.open("a") as file:
        for index in 1, 2:
            file.write(f'\n[[replicas]]\nname = "replica-{index}"\nzone = "d"\n'
                       f'address = "127.0.0.1:{cluster.base_port + 950 + index}"\n'
                       f'data_dir = "data/replica-{index}"\n')


def read_versions(cluster):
    return {(status["cluster_version"], status["execution_version"])
            for status in cluster.get_status().values()}


def get_membership_path(cluster, name):
    return cluster.get_data_directory(name) / "membership"


def remove_stored_versions(cluster, name):
    """Leaves the directory like one that release 0.4.0 has replaced."""
    get_membership_path(cluster, name).unlink()
    get_membership_path(cluster, name).with_suffix(".versions").unlink()


def test_discovery_does_not_cross_an_injected_partition(start_cluster):
    cluster = start_with_learners(start_cluster, 2)
    others = [name for name in cluster.list_node_names() if name != "proxy-1"]
    cluster.inject_fault("partition", "proxy-1", ",".join(others))
    cluster.run_with_config("member", "remove", "replica-4")
    time.sleep(DISCOVERY_SECONDS)
    assert cluster.get_node_status("proxy-1")["generation"] == 2
    cluster.run_with_config("fault", "heal", check=False)  # The removed member has exited.
    wait_until(lambda: cluster.get_node_status("proxy-1")["generation"] == 3)


def test_replaced_disks_keep_the_versions(start_cluster):
    cluster = start_with_learners(start_cluster, 0)
    versions = read_versions(cluster)
    for name in list_names(0, 1, 2):
        cluster.stop_node(name)
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.start_node(name)
        cluster.wait_until_ready()
    cluster.stop()
    cluster.start()
    assert read_versions(cluster) == versions


@pytest.mark.parametrize("later_write_count", [0, 1000])
def test_directories_without_a_membership_take_the_versions_from_the_log(start_cluster,
                                                                         later_write_count):
    cluster = start_cluster("--replicas", 3, "--proxies", 1, *FREQUENT_CHECKPOINTS)
    send_credits(cluster, 1, 1)
    reply = cluster.connect_client().execute_command(*EXPIRING_HOLD)
    send_credits(cluster, 2, 1 + later_write_count)
    cluster.stop()
    for name in list_names(0, 1, 2):
        remove_stored_versions(cluster, name)
    cluster.start()
    assert cluster.connect_client().execute_command(*EXPIRING_HOLD) == reply


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="it equals an unfinalized upgrade")
def test_versions_survive_without_a_file_a_command_or_a_proxy(start_cluster):
    cluster = start_with_learners(start_cluster, 0)
    versions = read_versions(cluster)
    cluster.stop()
    for name in list_names(0, 1, 2):
        remove_stored_versions(cluster, name)
    cluster.start()
    if read_versions(cluster) != versions:
        raise KnownIssue(f"the versions {versions} have become {read_versions(cluster)}")


def test_versions_outlast_the_damage_of_every_membership(start_cluster):
    cluster = start_with_learners(start_cluster, 0)
    cluster.wait_until_ready()
    versions = read_versions(cluster)
    cluster.stop()
    for name in list_names(0, 1, 2):
        get_membership_path(cluster, name).write_bytes(b"damaged")
    cluster.start()
    cluster.wait_until_ready()
    assert read_versions(cluster) == versions


def test_founder_that_missed_the_removal_of_another_one_starts(start_cluster):
    cluster = start_with_learners(start_cluster, 0)
    cluster.stop_node("replica-2")
    cluster.run_with_directory("add-replica")
    set_voters(cluster, 1, 2, 3, options=["--allow-absent"])
    cluster.run_with_directory("add-replica")
    set_voters(cluster, 1, 3, 4)
    remove_members(cluster, ["replica-0"])
    drop_tables(cluster, ["replica-0"])
    cluster.start_node("replica-2")
    cluster.wait_until_ready()
    cluster.run_with_config("config", "check")


def test_peers_replace_a_damaged_membership_after_a_removal(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    set_voters(cluster, 1, 2, 3)
    remove_members(cluster, ["replica-0"])
    drop_tables(cluster, ["replica-0"])
    cluster.stop_node("replica-2")
    flip_bit(get_membership_path(cluster, "replica-2"), 20)
    cluster.start_node("replica-2")
    cluster.wait_until_ready()

    cluster.run_with_directory("add-replica")
    assert cluster.list_node_names("replicas") == list_names(1, 2, 3, 4)


def test_peers_replace_a_damaged_membership_on_the_second_disk_of_a_later_voter(start_cluster):
    cluster = start_with_learners(start_cluster, 2)
    set_voters(cluster, 0, 1, 2, 3, 4)
    cluster.stop_node("replica-3")
    shutil.rmtree(cluster.get_data_directory("replica-3"))
    cluster.start_node("replica-3")
    cluster.wait_until_ready()
    cluster.stop_node("replica-3")
    flip_bit(get_membership_path(cluster, "replica-3"), 20)
    cluster.start_node("replica-3")
    cluster.wait_until_ready()
    assert cluster.get_node_status("replica-3")["generation"] == 3


def test_empty_replica_that_took_itself_for_a_founder_joins(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    set_voters(cluster, 1, 2, 3)
    remove_members(cluster, ["replica-0"])
    drop_tables(cluster, ["replica-0"])
    cluster.stop()
    shutil.rmtree(cluster.get_data_directory("replica-1"))
    cluster.start_node("replica-1")
    assert cluster.get_node_status("replica-1")["generation"] == 0
    start_nodes(cluster, [*list_names(2, 3), "proxy-0", "proxy-1"])
    cluster.wait_until_ready()


def test_member_that_is_added_again_may_first_hear_from_an_outdated_one(start_cluster):
    cluster = start_cluster("--replicas", 3, "--proxies", 1)
    send_credits(cluster, 1, 10)
    cluster.run_with_directory("add-replica")
    cluster.wait_until_ready()
    cluster.stop_node("replica-2")
    remove_members(cluster, ["replica-3"], "--allow-absent")
    shutil.rmtree(cluster.get_data_directory("replica-3"))
    cluster.run_with_config("member", "add", "replica-3")
    cluster.kill_nodes(*list_names(0, 1))
    cluster.start_node("replica-2")
    cluster.get_node_status("replica-2")
    cluster.start_node("replica-3")
    # A voter serves the log through the seal of its generation even while it restarts.
    wait_until(lambda: cluster.get_node_status("replica-3")["commit_position"] == 10)
    start_nodes(cluster, list_names(0, 1))
    cluster.wait_until_ready()


def start_moved_cluster(start_cluster):
    cluster = start_with_learners(start_cluster, 3)
    set_voters(cluster, 3, 4, 5)
    remove_members(cluster, list_names(0, 1, 2))
    cluster.connect_client().execute_command("LOG.TAIL")
    return cluster


def test_members_find_a_replica_whose_file_lists_no_running_member(start_cluster):
    cluster = start_moved_cluster(start_cluster)
    cluster.stop_node("replica-5")
    shutil.rmtree(cluster.get_data_directory("replica-5"))
    with omit_tables(cluster, list_names(3, 4)):
        cluster.start_node("replica-5")
        cluster.wait_until_ready("replica-5")


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="a proxy cannot verify an offer")
def test_members_find_a_proxy_whose_file_lists_no_running_member(start_cluster, tmp_path):
    cluster = start_moved_cluster(start_cluster)
    cluster.stop_node("proxy-0")
    # Each discovery reads the file again, so the proxy needs a copy without any member.
    old_path = cluster.config_path.with_name("old.toml")
    with omit_tables(cluster, list_names(3, 4, 5)):
        shutil.copy(cluster.config_path, old_path)
    log_path = tmp_path / "old-proxy.log"

    def is_ready():
        return cluster.get_status()["proxy-0"].get("ready")

    with log_path.open("w") as log_file, subprocess.Popen(
            [*cluster.command, "proxy", "--config", old_path, "--name", "proxy-0"],
            stderr=log_file) as proxy:
        try:
            wait_until(lambda: is_ready() or "connection_rejected" in log_path.read_text())
            if not is_ready():
                raise KnownIssue("proxy-0 has rejected the members' offer, and is not ready")
        finally:
            proxy.kill()


def test_emptied_founders_learn_of_their_standby(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    send_credits(cluster, 1, 10)
    wait_until(lambda: cluster.get_node_status("replica-3")["commit_position"] == 10)
    cluster.kill_nodes(*list_names(0, 1, 2))
    drop_tables(cluster, ["replica-3"])
    # The founders agree with each other before the learner's first offer.
    cluster.signal_node("replica-3", signal.SIGSTOP)
    for name in list_names(0, 1, 2):
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.start_node(name)
    time.sleep(DISCOVERY_SECONDS)
    cluster.signal_node("replica-3", signal.SIGCONT)
    wait_until(lambda: all(cluster.get_node_status(name)["generation"] == 1
                           for name in list_names(0, 1, 2)))
    assert "replica-3" in cluster.run_with_config("accept-loss", check=False).stderr


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="an offer does not name its log")
def test_empty_disks_beside_an_intact_founder_ignore_an_earlier_learner(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    cluster.signal_node("replica-3", signal.SIGSTOP)
    drop_tables(cluster, ["replica-3"])
    cluster.kill_nodes(*cluster.list_node_names())
    for name in list_names(0, 1, 2):
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.run_with_config("format", "--name", name)
    cluster.start()
    send_credits(cluster, 1, 10)
    wait_until(lambda: cluster.get_node_status("replica-0")["commit_position"] == 10)
    cluster.kill_nodes(*list_names(1, 2))
    for name in list_names(1, 2):
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.start_node(name)
        wait_until(lambda: "; 1 are reachable" in cluster.get_node_status(name)["reason"])
    cluster.signal_node("replica-3", signal.SIGCONT)
    deadline = time.monotonic() + 30  # The learner repeats its offer every 2 s.
    while time.monotonic() < deadline:
        if any(cluster.get_node_status(name)["generation"] > 0 for name in list_names(1, 2)):
            raise KnownIssue("an empty disk has adopted the generation of the earlier log")
        time.sleep(0.2)
    cluster.run_with_config("accept-loss", "--confirm-data-loss")
    assert cluster.connect_client().execute_command("LOG.TAIL") == 10


def test_waiting_replica_survives_a_reload(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    remove_members(cluster, ["replica-3"])
    shutil.rmtree(cluster.get_data_directory("replica-3"))
    cluster.start_node("replica-3")
    wait_until(lambda: "not_a_member" in cluster.read_log("replica-3"))
    cluster.signal_node("replica-3", signal.SIGHUP)
    wait_until(lambda: "is not a member" in cluster.get_status()["replica-3"]["reason"])
    assert "replica-3: not a member" in cluster.run_with_config("reload").stdout
    cluster.run_with_config("member", "add", "replica-3")
    cluster.wait_until_ready()


def test_rebooted_sole_voter_waits_while_its_file_has_further_replicas(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1, "--set=proxy.request_timeout_ms=500")
    send_credits(cluster, 1, 1)
    power_off_replicas(cluster, "replica-0")
    append_two_tables(cluster)
    for _ in range(2):  # A restart of the process does not end the wait.
        cluster.start_node("replica-0")
        assert "also lists replica-1, replica-2" in cluster.get_node_status("replica-0")["reason"]
        assert cluster.get_metric("replica-0", "replica_awaits_disk_confirmation") == 1
        with pytest.raises(redis.ResponseError):
            cluster.connect_client().execute_command("LEDGER.BALANCE", "a")
        cluster.stop_node("replica-0")
    cluster.start_node("replica-0")
    cluster.get_node_status("replica-0")
    cluster.run_with_config("confirm-disk", "replica-0")
    cluster.wait_until_ready("replica-0", "proxy-0")

    cluster.kill_nodes("replica-0")
    cluster.start_node("replica-0")
    cluster.wait_until_ready("replica-0", "proxy-0")


@pytest.mark.parametrize("is_copy", [False, True])
def test_waiting_sole_voter_accepts_a_loss(start_cluster, is_copy):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    send_credits(cluster, 1, 1)
    if is_copy:
        cluster.stop_node("replica-0")
        directory = cluster.get_data_directory("replica-0")
        shutil.copytree(directory.rename(directory.with_name("original")), directory)
    else:
        power_off_replicas(cluster, "replica-0")
    append_two_tables(cluster)
    cluster.start_node("replica-0")
    assert "also lists" in cluster.get_node_status("replica-0")["reason"]
    if is_copy:
        assert "is a copy" in cluster.run_with_config("confirm-disk", "replica-0",
                                                      check=False).stderr
    cluster.run_with_config("accept-loss", "--confirm-data-loss")
    wait_until(lambda: cluster.get_node_status("replica-0")["commit_position"] == 1)


def test_proxy_supplies_the_versions_of_a_sole_voter_with_a_damaged_membership(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    send_credits(cluster, 1, 1)
    cluster.connect_client().execute_command(*EXPIRING_HOLD)
    versions = read_versions(cluster)
    cluster.stop_node("replica-0")
    flip_bit(get_membership_path(cluster, "replica-0"), 20)
    flip_bit(get_membership_path(cluster, "replica-0").with_suffix(".versions"), 20)
    cluster.start_node("replica-0")
    cluster.get_node_status("replica-0")
    wait_until(lambda: read_versions(cluster) == versions)
