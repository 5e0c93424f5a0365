"""The documents' tables. Each public function yields rows, as headings mapped to cells."""

from collections.abc import Iterator
from statistics import median

from benchmarks.publish.results import Row, grouped, newest_first, read, version
from benchmarks.support import gates


def yardstick_gates() -> Iterator[Row]:
    for chunk_mb in ("1", "50"):
        for row in _gates(_yardstick_runs(chunk_mb)):
            yield {"Chunks": f"{chunk_mb} MB", **row}


def throughput() -> Iterator[Row]:
    """The newest runs of tiny tasks, on each graph that Dask ran too."""
    cases = grouped(read("throughput.csv"), "shape", "tasks", "bytes")
    for (shape, tasks, size), alike in cases.items():
        ours = newest_first(row for row in alike if row["engine"] == "tidegraph")[0]
        engines = {row["engine"]: row for row in alike}
        if dask := engines.get("dask+lean"):
            yield {
                "Graph": f"{shape}, {int(tasks):,} tasks, {int(size):,} B",
                "Tidegraph": _thousands(ours),
                "Dask": _thousands(dask),
                "Ray": _thousands(engines["ray"]) if "ray" in engines else "",
                "x Dask": f"{median(_rates(ours)) / median(_rates(dask)):.0f}",
                "Code of": _day(ours),
            }


def _gates(runs: list[Row]) -> Iterator[Row]:
    for row in gates.verdicts("tidegraph", gates.contests(runs)):
        yield {
            "What": row["what"].removeprefix("tidegraph: ").capitalize().replace("dask", "Dask"),
            "Figure": f"{row['figure']:.2f}",
            "Code of": _day(runs[0]),
        }


def _yardstick_runs(chunk_mb: str) -> list[Row]:
    """As the benchmark gave them. A run that failed has its reason in place of its seconds."""
    rows = [row for row in read("yardstick.csv") if row["chunk_mb"] == chunk_mb]
    newest, runs = newest_first(rows)[0]["commit"], []
    for row in (row for row in rows if row["commit"] == newest):
        run = row | {"chunk MB": float(row["chunk_mb"]), "seconds": row["error"]}
        if not row["error"]:
            run |= {"seconds": float(row["seconds"]), "peak GB": float(row["peak_gb"])}
            run["over floor"] = run["seconds"] / float(row["floor"])
        runs.append(run)
    return runs


def _day(row: Row) -> str:
    return version(row["commit"]).partition(" ")[0]


def _rates(row: Row) -> list[float]:
    return [float(rate) for rate in row["tasks_per_second"].split()]


def _thousands(row: Row) -> str:
    return ", ".join(f"{rate / 1000:.{1 if rate < 10_000 else 0}f}" for rate in _rates(row))
