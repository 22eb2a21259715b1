"""Decides whether a record is a linearizable, exactly-once execution of the ledger model.

The log fixes the order of the writes. Each reply is then correct only while the log's tail lies in
certain intervals. Attempts are visited in the order sent, and each gets the lowest such tail that
is not below its lower bound: the tail of any attempt that had completed, or that precedes it on its
connection. The lowest choice never excludes a valid linearization. Finally each entry needs an
attempt of its own that could have created it.
"""

import heapq
import reprlib
from collections import defaultdict
from dataclasses import dataclass
from typing import NamedTuple

from .connection import Command, ErrorReply, Reply
from .model import CANCEL, WRITE_SIGNATURES, Ledger, canonicalize_write
from .record import Attempt, Record

Interval = tuple[int, int]  # Inclusive bounds on the log's tail.

_formatter = reprlib.Repr()
_formatter.maxother = 100
_formatter.maxtuple = 8


@dataclass(frozen=True)
class Violation:
    kind: str
    detail: str


class Bound(NamedTuple):
    position: int
    witness: Attempt | None


class InvalidReply(Exception):
    """No tail makes the reply correct. The arguments are the kind and the detail."""


def format_attempt(attempt: Attempt | None) -> str:
    if attempt is None:
        return "the start of the run"
    return (f"[{attempt.connection_id} {attempt.send_ns}..{attempt.receive_ns}] "
            f"{_formatter.repr(attempt.command)} -> {_formatter.repr(attempt.reply)}")


def require_equal(kind: str, actual: Reply, expected: Reply) -> None:
    if actual != expected:
        raise InvalidReply(kind, f"expected {_formatter.repr(expected)}")


