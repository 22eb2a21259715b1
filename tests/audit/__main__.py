"""Records client traffic during faults, and checks it. Exits with 1 after a violation."""

import argparse
import pickle
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from typing import Callable

from .checker import Checker
from .cluster import Cluster
from .connection import Address, ErrorReply, parse_address
from .faults import FAULT_KINDS, FaultInjector
from .record import Attempt, Record
from .recorder import record_run


def parse_arguments() -> argparse.Namespace:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--duration", type=float, default=30, help="seconds of load")
    common.add_argument("--seed", type=int, default=1)
    common.add_argument("--processes", type=int, default=2, help="client processes, of 6 clients")
    common.add_argument("--record", type=Path, help="save the record here, as a pickle")
    parser = argparse.ArgumentParser(prog="python3 -m tests.audit", description=__doc__)
    modes = parser.add_subparsers(dest="mode", required=True)

    local = modes.add_parser("local", parents=[common], help="start a cluster and inject faults")
    local.add_argument("--binary", type=Path, default=Path("build/release/cidrel"))
    local.add_argument("--data-dir", default="/var/tmp", help="parent of the cluster's directory")
    local.add_argument("--keep", action="store_true", help="keep that directory after a success")
    local.add_argument("--base-port", type=int, default=7400)
    local.add_argument("--faults", nargs="+", choices=FAULT_KINDS, default=list(FAULT_KINDS))
    local.add_argument("--bench-rate", type=int, default=0, help="commands/s from `cidrel bench`")
    local.add_argument("start_options", nargs="*", help="after --: options of `cluster start`")

    remote = modes.add_parser("remote", parents=[common], help="use running proxies; no faults")
    remote.add_argument("addresses", nargs="+", type=parse_address, metavar="HOST:PORT")
    remote.add_argument("--dedup-retention", type=int, default=0,
                        help="the cluster's dedup.retention_commands")
    remote.add_argument("--allow-other-clients", action="store_true")
    return parser.parse_args()


def get_outcome(attempt: Attempt) -> str:
    if attempt.receive_ns is None:
        return "no reply"
    if isinstance(attempt.reply, ErrorReply):
        return attempt.reply.code
    has_status = isinstance(attempt.reply, tuple) and attempt.command[0] != b"LOG.READ"
    return attempt.reply[1].decode() if has_status else "other read"


def check_record(record: Record) -> bool:
    violations = Checker(record).find_violations()
    for violation in violations[:20]:
        print(f"VIOLATION {violation.kind}: {violation.detail}")
    print("outcomes:", dict(Counter(map(get_outcome, record.attempts)).most_common()))
    print(f"attempts={len(record.attempts)} own_entries={len(record.entries)} "
          f"log_entries={record.end_position - record.start_position} violations={len(violations)}")
    return bool(record.entries) and not violations


def audit_cluster(arguments: argparse.Namespace, addresses: list[Address],
                  run_faults: Callable[[], None]) -> bool:
    record = record_run(addresses, run_faults, seed=arguments.seed,
                        process_count=arguments.processes,
                        dedup_retention=arguments.dedup_retention,
                        allows_other_clients=arguments.allow_other_clients)
    if arguments.record:
        arguments.record.write_bytes(pickle.dumps(record))
    return check_record(record)


def start_bench(cluster: Cluster, rate: int, stack: ExitStack) -> None:
    """Adds load until `stack` is closed."""
    output = stack.enter_context((cluster.directory / "bench.log").open("w"))
    process = stack.enter_context(subprocess.Popen(
        [cluster.binary, "bench", "--config", cluster.config_file, "--rate", str(rate),
         "--duration", "3600", "--connections", "64", "--pipeline", "32", "--wait", "sleep",
         "--workers", str(rate // 40_000 + 1), "--check", "off", "--allow-other-clients",
         "--tolerate-unavailability"],
        stdout=output, stderr=output))
    stack.callback(process.send_signal, signal.SIGINT)


def audit_local_cluster(arguments: argparse.Namespace) -> bool:
    directory = Path(tempfile.mkdtemp(prefix="cidrel-audit-", dir=arguments.data_dir))
    print(f"cluster directory, kept after a failure: {directory}", flush=True)
    with Cluster(arguments.binary, directory, arguments.base_port) as cluster:
        cluster.create_cluster("--enable-faults", *arguments.start_options)
        config = tomllib.loads(cluster.config_file.read_text())
        arguments.dedup_retention = config.get("dedup", {}).get("retention_commands", 0)
        arguments.allow_other_clients = arguments.bench_rate > 0
        injector = FaultInjector(cluster, arguments.seed, arguments.faults)

        def run_faults() -> None:
            with ExitStack() as stack:
                if arguments.bench_rate:
                    start_bench(cluster, arguments.bench_rate, stack)
                time.sleep(1)
                end_time = time.monotonic() + arguments.duration
                while time.monotonic() < end_time:
                    injector.run_episode()

        has_passed = audit_cluster(arguments, cluster.get_addresses(), run_faults)
        cluster.wait_until_converged()
        print(f"faults={injector.fault_counts.total()} "
              f"longest_stall_s={injector.longest_stall_s:.1f}")
    if has_passed and not arguments.keep:
        shutil.rmtree(directory)
    return has_passed


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped.
    if arguments.mode == "local":
        has_passed = audit_local_cluster(arguments)
    else:
        has_passed = audit_cluster(arguments, arguments.addresses,
                                   lambda: time.sleep(arguments.duration))
    print("PASSED" if has_passed else "FAILED")
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
