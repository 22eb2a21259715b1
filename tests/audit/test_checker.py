"""The checker accepts a correct record, and reports each injected error by its kind."""

from typing import Callable

import pytest

from .checker import Checker
from .connection import Command, ErrorReply, Reply, make_command
from .record import Attempt, Record

TIMEOUT = ErrorReply("TIMEOUT", "")
CONFLICT = ErrorReply("IDCONFLICT", "")
CREDIT, HOLD, DEBIT = "LEDGER.CREDIT c a 100", "LEDGER.HOLD h a 30", "LEDGER.DEBIT d a 10"
CREDIT_REPLY, HOLD_REPLY, DEBIT_REPLY = (1, b"ok", 100, 0), (2, b"ok", 100, 30), (3, b"ok", 90, 30)
DEBIT_ENTRY = (3, make_command(*DEBIT.split()), DEBIT_REPLY)


def split_command(text: str) -> Command:
    return make_command(*text.split())


def add_attempt(record: Record, text: str, reply: Reply, connection_id: str = "") -> Attempt:
    """Adds an attempt that starts after all earlier ones have completed."""
    send_ns = 10 * len(record.attempts)
    record.attempts.append(
        Attempt(connection_id or str(send_ns), send_ns, split_command(text), send_ns + 5, reply))
    return record.attempts[-1]


def add_entry(record: Record, text: str, reply: Reply) -> None:
    record.end_position += 1
    record.entries.append((record.end_position, split_command(text), reply, 0))


def add_write(record: Record, text: str, reply: Reply, connection_id: str = "") -> Attempt:
    add_entry(record, text, reply)
    return add_attempt(record, text, reply, connection_id)


def find_kinds(record: Record) -> set[str]:
    return {violation.kind for violation in Checker(record).find_violations()}


@pytest.fixture
def record() -> Record:
    result = Record(b"", dedup_retention=0, allows_other_clients=False, start_position=0)
    for text, reply in ((CREDIT, CREDIT_REPLY), (HOLD, HOLD_REPLY), (DEBIT, DEBIT_REPLY)):
        add_write(result, text, reply)
    return result


def test_correct_record_is_accepted(record: Record) -> None:
    add_attempt(record, "ledger.debit d a 010", DEBIT_REPLY)
    add_attempt(record, "LEDGER.DEBIT d a 11", CONFLICT)
    add_attempt(record, "LOG.APPEND late x", TIMEOUT)
    add_attempt(record, "REQUEST.GET late", None)
    add_attempt(record, "LOG.READ 3 5", (DEBIT_ENTRY,))
    add_attempt(record, "LEDGER.GETHOLD h", (3, b"ok", b"a", 30))
    add_write(record, "REQUEST.CANCEL x", (4, b"cancelled"))
    add_attempt(record, "LEDGER.DEBIT x a 1", (4, b"cancelled"))
    add_entry(record, "LOG.APPEND late x", (5, b"ok"))
    assert find_kinds(record) == set()


@pytest.mark.parametrize("kind, text, reply", [
    ("lost write", "LOG.APPEND x y", (4, b"ok")),
    ("lost write", "LOG.APPEND x y", (3, b"ok")),
    ("lost write", "LOG.TAIL", 4),
    ("wrong reply", CREDIT, (1, b"ok", 90, 30)),
    ("wrong reply", "REQUEST.CANCEL c", (1, b"cancelled")),
    ("wrong reply", "REQUEST.GET c", (1, "ok", 100, 0)),
    ("missed conflict", CREDIT + " MEMO x", CREDIT_REPLY),
    ("false conflict", CREDIT, CONFLICT),
    ("false conflict", "REQUEST.CANCEL c", CONFLICT),
    ("wrong read", "LEDGER.BALANCE a", (3, b"ok", 100, 30)),
    ("wrong read", "LEDGER.GETHOLD h", (3, b"hold_not_found")),
    ("stale reply", "LEDGER.BALANCE a", HOLD_REPLY),
    ("stale reply", "LOG.TAIL", 2),
    ("stale reply", "REQUEST.GET d", None),
    ("stale reply", "LOG.READ 3 1", ()),
    ("stale reply", DEBIT, ErrorReply("NOSPACE", "")),
    ("wrong log read", "LOG.READ 2 1", (DEBIT_ENTRY,)),
    ("wrong log read", "LOG.READ 3 1", ((*DEBIT_ENTRY[:2], (3, b"ok", 0, 0)),)),
    ("wrong log read", "LOG.READ 3 1 WITHTIME", ((*DEBIT_ENTRY, 1),)),
    ("malformed command accepted", "LEDGER.DEBIT d a +10", DEBIT_REPLY),
    ("malformed reply", "LEDGER.BALANCE a", 3),
    ("unexpected error", DEBIT, ErrorReply("ERR", "")),
])
def test_injected_reply_is_reported(record: Record, kind: str, text: str, reply: Reply) -> None:
    add_attempt(record, text, reply)
    assert find_kinds(record) == {kind}


