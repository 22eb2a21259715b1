"""Times `cidrel expire-holds` or `cidrel export` on a local cluster in TMPDIR.

Usage: measure_ledger.py expiry REPLICA_COUNT HOLD_COUNT COMMANDS_PER_SECOND
       measure_ledger.py export ACCOUNT_COUNT
"""

import contextlib
import json
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

BINARY = Path(__file__).resolve().parents[2] / "build/release/cidrel"
BASE_PORT = 17000
PROXY_COUNT = 4
CUSTOMER_COUNT = 2_000_000
CREDITS_PER_COMMAND = 64
FIRST_TICK = 10**9  # The lowest that `expire-holds` takes for Unix seconds.
HOLD_TEMPLATE = (b"*10\r\n$18\r\nLEDGER.TRANSACTION\r\n$36\r\n%036d\r\n"
                 b"$6\r\nCREDIT\r\n$12\r\n%012d\r\n$1\r\n1\r\n$4\r\nHOLD\r\n$12\r\n%012d\r\n"
                 b"$1\r\n1\r\n$9\r\nEXPIRESAT\r\n$10\r\n%010d\r\n")
CREDIT_TEMPLATE = b"$6\r\nCREDIT\r\n$12\r\n%012d\r\n$5\r\n12345\r\n"


def run_cidrel(*arguments: object) -> None:
    subprocess.run([BINARY, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def start_cluster(replica_count: int) -> Iterator[Path]:
    """Yields the path of the configuration."""
    with tempfile.TemporaryDirectory() as directory:
        try:
            run_cidrel("cluster", "start", "--dir", directory, "--replicas", replica_count,
                       "--proxies", PROXY_COUNT, "--base-port", BASE_PORT,
                       "--set", "proxy.request_timeout_ms=60000",
                       "--set", "log.retention_bytes=500000000")
            yield Path(directory) / "cluster.toml"
        finally:
            run_cidrel("cluster", "stop", "--dir", directory)


def encode_hold(index: int) -> bytes:
    account = random.randrange(CUSTOMER_COUNT)
    return HOLD_TEMPLATE % (index, account, account, FIRST_TICK + index)


def encode_credits(index: int) -> bytes:
    accounts = range(index * CREDITS_PER_COMMAND, (index + 1) * CREDITS_PER_COMMAND)
    header = b"*%d\r\n$18\r\nLEDGER.TRANSACTION\r\n$12\r\n%012d\r\n"
    return (header + CREDIT_TEMPLATE * len(accounts)) % (2 + 3 * len(accounts), index, *accounts)


def send_commands(encode: Callable[[int], bytes], count: int, proxy_index: int) -> None:
    with subprocess.Popen(["redis-cli", "-p", str(BASE_PORT + proxy_index), "--pipe"],
                          stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as client:
        assert client.stdin
        client.stdin.writelines(map(encode, range(proxy_index, count, PROXY_COUNT)))
    assert client.returncode == 0, "a command of the preload got an error"


def preload_state(encode: Callable[[int], bytes], count: int) -> None:
    with ProcessPoolExecutor(PROXY_COUNT) as pool:
        list(pool.map(partial(send_commands, encode, count), range(PROXY_COUNT)))


def count_released_holds() -> int:
    """A hold's ID is its index, and its tick grows with that."""
    return int(subprocess.check_output(["redis-cli", "-p", str(BASE_PORT), "LEDGER.DUEHOLDS",
                                        str(2**62), "1"]).split()[2])


def measure_latency(config_path: Path, rate: int) -> str:
    result_path = config_path.with_name("result.json")
    result_path.unlink(missing_ok=True)
    status = subprocess.run(
        [BINARY, "bench", "--config", config_path, "--rate", str(rate), "--duration", "4",
         "--warmup", "1", "--connections", "2000", "--check", "off", "--json", result_path],
        capture_output=True).returncode
    latency = json.loads(result_path.read_text())["latency"]
    return f"{latency['p50_us']:.0f}/{latency['p99_us']:.0f}" + (" (invalid)" if status else "")


def measure_expiry(replica_count: int, hold_count: int, rate: int) -> None:
    with start_cluster(replica_count) as config_path:
        preload_state(encode_hold, hold_count)
        for _ in range(3):
            baseline = measure_latency(config_path, rate)
            start_count, start_time = count_released_holds(), time.monotonic()
            with subprocess.Popen([BINARY, "expire-holds", "--config", config_path],
                                  stdout=subprocess.DEVNULL) as expiry:
                try:
                    latency = measure_latency(config_path, rate)
                finally:
                    expiry.terminate()
            hold_rate = (count_released_holds() - start_count) / (time.monotonic() - start_time)
            print(f"p50/p99 in us: {baseline} alone, {latency} beside {hold_rate:.0f} holds/s",
                  flush=True)


def measure_export(account_count: int) -> None:
    with tempfile.TemporaryDirectory() as directory:
        with start_cluster(1) as config_path:
            preload_state(encode_credits, account_count // CREDITS_PER_COMMAND)
            run_cidrel("backup", "--config", config_path, "--to", f"{directory}/backup")
        start_time = time.monotonic()
        run_cidrel("export", "--from", f"{directory}/backup", "--to", f"{directory}/export")
        manifest = Path(directory, "export/manifest.json").read_text().strip()
        print(f"{time.monotonic() - start_time:.1f} s: {manifest}")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["expiry", replicas, holds, commands_per_second]:
            measure_expiry(int(replicas), int(holds), int(commands_per_second))
        case ["export", accounts]:
            measure_export(int(accounts))
        case _:
            sys.exit(__doc__)
