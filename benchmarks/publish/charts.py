"""The documents' charts. On many machines, the last of a repeated run is drawn."""

from collections import defaultdict
from itertools import pairwise

from matplotlib.figure import Figure

from benchmarks.publish import pages
from benchmarks.publish.results import Row, read, version

_SCALING = ("scaling", "steady", "compared")
_Dots = dict[str, dict[str, list[float]]]  # by series, then by case


def draw(names: list[str]) -> None:
    for name in names:
        figure = globals()[name](read(pages.CHARTS[name]))
        figure.savefig(pages.chart_path(name), dpi=110, metadata={"Source": pages.digest(name)})


def throughput(rows: list[Row]) -> Figure:
    rates: _Dots = defaultdict(lambda: defaultdict(list))
    for row in rows:
        series = f"{row['engine']}, {version(row['commit'])}" if row["commit"] else row["engine"]
        case = f"{row['shape']}, {int(row['tasks']):,}"
        rates[series][case] += map(float, row["tasks_per_second"].split())
    return _dots(rates, "tasks a second, from call to result", "log")


def data(rows: list[Row]) -> Figure:
    seconds: _Dots = defaultdict(lambda: defaultdict(list))
    for row in rows:
        if not row["error"]:
            case = f"{row['workload']}, {row['gb']} GB by {row['chunk_mb']} MB"
            seconds[row["engine"]][case].append(float(row["seconds"]))
    dates = [version(row["commit"]) for row in rows]
    return _dots(seconds, f"seconds (code of {min(dates)} to {max(dates)})", "linear")


def scaling(runs: list[Row]) -> Figure:
    curves: dict[tuple[str, float], dict[int, float]] = {}
    dates = []
    for run in sorted(runs, key=lambda run: run["tasks"] or 0):
        if run["run"] in _SCALING and run["correct"] and run["fault"] == "none":
            curve = curves.setdefault((run["engine"], run["task_ms"]), {})
            curve[run["workers"]] = run["tasks"] / run["seconds"]
            dates.append(version(run["commit"]))
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    axes.set_title(f"Code of {min(dates)} to {max(dates)}", loc="left", size=10)
    for (engine, task_ms), curve in sorted(curves.items(), reverse=True):
        workers = sorted(curve)
        label = f"{engine}, {task_ms:g} ms tasks"
        (line,) = axes.plot(workers, [curve[n] for n in workers], "o-", label=label)
        if engine == "tidegraph":
            ideal = [0, 1000 * workers[-1] / task_ms]
            axes.plot([0, workers[-1]], ideal, ":", color=line.get_color())
    axes.set(xlabel="workers (dotted: every slot always busy)", xlim=0, ylim=0)
    axes.set(ylabel="tasks a second, from call to result")
    axes.legend(frameon=False)
    return figure


def recovery(runs: list[Row]) -> Figure:
    latest = {run["fault"]: run for run in runs if run["run"] == "recovery" and "timeline" in run}
    figure = Figure(figsize=(7, 0.3 + 1.9 * len(latest)), layout="constrained")
    panels = figure.subplots(len(latest), squeeze=False)[:, 0]
    for axes, run in zip(panels, latest.values(), strict=True):
        timeline = run["timeline"]
        seconds = [time - run["fault_at"] for time in timeline["time"]]
        steps = pairwise(zip(seconds, timeline["finished"], strict=True))
        rates = [(more - fewer) / (end - start) for (start, fewer), (end, more) in steps]
        capacity = [1000 * active / run["task_ms"] for active in timeline["active"]]
        axes.plot(seconds, capacity, color="grey", label="what the active workers could do")
        axes.plot(seconds[1:], rates, label="tasks finished, reruns included")
        axes.axvline(0, color="red", linewidth=0.8)
        title = f"{run['machines']:,} machines: {run['fault']} (code of {version(run['commit'])})"
        axes.set_title(title, loc="left", size=9)
        axes.set(ylabel="tasks a second", ylim=0)
    panels[-1].set_xlabel("seconds from the fault")
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside upper center", ncols=2)
    return figure


def _dots(runs: _Dots, label: str, scale: str) -> Figure:
    cases = list(dict.fromkeys(case for theirs in runs.values() for case in theirs))
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for rank, (series, theirs) in enumerate(runs.items()):
        shift = 0.15 * (rank - (len(runs) - 1) / 2)
        points = [(x, cases.index(case) + shift) for case in theirs for x in theirs[case]]
        axes.plot(*zip(*points, strict=True), "o", markersize=4, label=series)
    axes.set_yticks(range(len(cases)), cases)
    axes.set(xlabel=label, xscale=scale)
    axes.invert_yaxis()
    axes.grid(axis="x", alpha=0.3)
    figure.legend(loc="outside upper center", ncols=2, frameon=False)
    return figure
