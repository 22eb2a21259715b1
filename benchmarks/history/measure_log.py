#!/usr/bin/python3
"""Measures a follower's disk writes by thread under load, then LOG.READ over the retained log."""

import argparse
import collections
import json
import re
import socket
import subprocess
import tempfile
import time
from pathlib import Path

BINARY = Path(__file__).resolve().parents[2] / "build/release/cidrel"
PAGE_ENTRY_COUNT = 10_000


def run_cidrel(*arguments: object) -> str:
    return subprocess.run([str(word) for word in (BINARY, *arguments)], check=True, text=True,
                          stdout=subprocess.PIPE).stdout


def read_written_bytes(pid: int) -> collections.Counter[str]:
    """Returns the bytes by thread name, and of the whole process as "total"."""
    counts: collections.Counter[str] = collections.Counter()
    process = Path(f"/proc/{pid}")
    for task in (process, *process.glob("task/*")):
        name = "total" if task == process else (task / "comm").read_text().rstrip("-0123456789\n")
        fields = dict(line.split(": ") for line in (task / "io").read_text().splitlines())
        counts[name] += int(fields["write_bytes"])
    return counts


def measure_writes(config_path: str, options: argparse.Namespace, load_options: list[str]) -> None:
    nodes = json.loads(run_cidrel("status", "--json", "--config", config_path))["nodes"]
    pid = nodes[min(1, options.replicas - 1)]["pid"]
    with subprocess.Popen([BINARY, "bench", "--config", config_path, "--check", "off", "--quiet",
                           "--tolerate-lag", "--profile", options.profile, *load_options,
                           "--warmup", str(options.warmup), "--duration", str(options.duration)]):
        time.sleep(options.warmup)
        earlier_counts = read_written_bytes(pid)
        time.sleep(options.duration)
        counts = read_written_bytes(pid) - earlier_counts
    print("written MB/s ", ", ".join(f"{name} {count / options.duration / 1e6:.1f}"
                                     for name, count in counts.most_common()))


def call_proxy(connection: socket.socket, *words: object) -> bytes:
    """Returns the start of the reply. The reply to a PING marks its end."""
    arguments = "".join(f"${len(str(word))}\r\n{word}\r\n" for word in words)
    connection.sendall(f"*{len(words)}\r\n{arguments}PING\r\n".encode())
    start = end = b""
    while not end.endswith(b"\r\n+PONG\r\n"):
        chunk = connection.recv(1 << 20)
        if not chunk:
            raise ConnectionError("the proxy closed the connection")
        start = (start + chunk[:200])[:200]
        end = end[-16:] + chunk[-16:]
    return start


def measure_reads(port: int) -> None:
    with socket.create_connection(("127.0.0.1", port)) as connection:
        position, entry_count, start_time = 1, 0, time.monotonic()
        while not (reply := call_proxy(connection, "LOG.READ", position,
                                       PAGE_ENTRY_COUNT)).startswith(b"*0"):
            if not reply.startswith((b"*", b"-TRIMMED")):
                raise RuntimeError(f"LOG.READ {position} returned {reply!r}")
            number = int(re.findall(rb"\d+", reply)[0])
            if reply.startswith(b"*"):
                position, entry_count = position + number, entry_count + number
            else:
                position = number
    print(f"LOG.READ      {entry_count} entries,",
          f"{entry_count / (time.monotonic() - start_time):.0f} entries/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     epilog="Other options are passed to `cidrel bench`.")
    parser.add_argument("--profile", default="peak")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    for name, default in (("replicas", 5), ("proxies", 10), ("base-port", 7400), ("warmup", 30),
                          ("duration", 20)):
        parser.add_argument(f"--{name}", type=int, default=default)
    options, load_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        try:
            run_cidrel("cluster", "start", "--dir", directory, "--replicas", options.replicas,
                       "--proxies", options.proxies, "--base-port", options.base_port,
                       *(f"--set={setting}" for setting in options.set))
            measure_writes(f"{directory}/cluster.toml", options, load_options)
            measure_reads(options.base_port)
        finally:
            run_cidrel("cluster", "stop", "--dir", directory)


if __name__ == "__main__":
    main()
