"""Pays for one order with a hold and a capture.

Usage: payment.py ORDER_ID CUSTOMER MERCHANT AMOUNT

The exit status is 0 if the order is paid, 1 if it was declined, and 2 if that is unknown.
"""

import sys

from cidrel_client import CidrelClient, UnknownOutcomeError


def pay_order(client: CidrelClient, order_id: str, customer: str, merchant: str,
              amount: str) -> str:
    """Returns "ok", or the status that declined the payment."""
    # IDs derive from the order, so running this again after a crash cannot charge twice.
    hold_id = f"{order_id}:hold"
    # A reply starts with the position and the status. After REQUEST.CANCEL nothing else follows.
    status = client.run_command("LEDGER.HOLD", hold_id, customer, amount)[1]
    if status == b"ok":
        status = client.run_command("LEDGER.CAPTURE", f"{order_id}:capture", hold_id, amount,
                                    "TO", merchant)[1]
        if status != b"ok":
            client.run_command("LEDGER.RELEASE", f"{order_id}:release", hold_id)
    return str(status.decode())


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    try:
        result = pay_order(CidrelClient(), *sys.argv[1:])
    except UnknownOutcomeError as error:
        print(f"the outcome is unknown: {error}", file=sys.stderr)
        sys.exit(2)
    print(result)
    sys.exit(0 if result == "ok" else 1)
