"""LEDGER.TRANSACTION, LEDGER.ADJUSTHOLD and CAPTURE ... KEEP, on the cluster and on the model."""

import random

from .cluster import Cluster
from .connection import ErrorReply, make_command
from .model import MAX_AMOUNT, TRANSACTION, Ledger, canonicalize_write
from .workload import Workload

# Each command without "LEDGER.", and its reply without the position.
SCRIPT = [
    ("CREDIT 1 a 100", (b"ok", 100, 0)),
    (f"CREDIT 2 full {MAX_AMOUNT}", (b"ok", MAX_AMOUNT, 0)),
    ("HOLD h a 40", (b"ok", 100, 40)),
    ("ADJUSTHOLD 3 h 101", (b"insufficient_funds", 100, 40)),
    (f"ADJUSTHOLD 4 h {MAX_AMOUNT}", (b"insufficient_funds", 100, 40)),
    ("ADJUSTHOLD 5 h 100", (b"ok", 100, 100)),
    ("ADJUSTHOLD 6 h 100", (b"ok", 100, 100)),
    ("ADJUSTHOLD 7 h 90", (b"ok", 100, 90)),
    ("ADJUSTHOLD 8 7 1", (b"hold_not_found", 0, 0)),
    ("CAPTURE 9 h 91 TO full KEEP", (b"exceeds_hold", 100, 90)),
    ("CAPTURE 10 h 1 TO full KEEP", (b"overflow", 100, 90)),
    ("CAPTURE 11 h 10 TO KEEP KEEP MEMO KEEP", (b"ok", 90, 80)),
    ("CAPTURE 12 h 10 TO a KEEP", (b"ok", 90, 70)),
    ("TRANSACTION 13 TRANSFER a fees 1 CAPTURE h 71", (b"exceeds_hold", 2)),
    ("TRANSACTION 14 RELEASE h RELEASE h", (b"hold_not_found", 2)),
    ("TRANSACTION 15 CAPTURE h 70 KEEP ADJUSTHOLD h 1", (b"hold_not_found", 2)),
    ("TRANSACTION 16 CAPTURE h 1 TO KEEP RELEASE h", (b"hold_not_found", 2)),
    ("TRANSACTION 17 ADJUSTHOLD h 1 DEBIT a 89 CREDIT full 1 DEBIT b 1", (b"overflow", 3)),
    ("TRANSACTION 18" + " CREDIT b 1" * 63 + " DEBIT b 64", (b"insufficient_funds", 64)),
    ("TRANSACTION 19" + " CAPTURE h 1 TO MEMO KEEP" * 64 + " MEMO DEBIT", (b"ok", 0)),
    ("TRANSACTION 20 TRANSFER MEMO b 64 TRANSFER b fees 3", (b"ok", 0)),
    ("DEBIT 21 fees 1", (b"ok", 2, 0)),
    ("DEBIT 22 b 1", (b"ok", 60, 0)),
    ("CAPTURE 23 h 6 KEEP", (b"ok", 20, 0)),
    ("RELEASE 24 h", (b"hold_not_found", 0, 0)),
]


def test_boundary_cases(shared_cluster: Cluster) -> None:
    ledger = Ledger()
    with shared_cluster.connect_to_proxy() as connection:
        first_position = connection.execute_command("LOG.TAIL") + 1
        entries = tuple((position, make_command(*f"LEDGER.{text}".split()), (position, *reply))
                        for position, (text, reply) in enumerate(SCRIPT, first_position))
        for position, command, expected in entries:
            assert ledger.apply_write(position, command) == expected, command
        for _, command, expected in entries * 2:
            assert connection.execute_command(*command) == expected, command
        assert connection.execute_command("LOG.READ", first_position, 100) == entries


def test_malformed_commands_get_err(shared_cluster: Cluster) -> None:
    with shared_cluster.connect_to_proxy() as connection:
        for text in (
                "TRANSACTION x", "TRANSACTION x MEMO m", "TRANSACTION x HOLD a 1 HOLD a 1",
                "TRANSACTION x" + " CREDIT a 1" * 65, "TRANSACTION x CREDIT a 1 DEBIT a",
                "TRANSACTION x CREDIT a 1 MEMO m DEBIT a 1", "TRANSACTION x TRANSFER a a 1",
                "TRANSACTION x CREDIT a 1 KEEP", "TRANSACTION x LEDGER.CREDIT a 1",
                "TRANSACTION x TRANSACTION CREDIT a 1", "TRANSACTION x CREDIT a 1 DEBIT a 0",
                "ADJUSTHOLD x h", "ADJUSTHOLD x h 0", "ADJUSTHOLD x h 1 KEEP", "RELEASE x h KEEP",
                "CAPTURE x h KEEP", "CAPTURE x h 1 KEEP KEEP"):
            command = make_command(*f"LEDGER.{text}".split())
            reply = connection.execute_command(*command)
            assert isinstance(reply, ErrorReply) and reply.code == "ERR", text
            assert canonicalize_write(command) is None, text
        assert connection.execute_command("REQUEST.GET", "x") is None


def test_capture_options_are_logged_in_canonical_order(shared_cluster: Cluster) -> None:
    """The proxy accepts options in any order, which the reference and the model leave open."""
    command = make_command(*"LEDGER.CAPTURE reordered none 1 TO b KEEP MEMO m".split())
    with shared_cluster.connect_to_proxy() as connection:
        reply = connection.execute_command(*command[:4], "MEMO", "m", "KEEP", "TO", "b")
        assert connection.execute_command(*command) == reply
        assert connection.execute_command("LOG.READ", reply[0], 1) == ((reply[0], command, reply),)
        assert connection.execute_command(*command[:6], "MEMO", "m").code == "IDCONFLICT"


def test_largest_transaction_is_logged(shared_cluster: Cluster) -> None:
    operation = ("CAPTURE", "h" * 255, MAX_AMOUNT, "TO", "a" * 128, "KEEP")
    command = make_command(TRANSACTION, "i" * 255, *operation * 64, "MEMO", "m" * 65536)
    with shared_cluster.connect_to_proxy() as connection:
        reply = connection.execute_command(*command)
        assert reply[1:] == (b"hold_not_found", 1)
        assert connection.execute_command("LOG.READ", reply[0], 1) == ((reply[0], command, reply),)


def test_workload_matches_model_and_reaches_each_status(shared_cluster: Cluster) -> None:
    workload, ledger = Workload(b"random:", 0, random.Random(1)), Ledger()
    outcomes = set()
    with shared_cluster.connect_to_proxy() as connection:
        for _ in range(50):
            commands = [workload.draw_write() for _ in range(100)]
            connection.send_commands(map(workload.draw_equivalent_write, commands))
            for command in commands:
                reply = connection.read_reply()
                assert reply == ledger.apply_write(reply[0], command), command
                outcomes.add((command[0], reply[1]))
    statuses = (b"ok", b"hold_not_found", b"insufficient_funds", b"exceeds_hold", b"overflow")
    assert outcomes >= {(TRANSACTION, status) for status in statuses}
    assert outcomes >= {(b"LEDGER.ADJUSTHOLD", status) for status in statuses[:3]}
