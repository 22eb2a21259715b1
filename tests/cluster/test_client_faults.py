"""Misbehaving clients, the proxy's limits, timeouts and draining."""

import contextlib
import re
import signal
import socket
import struct
import threading

import pytest
import redis
from harness import BINARY, is_process_running, wait_until
from resp_client import RespClient, assert_error, create_id, encode_command

MIB = 1 << 20


def assert_proxy_serves(cluster):
    with RespClient(cluster.get_client_port()) as client:
        assert client.call_command("LOG.APPEND", create_id(), "x")[1] == b"ok"


def list_clients(cluster):
    """Returns the fields of CLIENT LIST, without the asking connection."""
    with RespClient(cluster.get_client_port()) as client:
        own_id = client.call_command("CLIENT", "ID")
        lines = client.call_command("CLIENT", "LIST").decode().splitlines()
    clients = [dict(re.findall(r"(\w+)=(\S*)", line)) for line in lines]
    return [fields for fields in clients if int(fields["id"]) != own_id]


@pytest.fixture
def client(shared_cluster):
    with RespClient(shared_cluster.get_client_port()) as connection:
        yield connection


@pytest.mark.parametrize("data", [
    b"GET / HTTP/1.1\r\n\r\n", b"LOG.TAIL\r\n", b"PINGS x\r\n", b"\x16\x03\x01", b"*x\r\n",
    b"*1\r\n:1\r\n", b"*1\r\n$-1\r\n", b"*1\r\n$1\r\nab\r\n", b"*1\r\n*1\r\n", b"*" + b"0" * 99,
    b"*999999999\r\n", b"*2\r\n$4\r\nECHO\r\n$1048577\r\n",
    pytest.param(encode_command("LOG.APPEND", "id", "x" * (8 * MIB)), id="whole-8-MiB"),
])
def test_broken_framing_gets_err_after_earlier_replies_and_a_close(shared_cluster, client, data):
    client.send_bytes(encode_command("LOG.APPEND", create_id(), "x") + data)
    assert client.read_reply()[1] == b"ok"
    assert_error(client.read_reply(), "ERR", "Protocol error")
    assert client.has_ended()
    assert_proxy_serves(shared_cluster)


def test_inline_ping(client):
    client.send_bytes(b"PING\r\nping\n")
    assert [client.read_reply(), client.read_reply()] == ["PONG", "PONG"]


def test_inline_ping_takes_a_message_and_obeys_multi(client):
    client.send_bytes(b"PING \r\nPING probe\r\n")
    assert [client.read_reply(), client.read_reply()] == ["PONG", b"probe"]
    client.send_bytes(encode_command("MULTI") + b"PING\r\n")
    client.read_reply()
    assert "refused after MULTI" in str(client.read_reply())


def test_command_that_arrives_byte_by_byte_delays_no_other(shared_cluster, client):
    for byte in encode_command("LOG.APPEND", create_id(), "x"):
        assert_proxy_serves(shared_cluster)
        client.send_bytes(bytes([byte]))
    assert client.read_reply()[1] == b"ok"


def test_half_closed_client_gets_every_reply(client):
    commands = [encode_command("LOG.APPEND", create_id(), "x") for _ in range(3000)]
    client.send_bytes(b"".join(commands) + commands[0][:-3])
    client.socket.shutdown(socket.SHUT_WR)
    positions = [client.read_reply()[0] for _ in commands]
    assert positions == list(range(positions[0], positions[0] + len(commands)))
    assert client.has_ended()


def test_vanished_clients_leave_no_connection(shared_cluster):
    for index in range(200):
        with RespClient(shared_cluster.get_client_port()) as client:
            if index % 2:
                client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER,
                                         struct.pack("ii", 1, 0))  # Closes with a reset.
            client.send_command("LOG.APPEND", create_id(), "x")
            client.send_command("LOG.READ", 2**62, 1, "BLOCK", 0)
    wait_until(lambda: not list_clients(shared_cluster))


def test_client_that_does_not_read_is_paused_and_loses_no_reply(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1,
                            "--set", f"proxy.max_client_buffer_bytes={8 * MIB}")
    payload, count = b"x" * 10_000, 10_000
    with RespClient(cluster.get_client_port()) as client:
        sender = threading.Thread(target=client.send_bytes,
                                  args=[encode_command("ECHO", payload) * count])
        sender.start()
        wait_until(lambda: any(int(fields["omem"]) >= MIB / 2 for fields in list_clients(cluster)))
        for _ in range(100):
            assert_proxy_serves(cluster)
            assert int(list_clients(cluster)[0]["omem"]) < 2 * MIB
        assert sender.is_alive()
        assert all(client.read_reply() == payload for _ in range(count))
        sender.join()


