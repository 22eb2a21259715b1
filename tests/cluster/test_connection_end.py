"""What a proxy does for a client connection that one side has closed."""

import contextlib
import signal
import socket
import ssl
import time

import pytest

from harness import wait_until
from resp_client import RespClient, encode_command
from test_client_security import complete_tls_handshake, create_client_context, start_tls_cluster
from test_known_deployment_issues import KnownIssue

pytestmark = pytest.mark.release_only

SMALL_CLUSTER = ("--replicas", 1, "--proxies", 1)


def test_blocked_read_ends_after_a_half_close_behind_unread_commands(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--set", "proxy.request_timeout_ms=3000")
    with RespClient(cluster.get_client_port()) as client:
        client.send_command("LOG.READ", 1, 1, "BLOCK", 0)
        wait_until(lambda: cluster.get_metric("proxy-0", "proxy_queued_bytes") > 0)
        client.send_bytes(encode_command("ECHO", "x" * 100) * 100)
        client.socket.shutdown(socket.SHUT_WR)
        assert [client.read_reply() for _ in range(101)] == [[]] + [b"x" * 100] * 100
        assert client.has_ended()


def test_blocked_read_ends_after_a_tls_half_close_behind_commands(start_cluster, tmp_path):
    cluster = start_tls_cluster(start_cluster, tmp_path, "--set", "proxy.request_timeout_ms=3000")
    with socket.create_connection(("127.0.0.1", cluster.get_client_port()), 30) as connection:
        session, incoming, outgoing = complete_tls_handshake(
            connection, create_client_context(tmp_path))
        session.write(encode_command("LOG.READ", 1, 1, "BLOCK", 0)
                      + encode_command("ECHO", "x" * 100) * 500)
        with pytest.raises(ssl.SSLWantReadError):
            session.unwrap()
        connection.sendall(outgoing.read())
        while records := connection.recv(65536):
            incoming.write(records)
        assert session.read(4) == b"*0\r\n"


def test_input_behind_blocked_reads_stays_below_the_eviction_level(start_cluster):
    limit_bytes = 4 << 20
    cluster = start_cluster(*SMALL_CLUSTER, "--set", f"proxy.max_client_buffer_bytes={limit_bytes}")
    with contextlib.ExitStack() as stack:
        for _ in range(60):
            client = stack.enter_context(RespClient(cluster.get_client_port()))
            client.send_command("LOG.READ", 1, 1, "BLOCK", 0)
            assert cluster.connect_client().execute_command("LOG.TAIL") == 0
            client.send_bytes(encode_command("ECHO", "x" * 100) * 500)
        assert cluster.get_metric("proxy-0", "proxy_client_buffer_bytes") < limit_bytes / 4


@pytest.mark.xfail(strict=True, raises=KnownIssue,
                   reason="TCP does not deliver a close behind a full receive window")
def test_blocked_read_ends_after_a_half_close_behind_a_full_window(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--set", "proxy.request_timeout_ms=3000")
    with socket.create_connection(("127.0.0.1", cluster.get_client_port()), 1) as connection:
        connection.sendall(encode_command("LOG.READ", 1, 1, "BLOCK", 0))
        with pytest.raises(TimeoutError):
            connection.sendall(encode_command("ECHO", "x" * 1000) * 64000)
        connection.shutdown(socket.SHUT_WR)
        connection.settimeout(6)
        try:
            assert connection.recv(4) == b"*0\r\n"
        except TimeoutError as error:
            raise KnownIssue("the read still blocks") from error


def test_half_close_behind_a_full_window_loses_no_reply(start_cluster):
    """TCP delivers the close only after the input before it, so the read awaits the next entry."""
    cluster = start_cluster(*SMALL_CLUSTER)
    message = b"x" * 1000
    command = encode_command("ECHO", message)
    with RespClient(cluster.get_client_port()) as client:
        client.send_command("LOG.READ", 1, 1, "BLOCK", 0)
        pipeline, sent_size = memoryview(command * 64000), 0
        client.socket.settimeout(1)
        with pytest.raises(TimeoutError):
            while sent_size < len(pipeline):
                sent_size += client.socket.send(pipeline[sent_size:])
        client.socket.settimeout(60)
        client.socket.shutdown(socket.SHUT_WR)
        assert cluster.connect_client().execute_command("LOG.APPEND", "id", "text") == [1, b"ok"]
        assert [entry[0] for entry in client.read_reply()] == [1]
        command_count = sent_size // len(command)
        assert [client.read_reply() for _ in range(command_count)] == [message] * command_count
        assert client.has_ended()


def test_shutdown_delivers_the_replies_that_a_client_has_not_received(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--set", "proxy.request_timeout_ms=60000")
    # Their replies exceed the client's receive buffer, but fit the proxy's send buffer.
    message, reply_count = b"x" * 1000, 400
    with RespClient(cluster.get_client_port()) as client:
        client.send_bytes(encode_command("ECHO", message) * reply_count
                          + encode_command("LOG.APPEND", "id", "payload"))
        wait_until(lambda: cluster.connect_client().execute_command("LOG.TAIL") == 1)
        cluster.signal_node("proxy-0", signal.SIGTERM)
        wait_until(lambda: "proxy_draining" in cluster.read_log("proxy-0"))
        time.sleep(2.5)  # Beyond the linger timeout of 1 s.
        client.send_command("PING")
        assert [client.read_reply() for _ in range(reply_count)] == [message] * reply_count
        assert client.read_reply() == [1, b"ok"]


def test_client_that_has_closed_gets_no_tls_handshake(start_cluster, tmp_path):
    cluster = start_tls_cluster(start_cluster, tmp_path)
    output = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        create_client_context(tmp_path).wrap_bio(
            ssl.MemoryBIO(), output, server_hostname="localhost").do_handshake()
    with socket.create_connection(("127.0.0.1", cluster.get_client_port()), 60) as client:
        # The ClientHello and the FIN arrive together: in one segment, at a paused proxy.
        cluster.signal_node("proxy-0", signal.SIGSTOP)
        client.send(output.read(), socket.MSG_MORE)
        client.shutdown(socket.SHUT_WR)
        cluster.signal_node("proxy-0", signal.SIGCONT)
        with pytest.raises(ConnectionResetError):
            client.recv(1)
