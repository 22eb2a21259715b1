"""Open bugs of the README's "Known issues". Each test is expected to fail."""

import contextlib
import select
import socket
import ssl

import pytest
from resp_client import RespClient, encode_command
from test_client_security import (create_certificate, create_client_context,
                                  create_intermediate_authority, format_user, hash_password,
                                  reload_proxy, start_tls_cluster)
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


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="only the leaf's issuer is checked")
def test_expired_certificate_above_the_issuer_does_not_replace_a_valid_chain(start_cluster,
                                                                             tmp_path):
    cluster = start_tls_cluster(start_cluster, tmp_path)
    create_intermediate_authority(tmp_path, "upper", "ca", "-days", -1)
    create_intermediate_authority(tmp_path, "issuer", "upper")
    create_certificate(tmp_path, "server", "issuer")
    chain = [(tmp_path / f"{name}.crt").read_text() for name in ("server", "issuer", "upper")]
    (tmp_path / "server.crt").write_text("".join(chain))
    check_result = cluster.run_with_config("config", "check", "--name", "proxy-0", check=False)
    reload_result = reload_proxy(cluster, check=False)
    try:
        with RespClient(cluster.get_client_port(), create_client_context(tmp_path)) as client:
            assert client.call_command("LOG.TAIL") == 0
    except ssl.SSLCertVerificationError as error:
        assert "expired" in error.verify_message
        raise KnownIssue("the proxy serves a chain with an expired certificate") from error
    assert check_result.returncode == reload_result.returncode == 1