def inject_duplicate(record: Record) -> None:
    add_write(record, DEBIT, (4, b"ok", 80, 30))


def inject_duplicate_inside_window(record: Record) -> None:
    record.dedup_retention = 3
    add_write(record, CREDIT, (4, b"ok", 190, 30))


def inject_duplicate_of_open_hold(record: Record) -> None:
    record.dedup_retention = 1
    add_write(record, HOLD, (4, b"ok", 90, 60))


def inject_two_effects_of_one_attempt(record: Record) -> None:
    record.dedup_retention = 1
    record.attempts[0].reply = TIMEOUT
    add_entry(record, CREDIT, (4, b"ok", 190, 30))


def inject_overdraft(record: Record) -> None:
    add_write(record, "LEDGER.DEBIT x a 61", (4, b"ok", 29, 30))


def inject_gap(record: Record) -> None:
    record.end_position += 1


def inject_refused_write(record: Record) -> None:
    record.attempts[2].reply = ErrorReply("OVERLOADED", "")


def inject_read_from_future(record: Record) -> None:
    add_attempt(record, "LOG.TAIL", 4)
    add_write(record, "LOG.APPEND x y", (4, b"ok"))


def inject_stale_read_after_retry(record: Record) -> None:
    add_write(record, "LOG.APPEND x y", (4, b"ok")).reply = TIMEOUT
    add_attempt(record, "LOG.APPEND x z", CONFLICT)
    add_attempt(record, "LOG.TAIL", 3)


def inject_swapped_pipeline(record: Record) -> None:
    first = add_attempt(record, "LOG.APPEND x y", (5, b"ok"), "pipeline")
    add_write(record, "LOG.APPEND z y", (4, b"ok"), "pipeline").send_ns = first.send_ns
    add_entry(record, "LOG.APPEND x y", (5, b"ok"))


def inject_read_before_pipelined_write(record: Record) -> None:
    first = add_write(record, "LOG.APPEND x y", (4, b"ok"), "pipeline")
    add_attempt(record, "LOG.TAIL", 3, "pipeline").send_ns = first.send_ns


def inject_leading_zero(record: Record) -> None:
    add_entry(record, "LEDGER.CREDIT x a 01", (4, b"ok", 91, 30))
    add_attempt(record, "LEDGER.CREDIT x a 01", TIMEOUT)


@pytest.mark.parametrize("inject_error, kind", [
    (inject_duplicate, "duplicate effect"),
    (inject_duplicate_inside_window, "duplicate effect"),
    (inject_duplicate_of_open_hold, "duplicate effect"),
    (inject_two_effects_of_one_attempt, "entry without attempt"),
    (inject_overdraft, "wrong result"),
    (inject_gap, "position gap"),
    (inject_refused_write, "entry without attempt"),
    (inject_read_from_future, "write out of order"),
    (inject_stale_read_after_retry, "stale reply"),
    (inject_swapped_pipeline, "write out of order"),
    (inject_read_before_pipelined_write, "connection order"),
    (inject_leading_zero, "non-canonical entry"),
])
def test_injected_history_is_reported(
        record: Record, inject_error: Callable[[Record], None], kind: str) -> None:
    inject_error(record)
    assert kind in find_kinds(record)


def test_id_may_be_forgotten_after_window(record: Record) -> None:
    record.dedup_retention = 2
    add_attempt(record, "REQUEST.GET c", None)
    add_write(record, CREDIT, (4, b"ok", 190, 30))
    assert find_kinds(record) == set()
