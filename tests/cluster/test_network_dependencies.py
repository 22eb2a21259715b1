"""A name server that does not answer, and a route with a small MTU, in private namespaces."""

import concurrent.futures
import ctypes
import fcntl
import os
import socket
import struct

import pytest

from harness import Cluster, run_cidrel, run_command, wait_until

CLONE_NEWNS = 0x20000
CLONE_NEWNET = 0x40000000
SIOCSIFFLAGS = 0x8914
SIOCSIFMTU = 0x8922
IFF_UP = 1
BASE_PORT = 19000


def run_in_namespaces(function, mtu=65536):
    """Calls `function` on a thread with its own mounts, and a network of only loopback."""
    def enter_namespaces_and_call():
        if ctypes.CDLL(None).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
            pytest.skip("namespaces need CAP_SYS_ADMIN")
        run_command("mount", "--make-rprivate", "/")
        with socket.socket() as control_socket:
            fcntl.ioctl(control_socket, SIOCSIFMTU, struct.pack("16si20x", b"lo", mtu))
            fcntl.ioctl(control_socket, SIOCSIFFLAGS, struct.pack("16sh22x", b"lo", IFF_UP))
        function()

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        executor.submit(enter_namespaces_and_call).result()


def create_formatted_cluster(directory, host):
    cluster = Cluster(directory, BASE_PORT)
    run_cidrel("init", "--dir", directory, "--data-root", "data", "--base-port", BASE_PORT,
               "--proxy=127.0.0.1,a", *(f"--replica={host},{zone}" for zone in "abc"))
    for name in cluster.list_node_names("replicas"):
        cluster.run_with_config("format", "--name", name)
    return cluster


def test_reads_and_status_do_not_wait_for_a_silent_name_server(tmp_path):
    def check_cluster():
        for name, text in (("hosts", "127.0.0.1 replicas.test\n"),
                           ("nsswitch.conf", "hosts: files dns\n"),
                           ("resolv.conf", "nameserver 127.0.0.1\noptions timeout:30\n")):
            (tmp_path / name).write_text(text)
            run_command("mount", "--bind", tmp_path / name, f"/etc/{name}")
        cluster = create_formatted_cluster(tmp_path / "cluster", "replicas.test")
        with socket.socket(type=socket.SOCK_DGRAM) as name_server:
            name_server.bind(("127.0.0.1", 53))
            try:
                cluster.start()
                (tmp_path / "hosts").write_text("")
                client = cluster.connect_client()
                client.execute_command("LOG.APPEND", "request-1", "payload")
                assert client.execute_command("LOG.READ", 1, 1)[0][1][2] == b"payload"
                statuses = cluster.get_status()
                assert "the DNS lookup timed out" in statuses["replica-0"]["reason"]
                assert cluster.get_node_status("proxy-0")["ready"]
            finally:
                cluster.stop()

    run_in_namespaces(check_cluster)


def test_large_commands_commit_with_datagram_bytes_above_the_mtu(tmp_path):
    def check_cluster():
        cluster = create_formatted_cluster(tmp_path / "cluster", "127.0.0.1")
        with cluster.config_path.open("a") as config_file:
            config_file.write("\n[network]\ndatagram_bytes = 8900\n")
        try:
            cluster.start()
            client = cluster.connect_client()
            for position, size in enumerate((8750, 9000, 65536), start=1):
                payload = os.urandom(size)
                client.execute_command("LOG.APPEND", f"request-{position}", payload)
                assert client.execute_command("LOG.READ", position, 1)[0][1][2] == payload
            wait_until(lambda: "sending datagrams of 8868 bytes" in cluster.read_log("proxy-0"))
        finally:
            cluster.stop()

    run_in_namespaces(check_cluster, mtu=8896)
