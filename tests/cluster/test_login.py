"""Logins of health checks, and of clients that share an address."""

import contextlib

import pytest

from resp_client import RespClient, encode_command
from test_client_security import format_user, hash_password

pytestmark = pytest.mark.release_only


@pytest.fixture
def client_port(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    with cluster.config_path.open("a") as file:
        file.write(format_user("default", hash_password("right"), "admin"))
    cluster.run_with_config("reload")
    return cluster.get_client_port()


def test_wrong_passwords_from_the_same_address_do_not_prevent_a_login(client_port):
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(RespClient(client_port)) for _ in range(20)]
        # The proxy reads both commands at once, so the first reply shows that AUTH is queued.
        for index, client in enumerate(clients):
            client.send_bytes(encode_command("LOG.TAIL") + encode_command("AUTH", f"wrong-{index}"))
        for client in clients:
            assert "NOAUTH" in str(client.read_reply())
        valid_client = stack.enter_context(RespClient(client_port))
        assert valid_client.call_command("AUTH", "right") == "OK"
        assert valid_client.call_command("LOG.TAIL") == 0
        for client in clients:
            assert "WRONGPASS" in str(client.read_reply())
            assert "NOAUTH" in str(client.call_command("LOG.TAIL"))


def test_inline_health_check_of_haproxy(client_port):
    with RespClient(client_port) as client:
        client.send_bytes(b"INFO\r\nAUTH wrong\r\nAUTH default right\r\n"
                          b"PING\r\nINFO replication\r\nQUIT\r\n")
        assert "NOAUTH" in str(client.read_reply())
        assert "WRONGPASS" in str(client.read_reply())
        assert [client.read_reply(), client.read_reply()] == ["OK", "PONG"]
        assert b"role:master" in client.read_reply()
        assert client.read_reply() == "OK"
        assert client.has_ended()
