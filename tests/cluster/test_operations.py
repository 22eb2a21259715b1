"""The procedures of docs/deployment.md, each under checked load."""

import contextlib
import json
import secrets
import shutil
import signal
import subprocess

from harness import BINARY, run_command, wait_until
from traffic import RetryingTraffic


def get_tail(cluster):
    return cluster.connect_client().execute_command("LOG.TAIL")


def wait_for_commits(cluster, count=300):
    target_position = get_tail(cluster) + count
    wait_until(lambda: get_tail(cluster) >= target_position)


@contextlib.contextmanager
def run_checked_load(cluster, allows_reconnects=False):
    """Runs `cidrel bench` during the block. Every command must get a right reply that is no error.

    Unless `allows_reconnects` is set, it must get it at the first attempt.
    """
    result_path = cluster.directory / "bench.json"
    command = [BINARY, "bench", "--config", cluster.config_path, "--json", result_path,
               "--rate=1000", "--connections=30", "--accounts=1000", "--preload=100", "--warmup=0",
               "--duration=3600", "--check=after", "--wait=sleep", "--quiet",
               "--tolerate-unavailability" if allows_reconnects else "--tolerate-lag"]
    with subprocess.Popen(command) as bench:
        try:
            wait_for_commits(cluster)
            yield
            wait_for_commits(cluster)
            bench.send_signal(signal.SIGINT)
            assert bench.wait(timeout=300) == 0
        finally:
            bench.kill()
    result = json.loads(result_path.read_text())
    assert result["latency"]["commands"] > 0
    assert set(result["errors"]) <= ({"connection lost"} if allows_reconnects else set())
    assert result["check"]["attempts"] > 0 and result["check"]["violation_count"] == 0


def list_sending_keys(cluster):
    return {cluster.get_node_status(name)["key_fingerprints"][0]
            for name in cluster.list_node_names()}


def restart_nodes(cluster, names):
    for name in names:
        cluster.stop_node(name)
        wait_until(lambda: "node_stopped" in cluster.read_log(name))
        cluster.start_node(name)
        cluster.wait_until_ready()


def test_rolling_restart_of_replicas_is_invisible_to_clients(cluster):
    with run_checked_load(cluster):
        restart_nodes(cluster, cluster.list_followers() + [cluster.wait_for_leader()])


def test_rolling_restart_of_proxies_is_invisible_to_retrying_clients(cluster):
    with run_checked_load(cluster, allows_reconnects=True):
        restart_nodes(cluster, cluster.list_node_names("proxies"))


def test_key_rotation_is_invisible_to_clients(cluster):
    def apply_step(*arguments):
        """Returns the step's output, after nodes have run for a while with different rings."""
        output = cluster.run_with_config("key", *arguments).stdout
        cluster.run_with_config("reload", "replica-0", "replica-3", "proxy-1")
        wait_for_commits(cluster)
        return output.strip()

    [old_key] = list_sending_keys(cluster)
    with run_checked_load(cluster):
        new_key = apply_step("add")
        result = cluster.run_with_config("key", "activate", new_key, check=False)
        assert result.returncode == 1 and "replica-1 sends with" in result.stderr
        cluster.run_with_config("reload")

        apply_step("activate", new_key)
        assert list_sending_keys(cluster) == {old_key, new_key}
        for fingerprint in (old_key, new_key):
            assert cluster.run_with_config("key", "retire", fingerprint, check=False).returncode
        cluster.run_with_config("reload")

        apply_step("retire", old_key)
        cluster.run_with_config("reload")
    listing = cluster.run_with_config("key", "list").stdout
    assert old_key not in listing and listing.count(new_key) == 2 * 9


def test_machine_is_replaced_at_a_new_address_without_restarts(cluster):
    with run_checked_load(cluster):
        name = cluster.wait_for_leader()
        others = [other for other in cluster.list_node_names("replicas") if other != name]
        pids = [cluster.get_pid(other) for other in others]
        cluster.kill_nodes(name)
        shutil.rmtree(cluster.get_data_directory(name))

        [node] = (node for node in cluster.read_config()["replicas"] if node["name"] == name)
        cluster.config_path.write_text(cluster.config_path.read_text().replace(
            node["address"], f"127.0.0.2:{cluster.base_port + 950}"))
        cluster.run_with_config("reload")
        cluster.start_node(name)
        cluster.wait_until_ready()
        assert [cluster.get_node_status(other)["pid"] for other in others] == pids

        # From here on, every commit needs the replacement's vote.
        cluster.kill_nodes(*others[:2])


def copy_proxy_configuration(cluster, other):
    """Makes `other` the host of one more proxy, which the nodes of `cluster` do not know."""
    shutil.copytree(cluster.directory / "secrets", other.directory / "secrets")
    other.config_path.write_text(cluster.config_path.read_text() + f"""
        [[proxies]]
        name = "proxy-new"
        zone = "d"
        address = "127.0.0.1:{other.base_port + 300}"
        client_address = "127.0.0.1:{other.base_port}"
        """)


def test_proxy_that_the_replicas_do_not_list_serves(shared_cluster, create_cluster):
    other = create_cluster()
    copy_proxy_configuration(shared_cluster, other)
    other.start_node("proxy-new")
    with RetryingTraffic(shared_cluster) as traffic:
        traffic.wait_for_replies()
    request_id, reply = next(iter(traffic.replies.items()))
    send_command = other.connect_client().execute_command
    assert send_command("REQUEST.GET", request_id) == reply
    assert send_command("LOG.READ", reply[0], 1)[0][2] == reply


def test_wrong_cluster_key_is_refused(shared_cluster, create_cluster):
    other = create_cluster()
    copy_proxy_configuration(shared_cluster, other)
    (other.directory / "secrets/cluster.keys").write_text(secrets.token_hex(32))
    tail = get_tail(shared_cluster)
    other.start_node("proxy-new")

    result = run_command("redis-cli", "-p", other.base_port, "LOG.APPEND", "wrong-key", "x")
    assert result.stdout.startswith(("TIMEOUT", "OVERLOADED"))
    assert get_tail(shared_cluster) == tail
    wait_until(lambda: "not in this node's key ring" in shared_cluster.read_log("replica-0"))
    assert [name for name, node in other.get_status().items() if node["reachable"]] == ["proxy-new"]
    assert other.run_with_config("reload", "replica-0", check=False).returncode == 1
