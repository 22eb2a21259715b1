"""Every command, reply, error and limit of docs/commands.md, in RESP2 and RESP3."""

import time

import pytest
from resp_client import RespClient, assert_error, create_id

MAX_AMOUNT = 2**63 - 1


@pytest.fixture(params=[2, 3], ids=["resp2", "resp3"])
def client(request, shared_cluster):
    with RespClient(shared_cluster.get_client_port()) as connection:
        connection.call_command("HELLO", request.param)
        yield connection


@pytest.fixture
def other_client(shared_cluster):
    with RespClient(shared_cluster.get_client_port(1)) as connection:
        yield connection


def run_write(client, name, *arguments):
    """Uses a new request ID, and returns the reply after its position."""
    tail = client.call_command("LOG.TAIL")
    reply = client.call_command(name, create_id(), *arguments)
    assert reply[0] == tail + 1, reply
    return reply[1:]


def create_account(client, balance):
    account = create_id()
    assert run_write(client, "LEDGER.CREDIT", account, balance) == [b"ok", balance, 0]
    return account


def test_credit_debit_and_transfer(client):
    account, full_account = create_account(client, 100), create_account(client, MAX_AMOUNT)
    payee = create_id()
    assert run_write(client, "LEDGER.DEBIT", account, 101) == [b"insufficient_funds", 100, 0]
    assert run_write(client, "ledger.debit", account, "0030") == [b"ok", 70, 0]
    assert run_write(client, "LEDGER.CREDIT", full_account, 1) == [b"overflow", MAX_AMOUNT, 0]
    assert run_write(client, "LEDGER.TRANSFER", account, full_account, 71) == \
        [b"insufficient_funds", 70, 0]
    assert run_write(client, "LEDGER.TRANSFER", account, full_account, 1) == [b"overflow", 70, 0]
    assert run_write(client, "LEDGER.TRANSFER", account, payee, 20, "memo", "") == [b"ok", 50, 0]
    tail = client.call_command("LOG.TAIL")
    assert client.call_command("LEDGER.BALANCE", payee) == [tail, b"ok", 20, 0]
    assert client.call_command("LEDGER.BALANCE", payee.upper() + "X") == [tail, b"ok", 0, 0]


def test_hold_capture_and_release(client):
    account, full_account = create_account(client, 100), create_account(client, MAX_AMOUNT)
    first, second, declined, merchant = (create_id() for _ in range(4))
    assert client.call_command("LEDGER.HOLD", first, account, 60)[1:] == [b"ok", 100, 60]
    assert client.call_command("LEDGER.HOLD", declined, account, 41)[1:] == \
        [b"insufficient_funds", 100, 60]
    position, *reply = client.call_command("LEDGER.HOLD", second, account, 40)
    assert reply == [b"ok", 100, 100]
    assert client.call_command("LEDGER.GETHOLD", first) == [position, b"ok", account.encode(), 60]
    assert client.call_command("LEDGER.GETHOLD", declined) == [position, b"hold_not_found"]
    assert run_write(client, "LEDGER.DEBIT", account, 1) == [b"insufficient_funds", 100, 100]
    assert run_write(client, "LEDGER.CAPTURE", first, 61, "TO", full_account) == \
        [b"exceeds_hold", 100, 100]
    assert run_write(client, "LEDGER.CAPTURE", first, 1, "TO", full_account) == \
        [b"overflow", 100, 100]
    assert run_write(client, "LEDGER.CAPTURE", first, 25, "to", merchant) == [b"ok", 75, 40]
    assert run_write(client, "LEDGER.CAPTURE", first, 1) == [b"hold_not_found", 0, 0]
    assert run_write(client, "LEDGER.RELEASE", second) == [b"ok", 75, 0]
    assert run_write(client, "LEDGER.RELEASE", second) == [b"hold_not_found", 0, 0]
    assert client.call_command("LEDGER.BALANCE", merchant)[1:] == [b"ok", 25, 0]


def test_retry_returns_the_original_reply_and_a_different_command_conflicts(client, other_client):
    account, request_id = create_account(client, 5), create_id()
    reply = client.call_command("LEDGER.DEBIT", request_id, account, 7)
    assert reply[1] == b"insufficient_funds"
    run_write(client, "LEDGER.CREDIT", account, 100)
    assert other_client.call_command("ledger.debit", request_id, account, "007") == reply
    assert other_client.call_command("REQUEST.GET", request_id) == reply
    assert other_client.call_command("REQUEST.CANCEL", request_id) == reply
    for words in [("LEDGER.DEBIT", request_id, account, 8),
                  ("LEDGER.CREDIT", request_id, account, 7),
                  ("LEDGER.DEBIT", request_id, account, 7, "MEMO", "")]:
        assert_error(client.call_command(*words), "IDCONFLICT")
    assert_error(client.call_command("LEDGER.DEBIT", request_id, account, 0), "ERR")
    assert client.call_command("LOG.TAIL") == reply[0] + 1


