"""Draw the two figures of ``docs/machines.md`` from ``results/machines.json``.

``python -m benchmarks.plot_machines`` writes them into ``docs/``. Where a run was repeated, the
last one is drawn.
"""

import json
from itertools import pairwise
from pathlib import Path

from matplotlib.figure import Figure

from benchmarks.support.report import Row

_HERE = Path(__file__).parent
_SCALING = ("scaling", "steady", "compared")


def _scaling(runs: list[Row]) -> Figure:
    curves: dict[tuple[str, float], dict[int, float]] = {}
    for run in sorted(runs, key=lambda run: run["tasks"] or 0):
        if run["run"] in _SCALING and run["correct"] and run["fault"] == "none":
            curve = curves.setdefault((run["engine"], run["task_ms"]), {})
            curve[run["workers"]] = run["tasks"] / run["seconds"]
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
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


def _recovery(runs: list[Row]) -> Figure:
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
        axes.set_title(f"{run['machines']:,} machines: {run['fault']}", loc="left", size=10)
        axes.set(ylabel="tasks a second", ylim=0)
    panels[-1].set_xlabel("seconds from the fault")
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside upper center", ncols=2)
    return figure


def main() -> None:
    runs = json.loads((_HERE / "results" / "machines.json").read_text())
    _scaling(runs).savefig(_HERE.parent / "docs" / "scaling.png", dpi=110)
    _recovery(runs).savefig(_HERE.parent / "docs" / "recovery.png", dpi=110)


if __name__ == "__main__":
    main()
