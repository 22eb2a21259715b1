"""A link that drops large packets without an ICMP error."""

import os
import shutil

import pytest

from harness import run_command, wait_until
from resp_client import RespClient
from test_known_deployment_issues import (needs_nftables, run_with_private_cluster,
                                          set_firewall_rules)

pytestmark = [pytest.mark.release_only, needs_nftables,
              pytest.mark.skipif(not shutil.which("ip"), reason="needs iproute2")]


@pytest.mark.parametrize("max_packet_bytes", [600, 1220, 1400])
def test_large_command_commits_over_a_link_that_silently_drops_large_packets(tmp_path,
                                                                             max_packet_bytes):
    def check_cluster(cluster):
        # With segmentation offload, the rule would see several datagrams as one packet.
        run_command("ip", "link", "set", "lo", "gso_max_segs", 1)
        cluster.start("--replicas", 3, "--proxies", 1)
        payload = bytes(range(250)) * 20
        port = cluster.get_client_port()
        with RespClient(port) as client:
            def wait_for_reply(expected_reply, *words):
                wait_until(lambda: client.call_command(*words) == expected_reply)

            wait_for_reply([1, b"ok"], "LOG.APPEND", "before", payload)
            set_firewall_rules(f"tcp dport {port} accept", f"tcp sport {port} accept",
                               f"ip length > {max_packet_bytes} drop")
            wait_for_reply([2, b"ok"], "LOG.APPEND", "large", payload)
            wait_for_reply([[2, [b"LOG.APPEND", b"large", payload], [2, b"ok"]]], "LOG.READ", 2, 1)
            assert cluster.get_status()["replica-0"]["reachable"]
        if max_packet_bytes < 1378:
            set_firewall_rules()
            wait_until(lambda: "of 1350 bytes pass again" in cluster.read_log("proxy-0"))

    run_with_private_cluster(tmp_path / "cluster", check_cluster)


def test_backup_falls_back_to_small_packets(tmp_path):
    def check_cluster(cluster):
        run_command("ip", "link", "set", "lo", "gso_max_segs", 1)
        cluster.start("--replicas", 1, "--proxies", 1)
        with RespClient(cluster.get_client_port()) as client:
            assert client.call_command("LOG.APPEND", "large", os.urandom(20_000)) == [1, b"ok"]
        set_firewall_rules("ip length > 600 drop")
        cluster.run_with_config("backup", "--to", tmp_path / "backup")
        assert "positions 1 to 1" in cluster.run_cidrel("verify", tmp_path / "backup").stdout

    run_with_private_cluster(tmp_path / "cluster", check_cluster)
