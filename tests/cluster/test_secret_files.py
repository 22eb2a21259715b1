"""Commands neither expose a secret nor change its readers, and report what they could not do."""

import os
import struct
import subprocess
import sys

import pytest
from harness import BINARY, REPOSITORY, run_cidrel, run_command
from test_client_security import create_certificate, format_user, hash_password

pytestmark = pytest.mark.release_only


def initialize_config(directory, *settings):
    run_cidrel("init", "--dir", directory, "--replica", "127.0.0.1,a", "--proxy", "127.0.0.1,a",
               "--data-root", directory / "data", *(f"--set={setting}" for setting in settings))
    return directory / "cluster.toml"


def check_config(config_path, name):
    return run_cidrel("config", "check", "--config", config_path, "--name", name, check=False)


def get_mode(path):
    return path.stat().st_mode & 0o777


def start_tls_cluster(start_cluster, directory):
    """The certificate names only localhost."""
    create_certificate(directory, "ca")
    create_certificate(directory, "server", "ca")
    return start_cluster("--replicas", 1, "--proxies", 1,
                         f"--set=proxy.tls_certificate_file={directory}/server.crt",
                         f"--set=proxy.tls_key_file={directory}/server.key")


@pytest.mark.parametrize("name, file_name", [("proxy-0", "server.key"), ("replica-0", "s3")])
def test_world_readable_secret_is_refused(tmp_path, name, file_name):
    create_certificate(tmp_path, "server")
    (tmp_path / "s3").write_text("aws_access_key_id = a\naws_secret_access_key = b\n")
    config_path = initialize_config(
        tmp_path, "proxy.tls_certificate_file=server.crt", "proxy.tls_key_file=server.key",
        "log.archive_s3_url=http://127.0.0.1:1/bucket", "log.archive_s3_credentials_file=s3")
    (tmp_path / file_name).chmod(0o440)
    assert check_config(config_path, name).returncode == 0
    (tmp_path / file_name).chmod(0o644)
    assert f"{file_name} has mode 0644" in check_config(config_path, name).stderr
    if name == "replica-0":
        result = run_cidrel("replica", "--config", config_path, "--name", name, check=False)
        assert "s3 has mode 0644" in result.stderr


