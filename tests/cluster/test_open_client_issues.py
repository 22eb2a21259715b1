"""Open bugs of logins, keys and retries."""

import contextlib
import select
import shutil
import socket

import pytest

from harness import run_cidrel, wait_until
from resp_client import RespClient, encode_command
from test_backup import copy_key, restore_replicas
from test_client_security import format_user, hash_password
from test_known_deployment_issues import KnownIssue

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="only the slow hash tells them apart")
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
        login = stack.enter_context(RespClient(port))
        login.send_command("AUTH", "right")
        if login.has_ended():
            raise KnownIssue("the login waited until the proxy closed its connection")
        assert login.read_reply() == "OK"
        refusal_count = len(select.select(clients, [], [], 0)[0])
        if refusal_count > 5:
            raise KnownIssue(f"the login waited for the hashes of {refusal_count} wrong passwords")


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="a proxy can verify only the proxy key")
def test_key_of_one_proxy_does_not_reload_another(start_cluster, tmp_path):
    cluster = start_cluster("--replicas", 1, "--proxies", 2)
    config_path = shutil.copy(cluster.config_path, tmp_path)
    (tmp_path / "secrets").mkdir()
    shutil.copy(cluster.directory / "secrets/proxy.keys", tmp_path / "secrets")
    run_cidrel("reload", "proxy-0", "--config", config_path)
    if run_cidrel("reload", "proxy-1", "--config", config_path, check=False).returncode == 0:
        raise KnownIssue("one key has reloaded both proxies")


def append_entry(client):
    return client.call_command("LOG.APPEND", client.call_command("LOG.TAIL"), "x")[0]


def append_until_expiry(client, request_id):
    """Ends at most 20 writes after the expiry."""
    def has_expired():
        for _ in range(20):
            append_entry(client)
        return client.call_command("REQUEST.GET", request_id) is None

    wait_until(has_expired)


def test_since_of_a_replaced_log_cancels_no_committed_write(start_cluster, tmp_path):
    options = "--replicas", 1, "--proxies", 1, "--set=dedup.retention_commands=60"
    source = start_cluster(*options)
    with RespClient(source.get_client_port()) as client:
        client.call_command("LEDGER.CREDIT", "deposit", "alice", 10)
        append_until_expiry(client, "deposit")  # So the backup has the retention limit.
        source.run_with_config("backup", "--to", tmp_path / "backup")
        since = max(append_entry(client) for _ in range(50))

    target = start_cluster(*options)
    target.stop()
    shutil.rmtree(target.directory / "data")
    copy_key(tmp_path / "backup/request-id.key", target)
    restore_replicas(target, "--from", tmp_path / "backup")
    target.start()
    with RespClient(target.get_client_port()) as client:
        debit_reply = client.call_command("LEDGER.DEBIT", "payment", "alice", 1)
        append_until_expiry(client, "payment")
        reply = client.call_command("REQUEST.CANCEL", "payment", "SINCE", since)
        assert "FORGOTTEN" in str(reply) and f"position {debit_reply[0]}," in str(reply)
        tail = client.call_command("LOG.TAIL")
        assert client.call_command("REQUEST.CANCEL", "unsent", "SINCE", tail)[1] == b"cancelled"
