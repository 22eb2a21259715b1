"""Open bugs of upgrades, reloads and networks. journal/bugs/ describes each."""

import secrets
import shutil

import pytest

from harness import Cluster, run_command, wait_until
from resp_client import RespClient
from test_client_security import format_user, hash_password
from test_network_dependencies import BASE_PORT, run_in_namespaces
from test_release_data import old_cluster  # noqa: F401

pytestmark = pytest.mark.release_only
needs_nftables = pytest.mark.skipif(not shutil.which("nft"), reason="needs nftables")


class KnownIssue(Exception):
    """Raised only by a test's last check, so that a failure of its setup is not expected."""


def set_firewall_rules(*rules):
    """Replaces the input rules of the test's network namespace."""
    run_command("nft", "flush ruleset; table inet test { chain input { "
                "type filter hook input priority 0; " + "".join(f"{rule}; " for rule in rules) +
                "}; }")


def run_with_private_cluster(directory, function):
    """Calls `function` with a Cluster that has not been started, in new namespaces."""
    def call_and_stop():
        cluster = Cluster(directory, BASE_PORT)
        try:
            function(cluster)
        finally:
            set_firewall_rules()
            cluster.run_with_directory("stop", check=False)

    run_in_namespaces(call_and_stop)


@pytest.mark.xfail(raises=KnownIssue, reason="only file times expose a copied directory of 0.1.0")
def test_directory_of_0_1_0_copied_without_file_times_is_detected(old_cluster):  # noqa: F811
    directory = old_cluster.get_data_directory("replica-0")
    original = directory.rename(directory.with_name("original"))
    run_command("cp", "-r", original, directory)
    old_cluster.start()
    if "directory_copied" not in old_cluster.read_log("replica-0"):
        raise KnownIssue("the log has no directory_copied event")


@pytest.mark.xfail(raises=KnownIssue, reason="0.1.0 stored no key fingerprint before a checkpoint")
def test_original_key_is_accepted_after_a_checkpoint_under_a_wrong_key(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1,
                            "--set", "storage.checkpoint_interval_bytes=65536")
    cluster.connect_client().execute_command("LOG.APPEND", "first", "payload")
    cluster.stop()
    # A directory of 0.1.0 has no such file.
    directory = cluster.get_data_directory("replica-0")
    (directory / "settings").unlink()
    key_path = cluster.directory / "secrets/request-id.key"
    original_key = key_path.read_text()
    key_path.write_text(secrets.token_hex(16))
    cluster.start()
    for number in range(4):
        cluster.connect_client().execute_command("LOG.APPEND", number, bytes(60_000))
    wait_until((directory / "checkpoint/manifest").exists)
    cluster.stop()

    key_path.write_text(original_key)
    if cluster.start(check=False).returncode != 0:
        wait_until(lambda: "request ID key" in cluster.read_log("replica-0"))
        raise KnownIssue("the replica refuses the original request ID key")


def start_and_remove_user(cluster):
    """Returns a connection of a user whom only the file has lost, and the proxy's node port."""
    cluster.start("--replicas", 1, "--proxies", 1)
    password_hash = hash_password("secret")
    config_text = cluster.config_path.read_text() + format_user("kept", password_hash, "admin")
    cluster.config_path.write_text(config_text + format_user("removed", password_hash, "write"))
    cluster.run_with_config("reload")
    client = RespClient(cluster.get_client_port())
    assert client.call_command("AUTH", "removed", "secret") == "OK"
    cluster.config_path.write_text(config_text)
    return client, cluster.read_config()["proxies"][0]["address"].rpartition(":")[2]


@needs_nftables
@pytest.mark.xfail(raises=KnownIssue, reason="nothing repeats a reload that a proxy has missed")
def test_proxy_that_missed_a_reload_refuses_a_removed_user(tmp_path):
    def check_cluster(cluster):
        client, port = start_and_remove_user(cluster)
        with client:
            set_firewall_rules(f"tcp dport {port} reject")
            result = cluster.run_with_config("reload", "replica-0", "proxy-0", check=False)
            assert result.returncode == 1 and "proxy-0" in result.stderr
            set_firewall_rules()
            cluster.wait_until_ready()
            if client.call_command("LOG.APPEND", "id", "payload") == [1, b"ok"]:
                raise KnownIssue("the removed user has written position 1")

    run_with_private_cluster(tmp_path / "cluster", check_cluster)


@needs_nftables
@pytest.mark.xfail(raises=KnownIssue, reason="such a proxy cannot be told from a stopped one")
def test_reload_fails_for_a_running_proxy_that_rejects_tcp_and_reaches_no_node(tmp_path):
    def check_cluster(cluster):
        client, port = start_and_remove_user(cluster)
        with client:
            set_firewall_rules(f"tcp dport {port} reject", f"udp sport {port} drop")
            result = cluster.run_with_config("reload", check=False)
            set_firewall_rules()
            cluster.wait_until_ready()
            reply = client.call_command("LOG.APPEND", "id", "payload")
            if result.returncode == 0 and reply == [1, b"ok"]:
                raise KnownIssue("reload exited with 0, and the removed user has written")

    run_with_private_cluster(tmp_path / "cluster", check_cluster)


@needs_nftables
@pytest.mark.skipif(not shutil.which("ip"), reason="needs iproute2")
@pytest.mark.xfail(raises=KnownIssue, reason="nodes do not probe the MTU of a path")
def test_large_command_commits_over_a_link_that_silently_drops_large_packets(tmp_path):
    def check_cluster(cluster):
        # With segmentation offload, the rule would see several datagrams as one packet.
        run_command("ip", "link", "set", "lo", "gso_max_segs", 1)
        cluster.start("--replicas", 1, "--proxies", 1, "--set", "proxy.request_timeout_ms=2000")
        with RespClient(cluster.get_client_port()) as client:
            def append_payload(request_id, byte_count):
                return client.call_command("LOG.APPEND", request_id, bytes(byte_count))

            wait_until(lambda: append_payload("before", 5000) == [1, b"ok"])
            set_firewall_rules("udp length > 1200 drop")
            wait_until(lambda: append_payload("small", 10) == [2, b"ok"])
            if (reply := append_payload("large", 5000)) != [3, b"ok"]:
                raise KnownIssue(f"a command of 5000 bytes got {reply}")

    run_with_private_cluster(tmp_path / "cluster", check_cluster)
