"""Which errors the documents allow. Each excuse gives its evidence in the record."""

import re

from tests.outside.timeline import ENDINGS, SILENCES, Fault, Operation, Timeline

REFUSAL_SECONDS = 5.0  # for which a submission waits for a scheduler
COPY_SECONDS = 3.0  # to replace a copy, once its loss can be known
SILENCE_LEASES = 4 / 15  # after which a silent worker's copy is to be replaced
SAVING_SECONDS = 5.0  # between tries at a disk that has failed
STALL_LEASES = 6 / 15  # a sync that takes longer can stop all work

_LOST = re.compile("gave a different value when|dataset .* is lost|the persisted data behind")
# The last two are how netCDF says it.
_NO_ROOM = re.compile(r"No space left on device|Permission denied: '.*\.nc'|NetCDF: HDF error")
_ONCE = "is marked at_most_once, but a fault"


def keys_to_explain(timeline: Timeline) -> set[tuple[str, str]]:
    """The operations and keys whose stories an excuse would need, from ``tidegraph why``."""
    found = set()
    for error in timeline.events["raised"]:
        source = timeline.source(timeline.ops[error["op"]])
        if _LOST.search(error["text"]):
            found |= {(source.name, key) for x in source["keeps"] for key in x["keys"]}
        elif "FinishedRun" in error["types"] or (
            _ONCE in error["text"] and source.has_tasks("once")
        ):
            found.add((source.name, error["key"]))
    return found


def excuse(timeline: Timeline, op: Operation, error: dict) -> str | None:
    types, text, t, source = error["types"], error["text"], error["t"], timeline.source(op)
    if "SchedulerUnavailable" in types:
        faults = timeline.on(["s", op.machine], t - REFUSAL_SECONDS, t) + _stopping(timeline, t)
        return f"no scheduler in reach: {timeline.tell(*faults)}" if faults else None
    if "StillRunning" in types:
        return _worker_fell_silent(timeline, op, t) if "its worker cannot" in text else None
    if "CannotRetry" in types:
        return _cannot_retry(op, t)
    if "GraphLost" in types and "turn" in text:
        faults = timeline.on([op.machine], op.start, t, SILENCES)
        faults += timeline.on(["s"], op.start, t, ["cut"])
        faults = [x for x in faults if x.over - x.start >= timeline.lease * 13 / 15]
        return f"its client was silent for a lease: {timeline.tell(*faults)}" if faults else None
    if "there is no room for" in text:
        return _cluster_was_full(timeline, op, t)
    if "to its spool disk or its state" in text:
        faults = timeline.on(["disk-state"], op.start - SAVING_SECONDS, t, ["fill", "fail"])
        is_needed = faults and (op["detaches"] or timeline.on(["s"], faults[0].start, t, ENDINGS))
        is_unsaved = is_needed and source is op and not op["confirmed"]
        return f"its graph could not be saved: {timeline.tell(*faults)}" if is_unsaved else None
    if "been freed" in text and op["opens"]:
        own = [x for x in timeline.events["write"] if x["register"] == op["opens"][0]["register"]]
        own = [x for x in own if x["t"] < t and timeline.ops[x["op"]].when("return") > op.start]
        return f"the dataset was replaced as it was opened: by {own[0]['op']}" if own else None
    if _LOST.search(text) and (source.has_tasks("random") or source.has_tasks("once")):
        return _every_copy_went(timeline, source, source["story"], t)
    if _NO_ROOM.search(text + error.get("where", "")):
        faults = timeline.on(["disk-data"], op.start, t, ["fill"])
        ended = {x["token"] for x in op["finish"]}
        begun = [x["t"] for x in op["start"] if x["token"] not in ended]
        faults = [x for x in faults if x.over >= min(begun, default=0)]
        return f"the disk for data was full: {timeline.tell(*faults)}" if faults else None
    if "TaskError" not in types:
        return None
    if "FinishedRun" in types:
        stories = [x for x in source["story"] if x["key"] == error["key"]]
        return _every_copy_went(timeline, source, stories, t)
    if "UnfinishedFile" in types:
        return _writer_was_hit(timeline, op, error)
    if _ONCE in text and source["commits"]:
        deaths = [x for x, gone in timeline.gone.items() if op.when("commits") <= gone <= t + 1]
        faults = list(filter(None, map(timeline.cause_of_death, deaths)))
        return (
            f"a worker died during a commit's graph: {timeline.tell(*faults)}" if faults else None
        )
    if _ONCE in text and source.has_tasks("once"):
        stories = [x for x in source["story"] if x["key"] == error["key"]]
        return _run_was_lost(timeline, stories) or _every_copy_went(timeline, source, stories, t)
    if "something killed its process" in text and (source.has_tasks("once") or source["commits"]):
        return _executors_killed(timeline, source, error, 1)
    if "crashed its process" in text and "SIGKILL" in text:
        return _executors_killed(timeline, source, error, 3)
    return None


