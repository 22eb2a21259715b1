"""examples/python/statements.py on a real PostgreSQL, across kills and a change of log_id."""

import contextlib
import json
import os
import random
import runpy
import shutil
import subprocess
import sys
import tempfile
from datetime import datetime, timedelta, timezone
from pathlib import Path
from unittest import mock

import psycopg
import pytest
import redis
from harness import REPOSITORY, run_command, wait_until
from test_client_examples import create_environment, start_example
from test_log_identity import REPLICAS, accept_loss, replace_disks, wait_for_position

pytestmark = pytest.mark.release_only

COMMAND = (sys.executable, REPOSITORY / "examples/python/statements.py")
ACCOUNTS = (b"alice", b"MEMO", b"KEEP", b"TO", b"'\x00\xff")


class Postgres:
    """A server that listens only on a Unix socket in `directory`."""

    def __init__(self, directory):
        self.directory = directory
        self.user = "nobody" if os.geteuid() == 0 else None  # PostgreSQL does not run as root.
        if self.user:
            shutil.chown(directory, self.user)
        self.run_pg_ctl("initdb", "-o", "--no-sync --auth=trust --username=test --locale=C -E UTF8")

    def run_pg_ctl(self, *arguments):
        binary = max(Path("/usr/lib/postgresql").glob("*/bin/pg_ctl"))
        run_command(binary, "-D", "data", *arguments, user=self.user, cwd=self.directory)

    def start_server(self):
        self.run_pg_ctl("start", "-l", "log", "-o", f"-h '' -k {self.directory}")

    def crash_server(self):
        self.run_pg_ctl("stop", "-m", "immediate")


@pytest.fixture
def postgres(monkeypatch):
    with tempfile.TemporaryDirectory() as directory:
        for name in [name for name in os.environ if name.startswith("PG")]:
            monkeypatch.delenv(name)
        for name, value in (("PGHOST", directory), ("PGUSER", "test"), ("PGDATABASE", "postgres")):
            monkeypatch.setenv(name, value)
        server = Postgres(directory)
        server.start_server()
        yield server
        server.crash_server()


def fetch_rows(query):
    with psycopg.connect() as database:
        return database.execute(query).fetchall()


def run_example(cluster, *arguments, **options):
    return run_command(*COMMAND, *arguments, env=create_environment(cluster), **options)


def start_follower(cluster):
    return start_example(cluster, *COMMAND, "follow")


def send_writes(cluster, prefix, count):
    """Sends `count` random writes of every kind."""
    generator = random.Random(prefix)
    hold_ids = ["unknown"]

    def draw_operation():
        payer, payee = generator.sample(ACCOUNTS, 2)
        hold_id, amount = generator.choice(hold_ids[-4:]), generator.choice((5, 10, 20))
        return generator.choice((
            ("CREDIT", payee, 4 * amount), ("DEBIT", payer, amount), ("RELEASE", hold_id),
            ("TRANSFER", payer, payee, amount), ("ADJUSTHOLD", hold_id, amount),
            ("TRANSFER", payer, payee, amount, "FORCE"),
            ("ADJUSTHOLD", hold_id, amount, "EXPIRESAT", amount),
            ("SETACCOUNT", payer, "OVERDRAFT", amount, "FROZEN", 0),
            ("CAPTURE", hold_id, amount, *generator.choice(((), ("TO", payee)))),
            ("CAPTURE", hold_id, amount, *generator.choice(((), ("TO", payee))), "KEEP")))

    pipeline = cluster.connect_client(2).pipeline(transaction=False)
    for index in range(count):
        request_id = f"{prefix}-{index}"
        name, *arguments = generator.choice((
            draw_operation(), draw_operation(), ("HOLD", generator.choice(ACCOUNTS), 20),
            ("TRANSACTION", *draw_operation(), *draw_operation()), ("EXPIRE", 10, *hold_ids[-3:]),
            ("TRANSACTION", "INCREMENT", "MEMO", 0, 1, 9, "HOLD", generator.choice(ACCOUNTS), 5,
             "EXPIRESAT", index % 20, "DELETECOUNTER", "CREDIT")))
        if index == 0:
            pipeline.execute_command("LOG.APPEND", request_id, "CREDIT")
        elif index == 1:
            pipeline.execute_command("REQUEST.CANCEL", request_id)
        else:
            pipeline.execute_command(f"LEDGER.{name}", request_id, *arguments,
                                     *generator.choice(((), ("MEMO", "KEEP"))))
        if "HOLD" in (name, *arguments):
            hold_ids.append(request_id)
    pipeline.execute()


