"""Projects the log into PostgreSQL exactly once, for statements.

Usage: statements.py init
       statements.py follow
       statements.py statement ACCOUNT START_TIME END_TIME
       statements.py rewind NEW_LOG_ID

PGHOST, PGDATABASE and libpq's other variables select the database. See ../README.md.
"""

import json
import os
import re
import sys
import time
from itertools import takewhile
from pathlib import Path
from typing import NoReturn, cast

import psycopg
import redis
from cidrel_client import CidrelClient, RefusedCommandError, UnknownOutcomeError, is_retryable
from projection import Database, Entry, parse_entry, project_entry

BATCH_SIZE = 200
MAX_EQUAL_ENTRY_COUNT = 10_000_000  # `rewind` compares this many before the first lost entry.


def read_log(client: CidrelClient, first_position: int, *options: str) -> tuple[str, list[Entry]]:
    """Returns a log_id, and entries of that log."""
    while True:
        # All replies on one connection come from one log.
        entries, info = client.run_commands(
            ["LOG.READ", first_position, BATCH_SIZE, *options, "WITHTIME"], ["INFO"])
        if info["log_id"]:
            return info["log_id"], [parse_entry(*entry) for entry in entries]
        time.sleep(0.1)  # The proxy has only just started.


def exit_for_changed_log(expected_log_id: str, log_id: str) -> NoReturn:
    sys.exit(f"expected log_id {expected_log_id}, got {log_id}; if this is the right cluster, "
             f"run: statements.py rewind {log_id}")


def read_entries(client: CidrelClient, expected_log_id: str, first_position: int,
                 *options: str) -> list[Entry]:
    log_id, entries = read_log(client, first_position, *options)
    if log_id != expected_log_id:
        exit_for_changed_log(expected_log_id, log_id)
    return entries


def create_tables(database: Database, client: CidrelClient) -> None:
    log_id, _ = read_log(client, 1)
    with database.transaction():
        database.execute(Path(__file__).with_suffix(".sql").read_bytes())
        database.execute("INSERT INTO feed_cursor VALUES (%s, 0)", [log_id])


def follow_log(database: Database, client: CidrelClient) -> None:
    while True:
        (log_id, position), = database.execute("SELECT * FROM feed_cursor")
        if not (entries := read_entries(client, log_id, position + 1, "BLOCK", "2000")):
            continue
        # The cursor commits with the rows. If another process has moved it, the batch is dropped.
        with database.transaction():
            if database.execute(
                    "UPDATE feed_cursor SET position = %s WHERE log_id = %s AND position = %s",
                    (entries[-1].position, log_id, position)).rowcount:
                for entry in entries:
                    project_entry(database, entry)


def print_statement(database: Database, account: bytes, start_time: str, end_time: str) -> None:
    database.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
    with database.transaction():
        (log_id, cursor_position), = database.execute("SELECT * FROM feed_cursor")
        (opening_balance,), = database.execute(
            "SELECT coalesce(sum(amount), 0) FROM postings WHERE account = %s AND time < %s",
            (account, start_time))
        rows = database.execute(
            "SELECT position, time, command[2], amount "
            "FROM postings JOIN entries USING (position, time) "
            "WHERE account = %s AND time >= %s AND time < %s ORDER BY position, posting_index",
            (account, start_time, end_time)).fetchall()
    print(json.dumps({
        "log_id": log_id, "position": cursor_position, "opening_balance": int(opening_balance),
        "postings": [{"position": position, "time": posting_time.isoformat(),
                      "request_id": request_id.decode(errors="backslashreplace"), "amount": amount}
                     for position, posting_time, request_id, amount in rows],
        "closing_balance": int(opening_balance) + sum(row[-1] for row in rows)}, indent=2))


def find_readable_position(client: CidrelClient, position: int) -> int:
    """Returns `position`, or the oldest position of the log if that is later."""
    try:
        client.run_command("LOG.READ", position, 1)
    except (RefusedCommandError, UnknownOutcomeError) as error:
        if match := re.match(r"TRIMMED \D*(\d+)", str(error.__cause__)):
            return int(match[1])
        raise
    return position


def find_first_difference(database: Database, client: CidrelClient, log_id: str,
                          position: int, last_position: int) -> int | None:
    stored_entries = {row[0]: row for row in database.execute(
        "SELECT * FROM entries WHERE position BETWEEN %s AND %s", (position, last_position))}
    # LOG.READ may return fewer entries than requested.
    while position <= last_position:
        common_entries = list(takewhile(lambda entry: entry == stored_entries.get(entry.position),
                                        read_entries(client, log_id, position)))
        if not common_entries:
            return position
        position = common_entries[-1].position + 1
    return None


def find_last_common_position(database: Database, client: CidrelClient, log_id: str,
                              cursor_position: int) -> int:
    """Compares backward, also past equal entries: a recovery can reorder the ones before them."""
    lost_position = compared_position = cursor_position + 1
    while compared_position > 1 and lost_position - compared_position < MAX_EQUAL_ENTRY_COUNT:
        has_common_entry = compared_position < lost_position
        try:
            position = find_readable_position(client, max(1, compared_position - BATCH_SIZE))
            lost_position = find_first_difference(
                database, client, log_id, position, compared_position - 1) or lost_position
        except (RefusedCommandError, UnknownOutcomeError) as error:
            if not has_common_entry or is_retryable(cast(redis.RedisError, error.__cause__)):
                raise
            print(f"the comparison ends at position {compared_position}: {error}", file=sys.stderr)
            break
        if position >= compared_position:
            if has_common_entry:
                break
            sys.exit(f"the log starts at position {position}, and has no entry in common "
                     "with the projection, so the lost entries are unknown")
        compared_position = position
    return lost_position - 1


def rewind_projection(database: Database, client: CidrelClient, new_log_id: str) -> None:
    with database.transaction():
        (old_log_id, old_position), = database.execute("SELECT * FROM feed_cursor FOR UPDATE")
        position = find_last_common_position(database, client, new_log_id, old_position)
        lost_count = database.execute(
            "WITH lost AS (DELETE FROM entries WHERE position > %s RETURNING *) "
            "INSERT INTO lost_entries SELECT %s, * FROM lost", (position, old_log_id)).rowcount
        database.execute("UPDATE feed_cursor SET log_id = %s, position = %s",
                         (new_log_id, position))
    print(f"moved {lost_count} entries after position {position} to lost_entries")


def connect_database() -> Database:
    database = psycopg.connect(autocommit=True, client_encoding="UTF8")
    # In a zone with daylight saving time, a day may have 23 hours, and a time may be ambiguous.
    database.execute("SET TIME ZONE 'UTC'")
    database.execute("SET DateStyle = ISO")  # psycopg parses timestamps only in this style.
    # Otherwise psycopg escapes the elements of a bytea array twice.
    database.execute("SET standard_conforming_strings = on")
    return database


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["init"]:
            create_tables(connect_database(), CidrelClient())
        case ["follow"]:
            follow_log(connect_database(), CidrelClient())
        case ["statement", account_name, start, end]:
            print_statement(connect_database(), os.fsencode(account_name), start, end)
        case ["rewind", requested_log_id]:
            rewind_projection(connect_database(), CidrelClient(), requested_log_id)
        case _:
            sys.exit(__doc__)
