"""A password that is passed in the wrong way does not appear in the error."""

import pytest
import redis

from harness import run_cidrel, wait_until
from test_client_security import create_certificate, format_user, hash_password, reload_proxy

PASSWORD = "sesame4711"


@pytest.mark.parametrize("arguments", [["--password", PASSWORD], [f"--password={PASSWORD}"]])
@pytest.mark.parametrize("command", [["bench"], ["expire-holds", "--address", "localhost:1"]])
def test_unknown_option_is_named_without_its_value(command, arguments):
    result = run_cidrel(*command, *arguments, check=False)
    assert result.returncode == 2
    assert "Unknown argument '--password'" in result.stderr
    assert PASSWORD not in result.stdout + result.stderr


@pytest.mark.parametrize("arguments, expected_text", [
    (["hash-password", PASSWORD], "Too many positional arguments for 'hash-password'"),
    (["expire-holds", f"redis://bob:{PASSWORD}@localhost:1"], "Too many positional arguments"),
    ([f"redis://bob:{PASSWORD}@localhost:1"], "Unknown argument 'redis'"),
    (["config", "shw", PASSWORD], "Unknown argument 'shw'"),
    (["expire-holds", f"-a{PASSWORD}"], "Unknown argument '-a'"),
    (["expire-holds", "--address", f"localhost:1,password={PASSWORD}"], "password=REDACTED'"),
    (["expire-holds", "--address", f"redis://bob:{PASSWORD}=@localhost:1"], "got 'REDACTED'"),
    (["status", "--config", "cluster.toml", f"--json={PASSWORD}"], "--json is a flag"),
    ([f"--version={PASSWORD}"], "--version is a flag"),
    (["expire-holds", "--rate", PASSWORD], "--rate: expected a number from 1 to 10000000"),
    (["bench", "--rate", PASSWORD], "--rate: expected a"),
    (["bench", "--durability", PASSWORD], "--durability: expected one of {disk,memory}"),
    (["expire-holds", "--address", "localhost:1", "--password-file", PASSWORD],
     "--password-file: No such file"),
])
def test_misplaced_password_is_not_quoted(arguments, expected_text):
    result = run_cidrel(*arguments, check=False)
    assert result.returncode != 0 and expected_text in result.stderr
    assert PASSWORD not in result.stdout + result.stderr


def test_value_of_tls_key_is_not_quoted(tmp_path):
    create_certificate(tmp_path, "client")
    certificate_path = tmp_path / "client.crt"
    result = run_cidrel("expire-holds", "--address", "localhost:1", "--tls-ca", certificate_path,
                        "--tls-certificate", certificate_path, "--tls-key", PASSWORD, check=False)
    assert result.returncode == 1 and "--tls-key" in result.stderr
    assert PASSWORD not in result.stdout + result.stderr


def test_refused_setting_is_quoted_without_its_credentials(tmp_path):
    result = run_cidrel("cluster", "start", "--dir", tmp_path / "cluster", "--set",
                        f"log.archive_url=https://key:{PASSWORD}@localhost/b", check=False)
    assert "cannot set 'log.archive_url=https://REDACTED@localhost/b'" in result.stderr
    assert PASSWORD not in result.stdout + result.stderr


def test_password_in_place_of_a_hash_or_a_user_is_not_printed(start_cluster, tmp_path):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    config_text = cluster.config_path.read_text()
    plaintext_path = tmp_path / "plaintext.toml"
    plaintext_path.write_text(config_text + format_user("bob", PASSWORD, "read"))
    output = run_cidrel("config", "show", "--config", plaintext_path).stdout
    assert "REDACTED" in output and PASSWORD not in output

    connection = cluster.connect_client().connection_pool.get_connection("AUTH")
    connection.send_command("MULTI")
    connection.send_packed_command([b"*1\r\n$15\r\nAUTH %s\r\n" % PASSWORD.encode()])
    connection.read_response()
    with pytest.raises(redis.ResponseError, match="refused after MULTI") as error:
        connection.read_response()
    assert "'AUTH' with a space" in str(error.value) and PASSWORD not in str(error.value)

    cluster.config_path.write_text(config_text + format_user("bob", hash_password("x"), "read"))
    reload_proxy(cluster)
    for name in PASSWORD, "bob":
        with pytest.raises(redis.RedisError, match="invalid username-password pair"):
            cluster.connect_client().execute_command("AUTH", name, "")
    wait_until(lambda: cluster.read_log("proxy-0").count('"outcome":"WRONGPASS"') == 2)
    log_text = cluster.read_log("proxy-0")
    assert '"user":"bob"' in log_text and PASSWORD not in log_text


def test_unknown_command_is_named_by_its_first_word(start_cluster):
    client = start_cluster("--replicas", 1, "--proxies", 1).connect_client()
    connection = client.connection_pool.get_connection("AUTH")
    line = f"AUTH bob {PASSWORD}".encode()
    connection.send_packed_command([b"*1\r\n$%d\r\n%s\r\n" % (len(line), line)])
    with pytest.raises(redis.ResponseError, match="^unknown command 'AUTH' with a space") as error:
        connection.read_response()
    assert PASSWORD not in str(error.value)