def _stopping(timeline: Timeline, t: float) -> list[Fault]:
    """A long hang of the state's disks stops all work, and so does a full one beside a job."""
    hangs = timeline.on(["disk-state", "disk-mirror"], t - REFUSAL_SECONDS, t, ["hang"])
    fills = timeline.on(["disk-state"], t - REFUSAL_SECONDS - SAVING_SECONDS, t, ["fill", "fail"])
    has_job = any(x["t"] < t for x in timeline.events["detaches"] + timeline.events["confirmed"])
    return [x for x in hangs if x.over - x.start > STALL_LEASES * timeline.lease] + fills * has_job


def _worker_fell_silent(timeline: Timeline, op: Operation, t: float) -> str | None:
    """Some worker must have been given up for its silence, while the cancellation waited."""
    for x in timeline.events["gone"]:
        is_timely = op.when("cancels") - 1 <= x["t"] <= t + 1 and "lease expired" in x["reason"]
        if is_timely and (fault := timeline.cause_of_death(x["worker"])):
            return f"a worker fell silent as it waited: {timeline.tell(fault)}"
    return None


def _cluster_was_full(timeline: Timeline, op: Operation, t: float) -> str | None:
    """Each of the workers must have been seen to be, during this operation."""
    seen = [x for x in timeline.events["states"] if x["t"] <= t]
    seen = [x["states"] for x in seen[max(sum(x["t"] < op.start for x in seen) - 1, 0) :]]
    full = {worker for states in seen for worker, state in states.items() if state == "full"}
    return f"every worker was full: {sorted(full)}" if full and full >= set(seen[-1]) else None


def _cannot_retry(op: Operation, t: float) -> str | None:
    """The load never gives cause for the other documented reasons."""
    if runs := op.unfinished_runs("once", t):
        return f"an at_most_once task had begun and not finished: {runs[0]['task']}"
    if op.when("overwritten") < t:
        return "the target had been written since: by this operation"
    return None


def _writer_was_hit(timeline: Timeline, op: Operation, error: dict) -> str | None:
    """A run that is killed must be undone. One that is only given up may have gone on writing."""
    ends = {x["token"]: x["t"] for x in op["finish"]}
    names_a_log = op["shares a log"] and ".log" in error["text"]
    runs = [x for x in op["start"] if names_a_log or f"/{x['task']}" in error["text"]]
    is_unheard = any(not x["is_heard"] for x in op["chores"])  # so it may have run anywhere
    was_running = is_unheard or any(x["token"] not in ends for x in runs)
    if was_running and any(x.get("force") for x in op["cancels"]):
        return "its writer was killed by force: by this operation"
    is_repeated = op.kind == "retry_own_files" or timeline.on(
        timeline.workers, op.start, error["t"], (*ENDINGS, "crash")
    )
    full = timeline.on(["disk-data"], op.start, error["t"], ["fill"])
    if full and op["cancels"]:
        return f"a cancelled run met a full disk: {timeline.tell(*full)}"
    if full and is_repeated:
        return f"a full disk kept a run from being undone: {timeline.tell(*full)}"
    if is_unheard:
        runs = [{"token": 0, "machine": x, "t": op.start} for x in timeline.workers]
    for run in runs:
        for kill in timeline.on([run["machine"]], run["t"], error["t"], (*ENDINGS, "crash")):
            if timeline.on(["disk-data"], kill.start, kill.over, ["hang"]):
                return f"a hung disk finished a killed run's write: {timeline.tell(kill)}"
        end, verbs = ends.get(run["token"], error["t"]), SILENCES
        if op.when("cancels") < end or op["shares a log"]:
            verbs = *ENDINGS, *SILENCES, "crash"
        for away in timeline.on(["s"], end, end):  # so nobody heard that it had finished
            end = away.listening or away.over
        faults = timeline.on([run["machine"]], run["t"], end, verbs)
        faults += timeline.on(["s"], run["t"], end, ["cut"])
        if faults:
            how = "fell silent" if verbs is SILENCES else "was lost and could not be undone"
            return f"it names the file of a run that {how}: {timeline.tell(*faults)}"
    return None


