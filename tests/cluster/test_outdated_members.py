"""Voters whose list of members is outdated, after a rollback or a takeover."""

import contextlib
import re
import shutil
import subprocess
import time

import pytest
import redis

from harness import wait_until
from reboots import power_off_replicas
from test_known_deployment_issues import KnownIssue
from test_member_discovery import DISCOVERY_SECONDS, omit_tables, remove_members, start_nodes
from test_membership import drop_tables, list_names, set_voters
from test_old_disks import roll_back_in_place
from test_salvage import flip_bit

pytestmark = pytest.mark.release_only

OLD_VOTERS, STANDBY, NEW_VOTERS = list_names(0, 1, 2), list_names(3, 4, 5), list_names(6, 7, 8)
# A replica gets an announcement every 2 s, and stops for it after two discoveries.
ANNOUNCEMENT_SECONDS = 7


def start_founders(start_cluster, voter_count, learner_count):
    cluster = start_cluster("--replicas", voter_count, "--proxies", 1, "--set=network.polling=off",
                            "--set=proxy.request_timeout_ms=500")
    add_learners(cluster, learner_count)
    return cluster


def add_learners(cluster, count):
    for _ in range(count):
        cluster.run_with_directory("add-replica")


def is_ready(cluster, name):
    return cluster.get_node_status(name)["ready"]


def take_snapshot(cluster, name):
    cluster.stop_node(name)
    return shutil.copytree(cluster.get_data_directory(name), cluster.directory / "snapshot")


def roll_back_sole_voter(start_cluster, absent_names, is_copy=False):
    """Returns a cluster whose replica-0 starts from before its two learners became voters."""
    cluster = start_founders(start_cluster, 1, 2)
    cluster.wait_until_ready()
    snapshot = take_snapshot(cluster, "replica-0")
    cluster.start_node("replica-0")
    cluster.wait_until_ready()
    for name in absent_names:
        cluster.kill_nodes(name)
    set_voters(cluster, 0, 1, 2, options=["--allow-absent"])
    later_voters = {"replica-1", "replica-2"}.difference(absent_names)
    wait_until(lambda: all(cluster.get_node_status(name)["role"] in ("leader", "follower")
                           for name in later_voters))
    cluster.kill_nodes("proxy-0", *later_voters)
    power_off_replicas(cluster, "replica-0")
    directory = cluster.get_data_directory("replica-0")
    if is_copy:
        shutil.rmtree(directory)
        snapshot.rename(directory)
    else:
        roll_back_in_place(snapshot, directory)
    start_nodes(cluster, [*absent_names, "replica-0", "proxy-0"])
    return cluster


@pytest.mark.parametrize("is_copy", [False, True])
def test_rolled_back_sole_voter_waits_for_its_learners(start_cluster, is_copy):
    cluster = roll_back_sole_voter(start_cluster, [], is_copy)
    assert "may have become voters" in cluster.get_node_status("replica-0")["reason"]
    cluster.get_node_status("proxy-0")
    with pytest.raises(redis.ResponseError):
        cluster.connect_client().execute_command("LEDGER.BALANCE", "a")
    start_nodes(cluster, list_names(1, 2))
    cluster.wait_until_ready()
    assert cluster.get_node_status("replica-0")["generation"] == 3


def test_later_voter_with_a_damaged_list_does_not_vouch_for_a_sole_voter(start_cluster):
    cluster = roll_back_sole_voter(start_cluster, [])
    flip_bit(cluster.get_data_directory("replica-1") / "membership", 20)
    cluster.start_node("replica-1")
    wait_until(lambda: "is not on this disk" in cluster.get_node_status("replica-1")["reason"])
    time.sleep(DISCOVERY_SECONDS)
    assert cluster.get_node_status("replica-0")["awaits_disk_confirmation"]


def test_rolled_back_sole_voter_distrusts_a_learner_that_missed_the_change(start_cluster):
    cluster = roll_back_sole_voter(start_cluster, ["replica-2"])
    cluster.get_node_status("replica-2")
    time.sleep(DISCOVERY_SECONDS)
    assert cluster.get_node_status("replica-0")["awaits_disk_confirmation"]
    cluster.start_node("replica-1")
    wait_until(lambda: cluster.get_node_status("replica-0")["generation"] == 3)


