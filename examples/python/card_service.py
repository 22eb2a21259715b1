"""Turns card events on standard input into ledger writes. See ../README.md."""

import sys

from cidrel_client import CidrelClient

DAY_SECONDS = 86400
HOLD_SECONDS = 7 * DAY_SECONDS
MAX_DAILY_AUTHORIZATIONS = 20


def build_fee_transfer(payer: bytes, payee: bytes, fee: bytes) -> list[str | bytes]:
    """An amount is at least 1, so a fee of 0 has no operation."""
    return ["TRANSFER", payer, payee, fee] if fee.strip(b"0") else []


def build_command(event: bytes) -> list[str | bytes | int]:
    """The event's ID is the request ID, so an event that is delivered twice takes effect once."""
    text = event.decode(errors="backslashreplace").strip()
    if not event.endswith(b"\n"):  # Its last field may be truncated.
        sys.exit(f"the input ends within an event: {text}")
    match event.split():
        case [b"authorize", event_id, customer, amount, time]:
            day, expiry_time = int(time) // DAY_SECONDS, int(time) + HOLD_SECONDS
            return ["LEDGER.TRANSACTION", event_id,
                    "INCREMENT", b"daily:" + customer, day, 1, MAX_DAILY_AUTHORIZATIONS,
                    "HOLD", customer, amount, "EXPIRESAT", expiry_time]
        case [b"increment", event_id, hold_id, new_amount]:
            return ["LEDGER.ADJUSTHOLD", event_id, hold_id, new_amount]
        case [b"capture", event_id, hold_id, merchant, amount, fee]:
            return ["LEDGER.TRANSACTION", event_id, "CAPTURE", hold_id, amount, "TO", merchant,
                    "KEEP", *build_fee_transfer(merchant, b"fees", fee)]
        case [b"refund", event_id, capture_id, captured_amount, customer, merchant, amount, fee]:
            return ["LEDGER.TRANSACTION", event_id,
                    "INCREMENT", b"refunds:" + capture_id, 0, amount, captured_amount,
                    *build_fee_transfer(b"fees", merchant, fee),
                    "TRANSFER", merchant, customer, amount]
        case [b"void", event_id, hold_id]:
            return ["LEDGER.RELEASE", event_id, hold_id]
    sys.exit(f"unknown event type or wrong field count: {text}")


if __name__ == "__main__":
    client = CidrelClient()
    for line in sys.stdin.buffer:
        position, status, *values = client.run_command(*build_command(line))
        print(position, status.decode(), *values, flush=True)
