"""`accept-loss` keeps the writes that a replica has acknowledged after a gap in its log."""

import concurrent.futures
import contextlib
import select
import shutil
import socket
import socketserver
import threading

import pytest

from harness import run_command, wait_until
from test_commit_witnesses import try_append
from test_known_deployment_issues import (needs_nftables, run_with_private_cluster,
                                          set_firewall_rules)
from test_member_survey import assert_refusal, start_replicas
from test_restore_damage import append_large_entries

pytestmark = [pytest.mark.release_only, needs_nftables,
              pytest.mark.skipif(not shutil.which("ip"), reason="needs iproute2")]
GAP_ENTRY_COUNT = 200
MAX_REQUEST_BYTES = 8000  # Of one connection. Only the copy of the later entries exceeds it.
CONFIRMATION = ("accept-loss", "--confirm-data-loss")


def get_node_port(cluster, name):
    address, = (node["address"] for node in cluster.read_config()["replicas"]
                if node["name"] == name)
    return int(address.rpartition(":")[2])


@contextlib.contextmanager
def limit_request_bytes(cluster, name):
    """Yields a file whose address for `name` closes a connection after MAX_REQUEST_BYTES."""
    port = get_node_port(cluster, name)

    class Relay(socketserver.BaseRequestHandler):
        def handle(self):
            request_bytes = 0
            with socket.socket() as node:
                node.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 512)
                node.connect(("127.0.0.1", port))
                while True:
                    sender = select.select([self.request, node], [], [])[0][0]
                    data = sender.recv(65536)
                    request_bytes += len(data) if sender is self.request else 0
                    if not data or request_bytes > MAX_REQUEST_BYTES:
                        return
                    (node if sender is self.request else self.request).sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as server:
        threading.Thread(target=server.serve_forever).start()
        path = cluster.config_path.with_name("relayed.toml")
        path.write_text(cluster.config_path.read_text().replace(
            f':{port}"', f':{server.server_address[1]}"'))
        try:
            yield path
        finally:
            server.shutdown()


def lose_all_but_gap_holder_and_source(cluster):
    """Returns their names. The source has the gap, and only the holder the entries after it."""
    run_command("ip", "link", "set", "lo", "gso_max_segs", 1)
    cluster.start("--replicas", 5, "--proxies", 1, "--set=protocol.log_memory_bytes=65536",
                  "--enable-faults")
    holder, source, stopped, _ = cluster.list_followers()
    cluster.kill_nodes(holder)
    append_large_entries(cluster, GAP_ENTRY_COUNT)
    wait_until(lambda: cluster.get_node_status(source)["commit_position"] == GAP_ENTRY_COUNT)
    # Without large TCP packets, the gap takes about 70 round trips. A command uses smaller packets.
    cluster.run_with_config("fault", "network", "all", holder, "--delay-us", 200_000, check=False)
    cluster.kill_nodes(source, stopped)
    set_firewall_rules(f"tcp dport {cluster.get_client_port()} accept",
                       "ip protocol tcp ip length > 1000 drop")
    cluster.start_node(holder)
    wait_until(lambda: try_append(cluster, "after-gap"))
    replica_names = cluster.list_node_names("replicas")
    cluster.kill_nodes(*(name for name in replica_names if name not in (source, stopped)))
    for name in set(replica_names) - {holder, source}:
        shutil.rmtree(cluster.get_data_directory(name))
    start_replicas(cluster, replica_names)
    return holder, source


def test_confirmed_loss_refuses_without_the_entries_after_a_gap(tmp_path):
    def check_cluster(cluster):
        holder, source = lose_all_but_gap_holder_and_source(cluster)
        assert cluster.get_node_status(holder)["last_index"] < GAP_ENTRY_COUNT
        # No plan has been shown yet, so only the failed copy can prevent this confirmation.
        with limit_request_bytes(cluster, source) as path:
            result = cluster.run_cidrel(*CONFIRMATION, "--config", path, check=False)
        assert "cannot copy the entries after the gap" in result.stderr, result

        plan = cluster.run_with_config("accept-loss", check=False).stdout
        assert f"that {holder} holds after a gap" in plan
        cluster.kill_nodes(holder)
        assert_refusal(cluster, "the plan that was shown keeps", *CONFIRMATION)

        start_replicas(cluster, [holder])
        log_id = cluster.get_node_status(source)["log_id"]
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            confirmation = executor.submit(cluster.run_with_config, *CONFIRMATION)
            # The command waits for a leader, whose followers need large packets.
            wait_until(lambda: confirmation.done()
                       or cluster.get_node_status(source)["log_id"] != log_id)
            set_firewall_rules()
            confirmation.result()
        cluster.wait_until_ready("proxy-0")
        reply = cluster.connect_client().execute_command("REQUEST.GET", "after-gap")
        assert reply == [GAP_ENTRY_COUNT + 1, b"ok"]

    run_with_private_cluster(tmp_path / "cluster", check_cluster)
