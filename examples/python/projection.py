"""Writes one entry of the log into the tables of statements.sql."""

from collections import deque
from collections.abc import Iterator
from datetime import datetime, timedelta, timezone
from typing import Any, NamedTuple

import psycopg

Database = psycopg.Connection[Any]
Posting = tuple[bytes, int]  # (account, change of its balance)
UNIX_EPOCH = datetime.fromtimestamp(0, timezone.utc)
BUILT_IN_COMMANDS = {
    b"LOG.APPEND", b"REQUEST.CANCEL", b"LEDGER.CREDIT", b"LEDGER.DEBIT", b"LEDGER.TRANSFER",
    b"LEDGER.HOLD", b"LEDGER.ADJUSTHOLD", b"LEDGER.CAPTURE", b"LEDGER.RELEASE",
    b"LEDGER.TRANSACTION", b"LEDGER.SETACCOUNT", b"LEDGER.EXPIRE"}
# The operations and options that change no balance and no hold's amount, with their word counts.
IGNORED_WORD_COUNTS = {b"SETACCOUNT": 1, b"CURRENCY": 1, b"OVERDRAFT": 1, b"FROZEN": 1, b"FORCE": 0,
                       b"EXPIRESAT": 1, b"INCREMENT": 4, b"DELETECOUNTER": 1}


class Entry(NamedTuple):
    position: int
    time: datetime
    command: list[bytes]
    status: str  # For LEDGER.EXPIRE, a space and the flags follow.


def parse_entry(position: int, command: list[bytes], reply: list[Any], time_us: int) -> Entry:
    status = b" ".join(reply[1:]) if command[0] == b"LEDGER.EXPIRE" else reply[1]
    return Entry(position, UNIX_EPOCH + timedelta(microseconds=time_us), command, status.decode())


def project_entry(database: Database, entry: Entry) -> None:
    # An extension's command may move money with any status.
    if entry.command[0] not in BUILT_IN_COMMANDS:
        raise ValueError(f"unknown command {entry.command[0]!r} at position {entry.position}")
    database.execute("INSERT INTO entries VALUES (%s, %s, %s, %s)", entry)
    if entry.command[0] == b"LEDGER.EXPIRE":
        for hold_id, flag in zip(entry.command[3:], entry.status.removeprefix("ok "), strict=True):
            if flag == "1":
                end_hold_version(database, entry.position, hold_id)
    elif entry.status == "ok" and entry.command[0] != b"LOG.APPEND":
        for index, posting in enumerate(apply_operations(database, entry)):
            database.execute("INSERT INTO postings VALUES (%s, %s, %s, %s, %s)",
                             (entry.position, index, entry.time, *posting))


def pop_keyword(words: deque[bytes], keyword: bytes) -> bool:
    if not words or words[0] != keyword:
        return False
    words.popleft()
    return True


def apply_operations(database: Database, entry: Entry) -> Iterator[Posting]:
    """Updates the holds, and yields the postings."""
    command_name, request_id, *arguments = entry.command
    words = deque([command_name.removeprefix(b"LEDGER."), *arguments])
    pop_keyword(words, b"TRANSACTION")
    while words and not pop_keyword(words, b"MEMO"):
        match words.popleft():
            case b"CREDIT":
                yield words.popleft(), int(words.popleft())
            case b"DEBIT":
                yield words.popleft(), -int(words.popleft())
            case b"TRANSFER":
                payer, payee, amount = words.popleft(), words.popleft(), int(words.popleft())
                yield from ((payer, -amount), (payee, amount))
            case b"HOLD":
                insert_hold_version(database, entry.position, request_id, words.popleft(),
                                    int(words.popleft()), entry.position)
            case b"ADJUSTHOLD" | b"CAPTURE" | b"RELEASE" as name:
                yield from update_hold(database, entry.position, name, words)
            case name if name in IGNORED_WORD_COUNTS:
                for _ in range(IGNORED_WORD_COUNTS[name]):
                    words.popleft()
            case name:
                raise ValueError(f"unknown operation {name!r} at position {entry.position}")


def insert_hold_version(database: Database, start_position: int, hold_id: bytes, account: bytes,
                        amount: int, open_position: int) -> None:
    database.execute("INSERT INTO hold_versions VALUES (%s, NULL, %s, %s, %s, %s)",
                     (start_position, hold_id, account, amount, open_position))


def end_hold_version(database: Database, position: int, hold_id: bytes) -> tuple[bytes, int, int]:
    """Returns the hold's account, amount and opening position."""
    (account, amount, open_position), = database.execute(
        "UPDATE hold_versions SET end_position = %s WHERE hold_id = %s AND end_position IS NULL "
        "RETURNING account, amount, open_position", (position, hold_id))
    return account, amount, open_position


def update_hold(database: Database, position: int, name: bytes,
                words: deque[bytes]) -> Iterator[Posting]:
    hold_id = words.popleft()
    account, old_amount, open_position = end_hold_version(database, position, hold_id)
    new_amount = int(words.popleft()) if name == b"ADJUSTHOLD" else 0
    if name == b"CAPTURE":
        amount = int(words.popleft())
        yield account, -amount
        if pop_keyword(words, b"TO"):
            yield words.popleft(), amount
        if pop_keyword(words, b"KEEP"):
            new_amount = old_amount - amount
    if new_amount:
        insert_hold_version(database, position, hold_id, account, new_amount, open_position)
