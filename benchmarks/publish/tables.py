"""The documents' tables. Each public function yields rows, as headings mapped to cells."""

import operator
import re
from collections.abc import Iterable, Iterator
from statistics import median

from benchmarks.publish.results import (
    FIRST_VERSION,
    FOLDER,
    Row,
    grouped,
    newest_first,
    read,
    version,
)
from benchmarks.support import gates

_RELATIONS = {"<=": (operator.le, "at most"), ">=": (operator.ge, "at least")}
_SPEEDUP_BY_CHUNK_MB = {"1": 3, "100": 1.2}
_ENGINES = {
    "tidegraph": "Tidegraph",
    "dask": "Dask",
    "threads": "Dask's threads",
    "frisky": "Frisky",
}
_NIGHT_ENGINES = {
    "tidegraph": "Tidegraph",
    "dask": "Dask distributed",
    "dask+no-p2p": "... without P2P",
}
_MAIN_RUNS = ("steady", "crowd", "recovery", "storm", "arrays")


def listing(name: str) -> Iterator[Row]:
    """Any file of results as it stands, newest code first."""
    for row in newest_first(read(name)):
        commit = row.pop("commit")
        yield {key[0].upper() + key[1:]: cell for key, cell in row.items()} | _code(commit)


def targets(group: str) -> Iterator[Row]:
    """The newest runs of each measure in ``targets.csv``, beside the range of all earlier ones."""
    rows = [row for row in read("targets.csv") if row["group"] == group]
    for (what,), alike in grouped(rows, "what").items():
        runs: dict[str, list[str]] = {}
        for row in newest_first(alike):
            runs.setdefault(row["commit"], []).extend(row["runs"].split())
        first = runs.pop(FIRST_VERSION, [])
        (commit, newest), *earlier = runs.items()
        target = verdict = ""
        if alike[0]["target"]:
            relation, bound = alike[0]["target"].split()
            meets, words = _RELATIONS[relation]
            misses = sum(not meets(float(run), float(bound)) for run in newest)
            target = f"{words} {bound}"
            verdict = f"**missed in {misses} of {len(newest)}**" if misses else "met"
        yield {
            "What": what,
            "Target": target,
            "Newest runs": ", ".join(newest),
            "Verdict": verdict,
            **_code(commit),
            "Earlier code": _span(run for _, theirs in earlier for run in theirs),
            "First version": _span(first),
        }


def data() -> Iterator[Row]:
    """Every run on real arrays and dataframes."""
    for workload, versions in _workloads():
        for commit, engines in versions.items():
            yield {
                "Workload": workload,
                "Tidegraph": _seconds(engines.get("tidegraph", [])),
                "... over sockets": _seconds(engines.get("tidegraph+network", [])),
                "Dask": _seconds(engines.get("dask", [])),
                "... without P2P": _seconds(engines.get("dask+no-p2p", [])),
                "Times as fast": _speedup(engines),
                "Missed": _misses(engines),
                **_code(commit),
            }


def yardstick(chunk_mb: str) -> Iterator[Row]:
    """Every run of the analyses on the newest code, with ratios of medians."""
    runs = _yardstick_runs(chunk_mb)
    for contest in gates.contests(runs):
        workload, chunk = contest[0]["workload"], contest[0]["chunk MB"]
        cells = grouped(runs, "workload", "chunk MB", "engine")
        medians = {row["engine"]: row for row in contest}
        ours, dask = medians.pop("tidegraph"), medians.get("dask")
        peers = [row for row in medians.values() if gates.family(row) != "tidegraph"]
        fastest = min([row["seconds"] for row in peers], default=0)
        yield {
            "Analysis": workload,
            **{name: _runs(cells[workload, chunk, engine]) for engine, name in _ENGINES.items()},
            "Over the floor": f"{ours['over floor']:.2f}",
            "Speed against the fastest": f"{fastest / ours['seconds']:.2f}" if fastest else "",
            "Memory against Dask": f"{ours['peak GB'] / dask['peak GB']:.2f}" if dask else "",
        }


def yardstick_gates() -> Iterator[Row]:
    for chunk_mb in ("1", "50"):
        for row in _gates(_yardstick_runs(chunk_mb)):
            yield {"Chunks": f"{chunk_mb} MB", **row}


def _gates(runs: list[Row]) -> Iterator[Row]:
    for row in gates.verdicts("tidegraph", gates.contests(runs)):
        relation, _, bound = row["target"].partition(" ")
        yield {
            "What": row["what"].removeprefix("tidegraph: ").capitalize().replace("dask", "Dask"),
            "Figure": f"{row['figure']:.2f}",
            "Target": bound and f"{_RELATIONS[relation][1]} {bound}",
            "Verdict": row["verdict"].replace("MISSED", "**missed**"),
            **_code(runs[0]["commit"]),
        }


