"""The Python and Node.js examples, while proxies fail."""

import contextlib
import json
import os
import signal
import subprocess
import sys

import pytest
from harness import REPOSITORY, run_command, wait_until

LANGUAGES = {"python": (sys.executable, "py"), "node": ("node", "js")}


@pytest.fixture(params=LANGUAGES)
def get_example_command(request):
    interpreter, extension = LANGUAGES[request.param]
    return lambda name: [interpreter, REPOSITORY / f"examples/{request.param}/{name}.{extension}"]


def create_environment(cluster):
    urls = ",".join(f"redis://127.0.0.1:{cluster.get_client_port(index)}" for index in range(3))
    # Debian installs node-redis there.
    return {**os.environ, "CIDREL_PROXIES": urls, "NODE_PATH": "/usr/share/nodejs"}


@contextlib.contextmanager
def start_example(cluster, *command):
    with subprocess.Popen(command, env=create_environment(cluster), stdout=subprocess.PIPE,
                          text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def test_payment_is_charged_once_despite_timeouts_and_dead_proxies(start_cluster,
                                                                   get_example_command):
    cluster = start_cluster("--replicas", 3, "--set", "proxy.request_timeout_ms=1000")
    client = cluster.connect_client(2)
    client.execute_command("LEDGER.CREDIT", "deposit", "alice", 100)
    cluster.kill_nodes("proxy-0")
    followers = cluster.list_followers()
    for name in followers:
        cluster.signal_node(name, signal.SIGSTOP)
    command = [*get_example_command("payment"), "order-1", "alice", "shop", "70"]
    with start_example(cluster, *command) as process:
        wait_until(lambda: cluster.get_node_status("proxy-1")["connections"] > 0)
        cluster.kill_nodes("proxy-1")
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(timeout=2.5)
        for name in followers:
            cluster.signal_node(name, signal.SIGCONT)
        assert process.communicate(timeout=60)[0] == "ok\n"

    environment = create_environment(cluster)
    assert run_command(*command, env=environment).stdout == "ok\n"
    declined = run_command(*get_example_command("payment"), "order-2", "alice", "shop", "70",
                           env=environment, check=False)
    assert (declined.returncode, declined.stdout) == (1, "insufficient_funds\n")
    conflict = run_command(*command[:-1], "71", env=environment, check=False)
    assert "IDCONFLICT" in conflict.stderr
    assert client.execute_command("LEDGER.BALANCE", "alice") == [4, b"ok", 30, 0]
    assert client.execute_command("LEDGER.BALANCE", "shop") == [4, b"ok", 70, 0]


def test_feed_consumer_resumes_without_a_gap_or_a_repeat(start_cluster, get_example_command,
                                                         tmp_path):
    cluster = start_cluster("--replicas", 3)
    output_path = tmp_path / "feed.jsonl"
    output_path.touch()

    def append_and_wait(first_position, last_position):
        pipeline = cluster.connect_client(2).pipeline(transaction=False)
        for position in range(first_position, last_position + 1):
            pipeline.execute_command("LOG.APPEND", f"id-{position}", "x")
        pipeline.execute()
        wait_until(lambda: output_path.read_text().count("\n") >= last_position)

    with start_example(cluster, *get_example_command("feed_consumer"), output_path):
        append_and_wait(1, 1500)
    with output_path.open("a") as file:
        file.write('{"position": 15')
    with start_example(cluster, *get_example_command("feed_consumer"), output_path):
        append_and_wait(1501, 2000)
        for index in range(3):
            cluster.stop_node(f"proxy-{index}")
            cluster.start_node(f"proxy-{index}")
            cluster.wait_until_ready()
        append_and_wait(2001, 2500)
    log_id = cluster.get_node_status("proxy-0")["log_id"]
    assert [json.loads(line) for line in output_path.read_text().splitlines()] == [
        {"log_id": log_id, "position": position, "status": "ok",
         "command": ["LOG.APPEND", f"id-{position}", "x"]}
        for position in range(1, 2501)]


def test_feed_consumer_records_which_holds_expired(start_cluster, get_example_command, tmp_path):
    cluster = start_cluster("--replicas", 1)
    client = cluster.connect_client()
    for hold_id, tick in ("due", 1), ("open", 9):
        client.execute_command("LEDGER.TRANSACTION", hold_id, "CREDIT", "alice", 1,
                               "HOLD", "alice", 1, "EXPIRESAT", tick)
    client.execute_command("LEDGER.EXPIRE", "expiry", 5, "open", "due")
    output_path = tmp_path / "feed.jsonl"
    output_path.touch()
    with start_example(cluster, *get_example_command("feed_consumer"), output_path):
        wait_until(lambda: output_path.read_text().count("\n") == 3)
    assert json.loads(output_path.read_text().splitlines()[2])["flags"] == "01"
