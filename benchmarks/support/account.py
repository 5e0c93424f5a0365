"""Where a night's time went: its limit, its phases, what the slots did, and why the last were last.

benchmarks/README.md says how each figure is counted.
"""

import hashlib
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np

from benchmarks.support.gauges import PERIOD
from benchmarks.support.night_notes import Machine, Night, Stack
from benchmarks.support.report import Row, percentile, table
from benchmarks.workloads.lab import KINDS

_COMPRESSION = 1.6
_FINISHED = 0.99  # of a machine's total, since small graphs and pings never end
_SLICES = 12
_LAST = 4
_FUNCTIONS = 22
_SOURCES = ("making data", "Zarr")
_USES = {
    "executors": "computing, in executors",
    "worker": "sending and storing, in the worker's process",
    "elsewhere": "sending, in the kernel and any tunnel",
    "disk": "on disk",
    "stolen": "stolen by the host",
}
_WAITS = (
    "waiting, with tasks assigned: for inputs or an executor",
    "waiting, while ready tasks were not yet assigned",
    "waiting, while tasks were queued on other machines",
    "waiting, while clients were still compiling",
    "waiting, with nothing ready anywhere",
)


def limits(night: Night) -> dict[str, float]:
    """The least seconds that the processors and memory need, and that the links do."""
    rates = {
        name: sum(worker.slots * worker.rates[name] for worker in night.workers)
        for name in night.workers[0].rates
    }
    everything, seconds, crossing = sum(job["bytes"] for job in night.jobs), 0.0, 0.0
    for job in night.jobs:
        kind = KINDS[job["kind"]]
        times = {"read": kind.passes + kind.rechunks, "write": (not job["reads"]) + kind.rechunks}
        times |= {"decompress": job["reads"], "compress": job["writes"]}
        seconds += sum(job["bytes"] * count / rates[step] for step, count in times.items())
        machines = math.ceil(len(night.workers) * job["bytes"] / everything)
        crossing += kind.rechunks * job["bytes"] * (1 - 1 / machines)
    if len(night.workers) == 1 or not night.workers[0].alone:
        return {"memory": seconds}
    links = crossing / _COMPRESSION / len(night.workers) / _link_rate(night)
    return {"memory": seconds, "links": links}


def _link_rate(night: Night) -> float:
    second = np.ones(round(1 / PERIOD))
    best = (np.convolve(worker.used["sent"], second).max() for worker in night.workers)
    return night.link or statistics.median(best)


def _limit(night: Night) -> list[Row]:
    rates = {
        f"{name} GB/s a slot": statistics.mean(w.rates[name] for w in night.workers) / 1e9
        for name in night.workers[0].rates
    }
    links = {"link MB/s": _link_rate(night) / 1e6} if night.workers[0].alone else {}
    return [{f"{name} needs s": seconds for name, seconds in limits(night).items()} | rates | links]


def _finish(night: Night, amounts: Any) -> float:
    return float(night.moments[1 + np.argmax(amounts.cumsum() >= _FINISHED * amounts.sum())])


def _finishes(night: Night, total: str) -> list[float]:
    return [_finish(night, w.used[total]) for w in night.workers if w.used[total].any()]


def _phases(night: Night) -> list[Row]:
    def last_source(worker: Machine) -> float:
        return float(max((s.time for s in worker.stacks if s.activity in _SOURCES), default=0))

    phases = {
        "clients submit": [job["submitted"] for job in night.jobs],
        "machines make, read and write": [last_source(w) for w in night.workers if w.stacks],
        "machines send": _finishes(night, "sent"),
        "machines compute": _finishes(night, "executors"),
        "clients have answers": [job["answered"] for job in night.jobs],
    }
    return [
        {"phase": name, "50%": percentile(ends, 50), "90%": percentile(ends, 90), "last": max(ends)}
        | {"tail": max(ends) - percentile(ends, 90)}
        for name, ends in phases.items()
        if ends
    ]


def _idle(night: Night, worker: Machine) -> Any:
    """Slot seconds. A worker that shares a large machine has spare cores for its own process."""
    uses = _USES if worker.alone else ("executors", "disk")
    return worker.slots * np.diff(night.moments) - sum(worker.used[use] for use in uses)