def real_night() -> Iterator[Row]:
    """Each engine's nights, run by run. Of Tidegraph's, only the newest code and the baseline."""
    runs = read("real-night.csv")
    newest = newest_first(run for run in runs if run["engine"] == "tidegraph")[0]["commit"]
    shown = [
        run for run in runs if run["engine"] != "tidegraph" or run["commit"] in (newest, "577b56e")
    ]
    for (engine, commit), own in grouped(shown, "engine", "commit").items():
        calm, faulty = ([run for run in own if run["night"] == kind] for kind in ("calm", "faulty"))
        yield {
            "Engine": "Tidegraph 0.1" if commit == "577b56e" else _NIGHT_ENGINES[engine],
            "With faults": ", ".join(map(_makespan, faulty)),
            "Calm": ", ".join(map(_makespan, calm)),
            "Median user, with faults": ", ".join(map(_median_wait, faulty)),
            "Peak GB": max((run["peak_gb"] for run in own), key=float),
            "Code of": version(commit) if engine == "tidegraph" else "",
        }


def throughput(name: str) -> Iterator[Row]:
    """One machine's runs of tiny tasks. A ratio needs an undisturbed peer on the same graph."""
    for (shape, tasks, size), alike in grouped(read(name), "shape", "tasks", "bytes").items():
        ours = newest_first(row for row in alike if row["engine"] == "tidegraph")
        engines = {row["engine"]: row for row in alike}
        dask, ray = engines.get("dask+lean"), engines.get("ray")
        first = next((row for row in ours if row["commit"] == FIRST_VERSION), None)
        yield {
            "Graph": f"{shape}, {int(tasks):,} tasks, {int(size):,} B",
            "Tidegraph": _thousands(ours[0]),
            "First version": _thousands(first),
            "Dask": _thousands(dask),
            "Ray": _thousands(ray),
            "x Dask": _ratio(ours[0], dask),
            "x Ray": _ratio(ours[0], ray),
            **_code(ours[0]["commit"]),
        }


def throughput_summary() -> Iterator[Row]:
    for row in throughput("throughput.csv"):
        if row["x Dask"]:
            yield {key: cell for key, cell in row.items() if key != "First version"}


def machines(part: str) -> Iterator[Row]:
    """``newest`` of each kind on a large cluster, those ``compared`` with Dask, or the ``rest``."""
    parts: dict[str, list[Row]] = {"newest": [], "compared": [], "rest": []}
    seen = set()
    for run in newest_first(read("machines.json")):
        kind = (run["run"], run["workers"], run["fault"], run.get("workload"))
        large = run["machines"] > (100 if "shared_with" in run else 90)
        if run["run"] == "compared":
            parts["compared"].append(run)
        elif run["run"] in _MAIN_RUNS and large and kind not in seen:
            parts["newest"].append(run)
            seen.add(kind)
        elif run["run"] not in ("chaos", "night"):
            parts["rest"].append(run)
    if part == "newest":
        parts[part].sort(key=lambda run: (run["machines"], _MAIN_RUNS.index(run["run"])))
    for run in parts[part]:
        yield {
            "Machines, workers": f"{run['machines']:,}, {run['workers']:,}",
            "Run": _describe(run),
            "Fault": run["fault"],
            "Outcome": f"right, in {run['seconds']:,.0f} s" if run["correct"] else _failure(run),
            "Slots busy": _percent(run.get("slots_busy")),
            "Rerun": _rerun(run),
            "Scheduler's core": _percent(run.get("scheduler_core_used")),
            "Longest stall": f"{stall:.0f} ms" if (stall := run.get("longest_stall_ms")) else "",
            **_code(run["commit"]),
        }


def _rerun(run: Row) -> str:
    """A share is counted inside the tasks, and a number by the scheduler."""
    if "rerun_share" in run:
        return f"{run['rerun_share']:.2%}"
    return f"{run['counters'].get('tasks recomputed', 0):,}" if run.get("counters") else ""


def machines_night() -> Iterator[Row]:
    for run in newest_first(run for run in read("machines.json") if run["run"] == "night"):
        yield {
            "Engine": _NIGHT_ENGINES[run["engine"]],
            "Fault": run["fault"],
            "Outcome": f"right, in {run['seconds']:,.0f} s" if run["correct"] else _failure(run),
            "Median wait": f"{run['median_wait']:.0f} s",
            "Rerun": _percent(run.get("rerun_share_by_scheduler")),
            "Live slots": _percent(run["live_machines"] / run["workers"]),
            "Sent, GB": f"{run['sent_bytes'] / 1e9:.0f}",
            "Peak memory, GB": f"{run['peak_bytes'] / 1e9:.0f}",
            **_code(run["commit"]),
        }


