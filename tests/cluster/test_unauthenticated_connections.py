"""Connections without a login exhaust neither the memory nor the descriptors of a node."""

import contextlib
import signal
import socket
import ssl

import pytest
from harness import BINARY, wait_until
from resp_client import RespClient, assert_error
from test_client_security import complete_tls_handshake, create_client_context, start_tls_cluster
from test_memory_limit import read_peak_resident_bytes

pytestmark = pytest.mark.release_only

# A TLS record with only the header of a ClientHello, which announces 131,000 bytes.
TRUNCATED_CLIENT_HELLO = b"\x16\x03\x01\x00\x04\x01" + (131000).to_bytes(3, "big")


def test_stalled_tls_handshakes_stay_within_the_buffer_limit(start_cluster, tmp_path):
    limit_bytes = 32 << 20
    connection_count = 800
    cluster = start_tls_cluster(start_cluster, tmp_path,
                                "--set", f"proxy.max_client_buffer_bytes={limit_bytes}")
    port = cluster.get_client_port()
    initial_bytes = read_peak_resident_bytes(cluster.get_pid("proxy-0"))
    with contextlib.ExitStack() as stack:
        for _ in range(connection_count):
            connection = stack.enter_context(socket.create_connection(("127.0.0.1", port)))
            connection.sendall(TRUNCATED_CLIENT_HELLO)
        with RespClient(port, create_client_context(tmp_path)) as client:
            assert client.call_command("LOG.TAIL") == 0
        assert read_peak_resident_bytes(cluster.get_pid("proxy-0")) - initial_bytes < limit_bytes
        assert cluster.get_metric("proxy-0", "proxy_evicted_tls_handshakes_total") > 0
    wait_until(lambda: cluster.get_metric("proxy-0", "proxy_tls_handshakes") == 0)


def test_queued_tls_handshakes_do_not_evict_a_newer_one(start_cluster, tmp_path):
    stalled_count, max_handshake_count = 400, 64
    cluster = start_tls_cluster(start_cluster, tmp_path,
                                "--set", f"proxy.max_client_buffer_bytes={8 << 20}")
    address = ("127.0.0.1", cluster.get_client_port())
    with contextlib.ExitStack() as stack:
        cluster.signal_node("proxy-0", signal.SIGSTOP)
        for _ in range(stalled_count):
            stack.enter_context(socket.create_connection(address)).sendall(TRUNCATED_CLIENT_HELLO)
        connection = stack.enter_context(socket.create_connection(address, 60))
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        session = create_client_context(tmp_path).wrap_bio(incoming, outgoing,
                                                           server_hostname="localhost")
        with pytest.raises(ssl.SSLWantReadError):
            session.do_handshake()
        connection.sendall(outgoing.read())
        cluster.signal_node("proxy-0", signal.SIGCONT)
        wait_until(lambda: cluster.get_metric("proxy-0", "proxy_evicted_tls_handshakes_total")
                   == stalled_count + 1 - max_handshake_count)

        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                session.write(b"PING\r\n")
                break
            assert incoming.write(connection.recv(65536)) > 0
        connection.sendall(outgoing.read())
        assert incoming.write(connection.recv(65536)) > 0, "the proxy has closed the connection"
        assert session.read() == b"+PONG\r\n"


@pytest.mark.parametrize("version", ["TLSv1_2", "TLSv1_3"])
def test_incomplete_tls_records_count_toward_the_buffer_limit(start_cluster, tmp_path, version):
    limit_bytes, record_bytes, connection_count = 8 << 20, 16000, 700
    cluster = start_tls_cluster(start_cluster, tmp_path,
                                "--set", f"proxy.max_client_buffer_bytes={limit_bytes}")
    port, context = cluster.get_client_port(), create_client_context(tmp_path)
    context.maximum_version = ssl.TLSVersion[version]
    with RespClient(port, context) as client, contextlib.ExitStack() as stack:
        assert client.call_command("LOG.TAIL") == 0
        wait_until(lambda: cluster.get_metric("proxy-0", "proxy_client_buffer_bytes") == 0)
        for _ in range(connection_count):
            connection = stack.enter_context(socket.create_connection(("127.0.0.1", port), 60))
            session, _, outgoing = complete_tls_handshake(connection, context)
            session.write(b"x" * record_bytes)
            connection.sendall(outgoing.read()[:-1])
        wait_until(lambda: cluster.get_metric("proxy-0", "proxy_evicted_connections_total")
                   >= connection_count - limit_bytes // record_bytes)
        assert client.call_command("LOG.TAIL") == 0
    wait_until(lambda: cluster.get_metric("proxy-0", "proxy_client_buffer_bytes") == 0)


def test_tls_client_beyond_the_connection_limit_gets_its_error_over_tls(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.command = ("prlimit", "--nofile=300:300", BINARY)
    start_tls_cluster(cluster.start, tmp_path)
    port, context = cluster.get_client_port(), create_client_context(tmp_path)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(RespClient(port, context)) for _ in range(300 - 128)]
        for _ in range(20):  # More than can be refused at once.
            with RespClient(port, context) as client:
                assert_error(client.call_command("PING"), "ERR", "max number of clients")
        idle_sockets = [stack.enter_context(socket.create_connection(("127.0.0.1", port)))
                        for _ in range(200)]
        assert idle_sockets[-1].recv(1) == b""
        reply = clients[-1].call_command("LOG.APPEND", "id", "x")
        assert clients[-1].call_command("LOG.READ", 1, 1)[0][2] == reply


def test_idle_node_connections_leave_the_reserved_descriptors(create_cluster):
    cluster = create_cluster()
    cluster.command = ("prlimit", "--nofile=300:300", BINARY)
    cluster.start("--replicas", 1, "--proxies", 1)
    node_port = int(cluster.read_config()["proxies"][0]["address"].rsplit(":", 1)[1])
    with contextlib.ExitStack() as stack:
        for _ in range(150):
            stack.enter_context(socket.create_connection(("127.0.0.1", node_port)))
        # This call is accepted after the idle connections.
        assert cluster.get_node_status("proxy-0")["ready"]
        clients = [stack.enter_context(RespClient(cluster.get_client_port())) for _ in range(200)]
        assert_error(clients[-1].read_reply(), "ERR", "max number of clients")
        reply = clients[0].call_command("LOG.APPEND", "id", "x")
        assert clients[0].call_command("LOG.READ", 1, 1)[0][2] == reply
        cluster.run_with_config("reload")