def _waits(night: Night) -> dict[str, Any]:
    """Idle slot seconds between moments, by the first of ``_WAITS`` that held at the time."""
    idle = np.array([_idle(night, worker) for worker in night.workers])
    if not night.statuses:
        return {"waiting": idle.sum(axis=0)}
    slots = np.array([worker.slots for worker in night.workers])
    places = sorted({tuple(seen[:2]) for status in night.statuses for seen in status["workers"]})
    numbers = {at: n for at in places for n, w in enumerate(night.workers) if w.is_at(*at)}
    times = np.array([status["time"] for status in night.statuses])
    submitted = max(job["submitted"] for job in night.jobs)
    waits = np.zeros((len(_WAITS), len(night.moments) - 1))
    for step, span in enumerate(np.diff(night.moments)):
        middle = night.moments[step] + span / 2
        status, assigned = night.statuses[abs(times - middle).argmin()], np.zeros(len(slots))
        for address, pid, count, _ in status["workers"]:
            if (address, pid) in numbers:
                assigned[numbers[address, pid]] += count
        empty = np.minimum(np.maximum(0, slots - assigned) * span, idle[:, step].clip(0)).sum()
        waits[0, step] = idle[:, step].sum() - empty
        queued = np.maximum(0, assigned - slots).sum()
        could_fill = status["ready"] * span, queued * span, empty * (middle < submitted), empty
        for reason, most in enumerate(could_fill, 1):
            waits[reason, step] = min(empty, most)
            empty -= waits[reason, step]
    return dict(zip(_WAITS, waits, strict=True))


def _used(night: Night, total: str) -> Any:
    return sum(worker.used[total] for worker in night.workers)


def _slots(night: Night) -> int:
    return sum(worker.slots for worker in night.workers)


def _shares(night: Night) -> list[Row]:
    ninety = percentile(_finishes(night, "executors"), 90)
    before, uses = night.moments[1:] <= ninety, {}
    for total, name in _USES.items():
        is_beside = total == "worker" and not night.workers[0].alone
        uses[name + " (on spare cores)" * is_beside] = _used(night, total)
    return [
        {f"slots' time up to {ninety:.1f} s": name}
        | {"%": round(100 * float(seconds[before].sum()) / ninety / _slots(night), 1)}
        | {"s, all night": round(float(seconds.sum()))}
        for name, seconds in (uses | _waits(night)).items()
        if seconds.any()
    ]


def _timeline(night: Night) -> list[Row]:
    waits, rows = list(_waits(night).values()), []
    times = [status["time"] for status in night.statuses]
    for steps in np.array_split(range(len(night.moments) - 1), min(_SLICES, len(waits[0]))):
        span = night.moments[[steps[0], steps[-1] + 1]]
        seconds = float(span[1] - span[0])
        amounts = {"compute%": _used(night, "executors"), "idle%": sum(waits)}
        amounts |= {"of it assigned": waits[0], "worker%": _used(night, "worker")}
        row: Row = {"to s": round(float(span[1]), 1)}
        row |= {
            k: round(100 * a[steps].sum() / seconds / _slots(night)) for k, a in amounts.items()
        }
        if night.workers[0].alone:
            sent = [worker.used["sent"][steps].sum() / seconds / 1e6 for worker in night.workers]
            row |= {"MB/s": round(statistics.mean(sent)), "most": round(max(sent))}
        if night.scheduler:
            used = night.scheduler.used["worker"][steps].sum()
            row["scheduler%"] = round(100 * used / seconds)
        if times:
            done = np.interp(span, times, [status["finished"] for status in night.statuses])
            row["tasks/s"] = round((done[1] - done[0]) / seconds)
        rows.append(row | {"jobs left": sum(bool(j["answered"] > span[1]) for j in night.jobs)})
    return rows


def _last_machines(night: Night) -> list[Row]:
    def figures(worker: Machine) -> Row:
        row = {"finished": _finish(night, worker.used["executors"])}
        row |= {"computed s": worker.used["executors"].sum(), "idle s": _idle(night, worker).sum()}
        if worker.alone:
            row |= {"stolen s": worker.used["stolen"].sum()}
            row |= {f"{way} GB": worker.used[way].sum() / 1e9 for way in ("sent", "received")}
            row |= {"wrote GB": worker.used["written"].sum() / 1e9, "peak GB": worker.peak / 1e9}
            row |= {"reads GB/s": worker.rates["read"] / 1e9}
        return {name: float(value) for name, value in row.items()}

    def last_job(worker: Machine) -> str:
        end = rows[worker]["finished"]
        late = _seconds_by(lambda s: s.job, (s for s in worker.stacks if end - 3 < s.time <= end))
        return late.most_common(1)[0][0] if late else ""

    rows = {worker: figures(worker) for worker in night.workers}
    last = sorted(rows, key=lambda worker: -rows[worker]["finished"])[:_LAST]
    usual = {name: statistics.median(row[name] for row in rows.values()) for name in rows[last[0]]}
    return [
        *(
            {"machine": worker.name, **rows[worker], "ended on": last_job(worker)}
            for worker in last
        ),
        {"machine": "median", **usual, "ended on": ""},
    ]


def _last_jobs(night: Night) -> list[Row]:
    return [
        {"job": job["name"], "GB": job["bytes"] / 1e9}
        | {name: job[name] for name in ("submitted", "answered")}
        | {"its report": job.get("verdict", "").partition(". ")[0][:90]}
        for job in night.jobs[: -_LAST - 1 : -1]
    ]


