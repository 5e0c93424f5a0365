"""Judge a record by docs/guarantees.md. Any error without an excuse is a breach."""

import itertools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from tests.outside.excuses import REFUSAL_SECONDS, excuse
from tests.outside.timeline import ENDINGS, SILENCES, Operation, Timeline

PROMISE_SECONDS = 60.0
SLACK_SECONDS = 2.0  # on the short deadlines, for a busy machine. Promise 4 gets none


@dataclass
class Verdict:
    counts: Counter = field(default_factory=Counter)
    excuses: list[str] = field(default_factory=list)
    breaches: list[tuple[str, str]] = field(default_factory=list)  # the promise, and how
    longest_wait: float = 0.0  # with no fault acting

    def require(self, promise: str, is_kept, how: str) -> None:
        self.counts[f"checked: {promise}"] += 1
        if not is_kept:
            self.breaches.append((promise, how))

    def excuse(self, what: str, kind: str, why: str) -> None:
        self.counts[f"excused: {kind}, {why.split(':')[0]}"] += 1
        self.excuses.append(f"{what}, {kind}: {why}")

    def __str__(self) -> str:
        lines = [f"{count:7}  {what}" for what, count in sorted(self.counts.items())]
        lines += [f"EXCUSED {excuse}" for excuse in self.excuses]
        lines += [f"BREACH of '{promise}': {how}" for promise, how in self.breaches]
        lines += [f"The longest wait with no fault acting was {self.longest_wait:.1f} s."]
        return "\n".join([*lines, f"{len(self.breaches)} breaches, {len(self.excuses)} excuses."])


def check(record: list[dict]) -> Verdict:
    timeline, verdict = Timeline(record), Verdict()
    roles = {"s": "scheduler", "w": "worker", "c": "client"}
    verdict.counts.update(
        f"fault: {x.verb} {roles.get(x.machine[0], x.machine)}" for x in timeline.faults
    )
    verdict.counts.update(f"operation: {op.kind}" for op in timeline.ops.values())
    for op in timeline.ops.values():
        for judge in _answers, _errors, _deadlines, _refusals, _runs, _stops, _files:
            judge(timeline, op, verdict)
    for judge in _draws, _registers, _ledger, _processes:
        judge(timeline, verdict)
    return verdict


def _answers(timeline: Timeline, op: Operation, verdict: Verdict) -> None:
    for x in op["answer"]:
        how = f"{op.name} ({op.kind}) got {x['got']}, and not {x['wanted']}"
        verdict.require(x["promise"], x["got"] == x["wanted"], how)


def _errors(timeline: Timeline, op: Operation, verdict: Verdict) -> None:
    for x in op["raised"]:
        what, kind = f"{op.name} ({op.kind}) at {x['t'] - timeline.start:.1f} s", x["types"][0]
        why = excuse(timeline, op, x)
        verdict.require("only a documented error", why, f"{what}, {kind}: {x['text']}")
        if why:
            verdict.excuse(what, kind, why)


def _deadlines(timeline: Timeline, op: Operation, verdict: Verdict) -> None:
    """One allowance for a whole operation, though it may have several graphs."""

    def judge(op: Operation, end: float) -> None:
        waited = timeline.longest_calm(op.start, end)
        allowed = PROMISE_SECONDS + sum(x["seconds"] for x in op["costs"])
        how = f"{op.name} ({op.kind}) went on for {waited:.1f} s with no fault, of {allowed:.1f}"
        verdict.require("nothing stays stuck", waited <= allowed, how)
        verdict.longest_wait = max(verdict.longest_wait, waited)

    kills = timeline.on([op.machine], op.start, math.inf, ["kill"])
    kills = [x.start for x in kills if f"{x.machine}.{x.life}" == op.process]
    if (end := min([op.when("return"), *kills])) == math.inf:
        verdict.require("nothing stays stuck", False, f"{op.name} ({op.kind}) never ended")
    else:
        judge(op, end)
    for x in op["pending"]:  # a detached job, which nobody need have been waiting for
        if not any(y["of"] == x["of"] and y["t"] < x["t"] for y in timeline.events["collected"]):
            judge(timeline.ops[x["of"]], x["t"])


def _refusals(timeline: Timeline, op: Operation, verdict: Verdict) -> None:
    if op["refused"]:
        verdict.require("what is refused never starts", not op["start"], op.name)
    sent, answered = op.when("submit"), min(op.when("refused"), op.when("accepted"))
    due = sent + REFUSAL_SECONDS + SLACK_SECONDS
    for x in timeline.on(["s"], sent, sent):
        if x.down is not None and x.down < sent:
            verdict.require("no scheduler, no submissions", op.when("accepted") > x.over, op.name)
            if due < x.over and not timeline.on([op.machine], sent, due):
                verdict.require("a refusal takes 5 s", answered <= due, op.name)


