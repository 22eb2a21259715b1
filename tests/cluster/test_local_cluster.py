"""The contract of `cidrel cluster`, `status` and `format`."""

import json
import os
import shutil
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import BINARY, PORT_RANGE_SIZE, is_process_running, wait_until
from traffic import RetryingTraffic

SMALL = ("--replicas", 3, "--proxies", 1)


def append_entry(cluster, request_id, proxy_index=0):
    """Returns the entry's position."""
    return cluster.connect_client(proxy_index).execute_command("LOG.APPEND", request_id, "x")[0]


def list_pids(cluster):
    return [cluster.get_pid(name) for name in cluster.list_node_names()]


def test_default_cluster_has_the_documented_layout(shared_cluster):
    cluster = shared_cluster
    config = cluster.read_config()
    assert config["durability"] == "disk" and not config["enable_faults"]
    ports = [int(value.rpartition(":")[2]) for node in config["replicas"] + config["proxies"]
             for key, value in node.items() if key.endswith("address")]
    assert len(set(ports)) == len(ports)
    assert all(0 <= port - cluster.base_port < PORT_RANGE_SIZE for port in ports)
    assert {path.stat().st_mode & 0o777 for path in cluster.directory.glob("secrets/*")} == {0o600}

    position = append_entry(cluster, "layout")
    wait_until(lambda: cluster.get_status()["replica-4"].get("commit_position") == position)
    nodes = list(cluster.get_status().values())
    assert [(node["name"], node["zone"]) for node in nodes] == \
        [(f"replica-{index}", zone) for index, zone in enumerate("abcab")] + \
        [(f"proxy-{index}", zone) for index, zone in enumerate("abc")]
    assert [node["pid"] for node in nodes] == list_pids(cluster)
    assert sorted(node["role"] for node in nodes[:5]) == ["follower"] * 4 + ["leader"]
    for node in nodes[:5]:
        assert node["state"] == "normal" and node["view"] >= 0
        assert Path(node["data_dir"]) == cluster.get_data_directory(node["name"])
    for index, node in enumerate(nodes[5:]):
        assert node["client_address"] == f"127.0.0.1:{cluster.base_port + index}"


def test_start_on_a_running_cluster_changes_nothing(shared_cluster):
    before = (list_pids(shared_cluster), shared_cluster.config_path.read_text())
    shared_cluster.start("--replicas", 5)
    shared_cluster.start_node("replica-1")
    for arguments, cause in ((("--replicas", 3), "exists with --replicas 5"),
                             (("--set", "ordering=leader"), "cluster stop")):
        result = shared_cluster.start(*arguments, check=False)
        assert result.returncode == 1 and cause in result.stderr
    assert (list_pids(shared_cluster), shared_cluster.config_path.read_text()) == before


