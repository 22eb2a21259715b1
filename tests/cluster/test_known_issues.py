"""Open bugs of the README's "Known issues". Each test is expected to fail."""

import contextlib
import select
import socket

import pytest
from resp_client import RespClient, encode_command
from test_client_security import format_user, hash_password
from test_known_deployment_issues import KnownIssue

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="clients of one address share its turn")
def test_wrong_passwords_from_the_same_address_do_not_delay_a_login(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    with cluster.config_path.open("a") as file:
        file.write(format_user("default", hash_password("right"), "admin"))
    cluster.run_with_config("reload")
    port = cluster.get_client_port()
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(socket.create_connection(("127.0.0.1", port), timeout=60))
                   for _ in range(20)]
        # The proxy reads both commands at once, so the first reply shows that AUTH is queued.
        for index, client in enumerate(clients):
            client.sendall(encode_command("LOG.TAIL") + encode_command("AUTH", f"wrong-{index}"))
        for client in clients:
            with client.makefile("rb", buffering=0) as replies:
                assert replies.readline().startswith(b"-NOAUTH")
        assert stack.enter_context(RespClient(port)).call_command("AUTH", "right") == "OK"
        refusal_count = len(select.select(clients, [], [], 0)[0])
        if refusal_count > 5:
            raise KnownIssue(f"the login waited for the hashes of {refusal_count} wrong passwords")