def shared_night() -> Iterator[Row]:
    """The runs on the newest set of machines."""
    runs = read("shared-night.jsonl")
    runs = [run for run in runs if run["fleet"] == runs[-1]["fleet"]]
    for (engine, commit, fault), own in grouped(runs, "engine", "commit", "fault").items():
        yield {
            "Engine": "Tidegraph 0.1" if commit == "577b56e" else _NIGHT_ENGINES[engine],
            "Faults": fault.replace("-", " "),
            "Seconds": ", ".join(f"{run['seconds']:.0f}" for run in own),
            "Moved, GB": _span(f"{run['moved_bytes'] / 1e9:.0f}" for run in own),
            "Median user, s": _span(f"{run['median_wait']:.0f}" for run in own),
            "Small graphs, s": _span(f"{run['small_waits']['median']:.2f}" for run in own),
            "... at worst": f"{max(run['small_waits']['worst'] for run in own):.1f}",
            "Code of": version(commit) if engine == "tidegraph" else "",
        }


def exchanges() -> Iterator[Row]:
    """Runs on many machines, beside Dask's on the same ones. The oldest code's are left out."""
    runs = [run for run in read("exchanges.jsonl") if "bytes" in run and not run.get("rehearsal")]
    oldest = newest_first(runs)[-1]["commit"]
    runs = [{"variant": "", **run} for run in runs if run["commit"] != oldest]
    runs.sort(key=lambda run: (run["variant"], run["fault"] != "none", run["workload"]))
    cases = grouped(runs, "workload", "bytes", "workers", "fault", "variant", "commit")
    for (workload, size, workers, fault, variant, commit), alike in cases.items():
        ours, dask = ([run for run in alike if run["engine"] == x] for x in ("tidegraph", "dask"))
        words = [
            f"{workload} of {size / 1e9:.0f} GB",
            f"{workers} workers" * (workers != 48),
            variant,
        ]
        yield {
            "Work": ", ".join(filter(None, words)),
            "Deaths": fault,
            "Seconds": _exchange_seconds(ours),
            "Dask's": _exchange_seconds(dask),
            "Sent, over the data": _of_all_machines(ours, "sent_bytes", size, 2),
            "Dask sent": _of_all_machines(dask, "sent_bytes", size, 2),
            "Peak, GB": _of_all_machines(ours, "peak_bytes", 1e9, 0),
            "Dask's peak": _of_all_machines(dask, "peak_bytes", 1e9, 0),
            **_code(commit),
        }


def _exchange_seconds(runs: list[Row]) -> str:
    return ", ".join(f"{run['seconds']:.1f}" if run["seconds"] else "unfinished" for run in runs)


def _of_all_machines(runs: list[Row], column: str, unit: float, digits: int) -> str:
    """Scaled up where a machine's samples were lost. One machine has the scheduler."""
    totals = (x[column] * (x["workers"] + 1) / x["machines"] for x in runs if x["seconds"])
    return _span(f"{total / unit:.{digits}f}" for total in totals)


def machines_chaos() -> Iterator[Row]:
    for run in newest_first(run for run in read("machines.json") if run["run"] == "chaos"):
        waits = [run.get("worst_recovery_seconds"), run.get("longest_open_without_a_fault_seconds")]
        worst = max(filter(None, waits), default=None)
        yield {
            "Workers": run["workers"],
            "Faults": run["fault"],
            "Graphs": f"{run.get('graphs', 0):,}",
            "Verdict": f"Passed. {run.get('note', '')}".strip()
            if run["correct"]
            else _failure(run),
            "Worst recovery": f"{worst:.0f} s" if worst else "",
            **_code(run["commit"]),
        }


def soaks() -> Iterator[Row]:
    """From the saved output of ``make soak``."""
    reports = [path.read_text() for path in sorted(FOLDER.glob("soak*.txt"))]
    rows = [
        {"commit": re.match(r"Soak of commit (\w+)", text)[1], "text": text} for text in reports
    ]
    for row in newest_first(rows):
        transitions, runs = re.findall(r"([\d,]+) transitions in ([\d,]+) runs", row["text"])[-1]
        verdict = "Passed" if "\nPassed:" in row["text"] else "**Failed**"
        yield {"Transitions": transitions, "Runs": runs, "Verdict": verdict, **_code(row["commit"])}


