"""Commands that give up a copy or vouch for a disk first ask every member what it holds."""

import os
import shutil
import time

import pytest

from harness import is_process_running, wait_until
from reboots import power_off_replicas
from test_commit_witnesses import SHAPE, commit_after_snapshot, roll_back_voters, try_append
from test_membership import list_names, start_with_learners
from test_old_disks import roll_back_in_place

pytestmark = pytest.mark.release_only

VOTERS, LEARNER = list_names(0, 1, 2), "replica-3"


def commit_credit(cluster, position, holders):
    client = cluster.connect_client()
    assert client.execute_command("LEDGER.CREDIT", position, "alice", 1)[0] == position
    wait_until(lambda: all(cluster.get_node_status(name)["commit_position"] == position
                           for name in holders))


def start_replicas(cluster, names):
    for name in names:
        cluster.start_node(name)
    for name in names:
        cluster.get_node_status(name)


def replace_disks(cluster, names):
    cluster.kill_nodes(*names)
    for name in names:
        shutil.rmtree(cluster.get_data_directory(name))
    start_replicas(cluster, names)


def assert_refusal(cluster, cause, *arguments):
    result = cluster.run_with_config(*arguments, check=False)
    assert result.returncode == 1 and cause in result.stderr
    assert "nothing was changed" in result.stderr


def test_repeated_takeover_refuses_while_a_learner_holds_more(start_cluster):
    cluster = start_with_learners(start_cluster, 3)
    standby = list_names(3, 4, 5)
    takeover = ("accept-loss", "--voters", ",".join(standby), "--confirm-data-loss")
    commit_credit(cluster, 1, standby)
    cluster.kill_nodes(*VOTERS)
    cluster.run_with_config(*takeover)
    start_replicas(cluster, VOTERS)
    cluster.wait_until_ready()
    cluster.kill_nodes(standby[2])
    commit_credit(cluster, 2, VOTERS)
    replace_disks(cluster, standby[:2])
    start_replicas(cluster, standby[2:])
    wait_until(lambda: all(cluster.get_node_status(name)["role"] != "learner" for name in standby))
    assert_refusal(cluster, "has committed index", *takeover)


def test_takeover_changes_nothing_while_a_learner_loads_its_disk(start_cluster):
    cluster = start_with_learners(start_cluster, 3)
    commit_credit(cluster, 1, list_names(3, 4, 5))
    cluster.kill_nodes(*VOTERS, "replica-5")
    manifest_path = cluster.get_data_directory("replica-5") / "checkpoint/manifest"
    manifest_path.unlink(missing_ok=True)
    os.mkfifo(manifest_path)  # Opening it blocks.
    cluster.start_node("replica-5")
    try:
        wait_until(lambda: "starting" in cluster.get_status()["replica-5"]["reason"])
        assert_refusal(cluster, "replica-5 is running", "accept-loss", "--confirm-data-loss",
                       "--voters", ",".join(list_names(0, 3, 4)))
    finally:
        cluster.kill_nodes("replica-5")
    assert cluster.get_node_status(LEARNER)["role"] == "learner"


def test_accept_loss_keeps_the_log_of_a_voter_that_lacks_the_seal(start_cluster):
    cluster = start_with_learners(start_cluster, 2)
    commit_credit(cluster, 1, VOTERS)
    cluster.stop_node("replica-2")
    cluster.run_with_config("member", "remove", "replica-4", "--allow-absent")
    wait_until(lambda: cluster.get_node_status(LEARNER)["generation"] == 3)
    replace_disks(cluster, VOTERS[:2])
    start_replicas(cluster, VOTERS[2:])
    wait_until(lambda: all(cluster.get_node_status(name)["generation"] == 3 for name in VOTERS)
               and "once it has fetched" in cluster.get_node_status("replica-2")["reason"])
    cluster.kill_nodes(LEARNER)
    assert "has yet to fetch" in cluster.run_with_config("confirm-disk", "replica-2",
                                                         check=False).stderr

    output = cluster.run_with_config("accept-loss", "--confirm-data-loss").stdout
    assert "resume from the log of replica-2" in output and f"{LEARNER}: unreachable" in output
    cluster.wait_until_ready(*VOTERS)
    assert cluster.get_node_status("replica-0")["commit_position"] == 1


def test_takeover_refuses_while_an_old_voter_holds_uncommitted_entries(start_cluster):
    cluster = start_with_learners(start_cluster, 3)
    standby = list_names(3, 4, 5)
    commit_credit(cluster, 1, VOTERS + standby)
    leader = cluster.wait_for_leader()
    last_index = cluster.get_node_status(leader)["last_index"]
    followers = [name for name in VOTERS if name != leader]
    connection = cluster.connect_client().connection_pool.get_connection("LEDGER.CREDIT")
    cluster.kill_nodes(*followers)
    connection.send_command("LEDGER.CREDIT", "unconfirmed", "alice", 1)
    wait_until(lambda: cluster.get_node_status(leader)["last_index"] > last_index)
    assert_refusal(cluster, f"{leader} holds the log through index", "accept-loss",
                   "--confirm-data-loss", "--voters", ",".join(standby))


