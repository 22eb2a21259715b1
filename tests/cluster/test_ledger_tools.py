"""The ledger recipes, `cidrel export`, `cidrel expire-holds`, SLOWLOG and audit events."""

import json
import os
import re
import subprocess
from pathlib import Path

import pytest
from harness import BINARY, REPOSITORY, run_cidrel, wait_until
from resp_client import RespClient, assert_error
from test_client_security import edit_config, format_user, hash_password

MAX_AMOUNT = 2**63 - 1


@pytest.fixture
def small_cluster(start_cluster):
    return start_cluster("--replicas", 1, "--proxies", 1)


def export_ledger(output_directory, *arguments):
    """Returns the parsed lines of each file, by its stem."""
    run_cidrel("export", "--to", output_directory, *arguments)
    return {path.stem: [json.loads(line) for line in sorted(path.read_bytes().splitlines())]
            for path in output_directory.glob("*.json*")}


def test_recipes_succeed_and_their_export_balances(small_cluster, tmp_path):
    client = small_cluster.connect_client()
    text = (REPOSITORY / "docs/ledger-recipes.md").read_text()
    replies = [client.execute_command(*line.split())
               for line in re.findall(r"^LEDGER\..*", text, re.MULTILINE)]
    assert [reply for reply in replies if reply[1] != b"ok"] == [[10, b"hold_not_found", 1]]
    assert [5, b"ok", 0, 1500] in replies and [8, b"ok", [b"order-7"]] in replies
    assert replies[-1][2] == [[-20000, 0], [19200, 0], [771, 0], [29, 0]]
    assert client.execute_command("LOG.READ", 9, 1) == [
        [9, [b"LEDGER.EXPIRE", b"expire-1", b"1800604800", b"order-7"], [9, b"ok", b"1"]]]
    log_id = small_cluster.get_node_status("proxy-0")["log_id"]
    assert client.execute_command("LOG.INFO") == [
        b"log_id", log_id.encode(), b"tail", 12, b"first_position", 1, b"archived_position", 0,
        b"first_deduplicated_position", 1]

    small_cluster.run_with_config("backup", "--to", tmp_path / "backup")
    files = export_ledger(tmp_path / "export", "--from", tmp_path / "backup", "--position", 4)
    assert files["manifest"] == [{
        "log_id": log_id, "position": 4, "accounts": 4, "holds": 1, "counters": 2,
        "sums": [{"currency": "USD", "accounts": 4, "balance": "0", "held": "1500"}]}]
    assert files["accounts"][0] == {"account": "alice", "balance": "19000", "held": "1500",
                                    "overdraft": "5000", "frozen": False, "currency": "USD"}
    assert files["holds"] == [{"position": 3, "account": "alice", "amount": "1500",
                               "hold_id": "order-7", "expires_at": "1800604800"}]
    assert files["counters"] == [{"counter": "captured:order-7", "window": "0", "total": "1000"},
                                 {"counter": "daily:alice", "window": "20833", "total": "2500"}]
    for name, position, message in ("late", 13, "last position 12"), ("export", 4, "not empty"):
        result = run_cidrel("export", "--from", tmp_path / "backup", "--to", tmp_path / name,
                            "--position", position, check=False)
        assert result.returncode == 1 and message in result.stderr


def test_export_before_the_checkpoint_and_into_the_archive(start_cluster, tmp_path):
    cluster = start_cluster("--replicas", 1, "--proxies", 1,
                            "--set=storage.checkpoint_interval_bytes=65536",
                            f"--set=log.archive_dir={tmp_path / 'archive'}")
    client = cluster.connect_client()
    for name in b"\xff\x00", 'ä"\n'.encode():
        client.execute_command("LEDGER.TRANSACTION", name, "CREDIT", name, MAX_AMOUNT,
                               "HOLD", name, 1, "MEMO", bytes(60_000))
    wait_until(lambda: cluster.get_node_status("replica-0")["checkpoint_index"] > 0)
    cluster.run_with_config("backup", "--to", tmp_path / "backup")
    client.execute_command("LEDGER.CREDIT", "late", "late", 7)
    wait_until(lambda: client.execute_command("LOG.INFO")[7] == 3)

    for position, options, balance in [
            (0, ("--position", 0), 0), (1, ("--position", 1), MAX_AMOUNT), (2, (), 2 * MAX_AMOUNT),
            (3, ("--archive-of", cluster.config_path), 2 * MAX_AMOUNT + 7)]:
        files = export_ledger(tmp_path / str(position), "--from", tmp_path / "backup", *options)
        manifest, = files["manifest"]
        assert manifest["position"] == position
        assert sum(int(row["balance"]) for row in manifest["sums"]) == balance
        assert sum(int(row["balance"]) for row in files["accounts"]) == balance
    assert files["holds"] == [{"position": 1, "account": {"base64": "/wA="}, "amount": "1"},
                              {"position": 2, "account": 'ä"\n', "amount": "1"}]


