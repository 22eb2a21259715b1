"""Changes of the replicas of a running cluster. The simulator mixes them with faults."""

import re
import shutil

import pytest

from harness import is_process_running, wait_until
from test_known_deployment_issues import (needs_nftables, run_with_private_cluster,
                                          set_firewall_rules)
from traffic import ACCOUNT, RetryingTraffic


def list_names(*indexes):
    return [f"replica-{index}" for index in indexes]


def set_voters(cluster, *indexes, options=(), **run_options):
    return cluster.run_with_config("member", "set-voters", ",".join(list_names(*indexes)), *options,
                                   **run_options)


def start_with_learners(start_cluster, learner_count):
    cluster = start_cluster("--replicas", 3, "--proxies", 2, "--enable-faults",
                            "--set", "network.polling=off")
    for _ in range(learner_count):
        cluster.run_with_directory("add-replica")
    cluster.wait_until_ready()
    return cluster


def drop_tables(cluster, names):
    tables = re.split(r"(?m)^(?=\[)", cluster.config_path.read_text())
    cluster.config_path.write_text("".join(
        table for table in tables if not any(f'name = "{name}"' in table for name in names)))


@pytest.mark.release_only
def test_voters_grow_shrink_and_move_to_new_machines(start_cluster, tmp_path):
    cluster = start_with_learners(start_cluster, 4)
    log_id = cluster.get_node_status("proxy-0")["log_id"]
    with RetryingTraffic(cluster) as traffic:
        for voters in range(5), range(7), (0, 1, 2), (6, 4, 5):
            set_voters(cluster, *voters)
            traffic.wait_for_replies()
            wait_until(lambda: {name for name, status in cluster.get_status().items()
                                if status.get("role") in ("leader", "follower")}
                       == set(list_names(*voters)))
        for name in list_names(0, 1, 2):
            cluster.run_with_config("member", "remove", name)
            wait_until(lambda: not is_process_running(cluster.get_pid(name)))
            assert "belongs to no member" in cluster.read_log(name)
        drop_tables(cluster, list_names(0, 1, 2))
        cluster.run_with_config("reload")

        # Neither the file nor a data directory tells these two the members' slots.
        cluster.kill_nodes("proxy-0", "replica-4")
        shutil.rmtree(cluster.get_data_directory("replica-4"))
        cluster.start()
        cluster.wait_until_ready()
        cluster.run_with_config("transfer-leader", "replica-4")
        assert "led by replica-4" in cluster.read_log("replica-5")
        cluster.kill_nodes("replica-4")
        traffic.wait_for_replies()
    cluster.kill_nodes(*list_names(3, 5, 6))
    cluster.start()
    traffic.check_replies()
    client = cluster.connect_client()
    assert client.execute_command("LOG.READ", 1, 1)[0][0] == 1
    assert cluster.get_node_status("proxy-0")["log_id"] == log_id
    cluster.run_with_config("config", "check")
    cluster.run_with_config("backup", "--to", tmp_path / "backup")