class Checker:
    def __init__(self, record: Record) -> None:
        self._record = record
        self._ledger = Ledger()
        self._entries = {entry[0]: entry for entry in record.entries}
        self._positions_by_id: dict[bytes, list[int]] = defaultdict(list)
        # Lower bounds of the attempts that may have created an entry, by canonical command.
        self._creators: dict[Command, list[tuple[Bound, Attempt]]] = defaultdict(list)
        self._violations: list[Violation] = []

    def find_violations(self) -> list[Violation]:
        self._replay_log()
        self._check_duplicates()
        self._linearize_attempts()
        self._check_creators()
        return self._violations

    def _report_violation(self, kind: str, detail: str) -> None:
        self._violations.append(Violation(kind, detail))

    def _replay_log(self) -> None:
        record = self._record
        expected_count = record.end_position - record.start_position
        if not record.allows_other_clients and len(self._entries) != expected_count:
            self._report_violation(
                "position gap", f"expected {expected_count} entries, got {len(self._entries)}")
        for position, command, reply, _ in record.entries:
            if command[0] not in WRITE_SIGNATURES or canonicalize_write(command) != command:
                self._report_violation("non-canonical entry", f"position {position}: {command}")
                continue
            self._positions_by_id[command[1]].append(position)
            expected = self._ledger.apply_write(position, command)
            if reply != expected:
                self._report_violation(
                    "wrong result", f"{_formatter.repr(command)}: {reply}, expected {expected}")

    def _get_expiry(self, request_id: bytes, position: int) -> int:
        """Returns the lowest tail at which the ID of the entry at `position` may be forgotten."""
        never = self._record.end_position + 1
        if not self._record.dedup_retention:
            return never
        expiry = position + self._record.dedup_retention
        if self._ledger.holds.get_value(request_id, position) is None:
            return expiry
        return max(expiry, self._ledger.holds.find_next_reset(request_id, position) or never)

    def _check_duplicates(self) -> None:
        for request_id, positions in self._positions_by_id.items():
            for first, second in zip(positions, positions[1:]):
                if second <= self._get_expiry(request_id, first):
                    self._report_violation(
                        "duplicate effect", f"ID {request_id!r} is at {first} and {second}")

    def _linearize_attempts(self) -> None:
        initial_bound = real_time_bound = Bound(self._record.start_position, None)
        connection_bounds: dict[str, Bound] = {}
        completions: list[tuple[int, int, Bound]] = []
        for index, attempt in enumerate(sorted(self._record.attempts, key=lambda a: a.send_ns)):
            while completions and completions[0][0] < attempt.send_ns:
                completed_bound = heapq.heappop(completions)[2]
                if completed_bound.position > real_time_bound.position:
                    real_time_bound = completed_bound
            connection_bound = connection_bounds.get(attempt.connection_id, initial_bound)
            bound = max(real_time_bound, connection_bound, key=lambda b: b.position)
            try:
                intervals = self._get_intervals(attempt, bound)
            except InvalidReply as error:
                self._report_violation(error.args[0], f"{format_attempt(attempt)}: {error.args[1]}")
                continue
            if intervals is None or attempt.receive_ns is None:
                continue
            tails = [max(low, bound.position) for low, high in intervals if bound.position <= high]
            if not tails:
                self._report_violation(
                    "stale reply" if bound is real_time_bound else "connection order",
                    f"{format_attempt(attempt)} needs a tail in {intervals}, but follows "
                    f"{format_attempt(bound.witness)} at {bound.position}")
                continue
            if min(tails) > bound.position:
                bound = Bound(min(tails), attempt)
            connection_bounds[attempt.connection_id] = bound
            heapq.heappush(completions, (attempt.receive_ns, index, bound))

    def _get_intervals(self, attempt: Attempt, bound: Bound) -> list[Interval] | None:
        """Returns the tails at which the reply is correct, or None if it observed no state."""
        name, reply = attempt.command[0].upper(), attempt.reply
        code = reply.code if isinstance(reply, ErrorReply) else None
        if name in WRITE_SIGNATURES:
            command = canonicalize_write(attempt.command)
            if command is None:
                if attempt.receive_ns is not None:
                    require_equal("malformed command accepted", code, "ERR")
                return None
            if code in (None, "TIMEOUT"):
                self._creators[command].append((bound, attempt))
            if code == "IDCONFLICT":
                return self._get_conflict_intervals(command)
        if attempt.receive_ns is None or code in ("TIMEOUT", "OVERLOADED"):
            return None
        if code == "NOSPACE" and name in WRITE_SIGNATURES:
            return self._get_absence_intervals(attempt.command[1])
        if code is not None:
            raise InvalidReply("unexpected error", reply.message)
        try:
            if name in WRITE_SIGNATURES or name == b"REQUEST.GET":
                return self._get_request_intervals(name, attempt)
            if name == b"LOG.READ":
                return self._get_log_read_intervals(attempt)
            return self._get_read_intervals(name, attempt)
        except (TypeError, IndexError) as error:
            raise InvalidReply("malformed reply", str(error)) from error

    def _get_lifetimes(self, request_id: bytes) -> list[Interval]:
        """Returns, for each entry of the ID, the tails at which it is the ID's newest."""
        positions = self._positions_by_id.get(request_id, [])
        return list(zip(positions, [p - 1 for p in positions[1:]] + [self._record.end_position]))

    def _get_absence_intervals(self, request_id: bytes) -> list[Interval]:
        lifetimes = self._get_lifetimes(request_id)
        expired = [(self._get_expiry(request_id, low), high) for low, high in lifetimes]
        initial = (0, lifetimes[0][0] - 1 if lifetimes else self._record.end_position)
        return [initial] + [(low, high) for low, high in expired if low <= high]

    def _is_conflict(self, command: Command, position: int) -> bool:
        logged = self._entries[position][1]
        return logged != command and CANCEL not in (logged[0], command[0])

    def _get_conflict_intervals(self, command: Command) -> list[Interval]:
        intervals = [i for i in self._get_lifetimes(command[1]) if self._is_conflict(command, i[0])]
        if not intervals:
            raise InvalidReply("false conflict", "no different command has this ID")
        return intervals

    def _get_request_intervals(self, name: bytes, attempt: Attempt) -> list[Interval]:
        request_id, reply = attempt.command[1], attempt.reply
        if reply is None and name == b"REQUEST.GET":
            return self._get_absence_intervals(request_id)
        intervals = [i for i in self._get_lifetimes(request_id) if i[0] == reply[0]]
        if not intervals:
            raise InvalidReply("lost write", "the log has no entry of this ID at that position")
        require_equal("wrong reply", reply, self._entries[reply[0]][2])
        command = canonicalize_write(attempt.command) if name in WRITE_SIGNATURES else None
        if command and self._is_conflict(command, reply[0]):
            raise InvalidReply("missed conflict", "the entry has a different command")
        return intervals

    def _require_position(self, position: int) -> None:
        if position > self._record.end_position:
            raise InvalidReply("lost write", f"the log ends at {self._record.end_position}")

    def _get_read_intervals(self, name: bytes, attempt: Attempt) -> list[Interval]:
        reply = attempt.reply
        position = reply if name == b"LOG.TAIL" else reply[0]
        self._require_position(position)
        if name == b"LEDGER.BALANCE":
            account = self._ledger.accounts.get_value(attempt.command[1], position)
            require_equal("wrong read", reply, (position, b"ok", *account))
        elif name == b"LEDGER.GETHOLD":
            hold = self._ledger.holds.get_value(attempt.command[1], position)
            expected = (position, b"ok", *hold) if hold else (position, b"hold_not_found")
            require_equal("wrong read", reply, expected)
        return [(position, position)]

    def _get_log_read_intervals(self, attempt: Attempt) -> list[Interval]:
        first_position, count = int(attempt.command[1]), int(attempt.command[2])
        entries = attempt.reply
        if len(entries) == 0:
            return [(0, first_position - 1)]
        if len(entries) > count:
            raise InvalidReply("wrong log read", f"{len(entries)} entries exceed count {count}")
        width = 4 if b"WITHTIME" in map(bytes.upper, attempt.command) else 3
        for position, entry in enumerate(entries, first_position):
            self._require_position(position)
            require_equal("wrong log read", (entry[0], len(entry)), (position, width))
            if position in self._entries or entry[1][1].startswith(self._record.prefix):
                require_equal("wrong log read", entry, self._entries.get(position, ())[:width])
        return [(entries[-1][0], self._record.end_position)]

    def _check_creators(self) -> None:
        for position, command, reply, _ in self._record.entries:
            candidates = self._creators.get(command, [])
            matching = [(bound, attempt) for bound, attempt in candidates
                        if attempt.reply == reply or not isinstance(attempt.reply, tuple)]
            eligible = [candidate for candidate in matching if candidate[0].position < position]
            if eligible:
                # An attempt with an unknown outcome is kept for a later entry, if possible.
                candidates.remove(max(eligible, key=lambda c: c[1].reply == reply))
            elif matching:
                bound, attempt = matching[0]
                self._report_violation(
                    "write out of order", f"{format_attempt(attempt)} is at {position}, but "
                    f"follows {format_attempt(bound.witness)} at {bound.position}")
            else:
                self._report_violation(
                    "entry without attempt", f"position {position}: {_formatter.repr(command)} "
                    "was never sent, was refused, or took effect more often than it was sent")
