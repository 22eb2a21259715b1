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


def wait_for_successful_reload(cluster):
    """Returns the result of the first `reload` of all nodes that exits with 0."""
    def attempt_reload():
        result = cluster.run_with_config("reload", check=False)
        return result if result.returncode == 0 else None

    return wait_until(attempt_reload)


def assert_write_is_refused(client):
    """The proxy must answer the pending write with NOAUTH, or close the connection."""
    with contextlib.suppress(ConnectionError):
        if not client.has_ended():
            assert_error(client.read_reply(), "NOAUTH")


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

            def reload_running_proxy():
                result = cluster.run_with_config("reload", *names, check=False)
                # A host that stalls for 2 s makes the proxy count as stopped.
                return result if names or "proxy-0: down" not in result.stdout else None

            result = wait_until(reload_running_proxy)
            assert result.returncode == 1 and "proxy-0" in result.stderr
            assert "proxy-0: reloaded" not in result.stdout
            # The exit status 1 promises no revocation yet: the relayed reload is asynchronous.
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
                    result = cluster.run_with_config("reload", "proxy-0", check=False)
                    assert result.returncode == 1 and "proxy-0" in result.stderr
                    path = cluster.get_data_directory("replica-0") / "settings-reloads"
                    return path.exists() and b"proxy-0" in path.read_bytes()

                wait_until(relay_named_reload)
            else:
                assert "proxy-0: down" in wait_for_successful_reload(cluster).stdout
            client.send_command("LOG.APPEND", "id", "payload")
            if restarts_replica:
                cluster.stop_node("replica-0")
                cluster.start_node("replica-0")
            set_firewall_rules()
            cluster.wait_until_ready()
            assert_write_is_refused(client)
        assert_log_is_empty(cluster)

    run_with_private_cluster(tmp_path / "cluster", check_cluster)


@pytest.mark.parametrize("write_time", ["during_cut", "after_cut", "when_ready"])
def test_removed_user_commits_nothing_after_a_successful_reload_in_a_one_way_cut(tmp_path,
                                                                                 write_time):
    def check_cluster(cluster):
        client, port = start_and_remove_user(cluster)
        with client:
            set_firewall_rules(f"tcp dport {port} reject", f"udp sport {port} drop")
            assert "proxy-0: down" in wait_for_successful_reload(cluster).stdout
            if write_time != "during_cut":
                set_firewall_rules()
            if write_time == "when_ready":
                cluster.wait_until_ready()
            client.send_command("LOG.APPEND", "id", "payload")
            set_firewall_rules()
            assert_write_is_refused(client)
        cluster.wait_until_ready()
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
            wait_for_successful_reload(cluster)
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
    wait_for_successful_reload(cluster)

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
    wait_for_successful_reload(cluster)
    assert path.is_file()