def test_stalled_clients_are_evicted_at_the_buffer_limit(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1,
                            "--set", f"proxy.max_client_buffer_bytes={4 * MIB}")
    with contextlib.ExitStack() as stack:
        idle, *stalled = (stack.enter_context(RespClient(cluster.get_client_port()))
                          for _ in range(21))
        for client in stalled:
            client.send_bytes(encode_command("ECHO", "x" * 500_000)[:-1])
            assert idle.call_command("LOG.APPEND", create_id(), "x" * 65536)[1] == b"ok"
        wait_until(lambda: len(list_clients(cluster)) <= 9)
        assert idle.call_command("PING") == "PONG"
    wait_until(lambda: "clients_evicted" in cluster.read_log("proxy-0"))


def test_connections_beyond_the_open_file_limit_are_refused(create_cluster):
    cluster = create_cluster()
    cluster.command = ("prlimit", "--nofile=200:300", BINARY)
    cluster.start("--replicas", 1, "--proxies", 1)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(RespClient(cluster.get_client_port())) for _ in range(400)]
        assert_error(clients[-1].read_reply(), "ERR", "max number of clients")
        assert clients[-1].has_ended()
        # redis-py retries only after this exception.
        connection = redis.Connection("127.0.0.1", cluster.get_client_port())
        with pytest.raises(redis.ConnectionError, match="^max number of clients reached$"):
            connection.connect()
            connection.read_response()
        wait_until(lambda: "limit of 300" in cluster.read_log("proxy-0"))
        reply = clients[150].call_command("LOG.APPEND", create_id(), "x")
        assert clients[0].call_command("LOG.READ", reply[0], 1)[0][2] == reply
        assert cluster.get_node_status("proxy-0")["ready"]
    wait_until(lambda: cluster.get_node_status("proxy-0")["connections"] == 0)
    assert_proxy_serves(cluster)


def test_commands_time_out_without_a_quorum_and_take_effect_once_on_retry(start_cluster):
    cluster = start_cluster("--replicas", 3, "--proxies", 1,
                            "--set", "proxy.request_timeout_ms=1000",
                            "--set", f"proxy.max_queued_bytes={4 * MIB}")
    credit = ("LEDGER.CREDIT", create_id(), "a", 5)
    with contextlib.ExitStack() as stack:
        client, *others = (stack.enter_context(RespClient(cluster.get_client_port()))
                           for _ in range(201))
        followers = cluster.list_followers()
        cluster.kill_nodes(*followers)
        *errors, pong = client.call_pipeline([credit, ("LOG.TAIL",), credit, ("PING",)])
        for error in errors:
            assert_error(error, "TIMEOUT", "1000 ms")
        assert pong == "PONG"

        request_ids = [create_id() for _ in others]
        for other, request_id in zip(others, request_ids):
            other.send_command("LOG.APPEND", request_id, "x" * 65536)
        codes = [other.read_reply().get_code() for other in others]
        assert set(codes) == {"TIMEOUT", "OVERLOADED"}

        for name in followers:
            cluster.start_node(name)
        wait_until(lambda: client.call_command(*credit)[1:] == [b"ok", 5, 0])
        for code, request_id in zip(codes, request_ids):
            assert code == "TIMEOUT" or client.call_command("REQUEST.GET", request_id) is None


def test_log_read_continues_while_replicas_are_down(cluster):
    with RespClient(cluster.get_client_port()) as client:
        replies = client.call_pipeline([("LOG.APPEND", create_id(), "x") for _ in range(100)])
        for name in cluster.list_node_names("replicas"):
            cluster.kill_nodes(name)
            assert [entry[2] for entry in client.call_command("LOG.READ", 1, 100)] == replies
            cluster.start_node(name)
            cluster.wait_until_ready()


def test_sigterm_answers_every_accepted_command(start_cluster):
    cluster = start_cluster("--replicas", 3, "--proxies", 2)
    pid = cluster.get_pid("proxy-0")
    with RespClient(cluster.get_client_port()) as writer, \
            RespClient(cluster.get_client_port()) as reader:
        reader.send_command("LOG.READ", 2**62, 1, "BLOCK", 0)
        wait_until(lambda: any(fields["pending"] == "1" for fields in list_clients(cluster)))
        writer.send_bytes(b"".join(encode_command("LOG.APPEND", index, "x")
                                   for index in range(50_000)))
        replies = [writer.read_reply()]
        cluster.signal_node("proxy-0", signal.SIGTERM)
        while not writer.has_ended():
            replies.append(writer.read_reply())
        assert reader.read_reply() == [] and reader.has_ended()
    wait_until(lambda: not is_process_running(pid))
    tail = cluster.connect_client(1).execute_command("LOG.TAIL")
    assert replies == [[position, b"ok"] for position in range(1, tail + 1)]