def test_rewritten_files_keep_their_readers(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    modes = {cluster.directory / "secrets/cluster.keys": 0o440,
             cluster.directory / "secrets/proxy.keys": 0o640, cluster.config_path: 0o600}
    for path, mode in modes.items():
        path.chmod(mode)
    old_contents = [path.read_text() for path in modes]
    cluster.run_with_config("key", "add")
    cluster.stop()
    cluster.start("--set", "proxy.request_timeout_ms=4000")
    assert all(path.read_text() != old for path, old in zip(modes, old_contents))
    assert {path: get_mode(path) for path in modes} == modes


def test_rewritten_key_ring_keeps_its_access_control_list(tmp_path):
    config_path = initialize_config(tmp_path)
    # That of `setfacl -m u:7400:r`: the owner, that user, the group, the mask, and others.
    entries = [(1, 6, -1), (2, 4, 7400), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    path = tmp_path / "secrets/cluster.keys"
    try:
        os.setxattr(path, "system.posix_acl_access", acl)
    except OSError as error:
        pytest.skip(f"the file system has no access control lists: {error}")
    run_cidrel("key", "add", "--config", config_path)
    assert os.getxattr(path, "system.posix_acl_access") == acl

    os.removexattr(path, "system.posix_acl_access")
    os.setxattr(path.parent, "system.posix_acl_default", acl)
    run_cidrel("key", "add", "--config", config_path)
    assert "system.posix_acl_access" not in os.listxattr(path)


def test_archive_url_with_credentials_is_refused_without_quoting_it(tmp_path):
    config_path = initialize_config(tmp_path, "log.archive_s3_url=http://127.0.0.1:1/bucket")
    config_path.write_text(config_path.read_text().replace("http://", "http://key:hidden@"))
    result = run_cidrel("config", "show", "--config", config_path, check=False)
    assert "log.archive_s3_url" in result.stderr and "hidden" not in result.stdout + result.stderr


@pytest.mark.parametrize("key, value", [("storage.memory_limit_bytes", 500000000),
                                        ("log.archive_dir", "cluster.toml")])
def test_config_check_refuses_unusable_settings(tmp_path, key, value):
    result = check_config(initialize_config(tmp_path, f"{key}={value}"), "replica-0")
    assert result.returncode == 1 and key in result.stderr


@pytest.mark.parametrize("file_name", ["cluster.keys", "request-id.key", "proxy.keys"])
def test_init_does_not_replace_a_dangling_symbolic_link(tmp_path, file_name):
    link = tmp_path / "secrets" / file_name
    link.parent.mkdir()
    link.symlink_to(tmp_path / "unmounted" / file_name)
    result = run_cidrel("init", "--dir", tmp_path, "--replica", "127.0.0.1,a", check=False)
    assert result.returncode == 1 and f"unmounted/{file_name}, which does not" in result.stderr
    assert link.is_symlink() and not link.exists()
    link.unlink()
    initialize_config(tmp_path)


def test_key_add_writes_the_target_of_a_symbolic_link(tmp_path):
    config_path = initialize_config(tmp_path)
    link = tmp_path / "secrets/cluster.keys"
    target = link.rename(tmp_path / "target")
    link.symlink_to(target)
    run_cidrel("key", "add", "--config", config_path)
    assert link.is_symlink() and len(target.read_text().split()) == 2


def test_key_add_adds_no_key_if_the_proxy_keys_cannot_be_written(tmp_path):
    config_path = initialize_config(tmp_path)
    (tmp_path / "secrets/proxy.keys").unlink()
    (tmp_path / "secrets/proxy.keys").symlink_to("missing")
    assert run_cidrel("key", "add", "--config", config_path, check=False).returncode == 1
    assert len((tmp_path / "secrets/cluster.keys").read_text().split()) == 1


def test_config_check_refuses_each_truncation_of_a_password_hash(tmp_path):
    config_path = initialize_config(tmp_path)
    text = config_path.read_text()
    password_hash = hash_password("secret")
    for length in range(password_hash.rindex("$"), len(password_hash) + 1):
        config_path.write_text(text + format_user("alice", password_hash[:length], "admin"))
        result = check_config(config_path, "proxy-0")
        assert ("password_hash" in result.stderr) == (length < len(password_hash)), length
    assert result.returncode == 0


@pytest.mark.parametrize("second_host, old_text, new_text, expected_error", [
    ("127.0.0.1", 'data/replica-1"', 'data/replica-0"', "same data_dir"),
    ("127.0.0.2", 'data/replica-1"', 'data/./replica-0/"', "same data_dir"),
    ("192.0.2.1", 'data/replica-1"', 'data/replica-0"', ""),
    ("127.0.0.1", 'data/replica-1"', 'cluster.toml"', "is not a directory"),
    ("127.0.0.1", 'data/replica-1"', 'cluster.toml/data"', "is not a directory"),
    ("127.0.0.2", '"127.0.0.2:', '"[::1]:', "one family")])
def test_config_check_of_a_replica(tmp_path, second_host, old_text, new_text, expected_error):
    run_cidrel("init", "--dir", tmp_path, "--data-root", tmp_path / "data",
               *(f"--replica={host},a" for host in ("127.0.0.1", second_host, "127.0.0.1")))
    config_path = tmp_path / "cluster.toml"
    assert check_config(config_path, "replica-1").returncode == 0
    assert old_text in config_path.read_text()
    config_path.write_text(config_path.read_text().replace(old_text, new_text))
    result = check_config(config_path, "replica-1")
    assert result.returncode == (1 if expected_error else 0) and expected_error in result.stderr


@pytest.mark.parametrize("line, expected_text", [
    ('archive_dir = "URL"', "log.archive_dir: must be the path of a directory"),
    ('archive_s3_url = ["URL"]', "@127.0.0.1:1/bucket")])
def test_reload_does_not_quote_the_password_of_a_misplaced_url(start_cluster, line, expected_text):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    config_text = cluster.config_path.read_text()
    cluster.config_path.write_text(
        f"{config_text}\n[log]\n{line.replace('URL', 'http://key:hidden@127.0.0.1:1/bucket')}\n")
    result = cluster.run_with_config("reload", check=False)
    cluster.config_path.write_text(config_text)
    output = result.stdout + result.stderr + cluster.read_log("replica-0")
    assert expected_text in output and "hidden" not in output


def test_unwritable_output_is_a_failure(tmp_path):
    config_path = initialize_config(tmp_path)
    for arguments in (["config", "show", "--config", config_path], ["config", "reference"],
                      ["hash-password"], ["--help"]):
        with open("/dev/full", "w") as full_device:
            result = subprocess.run([BINARY, *arguments], input="password\n", text=True,
                                    stdout=full_device, stderr=subprocess.PIPE, timeout=60)
        assert result.returncode == 1 and "cannot write" in result.stderr, arguments


def test_usage_error_keeps_its_exit_status_without_standard_error():
    for arguments in (["status", "--confg=x"], ["stauts"], ["status"]):
        with open("/dev/full", "w") as full_device:
            result = subprocess.run([BINARY, *arguments], stderr=full_device, timeout=60)
        assert result.returncode == 2, arguments


def test_reload_fails_if_a_proxy_lacks_a_tls_setting(start_cluster, tmp_path):
    cluster = start_tls_cluster(start_cluster, tmp_path)
    cluster.run_with_config("reload")
    operator_path = cluster.directory / "operator.toml"
    operator_path.write_text(cluster.config_path.read_text().replace(
        "tls_key_file =", f'tls_client_ca_file = "{tmp_path}/ca.crt"\ntls_key_file ='))
    result = run_cidrel("reload", "--config", operator_path, check=False)
    assert result.returncode == 1 and "proxy.tls_client_ca_file is absent" in result.stderr


def test_python_client_checks_the_host_name(start_cluster, tmp_path):
    cluster = start_tls_cluster(start_cluster, tmp_path)

    def send_ping(host):
        return run_command(
            sys.executable, "-Bc",
            "import cidrel_client; cidrel_client.CidrelClient(0).run_command('PING')", check=False,
            cwd=REPOSITORY / "examples/python",
            env={**os.environ, "SSL_CERT_FILE": str(tmp_path / "ca.crt"),
                 "CIDREL_PROXIES": f"rediss://{host}:{cluster.get_client_port()}"})

    assert send_ping("localhost").returncode == 0
    assert "mismatch" in send_ping("127.0.0.1").stderr
