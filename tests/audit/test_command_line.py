"""The contract of `cidrel cluster`, `status` and `fault`, as operators' scripts depend on it."""

import secrets
import shutil
import signal
import time
from pathlib import Path

import pytest

from .cluster import Cluster, is_running, wait_until
from .connection import ErrorReply, Reply
from .recorder import execute_with_retries

REPLICAS = [f"replica-{index}" for index in range(5)]
PROXIES = [f"proxy-{index}" for index in range(3)]
SHORT_TIMEOUT = ("--set", "proxy.request_timeout_ms=1000")


def append_entry(cluster: Cluster, proxy_index: int = 0) -> Reply:
    address = cluster.get_addresses()[proxy_index]
    return execute_with_retries([address], "LOG.APPEND", secrets.token_hex(8), "")


def is_refused(cluster: Cluster, proxy_index: int = 0) -> bool:
    with cluster.connect_to_proxy(proxy_index) as connection:
        reply = connection.execute_command("LOG.TAIL")
    return isinstance(reply, ErrorReply) and reply.code in ("TIMEOUT", "OVERLOADED")


def count_commits(cluster: Cluster, command_count: int = 100) -> tuple[int, int]:
    """Returns the fast and slow commits of sequential commands through proxy-0."""
    before = cluster.get_status()["proxy-0"]
    with cluster.connect_to_proxy() as connection:
        for _ in range(command_count):
            connection.execute_command("LOG.APPEND", secrets.token_hex(8), "")
    after = cluster.get_status()["proxy-0"]
    return (after["fast_commits"] - before["fast_commits"],
            after["slow_commits"] - before["slow_commits"])


def test_defaults_and_status_fields(new_cluster: Cluster) -> None:
    new_cluster.create_cluster()
    for index in range(3):
        with new_cluster.connect_to_proxy(index) as connection:
            assert connection.execute_command("LEDGER.BALANCE", "a") == (0, b"ok", 0, 0)
            assert connection.execute_command("LOG.READ", 1, 1) == ()
    before = new_cluster.get_status()
    with new_cluster.connect_to_proxy(1) as connection:
        for text in ("LOG.APPEND x y", "LOG.APPEND x y", "LOG.TAIL", "REQUEST.GET x", "PING"):
            connection.execute_command(*text.split())
    new_cluster.wait_until_committed(1)
    status = new_cluster.get_status()
    assert list(status) == REPLICAS + PROXIES
    assert "".join(node["zone"] for node in status.values()) == "abcababc"
    assert len({node["pid"] for node in status.values()}) == 8
    assert sorted(status[name]["role"] for name in REPLICAS) == ["follower"] * 4 + ["leader"]
    for name in REPLICAS:
        assert (status[name]["state"], status[name]["commit_position"]) == ("normal", 1)
        assert Path(status[name]["data_dir"]).is_relative_to(new_cluster.directory)
    assert status["proxy-2"]["client_address"] == f"127.0.0.1:{new_cluster.base_port + 2}"
    assert sum(status["proxy-1"][key] - before["proxy-1"][key]
               for key in ("fast_commits", "slow_commits")) == 4
    with pytest.raises(RuntimeError, match="enable.faults"):
        new_cluster.inject_fault("clock", "replica-0", "--offset-us", -200)
    with pytest.raises(RuntimeError, match="replica-9"):
        new_cluster.start_node("replica-9")


def test_paused_nodes_block_neither_status_nor_fault_nor_stop(new_cluster: Cluster) -> None:
    new_cluster.create_cluster("--enable-faults")
    pids = [node["pid"] for node in new_cluster.nodes.values()]
    new_cluster.signal_nodes(REPLICAS[:4] + PROXIES[:2], signal.SIGSTOP)
    new_cluster.signal_nodes(REPLICAS[4:], signal.SIGKILL)
    status = new_cluster.get_status()
    assert [name for name, node in status.items() if node["reachable"]] == ["proxy-2"]
    assert status["replica-1"]["zone"] == "b"
    new_cluster.inject_fault("network", "a", "all", "--delay-us", 100)
    new_cluster.inject_fault("clock", "replica-4", "--offset-us", -200, "--drift-ppm", -1.5)
    new_cluster.stop_cluster()
    assert not any(map(is_running, pids))
    assert not any(node["reachable"] for node in new_cluster.get_status().values())


