"""Turns card events on standard input into ledger writes. See ../README.md."""

import sys

from cidrel_client import CidrelClient, RefusedCommandError, UnknownOutcomeError

DAY_SECONDS = 86400
HOLD_SECONDS = 7 * DAY_SECONDS
MAX_DAILY_AUTHORIZATIONS = 20
MAX_TIME = 10**11 - 1  # A time in milliseconds exceeds it.
MAX_AMOUNT = 2**63 - 1
CAPTURE_COUNTER_PREFIXES = [b"capture:", b"fee:", b"refunds:", b"rebates:"]

Words = list[str | bytes | int]


def parse_integer(name: str, field: bytes, maximum: int) -> int:
    if not field.isdigit() or int(field) > maximum:
        sys.exit(f"{name} must be a decimal integer from 0 to {maximum}, but is {field!r}")
    return int(field)


def format_daily_counter(customer: bytes, seconds: int) -> bytes:
    """Events may arrive out of order, so each day has its own counter."""
    return b"%d:%s" % (seconds // DAY_SECONDS, customer)


def has_fee(fee: bytes) -> bool:
    return bool(fee.strip(b"0"))


def build_fee_operations(fee: bytes, operations: Words) -> Words:
    """An amount is at least 1, so a fee of 0 has no operation."""
    return operations if has_fee(fee) else []


def read_logged_limits(client: CidrelClient, position: int) -> Words:
    """Returns the limits of the entry's first two operations, or 0 for one that is no INCREMENT."""
    words = client.run_command("LOG.READ", position, 1)[0][1]
    return [words[index + 4] if len(words) > index + 4 and words[index] == b"INCREMENT" else 0
            for index in (2, 7)]


def build_refund(client: CidrelClient, event_id: bytes, capture_id: bytes, captured_amount: bytes,
                 customer: bytes, merchant: bytes, amount: bytes, fee: bytes) -> Words:
    """The limits are the counters of the capture, which are 0 unless it was approved."""
    stated_amount = parse_integer("CAPTURED_AMOUNT", captured_amount, MAX_AMOUNT)
    paid_amount, paid_fee = (client.run_command("LEDGER.GETCOUNTER", prefix + capture_id)[3]
                             for prefix in (b"capture:", b"fee:"))
    lacks_counter = paid_amount == 0 or (paid_fee == 0 and has_fee(fee))
    limit = min(stated_amount, paid_amount)
    # A refund that preceded its capture or the close of that had other limits. With those, a
    # redelivery gets its reply, and any other event with this ID still gets IDCONFLICT.
    earlier_reply = client.run_command("REQUEST.GET", event_id)
    if earlier_reply and (earlier_reply[1] == b"limit_exceeded" or lacks_counter):
        try:
            limit, paid_fee = read_logged_limits(client, earlier_reply[0])
        except (RefusedCommandError, UnknownOutcomeError) as error:
            if "TRIMMED" not in str(error):
                raise
            return ["REQUEST.GET", event_id]  # Only the reply remains.
    return ["LEDGER.TRANSACTION", event_id,
            "INCREMENT", b"refunds:" + capture_id, 0, amount, limit,
            *build_fee_operations(fee, ["INCREMENT", b"rebates:" + capture_id, 0, fee, paid_fee,
                                        "TRANSFER", "fees", merchant, fee]),
            "TRANSFER", merchant, customer, amount]


def build_command(client: CidrelClient, event: bytes) -> Words:
    """The event's ID is the request ID, so an event that is delivered twice takes effect once."""
    text = event.decode(errors="backslashreplace").strip()
    if not event.endswith(b"\n"):  # Its last field may be truncated.
        sys.exit(f"the input ends within an event: {text}")
    match event.split():
        case [b"authorize", event_id, customer, amount, time]:
            seconds = parse_integer("TIME", time, MAX_TIME)
            counter = format_daily_counter(customer, seconds)
            return ["LEDGER.TRANSACTION", event_id,
                    "INCREMENT", counter, 0, 1, MAX_DAILY_AUTHORIZATIONS,
                    "HOLD", customer, amount, "EXPIRESAT", seconds + HOLD_SECONDS]
        case [b"increment", event_id, hold_id, new_amount]:
            return ["LEDGER.ADJUSTHOLD", event_id, hold_id, new_amount]
        case [b"capture", event_id, hold_id, merchant, amount, fee]:
            return ["LEDGER.TRANSACTION", event_id,
                    "CAPTURE", hold_id, amount, "TO", merchant, "KEEP",
                    *build_fee_operations(fee, ["TRANSFER", merchant, "fees", fee,
                                                "INCREMENT", b"fee:" + event_id, 0, fee, fee]),
                    "INCREMENT", b"capture:" + event_id, 0, amount, amount]
        case [b"refund", *fields] if len(fields) == 7:
            return build_refund(client, *fields)
        case [b"void", event_id, hold_id]:
            return ["LEDGER.RELEASE", event_id, hold_id]
        case [b"close-day", event_id, customer, time]:
            return ["LEDGER.TRANSACTION", event_id, "DELETECOUNTER",
                    format_daily_counter(customer, parse_integer("TIME", time, MAX_TIME))]
        case [b"close-capture", event_id, capture_id]:
            words: Words = ["LEDGER.TRANSACTION", event_id]
            for prefix in CAPTURE_COUNTER_PREFIXES:
                words += ["DELETECOUNTER", prefix + capture_id]
            return words
    sys.exit(f"unknown event type or wrong field count: {text}")


if __name__ == "__main__":
    client = CidrelClient()
    for line in sys.stdin.buffer:
        position, status, *values = client.run_command(*build_command(client, line))
        print(position, status.decode(), *values, flush=True)
