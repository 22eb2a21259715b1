#!/usr/bin/python3
"""Draws the README's plot from median_latency.csv, which has one row for each run.

docs/performance.md describes the runs. Needs python3-matplotlib.
"""

import csv
import statistics
from collections import defaultdict
from pathlib import Path

from matplotlib import pyplot
from matplotlib.axes import Axes

DATA_PATH = Path(__file__).resolve().with_name("median_latency.csv")
OUTPUT_PATH = DATA_PATH.parents[2] / "docs/images/median-latency.svg"


def read_latencies_ms() -> dict[str, dict[str, list[float]]]:
    """Returns the p50 of each run, by durability and system, in the order of the file."""
    latencies_ms: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    with DATA_PATH.open(newline="") as file:
        for row in csv.DictReader(file):
            latencies_ms[row["durability"]][row["system"]].append(float(row["p50_us"]) / 1000)
    return latencies_ms


def draw_panel(axes: Axes, durability: str, latencies_ms: dict[str, list[float]]) -> None:
    for system, runs_ms in latencies_ms.items():
        median_ms = statistics.median(runs_ms)
        axes.barh(system, median_ms, color="#4c8fd0" if system == "Cidrel" else "#c4c9cf")
        axes.plot(runs_ms, [system] * len(runs_ms), "k|", markersize=9)
        axes.annotate(f"{median_ms:.2f}", (max(runs_ms), system), xytext=(6, 0),
                      textcoords="offset points", verticalalignment="center")
    axes.set_title(f'durability = "{durability}"', loc="left", fontsize="medium")
    axes.invert_yaxis()
    axes.margins(x=0.1)
    axes.spines[["top", "right"]].set_visible(False)


def main() -> None:
    # A fixed salt and no date make the output reproducible.
    pyplot.rcParams.update({"svg.hashsalt": "cidrel", "svg.fonttype": "none",
                            "font.family": "sans-serif"})
    latencies_ms = read_latencies_ms()
    figure, panels = pyplot.subplots(len(latencies_ms), sharex=True, figsize=(7, 3.2),
                                     layout="constrained")
    for axes, (durability, systems) in zip(panels, latencies_ms.items(), strict=True):
        draw_panel(axes, durability, systems)
    panels[-1].set_xlabel("Median commit latency at 300,000 commands/s, ms (one mark for each run)")
    figure.savefig(OUTPUT_PATH, metadata={"Date": None})


if __name__ == "__main__":
    main()
