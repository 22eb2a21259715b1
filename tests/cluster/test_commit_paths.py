"""The proxies' counters show which path commits under each condition."""

import uuid

from harness import wait_until
from resp_client import RespClient

COMMAND_COUNT = 300


def count_commits(cluster):
    """Sends COMMAND_COUNT writes through proxy-0, and returns its new (fast, slow) commits."""
    client = cluster.connect_client()
    before = cluster.get_node_status("proxy-0")
    tail = client.execute_command("LOG.TAIL")
    for position in range(tail + 1, tail + COMMAND_COUNT):
        assert client.execute_command("LOG.APPEND", str(uuid.uuid4()), "x") == [position, b"ok"]
    after = cluster.get_node_status("proxy-0")
    fast_count, slow_count = (after[key] - before[key] for key in ("fast_commits", "slow_commits"))
    assert fast_count + slow_count == COMMAND_COUNT
    return fast_count, slow_count


def test_clean_network_commits_on_the_fast_path(cluster):
    # The share depends on the machine's load, so the test waits for one good sample.
    wait_until(lambda: count_commits(cluster)[0] > COMMAND_COUNT / 2)


def test_skew_and_loss_commit_on_the_slow_path_until_cleared(cluster):
    followers = cluster.list_followers()
    cluster.inject_fault("clock", "proxy-0", "--offset-us", -200)
    for name, offset_us in zip(followers, (5000, -5000)):
        cluster.inject_fault("clock", name, "--offset-us", offset_us, "--drift-ppm", 100)
    cluster.inject_fault("network", "proxy-0", "all", "--loss", 0.3)
    # A fast commit needs the batch at 4 of 5 replicas, which this loss prevents half of the time.
    assert count_commits(cluster)[1] > COMMAND_COUNT / 10
    cluster.inject_fault("clear")
    wait_until(lambda: count_commits(cluster)[0] > COMMAND_COUNT / 2)


def test_two_dead_replicas_leave_only_the_slow_path(cluster):
    cluster.kill_nodes(*cluster.list_followers()[:2])
    assert count_commits(cluster) == (0, COMMAND_COUNT)


def test_a_deep_pipeline_commits_although_its_results_need_many_lossy_datagrams(start_cluster):
    # The results of a batch fill over 20 datagrams, which would almost never all arrive at once.
    cluster = start_cluster("--replicas", 1, "--proxies", 1, "--enable-faults",
                            "--set", "network.datagram_bytes=576",
                            "--set", "proxy.request_timeout_ms=60000")
    cluster.inject_fault("network", "replica-0", "proxy-0", "--loss", 0.5)
    commands = [("LEDGER.CREDIT", f"{index}", "a", 1) for index in range(3000)]
    with RespClient(cluster.get_client_port()) as client:
        replies = client.call_pipeline(commands)
    assert replies == [[count, b"ok", count, 0] for count in range(1, len(commands) + 1)]
