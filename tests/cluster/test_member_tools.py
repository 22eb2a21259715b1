"""Tools and repairs count the voters of the stored membership, and not the file's tables."""

import contextlib
import socket
import subprocess

import pytest

from harness import BINARY, run_cidrel, wait_until
from resp_client import RespClient
from test_member_discovery import omit_tables, remove_members, start_nodes
from test_membership import drop_tables, list_names, set_voters, start_with_learners
from test_salvage import check_credits, damage_logged_credit, list_credits


def change_address(cluster, name, port_offset):
    """Returns the previous address."""
    address, = (table["address"] for table in cluster.read_config()["replicas"]
                if table["name"] == name)
    cluster.config_path.write_text(cluster.config_path.read_text().replace(
        f'"{address}"', f'"127.0.0.1:{cluster.base_port + port_offset}"'))
    return address


@pytest.mark.release_only
def test_damaged_logs_are_salvaged_after_a_change_of_voters(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    set_voters(cluster, 1, 2, 3)
    remove_members(cluster, ["replica-0"])
    drop_tables(cluster, ["replica-0"])
    cluster.stop_node("replica-1")
    credits = list_credits(100)
    with RespClient(cluster.get_client_port()) as client:
        replies = [client.call_command(*words) for words in credits]
    for name in list_names(2, 3):
        wait_until(lambda: cluster.get_node_status(name)["commit_position"] == 100)
    cluster.stop()
    damage_logged_credit(cluster, "replica-2", credits[20])
    damage_logged_credit(cluster, "replica-3", credits[60])
    start_nodes(cluster, cluster.list_node_names())
    wait_until(lambda: all("log_salvaged" in cluster.read_log(name) for name in list_names(2, 3)))
    cluster.run_with_config("accept-loss", "--confirm-data-loss")
    cluster.wait_until_ready()
    check_credits(cluster, replies)


@pytest.mark.release_only
def test_set_voters_fails_if_another_change_replaces_a_voter_that_it_awaits(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    cluster.inject_fault("partition", "replica-2", ",".join(list_names(0, 1, 3)))
    wait_until(lambda: not cluster.get_node_status("replica-2")["ready"])
    cluster.wait_until_ready(*list_names(0, 1, 3))
    with subprocess.Popen([BINARY, "member", "set-voters", ",".join(list_names(0, 1, 2)),
                           "--config", cluster.config_path],
                          stderr=subprocess.PIPE, text=True) as command:
        assert command.stderr.readline().startswith("waiting for")
        set_voters(cluster, 0, 1, 3)
        cluster.inject_fault("heal")
        errors = command.communicate(timeout=120)[1]
    assert command.returncode == 1 and "another change has committed" in errors


def test_reload_needs_a_majority_of_the_voters(start_cluster):
    cluster = start_with_learners(start_cluster, 3)
    cluster.stop_node("proxy-1")
    # A shutdown record could make replica-1 wait for replica-2.
    cluster.kill_nodes(*list_names(1, 2))
    assert "no majority" in cluster.run_with_config("reload", check=False).stderr
    for name in list_names(3, 4, 5):
        cluster.stop_node(name)
    cluster.start_node("replica-1")
    cluster.wait_until_ready(*list_names(0, 1))
    cluster.run_with_config("reload")


def test_doctor_needs_a_majority_of_the_voters(start_cluster, tmp_path):
    cluster = start_with_learners(start_cluster, 3)
    with contextlib.ExitStack() as sockets:
        for index in 3, 4, 5:
            change_address(cluster, f"replica-{index}", 950 + index)
            # A listener with a full backlog answers no handshake, like an unreachable host.
            address = ("127.0.0.1", cluster.base_port + 950 + index)
            sockets.enter_context(socket.create_server(address, backlog=0))
            sockets.enter_context(socket.create_connection(address))
        cluster.run_with_config("doctor", "--dir", tmp_path)


def test_reload_expects_no_users_of_an_unlisted_member(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    password_hash = run_cidrel("hash-password", input="secret\n").stdout.strip()
    with cluster.config_path.open("a") as file:
        file.write(f'\n[[users]]\nname = "user"\npassword_hash = "{password_hash}"\n'
                   'role = "write"\n')
    operator_path = cluster.directory / "operator.toml"
    with omit_tables(cluster, ["replica-3"]):
        operator_path.write_text(cluster.config_path.read_text())
    assert "replica-3: reloaded" in run_cidrel("reload", "--config", operator_path).stdout


def test_reload_fails_while_a_node_has_the_old_address_of_an_unlisted_member(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    cluster.stop_node("replica-3")
    old_address = change_address(cluster, "replica-3", 950)
    operator_path = cluster.directory / "operator.toml"
    operator_path.write_text(cluster.config_path.read_text())
    with omit_tables(cluster, ["replica-3"]):
        result = run_cidrel("reload", "--config", operator_path, check=False)
    assert result.returncode == 1 and f'replica-3.address is "{old_address}"' in result.stderr
    cluster.run_with_config("reload")


def test_voter_that_cannot_store_the_membership_is_not_normal(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    follower = next(name for name in cluster.list_followers() if name != "replica-3")
    path = cluster.get_data_directory(follower) / "membership"
    path.unlink()
    path.mkdir()  # No file can replace it.
    arguments = [BINARY, "member", "remove", "replica-3", "--config", cluster.config_path]
    with subprocess.Popen(arguments) as command:
        wait_until(lambda: cluster.get_node_status(follower)["generation"] == 2)
        is_normal = cluster.get_metric(follower, "replica_is_normal")
        path.rmdir()
    assert is_normal == 0 and command.returncode == 0


def test_repeated_add_corrects_the_address(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    cluster.stop_node("replica-3")
    change_address(cluster, "replica-3", 950)
    cluster.run_with_config("member", "add", "replica-3")
    cluster.start_node("replica-3")
    with omit_tables(cluster, ["replica-3"]):
        cluster.run_with_config("reload", *list_names(0, 1, 2))
        cluster.wait_until_ready("replica-3")


def test_new_member_takes_the_address_that_another_has_left(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    cluster.stop_node("replica-3")
    freed_address = change_address(cluster, "replica-3", 950)
    with cluster.config_path.open("a") as file:
        file.write(f'\n[[replicas]]\nname = "new"\nzone = "d"\naddress = "{freed_address}"\n'
                   'data_dir = "data/new"\n')
    assert "learners: replica-3,new" in cluster.run_with_config("member", "add", "new").stdout


def test_outdated_file_does_not_redirect_a_member(start_cluster):
    cluster = start_with_learners(start_cluster, 2)
    change_address(cluster, "replica-3", 950)
    remove_members(cluster, ["replica-4"])
    drop_tables(cluster, list_names(3, 4))
    assert cluster.get_status()["replica-3"]["reachable"]


def test_file_with_only_learners_finds_the_proxies(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    with omit_tables(cluster, [*list_names(0, 1, 2), "proxy-1"]):
        assert "proxy-1" in cluster.get_status()
