"""Turns card events on standard input into ledger writes. See ../README.md."""

import sys

from cidrel_client import CidrelClient


def build_command(event: str) -> list[str]:
    """The event's ID is the request ID, so an event that is delivered twice takes effect once."""
    match event.split():
        case ["authorize", event_id, customer, amount]:
            return ["LEDGER.HOLD", event_id, customer, amount]
        case ["increment", event_id, hold_id, new_amount]:
            return ["LEDGER.ADJUSTHOLD", event_id, hold_id, new_amount]
        case ["capture", event_id, hold_id, merchant, amount, fee]:
            return ["LEDGER.TRANSACTION", event_id, "CAPTURE", hold_id, amount, "TO", merchant,
                    "KEEP", "TRANSFER", merchant, "fees", fee]
        case ["refund", event_id, customer, merchant, amount, fee]:
            return ["LEDGER.TRANSACTION", event_id, "TRANSFER", "fees", merchant, fee,
                    "TRANSFER", merchant, customer, amount]
        case ["void" | "expire" as reason, event_id, hold_id]:
            return ["LEDGER.RELEASE", event_id, hold_id, "MEMO", reason]
    sys.exit(f"unknown event type or wrong field count: {event}")


if __name__ == "__main__":
    client = CidrelClient()
    for line in sys.stdin:
        position, status, *values = client.run_command(*build_command(line))
        print(position, status.decode(), *values, flush=True)
