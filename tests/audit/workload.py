"""Random commands over a few accounts that all clients share."""

import random
from typing import Any

from .connection import Command, make_command
from .model import CANCEL, MAX_AMOUNT, MAX_OPERATION_COUNT, TRANSACTION, ParsedWrite

ACCOUNT_SUFFIXES = (b"a", b"A", b"b", b"c", b"\x00\r\n\xff", b"x" * 100, b"large-0", b"large-1")
INVALID_AMOUNTS = (b"12.50", b"1e3", b"+5", b"-5", b"0", b"000", b"", b" 5", b"%d" % 2**63)


class Workload:
    def __init__(self, prefix: bytes, client_index: int, generator: random.Random) -> None:
        self.accounts = [prefix + suffix for suffix in ACCOUNT_SUFFIXES]
        self.writes: list[Command] = []
        self.known_tail = 0
        self._prefix = prefix
        self._client_index = client_index
        self._random = generator
        self._hold_ids: list[bytes] = []

    def _make_request_id(self, client_index: int, sequence: int) -> bytes:
        request_id = b"%b%d\r\n\x00%d." % (self._prefix, client_index, sequence)
        return request_id.ljust(255, b"\xfe") if sequence % 50 == 0 else request_id

    def _draw_request_id(self) -> bytes:
        """Returns an ID that this or another client has used, or will use soon."""
        if self.writes and self._random.random() < 0.7:
            return self.draw_earlier_write()[1]
        sequence = max(0, len(self.writes) + self._random.randint(-30, 10))
        return self._make_request_id(self._random.randrange(self._client_index + 2), sequence)

    def _draw_hold_id(self) -> bytes:
        if not self._hold_ids or self._random.random() < 0.1:
            return self._draw_request_id()
        index = self._random.randrange(len(self._hold_ids))
        return self._hold_ids.pop(index) if self._random.random() < 0.6 else self._hold_ids[index]

    def _draw_amount(self, account: bytes) -> int:
        if b"large" in account and self._random.random() < 0.6:
            return self._random.choice((MAX_AMOUNT, MAX_AMOUNT - 1, 2**62, 2**61))
        return self._random.choice((1, self._random.randint(1, 100), self._random.randint(1, 1000)))

    def _draw_payload(self) -> bytes:
        if self._random.random() < 0.002:
            return self._random.randbytes(self._random.choice((65536, 20000)))
        return self._random.randbytes(self._random.choice((0, 1, 8, 30, 150, 150, 1500)))

    def _draw_operation(self, hold_id: bytes | None = None) -> tuple[Any, ...]:
        """Returns an operation of a transaction. Without `hold_id`, it draws one if it needs it."""
        account, other_account = self._random.sample(self.accounts, 2)
        amount = self._draw_amount(account)
        templates: list[tuple[Any, ...]] = [
            ("CREDIT", account, amount),
            ("DEBIT", account, amount),
            ("TRANSFER", account, other_account, amount),
            ("ADJUSTHOLD", amount),
            ("CAPTURE", amount),
            ("CAPTURE", amount, "KEEP"),
            ("CAPTURE", amount, "TO", other_account),
            ("CAPTURE", amount, "TO", other_account, "KEEP"),
            ("RELEASE",),
        ]
        name, *arguments = self._random.choices(templates, (6, 6, 6, 3, 1, 1, 2, 2, 3))[0]
        if name in ("ADJUSTHOLD", "CAPTURE", "RELEASE"):
            arguments.insert(0, hold_id or self._draw_hold_id())
        return name, *arguments

    def _draw_transaction_arguments(self) -> list[Any]:
        operation_count, = self._random.choices((1, 2, 3, 5, MAX_OPERATION_COUNT), (3, 9, 6, 3, 1))
        # Operations on one hold depend on each other's uncommitted changes.
        hold_id = self._draw_hold_id()
        return [word for index in range(operation_count)
                for word in self._draw_operation(None if index == 2 else hold_id)]

    def draw_write(self, request_id: bytes | None = None) -> Command:
        request_id = request_id or self._make_request_id(self._client_index, len(self.writes))
        kind = self._random.randrange(10)
        arguments: list[Any]
        if kind < 1:
            name, arguments = "LOG.APPEND", [self._draw_payload()]
        elif kind < 3:
            account = self._random.choice(self.accounts)
            name, arguments = "LEDGER.HOLD", [account, self._draw_amount(account)]
            self._hold_ids.append(request_id)
        elif kind < 5:
            name, arguments = TRANSACTION.decode(), self._draw_transaction_arguments()
        else:
            operation_name, *arguments = self._draw_operation()
            name = f"LEDGER.{operation_name}"
        if name != "LOG.APPEND" and self._random.random() < 0.3:
            arguments += ["MEMO", self._draw_payload()]
        self.writes.append(make_command(name, request_id, *arguments))
        return self.writes[-1]

    def draw_earlier_write(self) -> Command:
        distance = self._random.choice((3, 30, 300, len(self.writes)))
        return self.writes[-self._random.randint(1, min(distance, len(self.writes)))]

    def draw_equivalent_write(self, command: Command) -> Command:
        """Changes only the case of the name and keywords, and the leading zeros of amounts."""
        if self._random.random() < 0.5:
            return command
        words = list(command)
        for index, kind in enumerate(ParsedWrite(command).kinds):
            if kind == "k":
                words[index] = self._random.choice((bytes.lower, bytes.title))(words[index])
            elif kind == "n":
                words[index] = b"0" * self._random.randint(1, 30) + words[index]
        return tuple(words)

    def draw_conflicting_write(self, command: Command) -> Command:
        if command[0] == b"LOG.APPEND" or self._random.random() < 0.5:
            return self.draw_write(command[1])
        return command[:-2] if command[-2] == b"MEMO" else (*command, b"MEMO", b"")

    def draw_read(self) -> Command:
        kind = self._random.randrange(10)
        if kind < 4:
            return make_command("LEDGER.BALANCE", self._random.choice(self.accounts))
        if kind < 6:
            return make_command("REQUEST.GET", self._draw_request_id())
        if kind < 8:
            hold_ids = self._hold_ids[-5:] or [self._draw_request_id()]
            return make_command("LEDGER.GETHOLD", self._random.choice(hold_ids))
        if kind < 9 or self._random.random() < 0.7:
            return make_command("LOG.TAIL")
        first_position = self._random.choice((self.known_tail + self._random.randint(-3, 3),
                                              self._random.randint(0, self.known_tail)))
        return make_command("LOG.READ", max(1, first_position), self._random.randint(1, 3))

    def draw_command(self) -> Command:
        kind = self._random.randrange(100)
        if kind < 50 or not self.writes:
            return self.draw_write()
        if kind < 80:
            return self.draw_read()
        if kind < 91:
            return self.draw_equivalent_write(self.draw_earlier_write())
        if kind < 95:
            return self.draw_conflicting_write(self.draw_earlier_write())
        if kind < 98:
            return CANCEL, self._draw_request_id()
        return make_command("LEDGER.DEBIT", self._draw_request_id(), self.accounts[0],
                            self._random.choice(INVALID_AMOUNTS))
