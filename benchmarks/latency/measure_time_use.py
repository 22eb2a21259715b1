#!/usr/bin/python3
"""Runs `cidrel bench` on a local cluster, and prints where the requests and the host spend time.

    benchmarks/latency/measure_time_use.py build/release/cidrel --profile customer --duration 60
"""

import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

SAMPLE_INTERVAL_SECONDS = 1
PERIOD_SECONDS = 10
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = 100

Json = dict[str, Any]
Sample = dict[str, float]


def read_host_counters() -> Sample:
    """Totals since the boot: the seconds of each CPU state, and the bytes written to the disks."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    sample = {field: int(count) / TICKS_PER_SECOND for field, count in zip(CPU_FIELDS, ticks)}
    sample["written_bytes"] = sum(512 * int(path.with_name("stat").read_text().split()[6])
                                  for path in Path("/sys/block").glob("*/device"))
    return sample | {"time": time.monotonic()}


def run_bench(binary: str, arguments: list[str]) -> tuple[Json, list[Sample]]:
    samples = []
    with tempfile.TemporaryDirectory() as directory:
        result_path = Path(directory, "result.json")
        with subprocess.Popen([binary, "bench", "--quiet", f"--json={result_path}", *arguments],
                              stdout=subprocess.DEVNULL) as process:
            while process.poll() is None:
                samples.append(read_host_counters())
                time.sleep(SAMPLE_INTERVAL_SECONDS)
        return json.loads(result_path.read_text()), samples


def compute_rates(samples: list[Sample], start_time: float, end_time: float) -> Sample:
    first, last = (min(samples, key=lambda sample: abs(sample["time"] - instant))
                   for instant in (start_time, end_time))
    return {name: (last[name] - first[name]) / (last["time"] - first["time"]) for name in first}


def format_latency(latency: Json) -> str:
    quantiles = (latency[f"{name}_us"] for name in ("p50", "p90", "p99"))
    return "/".join("failed" if value is None else f"{value:.0f}" for value in quantiles)


def print_requests(result: Json) -> None:
    latency = result["latency"]
    print(f"p50/p90/p99 {format_latency(latency)} us, {latency['failed']} of {latency['commands']} "
          f"failed, gap {result['longest_gap_ms']:.0f} ms, {result['view_changes']} view changes, "
          f"valid {result['valid']}, violations {result['check']['violation_count']}")
    print("stages", *(f"{name} {value:.0f}" for name, value in result["median_stages_us"].items()))
    print("zones", *(f"{zone} {format_latency(value)}"
                     for zone, value in result["latency_by_zone"].items()))
    print("blocked", *(f"{name.replace('_seconds_total', '')} {value['seconds']:.1f}"
                       for name, value in result["blocked_time"].items() if value["seconds"] > 0.1))


def print_nodes(result: Json) -> None:
    """The nodes' metrics include the warm-up."""
    seconds = result["options"]["warmup_seconds"] + result["options"]["duration_seconds"]
    nodes = {name: node["metrics"] for name, node in result["nodes"].items() if node["metrics"]}
    proxies = {name: metrics for name, metrics in nodes.items() if name.startswith("proxy")}
    for quantile in ("p50", "p99"):
        ranking = sorted((1e6 * metrics["proxy_request_seconds"][quantile], name)
                         for name, metrics in proxies.items())
        print(f"proxies' {quantile}: half {ranking[len(ranking) // 2 - 1][0]:.0f}, "
              f"90% {ranking[len(ranking) * 9 // 10 - 1][0]:.0f}, last {ranking[-1][0]:.0f} us, "
              f"{ranking[-1][1]} in {result['nodes'][ranking[-1][1]]['status']['zone']}")
    leader = result["leader"]
    print(f"leader {leader['name']} loop {leader['loop_cores']:.2f} "
          f"io {leader['datagram_cores']:.2f} execution {leader['execution_cores']:.2f}")
    for name in sorted(nodes.keys() - proxies.keys()):
        metrics, flushes = nodes[name], nodes[name]["wal_flush_seconds"]
        print(f"{name} execution {metrics['execution_busy_microseconds_total'] / 1e6 / seconds:.2f}"
              f" io {metrics['network_io_microseconds_total'] / 1e6 / seconds:.2f}"
              f" flushing {flushes['sum'] / seconds:.2f},"
              f" flush {1e6 * flushes['p50']:.0f}/{1e6 * flushes['p99']:.0f} us")
    print("cores", *(
        f"{kind} " + format(sum(process["cpu_cores"] for name, process
                                in result["processes"].items() if name.startswith(kind)), ".1f")
        for kind in ("generator", "recorder", "proxy", "replica")))


def print_periods(result: Json, samples: list[Sample]) -> None:
    timeline, options = result["timeline"], result["options"]
    intervals_per_second = 1000 // timeline["interval_ms"]
    print("second median-p50 errors | user system softirq idle steal | MB/s")
    end_second = int(options["warmup_seconds"] + options["duration_seconds"])
    for second in range(int(options["warmup_seconds"]), end_second, PERIOD_SECONDS):
        period_end = min(second + PERIOD_SECONDS, end_second)
        period = slice(second * intervals_per_second, period_end * intervals_per_second)
        start_time = timeline["monotonic_start_ms"] / 1000
        rates = compute_rates(samples, start_time + second, start_time + period_end)
        medians = [value for value in timeline["p50_us"][period] if value]
        print(f"{second} {statistics.median(medians or [float('nan')]):.0f} "
              f"{sum(timeline['errors'][period])} | {rates['user'] + rates['nice']:.1f} "
              f"{rates['system']:.1f} {rates['softirq'] + rates['irq']:.1f} "
              f"{rates['idle'] + rates['iowait']:.1f} {rates['steal']:.2f} | "
              f"{rates['written_bytes'] / 1e6:.0f}")


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    result, samples = run_bench(sys.argv[1], sys.argv[2:])
    print_requests(result)
    print_nodes(result)
    print_periods(result, samples)


if __name__ == "__main__":
    main()
