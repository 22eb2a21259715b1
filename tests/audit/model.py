"""The command grammar and the ledger, written from the public command reference."""

from bisect import bisect_right
from typing import Generic, TypeVar

from .connection import Command, Reply

MAX_AMOUNT = 2**63 - 1
MAX_OPERATION_COUNT = 64
CANCEL = b"REQUEST.CANCEL"
TRANSACTION = b"LEDGER.TRANSACTION"

# Argument kinds: i is a request ID, a an account, n an amount, and p a payload.
OPERATION_SIGNATURES = {
    b"CREDIT": "an",
    b"DEBIT": "an",
    b"TRANSFER": "aan",
    b"HOLD": "an",
    b"ADJUSTHOLD": "in",
    b"CAPTURE": "in",
    b"RELEASE": "i",
}
WRITE_SIGNATURES = {
    b"LOG.APPEND": "ip",
    CANCEL: "i",
    TRANSACTION: "i",
    **{b"LEDGER." + name: "i" + signature for name, signature in OPERATION_SIGNATURES.items()},
}
LENGTH_LIMITS = {"i": (1, 255), "a": (1, 128), "p": (0, 65536)}


def canonicalize_argument(kind: str, word: bytes) -> bytes | None:
    if kind == "n":
        digits = word.lstrip(b"0")
        is_valid = digits.isdigit() and len(digits) < 20 and int(digits) <= MAX_AMOUNT
        return digits if is_valid else None
    minimum, maximum = LENGTH_LIMITS[kind]
    return word if minimum <= len(word) <= maximum else None


class MalformedWrite(Exception):
    pass


class ParsedWrite:
    """The canonical words of a write. The constructor raises MalformedWrite."""

    def __init__(self, command: Command) -> None:
        self._command = command
        name = command[0].upper()
        self.words = [name]
        self.kinds = ["k"]  # The argument kind of each word, or k for a name or keyword.
        self.operations: list[Command] = []  # In the syntax of LEDGER.TRANSACTION.
        if name.startswith(b"LEDGER."):
            self._parse_arguments("i")
            if name == TRANSACTION:
                self._parse_transaction()
            else:
                self._parse_operation(name.removeprefix(b"LEDGER."))
            if self._parse_keyword(b"MEMO"):
                self._parse_arguments("p")
        else:
            self._parse_arguments(WRITE_SIGNATURES[name])
        if len(self.words) != len(command):
            raise MalformedWrite

    def _parse_keyword(self, *keywords: bytes) -> bytes | None:
        index = len(self.words)
        if index == len(self._command) or self._command[index].upper() not in keywords:
            return None
        self.words.append(self._command[index].upper())
        self.kinds.append("k")
        return self.words[-1]

    def _parse_arguments(self, signature: str) -> None:
        if len(self.words) + len(signature) > len(self._command):
            raise MalformedWrite
        for kind in signature:
            word = canonicalize_argument(kind, self._command[len(self.words)])
            if word is None:
                raise MalformedWrite
            self.words.append(word)
            self.kinds.append(kind)

    def _parse_operation(self, name: bytes) -> None:
        start_index = len(self.words)
        self._parse_arguments(OPERATION_SIGNATURES[name])
        if name == b"TRANSFER" and self.words[start_index] == self.words[start_index + 1]:
            raise MalformedWrite
        if name == b"CAPTURE":
            if self._parse_keyword(b"TO"):
                self._parse_arguments("a")
            self._parse_keyword(b"KEEP")
        self.operations.append((name, *self.words[start_index:]))

    def _parse_transaction(self) -> None:
        while name := self._parse_keyword(*OPERATION_SIGNATURES.keys() - {b"HOLD"}):
            self._parse_operation(name)
        if not 1 <= len(self.operations) <= MAX_OPERATION_COUNT:
            raise MalformedWrite


def canonicalize_write(command: Command) -> Command | None:
    """Returns the form that LOG.READ shows for a write, or None if the write is malformed."""
    try:
        return tuple(ParsedWrite(command).words)
    except MalformedWrite:
        return None


Value = TypeVar("Value")


class VersionedMap(Generic[Value]):
    """Stores the value of each key at every log position. Writes come in position order."""

    def __init__(self, default: Value) -> None:
        self._default = default
        self._versions: dict[bytes, tuple[list[int], list[Value]]] = {}

    def set_value(self, key: bytes, position: int, value: Value) -> None:
        positions, values = self._versions.setdefault(key, ([], []))
        positions.append(position)
        values.append(value)

    def get_value(self, key: bytes, position: int) -> Value:
        if key not in self._versions:
            return self._default
        positions, values = self._versions[key]
        index = bisect_right(positions, position)
        return values[index - 1] if index else self._default

    def find_next_reset(self, key: bytes, position: int) -> int | None:
        """Returns the first position after `position` at which `key` gets the default value."""
        positions, values = self._versions.get(key, ([], []))
        indexes = range(bisect_right(positions, position), len(positions))
        return next((positions[i] for i in indexes if values[i] == self._default), None)


