"""Pays for one order with a hold and a capture.

Usage: payment.py ORDER_ID CUSTOMER MERCHANT AMOUNT

The exit status is 0 if the order is paid, 1 if it was declined, and 2 if that is unknown.
"""

import os
import sys
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from cidrel_client import CidrelClient

MAX_ORDER_ID_BYTES = 255 - len(":capture")
MAX_ACCOUNT_BYTES = 128


def pay_order(client: "CidrelClient", order_id: bytes, customer: bytes, merchant: bytes,
              amount: bytes) -> str:
    """Returns "ok", or the status that declined the payment."""
    # A capture that gets ERR would leave the hold open.
    if len(order_id) > MAX_ORDER_ID_BYTES or not 0 < len(merchant) <= MAX_ACCOUNT_BYTES:
        raise ValueError(f"expected at most {MAX_ORDER_ID_BYTES} bytes in ORDER_ID, "
                         f"and 1 to {MAX_ACCOUNT_BYTES} in MERCHANT")
    # IDs derive from the order, so running this again after a crash cannot charge twice.
    hold_id = order_id + b":hold"
    # A reply starts with the position and the status. After REQUEST.CANCEL nothing else follows.
    status = client.run_command("LEDGER.HOLD", hold_id, customer, amount)[1]
    if status == b"ok":
        status = client.run_command("LEDGER.CAPTURE", order_id + b":capture", hold_id, amount,
                                    "TO", merchant)[1]
        if status != b"ok":
            client.run_command("LEDGER.RELEASE", order_id + b":release", hold_id)
    return str(status.decode())


def run_payment(arguments: list[str]) -> int:
    """Returns the exit status."""
    if len(arguments) != 4:
        print(__doc__, file=sys.stderr)
        return 2
    # A missing library does not decline the order either.
    from cidrel_client import CidrelClient, RefusedCommandError
    try:
        result = pay_order(CidrelClient(), *map(os.fsencode, arguments))
    except RefusedCommandError as error:
        print(f"{error}; an earlier run may have paid the order", file=sys.stderr, flush=True)
        return 2
    print(result, flush=True)
    return 0 if result == "ok" else 1


if __name__ == "__main__":
    # Python would exit with 1 after any exception, although this or an earlier run may have paid.
    exit_status = 2
    try:
        exit_status = run_payment(sys.argv[1:])
    except Exception as error:
        print(f"the outcome is unknown: {error}", file=sys.stderr, flush=True)
    finally:
        os._exit(exit_status)
