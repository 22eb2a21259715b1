"""Nodes and commands whose files differ from the cluster's, and proxies that a file lacks."""

import re
import secrets
import shutil
import signal
import socket
import struct

import pytest
import redis

from block_file import encode_metadata_file, read_metadata
from harness import run_cidrel, wait_until
from test_known_deployment_issues import KnownIssue

SMALL_CLUSTER = ("--replicas", 3, "--proxies", 1)


def keep_first_replicas(config_text, replica_count):
    return re.sub(rf'\[\[replicas\]\]\nname = "replica-[{replica_count}-9]"\n(\w.*\n)*', "",
                  config_text)


def start_unlisted_proxy(cluster, host, config_text=None):
    """Starts `proxy-new` in the Cluster `host`, with its own copies of the files of `cluster`."""
    shutil.copytree(cluster.directory / "secrets", host.directory / "secrets")
    host.config_path.write_text((config_text or cluster.config_path.read_text()) + f"""
        [[proxies]]
        name = "proxy-new"
        zone = "d"
        address = "127.0.0.1:{host.base_port + 300}"
        client_address = "127.0.0.1:{host.base_port}"
        """)
    host.start_node("proxy-new")


def wait_for_reason(cluster, name, text):
    """Returns the node's status once its reason contains `text`."""
    def fetch_matching_status():
        status = cluster.get_status().get(name, {})
        return status if text in status.get("reason", "") else None

    return wait_until(fetch_matching_status)


@pytest.fixture
def cluster_and_host(start_cluster, tmp_path):
    """A small cluster, and a second directory whose nodes use free ports of the first."""
    cluster = start_cluster(*SMALL_CLUSTER)
    host = type(cluster)(tmp_path, cluster.base_port + 100)
    yield cluster, host
    if host.config_path.exists():
        host.stop()


def test_proxy_that_lists_too_few_replicas_is_refused(cluster_and_host):
    cluster, host = cluster_and_host
    start_unlisted_proxy(cluster, host, keep_first_replicas(cluster.config_path.read_text(), 1)
                         + "\n[proxy]\nrequest_timeout_ms = 500\n")
    with pytest.raises(redis.ResponseError):
        host.connect_client().execute_command("LOG.APPEND", "id", "payload")
    assert cluster.connect_client().execute_command("LOG.TAIL") == 0

    mismatch = "has replicas replica-0,replica-1,replica-2, but proxy-new has replica-0"
    assert not wait_for_reason(cluster, "proxy-new", mismatch)["ready"]
    assert mismatch in cluster.run_with_config("status").stdout
    wait_until(lambda: mismatch in host.read_log("proxy-new"))
    wait_until(lambda: "proxy-new at" in cluster.read_log("replica-0"))
    cluster.wait_until_ready(*cluster.list_node_names())


def test_commands_with_wrong_files_are_refused(cluster_and_host):
    cluster, host = cluster_and_host
    shutil.copytree(cluster.directory / "secrets", host.directory / "secrets")
    host.config_path.write_text(keep_first_replicas(cluster.config_path.read_text(), 1))
    result = host.run_with_config("reload", check=False)
    assert result.returncode == 1 and "the caller has replicas replica-0, but" in result.stderr
    assert "but this command has replica-0" in host.run_with_config("status").stdout

    shutil.copy(cluster.config_path, host.config_path)
    (host.directory / "secrets/request-id.key").write_text(secrets.token_hex(16))
    result = host.run_with_config("backup", "--to", host.directory / "backup", check=False)
    assert result.returncode == 1 and "request id key fingerprint" in result.stderr


