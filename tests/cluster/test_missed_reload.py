"""The replicas pass a `reload` to a proxy that its call did not reach."""

import contextlib

import pytest

from harness import wait_until
from resp_client import RespClient, assert_error
from test_client_security import format_user, hash_password
from test_known_deployment_issues import (needs_nftables, run_with_private_cluster,
                                          set_firewall_rules)

pytestmark = [pytest.mark.release_only, needs_nftables]


def start_and_remove_user(cluster, replica_count=1):
    """Returns a connection of a user whom only the file has lost, and the proxy's node port."""
    cluster.start("--replicas", replica_count, "--proxies", 1,
                  "--set", "proxy.request_timeout_ms=120000")
    password_hash = hash_password("secret")
    config_text = cluster.config_path.read_text() + format_user("kept", password_hash, "admin")
    cluster.config_path.write_text(config_text + format_user("removed", password_hash, "write"))
    cluster.run_with_config("reload")
    client = RespClient(cluster.get_client_port())
    assert client.call_command("AUTH", "removed", "secret") == "OK"
    cluster.config_path.write_text(config_text)
    return client, cluster.read_config()["proxies"][0]["address"].rpartition(":")[2]


def assert_log_is_empty(cluster):
    with RespClient(cluster.get_client_port()) as client:
        assert client.call_command("AUTH", "kept", "secret") == "OK"
        assert client.call_command("LOG.TAIL") == 0


@pytest.mark.parametrize("names", [("replica-0", "proxy-0"), ("proxy-0",), ()])
def test_proxy_that_missed_a_reload_refuses_a_removed_user(tmp_path, names):
    def check_cluster(cluster):
        client, port = start_and_remove_user(cluster)
        with client:
            set_firewall_rules(f"tcp dport {port} reject")
            result = cluster.run_with_config("reload", *names, check=False)
            assert "proxy-0: reloaded" not in result.stdout
            wait_until(lambda: client.call_command("ECHO", "x") != b"x")
            assert_error(client.call_command("LOG.APPEND", "id", "payload"), "NOAUTH")

    run_with_private_cluster(tmp_path / "cluster", check_cluster)


@pytest.mark.parametrize("restarts_replica, is_named",
                         [(False, False), (True, False), (True, True)])
def test_cut_off_proxy_commits_no_write_of_a_user_who_was_removed(tmp_path, restarts_replica,
                                                                  is_named):
    def check_cluster(cluster):
        client, port = start_and_remove_user(cluster)
        with client:
            set_firewall_rules(f"udp sport {port} drop", f"udp dport {port} drop")
            wait_until(lambda: "no leader" in cluster.get_node_status("proxy-0")["reason"])
            set_firewall_rules(f"tcp dport {port} reject", f"udp sport {port} drop",
                               f"udp dport {port} drop")
            if is_named:
                def relay_named_reload():
                    assert cluster.run_with_config("reload", "proxy-0", check=False).returncode
                    path = cluster.get_data_directory("replica-0") / "settings-reloads"
                    return path.exists() and b"proxy-0" in path.read_bytes()

                wait_until(relay_named_reload)
            else:
                wait_until(lambda: "proxy-0: down" in
                           cluster.run_with_config("reload", check=False).stdout)
            client.send_command("LOG.APPEND", "id", "payload")
            if restarts_replica:
                cluster.stop_node("replica-0")
                cluster.start_node("replica-0")
            set_firewall_rules()
            cluster.wait_until_ready()
            with contextlib.suppress(ConnectionError):
                if not client.has_ended():
                    assert_error(client.read_reply(), "NOAUTH")
        assert_log_is_empty(cluster)

    run_with_private_cluster(tmp_path / "cluster", check_cluster)


def test_replica_that_missed_the_reload_passes_it_on_too(tmp_path):
    def check_cluster(cluster):
        client, port = start_and_remove_user(cluster, replica_count=3)
        replica_port = cluster.read_config()["replicas"][0]["address"].rpartition(":")[2]
        proxy_rules = f"tcp dport {port} reject", f"udp sport {port} drop", f"udp dport {port} drop"
        with client:
            set_firewall_rules(*proxy_rules)
            cluster.stop_node("replica-0")
            wait_until(lambda: cluster.run_with_config("reload", check=False).returncode == 0)
            cluster.start_node("replica-0")
            set_firewall_rules(f"udp sport {replica_port} accept",
                               f"udp dport {replica_port} accept", *proxy_rules)
            wait_until(lambda: client.call_command("ECHO", "x") != b"x")
            assert_error(client.call_command("LOG.APPEND", "id", "payload"), "NOAUTH")

    run_with_private_cluster(tmp_path / "cluster", check_cluster)


def test_replica_with_an_older_reload_causes_no_further_one(start_cluster):
    cluster = start_cluster("--replicas", 3, "--proxies", 1)
    cluster.run_with_config("reload")
    cluster.stop_node("replica-2")
    cluster.stop_node("proxy-0")
    wait_until(lambda: cluster.run_with_config("reload", check=False).returncode == 0)

    def count_reloads():
        return cluster.read_log("proxy-0").count("configuration_reloaded")

    initial_count = count_reloads()
    cluster.start_node("proxy-0")
    wait_until(lambda: count_reloads() > initial_count)
    # The proxy can then commit only after it has heard from replica-2.
    cluster.start_node("replica-2")
    cluster.wait_until_ready()
    cluster.stop_node("replica-1")
    with RespClient(cluster.get_client_port()) as client:
        wait_until(lambda: client.call_command("LOG.APPEND", "id", "payload") == [1, b"ok"])
    cluster.stop_node("proxy-0")
    assert count_reloads() == initial_count + 1


def test_reload_fails_if_no_majority_can_store_it_for_a_proxy_that_is_down(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    cluster.stop_node("proxy-0")
    path = cluster.get_data_directory("replica-0") / "settings-reloads"
    path.mkdir()  # The file cannot replace it.

    def reload_without_proxy():
        result = cluster.run_with_config("reload", check=False)
        return result if "proxy-0: down" in result.stdout else None

    result = wait_until(reload_without_proxy)
    assert result.returncode == 1 and "no majority of replicas" in result.stderr
    path.rmdir()
    wait_until(lambda: cluster.run_with_config("reload", check=False).returncode == 0)
    assert path.is_file()