def assert_projection_matches_ledger(cluster):
    client = cluster.connect_client(2)
    tail = client.execute_command("LOG.TAIL")
    wait_until(lambda: fetch_rows("SELECT position FROM feed_cursor") == [(tail,)])
    assert fetch_rows("SELECT count(*), max(position) FROM entries") == [(tail, tail)]
    balances = dict(fetch_rows("SELECT account, sum(amount) FROM postings GROUP BY account"))
    held = dict(fetch_rows("SELECT account, sum(amount) FROM open_holds GROUP BY account"))
    for account in {*ACCOUNTS, *balances}:
        assert client.execute_command("LEDGER.BALANCE", account) == [
            tail, b"ok", balances.get(account, 0), held.get(account, 0)]
    for hold_id, *hold in fetch_rows("SELECT hold_id, account, amount FROM open_holds"):
        assert client.execute_command("LEDGER.GETHOLD", hold_id) == [tail, b"ok", *hold]


@contextlib.contextmanager
def start_blocked_follower(cluster):
    """Yields a follower that has written a part of a batch, and waits for a table lock."""
    with contextlib.closing(psycopg.connect()) as database:
        database.execute("LOCK hold_versions")
        with start_follower(cluster) as follower:
            wait_until(lambda: fetch_rows("SELECT 1 FROM pg_locks WHERE NOT granted "
                                          "AND relation = 'hold_versions'::regclass"))
            yield follower


def test_each_entry_is_projected_once_across_kills(postgres, start_cluster):
    cluster = start_cluster("--replicas", 3)
    run_example(cluster, "init")
    send_writes(cluster, "first", 500)
    with start_blocked_follower(cluster) as follower:
        follower.kill()
    with start_blocked_follower(cluster) as follower:
        postgres.crash_server()
        postgres.start_server()
        assert follower.wait(timeout=60) == 1
    with start_follower(cluster) as first, start_follower(cluster) as second:
        assert_projection_matches_ledger(cluster)
        send_writes(cluster, "second", 300)
        cluster.kill_nodes(cluster.wait_for_leader(), *cluster.list_node_names("proxies"))
        cluster.start()
        send_writes(cluster, "third", 100)
        assert_projection_matches_ledger(cluster)
        assert (first.poll(), second.poll()) == (None, None)


def test_statement_lists_the_postings_of_its_period(postgres, start_cluster):
    cluster = start_cluster("--replicas", 1)
    client = cluster.connect_client()
    run_example(cluster, "init")
    stale_id = "h" * 255
    for text in ("CREDIT deposit alice 100", f"HOLD {stale_id} alice 50", "HOLD racing alice 5",
                 f"TRANSACTION sale CAPTURE {stale_id} 30 TO shop KEEP TRANSFER alice fees 1",
                 "DEBIT declined alice 1000", "DEBIT late alice 2", "HOLD fresh alice 7"):
        client.execute_command(*f"LEDGER.{text}".split())
    with start_follower(cluster):
        assert_projection_matches_ledger(cluster)
    times = dict(fetch_rows("SELECT position, time FROM entries"))
    statement = json.loads(run_example(cluster, "statement", "alice", times[4], times[6]).stdout)
    assert (statement["opening_balance"], statement["closing_balance"]) == (100, 69)
    assert statement["postings"] == [
        {"position": 4, "time": times[4].isoformat(), "request_id": "sale", "amount": amount}
        for amount in (-30, -1)]