def test_rebooted_sole_voter_needs_its_learners_or_the_operator(start_cluster):
    cluster = start_founders(start_cluster, 1, 2)
    cluster.wait_until_ready()
    cluster.kill_nodes("replica-1", "replica-2")
    for end_wait in (lambda: cluster.run_with_config("confirm-disk", "replica-0"),
                     lambda: start_nodes(cluster, list_names(1, 2))):
        power_off_replicas(cluster, "replica-0")
        cluster.start_node("replica-0")
        assert cluster.get_node_status("replica-0")["awaits_disk_confirmation"]
        end_wait()
        cluster.wait_until_ready("replica-0", "proxy-0")


def test_copy_of_a_sole_voter_resumes_beside_its_learners(start_cluster):
    cluster = start_founders(start_cluster, 1, 2)
    cluster.connect_client().execute_command("LOG.APPEND", "kept", "x")
    cluster.wait_until_ready()
    snapshot = take_snapshot(cluster, "replica-0")
    shutil.rmtree(cluster.get_data_directory("replica-0"))
    snapshot.rename(cluster.get_data_directory("replica-0"))
    cluster.start_node("replica-0")
    cluster.wait_until_ready("replica-0")
    cluster.stop_node("proxy-0")
    cluster.start_node("proxy-0")
    cluster.wait_until_ready("proxy-0")
    assert cluster.connect_client().execute_command("REQUEST.GET", "kept")[0] == 1


def test_format_refuses_while_a_proxy_reaches_the_grown_cluster(start_cluster):
    cluster = start_founders(start_cluster, 1, 2)
    set_voters(cluster, 0, 1, 2)
    cluster.stop_node("replica-0")
    shutil.rmtree(cluster.get_data_directory("replica-0"))
    cluster.wait_until_ready("proxy-0")
    text = cluster.config_path.read_text()
    drop_tables(cluster, list_names(1, 2))
    result = cluster.run_with_config("format", "--name", "replica-0", check=False)
    cluster.config_path.write_text(text)
    assert result.returncode == 1 and "has been founded, as proxy-0 shows" in result.stderr


def test_two_members_that_missed_a_move_and_answer_each_other_rejoin(start_cluster):
    cluster = start_founders(start_cluster, 3, 1)
    cluster.wait_until_ready()
    stale_names, new_names = list_names(2, 3), list_names(4, 5)
    cluster.kill_nodes(*stale_names)
    add_learners(cluster, len(new_names))
    set_voters(cluster, 2, 4, 5, options=["--allow-absent"])
    remove_members(cluster, list_names(0, 1), "--allow-absent")
    cluster.kill_nodes(*new_names)
    # Each discovery reads the file again, so these two need a copy without the new tables.
    old_path = cluster.config_path.with_name("old.toml")
    with omit_tables(cluster, new_names):
        shutil.copy(cluster.config_path, old_path)
    with contextlib.ExitStack() as stack:
        for name in stale_names:
            process = stack.enter_context(subprocess.Popen(
                [*cluster.command, "replica", "--config", old_path, "--name", name]))
            stack.callback(process.kill)
        for name in stale_names:
            cluster.get_node_status(name)
        time.sleep(DISCOVERY_SECONDS)
        start_nodes(cluster, new_names)
        cluster.wait_until_ready(*stale_names)


def replace_standby_after_takeover(start_cluster, removed_names, forgets_addresses=False):
    """Returns the cluster, and its whole file. The stored file lacks the present voters."""
    cluster = start_founders(start_cluster, 3, 3)
    cluster.wait_until_ready()
    cluster.kill_nodes(*OLD_VOTERS)
    cluster.run_with_config("accept-loss", "--voters", ",".join(STANDBY), "--confirm-data-loss")
    add_learners(cluster, len(NEW_VOTERS))
    set_voters(cluster, 6, 7, 8, options=["--allow-absent"])
    remove_members(cluster, STANDBY + removed_names, "--allow-absent")
    # The members stop reporting to a removed member's address once a new member has taken it.
    for name in removed_names if forgets_addresses else []:
        cluster.run_with_config("member", "add", name)
        remove_members(cluster, [name], "--allow-absent")
    cluster.stop_node("proxy-0")
    text = cluster.config_path.read_text()
    drop_tables(cluster, NEW_VOTERS)
    start_nodes(cluster, OLD_VOTERS)
    return cluster, text


def is_replaced(cluster, name):
    return "accept-loss has replaced" in cluster.get_node_status(name)["reason"]


def wait_until_replaced(cluster):
    wait_until(lambda: all(is_replaced(cluster, name) for name in OLD_VOTERS))