class Declined(Exception):
    """The argument is the status."""


class Ledger:
    def __init__(self) -> None:
        self.accounts = VersionedMap[tuple[int, int]]((0, 0))  # (balance, held)
        self.holds = VersionedMap[tuple[bytes, int] | None](None)  # (account, amount)

    def apply_write(self, position: int, command: Command) -> Reply:
        """Executes a canonical write at `position`, and returns the expected reply."""
        name = command[0]
        if name in (b"LOG.APPEND", CANCEL):
            return position, b"cancelled" if name == CANCEL else b"ok"
        if name == TRANSACTION:
            return position, *self._apply_operations(position, command)
        account = command[2]
        if name in (b"LEDGER.ADJUSTHOLD", b"LEDGER.CAPTURE", b"LEDGER.RELEASE"):
            hold = self.holds.get_value(command[2], position)
            if hold is None:
                return position, b"hold_not_found", 0, 0
            account = hold[0]
        status, _ = self._apply_operations(position, command)
        return position, status, *self.accounts.get_value(account, position)

    def _apply_operations(self, position: int, command: Command) -> tuple[bytes, int]:
        """Returns the status, and the number of the declined operation or 0."""
        write_set = WriteSet(self, position)
        for number, operation in enumerate(ParsedWrite(command).operations, 1):
            try:
                write_set.apply_operation(command[1], *operation)
            except Declined as error:
                return error.args[0], number
        write_set.commit_changes()
        return b"ok", 0


class WriteSet:
    """The uncommitted changes of one write. Each operation sees those of the earlier ones."""

    def __init__(self, ledger: Ledger, position: int) -> None:
        self._ledger = ledger
        self._position = position
        self._accounts: dict[bytes, tuple[int, int]] = {}
        self._holds: dict[bytes, tuple[bytes, int] | None] = {}

    def apply_operation(self, request_id: bytes, name: bytes, *arguments: bytes) -> None:
        if name == b"CREDIT":
            self._update_account(arguments[0], int(arguments[1]), 0)
        elif name == b"DEBIT":
            self._update_account(arguments[0], -int(arguments[1]), 0)
        elif name == b"TRANSFER":
            self._update_account(arguments[0], -int(arguments[2]), 0)
            self._update_account(arguments[1], int(arguments[2]), 0)
        elif name == b"HOLD":
            self._update_account(arguments[0], 0, int(arguments[1]))
            self._holds[request_id] = arguments[0], int(arguments[1])
        else:
            self._update_hold(name, *arguments)

    def commit_changes(self) -> None:
        for account, value in self._accounts.items():
            self._ledger.accounts.set_value(account, self._position, value)
        for hold_id, hold in self._holds.items():
            self._ledger.holds.set_value(hold_id, self._position, hold)

    def _update_hold(self, name: bytes, hold_id: bytes, *arguments: bytes) -> None:
        hold = self._holds.get(hold_id, self._ledger.holds.get_value(hold_id, self._position))
        if hold is None:
            raise Declined(b"hold_not_found")
        account, old_amount = hold
        captured_amount = int(arguments[0]) if name == b"CAPTURE" else 0
        if captured_amount > old_amount:
            raise Declined(b"exceeds_hold")
        payee, options = None, arguments[1:]
        if options[:1] == (b"TO",):
            payee, options = options[1], options[2:]
        if name == b"ADJUSTHOLD":
            new_amount = int(arguments[0])
        else:
            new_amount = old_amount - captured_amount if options == (b"KEEP",) else 0
        self._update_account(account, -captured_amount, new_amount - old_amount)
        if payee is not None:
            self._update_account(payee, captured_amount, 0)
        self._holds[hold_id] = (account, new_amount) if new_amount else None

    def _update_account(self, account: bytes, balance_delta: int, held_delta: int) -> None:
        balance, held = self._accounts.get(
            account, self._ledger.accounts.get_value(account, self._position))
        balance, held = balance + balance_delta, held + held_delta
        if balance < held:
            raise Declined(b"insufficient_funds")
        if balance > MAX_AMOUNT:
            raise Declined(b"overflow")
        self._accounts[account] = balance, held
