"""Client sockets that a proxy serves on its client-io threads."""

import contextlib
import os
import signal

import pytest

from harness import wait_until
from resp_client import RespClient, encode_command
from test_client_security import create_client_context, start_tls_cluster

# The threads get work after a backlog of 512 reads.
CLIENT_COUNT = 700


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs a second core")
@pytest.mark.parametrize("uses_tls", [False, True])
def test_burst_of_clients_gets_every_reply_in_order(start_cluster, tmp_path, uses_tls):
    cluster = (start_tls_cluster(start_cluster, tmp_path) if uses_tls
               else start_cluster("--replicas", 1, "--proxies", 1))
    tls_context = create_client_context(tmp_path) if uses_tls else None
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(RespClient(cluster.get_client_port(), tls_context))
                   for _ in range(CLIENT_COUNT)]
        wait_until(lambda: cluster.get_metric("proxy-0", "proxy_connections") == CLIENT_COUNT)
        # The messages exceed the buffer of one group, and the pause makes them one queue.
        messages = [b"%03d" % index * 5000 for index in range(CLIENT_COUNT)]
        cluster.signal_node("proxy-0", signal.SIGSTOP)
        for index, client in enumerate(clients):
            client.send_bytes(encode_command("ECHO", messages[index])
                              + encode_command("LEDGER.CREDIT", index, index, index + 1))
        for client in clients[::10]:
            client.close()
        cluster.signal_node("proxy-0", signal.SIGCONT)

        for index, client in enumerate(clients):
            if index % 10 != 0:
                assert client.read_reply() == messages[index]
                assert client.read_reply()[1:] == [b"ok", index + 1, 0]
    wait_until(lambda: cluster.get_metric("proxy-0", "proxy_connections") == 0)
    assert cluster.get_metric("proxy-0", "proxy_offloaded_socket_calls_total") > 0
