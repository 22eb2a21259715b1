"""Passwords, roles, client TLS, and the refusal to serve a network without them."""

import contextlib
import signal
import socket
import ssl

import pytest
from harness import run_cidrel, run_command, wait_until
from resp_client import RespClient, assert_error, create_id, encode_command

PASSWORDS = {"default": "default-secret", "reader": "reader-secret", "writer": "writer secret"}
ROLES = {"default": "admin", "reader": "read", "writer": "write"}


def hash_password(password):
    return run_cidrel("hash-password", input=password + "\n").stdout.strip()


def format_user(name, password_hash, role):
    return f'\n[[users]]\nname = "{name}"\npassword_hash = "{password_hash}"\nrole = "{role}"\n'


def edit_config(cluster, old_text, new_text):
    text = cluster.config_path.read_text()
    assert old_text in text
    cluster.config_path.write_text(text.replace(old_text, new_text))


def reload_proxy(cluster, **options):
    return cluster.run_with_config("reload", **options)


def create_certificate(directory, name, authority=None, curve="prime256v1"):
    """Writes NAME.crt and NAME.key. Without `authority`, the certificate is a self-signed CA."""
    signing_options = [] if authority is None else [
        "-CA", f"{authority}.crt", "-CAkey", f"{authority}.key",
        "-addext", "subjectAltName=DNS:localhost", "-addext", "basicConstraints=CA:FALSE"]
    run_command("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt",
                f"ec_paramgen_curve:{curve}", "-nodes", "-days", 2, "-subj", f"/CN={name}",
                "-keyout", f"{name}.key", "-out", f"{name}.crt", *signing_options, cwd=directory)


def sign_certificate(directory, name, authority, *options):
    """Replaces NAME.crt with a certificate for the same key that `authority` has signed."""
    run_command("openssl", "x509", "-in", f"{name}.crt", "-out", f"{name}.crt",
                "-CA", f"{authority}.crt", "-CAkey", f"{authority}.key", *options, cwd=directory)


def create_intermediate_authority(directory, name, root, *options):
    create_certificate(directory, name)
    sign_certificate(directory, name, root, "-ext", "basicConstraints", *options)


def create_client_context(directory, authority="ca", certificate=None):
    context = ssl.create_default_context(cafile=directory / f"{authority}.crt")
    if certificate:
        context.load_cert_chain(directory / f"{certificate}.crt", directory / f"{certificate}.key")
    return context


def complete_tls_handshake(connection, context):
    """Returns the session with its input and output, so that the caller transfers the records."""
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    session = context.wrap_bio(incoming, outgoing, server_hostname="localhost")
    while True:
        try:
            session.do_handshake()
            return session, incoming, outgoing
        except ssl.SSLWantReadError:
            connection.sendall(outgoing.read())
            assert incoming.write(connection.recv(65536)) > 0


def start_tls_cluster(start_cluster, directory, *options):
    create_certificate(directory, "ca")
    create_certificate(directory, "server", "ca")
    return start_cluster("--replicas", 1, "--proxies", 1,
                         "--set", f"proxy.tls_certificate_file={directory}/server.crt",
                         "--set", f"proxy.tls_key_file={directory}/server.key", *options)


@pytest.fixture
def small_cluster(start_cluster):
    return start_cluster("--replicas", 1, "--proxies", 1)


@pytest.fixture
def protected_cluster(small_cluster):
    with small_cluster.config_path.open("a") as file:
        for name, password in PASSWORDS.items():
            file.write(format_user(name, hash_password(password), ROLES[name]))
    reload_proxy(small_cluster)
    return small_cluster