def test_confirm_disk_does_not_count_a_learner_toward_the_majority(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    cluster.kill_nodes(*VOTERS[1:])
    power_off_replicas(cluster, "replica-0")
    start_replicas(cluster, VOTERS[:1])
    assert_refusal(cluster, "receives from 0 other replicas", "confirm-disk", "replica-0")


def test_confirm_disk_refuses_a_disk_that_a_learner_contradicts(start_cluster, tmp_path):
    cluster = start_with_learners(start_cluster, 1)
    holder, rolled_back, lagging = VOTERS
    directory = cluster.get_data_directory(rolled_back)
    commit_credit(cluster, 1, VOTERS)
    cluster.kill_nodes(lagging, rolled_back)
    snapshot = shutil.copytree(directory, tmp_path / "snapshot")
    start_replicas(cluster, [rolled_back])
    commit_credit(cluster, 2, [LEARNER])
    cluster.kill_nodes(holder, "proxy-0", "proxy-1")
    power_off_replicas(cluster, rolled_back)
    roll_back_in_place(snapshot, directory)
    start_replicas(cluster, [rolled_back, lagging])
    wait_until(lambda: cluster.get_node_status(rolled_back)["awaits_disk_confirmation"])
    assert_refusal(cluster, f"{LEARNER} has committed index", "confirm-disk", rolled_back)

    cluster.run_with_config("accept-loss", "--confirm-data-loss",
                            "--voters", ",".join([rolled_back, lagging, LEARNER]))
    wait_until(lambda: cluster.get_node_status(lagging)["commit_position"] == 2)


def test_replica_that_awaits_its_addition_blocks_no_confirmation(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    cluster.run_with_config("member", "remove", LEARNER)
    wait_until(lambda: not is_process_running(cluster.get_pid(LEARNER)))
    shutil.rmtree(cluster.get_data_directory(LEARNER))
    cluster.start_node(LEARNER)
    wait_until(lambda: "waits for" in cluster.get_status()[LEARNER]["reason"])
    assert "already confirmed" in cluster.run_with_config("confirm-disk", "replica-0").stdout


def test_confirmed_loss_keeps_all_that_the_shown_plan_keeps(start_cluster):
    cluster = start_with_learners(start_cluster, 0)
    commit_credit(cluster, 1, VOTERS)
    replace_disks(cluster, VOTERS[:2])
    plan = cluster.run_with_config("accept-loss", check=False).stdout
    assert "resume from the log of replica-2" in plan

    replace_disks(cluster, ["replica-2"])
    assert_refusal(cluster, "the plan that was shown keeps", "accept-loss", "--confirm-data-loss")
    cluster.run_with_config("accept-loss", check=False)
    cluster.run_with_config("accept-loss", "--confirm-data-loss")


@pytest.mark.parametrize("options", [(), ("--voters", ",".join(list_names(3, 0, 1)))])
def test_accept_loss_refuses_while_a_learner_has_committed_other_entries(start_cluster, options):
    cluster = start_cluster(*SHAPE)
    cluster.run_with_directory("add-replica")
    cluster.wait_until_ready()
    commit_after_snapshot(cluster)
    wait_until(lambda: cluster.get_node_status(LEARNER)["commit_position"] == 4)
    last_index = cluster.get_node_status(LEARNER)["last_index"]
    cluster.stop_node(LEARNER)
    roll_back_voters(cluster)
    for number in range(last_index):
        wait_until(lambda: try_append(cluster, number))
    start_replicas(cluster, [LEARNER])
    wait_until(lambda: sum(cluster.get_node_status(name)["disk_state"] == "incomplete"
                           for name in VOTERS) >= 2)
    assert_refusal(cluster, f"{LEARNER} has committed other entries", "accept-loss",
                   "--confirm-data-loss", *options)

    cluster.kill_nodes(LEARNER)
    replace_disks(cluster, VOTERS)
    start_replicas(cluster, [LEARNER])
    wait_until(lambda: cluster.run_with_config(
        "accept-loss", "--confirm-data-loss", "--voters", ",".join(list_names(3, 0, 1)),
        check=False).returncode == 0)
    wait_until(lambda: cluster.get_node_status("replica-0")["commit_position"] == 4)


def test_takeover_refuses_a_voter_that_awaits_its_shutdown_peer(start_cluster):
    cluster = start_with_learners(start_cluster, 2)
    cluster.kill_nodes("replica-1")
    time.sleep(1)  # Until then, replica-2 may consider it connected.
    commit_credit(cluster, 1, list_names(0, 2, 3, 4))
    cluster.stop_node("replica-2")
    cluster.kill_nodes("replica-0")
    start_replicas(cluster, ["replica-2"])
    result = cluster.run_with_config("accept-loss", "--confirm-data-loss",
                                     "--voters", ",".join(list_names(2, 3, 4)), check=False)
    assert result.returncode == 1 and "replica-2 first needs a replica" in result.stderr


def test_plan_names_a_shorter_archived_log_that_the_kept_one_never_knew(start_cluster, tmp_path):
    archive = tmp_path / "archive"
    archive.mkdir()
    cluster = start_cluster(*SHAPE, f"--set=log.archive_dir={archive}")
    commit_credit(cluster, 1, VOTERS)
    cluster.kill_nodes("replica-2")
    for position in 2, 3, 4:
        commit_credit(cluster, position, VOTERS[:2])
    cluster.stop_node("replica-0")
    cluster.kill_nodes("replica-1")
    shutil.rmtree(cluster.get_data_directory("replica-1"))
    start_replicas(cluster, VOTERS[1:])
    cluster.run_with_config("accept-loss", "--confirm-data-loss")
    for request_id in "archived", "checkpointed":
        wait_until(lambda: try_append(cluster, request_id))
    log_id = cluster.get_node_status("replica-2")["log_id"]
    wait_until(lambda: any(log_id in str(path) for path in archive.rglob("*.segment")))
    cluster.kill_nodes("proxy-0")
    replace_disks(cluster, VOTERS[1:])
    start_replicas(cluster, VOTERS[:1])
    wait_until(lambda: cluster.get_node_status("replica-0")["commit_position"] == 4)
    assert f"of the log {log_id}" in cluster.run_with_config("accept-loss", check=False).stdout
