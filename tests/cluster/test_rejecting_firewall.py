"""A running node whose node port a firewall rejects must not pass for a stopped one."""

import shutil

import pytest

from harness import Cluster, run_command, wait_until
from test_agreement import start_unlisted_proxy
from test_network_dependencies import BASE_PORT, run_in_namespaces

pytestmark = [pytest.mark.release_only, pytest.mark.slow,
              pytest.mark.skipif(not shutil.which("nft"), reason="needs nftables")]


def reject_connections(address):
    port = address.rpartition(":")[2]
    run_command("nft", "flush ruleset; table inet test { chain input { "
                f"type filter hook input priority 0; tcp dport {port} reject; }}; }}")


def test_reload_and_key_fail_for_a_rejected_node_but_not_for_a_stopped_one(tmp_path):
    cluster = Cluster(tmp_path / "cluster", BASE_PORT)
    host = Cluster(tmp_path / "host", BASE_PORT + 100)

    def check_commands():
        cluster.start("--replicas", 3, "--proxies", 1)
        start_unlisted_proxy(cluster, host)
        wait_until(lambda: "proxy-new" in cluster.get_status())
        config = host.read_config()
        for node in [config["replicas"][2], *config["proxies"]]:
            reject_connections(node["address"])
            result = cluster.run_with_config("reload", check=False)
            assert result.returncode == 1, node["name"]
            assert f"a firewall may reject TCP to {node['address']}" in result.stderr

        assert not cluster.get_status()["proxy-new"]["reachable"]
        old_key = cluster.get_node_status("replica-0")["key_fingerprints"][0]
        result = cluster.run_with_config("key", "activate", old_key, check=False)
        assert "cannot check the keys of proxy-new" in result.stderr

        host.kill_nodes("proxy-new")
        cluster.kill_nodes("proxy-0", "replica-2")
        output = cluster.run_with_config("reload").stdout
        assert "proxy-0: down" in output and "replica-2: down" in output
        assert "proxy-new" not in output

    def check_commands_and_stop():
        try:
            check_commands()
        finally:
            for directory in (host, cluster):
                directory.run_with_directory("stop", check=False)

    run_in_namespaces(check_commands_and_stop)