def _makespan(run: Row) -> str:
    notes = [f"{run[kind]} {kind}" for kind in ("unfinished", "failed") if int(run[kind])]
    seconds = f"{'over ' * bool(int(run['unfinished']))}{run['makespan']}"
    return f"{seconds} ({', '.join(notes)})" if notes else seconds


def _median_wait(run: Row) -> str:
    cut_off = int(run["unfinished"]) and run["median_wait"] == run["makespan"]
    return f"over {run['makespan']}" if cut_off else run["median_wait"]


def _code(commit: str) -> Row:
    return {"Code of": version(commit)}


def _span(figures: Iterable[str]) -> str:
    ordered = sorted(figures, key=float)
    return " to ".join(dict.fromkeys(ordered[:1] + ordered[-1:]))


def _percent(share: float | None) -> str:
    return f"{share:.0%}" if share else ""


def _failure(run: Row) -> str:
    return f"**Failed.** {run['error']}"


def _workloads() -> Iterator[tuple[str, dict[str, dict[str, list[Row]]]]]:
    """Each workload's runs, by commit from the newest, and then by engine."""
    for (name, gb, mb), alike in grouped(read("data.csv"), "workload", "gb", "chunk_mb").items():
        versions: dict[str, dict[str, list[Row]]] = {}
        for row in newest_first(alike):
            versions.setdefault(row["commit"], {}).setdefault(row["engine"], []).insert(0, row)
        yield f"{name.capitalize()}, {gb} GB in {mb} MB chunks", versions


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


def _runs(runs: list[Row]) -> str:
    times = ", ".join(run["error"] or f"{run['seconds']:.2f}" for run in runs)
    peaks = [run["peak GB"] for run in gates.finished(runs)]
    return f"{times} ({median(peaks):.2f})" if peaks else times


def _seconds(runs: list[Row]) -> str:
    times = ", ".join(run["error"] or f"{float(run['seconds']):.1f}" for run in runs)
    peaks = [float(run["peak_gb"]) for run in runs if not run["error"]]
    return f"{times} ({max(peaks):.2f})" if peaks else times


def _median_seconds(runs: list[Row]) -> float:
    return median(float(run["seconds"]) for run in runs)


def _fastest_dask(engines: dict[str, list[Row]]) -> list[Row]:
    variants = [runs for name, runs in engines.items() if name.startswith("dask")]
    finished = [[run for run in runs if not run["error"]] for runs in variants]
    return min(filter(None, finished), key=_median_seconds, default=[])


def _speedup(engines: dict[str, list[Row]]) -> str:
    dask = _fastest_dask(engines)
    return f"{_median_seconds(dask) / _median_seconds(engines['tidegraph']):.1f}" if dask else ""


def _misses(engines: dict[str, list[Row]]) -> str:
    ours, dask = engines["tidegraph"], _fastest_dask(engines)
    if not dask:
        return ""
    slow = float(_speedup(engines)) < _SPEEDUP_BY_CHUNK_MB.get(ours[0]["chunk_mb"], 0)
    ours_gb, dask_gb = (max(float(run["peak_gb"]) for run in runs) for runs in (ours, dask))
    return ", ".join(["**speed**"] * slow + ["**memory**"] * (ours_gb > dask_gb))


def _rates(row: Row) -> list[float]:
    return [float(rate) for rate in row["tasks_per_second"].split()]


def _thousands(row: Row | None) -> str:
    if not row:
        return ""
    rates = ", ".join(f"{rate / 1000:.{1 if rate < 10_000 else 0}f}" for rate in _rates(row))
    return f"{rates} ({row['note']})".strip() if row.get("note") else rates


def _ratio(ours: Row, peer: Row | None) -> str:
    if not peer or peer.get("note"):
        return ""
    return f"{median(_rates(ours)) / median(_rates(peer)):.0f}"


def _describe(run: Row) -> str:
    words = [f"{run['tasks']:,} tasks"] if run["tasks"] else []
    if "workload" in run:
        words = [f"{run['workload']} of {run['bytes'] / 1e9:.0f} GB"]
        words += [f"{run['sent_bytes'] / 1e9:.0f} GB sent"] if "sent_bytes" in run else []
    if "task_ms" in run:
        words[0] += f" of {run['task_ms']:g} ms"
    if run["engine"] != "tidegraph":
        words.insert(0, f"**{run['engine'].capitalize()}**")
    if "clients" in run:
        words.append(f"{run['clients']} clients")
    if run.get("shape", "stencil") != "stencil":
        words.append(run["shape"])
    if "storm" in run["run"]:
        words.append("storm")
    if run.get("sockets") == "direct":
        words.append("sockets in the scheduler's own process")
    if "shared_with" in run:
        words.append("shared machines")
    return ", ".join(words)