def test_status_prints_a_table_and_watches(shared_cluster):
    lines = shared_cluster.run_with_config("status").stdout.splitlines()
    assert sum(line.endswith(" ready") for line in lines) == 8
    command = [BINARY, "status", "--watch", "--interval-ms=50", "--config",
               shared_cluster.config_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert any("WRITES/S" in process.stdout.readline() for _ in range(30))
        finally:
            process.kill()


def test_unknown_node_and_disabled_faults_are_named(shared_cluster):
    result = shared_cluster.run_with_directory("start-node", "replica-9", check=False)
    assert result.returncode == 1 and "no node named 'replica-9'" in result.stderr
    result = shared_cluster.run_with_config("fault", "heal", check=False)
    assert result.returncode == 1 and "enable" in result.stderr


@pytest.mark.parametrize("arguments, cause", [
    (("--replicas", 4), "1, 3, 5 or 7"),
    (("--replicas", -1), "expected an integer"),
    (("--proxies", 0), "1 to 300 proxies"),
    (("--durability", "ram"), "--durability: expected one of {disk,memory}"),
    (("--set", "log.retention=1"), "unknown key log.retention"),
    (("--set", "ordering=fast"), "one of"),
    (("--set", "ordering"), "KEY=VALUE"),
])
def test_bad_option_fails_and_creates_nothing(create_cluster, arguments, cause):
    cluster = create_cluster()
    result = cluster.start(*arguments, check=False)
    assert result.returncode != 0 and cause in result.stderr
    assert list(cluster.directory.iterdir()) == []


def test_relative_directory_with_special_characters_can_be_moved(create_cluster, monkeypatch):
    cluster = create_cluster()
    monkeypatch.chdir(cluster.directory.parent)
    name = cluster.directory.name + ' "é\' $x'
    try:
        cluster.run_cidrel("cluster", "start", "--dir", name, "--base-port", cluster.base_port,
                           *SMALL, "--set", "ordering=leader")
        assert append_entry(cluster, "first") == 1
    finally:
        cluster.run_cidrel("cluster", "stop", "--dir", name)
    os.rename(name, cluster.directory)
    cluster.start()
    assert cluster.read_config()["ordering"] == "leader"
    assert append_entry(cluster, "second") == 2


def test_concurrent_starts_create_one_cluster(create_cluster):
    cluster = create_cluster()
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda _: cluster.start(*SMALL), range(3)))
    assert append_entry(cluster, "first") == 1


def test_occupied_port_is_named(create_cluster):
    cluster = create_cluster()
    address = ("127.0.0.1", cluster.base_port)
    with socket.create_server(address):
        result = cluster.start(*SMALL, check=False)
    assert result.returncode == 1 and f"127.0.0.1:{cluster.base_port}" in result.stderr
    assert not cluster.config_path.exists()

    cluster.start(*SMALL)
    cluster.kill_nodes("proxy-0")
    with socket.create_server(address):
        for result in (cluster.start(check=False),
                       cluster.run_with_directory("start-node", "proxy-0", check=False)):
            assert result.returncode == 1
            assert "proxy-0 exited" in result.stderr and "already in use" in result.stderr


@pytest.mark.exclusive
def test_status_and_stop_handle_paused_and_dead_nodes(cluster):
    pids = list_pids(cluster)
    for name in ("replica-0", "replica-1", "proxy-0"):
        cluster.signal_node(name, signal.SIGSTOP)
    cluster.kill_nodes("replica-2", "proxy-1")
    start_time = time.monotonic()
    nodes = json.loads(cluster.run_with_config("status", "--json").stdout)["nodes"]
    assert time.monotonic() - start_time < 2
    assert [(node["name"], node["zone"]) for node in nodes if not node["reachable"]] == [
        ("replica-0", "a"), ("replica-1", "b"), ("replica-2", "c"),
        ("proxy-0", "a"), ("proxy-1", "b")]
    cluster.stop()
    assert not any(map(is_process_running, pids))
    assert not any(node["reachable"] for node in cluster.get_status().values())
    cluster.stop()


def test_stale_pid_file_never_names_another_process(start_cluster):
    cluster = start_cluster(*SMALL)
    with subprocess.Popen(["sleep", "300"]) as unrelated_process:
        try:
            for command in (cluster.start, cluster.stop):
                cluster.kill_nodes("proxy-0")
                (cluster.directory / "run/proxy-0.pid").write_text(f"{unrelated_process.pid}\n")
                command()
            assert unrelated_process.poll() is None
        finally:
            unrelated_process.kill()


def test_start_node_directly_after_a_kill_starts_a_new_process(start_cluster):
    cluster = start_cluster(*SMALL)
    for _ in range(5):
        old_pid = cluster.get_pid("replica-1")
        os.kill(old_pid, signal.SIGKILL)
        cluster.start_node("replica-1")
        assert cluster.get_node_status("replica-1")["pid"] != old_pid