def _runs(timeline: Timeline, op: Operation, verdict: Verdict) -> None:
    starts = defaultdict(list)
    for x in op["start"]:
        starts[x["task"]].append(x)
        cuts = timeline.on([x["machine"], "s"], x["t"], x["t"], ["cut", "orphan"])
        late = [y for y in cuts if y.start + timeline.lease + 1 < x["t"] < y.over - 1]
        verdict.require("no start on an expired lease", not late, f"{x['task']} of {op.name}")
    for task, runs in starts.items():
        how = f"{task} of {op.name} ran as {[(x['machine'], x['token']) for x in runs]}"
        if runs[0]["kind"] == "once":
            verdict.require("at most once", len(runs) == 1, how)
        for first, second in itertools.pairwise(runs):
            # A worker that was out of touch may begin a run that has been replaced meanwhile.
            is_stale = timeline.on([second["machine"], "s"], op.start, second["t"])
            grows = first["token"] < second["token"]
            is_new = first["token"] != second["token"]
            verdict.require("the fencing token grows", grows or (is_stale and is_new), how)
    for x in op["options"]:
        # Links that return, drains and the scheduler's own stalls are to repeat nothing.
        since, end = op.start - timeline.lease, min(op.when("return"), timeline.end)
        verbs = {y.verb for y in timeline.faults if y.machine[0] != "c" and y.touches(since, end)}
        deaths = [timeline.cause_of_death(y) for y, t in timeline.gone.items() if since < t < end]
        harmless = {"drain"} if x["speculate"] else {"drain", *SILENCES}
        if verbs <= harmless and all(y and verbs == {y.verb} == {"drain"} for y in deaths):
            again = [task for task, runs in starts.items() if len(runs) > 1]
            verdict.require("no work is repeated without cause", not again, str(again))
    for x in op["finish"]:
        if x["kind"] == "write" and not op.has_tasks("random"):
            is_repeated = any(y["t"] > x["t"] for y in starts[x["task"]])
            machines = ["s", *[y["machine"] for y in starts[x["task"]]]]
            is_unheard = timeline.on(machines, op.start, x["t"] + SLACK_SECONDS)
            verdict.require("a write is not repeated", is_unheard or not is_repeated, x["task"])


def _stops(timeline: Timeline, op: Operation, verdict: Verdict) -> None:
    for x in op["cancelled"]:
        if x["is_detached"]:  # so the scheduler took note, and must not forget
            late = [y for y in op["start"] if y["t"] > x["t"] + timeline.lease]
            verdict.require("a cancellation lasts", not late, op.name)
    for start in op["start"]:
        if start["kind"] == "limited":
            promise, due = "a timeout stops its task", start["t"] + 2.5
        elif start["kind"] == "beat" and op["cancelled"]:
            promise, due = "a cancelled run is stopped", op.when("cancelled")
        else:
            continue
        last = max(x["t"] for x in [start, *op["beat"]] if x["token"] == start["token"])
        if not timeline.on([start["machine"], op.machine, "s"], op.start, max(due, last)):
            how = f"{start['task']} ran {last - due:.1f} s too long"
            verdict.require(promise, last <= due + SLACK_SECONDS, how)


def _files(timeline: Timeline, op: Operation, verdict: Verdict) -> None:
    for x in op["files"]:
        how = f"{op.name} left {x['got']} in {x['folder']}, and not {x['wanted']}"
        verdict.require("files end as after one run", x["got"] == x["wanted"], how)
    for x in op["failed once"]:
        if not timeline.on(["disk-data"], op.start, x["t"], ["fill"]):  # which a task raises for
            verdict.require("a fault uses no retry", not x["retries"], op.name)
    for x in op["after cancelling"]:
        how = f"{op.name} had {x['left']}, and then {x['later']}"
        verdict.require("nothing changes after a cancellation", x["left"] == x["later"], how)
    for x in op["cancelled files"]:
        how, is_whole = f"{op.name} left {x['got']} in {x['folder']}", x["got"] in x["ends"]
        verbs = *ENDINGS, *SILENCES, "crash", "fill"
        runs = [y for y in op["start"] if x["folder"].endswith(y["task"])]
        spans = [([y["machine"], "disk-data"], y["t"]) for y in runs[-1:]]
        if not (runs or any(y["is_heard"] for y in op["chores"])):  # so it may have run anywhere
            spans = [([*timeline.workers, "disk-data"], op.start)]
        faults = [y for span in spans for y in timeline.on(*span, op.when("stopped"), verbs)]
        faults = [y for y in faults if y.verb != "drain"]
        verdict.require("cancelling interrupts no writer", is_whole or faults, how)
        if faults and not is_whole:
            why = f"a fault hit a run that was not to be repeated: {timeline.tell(*faults)}"
            verdict.excuse(f"{op.name} ({op.kind})", "half-done files", why)


