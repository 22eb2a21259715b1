"""Datagrams that arrive again after their receivers have restarted, in a private namespace."""

import socket
import struct

import pytest

from test_known_deployment_issues import run_with_private_cluster

pytestmark = pytest.mark.release_only
SO_RCVBUFFORCE = 33


def read_datagrams(capture):
    """Returns the destination port and the payload of each datagram that `capture` has queued."""
    datagrams = []
    while True:
        try:
            packet = capture.recv(65536, socket.MSG_DONTWAIT)
        except BlockingIOError:
            return datagrams
        udp_offset = 4 * (packet[0] & 15)
        datagrams.append((struct.unpack_from("!H", packet, udp_offset + 2)[0],
                          packet[udp_offset + 8:]))


def test_replay_after_a_restart_changes_nothing(tmp_path):
    def check_cluster(cluster):
        with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP) as capture:
            capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
            # The limit expires the credits' IDs, so deduplication alone would not stop a replay.
            cluster.start("--replicas", 3, "--proxies", 1, "--set=dedup.retention_commands=5")
            client = cluster.connect_client()
            for index in range(50):
                client.execute_command("LEDGER.CREDIT", index, "alice", 1)
            cluster.run_with_config("transfer-leader", "--to", cluster.list_followers()[0])
            cluster.stop()
            datagrams = read_datagrams(capture)
        assert len(datagrams) > 200

        cluster.start()
        cluster.wait_until_ready()
        client = cluster.connect_client()
        log_id = client.info()["log_id"]
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for index, (port, payload) in enumerate(datagrams):
                sender.sendto(payload, ("127.0.0.1", port))
                if index % 50 == 0:  # The round trip keeps the receivers' buffers from overflowing.
                    assert client.execute_command("LOG.TAIL") == 50
        assert client.execute_command("LEDGER.CREDIT", "last", "alice", 1) == [51, b"ok", 51, 0]
        cluster.wait_until_ready()
        assert client.info()["log_id"] == log_id
        # Beside the 3 running peers, the transport has admitted the earlier processes.
        assert cluster.get_metric("replica-0", "network_sessions") >= 6

    run_with_private_cluster(tmp_path, check_cluster)