@pytest.mark.parametrize("durability", ["disk", "memory"])
def test_start_needs_no_option_after_kill(new_cluster: Cluster, durability: str) -> None:
    new_cluster.create_cluster("--durability", durability, "--replicas", 3, "--proxies", 1,
                               "--enable-faults", "--set", "ordering=leader")
    config = new_cluster.config_file.read_text()
    reply = execute_with_retries(new_cluster.get_addresses(), "LEDGER.CREDIT", "x", "a", 5)
    new_cluster.signal_nodes(list(new_cluster.nodes), signal.SIGKILL)
    new_cluster.start_cluster()
    with new_cluster.connect_to_proxy() as connection:
        assert connection.execute_command("REQUEST.GET", "x") == reply == (1, b"ok", 5, 0)
    assert new_cluster.config_file.read_text() == config
    assert count_commits(new_cluster, 10) == (0, 10)
    pid = new_cluster.get_pid("replica-0")
    new_cluster.signal_nodes(["replica-1"], signal.SIGKILL)
    shutil.rmtree(new_cluster.nodes["replica-1"]["data_dir"])
    new_cluster.start_cluster()
    new_cluster.wait_until_committed(11)
    assert new_cluster.nodes["replica-0"]["pid"] == pid


def test_faults_apply_to_node_started_later(new_cluster: Cluster) -> None:
    new_cluster.create_cluster("--enable-faults", *SHORT_TIMEOUT)
    new_cluster.signal_nodes(["proxy-0"], signal.SIGKILL)
    new_cluster.inject_fault("partition", "proxy-0", ",".join(REPLICAS))
    new_cluster.start_node("proxy-0")
    assert is_refused(new_cluster) and append_entry(new_cluster, 1)[1] == b"ok"
    assert all(node["reachable"] for node in new_cluster.get_status().values())
    new_cluster.inject_fault("network", "all", "proxy-1", "--loss", 1)
    new_cluster.inject_fault("heal")
    assert append_entry(new_cluster)[1] == b"ok" and is_refused(new_cluster, 1)
    new_cluster.inject_fault("network", "all", "proxy-1", "--delay-us", 100_000)
    append_entry(new_cluster, 1)
    start_time = time.monotonic()
    append_entry(new_cluster, 1)
    assert time.monotonic() - start_time >= 0.1
    new_cluster.inject_fault("network", "all", "all", "--loss", 1)
    assert is_refused(new_cluster)
    new_cluster.inject_fault("clear")
    assert append_entry(new_cluster)[1] == b"ok"


def test_commit_paths(new_cluster: Cluster) -> None:
    new_cluster.create_cluster("--enable-faults")
    wait_until(lambda: count_commits(new_cluster)[0] > 0, "fast commit on a clean network")
    new_cluster.inject_fault("network", "all", "all", "--loss", 0.2)
    assert count_commits(new_cluster)[1] > 0
    new_cluster.inject_fault("clear")
    wait_until(lambda: count_commits(new_cluster)[0] > 0, "fast commit after the loss")
    new_cluster.signal_nodes(REPLICAS[3:], signal.SIGKILL)
    append_entry(new_cluster)
    assert count_commits(new_cluster) == (0, 100)


def test_too_few_disks_refuse_service(new_cluster: Cluster) -> None:
    new_cluster.create_cluster(*SHORT_TIMEOUT)
    append_entry(new_cluster)
    new_cluster.signal_nodes(REPLICAS, signal.SIGKILL)
    for name in REPLICAS[:3]:
        shutil.rmtree(new_cluster.nodes[name]["data_dir"])
    for name in REPLICAS:
        new_cluster.start_node(name)
    assert is_refused(new_cluster)
    wait_until(lambda: "accept-loss" in str(new_cluster.get_status()), "explanation in the status")
    new_cluster.run_command("accept-loss", "--config", new_cluster.config_file,
                            "--confirm-data-loss")
    assert append_entry(new_cluster)[1] == b"ok"


def test_replacing_each_disk_after_state_normal_keeps_log(new_cluster: Cluster) -> None:
    """A replica votes before it has copied the old entries. That copy takes seconds here."""
    new_cluster.create_cluster(
        "--replicas", 3, "--proxies", 1, "--set", "protocol.log_memory_bytes=1024",
        "--set", "storage.checkpoint_interval_bytes=65536", "--set", "log.segment_bytes=65536",
        "--set", "log.backfill_bytes_per_second=100000")
    addresses = new_cluster.get_addresses()
    payloads = [secrets.token_bytes(10000) for _ in range(40)]
    for index, payload in enumerate(payloads):
        execute_with_retries(addresses, "LOG.APPEND", index, payload)
    for name in reversed(REPLICAS[:3]):
        new_cluster.signal_nodes([name], signal.SIGKILL)
        shutil.rmtree(new_cluster.nodes[name]["data_dir"])
        new_cluster.start_node(name)
        wait_until(lambda: new_cluster.get_status()[name].get("state") == "normal", "state normal")
    for position, payload in enumerate(payloads, 1):
        assert execute_with_retries(addresses, "LOG.READ", position, 1)[0][1][2] == payload