def _executors_killed(timeline: Timeline, op: Operation, error: dict, times: int) -> str | None:
    machines = {x["machine"] for x in op["start"] if x["task"] == error["key"]}
    machines = machines or {x.machine for x in timeline.faults}  # if it did not get so far
    faults = timeline.on(machines, op.start, error["t"], ["crash"])
    return f"its executor was killed: {timeline.tell(*faults)}" if len(faults) >= times else None


def _run_was_lost(timeline: Timeline, stories: list[dict]) -> str | None:
    for _, line in [line for story in stories for line in story["lines"]]:
        lost = re.match(r"worker (\d+) is gone .*: run \d+ is lost", line)
        fault = lost and timeline.cause_of_death(int(lost[1]))
        if fault and (fault.verb != "drain" or timeline.on(["s"], fault.start, fault.over)):
            return f"an at_most_once run went with its worker: {timeline.tell(fault)}"
    return None


def _every_copy_went(timeline: Timeline, op: Operation, stories: list, by: float) -> str | None:
    """Some value must have been lost, and each loss must have been too quick to prevent."""
    losses = [loss for story in stories for loss in _losses(timeline, op, story, by)]
    return (
        f"every copy went before another could be made: {losses[0]}" if all(losses or [0]) else None
    )


def _hinders_a_drain(timeline: Timeline, drain: Fault) -> list[Fault]:
    """Otherwise what it holds is saved, even if no other worker is left."""
    places = ["s", "bucket", "disk-state", "disk-checkpoints", f"disk-{drain.machine}"]
    return timeline.on(places, drain.start, drain.over)


def _losses(timeline: Timeline, op: Operation, story: dict, by: float):
    """For each time that a value lost its last copy, why that could not be helped, or None."""
    holders, faults, alone_since, was_copied = set(), [], 0.0, False
    for t, line in [x for x in story["lines"] if x[0] <= by]:
        if found := re.match(r"run \d+ finished on worker (\d+)", line):
            holders, faults, alone_since, was_copied = {int(found[1])}, [], t, False
        elif found := re.match(r"worker (\d+) holds a copy", line):
            holders, faults, was_copied = holders | {int(found[1])}, [], True
        elif found := re.match(
            r"its value is released on worker (\d+)|worker (\d+) does not", line
        ):
            if (worker := int(found[1] or found[2])) in holders:
                holders, alone_since = holders - {worker}, t
        elif found := re.match(r"worker (\d+) is gone .*: (a copy|its value there) is lost", line):
            holders.discard(worker := int(found[1]))
            fault = timeline.cause_of_death(worker)
            if fault is None or (fault.machine == "s" and not holders):  # it still had its copy
                yield None
                continue
            faults.append(fault)
            if holders:
                noticed = fault.start + (fault.verb in SILENCES) * SILENCE_LEASES * timeline.lease
                alone_since = max(alone_since, noticed)
                continue
            machine, done = timeline.joined[worker]["machine"], op.when("done")
            if fault.verb == "drain" and not _hinders_a_drain(timeline, fault):
                yield None
                continue
            went = fault.over if fault.verb == "drain" else fault.start
            chance = timeline.chance_to_copy(machine, alone_since, went)
            is_early = not was_copied and alone_since < done < went
            is_early = is_early and all(timeline.can_copy(machine, x) for x in (alone_since, done))
            why = f"{story['key']}, by {timeline.tell(*faults)}, with {chance:.1f} s to copy it"
            yield None if is_early or chance > COPY_SECONDS else why
