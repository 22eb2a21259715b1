"""Open bugs of the README's "Known issues". Each test is expected to fail."""

import contextlib
import select
import socket

import pytest
from resp_client import RespClient, encode_command
from test_client_security import format_user, hash_password

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(raises=AssertionError, reason="clients of one address share its turn")
def test_wrong_passwords_from_the_same_address_do_not_delay_a_login(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    with cluster.config_path.open("a") as file:
        file.write(format_user("default", hash_password("right"), "admin"))
    cluster.run_with_config("reload")
    port = cluster.get_client_port()
    with contextlib.ExitStack() as stack:
        guessers = [stack.enter_context(socket.create_connection(("127.0.0.1", port)))
                    for _ in range(20)]
        for index, guesser in enumerate(guessers):
            guesser.sendall(encode_command("AUTH", f"wrong-{index}"))
        select.select(guessers, [], [], 60)
        stack.enter_context(RespClient(port)).call_command("AUTH", "right")
        assert len(select.select(guessers, [], [], 0)[0]) <= 5
