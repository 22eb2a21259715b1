"""Follows the log, and copies each entry exactly once into a file of JSON lines.

Usage: feed_consumer.py OUTPUT_FILE [LOG_ID]

The position is stored with the consumer's effect, here in the same line, so no crash can separate
them. With a database, update the position in the transaction that applies the entries.

A position has a meaning only together with its log_id. When that changes, the consumer stops. Undo
the entries that the new log lacks, here by deleting their lines, and pass the new LOG_ID.

A word of a command is a JSON string if it is valid UTF-8, and otherwise {"base64": "..."}.
The record of a LEDGER.EXPIRE also has the "flags" of its reply, with a 1 for each released hold.
A second consumer of the same file waits until the first has exited.
"""

import base64
import fcntl
import json
import mmap
import os
import sys
from typing import Any, BinaryIO

from cidrel_client import CidrelClient


def recover_position(output: BinaryIO) -> tuple[str | None, int]:
    """Returns the last log_id and position, after removing a line that a crash left incomplete."""
    record: dict[str, Any] = {"position": 0}
    valid_size = 0
    if output.seek(0, os.SEEK_END):
        with mmap.mmap(output.fileno(), 0, access=mmap.ACCESS_READ) as content:
            if valid_size := content.rfind(b"\n") + 1:
                record = json.loads(content[content.rfind(b"\n", 0, valid_size - 1) + 1:valid_size])
    output.truncate(valid_size)
    return record.get("log_id"), record["position"]


def encode_word(word: bytes) -> str | dict[str, str]:
    try:
        return word.decode()
    except UnicodeDecodeError:
        return {"base64": base64.b64encode(word).decode()}


def follow_log(client: CidrelClient, output: BinaryIO, new_log_id: str | None = None) -> None:
    fcntl.flock(output, fcntl.LOCK_EX)
    stored_log_id, position = recover_position(output)
    expected_log_id = new_log_id or stored_log_id
    while True:
        # All replies on one connection come from one log.
        info, entries = client.run_commands(
            ["INFO"], ["LOG.READ", position + 1, 1000, "BLOCK", 2000])
        log_id = info["log_id"]
        if not log_id:  # The proxy has only just started.
            continue
        expected_log_id = expected_log_id or log_id
        if log_id != expected_log_id:
            sys.exit(f"log_id changed from {expected_log_id} to {log_id}: the entries through "
                     f"position {position} may have been replaced")
        for position, command, reply in entries:
            record = {"log_id": log_id, "position": position, "status": reply[1].decode(),
                      "command": [encode_word(word) for word in command]}
            if command[0] == b"LEDGER.EXPIRE":
                record["flags"] = reply[2].decode()
            output.write(json.dumps(record).encode() + b"\n")
        output.flush()
        os.fsync(output.fileno())


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    with open(sys.argv[1], "a+b") as output_file:
        follow_log(CidrelClient(), output_file, *sys.argv[2:])