def test_missing_and_wrong_credentials_are_refused(protected_cluster):
    with RespClient(protected_cluster.get_client_port()) as client:
        for attempt in [("AUTH", "wrong"), ("AUTH", "writer", ""), ("AUTH", "writer", "x" * 5000),
                        ("AUTH", "writer", PASSWORDS["reader"]),
                        ("AUTH", "nobody", PASSWORDS["default"]),
                        ("AUTH", "", PASSWORDS["default"]),
                        ("HELLO", 3, "AUTH", "writer", "wrong")]:
            refusal, *replies = client.call_pipeline([
                attempt, ("LOG.APPEND", "id", "x"), ("LOG.TAIL",), ("LOG.READ", 1, 1), ("PING",),
                ("INFO",), ("HELLO", 3), ("CLIENT", "LIST")])
            assert_error(refusal, "WRONGPASS")
            for reply in replies:
                assert_error(reply, "NOAUTH")
        client.send_bytes(b"PING\r\n")
        assert client.read_reply() == "PONG"
        assert client.call_pipeline([("AUTH", PASSWORDS["default"]), ("LOG.TAIL",)]) == ["OK", 0]
        assert_error(client.call_command("AUTH", "wrong"), "WRONGPASS")
    assert "secret" not in protected_cluster.read_log("proxy-0").replace("secrets/", "")


def test_each_role_permits_only_its_commands(protected_cluster):
    port = protected_cluster.get_client_port()
    with RespClient(port) as client, RespClient(port) as admin:
        assert client.call_command("AUTH", "reader", PASSWORDS["reader"]) == "OK"
        for words in [("LOG.APPEND", "id", "x"), ("LEDGER.CREDIT", "id", "a", 1),
                      ("REQUEST.CANCEL", "id")]:
            assert_error(client.call_command(*words), "NOPERM", words[0],
                         "write" if words[0] == "LEDGER.CREDIT" else "transfer")
        assert client.call_pipeline([("REQUEST.GET", "id"), ("LOG.READ", 1, 1)]) == [None, []]

        hello = client.call_command("HELLO", 3, "AUTH", "writer", PASSWORDS["writer"])
        assert client.call_command("LOG.APPEND", "id", "x") == [1, b"ok"]
        assert_error(client.call_command("CLIENT", "LIST"), "NOPERM", "admin")
        assert_error(client.call_command("CLIENT", "KILL", "ID", 1), "NOPERM", "admin")

        assert admin.call_command("AUTH", PASSWORDS["default"]) == "OK"
        assert b"user=writer" in admin.call_command("CLIENT", "LIST")
        assert admin.call_command("CLIENT", "KILL", "ID", hello[b"id"]) == 1
        assert client.has_ended()


def test_many_connections_authenticate_at_once(protected_cluster):
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(RespClient(protected_cluster.get_client_port()))
                   for _ in range(500)]
        for index, client in enumerate(clients):
            client.send_command("AUTH", "writer", PASSWORDS["writer"] if index % 100 else "wrong")
        for index, client in enumerate(clients):
            assert client.read_reply().split()[0] == ("OK" if index % 100 else "WRONGPASS")


def test_reload_changes_roles_and_revokes_passwords_of_open_connections(protected_cluster):
    cluster = protected_cluster
    with RespClient(cluster.get_client_port()) as client:
        assert client.call_command("AUTH", "writer", PASSWORDS["writer"]) == "OK"
        edit_config(cluster, 'role = "write"', 'role = "read"')
        reload_proxy(cluster)
        assert_error(client.call_command("LOG.APPEND", "id", "x"), "NOPERM")

        old_hash = cluster.read_config()["users"][2]["password_hash"]
        edit_config(cluster, old_hash, "plain-text")
        assert "hash-password" in reload_proxy(cluster, check=False).stderr
        assert client.call_command("LOG.TAIL") == 0

        edit_config(cluster, "plain-text", hash_password("new"))
        reload_proxy(cluster)
        assert_error(client.call_command("LOG.TAIL"), "NOAUTH")
        assert_error(client.call_command("AUTH", "writer", PASSWORDS["writer"]), "WRONGPASS")
        assert client.call_command("AUTH", "writer", "new") == "OK"