def test_wiped_replica_cannot_be_formatted_and_rejoins_empty(start_cluster):
    cluster = start_cluster(*SMALL)
    append_entry(cluster, "first")
    cluster.kill_nodes("replica-1")
    shutil.rmtree(cluster.get_data_directory("replica-1"))
    result = cluster.run_with_config("format", "--name", "replica-1", check=False)
    assert result.returncode == 1 and "has been founded" in result.stderr
    cluster.start_node("replica-1")
    wait_until(lambda: cluster.get_status()["replica-1"].get("commit_position") == 1)

    cluster.stop()
    assert cluster.run_with_config("format", "--name", "replica-0", check=False).returncode == 1
    cluster.start()
    assert append_entry(cluster, "second") == 2


def test_wiped_cluster_is_never_founded_again(start_cluster):
    cluster = start_cluster(*SMALL)
    append_entry(cluster, "first")
    cluster.stop()
    shutil.rmtree(cluster.directory / "data")
    result = cluster.start(check=False)
    assert result.returncode == 1 and "does not serve" in result.stderr
    status = cluster.get_node_status("replica-0")
    assert status["state"] == "recovering"
    assert status["reason"] and status["reason"] in result.stderr


def test_start_names_a_paused_proxy_while_the_others_commit(cluster):
    with RetryingTraffic(cluster, thread_count=1):
        cluster.signal_node("proxy-2", signal.SIGSTOP)
        result = cluster.start(check=False)
    assert result.returncode == 1 and "proxy-2: paused" in result.stderr


@pytest.mark.release_only
def test_200_proxies_serve(start_cluster):
    cluster = start_cluster("--proxies", 200)
    assert [append_entry(cluster, index, index) for index in range(200)] == list(range(1, 201))
    assert len(cluster.get_status()) == 205


def test_copy_of_a_running_directory_does_not_start(start_cluster, create_cluster):
    original = start_cluster("--replicas", 1, "--proxies", 1)
    original.stop()
    copy = create_cluster()
    shutil.copytree(original.directory, copy.directory, dirs_exist_ok=True)
    original.start()
    for arguments in (("start",), ("start-node", "replica-0")):
        result = copy.run_with_directory(*arguments, check=False)
        assert result.returncode == 1 and "in use" in result.stderr, result.stderr


@pytest.mark.parametrize("setting", ["proxy.tls_certificate_file=missing.pem",
                                     "log.archive_s3_url=http://127.0.0.1:1/bucket",
                                     "secrets.key_ring_file=missing",
                                     "secrets.request_id_key_file=missing",
                                     "storage.memory_limit_bytes=1000000"])
def test_unusable_setting_is_not_saved(start_cluster, setting):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    cluster.stop()
    saved_text = cluster.config_path.read_text()
    key_arguments = ("--set", "proxy.tls_key_file=missing.key") if "tls" in setting else ()
    assert cluster.start("--set", setting, *key_arguments, check=False).returncode == 1
    assert cluster.config_path.read_text() == saved_text


@pytest.mark.release_only
def test_setting_that_the_stored_data_contradicts_is_not_kept(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    cluster.stop()
    key_path = cluster.directory / "secrets/other.key"
    key_path.touch(mode=0o600)
    key_path.write_text("a" * len(key_path.with_name("request-id.key").read_text().strip()))
    result = cluster.start("--set", f"secrets.request_id_key_file={key_path}", check=False)
    assert result.returncode == 1 and "founded with other settings" in result.stderr
    cluster.start()
    assert cluster.connect_client().execute_command("LOG.TAIL") == 0


@pytest.mark.release_only
def test_start_reports_running_replicas_that_reject_its_key(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    key_path = cluster.directory / "secrets/cluster.keys"
    original_keys = key_path.read_text()
    key_path.write_text("ab" * 32)
    result = cluster.start(check=False, timeout=120)
    assert result.returncode == 1 and "cluster key or version differs" in result.stderr
    key_path.write_text(original_keys)
    cluster.start()
