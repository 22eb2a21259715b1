"""The card service of each language, while proxies and the leader are killed."""

import contextlib
import itertools
import os
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import REPOSITORY, run_command, wait_until
from test_client_examples import create_environment
from test_lost_hold_ids import trim_history
from test_salvage import SHORT_HISTORY, SMALL_CHECKPOINTS

pytestmark = pytest.mark.release_only

EXAMPLES = REPOSITORY / "examples"
DEPOSIT = 2**62 + 1  # A double cannot represent the balances.
# The examples' clients set timeouts and a reconnection policy. These launchers drop those options.
PYTHON_DEFAULTS_LAUNCHER = """
import redis, runpy, sys
from_url = redis.Redis.from_url
redis.Redis.from_url = lambda url, **options: from_url(url)
sys.path.insert(0, sys.argv[1])
runpy.run_module("card_service", run_name="__main__")
"""
# The connection breaks at the first LOG.READ.
PYTHON_FAULT_LAUNCHER = """
import redis, runpy, sys
execute = redis.client.Pipeline.execute
def fail_first_log_read(pipeline, **options):
    if pipeline.command_stack[0][0][0] != "LOG.READ":
        return execute(pipeline, **options)
    redis.client.Pipeline.execute = execute
    raise redis.ConnectionError()
redis.client.Pipeline.execute = fail_first_log_read
sys.path.insert(0, sys.argv[1])
runpy.run_module("card_service", run_name="__main__")
"""
NODE_DEFAULTS_LAUNCHER = """
const redis = require('redis');
require.cache[require.resolve('redis')].exports =
  { ...redis, createClient: ({ url }) => redis.createClient({ url }) };
require(process.argv[1]);
"""


@pytest.fixture(params=["python", "node", "go", "java"])
def service_commands(request, tmp_path):
    """The command lines of two instances. At least one has the library's default settings."""
    directory = EXAMPLES / request.param
    if request.param == "python":
        return [[sys.executable, directory / "card_service.py"],
                [sys.executable, "-c", PYTHON_DEFAULTS_LAUNCHER, directory]]
    if request.param == "node":
        script = directory / "card_service.js"
        return [["node", script], ["node", "-e", NODE_DEFAULTS_LAUNCHER, script]]
    if request.param == "go":
        run_command("go", "build", "-o", tmp_path / "card_service", cwd=directory,
                    env={**os.environ, "GO111MODULE": "off", "GOPATH": "/usr/share/gocode",
                         "GOCACHE": str(tmp_path / "cache")})
        return [[tmp_path / "card_service"]] * 2
    if not (classpath := os.environ.get("CIDREL_JEDIS_CLASSPATH")):
        pytest.skip("CIDREL_JEDIS_CLASSPATH is not set, and Debian has no Redis client for Java")
    run_command("javac", "-cp", classpath, "-d", tmp_path, *directory.glob("*.java"))
    return [["java", "-cp", f"{classpath}:{tmp_path}", "CardService"]] * 2


def list_exchanges(customer, round_index):
    """Returns (event, reply without the position) pairs. A round pays 80, of which 3 are fees."""
    order, shop = f"{customer}:{round_index}", f"{customer}:shop"
    before = DEPOSIT - 80 * round_index
    after = before - 80
    time = 86400 * round_index
    return [
        (f"authorize {order}:a {customer} 100 {time}", "ok 0"),
        (f"increment {order}:1 {order}:a 150", f"ok {before} 150"),
        (f"increment {order}:2 {order}:a {before + 1}", f"insufficient_funds {before} 150"),
        (f"capture {order}:3 {order}:a {shop} 70 2", "ok 0"),
        (f"capture {order}:4 {order}:a {shop} 81 2", "exceeds_hold 1"),
        (f"capture {order}:5 {order}:a {shop} 1 {DEPOSIT}", "insufficient_funds 2"),
        (f"capture {order}:6 {order}:a {shop} 50 2", "ok 0"),
        (f"refund {order}:7 {order}:6 50 {customer} {shop} 40 1", "ok 0"),
        (f"refund {order}:11 {order}:6 50 {customer} {shop} 11 1", "limit_exceeded 1"),
        (f"authorize {order}:b {customer} 25 {time}", "ok 0"),
        (f"void {order}:8 {order}:b", f"ok {after} 30"),
        (f"void {order}:9 {order}:a", f"ok {after} 0"),
        (f"capture {order}:10 {order}:a {shop} 1 1", "hold_not_found 1"),
    ]