def test_concurrent_attempts_share_one_position(client, other_client):
    for _ in range(50):
        request_id = create_id()
        client.send_command("LOG.APPEND", request_id, "x")
        assert other_client.call_command("LOG.APPEND", request_id, "x") == client.read_reply()


def test_cancel_settles_an_unknown_id(client):
    request_id = create_id()
    assert client.call_command("REQUEST.GET", request_id) is None
    reply = client.call_command("REQUEST.CANCEL", request_id)
    assert reply == [client.call_command("LOG.TAIL"), b"cancelled"]
    assert client.call_command("LEDGER.CREDIT", request_id, "a", 1) == reply
    assert client.call_command("LOG.READ", reply[0], 1) == \
        [[reply[0], [b"REQUEST.CANCEL", request_id.encode()], reply]]


def test_largest_arguments_are_accepted_and_binary_safe(client):
    request_id = (b"\r\n\0\xff" + create_id().encode()).ljust(255, b"$")
    account, memo = request_id[:128], bytes(range(256)) * 256
    words = [b"LEDGER.CREDIT", request_id, account, b"1", b"MEMO", memo]
    reply = client.call_command(*words)
    assert reply[1:] == [b"ok", 1, 0]
    assert client.call_command("LOG.READ", reply[0], 10000) == [[reply[0], words, reply]]
    assert run_write(client, "LOG.APPEND", memo) == [b"ok"]
    assert run_write(client, "LOG.APPEND", "") == [b"ok"]


def test_invalid_commands_get_err_and_no_position(client):
    tail = client.call_command("LOG.TAIL")
    amounts = ["12.50", "1e3", "+5", "-5", "0", "", " 5", MAX_AMOUNT + 1, "9" * 30]
    for amount in amounts:
        assert_error(client.call_command("LEDGER.CREDIT", "id", "a", amount), "ERR", "amount")
    for words in [
        (), ("GET", "key"), (b"BAD\r\n+OK",), ("LOG.APPEND", "id"), ("LOG.APPEND", "", "x"),
        ("LOG.APPEND", "i" * 256, "x"), ("LOG.APPEND", "id", "x" * 65537),
        ("LOG.APPEND", "id", "x" * 1_000_000), ("LOG.APPEND", *["x"] * 50_000),
        ("LEDGER.CREDIT", "id", "", 1), ("LEDGER.CREDIT", "id", "a" * 129, 1),
        ("LEDGER.CREDIT", "id", "a", 1, "MEMO"), ("LEDGER.CREDIT", "id", "a", 1, "TO", "b"),
        ("LEDGER.CREDIT", "id", "a", 1, "MEMO", "m" * 65537),
        ("LEDGER.TRANSFER", "id", "a", "a", 1), ("LEDGER.BALANCE",), ("LOG.TAIL", 1),
        ("LOG.READ", 1), ("LOG.READ", 0, 1), ("LOG.READ", 1, 0), ("LOG.READ", 1, 10001),
        ("LOG.READ", 1, 1, "BLOCK"), ("LOG.READ", 1, 1, "BLOCK", -1), ("LOG.READ", 1, 1, "X"),
        ("SELECT", 1), ("ECHO",), ("PING", 1, 2), ("CLIENT", "X"), ("CLIENT", "SETNAME", "a b"),
        ("COMMAND", "X"), ("HELLO", 2, "AUTH", "user"), ("AUTH", "password"),
    ]:
        assert_error(client.call_command(*words), "ERR")
    assert client.call_command("LOG.TAIL") == tail


def test_pipeline_takes_effect_and_is_answered_in_order(client):
    account, tail = create_id(), client.call_command("LOG.TAIL")
    commands = []
    for index in range(300):
        commands += [("LEDGER.CREDIT", create_id(), account, 1), ("ECHO", index), ("NOPE",),
                     ("LEDGER.BALANCE", account), ("LOG.READ", tail + index + 1, 5)]
    replies = client.call_pipeline(commands)
    for index in range(300):
        credit, echo, error, balance, entries = replies[5 * index:5 * index + 5]
        assert credit == balance == [tail + index + 1, b"ok", index + 1, 0]
        assert echo == str(index).encode()
        assert_error(error, "ERR", "NOPE")
        assert [entry[2] for entry in entries] == [credit]