@pytest.mark.release_only
def test_reload_refuses_to_remove_the_last_user(protected_cluster):
    cluster = protected_cluster
    cluster.config_path.write_text(cluster.config_path.read_text().split("\n[[users]]")[0])
    result = reload_proxy(cluster, check=False)
    assert result.returncode == 1 and "last user" in result.stderr
    with RespClient(cluster.get_client_port()) as client:
        assert_error(client.call_command("LEDGER.CREDIT", "id", "a", 1), "NOAUTH")


def test_hash_password_salts_and_refuses_an_empty_password():
    assert hash_password("x") != hash_password("x")
    for line in ("\n", "\r\n"):
        result = run_cidrel("hash-password", input=line, check=False)
        assert result.returncode != 0 and "0 bytes" in result.stderr


def test_tls_carries_pipelines_and_refuses_plaintext(start_cluster, tmp_path):
    cluster = start_tls_cluster(start_cluster, tmp_path)
    port = cluster.get_client_port()
    with RespClient(port) as stalled, RespClient(port) as plaintext:
        stalled.send_bytes(b"\x16\x03")
        plaintext.send_bytes(encode_command("LOG.APPEND", "id", "x"))
        assert b"ok" not in plaintext.reader.read()
        for version in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3):
            context = create_client_context(tmp_path)
            context.maximum_version = version
            with RespClient(port, context) as client:
                payloads = [b"x" * size for size in range(0, 65536, 257)]
                replies = client.call_pipeline([("LOG.APPEND", create_id(), p) for p in payloads])
                entries = client.call_pipeline([("LOG.READ", reply[0], 1) for reply in replies])
                assert [page[0][1][2] for page in entries] == payloads
    output = run_command("redis-cli", "-p", port, "--tls", "--cacert", tmp_path / "ca.crt",
                         "LOG.TAIL").stdout
    assert int(output) == 2 * len(payloads)
    wait_until(lambda: "tls_handshake_failed" in cluster.read_log("proxy-0"))


def test_client_certificate_must_come_from_the_configured_authority(start_cluster, tmp_path):
    for name, authority in [("clients", None), ("client", "clients"), ("untrusted", None)]:
        create_certificate(tmp_path, name, authority)
    cluster = start_tls_cluster(start_cluster, tmp_path,
                                "--set", f"proxy.tls_client_ca_file={tmp_path}/clients.crt")
    for certificate in (None, "untrusted"):
        context = create_client_context(tmp_path, certificate=certificate)
        with pytest.raises(ssl.SSLError), RespClient(cluster.get_client_port(), context) as client:
            client.call_command("LOG.APPEND", "id", "x")
    context = create_client_context(tmp_path, certificate="client")
    with RespClient(cluster.get_client_port(), context) as client:
        assert client.call_command("LOG.TAIL") == 0


def test_intermediate_client_authority_admits_only_its_own_clients(start_cluster, tmp_path):
    create_certificate(tmp_path, "root")
    for name in ("trusted", "sibling"):
        create_intermediate_authority(tmp_path, name, "root")
        create_certificate(tmp_path, f"{name}-client", name)
    cluster = start_tls_cluster(start_cluster, tmp_path,
                                "--set", f"proxy.tls_client_ca_file={tmp_path}/trusted.crt")
    context = create_client_context(tmp_path, certificate="sibling-client")
    with pytest.raises(ssl.SSLError), RespClient(cluster.get_client_port(), context) as client:
        client.call_command("LOG.APPEND", "id", "x")
    context = create_client_context(tmp_path, certificate="trusted-client")
    with RespClient(cluster.get_client_port(), context) as client:
        assert client.call_command("LOG.TAIL") == 0


def assert_reload_is_refused(cluster, client_context, expected_error):
    for arguments in [("config", "check", "--name", "proxy-0"), ("reload",)]:
        result = cluster.run_with_config(*arguments, check=False)
        assert result.returncode == 1 and expected_error in result.stderr
    with RespClient(cluster.get_client_port(), client_context) as client:
        assert client.call_command("LOG.TAIL") == 0


