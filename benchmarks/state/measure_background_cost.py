#!/usr/bin/env python3
"""Compares latency with and without checkpoints, merges and trimming, within one run.

It reads the result of `cidrel_gated bench --json FILE`; see gated_runner_factory.h. For a result of
the ordinary `cidrel`, in which the phases do not differ, the ratios show the method's noise.
"""

import argparse
import json
import math
from pathlib import Path
from typing import Any, NamedTuple

# As in gated_runner_factory.cc.
PERIOD_MS = 900
OPEN_END_MS = 600
SETTLING_END_MS = 650
QUANTILES = (0.5, 0.99, 0.999)


class Interval(NamedTuple):
    start_ms: float
    reply_count: int
    p50_us: int
    p99_us: int
    max_us: int

    def count_slower_replies(self, latency_us: float) -> float:
        """Interpolates exponentially between the interval's known quantiles."""
        lower_us, lower_share = 0, 1.0
        max_share = 1 / max(self.reply_count, 100)
        points = ((self.p50_us, 0.5), (self.p99_us, 0.01), (self.max_us, max_share))
        for upper_us, upper_share in points:
            if latency_us < upper_us:
                fraction = (latency_us - lower_us) / (upper_us - lower_us)
                share = lower_share * math.pow(upper_share / lower_share, fraction)
                return self.reply_count * share
            lower_us, lower_share = upper_us, upper_share
        return 0


def read_intervals(result: dict[str, Any]) -> list[Interval]:
    """Returns the intervals after the warm-up."""
    timeline = result["timeline"]
    interval_ms = timeline["interval_ms"]
    columns = (timeline[name] for name in ("replies", "p50_us", "p99_us", "max_us"))
    intervals = [
        Interval(timeline["monotonic_start_ms"] + index * interval_ms, *values)
        for index, values in enumerate(zip(*columns, strict=True))
    ]
    measured_count = round(result["measured_seconds"] * 1000 / interval_ms)
    return intervals[-measured_count:]


def estimate_quantile(intervals: list[Interval], quantile: float) -> int:
    slower_count = (1 - quantile) * sum(interval.reply_count for interval in intervals)
    lower_us, upper_us = 0, max(interval.max_us for interval in intervals)
    while lower_us < upper_us:
        middle_us = (lower_us + upper_us) // 2
        if sum(interval.count_slower_replies(middle_us) for interval in intervals) > slower_count:
            lower_us = middle_us + 1
        else:
            upper_us = middle_us
    return lower_us


def print_comparison(label: str, intervals: list[Interval], interval_ms: int) -> None:
    active = [interval for interval in intervals if interval.start_ms % PERIOD_MS < OPEN_END_MS]
    suspended = [
        interval
        for interval in intervals
        if SETTLING_END_MS <= interval.start_ms % PERIOD_MS <= PERIOD_MS - interval_ms
    ]
    columns = []
    for quantile in QUANTILES:
        active_us = estimate_quantile(active, quantile)
        suspended_us = estimate_quantile(suspended, quantile)
        columns.append(
            f"p{quantile * 100:g} {active_us} / {suspended_us} us = {active_us / suspended_us:.2f}"
        )
    print(f"{label}, active / suspended: {'; '.join(columns)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result", type=Path)
    result = json.loads(parser.parse_args().result.read_text())
    intervals = read_intervals(result)
    interval_ms = result["timeline"]["interval_ms"]
    print_comparison("all periods", intervals, interval_ms)
    for parity, label in enumerate(("even periods", "odd periods")):
        half = [interval for interval in intervals if interval.start_ms // PERIOD_MS % 2 == parity]
        print_comparison(label, half, interval_ms)
    print(
        f"p99.9 of the whole run: {result['latency']['p999_us']} us measured, "
        f"{estimate_quantile(intervals, 0.999)} us estimated; "
        f"longest gap {result['longest_gap_ms']} ms"
    )


if __name__ == "__main__":
    main()