def send_events(process, customer, transcript, stop_event):
    """Appends (event, reply) lines to `transcript`, and returns the number of rounds."""
    for round_index in itertools.count():
        if stop_event.is_set():
            return round_index
        exchanges = list_exchanges(customer, round_index)
        print(*(event for event, _ in exchanges), sep="\n", file=process.stdin, flush=True)
        for event, expected in exchanges:
            reply = process.stdout.readline()
            assert reply.split()[1:] == expected.split(), event
            transcript.append((event + "\n", reply))


def test_balances_are_exact_after_proxy_and_leader_kills(service_commands, start_cluster):
    cluster = start_cluster("--replicas", 3)
    environment = create_environment(cluster)
    commands = dict(zip(("alice", "bob"), service_commands))
    transcripts = {customer: [] for customer in commands}
    futures = {}
    stop_event = threading.Event()

    def wait_for_progress(*customers):
        for customer in customers or transcripts:
            transcript = transcripts[customer]
            target_length = len(transcript) + 24
            wait_until(lambda: len(transcript) >= target_length or futures[customer].done())
            assert not futures[customer].done(), futures[customer].result()

    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
        for customer, command in commands.items():
            cluster.connect_client().execute_command("LEDGER.CREDIT", customer, customer, DEPOSIT)
            process = stack.enter_context(subprocess.Popen(
                command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
            stack.callback(process.kill)
            futures[customer] = pool.submit(
                send_events, process, customer, transcripts[customer], stop_event)
        wait_for_progress()
        # Whichever proxy an instance uses, one of the two rounds kills it.
        for proxies in (("proxy-0", "proxy-1"), ("proxy-2",)):
            cluster.kill_nodes(cluster.wait_for_leader(), *proxies)
            # With default settings, node-redis may wait for its own proxy to return.
            wait_for_progress("alice")
            cluster.start()
            cluster.wait_until_ready()
            wait_for_progress()
        cluster.kill_nodes(cluster.wait_for_leader())
        wait_for_progress()
        stop_event.set()
        round_counts = {customer: future.result(timeout=60) for customer, future in futures.items()}

    for customer, command in commands.items():
        events, replies = map("".join, zip(*transcripts[customer][:48]))
        result = run_command(*command, input=events + "void x\n", env=environment, check=False)
        assert (result.returncode, result.stdout) == (1, replies)
        assert "wrong field count: void x" in result.stderr

    tail = sum(1 + len(transcript) for transcript in transcripts.values())
    balances = {"fees": 3 * sum(round_counts.values())}
    for customer, round_count in round_counts.items():
        balances |= {customer: DEPOSIT - 80 * round_count, f"{customer}:shop": 77 * round_count}
    client = cluster.connect_client()
    for account, balance in balances.items():
        assert client.execute_command("LEDGER.BALANCE", account) == [tail, b"ok", balance, 0]


def deliver_events(cluster, command, events):
    result = subprocess.run(command, input=events, env=create_environment(cluster),
                            capture_output=True, timeout=60)
    return result.returncode, result.stdout.decode().splitlines()


def test_unterminated_event_has_no_effect(service_commands, start_cluster):
    cluster = start_cluster("--replicas", 1)
    cluster.connect_client().execute_command("LEDGER.CREDIT", "deposit", "alice", 10**6)
    events = b"authorize a alice 1 0\r\nauthorize b alice 125000 1800000000\n"
    replies = ["2 ok 0", "3 ok 0"]
    assert deliver_events(cluster, service_commands[0], events[:-4]) == (1, replies[:1])
    assert deliver_events(cluster, service_commands[0], events) == (0, replies)


def test_fields_are_binary_strings(service_commands, start_cluster):
    cluster = start_cluster("--replicas", 1)
    client = cluster.connect_client()
    names = [b"k\xe4", b"k\xf6", b"k\xa0\x85\x1c\0", "k\xa0\u2028\ufffd".encode()]
    events = b"".join(b"authorize %s %s 5 86401\n" % (name, name) for name in names)
    assert deliver_events(cluster, service_commands[0], events)[0] == 0
    assert [entry[1] for entry in client.execute_command("LOG.READ", 1, 10)] == [
        [b"LEDGER.TRANSACTION", name, b"INCREMENT", b"1:" + name, b"0", b"1", b"20",
         b"HOLD", name, b"5", b"EXPIRESAT", b"691201"] for name in names]


def test_fee_may_be_zero(service_commands, start_cluster):
    cluster = start_cluster("--replicas", 1)
    cluster.connect_client().execute_command("LEDGER.CREDIT", "deposit", "alice", 100)
    events = (b"authorize a alice 50 0\ncapture b a shop 30 0\nrefund c b 30 alice shop 10 00\n"
              b"void d a\n")
    assert deliver_events(cluster, service_commands[0], events) == (
        0, ["2 ok 0", "3 ok 0", "4 ok 0", "5 ok 80 0"])


def deliver_exchanges(cluster, command, exchanges):
    """Checks each (event, reply without the position) pair, and returns the replies."""
    events = "".join(event + "\n" for event, _ in exchanges)
    exit_status, replies = deliver_events(cluster, command, events.encode())
    assert exit_status == 0
    assert [reply.split(maxsplit=1)[1] for reply in replies] == [reply for _, reply in exchanges]
    return replies


def test_daily_limit_holds_in_any_order_of_events(service_commands, start_cluster):
    cluster = start_cluster("--replicas", 1)
    customer = "c" * 120
    cluster.connect_client().execute_command("LEDGER.CREDIT", "deposit", customer, 100)
    first_day = 10**11 // 86400 - 2
    days = [first_day] * 20 + [first_day + 1, first_day, first_day + 1, 0]
    deliver_exchanges(cluster, service_commands[0], [
        (f"authorize a{index} {customer} 1 {86400 * day}",
         "limit_exceeded 1" if index == 21 else "ok 0") for index, day in enumerate(days)])


def test_invalid_number_has_no_effect(service_commands, start_cluster):
    cluster = start_cluster("--replicas", 1)
    events = [f"authorize a alice 1 {time}" for time in ("-1", "+1", "0x10", "1_0", 18 * 10**11)]
    for event in [*events, "refund r c 0x10 alice shop 1 0"]:
        assert deliver_events(cluster, service_commands[0], event.encode() + b"\n") == (1, [])
    assert cluster.connect_client().execute_command("LOG.TAIL") == 0


def test_refund_returns_only_what_its_capture_paid(service_commands, start_cluster):
    cluster = start_cluster("--replicas", 1)
    for account in ("alice", "shop", "fees"):
        cluster.connect_client().execute_command("LEDGER.CREDIT", account, account, 1000)
    exchanges = [
        ("capture declined absent shop 50 2", "hold_not_found 1"),
        ("refund r1 declined 50 alice shop 50 2", "limit_exceeded 1"),
        ("authorize hold alice 100 0", "ok 0"),
        ("refund early paid 50 alice shop 10 0", "limit_exceeded 1"),
        ("capture paid hold shop 50 2", "ok 0"),
        ("refund r2 paid 500 alice shop 51 0", "limit_exceeded 1"),
        ("refund r3 paid 50 alice shop 10 2", "ok 0"),
        ("refund r4 paid 50 alice shop 10 1", "limit_exceeded 2"),
        ("refund r5 paid 50 alice shop 40 0", "ok 0"),
        ("void v hold", "ok 1000 0")]
    replies = deliver_exchanges(cluster, service_commands[0], exchanges)
    assert deliver_exchanges(cluster, service_commands[0], exchanges) == replies


def test_close_events_free_every_counter(service_commands, start_cluster):
    cluster = start_cluster("--replicas", 1)
    client = cluster.connect_client()
    client.execute_command("LEDGER.CREDIT", "deposit", "alice", 100)
    exchanges = [
        ("authorize hold alice 100 86400", "ok 0"),
        ("capture paid hold shop 50 2", "ok 0"),
        ("refund r1 paid 50 alice shop 10 1", "ok 0"),
        ("close-day c1 alice 86401", "ok 0"),
        ("close-capture c2 paid", "ok 0"),
        ("refund r2 paid 50 alice shop 10 0", "limit_exceeded 1")]
    deliver_exchanges(cluster, service_commands[0], exchanges[:3])
    client.execute_command("LEDGER.TRANSACTION", "manual", "DELETECOUNTER", "fee:paid")
    replies = deliver_exchanges(cluster, service_commands[0], exchanges)
    assert deliver_exchanges(cluster, service_commands[0], exchanges) == replies
    for counter in "1:alice", "capture:paid", "fee:paid", "refunds:paid", "rebates:paid":
        assert client.execute_command("LEDGER.GETCOUNTER", counter)[2:] == [0, 0]


def test_refund_with_the_id_of_another_event_is_refused(service_commands, start_cluster):
    cluster = start_cluster("--replicas", 1)
    cluster.connect_client().execute_command("LEDGER.CREDIT", "deposit", "alice", 100)
    deliver_exchanges(cluster, service_commands[0], [
        ("authorize hold alice 100 0", "ok 0"),
        ("refund early absent 50 alice shop 10 1", "limit_exceeded 1")])
    for event_id in b"deposit", b"hold", b"early":
        event = b"refund %s absent 50 alice shop 20 1\n" % event_id
        assert deliver_events(cluster, service_commands[0], event) == (1, [])


def test_redelivered_refund_gets_its_reply_after_a_trim(service_commands, start_cluster):
    cluster = start_cluster("--replicas", 1, SHORT_HISTORY, SMALL_CHECKPOINTS)
    exchanges = [("refund early absent 50 alice shop 10 1", "limit_exceeded 1")]
    replies = deliver_exchanges(cluster, service_commands[0], exchanges)
    trim_history(cluster, 1)
    assert deliver_exchanges(cluster, service_commands[0], exchanges) == replies
    if service_commands[0][0] == sys.executable:
        command = [sys.executable, "-c", PYTHON_FAULT_LAUNCHER, EXAMPLES / "python"]
        assert deliver_exchanges(cluster, command, exchanges) == replies


def test_capture_whose_refunds_cannot_be_counted_has_no_effect(service_commands, start_cluster):
    cluster = start_cluster("--replicas", 1)
    event = b"capture %s hold shop 1 0\n" % (b"c" * 121)
    assert deliver_events(cluster, service_commands[0], event) == (1, [])
    assert cluster.connect_client().execute_command("LOG.TAIL") == 0


@pytest.mark.parametrize("service_commands", ["python", "go", "java"], indirect=True)
def test_malformed_url_is_reported_without_its_password(service_commands):
    for password in "sesame/sesame", "sesame,sesame":
        result = run_command(*service_commands[0], input="void a hold\n", check=False, env={
            **os.environ, "CIDREL_PROXIES": f"redis://user:{password}@127.0.0.1:1"})
        assert result.returncode == 1 and "malformed URL" in result.stderr
        assert "sesame" not in result.stderr


def test_unwritable_reply_stops_the_service(service_commands, start_cluster):
    cluster = start_cluster("--replicas", 1)
    with open("/dev/full", "wb") as full_device:
        result = subprocess.run(service_commands[0], input=b"void a hold\nvoid b hold\n",
                                stdout=full_device, env=create_environment(cluster), timeout=120)
    assert result.returncode != 0
    assert cluster.connect_client().execute_command("LOG.TAIL") == 1


@pytest.mark.parametrize("service_commands", ["java"], indirect=True)
def test_reply_may_take_three_seconds(service_commands):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(60)
        url = f"redis://127.0.0.1:{listener.getsockname()[1]}"
        with subprocess.Popen(service_commands[0], env={**os.environ, "CIDREL_PROXIES": url},
                              stdin=subprocess.PIPE) as service:
            try:
                service.stdin.write(b"void a b\n")
                service.stdin.flush()
                with listener.accept()[0] as connection:
                    while b"LEDGER.RELEASE" not in (request := connection.recv(1000)):
                        connection.sendall(b"+OK\r\n" * request.count(b"*"))
                    connection.settimeout(3)
                    with pytest.raises(TimeoutError):
                        connection.recv(1)
            finally:
                service.kill()


@pytest.mark.parametrize("service_commands", ["go"], indirect=True)
def test_unanswered_login_times_out(service_commands):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(60)
        url = f"redis://:password@127.0.0.1:{listener.getsockname()[1]}"
        with subprocess.Popen(service_commands[0], env={**os.environ, "CIDREL_PROXIES": url},
                              stdin=subprocess.PIPE) as service:
            try:
                service.stdin.write(b"void a b\n")
                service.stdin.flush()
                with listener.accept()[0] as first, listener.accept()[0] as second:
                    assert b"AUTH" in first.recv(100) and b"AUTH" in second.recv(100)
            finally:
                service.kill()