def test_certificate_with_an_unusable_curve_does_not_replace_a_valid_one(start_cluster, tmp_path):
    cluster = start_tls_cluster(start_cluster, tmp_path)
    for curve in ("secp384r1", "secp521r1"):
        create_certificate(tmp_path, "server", "ca", curve)
        reload_proxy(cluster)
    create_certificate(tmp_path, "server", "ca", "secp256k1")
    assert_reload_is_refused(cluster, create_client_context(tmp_path), "must be P-256")
    # The certificate in use blocks no other change.
    cluster.stop()
    cluster.start()
    reload_proxy(cluster)


def test_expired_certificate_does_not_replace_a_valid_one(start_cluster, tmp_path):
    cluster = start_tls_cluster(start_cluster, tmp_path)
    create_certificate(tmp_path, "server")
    sign_certificate(tmp_path, "server", "ca", "-days", -1)
    assert_reload_is_refused(cluster, create_client_context(tmp_path), "has expired")


def test_expired_certificate_does_not_replace_plaintext(small_cluster, tmp_path):
    create_certificate(tmp_path, "ca")
    create_certificate(tmp_path, "server")
    sign_certificate(tmp_path, "server", "ca", "-days", -1)
    with small_cluster.config_path.open("a") as file:
        file.write(f'\n[proxy]\ntls_certificate_file = "{tmp_path}/server.crt"\n'
                   f'tls_key_file = "{tmp_path}/server.key"\n')
    assert_reload_is_refused(small_cluster, None, "has expired")


def test_expired_intermediate_certificate_does_not_replace_a_valid_chain(start_cluster, tmp_path):
    def renew_server_certificate():
        create_certificate(tmp_path, "server", "issuer")
        with open(tmp_path / "server.crt", "a") as file:
            file.write((tmp_path / "issuer.crt").read_text())

    cluster = start_tls_cluster(start_cluster, tmp_path)
    create_intermediate_authority(tmp_path, "issuer", "ca")
    renew_server_certificate()
    reload_proxy(cluster)
    create_intermediate_authority(tmp_path, "issuer", "ca", "-days", -1)
    renew_server_certificate()
    assert_reload_is_refused(cluster, create_client_context(tmp_path),
                             "issuer's certificate in proxy.tls_certificate_file has expired")

    # An expired certificate that is already in use blocks no other change.
    cluster.stop()
    cluster.start()
    renew_server_certificate()
    reload_proxy(cluster)


@pytest.mark.parametrize("expired_name", ["ca", "issuer"])
def test_expired_cross_signature_needs_a_valid_alternative(start_cluster, tmp_path, expired_name):
    cluster = start_tls_cluster(start_cluster, tmp_path)
    create_certificate(tmp_path, "old-root")
    create_certificate(tmp_path, "issuer")
    (tmp_path / "cross.crt").write_text((tmp_path / f"{expired_name}.crt").read_text())
    sign_certificate(tmp_path, "cross", "old-root", "-ext", "basicConstraints", "-days", -1)
    sign_certificate(tmp_path, "issuer", "ca", "-ext", "basicConstraints")
    create_certificate(tmp_path, "server", "issuer")
    chain = [(tmp_path / f"{name}.crt").read_text() for name in ("server", "issuer", "cross")]
    (tmp_path / "server.crt").write_text("".join(chain))
    if expired_name == "ca":
        assert_reload_is_refused(cluster, create_client_context(tmp_path),
                                 "remove it from the file if clients trust that authority")
        (tmp_path / "server.crt").write_text("".join(chain[:-1]))
    cluster.run_with_config("config", "check", "--name", "proxy-0")
    reload_proxy(cluster)
    with RespClient(cluster.get_client_port(), create_client_context(tmp_path)) as client:
        assert client.call_command("LOG.TAIL") == 0


