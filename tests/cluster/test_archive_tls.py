"""The archive's client trusts each authority in `log.archive_s3_ca_file`, and no other."""

import socket
import ssl

import pytest
from harness import wait_until
from test_archive import RETENTION_OPTIONS, append_entries
from test_client_security import create_certificate, create_intermediate_authority

pytestmark = pytest.mark.release_only


@pytest.mark.parametrize("issuer", ["trusted", "sibling"])
def test_intermediate_authority_admits_only_its_own_stores(start_cluster, tmp_path, issuer):
    create_certificate(tmp_path, "root")
    for name in ("trusted", "sibling"):
        create_intermediate_authority(tmp_path, name, "root")
    create_certificate(tmp_path, "store", issuer)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "store.crt", tmp_path / "store.key")
    (tmp_path / "credentials").write_text("aws_access_key_id = a\naws_secret_access_key = b\n")
    (tmp_path / "credentials").chmod(0o600)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(60)
        settings = [f"url=https://localhost:{listener.getsockname()[1]}/archive",
                    f"credentials_file={tmp_path}/credentials", f"ca_file={tmp_path}/trusted.crt"]
        cluster = start_cluster(*RETENTION_OPTIONS,
                                *(f"--set=log.archive_s3_{setting}" for setting in settings))
        append_entries(cluster, 1, 300)

        def read_request_or_alert():
            """Returns None for a connection that its replica has abandoned."""
            connection, _ = listener.accept()
            connection.settimeout(60)
            try:
                with context.wrap_socket(connection, server_side=True) as stream:
                    return stream.recv(4096).decode()
            except OSError as error:
                return str(error) if "ALERT" in str(error) else None

        expected_text = " /archive" if issuer == "trusted" else "UNKNOWN_CA"
        assert expected_text in wait_until(read_request_or_alert)
