"""Draw the figures of ``docs/performance.md`` from the tables in ``results/``.

``python -m benchmarks.plot_performance`` writes them into ``docs/``. Every run is a dot.
"""

import csv
from collections import defaultdict
from pathlib import Path

from matplotlib.figure import Figure

_HERE = Path(__file__).parent
Runs = dict[str, dict[str, list[float]]]  # by engine, then by case


def _rows(name: str) -> list[dict[str, str]]:
    return list(csv.DictReader((_HERE / "results" / name).read_text().splitlines()))


def _dots(runs: Runs, label: str, scale: str, name: str) -> None:
    cases = list(dict.fromkeys(case for theirs in runs.values() for case in theirs))
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for rank, (engine, theirs) in enumerate(runs.items()):
        shift = 0.15 * (rank - (len(runs) - 1) / 2)
        points = [(x, cases.index(case) + shift) for case in theirs for x in theirs[case]]
        axes.plot(*zip(*points, strict=True), "o", markersize=4, label=engine)
    axes.set_yticks(range(len(cases)), cases)
    axes.set(xlabel=label, xscale=scale)
    axes.invert_yaxis()
    axes.grid(axis="x", alpha=0.3)
    figure.legend(loc="outside upper center", ncols=len(runs), frameon=False)
    figure.savefig(_HERE.parent / "docs" / name, dpi=110)


def main() -> None:
    rates: Runs = defaultdict(lambda: defaultdict(list))
    for row in _rows("throughput.csv"):
        case = f"{row['shape']}, {int(row['tasks']):,}"
        rates[row["engine"]][case] += map(float, row["tasks_per_second"].split())
    _dots(rates, "tasks a second, from call to result", "log", "throughput.png")

    seconds: Runs = defaultdict(lambda: defaultdict(list))
    for row in _rows("data.csv"):
        case = f"{row['workload']}, {row['gb']} GB by {row['chunk_mb']} MB"
        seconds[row["engine"]][case].append(float(row["seconds"]))
    _dots(seconds, "seconds", "linear", "data.png")


if __name__ == "__main__":
    main()