def test_expired_certificate_above_the_issuer_does_not_replace_a_valid_chain(start_cluster,
                                                                             tmp_path):
    cluster = start_tls_cluster(start_cluster, tmp_path)
    create_intermediate_authority(tmp_path, "upper", "ca", "-days", -1)
    create_intermediate_authority(tmp_path, "issuer", "upper")
    create_certificate(tmp_path, "server", "issuer")
    chain = [(tmp_path / f"{name}.crt").read_text() for name in ("server", "issuer", "upper")]
    (tmp_path / "server.crt").write_text("".join(chain))
    assert_reload_is_refused(cluster, create_client_context(tmp_path),
                             '"/CN=upper" in proxy.tls_certificate_file has expired')


def test_expired_client_authority_does_not_replace_a_valid_one(start_cluster, tmp_path):
    create_certificate(tmp_path, "clients")
    create_certificate(tmp_path, "client", "clients")
    path = tmp_path / "clients.crt"
    cluster = start_tls_cluster(start_cluster, tmp_path,
                                "--set", f"proxy.tls_client_ca_file={path}")
    create_intermediate_authority(tmp_path, "clients", "ca", "-days", -1)
    assert_reload_is_refused(cluster, create_client_context(tmp_path, certificate="client"),
                             "proxy.tls_client_ca_file has expired")
    expired_authority = path.read_text()
    path.write_text(expired_authority + (tmp_path / "ca.crt").read_text())
    reload_proxy(cluster)
    path.write_text(expired_authority)
    assert_reload_is_refused(cluster, create_client_context(tmp_path, certificate="server"),
                             "proxy.tls_client_ca_file has expired")

    # An unchanged file blocks no other change.
    cluster.stop()
    cluster.start()
    reload_proxy(cluster)


def test_socket_without_a_handshake_counts_toward_the_limit(start_cluster, tmp_path):
    cluster = start_tls_cluster(start_cluster, tmp_path)
    with socket.create_connection(("127.0.0.1", cluster.get_client_port())):
        wait_until(lambda: cluster.get_metric("proxy-0", "proxy_client_sockets") == 1)
    wait_until(lambda: cluster.get_metric("proxy-0", "proxy_client_sockets") == 0)


def test_sighup_replaces_the_certificate_and_keeps_connections(start_cluster, tmp_path):
    cluster = start_tls_cluster(start_cluster, tmp_path)
    port = cluster.get_client_port()
    with RespClient(port, create_client_context(tmp_path)) as old_client:
        (tmp_path / "server.key").write_text("damaged")
        assert "proxy.tls_key_file" in reload_proxy(cluster, check=False).stderr
        RespClient(port, create_client_context(tmp_path)).close()

        create_certificate(tmp_path, "new-ca")
        create_certificate(tmp_path, "server", "new-ca")
        cluster.signal_node("proxy-0", signal.SIGHUP)

        def has_new_certificate():
            with contextlib.suppress(ssl.SSLCertVerificationError), \
                    RespClient(port, create_client_context(tmp_path, "new-ca")) as client:
                return client.call_command("PING") == "PONG"

        wait_until(has_new_certificate)
        assert old_client.call_command("LOG.TAIL") == 0


def test_proxy_refuses_a_network_address_without_protection(small_cluster):
    """No host has this address, so nothing can listen on it. Unit tests cover the waivers."""
    cluster = small_cluster
    cluster.stop()
    port = cluster.get_client_port()
    edit_config(cluster, f'"127.0.0.1:{port}"', f'"192.0.2.1:{port}"')
    result = cluster.run_with_config("proxy", "--name", "proxy-0", check=False, timeout=60)
    assert result.returncode == 1
    assert "proxy.allow_unauthenticated_clients" in result.stderr
    assert "proxy.allow_plaintext_clients" in result.stderr