def test_changed_log_id_stops_the_projection_until_a_rewind(postgres, start_cluster):
    cluster = start_cluster("--replicas", 3)
    client = cluster.connect_client()
    run_example(cluster, "init")
    client.execute_command("LEDGER.CREDIT", "deposit", "bob", 100)
    client.execute_command("LEDGER.HOLD", "reopened", "bob", 60)
    send_writes(cluster, "kept", 248)
    wait_for_position(cluster, 250, *REPLICAS)
    cluster.stop_node("replica-2")
    client.execute_command("LEDGER.CAPTURE", "lost-capture", "reopened", 10)
    send_writes(cluster, "lost", 249)
    with start_follower(cluster) as follower:
        assert_projection_matches_ledger(cluster)
        replace_disks(cluster, "replica-0", "replica-1")
        cluster.start_node("replica-2")
        cluster.get_node_status("replica-2")
        accept_loss(cluster)
        log_id = cluster.get_node_status("proxy-0")["log_id"]
        wait_until(lambda: {n.get("log_id") for n in cluster.get_status().values()} == {log_id})
        # From position 252 on, the new log has the same commands as the old one.
        cluster.connect_client().execute_command("LEDGER.DEBIT", "new-debit", "bob", 1)
        send_writes(cluster, "lost", 300)
        assert follower.wait(timeout=60) == 1
    for arguments in (["follow"], ["rewind", "wrong-id"]):
        result = run_example(cluster, *arguments, check=False)
        assert result.returncode == 1 and f"rewind {log_id}" in result.stderr
    old_entries = fetch_rows("SELECT * FROM entries WHERE position > 250 ORDER BY position")

    assert "250 entries after position 250" in run_example(cluster, "rewind", log_id).stdout
    lost_rows = fetch_rows("SELECT * FROM lost_entries ORDER BY position")
    assert [row[1:] for row in lost_rows] == old_entries
    with start_follower(cluster):
        assert_projection_matches_ledger(cluster)
    assert fetch_rows("SELECT amount FROM open_holds WHERE hold_id = 'reopened'") == [(60,)]


def test_rewind_finds_a_difference_before_many_equal_entries(postgres, start_cluster):
    """A recovery from a follower can reorder two writes, and keep all later ones."""
    cluster = start_cluster("--replicas", 1)
    run_example(cluster, "init")
    send_writes(cluster, "kept", 500)
    with start_follower(cluster):
        assert_projection_matches_ledger(cluster)
    execute_sql("UPDATE entries SET command = other.command FROM entries AS other "
                "WHERE entries.position IN (3, 4) AND other.position = 7 - entries.position")
    log_id = cluster.get_node_status("proxy-0")["log_id"]
    assert "498 entries after position 2 " in run_example(cluster, "rewind", log_id).stdout


def test_rewind_does_not_need_the_oldest_entries(postgres, start_cluster, tmp_path):
    cluster = start_cluster("--replicas", 1, "--set", f"log.archive_dir={tmp_path / 'archive'}",
                            "--set", "log.retention_bytes=200000",
                            "--set", "storage.checkpoint_interval_bytes=65536")
    run_example(cluster, "init")
    project_writes(cluster, *(("LOG.APPEND", index, os.urandom(500)) for index in range(1000)))
    wait_until(lambda: cluster.get_metric("replica-0", "history_first_position") > 200)
    cluster.stop()
    min(tmp_path.glob("archive/**/*.segment")).unlink()
    cluster.start()
    log_id = cluster.get_node_status("proxy-0")["log_id"]
    result = run_example(cluster, "rewind", log_id)
    assert "moved 0 entries" in result.stdout and "the comparison ends" in result.stderr


def execute_sql(statement):
    with psycopg.connect(autocommit=True) as database:
        database.execute(statement)


def project_writes(cluster, *commands):
    """Sends `commands`, and runs `follow` until it has projected the whole log."""
    client = cluster.connect_client()
    for words in commands:
        client.execute_command(*words)
    tail = client.execute_command("LOG.TAIL")
    with start_follower(cluster) as follower:
        wait_until(lambda: follower.poll() is not None
                   or fetch_rows("SELECT position FROM feed_cursor") == [(tail,)])
        assert follower.poll() is None


def test_client_checks_the_host_name_for_every_spelling_of_the_scheme(monkeypatch):
    monkeypatch.setenv("CIDREL_PROXIES", "rediss://localhost:1,REDISS://localhost:2")
    client = runpy.run_path(str(COMMAND[1].with_name("cidrel_client.py")))["CidrelClient"]()
    assert [proxy.connection_pool.make_connection().check_hostname
            for proxy in client.proxies] == [True, True]


@pytest.mark.parametrize("name", [b"PAYOUT.UPTO", b"LEDGER.SWEEP", b"CREDIT"])
def test_projection_stops_at_an_extension_command_with_any_status(name):
    projection = runpy.run_path(str(COMMAND[1].with_name("projection.py")))
    for status in (b"partial", b"ok"):
        entry = projection["parse_entry"](1, [name, b"id", b"alice", b"5"], [1, status], 0)
        with pytest.raises(ValueError, match="unknown command .* at position 1"):
            projection["project_entry"](mock.Mock(), entry)


