"""The replica process: its lock, its handover, and the operator's commands."""

import fcntl
import json
import resource
import shutil
import signal

from harness import is_process_running, wait_until
from traffic import RetryingTraffic


def test_second_process_on_a_data_directory_is_refused(shared_cluster):
    result = shared_cluster.run_with_config("replica", "--name", "replica-1", check=False)
    assert result.returncode == 1
    assert str(shared_cluster.get_data_directory("replica-1")) in result.stderr


def test_log_has_one_json_object_a_line(shared_cluster):
    events = [json.loads(line) for line in shared_cluster.read_log("replica-0").splitlines()]
    assert "node_started" in [event["event"] for event in events]
    assert {event["node"] for event in events} == {"replica-0"}


def test_start_waits_for_a_pending_write_and_reports_that_it_is_starting(cluster):
    follower = cluster.list_followers()[0]
    cluster.kill_nodes(follower)
    with min((cluster.get_data_directory(follower) / "wal").glob("segment-*")).open() as segment:
        # The kernel holds this lock for a killed process's unfinished write.
        fcntl.flock(segment, fcntl.LOCK_SH)
        cluster.start_node(follower)
        wait_until(lambda: "wal_write_pending" in cluster.read_log(follower))
        wait_until(lambda: "is starting" in cluster.get_status()[follower]["reason"])
        assert not cluster.get_status()[follower]["reachable"]
        cluster.inject_fault("clear")
    cluster.wait_until_ready()


def test_each_replica_leads_in_turn_and_all_reach_one_state(cluster):
    names = cluster.list_node_names("replicas")
    with RetryingTraffic(cluster) as traffic:
        for name in reversed(names):
            cluster.wait_until_ready()
            output = cluster.run_with_config("transfer-leader", name).stdout
            assert output.splitlines()[-1].startswith(f"{name} leads view")
            traffic.wait_for_replies()
    traffic.check_replies()
    wait_until(lambda: len({node.get("state_hash") for name, node in cluster.get_status().items()
                            if name in names}) == 1)


def test_transfer_to_a_dead_replica_is_refused(cluster):
    follower = cluster.list_followers()[0]
    cluster.kill_nodes(follower)
    result = cluster.run_with_config("transfer-leader", follower, check=False)
    assert result.returncode == 1 and follower in result.stderr


def test_sigterm_hands_over_without_the_failure_detector(start_cluster):
    cluster = start_cluster("--set", "protocol.leader_timeout_ms=3600000")
    with RetryingTraffic(cluster) as traffic:
        traffic.wait_for_replies()
        cluster.wait_until_ready()
        leader = cluster.wait_for_leader()
        cluster.signal_node(leader, signal.SIGTERM)
        wait_until(lambda: not is_process_running(cluster.get_pid(leader)))
        traffic.wait_for_replies()
    traffic.check_replies()
    assert "handover_" not in cluster.read_log(leader)


def test_failed_write_ends_the_process_and_names_the_cause(cluster):
    follower = cluster.list_followers()[0]
    pid = cluster.get_pid(follower)
    with RetryingTraffic(cluster) as traffic:
        # The write-ahead log soon passes this offset, and the text log does not.
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (65536, 65536))
        wait_until(lambda: not is_process_running(pid))
        traffic.wait_for_replies()
    traffic.check_replies()
    log = cluster.read_log(follower)
    assert "node_failed" in log and "File too large" in log


def test_accept_loss_needs_a_lost_majority_and_a_confirmation(cluster):
    result = cluster.run_with_config("accept-loss", "--confirm-data-loss", check=False)
    assert result.returncode == 1 and "without a loss" in result.stderr

    with RetryingTraffic(cluster) as traffic:
        traffic.wait_for_replies()
    names = cluster.list_node_names("replicas")
    wait_until(lambda: all(cluster.get_node_status(name)["commit_position"] == len(traffic.replies)
                           for name in names))
    cluster.kill_nodes(*names)
    for name in names[:3]:
        shutil.rmtree(cluster.get_data_directory(name))
    for name in names:
        cluster.start_node(name)
    for name in names:
        assert cluster.get_node_status(name)["role"] == "follower"

    result = cluster.run_with_config("accept-loss", check=False)
    assert result.returncode == 1 and "--confirm-data-loss" in result.stderr
    assert cluster.get_node_status(names[0])["state"] == "recovering"
    cluster.run_with_config("accept-loss", "--confirm-data-loss")
    # A proxy stays ready for a second, and closes its connections when it joins the new log.
    wait_until(lambda: len({status.get("log_id") for status in cluster.get_status().values()}) == 1)
    cluster.wait_until_ready()
    traffic.check_replies()