def test_due_holds_expire_after_a_restart_from_a_checkpoint(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1,
                            "--set=storage.checkpoint_interval_bytes=65536",
                            "--set=proxy.request_timeout_ms=120000")
    with RespClient(cluster.get_client_port()) as client:
        client.call_command("LEDGER.CREDIT", "deposit", "alice", 1000)
        client.call_pipeline([("LEDGER.HOLD", f"{number:0255}", "alice", 1, "EXPIRESAT",
                               number if number % 4 else MAX_AMOUNT) for number in range(400)])
    wait_until(lambda: cluster.get_node_status("replica-0")["checkpoint_index"] > 0)
    cluster.stop()
    cluster.start()
    result = run_cidrel("expire-holds", "--once",
                        f"--address=127.0.0.1:{cluster.get_client_port()}")
    assert result.stdout.endswith("released 300 holds in total\n")
    assert cluster.connect_client().execute_command("LEDGER.BALANCE", "alice")[2:] == [1000, 100]


@pytest.mark.release_only
def test_expiry_stops_at_a_jump_of_its_clock(small_cluster, tmp_path):
    client = small_cluster.connect_client()
    offset_path = tmp_path / "offset"
    offset_path.write_text("+0")
    for hold_id, tick in ("due", 1), ("fresh", int(offset_path.stat().st_mtime) + 86400):
        client.execute_command("LEDGER.TRANSACTION", hold_id, "CREDIT", "alice", 1,
                               "HOLD", "alice", 1, "EXPIRESAT", tick)
    environment = {
        **os.environ, "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(offset_path), "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    with subprocess.Popen([BINARY, "expire-holds", "--config", small_cluster.config_path],
                          text=True, env=environment, stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == "released 1 holds in total\n"
            (tmp_path / "new-offset").write_text("+2d")
            (tmp_path / "new-offset").replace(offset_path)
            assert "jumped forward" in process.communicate(timeout=60)[1]
        finally:
            process.kill()
    assert process.returncode == 3
    assert client.execute_command("LEDGER.GETHOLD", "fresh")[1] == b"ok"


def test_roles_slow_log_and_audit_events(start_cluster, tmp_path):
    cluster = start_cluster("--replicas", 1, "--proxies", 1, "--set=proxy.slow_command_us=0")
    password_hash = hash_password("secret")
    with cluster.config_path.open("a") as config:
        config.write(format_user("root", password_hash, "admin"))
        config.write(format_user("till", password_hash, "transfer"))
    cluster.run_with_config("reload")
    with RespClient(cluster.get_client_port()) as client:
        assert_error(client.call_command("LOG.TAIL"), "NOAUTH")
        assert_error(client.call_command("AUTH", b'x"\n\xff', "secret"), "WRONGPASS")
        client.call_command("AUTH", "till", "secret")
        for line in ("SLOWLOG LEN", "LEDGER.DEBIT r a 1 FORCE", "LEDGER.SETACCOUNT r a FROZEN 0",
                     "LEDGER.TRANSACTION r HOLD a 1 TRANSFER a b 1 FORCE",
                     "LEDGER.TRANSACTION r DELETECOUNTER c"):
            assert_error(client.call_command(*line.split()), "NOPERM")
        line = "LEDGER.TRANSACTION order INCREMENT c 0 1 1 HOLD secret 1 EXPIRESAT 1"
        assert client.call_command(*line.split()) == [1, b"insufficient_funds", 2]

    admin = cluster.connect_client(username="root", password="secret")
    entry, = admin.slowlog_get()
    times = re.fullmatch(rb"LEDGER.TRANSACTION order queue_us=(\d+) commit_us=(\d+)",
                         entry["command"]).groups()
    assert entry["duration"] == sum(map(int, times)) > 0
    assert (admin.slowlog_len(), admin.slowlog_reset(), admin.slowlog_len()) == (1, True, 0)
    edit_config(cluster, 'role = "transfer"', 'role = "read"')
    cluster.run_with_config("reload")
    cluster.run_with_config("backup", "--to", tmp_path / "backup")

    def list_events(node):
        complete_lines = cluster.read_log(node).split("\n")[:-1]
        events = [json.loads(line) for line in complete_lines if '"outcome"' in line]
        return {(event["user"], event["action"], event["outcome"], event["address"].split(":")[0])
                for event in events}

    wait_until(lambda: list_events("proxy-0") >= {
        ("", "LOG.TAIL", "NOAUTH", "127.0.0.1"), ('x"\n\ufffd', "AUTH", "WRONGPASS", "127.0.0.1"),
        ("till", "AUTH", "ok", "127.0.0.1"), ("root", "SLOWLOG RESET", "ok", "127.0.0.1"),
        ("till", "FORCE in LEDGER.DEBIT", "NOPERM", "127.0.0.1"), ("till", "add_user", "ok", ""),
        ("till", "change_role", "ok", "")})
    wait_until(lambda: list_events("replica-0") >= {
        ("cluster-key", action, "ok", "127.0.0.1") for action in ("reload", "backup")})
    assert "secret\"" not in cluster.read_log("proxy-0")