def test_log_read_returns_canonical_entries(client, other_client):
    request_id, hold_id = create_id(), create_id()
    start_time = time.time()
    reply = client.call_command("ledger.capture", request_id, hold_id, "07", "to", "b", "memo", "m")
    words = f"LEDGER.CAPTURE {request_id} {hold_id} 7 TO b MEMO m".encode().split()
    position = reply[0]
    assert other_client.call_command("LOG.READ", position, 5) == [[position, words, reply]]
    [entry] = client.call_command("log.read", position, 1, "withtime", "block", 0)
    assert entry[:3] == [position, words, reply]
    assert abs(entry[3] / 1e6 - start_time) < 60
    assert client.call_command("LOG.READ", position + 1, 5) == []
    assert client.call_command("LOG.READ", MAX_AMOUNT, 10000) == []


def test_log_read_bounds_its_reply_and_continues_without_gaps(client):
    replies = client.call_pipeline([("LOG.APPEND", create_id(), "x" * 65536) for _ in range(100)])
    positions, page_count = [], 0
    while entries := client.call_command("LOG.READ", replies[0][0] + len(positions), 10000):
        positions += [entry[0] for entry in entries]
        page_count += 1
    assert positions == [reply[0] for reply in replies]
    assert page_count > 1


def test_blocked_read_ends_with_an_entry_or_its_timeout(shared_cluster, client):
    position = client.call_command("LOG.TAIL") + 1
    start_time = time.monotonic()
    assert client.call_command("LOG.READ", position, 1, "BLOCK", 100) == []
    assert time.monotonic() - start_time >= 0.1
    readers = [RespClient(shared_cluster.get_client_port(index % 3)) for index in range(300)]
    for reader in readers:
        reader.send_command("LOG.READ", position, 10, "BLOCK", 0)
        reader.send_command("LOG.TAIL")
    readers.pop().close()
    time.sleep(0.2)
    reply = client.call_command("LOG.APPEND", create_id(), "x")
    for reader in readers:
        with reader:
            assert [entry[2] for entry in reader.read_reply()] == [reply]
            assert reader.read_reply() == position


def test_connection_commands(shared_cluster, client):
    assert client.call_command("PING") == "PONG"
    assert client.call_command("ping", "x") == client.call_command("ECHO", "x") == b"x"
    assert client.call_command("SELECT", 0) == "OK"
    assert client.call_command("AUTH", "default", "anything") == "OK"
    assert client.call_command("CLIENT", "GETNAME") is None
    assert client.call_command("CLIENT", "SETNAME", "checkout") == "OK"
    assert client.call_command("CLIENT", "GETNAME") == b"checkout"
    assert client.call_command("CLIENT", "SETINFO", "LIB-NAME", "x") == "OK"
    cluster_id = shared_cluster.read_config()["cluster_id"]
    assert f"cluster_id:{cluster_id}\r\n".encode() in client.call_command("INFO")
    assert len(client.call_command("COMMAND")) == client.call_command("COMMAND", "COUNT")
    tail, missing = client.call_command("COMMAND", "INFO", "log.tail", "nope")
    assert (tail[:3], missing) == ([b"log.tail", 1, ["readonly"]], None)
    replies = client.call_pipeline([("LOG.APPEND", create_id(), "x"), ("QUIT",)])
    assert (replies[0][1], replies[1]) == (b"ok", "OK")
    assert client.has_ended()


def test_hello_changes_the_protocol_of_later_replies_only(other_client):
    client = other_client
    assert_error(client.call_command("HELLO", 4), "NOPROTO")
    client.send_command("REQUEST.GET", create_id())
    client.send_command("HELLO", 3, "SETNAME", "name")
    client.send_command("REQUEST.GET", create_id())
    assert client.reader.readline() == b"$-1\r\n"
    assert client.read_reply()[b"proto"] == 3
    assert client.reader.readline() == b"_\r\n"
    docs = client.call_command("COMMAND", "DOCS")[b"ledger.capture"]
    assert [argument.get(b"token") for argument in docs[b"arguments"]] == \
        [None, None, None, b"TO", b"KEEP", b"MEMO"]
    assert client.call_command("HELLO", 2)[4:6] == [b"proto", 2]
