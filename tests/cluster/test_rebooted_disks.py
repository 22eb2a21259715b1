"""What an operator sees and does when a reboot may hide the rollback of a disk."""

import json
import shutil

import pytest
import redis

from harness import wait_until
from reboots import power_off_replicas
from test_old_disks import replace_directory, roll_back_in_place

pytestmark = pytest.mark.release_only

REBOOTED = "replica-0"
TRUSTED_DISKS = ("--set", "protocol.trust_rebooted_disks=true")


def send_credit(cluster, number):
    return cluster.connect_client().execute_command("LEDGER.CREDIT", number, "alice", 1)


def commit_credit(cluster, number):
    """Retries after TIMEOUT, and asserts that exactly the credits 1 to `number` have committed."""
    def try_credit():
        try:
            return send_credit(cluster, number)
        except redis.ResponseError as error:
            assert "TIMEOUT" in str(error)
            return None

    assert wait_until(try_credit) == [number, b"ok", number, 0]


def start_bare_majority(start_cluster, replica_count, *options):
    """Returns the cluster after credit 1, the running replicas and the stopped ones."""
    cluster = start_cluster("--replicas", replica_count, "--proxies", 1,
                            "--set", "proxy.request_timeout_ms=1000", *options)
    cluster.wait_until_ready()
    names = cluster.list_node_names("replicas")
    majority, minority = names[:replica_count // 2 + 1], names[replica_count // 2 + 1:]
    cluster.kill_nodes(*minority)
    commit_credit(cluster, 1)
    wait_until(lambda: not any("has received from" in status["reason"]
                               for status in cluster.get_status().values()))
    return cluster, majority, minority


def reboot_replicas(cluster, *names, is_planned=False):
    power_off_replicas(cluster, *names, is_planned=is_planned)
    for name in names:
        cluster.start_node(name)


def wait_for_field(cluster, name, field, expected_value):
    """Returns the first status of the node `name` whose `field` has `expected_value`."""
    def fetch_matching_status():
        status = cluster.get_node_status(name)
        return status if status[field] == expected_value else None

    return wait_until(fetch_matching_status)


def assert_write_waits(cluster, number):
    with pytest.raises(redis.ResponseError, match="TIMEOUT"):
        send_credit(cluster, number)


def wait_for_event(cluster, name, event):
    """Returns the message of the node's last `event`."""
    lines = wait_until(lambda: [line for line in cluster.read_log(name).split("\n")[:-1]
                                if f'"event":"{event}"' in line])
    return json.loads(lines[-1])["message"]


@pytest.mark.parametrize("replica_count", [3, 5])
def test_bare_majority_reports_its_wait_until_a_replica_returns(start_cluster, replica_count):
    cluster, majority, minority = start_bare_majority(start_cluster, replica_count)
    log_id = cluster.get_node_status(REBOOTED)["log_id"]
    reboot_replicas(cluster, REBOOTED)
    for name in majority:
        status = wait_for_field(cluster, name, "awaits_disk_confirmation", True)
        assert not status["ready"] and "cidrel confirm-disk" in status["reason"]
        assert REBOOTED in status["reason"] and status["unconfirmed_replicas"] == [REBOOTED]
        assert status["disk_state"] == ("unconfirmed" if name == REBOOTED else "confirmed")
        assert "cidrel confirm-disk" in wait_for_event(cluster, name, "disk_wait_started")
        wait_until(lambda: cluster.get_metric(name, "replica_awaits_disk_confirmation") == 1)
    assert cluster.get_metric(REBOOTED, "replica_is_disk_unconfirmed") == 1
    wait_until(lambda: "cidrel confirm-disk" in cluster.run_with_config("status").stdout)
    assert_write_waits(cluster, 2)

    cluster.start_node(minority[0])
    commit_credit(cluster, 2)
    assert wait_for_field(cluster, REBOOTED, "disk_state", "confirmed")["log_id"] == log_id
    for name in majority:
        wait_for_event(cluster, name, "disk_wait_ended")
        assert cluster.get_metric(name, "replica_awaits_disk_confirmation") == 0
    cluster.kill_nodes(minority[0])
    commit_credit(cluster, 3)


@pytest.mark.parametrize("replica_count", [3, 5])
def test_confirm_disk_is_durable_repeatable_and_keeps_the_log_id(start_cluster, replica_count):
    cluster, _, _ = start_bare_majority(start_cluster, replica_count)
    log_id = cluster.get_node_status(REBOOTED)["log_id"]
    reboot_replicas(cluster, REBOOTED)
    wait_for_field(cluster, REBOOTED, "awaits_disk_confirmation", True)
    for stop_replica in cluster.kill_nodes, cluster.stop_node:
        stop_replica(REBOOTED)
        cluster.start_node(REBOOTED)
        wait_for_field(cluster, REBOOTED, "awaits_disk_confirmation", True)
    assert_write_waits(cluster, 2)

    assert "is confirmed" in cluster.run_with_config("confirm-disk", REBOOTED).stdout
    cluster.kill_nodes(REBOOTED)
    cluster.start_node(REBOOTED)
    commit_credit(cluster, 2)
    assert "was already confirmed" in cluster.run_with_config("confirm-disk", REBOOTED).stdout
    cluster.start()
    cluster.wait_until_ready()
    assert {status["log_id"] for status in cluster.get_status().values()} == {log_id}


def test_rebooted_majority_needs_each_confirmation(start_cluster):
    cluster, majority, _ = start_bare_majority(start_cluster, 5)
    reboot_replicas(cluster, *majority)
    for index, name in enumerate(majority):
        wait_for_field(cluster, name, "unconfirmed_replicas", majority[index:])
        assert_write_waits(cluster, 2)
        cluster.run_with_config("confirm-disk", name)
    commit_credit(cluster, 2)


def test_four_of_five_resume_after_a_power_loss_on_all(start_cluster):
    cluster = start_cluster("--proxies", 1)
    cluster.wait_until_ready()
    commit_credit(cluster, 1)
    names = cluster.list_node_names("replicas")
    power_off_replicas(cluster, *names)
    for name in names[1:]:
        cluster.start_node(name)
    commit_credit(cluster, 2)


@pytest.mark.parametrize("replica_count, options", [(1, ()), (3, TRUSTED_DISKS),
                                                    (5, TRUSTED_DISKS)])
def test_trusted_or_only_disk_needs_no_confirmation(start_cluster, replica_count, options):
    cluster, majority, _ = start_bare_majority(start_cluster, replica_count, *options)
    reboot_replicas(cluster, *majority)
    commit_credit(cluster, 2)


def test_replicas_need_not_agree_on_trusting_their_disks(start_cluster):
    cluster, _, _ = start_bare_majority(start_cluster, 3)
    reboot_replicas(cluster, REBOOTED)
    wait_for_field(cluster, REBOOTED, "awaits_disk_confirmation", True)
    cluster.stop_node(REBOOTED)
    with cluster.config_path.open("a") as config_file:
        config_file.write("\n[protocol]\ntrust_rebooted_disks = true\n")
    cluster.start_node(REBOOTED)
    commit_credit(cluster, 2)


def test_confirm_disk_names_the_cause_of_each_refusal(start_cluster, tmp_path):
    cluster, _, _ = start_bare_majority(start_cluster, 3)
    directory = cluster.get_data_directory(REBOOTED)

    def assert_refusal(name, expected_text):
        result = cluster.run_with_config("confirm-disk", name, check=False)
        assert result.returncode == 1 and expected_text in result.stderr, result.stderr

    assert_refusal("proxy-0", "proxy-0")
    assert_refusal("replica-9", "replica-9")
    assert_refusal("replica-2", "replica-2 is unreachable")
    cluster.kill_nodes("replica-1")
    reboot_replicas(cluster, REBOOTED)
    cluster.get_node_status(REBOOTED)
    assert_refusal(REBOOTED, "receives from 0 other replicas")
    cluster.start_node("replica-1")
    wait_for_field(cluster, REBOOTED, "awaits_disk_confirmation", True)
    assert_write_waits(cluster, 2)
    cluster.kill_nodes(REBOOTED)
    replace_directory(shutil.copytree(directory, tmp_path / "copy"), directory)
    for expected_text in "is a copy", "is empty, damaged or known to be old":
        cluster.start_node(REBOOTED)
        cluster.get_node_status(REBOOTED)
        assert_refusal(REBOOTED, expected_text)
        assert_write_waits(cluster, 2)
        cluster.kill_nodes(REBOOTED)
        shutil.rmtree(directory)


@pytest.mark.parametrize("replica_count, durability", [(3, "disk"), (5, "disk"), (5, "memory")])
def test_planned_reboots_of_a_bare_majority_need_no_operator(start_cluster, replica_count,
                                                             durability):
    cluster, majority, _ = start_bare_majority(start_cluster, replica_count,
                                               "--durability", durability)
    for number, name in enumerate(majority * 2, start=2):
        cluster.wait_until_ready(*majority)
        reboot_replicas(cluster, name, is_planned=True)
        commit_credit(cluster, number)


def test_rollback_to_a_planned_stop_loses_no_write(start_cluster, tmp_path):
    cluster, _, _ = start_bare_majority(start_cluster, 3)
    directory = cluster.get_data_directory(REBOOTED)
    power_off_replicas(cluster, REBOOTED, is_planned=True)
    shutil.copytree(directory, tmp_path / "snapshot")
    cluster.start_node(REBOOTED)
    commit_credit(cluster, 2)
    cluster.kill_nodes("replica-1", "proxy-0")
    power_off_replicas(cluster, REBOOTED)
    roll_back_in_place(tmp_path / "snapshot", directory)
    shutil.rmtree(tmp_path / "snapshot")
    for name in REBOOTED, "replica-2", "proxy-0":
        cluster.start_node(name)
    status = wait_for_field(cluster, REBOOTED, "awaited_shutdown_peers", ["replica-1"])
    assert "replica-1" in status["reason"]
    assert cluster.get_metric(REBOOTED, "replica_awaits_shutdown_peer") == 1
    result = cluster.run_with_config("confirm-disk", REBOOTED, check=False)
    assert result.returncode == 1 and "start replica-1" in result.stderr
    cluster.get_node_status("proxy-0")
    assert_write_waits(cluster, 3)
    cluster.start_node("replica-1")
    commit_credit(cluster, 3)
    cluster.wait_until_ready()


def test_confirm_disk_lets_two_lost_disks_recover(start_cluster):
    cluster, _, minority = start_bare_majority(start_cluster, 5)
    log_id = cluster.get_node_status(REBOOTED)["log_id"]
    reboot_replicas(cluster, REBOOTED)
    for name in minority:
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.start_node(name)
    wait_for_field(cluster, REBOOTED, "awaits_disk_confirmation", True)
    assert_write_waits(cluster, 2)
    cluster.run_with_config("confirm-disk", REBOOTED)
    cluster.wait_until_ready()
    commit_credit(cluster, 2)
    assert cluster.get_node_status(minority[0])["log_id"] == log_id


def test_accept_loss_ends_the_wait_under_a_new_log_id(start_cluster):
    cluster, _, _ = start_bare_majority(start_cluster, 5)
    log_id = cluster.get_node_status(REBOOTED)["log_id"]
    cluster.stop_node("proxy-0")
    reboot_replicas(cluster, REBOOTED)
    wait_for_field(cluster, REBOOTED, "awaits_disk_confirmation", True)
    cluster.run_with_config("accept-loss", "--confirm-data-loss")
    cluster.start()
    commit_credit(cluster, 2)
    assert cluster.get_node_status(REBOOTED)["log_id"] != log_id


def test_empty_peer_ends_the_wait_after_a_clean_stop(start_cluster):
    cluster, _, _ = start_bare_majority(start_cluster, 3)
    cluster.stop_node(REBOOTED)
    power_off_replicas(cluster, "replica-1")
    shutil.rmtree(cluster.get_data_directory("replica-1"))
    for name in REBOOTED, "replica-2":
        cluster.start_node(name)
    wait_for_field(cluster, REBOOTED, "awaited_shutdown_peers", ["replica-1"])
    assert cluster.get_metric(REBOOTED, "replica_awaits_disk_confirmation") == 0
    assert_write_waits(cluster, 2)
    cluster.start_node("replica-1")
    wait_until(lambda: "start the original" in cluster.get_node_status(REBOOTED)["reason"])
    assert_write_waits(cluster, 2)
    cluster.run_with_config("confirm-disk", REBOOTED)
    commit_credit(cluster, 2)
    cluster.wait_until_ready()
