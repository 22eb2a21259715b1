"""The proxy key, the role `transfer`, and proxies that are defined by options."""

import shutil

import pytest

from harness import run_cidrel
from resp_client import RespClient, assert_error
from test_client_security import format_user, hash_password


@pytest.fixture
def small_cluster(start_cluster):
    return start_cluster("--replicas", 1, "--proxies", 1)


def test_files_of_a_proxy_reload_it_but_administer_no_replica(small_cluster, tmp_path):
    config_path = shutil.copy(small_cluster.config_path, tmp_path)
    (tmp_path / "secrets").mkdir()
    key_path = shutil.copy(small_cluster.directory / "secrets/proxy.keys", tmp_path / "secrets")
    run_cidrel("config", "check", "--name", "proxy-0", "--config", config_path)
    assert "proxy-0: reloaded" in run_cidrel("reload", "proxy-0", "--config", config_path).stdout
    # Without this key, `backup` fails before it reads the cluster key.
    shutil.copy(small_cluster.directory / "secrets/request-id.key", tmp_path / "secrets")
    for expected_error in "No such file", "expected a key of 64":
        for arguments in [("transfer-leader", "--to", "replica-0"), ("reload",),
                          ("backup", "--to", tmp_path / "backup")]:
            result = run_cidrel(*arguments, "--config", config_path, check=False)
            assert result.returncode == 1 and "cluster.keys" in result.stderr, result.stderr
            assert expected_error in result.stderr
        shutil.copy(key_path, tmp_path / "secrets/cluster.keys")


def test_cluster_without_a_proxy_key_is_told_the_upgrade_step(small_cluster):
    small_cluster.stop_node("proxy-0")
    key_path = small_cluster.directory / "secrets/proxy.keys"
    expected_text = key_path.read_text()
    key_path.unlink()
    for arguments in ("proxy", "--name", "proxy-0"), ("config", "check"):
        result = small_cluster.run_with_config(*arguments, check=False)
        assert result.returncode == 1 and "cidrel key derive" in result.stderr
    small_cluster.run_with_config("key", "derive")
    assert key_path.read_text() == expected_text

    key_path.write_text("0" * 72)
    assert "does not match" in small_cluster.run_with_config("config", "check", check=False).stderr
    small_cluster.start()
    assert small_cluster.connect_client().execute_command("LOG.TAIL") == 0


def test_options_of_an_unlisted_proxy_are_validated(tmp_path):
    run_cidrel("init", "--dir", tmp_path, "--replica", "127.0.0.1,a")
    for options, expected_error in [
            ("--name new", "no proxy named 'new'"),
            ("--name replica-0 --zone a", "already lists replica-0"),
            ("--name new --address 127.0.0.1:1", "zone: required"),
            ("--name ../new --zone a", "ASCII letters"),
            ("--name new --zone a --address 0.0.0.0:1", "wildcard"),
            ("--name new --zone a --address 127.0.0.1:1", "client_address: required")]:
        result = run_cidrel("proxy", "--config", tmp_path / "cluster.toml", *options.split(),
                            check=False)
        assert result.returncode == 1 and expected_error in result.stderr


def test_transfer_role_moves_money_but_creates_none(small_cluster):
    password_hash = hash_password("secret")
    with small_cluster.config_path.open("a") as file:
        file.write(format_user("checkout", password_hash, "transfer")
                   + format_user("treasury", password_hash, "write"))
    small_cluster.run_with_config("reload")
    with RespClient(small_cluster.get_client_port()) as client:
        def call_command(text):
            return client.call_command(*text.split())

        assert call_command("AUTH treasury secret") == "OK"
        assert call_command("LEDGER.TRANSACTION funding CREDIT a 100") == [1, b"ok", 0]
        assert call_command("AUTH checkout secret") == "OK"
        for text in ["LEDGER.CREDIT id a 1", "LEDGER.TRANSACTION funding CREDIT a 100",
                     "ledger.transaction id TRANSFER a b 1 credit a 1 DEBIT a 1 MEMO x"]:
            assert_error(call_command(text), "NOPERM", "CREDIT", "needs the role write")
        assert call_command("LOG.TAIL") == 1

        for text in ["LEDGER.TRANSFER id a b 10", "LEDGER.HOLD hold a 10",
                     "LEDGER.ADJUSTHOLD adjust hold 20", "LEDGER.CAPTURE capture hold 5 TO b KEEP",
                     "LEDGER.TRANSACTION fee CAPTURE hold 5 TO b KEEP TRANSFER b CREDIT 1",
                     "LEDGER.RELEASE release hold", "LEDGER.DEBIT debit a 1",
                     "LOG.APPEND append x"]:
            assert call_command(text)[1] == b"ok", text
        assert call_command("LEDGER.BALANCE a") == [9, b"ok", 79, 0]
