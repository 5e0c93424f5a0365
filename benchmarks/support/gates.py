"""Judge runs of the analyses by their targets."""

import statistics
from collections import defaultdict
from collections.abc import Iterator

from benchmarks.support.report import Row, figure

_SMALL_CHUNK_MB = 10


def finished(rows: list[Row]) -> list[Row]:
    return [row for row in rows if isinstance(row["seconds"], float)]


def family(row: Row) -> str:
    return str(row["engine"]).split("+")[0]


def contests(rows: list[Row]) -> list[list[Row]]:
    """For each case, a row for each engine that finished it, with the medians of its runs."""
    cases: dict[object, dict[str, list[Row]]] = defaultdict(lambda: defaultdict(list))
    for row in finished(rows):
        cases[row["workload"], row["chunk MB"]][row["engine"]].append(row)
    return [list(map(_medians, engines.values())) for engines in cases.values()]


def _medians(runs: list[Row]) -> Row:
    columns = "seconds", "over floor", "peak GB"
    return runs[0] | {name: statistics.median(run[name] for run in runs) for name in columns}


def verdicts(name: str, contests: list[list[Row]]) -> Iterator[Row]:
    """One way of running Tidegraph, against the floor and against the peers that finished."""
    small, large, speed, memory = [], [], [], []
    for rows in map(finished, contests):
        peers = [row for row in rows if family(row) != "tidegraph"]
        peers.sort(key=lambda row: row["seconds"])
        for ours in (row for row in rows if row["engine"] == name):
            (small if ours["chunk MB"] < _SMALL_CHUNK_MB else large).append(ours["over floor"])
            speed += [peer["seconds"] / ours["seconds"] for peer in peers[:1]]
            memory += [ours["peak GB"] / p["peak GB"] for p in peers if family(p) == "dask"][:1]
    for what, ratios, summary, relation, bound in (
        ("large chunks over the floor, median", large, statistics.median, "<=", 1.4),
        ("small chunks over the floor, median", small, statistics.median, "<=", 1.8),
        ("speed against the fastest peer, worst", speed, min, ">=", 0.95),
        ("speed against the fastest peer, median", speed, statistics.median, "", 0),
        ("peak memory against Dask distributed, worst", memory, max, "<=", 1),
    ):
        if ratios:
            yield figure(f"{name}: {what}", summary(ratios), relation, bound)