def test_client_sends_nothing_to_another_log(start_cluster):
    cluster = start_cluster("--replicas", 1)
    log_id = cluster.get_node_status("proxy-0")["log_id"]
    script = ("import sys, cidrel_client\n"
              f"client = cidrel_client.CidrelClient(expected_log_id='{log_id}')\n"
              "for line in sys.stdin:\n"
              "    print(client.run_command('LOG.APPEND', line, '')[0], flush=True)")
    with subprocess.Popen([sys.executable, "-Bc", script], cwd=COMMAND[1].parent, text=True,
                          env=create_environment(cluster), stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        print("old", file=process.stdin, flush=True)
        assert process.stdout.readline() == "1\n"
        cluster.stop()
        cluster.reformat_replicas()
        cluster.start()
        assert "LogChangedError" in process.communicate("new\n", timeout=90)[1]
    assert cluster.connect_client().execute_command("LOG.TAIL") == 0


def test_binary_account_in_a_sql_ascii_database(postgres, start_cluster, monkeypatch):
    execute_sql("CREATE DATABASE legacy TEMPLATE template0 ENCODING 'SQL_ASCII'")
    monkeypatch.setenv("PGDATABASE", "legacy")
    cluster = start_cluster("--replicas", 1)
    run_example(cluster, "init")
    project_writes(cluster, ("LEDGER.CREDIT", "deposit", b"b\xe4cker", 100))
    result = run_example(cluster, "statement", "b\udce4cker", "2000-01-01", "infinity")
    assert json.loads(result.stdout)["closing_balance"] == 100


def test_statement_in_a_database_with_another_date_style(postgres, start_cluster, monkeypatch):
    monkeypatch.setenv("PGDATESTYLE", "German")
    cluster = start_cluster("--replicas", 1)
    run_example(cluster, "init")
    project_writes(cluster, ("LEDGER.CREDIT", "deposit", "alice", 100))
    result = run_example(cluster, "statement", "alice", "2000-01-01", "infinity")
    assert json.loads(result.stdout)["closing_balance"] == 100


def test_projection_in_a_database_with_backslash_escapes(postgres, start_cluster):
    execute_sql("ALTER DATABASE postgres SET standard_conforming_strings = off")
    cluster = start_cluster("--replicas", 1)
    run_example(cluster, "init")
    project_writes(cluster, ("LEDGER.CREDIT", "deposit", "alice", 100))
    result = run_example(cluster, "statement", "alice", "2000-01-01", "infinity")
    assert json.loads(result.stdout)["postings"][0]["request_id"] == "deposit"
    (log_id,), = fetch_rows("SELECT log_id FROM feed_cursor")
    assert "moved 0 entries" in run_example(cluster, "rewind", log_id).stdout


def test_rewind_on_a_trimmed_log_in_a_repeated_hour(postgres, start_cluster, create_cluster,
                                                    tmp_path):
    execute_sql("ALTER DATABASE postgres SET timezone = 'Europe/Berlin'")
    source = start_cluster("--replicas", 1, "--enable-faults")
    offset = datetime(2025, 10, 26, 0, 10, tzinfo=timezone.utc) - datetime.now(timezone.utc)
    source.inject_fault("clock", "proxy-2", f"--offset-us={offset // timedelta(microseconds=1)}")
    run_example(source, "init")
    send_writes(source, "kept", 300)
    source.run_with_config("backup", "--to", tmp_path / "backup")
    send_writes(source, "lost", 50)
    project_writes(source)
    target = create_cluster()
    target.start("--replicas", 1)
    target.stop()
    shutil.rmtree(target.directory / "data")
    shutil.copy(tmp_path / "backup/request-id.key", target.directory / "secrets")
    target.run_with_config("restore", "--from", tmp_path / "backup", "--name", "replica-0",
                           "--log-from", 290)
    target.start()
    with pytest.raises(redis.ResponseError, match="TRIMMED"):
        target.connect_client().execute_command("LOG.READ", 289, 1)
    result = run_example(target, "rewind", target.get_node_status("proxy-0")["log_id"])
    assert "moved 50 entries after position 300" in result.stdout
