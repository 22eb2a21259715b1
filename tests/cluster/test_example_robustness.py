"""The payment, feed consumer and client examples with binary input and closed connections."""

import base64
import json
import subprocess
import sys
from pathlib import Path

import pytest
from harness import REPOSITORY, run_command, wait_until
from test_client_examples import (create_environment, get_example_command,  # noqa: F401
                                  start_example)

pytestmark = pytest.mark.release_only


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--replicas", 1)


@pytest.fixture
def get_command(get_example_command):  # noqa: F811
    return get_example_command


def list_client_ids(client):
    return {entry["id"] for entry in client.client_list()} - {str(client.client_id())}


def close_connections(cluster):
    for proxy_index in range(3):
        with cluster.connect_client(proxy_index, single_connection_client=True) as client:
            for client_id in list_client_ids(client):
                client.client_kill_filter(_id=client_id)


def wait_for_records(path, record_count):
    wait_until(lambda: path.exists() and path.read_bytes().count(b"\n") >= record_count)
    return [json.loads(line) for line in path.read_bytes().splitlines()]


def is_waiting_for_lock(path):
    return any("->" in line and f":{path.stat().st_ino} " in line
               for line in Path("/proc/locks").read_text().splitlines())


def test_payment_is_declined_only_by_the_ledger(cluster, get_command):
    client = cluster.connect_client()
    client.execute_command("LEDGER.CREDIT", "deposit", "alice", 100)
    environment = create_environment(cluster)
    with open("/dev/full", "w") as full_device:
        result = subprocess.run([*get_command("payment"), "order", "alice", "shop", "70"],
                                env={**environment, "PYTHONUNBUFFERED": "1"}, stdout=full_device,
                                stderr=full_device, timeout=60)
    assert result.returncode in (0, 2)
    for arguments in (["order"], ["o" * 249, "alice", "shop", 1], ["other", "alice", "s" * 129, 1]):
        result = run_command(*get_command("payment"), *arguments, env=environment, check=False)
        assert result.returncode == 2
    assert client.execute_command("LEDGER.BALANCE", "alice") == [3, b"ok", 30, 0]


def test_payment_does_not_merge_binary_order_ids(cluster, get_command):
    client = cluster.connect_client()
    client.execute_command("LEDGER.CREDIT", "deposit", "alice", 100)
    exit_statuses = [run_command(*get_command("payment"), order_id, "alice", "shop", 10,
                                 env=create_environment(cluster), check=False).returncode
                     for order_id in ("k\udce4", "k\udcf6")]
    is_python = get_command("payment")[0] == sys.executable
    assert exit_statuses == ([0, 0] if is_python else [2, 2])
    assert client.execute_command("LEDGER.BALANCE", "shop")[2] == (20 if is_python else 0)


def test_feed_consumer_keeps_binary_words(cluster, get_command, tmp_path):
    payloads = [b"\xff", b"\xfe", "\ufeff\ufffd\xe4".encode(), b"\xed\xa0\x80", b"\0\n"]
    for index, payload in enumerate(payloads):
        cluster.connect_client().execute_command("LOG.APPEND", index, payload)
    with start_example(cluster, *get_command("feed_consumer"), tmp_path / "feed"):
        words = [record["command"][2] for record in wait_for_records(tmp_path / "feed", 5)]
    assert [word.encode() if isinstance(word, str) else base64.b64decode(word["base64"])
            for word in words] == payloads


def test_second_feed_consumer_waits_for_the_first(cluster, get_command, tmp_path):
    client = cluster.connect_client()
    path = tmp_path / "feed"
    client.execute_command("LOG.APPEND", "first", "")
    with start_example(cluster, *get_command("feed_consumer"), path) as first:
        wait_for_records(path, 1)
        with start_example(cluster, *get_command("feed_consumer"), path):
            wait_until(lambda: is_waiting_for_lock(path))
            client.execute_command("LOG.APPEND", "second", "")
            wait_for_records(path, 2)
            first.kill()
            client.execute_command("LOG.APPEND", "third", "")
            assert [record["position"] for record in wait_for_records(path, 3)] == [1, 2, 3]


def test_feed_consumer_resumes_a_large_file(cluster, get_command, tmp_path):
    for request_id in ("first", "second"):
        cluster.connect_client().execute_command("LOG.APPEND", request_id, "")
    path = tmp_path / "feed"
    long_line = json.dumps({"position": 1, "command": ["x" * 400000]}).encode() + b"\n"
    with path.open("wb") as file:
        file.seek(3 << 30)  # A hole stands for the earlier lines.
        file.write(b"\n" + long_line)
        valid_size = file.tell()
        file.write(long_line[:-1])
    with start_example(cluster, *get_command("feed_consumer"), path) as consumer, \
            path.open("rb", buffering=0) as file:
        def read_new_line():
            assert consumer.poll() is None
            file.seek(valid_size)
            return (line := file.read(1000)).endswith(b"\n") and line

        assert json.loads(wait_until(read_new_line))["position"] == 2


def test_node_client_replaces_a_closed_connection(cluster):
    balance = 2**62 + 1
    cluster.connect_client().execute_command("LEDGER.CREDIT", "deposit", "alice", balance)
    cluster.connect_client().execute_command("LEDGER.HOLD", "hold", "alice", 5)
    with subprocess.Popen(["node", REPOSITORY / "examples/node/card_service.js"], text=True,
                          env=create_environment(cluster), stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as service:
        try:
            for _ in range(3):
                print("increment event hold 1", file=service.stdin, flush=True)
                assert service.stdout.readline() == f"3 ok {balance} 1\n"
                close_connections(cluster)
            service.stdin.close()
            assert service.wait(timeout=30) == 0
        finally:
            service.kill()
