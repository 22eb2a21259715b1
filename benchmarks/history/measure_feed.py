#!/usr/bin/python3
"""Measures live LOG.READ consumers beside a load. Other options go to `cidrel bench`."""

import argparse
import functools
import multiprocessing
import socket
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

REPLY_END = b"\r\n+PONG\r\n"
WARMUP_SECONDS = 4


def read_page(connection: socket.socket, buffer: bytearray, position: int,
              count: int) -> tuple[int, float]:
    """Returns the number of entries, and the age of the first one in milliseconds."""
    words = ("LOG.READ", str(position), str(count), "BLOCK", "1000", "WITHTIME")
    arguments = "".join(f"${len(word)}\r\n{word}\r\n" for word in words)
    connection.sendall(f"*{len(words)}\r\n{arguments}PING\r\n".encode())
    size = 0
    while not buffer.endswith(REPLY_END, 0, size):
        received_size = connection.recv_into(memoryview(buffer)[size:])
        if received_size == 0:
            raise ConnectionError("the proxy closed the connection")
        size += received_size
    if not buffer.startswith(b"*"):
        raise RuntimeError(f"LOG.READ {position} returned {buffer[:size]!r}")
    entry_count = int(buffer[1:buffer.index(b"\r")])
    if entry_count == 0:
        return 0, 0
    end = size - len(REPLY_END)
    if entry_count > 1:
        end = buffer.index(b"\r\n*4\r\n:%d\r\n*" % (position + 1))
    wall_time_us = int(buffer[buffer.rindex(b":", 0, end) + 1:end])
    return entry_count, time.time() * 1e3 - wall_time_us / 1e3


def fetch_tail(port: int) -> int:
    with socket.create_connection(("127.0.0.1", port)) as connection:
        connection.sendall(b"*1\r\n$8\r\nLOG.TAIL\r\n")
        return int(connection.makefile("rb").readline()[1:])


def consume_log(options: argparse.Namespace, index: int) -> tuple[float, list[float]]:
    """Returns the share of the new entries that it has read, and the age of each page."""
    time.sleep(WARMUP_SECONDS - 1 + index / options.consumers)
    buffer = bytearray(16 << 20)
    ages_ms = []
    position = first_position = fetch_tail(options.base_port) + 1
    end_time = time.monotonic() + options.duration
    with socket.create_connection(("127.0.0.1", options.base_port)) as connection:
        while time.monotonic() < end_time:
            entry_count, age_ms = read_page(connection, buffer, position, options.count)
            position += entry_count
            if entry_count > 0:
                ages_ms.append(age_ms)
    new_count = fetch_tail(options.base_port) + 1 - first_position
    return (position - first_position) / new_count, ages_ms


def measure_consumers(options: argparse.Namespace) -> None:
    while fetch_tail(options.base_port) == 0:
        time.sleep(0.05)
    with multiprocessing.Pool(options.consumers) as pool:
        results = pool.map(functools.partial(consume_log, options), range(options.consumers), 1)
    percentiles = statistics.quantiles([age for _, ages in results for age in ages], n=100)
    print(f"consumers     {options.consumers}, the slowest has read "
          f"{min(share for share, _ in results):.1%}; age of a page's oldest entry: "
          f"p50 {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--binary", type=Path,
                        default=Path(__file__).resolve().parents[2] / "build/release/cidrel")
    parser.add_argument("--consumers", type=int, default=50)
    parser.add_argument("--count", type=int, default=10_000, help="of each LOG.READ")
    parser.add_argument("--proxies", type=int, default=8)
    parser.add_argument("--duration", type=int, default=10)
    parser.add_argument("--base-port", type=int, default=7400)
    options, load_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        subprocess.run([options.binary, "cluster", "start", f"--dir={directory}",
                        f"--proxies={options.proxies}", f"--base-port={options.base_port}"],
                       check=True, stdout=subprocess.DEVNULL)
        try:
            with subprocess.Popen([
                    options.binary, "bench", f"--config={directory}/cluster.toml", "--quiet",
                    "--tolerate-lag", "--balance-share=0", f"--warmup={WARMUP_SECONDS}",
                    f"--duration={options.duration}", *load_options]):
                if options.consumers > 0:
                    measure_consumers(options)
        finally:
            subprocess.run([options.binary, "cluster", "stop", f"--dir={directory}"], check=True,
                           stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