def _draws(timeline: Timeline, verdict: Verdict) -> None:
    """All who read what one operation made, whenever and wherever, must see one set of draws."""
    known = defaultdict(dict)
    for x in timeline.events["draws"]:
        if x["draws"]:
            first = known[x["of"]]
            other = [task for task, draw in x["draws"] if first.setdefault(task, draw) != draw]
            verdict.require("a value never changes", not other, f"{x['op']} saw another {other}")
    for name, draws in known.items():
        writes = [x for x in timeline.ops[name]["finish"] if x.get("draws")]
        for x in {x["task"]: x for x in sorted(writes, key=lambda x: x["token"])}.values():
            agrees = all(draws.setdefault(task, draw) == draw for task, draw in x["draws"])
            verdict.require("a write's last run agrees with the answer", agrees, x["task"])


def _registers(timeline: Timeline, verdict: Verdict) -> None:
    """A read may not see a write that a later one had replaced before the read began."""
    writes = defaultdict(lambda: {0: (-math.inf, -math.inf, True)})
    for x in timeline.events["write"]:
        op = timeline.ops[x["op"]]
        if any("SchedulerUnavailable" in error["types"] for error in op["raised"]):
            continue  # nothing was submitted, so nobody may see it
        writes[x["register"]][x["value"]] = x["t"], op.when("return"), bool(op["written"])
    for x in timeline.events["read"]:
        began, own = timeline.ops[x["op"]].start, writes[x["register"]]
        latest = max(start for start, end, is_done in own.values() if is_done and end < began)
        allowed = {v for v, (start, end, _) in own.items() if start < x["t"] and end >= latest}
        how = f"{x['op']} read {x['values']} from {x['register']}, and not {sorted(allowed)}"
        verdict.require("the latest write is read", allowed.issuperset(x["values"]), how)


def _ledger(timeline: Timeline, verdict: Verdict) -> None:
    for x in timeline.events["ledger"]:
        done = [y for y in timeline.events["appended"] if y["t"] < timeline.ops[x["op"]].start]
        lost = [y["op"] for y in done if y["part"] not in x["parts"]]
        verdict.require("an append stays", not lost, f"{x['op']} lacks the rows of {lost}")


def _blames_its_disk(said: str, verb: str) -> bool:
    """It may refuse to start. Once it has, it stops only if it cannot mark its state as old."""
    if "scheduler at " in said:
        return "nor even mark it as out of date" in said
    return {"fill": "No space left on device", "fail": "Input/output error"}[verb] in said


def _processes(timeline: Timeline, verdict: Verdict) -> None:
    events = timeline.events
    for x in events["gone"]:
        how = f"worker {x['worker']} at {x['t'] - timeline.start:.1f} s: {x['reason']}"
        verdict.require("a worker is given up for cause", timeline.cause_of_death(x["worker"]), how)
    for x in events["exited"]:
        faults = timeline.on(["disk-state"], x["t"] - SLACK_SECONDS, x["t"], ["fill", "fail"])
        is_refused = any(_blames_its_disk(x.get("said", ""), y.verb) for y in faults)
        leaders = [y["machine"] for y in events["leads"] if y["t"] < x["t"]]
        is_superseded = x["machine"] in leaders[-2:-1] and leaders[-1] != x["machine"]
        # A standby that has taken over reads the state before it listens.
        heirs = [y["machine"] for y in events["leads"] if y["t"] >= x["t"]]
        if heirs and heirs[0] != x["machine"] and "has taken over" in x.get("said", ""):
            is_superseded |= bool(timeline.on(["s"], x["t"] - timeline.lease, x["t"], SILENCES))
        may_end = x["machine"] in ("s", "standby") and (is_refused or is_superseded)
        verdict.require("no process ends by itself", may_end, str(x))
    for event, promise in {
        "lingered": "a process exits when told",
        "traceback": "no process logs a traceback",
        "harness": "the harness works",
    }.items():
        verdict.require(promise, not events[event], str(events[event][:3]))
    for x in events["replay"]:
        verdict.require("the logs replay", x["status"] == 0, x["text"])
    verdict.require("the load got answers", events["answer"], "there is none in the record")