def test_old_voters_stop_for_a_successor_whose_voters_they_do_not_know(start_cluster):
    cluster, text = replace_standby_after_takeover(start_cluster, [])
    try:
        wait_until_replaced(cluster)
    finally:
        cluster.config_path.write_text(text)
    cluster.kill_nodes(*OLD_VOTERS)
    start_nodes(cluster, OLD_VOTERS)
    wait_until(lambda: all(cluster.get_node_status(name)["role"] == "learner"
                           and is_ready(cluster, name) for name in OLD_VOTERS))


def test_serving_old_voters_find_their_successor_in_their_present_file(start_cluster):
    cluster, text = replace_standby_after_takeover(start_cluster, OLD_VOTERS,
                                                   forgets_addresses=True)
    try:
        cluster.wait_until_ready(*OLD_VOTERS)
        time.sleep(DISCOVERY_SECONDS)
    finally:
        cluster.config_path.write_text(text)
    wait_until(lambda: all("belongs to no member" in cluster.read_log(name) for name in OLD_VOTERS))


def test_removed_old_voters_stop_without_any_address_of_their_successor(start_cluster):
    cluster, text = replace_standby_after_takeover(start_cluster, OLD_VOTERS)
    try:
        wait_until_replaced(cluster)
    finally:
        cluster.config_path.write_text(text)


def test_old_voters_stay_stopped_after_a_restart(start_cluster):
    cluster, text = replace_standby_after_takeover(start_cluster, OLD_VOTERS)
    try:
        wait_until_replaced(cluster)
        paths = [cluster.get_data_directory(name) / "membership.successor" for name in OLD_VOTERS]
        cluster.kill_nodes(*OLD_VOTERS)
        cluster.config_path.write_text(text)
        cluster.kill_nodes(*NEW_VOTERS)
        start_nodes(cluster, OLD_VOTERS)
        assert all(is_replaced(cluster, name) for name in OLD_VOTERS)
        # The documented step for a successor that is lost for good.
        cluster.kill_nodes(*OLD_VOTERS)
        for path in paths:
            path.unlink()
        start_nodes(cluster, OLD_VOTERS)
        cluster.wait_until_ready(*OLD_VOTERS)
    finally:
        cluster.config_path.write_text(text)


@contextlib.contextmanager
def move_standby(cluster):
    """Runs the standby at other addresses, and yields the only file that has those."""
    cluster.kill_nodes(*STANDBY)
    text = cluster.config_path.read_text()
    moved_path = cluster.config_path.with_name("moved.toml")
    standby_host = r'(name = "replica-[345]"[^[]*?\naddress = "127.0.0.)1:'
    moved_path.write_text(re.sub(standby_host, r"\g<1>2:", text))
    assert moved_path.read_text() != text
    with contextlib.ExitStack() as stack:
        for name in STANDBY:
            process = stack.enter_context(subprocess.Popen(
                [*cluster.command, "replica", "--config", moved_path, "--name", name]))
            stack.callback(process.kill)
        yield moved_path


def lose_old_voters(start_cluster):
    cluster = start_founders(start_cluster, 3, 3)
    cluster.wait_until_ready()
    cluster.kill_nodes(*OLD_VOTERS, "proxy-0")
    return cluster


def test_old_voters_stop_for_a_successor_that_has_moved_under_its_names(start_cluster):
    cluster = lose_old_voters(start_cluster)
    cluster.run_with_config("accept-loss", "--voters", ",".join(STANDBY), "--confirm-data-loss")
    # A later generation carries the takeover's addresses on.
    remove_members(cluster, ["replica-2"], "--allow-absent")
    with move_standby(cluster):
        start_nodes(cluster, OLD_VOTERS)
        wait_until_replaced(cluster)


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="it equals the takeover of a clone")
def test_old_voters_stop_for_a_successor_that_has_moved_before_its_takeover(start_cluster):
    cluster = lose_old_voters(start_cluster)
    with move_standby(cluster) as moved_path:
        command = [*cluster.command, "accept-loss", "--config", moved_path, "--voters",
                   ",".join(STANDBY), "--confirm-data-loss"]
        # It refuses until the moved replicas have loaded their disks.
        wait_until(lambda: subprocess.run(command).returncode == 0)
        start_nodes(cluster, OLD_VOTERS)
        time.sleep(ANNOUNCEMENT_SECONDS)
        if not all(is_replaced(cluster, name) for name in OLD_VOTERS):
            raise KnownIssue("the old voters have not stopped")
