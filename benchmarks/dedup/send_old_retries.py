#!/usr/bin/env python3
"""Alternates between retries of old IDs and new IDs, at 10,000 commands/s, beside `cidrel bench`.

It writes the IDs, prints a line, and waits while the other load pushes them out of memory. Retries
are then sent in the open phases of benchmarks/state/gated_runner_factory.h, so that
measure_background_cost.py compares the other load's latency with and without them.
"""

import argparse
import selectors
import socket
import time
import uuid
from collections import deque

RATE = 10_000
PERIOD_SECONDS = 0.9
OPEN_END_SECONDS = 0.6
CONNECTION_COUNT = 800
WRITE_BATCH_SIZE = 1000
REPLY_LINE_COUNT = 4  # An array of the position and the bulk string "ok".


def encode_append(request_id: str) -> bytes:
    return f"*3\r\n$10\r\nLOG.APPEND\r\n${len(request_id)}\r\n{request_id}\r\n$1\r\nx\r\n".encode()


def write_ids(connection: socket.socket, count: int) -> deque[tuple[bytes, bytes]]:
    """Returns each command with its reply."""
    written: deque[tuple[bytes, bytes]] = deque()
    with connection.makefile("rb") as reader:
        while len(written) < count:
            commands = [encode_append(str(uuid.uuid4())) for _ in range(WRITE_BATCH_SIZE)]
            connection.sendall(b"".join(commands))
            for command in commands:
                reply = b"".join(reader.readline() for _ in range(REPLY_LINE_COUNT))
                written.append((command, reply))
    return written


def send_load(
    connections: list[socket.socket], written: deque[tuple[bytes, bytes]], seconds: float
) -> list[float]:
    """Returns the latencies of the retries. A connection has one command outstanding."""
    idle_connections = deque(connections)
    selector = selectors.DefaultSelector()
    for connection in connections:
        selector.register(connection, selectors.EVENT_READ, connection)
    outstanding: dict[socket.socket, tuple[bytes | None, float]] = {}
    latencies = []
    new_id_prefix = uuid.uuid4().hex
    due_time = time.monotonic()
    end_time = due_time + seconds
    while due_time < end_time:
        while idle_connections and due_time <= time.monotonic():
            connection = idle_connections.popleft()
            is_retry = due_time % PERIOD_SECONDS < OPEN_END_SECONDS
            command, expected = (
                written.popleft()
                if is_retry
                else (encode_append(f"{new_id_prefix}{due_time}"), None)
            )
            connection.sendall(command)
            outstanding[connection] = (expected, due_time)
            due_time += 1 / RATE
        for key, _ in selector.select(0.001):
            expected, scheduled_time = outstanding.pop(key.data)
            reply = key.data.recv(256)
            if not reply.endswith(b"ok\r\n") or expected not in (None, reply):
                raise SystemExit(f"the reply is {reply!r}, expected {expected!r}")
            if expected is not None:
                latencies.append(time.monotonic() - scheduled_time)
            idle_connections.append(key.data)
    return sorted(latencies)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ports", type=int, nargs="+", help="of proxies on 127.0.0.1")
    parser.add_argument("--wait", type=float, default=8, help="seconds before the first retry")
    parser.add_argument("--duration", type=float, default=20)
    arguments = parser.parse_args()
    connections = [
        socket.create_connection(("127.0.0.1", arguments.ports[index % len(arguments.ports)]))
        for index in range(CONNECTION_COUNT)
    ]
    retry_share = OPEN_END_SECONDS / PERIOD_SECONDS
    written = write_ids(connections[0], int(RATE * (arguments.duration * retry_share + 1)))
    print(f"{len(written)} IDs written", flush=True)
    time.sleep(arguments.wait)
    latencies = send_load(connections, written, arguments.duration)
    print(
        f"{len(latencies)} retries got their original replies: "
        f"p50 {latencies[len(latencies) // 2] * 1e3:.1f} ms, "
        f"p99 {latencies[len(latencies) * 99 // 100] * 1e3:.1f} ms"
    )


if __name__ == "__main__":
    main()
