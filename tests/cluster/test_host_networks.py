"""Powered-off hosts and secondary addresses, in private namespaces."""

import os
import shutil
from pathlib import Path

import pytest

from harness import run_cidrel, run_command, wait_until
from test_known_deployment_issues import (needs_nftables, run_with_private_cluster,
                                          set_firewall_rules)

pytestmark = [pytest.mark.release_only, needs_nftables,
              pytest.mark.skipif(not shutil.which("ip"), reason="needs iproute2")]


def create_link(*addresses):
    """Creates the interface `uplink`. Nothing answers at its other end."""
    run_command("ip", "link", "add", "name", "uplink", "type", "veth", "peer", "name", "switch")
    for name in "uplink", "switch":
        run_command("ip", "link", "set", "dev", name, "up")
    for address in addresses:
        run_command("ip", "address", "add", address, "dev", "uplink", "nodad")


def start_on_hosts(cluster, proxy_host, replica_hosts):
    run_cidrel("init", "--dir", cluster.directory, "--data-root", "data",
               "--base-port", cluster.base_port, f"--proxy={proxy_host},a",
               *(f"--replica={host},z{index}" for index, host in enumerate(replica_hosts)))
    cluster.config_path.write_text(cluster.config_path.read_text().replace(
        cluster.read_config()["proxies"][0]["client_address"], f"127.0.0.1:{cluster.base_port}"))
    for name in cluster.list_node_names("replicas"):
        cluster.run_with_config("format", "--name", name)
    cluster.start()


def test_datagrams_for_a_powered_off_host_do_not_fill_the_send_buffer(tmp_path):
    def check_cluster(cluster):
        create_link("198.18.0.1/24", "198.18.0.2/32")
        # As with the default net.core.wmem_max, the ARP queue can then fill the send buffer.
        Path("/proc/sys/net/ipv4/neigh/uplink/unres_qlen_bytes").write_text(str(1 << 28))
        Path("/proc/sys/net/ipv4/neigh/uplink/retrans_time_ms").write_text("600000")
        start_on_hosts(cluster, "198.18.0.1", ["198.18.0.1", "198.18.0.1", "198.18.0.2"])
        cluster.kill_nodes("replica-2")
        wait_until(lambda: "has received from" not in cluster.get_status()["replica-2"]["reason"])
        run_command("ip", "address", "delete", "198.18.0.2/32", "dev", "uplink")
        client = cluster.connect_client()
        for position in range(1, 801):
            reply = client.execute_command("LOG.APPEND", position, os.urandom(65536))
            assert reply == [position, b"ok"]
        metrics = [cluster.get_metrics(name) for name in ("proxy-0", "replica-0", "replica-1")]
        assert sum(node["network_send_errors_total"] for node in metrics) == 0
        assert sum(node["network_silent_peer_drops_total"] for node in metrics) > 0

        run_command("ip", "address", "add", "198.18.0.2/32", "dev", "uplink")
        cluster.start_node("replica-2")
        cluster.wait_until_ready()

    run_with_private_cluster(tmp_path / "cluster", check_cluster)


@pytest.mark.parametrize("family, primary_host, named_host", [
    ("ip", "198.18.0.1", "198.18.0.2"), ("ip6", "[fd00::1]", "[fd00::2]")])
def test_replica_sends_from_the_address_of_its_host_name(tmp_path, family, primary_host,
                                                         named_host):
    if family == "ip6" and not Path("/proc/net/if_inet6").exists():
        pytest.skip("needs IPv6")

    def check_cluster(cluster):
        named_address = named_host.strip("[]")
        create_link(primary_host.strip("[]"), named_address)
        (tmp_path / "hosts").write_text(f"{named_address} replicas.test\n")
        run_command("mount", "--bind", tmp_path / "hosts", "/etc/hosts")
        first_port = cluster.base_port + 900
        set_firewall_rules(
            f"udp sport {first_port}-{first_port + 2} {family} saddr != {named_address} drop")
        start_on_hosts(cluster, primary_host, ["replicas.test"] * 3)
        client = cluster.connect_client()
        assert client.execute_command("LOG.APPEND", "large", os.urandom(65536)) == [1, b"ok"]

    run_with_private_cluster(tmp_path / "cluster", check_cluster)