def _counts(night: Night) -> list[Row]:
    row: Row = {f"clients {n} s": sum(j[n] for j in night.jobs) for n in ("building", "compiling")}
    if night.scheduler:
        row["scheduler s"] = float(
            sum(night.scheduler.used[n].sum() for n in ("worker", "executors"))
        )
    if seen := [status for status in night.statuses if status["time"] < night.seconds + 1]:
        row |= {"tasks": seen[-1]["finished"] - seen[0]["finished"]}
        row |= {"fetched GB": (seen[-1]["fetched"] - seen[0]["fetched"]) / 1e9}
        row |= {"spilled GB": max(status["spilled"] for status in seen) / 1e9}
        row |= {"deaths": seen[-1]["deaths"] - seen[0]["deaths"]}
        states = {worker[3] for status in seen for worker in status["workers"]}
        row["states"] = ",".join(sorted(states))
    return [row]


def _seconds_by(key: Callable[[Stack], Any], stacks: Iterable[Stack]) -> Counter[Any]:
    seconds: Counter[Any] = Counter()
    for stack in stacks:
        seconds[key(stack)] += stack.seconds
    return seconds


def _stacks(night: Night) -> list[Stack]:
    return [stack for worker in night.workers for stack in worker.stacks]


def _kinds(night: Night) -> list[Row]:
    """Executors' processor seconds."""
    kind_of, stacks = {job["name"]: job["kind"] for job in night.jobs}, _stacks(night)
    groups = defaultdict(list)
    for stack in stacks:
        groups[kind_of.get(stack.job, "others")].append(stack)
        groups["all"].append(stack)
    activities = [name for name, _ in _seconds_by(lambda s: s.activity, stacks).most_common()]
    rows = []
    for kind, theirs in groups.items():
        size = sum(job["bytes"] for job in night.jobs if kind in (job["kind"], "all")) / 1e9
        seconds = _seconds_by(lambda s: s.activity, theirs)
        total = float(seconds.total())
        rows.append(
            {"kind": kind, "GB": size, "s": round(total), "s/GB": total / size if size else ""}
            | {"kernel": round(sum(stack.kernel for stack in theirs))}
            | {name: round(seconds[name]) for name in activities}
        )
    if rows:  # fork servers, and the processes that compile kernels
        missed = _used(night, "executors").sum() - sum(stack.seconds for stack in stacks)
        rows.append(dict.fromkeys(rows[0], "") | {"kind": "unsampled", "s": round(missed)})
    return sorted(rows, key=lambda row: -row["s"])


def _functions(night: Night) -> list[Row]:
    kind_of, stacks = {job["name"]: job["kind"] for job in night.jobs}, _stacks(night)
    rows = []
    for function, seconds in _seconds_by(lambda s: s.function, stacks).most_common(_FUNCTIONS):
        theirs = [stack for stack in stacks if stack.function == function]
        kinds = _seconds_by(lambda s: kind_of.get(s.job, "others"), theirs).most_common(2)
        rows.append(
            {"function": function[-44:], "s": round(seconds)}
            | {"kernel": round(sum(stack.kernel for stack in theirs))}
            | {"most in": " ".join(f"{kind} {share:.0f}" for kind, share in kinds)}
        )
    return rows


SECTIONS: dict[str, Callable[[Night], list[Row]]] = {
    "functions": _functions,
    "kinds": _kinds,
    "timeline": _timeline,
    "machines": _last_machines,
    "jobs": _last_jobs,
    "counts": _counts,
    "shares": _shares,
    "phases": _phases,
    "limit": _limit,
}


def _headline(night: Night) -> str:
    digests = "".join(sorted(job["digest"] for job in night.jobs))
    lines = [
        f"{len(night.jobs)} answers right, {'whole' if night.start['whole'] else 'by sample'};"
        f" digest {hashlib.sha256(digests.encode()).hexdigest()[:12]}"
    ]
    if waits := [wait for wait in night.small_graphs if wait is not None]:
        median, slow = statistics.median(waits), percentile(waits, 99)
        lines.append(
            f"small graphs: median {median:.3f} s, p99 {slow:.3f} s, of {len(waits)};"
            f" {len(night.small_graphs) - len(waits)} refused"
        )
    size = sum(job["bytes"] for job in night.jobs) / 1e9
    result = f"{night.start['engine']}, seed {night.start['seed']}, {size:,.1f} GB:"
    result += f" night {night.seconds:.2f} s"
    if night.workers:
        limit = max(limits(night).values())
        result += f", {night.seconds / limit:.1f} times the roofline of {limit:.2f} s"
        result += f"; executors {_used(night, 'executors').sum():.0f} s on {_slots(night)} slots"
    return "\n".join([*lines, result])


def describe(night: Night, sections: Iterable[str]) -> str:
    """The tables for which there are notes, and last the time beside its limit."""
    tables = (SECTIONS[name](night) for name in sections if night.workers)
    return "\n\n".join([*(table(rows) for rows in tables if rows), _headline(night)])