def test_refused_changes_name_their_cause_and_change_nothing(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    for name, cause in (("proxy-1", "proxy-1 cannot reach replica-3"),
                        ("replica-1", "replica-3 cannot reach replica-1")):
        cluster.inject_fault("partition", name, "replica-3")
        assert cause in set_voters(cluster, 0, 1, 3, check=False).stderr
        cluster.inject_fault("heal")
    cluster.kill_nodes("replica-3")
    for arguments, cause in [
            (("set-voters", "replica-0,replica-1"), "expected 3, 5 or 7 voters, got 2"),
            (("set-voters", "replica-0,replica-1,other"), '"other" is not a member'),
            (("set-voters", "replica-0,replica-1,replica-1"), "listed twice"),
            (("set-voters", "replica-0,replica-1,replica-3"), "cannot reach replica-3"),
            (("remove", "replica-0"), "replica-0 is a voter"),
            (("remove", "other"), '"other" is not a member'),
            (("add", "other"), "has no replica named 'other'")]:
        result = cluster.run_with_config("member", *arguments, check=False)
        assert result.returncode == 1 and cause in result.stderr
    assert "generation: 1\n" in cluster.run_with_config("member", "add", "replica-3").stdout
    assert "generation: 1\n" in set_voters(cluster, 2, 1, 0).stdout

    set_voters(cluster, 0, 1, 3, options=["--allow-absent"])
    cluster.start_node("replica-3")
    cluster.wait_until_ready()
    drop_tables(cluster, ["replica-3"])
    assert cluster.get_node_status("replica-3")["role"] != "learner"


@pytest.mark.release_only
def test_standby_region_takes_over_and_fences_the_lost_one(start_cluster):
    cluster = start_with_learners(start_cluster, 3)
    standby = ",".join(list_names(3, 4, 5))
    accept_loss = ("accept-loss", "--voters", standby)
    cluster.connect_client().execute_command("LEDGER.CREDIT", "kept", ACCOUNT, 1)
    assert "can switch without a loss" in cluster.run_with_config(*accept_loss, check=False).stderr
    for name in list_names(3, 4, 5):
        wait_until(lambda: cluster.get_node_status(name)["commit_position"] == 1)
    cluster.inject_fault("partition", ",".join(list_names(0, 1, 2)), standby)
    cluster.connect_client().execute_command("LEDGER.CREDIT", "lost", ACCOUNT, 10)
    cluster.kill_nodes(*list_names(0, 1, 2))

    result = cluster.run_with_config(*accept_loss, check=False)
    assert "has executed position 1" in result.stdout and "nothing was changed" in result.stderr
    assert cluster.get_node_status("replica-3")["role"] == "learner"
    output = cluster.run_with_config(*accept_loss, "--confirm-data-loss").stdout
    log_id = re.search(r"new log_id is (\w+)", output)[1]
    wait_until(lambda: cluster.get_node_status("proxy-0")["log_id"] == log_id)
    assert cluster.connect_client().execute_command("LEDGER.CREDIT", "new", ACCOUNT, 100) == \
        [2, b"ok", 101, 0]

    for name in list_names(0, 1, 2):
        cluster.start_node(name)
    cluster.inject_fault("heal")
    wait_until(lambda: all(status.get("ready") and status["log_id"] == log_id
                           for status in cluster.get_status().values()))
    set_voters(cluster, 0, 1, 2)
    entries = cluster.connect_client().execute_command("LOG.READ", 1, 10)
    assert [command[1] for _, command, _ in entries] == [b"kept", b"new"]


def test_learner_serves_the_feed_and_a_backup(start_cluster, tmp_path):
    cluster = start_cluster("--replicas", 3, "--proxies", 3, "--set", "network.polling=off")
    cluster.run_with_directory("add-replica")
    set_voters(cluster, 0, 1, 3)  # This leaves the zone of proxy-2 with only a learner.
    cluster.wait_until_ready()
    client = cluster.connect_client(2)
    for position in range(1, 21):
        client.execute_command("LEDGER.CREDIT", f"id-{position}", ACCOUNT, 1)
        assert client.execute_command("LOG.READ", position, 1)[0][0] == position
    assert cluster.get_metric("proxy-2", "proxy_learner_pages_total") > 0
    output = cluster.run_with_config("backup", "--to", tmp_path / "backup", "--source", "replica-2")
    assert "through position 20," in output.stdout

    cluster.kill_nodes("replica-2")
    client.execute_command("LEDGER.CREDIT", "id-21", ACCOUNT, 1)
    assert len(client.execute_command("LOG.READ", 1, 30)) == 21


def test_accept_loss_keeps_the_writes_that_only_a_learner_holds(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    result = cluster.run_with_config("transfer-leader", "replica-3", check=False)
    assert "replica-3 is not a voter" in result.stderr
    cluster.kill_nodes("replica-2")
    cluster.connect_client().execute_command("LEDGER.CREDIT", "kept", ACCOUNT, 7)
    wait_until(lambda: cluster.get_node_status("replica-3")["commit_position"] == 1)
    cluster.kill_nodes(*list_names(0, 1))
    for name in list_names(0, 1):
        shutil.rmtree(cluster.get_data_directory(name))
    for name in list_names(0, 1, 2):
        cluster.start_node(name)
    wait_until(lambda: all(cluster.get_node_status(name).get("generation") == 1
                           for name in list_names(0, 1, 2)))

    accept_loss = ("accept-loss", "--confirm-data-loss")
    for options in (), ("--voters", ",".join(list_names(2, 1, 0))):
        result = cluster.run_with_config(*accept_loss, *options, check=False)
        assert result.returncode == 1 and "replica-3 has committed index" in result.stderr
    voters = ("--voters", ",".join(list_names(1, 2, 3)))
    cluster.run_with_config("accept-loss", *voters, check=False)
    cluster.kill_nodes("replica-3")
    result = cluster.run_with_config(*accept_loss, *voters, check=False)
    assert result.returncode == 1 and "keeps the log of replica-3" in result.stderr
    cluster.start_node("replica-3")
    wait_until(lambda: cluster.get_node_status("replica-3")["commit_position"] == 1)
    output = cluster.run_with_config(*accept_loss, *voters).stdout
    log_id = re.search(r"new log_id is (\w+)", output)[1]
    wait_until(lambda: cluster.get_node_status("proxy-0")["log_id"] == log_id)
    assert cluster.connect_client().execute_command("LEDGER.BALANCE", ACCOUNT)[2] == 7


@needs_nftables
@pytest.mark.release_only
def test_voters_that_exchange_no_datagrams_are_refused(tmp_path):
    def check_cluster(cluster):
        cluster.start("--replicas", 3, "--proxies", 1, "--set", "network.polling=off")
        for _ in range(2):
            cluster.run_with_directory("add-replica")
        first_port, second_port = (replica["address"].rpartition(":")[2]
                                   for replica in cluster.read_config()["replicas"][3:])
        set_firewall_rules(f"udp sport {first_port} udp dport {second_port} drop")
        assert "not over UDP" in set_voters(cluster, 0, 3, 4, check=False).stderr
        set_firewall_rules()
        set_voters(cluster, 0, 3, 4)

    run_with_private_cluster(tmp_path, check_cluster)