def test_replica_with_other_settings_stays_out_until_they_are_corrected(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    key_path = cluster.directory / "secrets/request-id.key"
    config_text, key_text = cluster.config_path.read_text(), key_path.read_text()
    cluster.stop_node("replica-2")
    shutil.rmtree(cluster.get_data_directory("replica-2"))
    cluster.config_path.write_text(config_text.replace('"disk"', '"memory"'))
    key_path.write_text(secrets.token_hex(16))
    cluster.start_node("replica-2")
    cluster.config_path.write_text(config_text)
    key_path.write_text(key_text)

    status = wait_for_reason(cluster, "replica-2", "has durability disk, but replica-2 has memory")
    assert not status["ready"] and "request id key fingerprint" in status["reason"]
    cluster.stop_node("replica-2")
    cluster.start_node("replica-2")
    cluster.wait_until_ready()


def test_founding_settings_win_over_every_file(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.stop()
    config_text = cluster.config_path.read_text()
    cluster.config_path.write_text(re.sub(
        'name = "replica-([12])"', lambda match: f'name = "replica-{3 - int(match[1])}"',
        config_text))
    result = cluster.run_with_directory("start-node", "replica-0", check=False)
    assert result.returncode == 1 and "replicas replica-0,replica-2,replica-1" in result.stderr

    cluster.config_path.write_text(config_text)
    (cluster.directory / "secrets/request-id.key").write_text(secrets.token_hex(16))
    result = cluster.run_with_directory("start-node", "replica-0", check=False)
    assert result.returncode == 1 and "request id key fingerprint" in result.stderr


@pytest.mark.release_only
def test_wrong_key_is_not_recorded_beside_entries_without_a_checkpoint(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    reply = cluster.connect_client().execute_command("LOG.APPEND", "id", "payload")
    cluster.stop()
    (cluster.get_data_directory("replica-0") / "settings").unlink()
    key_path = cluster.directory / "secrets/request-id.key"
    for key in (secrets.token_hex(16), key_path.read_text()):
        key_path.write_text(key)
        cluster.start()
        assert cluster.connect_client().execute_command("REQUEST.GET", "id") == reply
        cluster.stop()


def test_reload_removes_a_user_from_an_unlisted_proxy(cluster_and_host):
    cluster, host = cluster_and_host
    password_hash = run_cidrel("hash-password", input="secret\n").stdout.strip()
    kept_user, removed_user = (
        f'\n[[users]]\nname = "{name}"\npassword_hash = "{password_hash}"\nrole = "write"\n'
        for name in ("kept", "removed"))
    config_text = cluster.config_path.read_text() + kept_user
    cluster.config_path.write_text(config_text)
    start_unlisted_proxy(cluster, host, config_text + removed_user)
    client = host.connect_client(username="removed", password="secret")
    assert client.execute_command("LOG.APPEND", "first", "payload") == [1, b"ok"]

    result = cluster.run_with_config("reload", check=False)
    assert result.returncode == 1 and 'proxy-new: in its own files, user "removed"' in result.stderr
    host.config_path.write_text(host.config_path.read_text().replace(removed_user, ""))
    assert "proxy-new: reloaded" in cluster.run_with_config("reload").stdout
    with pytest.raises(redis.AuthenticationError):
        client.execute_command("LOG.APPEND", "second", "payload")


def test_key_rotation_waits_for_an_unlisted_proxy(cluster_and_host):
    cluster, host = cluster_and_host
    start_unlisted_proxy(cluster, host)
    host.wait_until_ready()
    new_key = cluster.run_with_config("key", "add").stdout.strip()
    cluster.run_with_config("reload", *cluster.list_node_names())
    result = cluster.run_with_config("key", "activate", new_key, check=False)
    assert result.returncode == 1 and "proxy-new at" in result.stderr
    assert "proxy-new" in cluster.run_with_config("key", "list").stdout
    assert "the key ring is" in cluster.run_with_config("reload", check=False).stderr

    host.signal_node("proxy-new", signal.SIGSTOP)
    result = cluster.run_with_config("key", "activate", new_key, check=False)
    host.signal_node("proxy-new", signal.SIGCONT)
    assert "cannot check the keys of proxy-new" in result.stderr

    shutil.copy(cluster.directory / "secrets/proxy.keys", host.directory / "secrets")
    cluster.run_with_config("reload", "proxy-new")
    cluster.run_with_config("key", "activate", new_key)
    host.stop()
    assert "proxy-new" not in cluster.get_status()


def test_paused_unlisted_proxy_stays_known_across_a_restart_of_all_replicas(cluster_and_host):
    cluster, host = cluster_and_host
    start_unlisted_proxy(cluster, host)
    registry_path = cluster.get_data_directory("replica-0") / "settings-proxies"
    wait_until(lambda: registry_path.exists() and b"proxy-new" in registry_path.read_bytes())
    host.signal_node("proxy-new", signal.SIGSTOP)
    cluster.stop()
    cluster.start()
    assert not cluster.get_status()["proxy-new"]["reachable"]
    new_key = cluster.run_with_config("key", "add").stdout.strip()
    cluster.run_with_config("reload", *cluster.list_node_names())
    result = cluster.run_with_config("key", "activate", new_key, check=False)
    assert "cannot check the keys of proxy-new" in result.stderr


@pytest.mark.release_only
def test_paused_unlisted_proxy_has_the_name_that_only_one_replica_recorded(cluster_and_host):
    cluster, host = cluster_and_host
    start_unlisted_proxy(cluster, host)
    paths = [cluster.get_data_directory(name) / "settings-proxies"
             for name in cluster.list_node_names("replicas")]
    wait_until(lambda: all(path.exists() and b"proxy-new" in path.read_bytes() for path in paths))
    host.signal_node("proxy-new", signal.SIGSTOP)
    cluster.stop()
    # A replica stores an empty name and zone between a proxy's first message and its announcement.
    for path in paths[:-1]:
        metadata = read_metadata(path).replace(b"\x09proxy-new\x01d", b"\x00\x00")
        assert b"proxy-new" not in metadata
        path.write_bytes(encode_metadata_file(b"proxies", metadata))
    cluster.start()
    cluster.wait_until_ready(*cluster.list_node_names())
    # The replicas answer in any order.
    for _ in range(3):
        status = cluster.get_status()["proxy-new"]
        assert not status["reachable"] and status["zone"] == "d"


def test_proxy_that_exits_while_a_replica_is_down_is_not_listed_again(cluster_and_host):
    cluster, host = cluster_and_host
    start_unlisted_proxy(cluster, host)

    def is_recorded(name):
        path = cluster.get_data_directory(name) / "settings-proxies"
        return path.exists() and b"proxy-new" in path.read_bytes()

    wait_until(lambda: all(map(is_recorded, cluster.list_node_names("replicas"))))
    cluster.stop_node("replica-2")
    host.stop()
    wait_until(lambda: not is_recorded("replica-0") and not is_recorded("replica-1"))
    cluster.stop()
    cluster.start()
    assert is_recorded("replica-2")
    # Like the address of a deleted host, this one neither answers nor refuses.
    with socket.create_server(("127.0.0.1", host.base_port + 300)):
        assert "proxy-new" not in cluster.get_status()
        cluster.run_with_config("reload")

    # The exit does not hide the next process at that address.
    host.start_node("proxy-new")
    wait_until(lambda: is_recorded("replica-0"))
    host.signal_node("proxy-new", signal.SIGSTOP)
    assert not cluster.get_status()["proxy-new"]["reachable"]


@pytest.mark.release_only
def test_config_check_compares_the_file_with_the_data_directories(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wait_until((cluster.get_data_directory("replica-0") / "settings").exists)
    config_text = cluster.config_path.read_text()
    added_replicas = "".join(f"""
        [[replicas]]
        name = "replica-{index}"
        zone = "d"
        address = "127.0.0.1:{cluster.base_port + 950 + index}"
        data_dir = "data/replica-{index}"
        """ for index in (3, 4))
    for text, expected_error in [
            (keep_first_replicas(config_text, 1), "belongs to replica 0 of 3"),
            (config_text + added_replicas, ""),
            (config_text.replace('"replica-2"', '"renamed"'), "founded with other settings"),
            (config_text, "")]:
        cluster.config_path.write_text(text)
        for options in (), ("--name", "replica-0"):
            result = cluster.run_with_config("config", "check", *options, check=False)
            assert result.returncode == bool(expected_error) and expected_error in result.stderr


def test_reload_names_unapplied_settings_and_fails_without_nodes(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    assert "not applied" not in cluster.run_with_config("reload").stdout
    with cluster.config_path.open("a") as file:
        file.write("\n[log]\nretention_bytes = 1000000000\n")
    change = "log.retention_bytes is 0, not 1000000000"
    assert f"replica-0: not applied until its restart: {change}" in \
        cluster.run_with_config("reload").stdout
    wait_until(lambda: change in cluster.read_log("replica-0"))

    cluster.stop_node("replica-0")
    result = cluster.run_with_config("reload", check=False)
    assert result.returncode == 1 and "no replica was reached" in result.stderr
    cluster.stop()
    result = cluster.run_with_config("reload", check=False)
    assert result.returncode == 1 and "no node was reached" in result.stderr


def test_senders_of_release_0_1_0_are_named(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    key_id = int(cluster.get_node_status("replica-0")["key_fingerprints"][0], 16)
    host, port = cluster.read_config()["replicas"][0]["address"].split(":")
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.connect((host, int(port)))
        for node_id, subject in ((2**31, "the proxy"), (2, "replica 2")):
            text = f"{subject} at {host}:{sender.getsockname()[1]} runs release 0.1.0"

            def is_sender_named():
                sender.send(struct.pack("<B3xII60x", 1, key_id, node_id))  # Datagram version 1.
                return f"mismatch: {text}" in cluster.run_with_config("status").stdout

            wait_until(is_sender_named)
            wait_until(lambda: text in cluster.read_log("replica-0"))
    cluster.wait_until_ready()


def replace_key_before_first_checkpoint(start_cluster):
    """Returns the stopped cluster, its original key, and the reply to each earlier command.

    No file of 0.1.0 depends on the key until then, and the checkpoint makes it permanent.
    """
    cluster = start_cluster("--replicas", 1, "--proxies", 1,
                            "--set", "storage.checkpoint_interval_bytes=65536")
    commands = [("LEDGER.CREDIT", "credit", "alice", 100), ("LEDGER.HOLD", "hold", "alice", 30)]
    replies = {command: cluster.connect_client().execute_command(*command) for command in commands}
    cluster.stop()
    # A directory of 0.1.0 has no such file.
    directory = cluster.get_data_directory("replica-0")
    (directory / "settings").unlink()
    key_path = cluster.directory / "secrets/request-id.key"
    original_key = key_path.read_text()
    key_path.write_text("5a" * 16)
    cluster.start()
    for number in range(4):
        cluster.connect_client().execute_command("LOG.APPEND", number, bytes(60_000))
    wait_until((directory / "checkpoint/manifest").exists)
    cluster.stop()
    return cluster, original_key, replies


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="the checkpoint has the other key")
def test_original_key_is_accepted_after_a_checkpoint_with_another(start_cluster):
    cluster, original_key, _ = replace_key_before_first_checkpoint(start_cluster)
    (cluster.directory / "secrets/request-id.key").write_text(original_key)
    cluster.start(check=False)
    if "use the key file that it was written with" in cluster.read_log("replica-0"):
        raise KnownIssue("the original key is refused")


def test_key_that_is_replaced_before_the_first_checkpoint_changes_no_reply(start_cluster):
    cluster, original_key, replies = replace_key_before_first_checkpoint(start_cluster)
    key_path = cluster.directory / "secrets/request-id.key"
    new_key = key_path.read_text()
    key_path.write_text(original_key)
    result = cluster.run_with_config("replica", "--name", "replica-0", check=False, timeout=60)
    assert result.returncode == 1 and "use the key file that it was written with" in result.stderr
    key_path.write_text(new_key)
    cluster.start()
    send_command = cluster.connect_client().execute_command
    assert {command: send_command(*command) for command in replies} == replies
    assert send_command("LEDGER.CAPTURE", "capture", "hold", 30) == [7, b"ok", 70, 0]
