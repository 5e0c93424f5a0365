"""The checker, on made-up records: each breach is caught, and its innocent twin is not."""

import ast
from pathlib import Path

import pytest

from tests.outside.checker import check

CHANGED = "task 'x' gave a different value when recomputed, too late to replace its old one"
ONCE = "task 'x' is marked at_most_once, but a fault means it must run again"
ERROR, STUCK = "only a documented error", "nothing stays stuck"


def at(t, event, op="a", **fields):
    return [{"t": t, "event": event} | ({"op": op} if op else {}) | fields]


def operation(start, end, op="a"):
    invoke = at(start, "invoke", op, kind="made up", process="c0.1")
    return invoke + (at(end, "return", op) if end else [])


def fault(verb, machine, start, over=None):
    begin = at(start, "fault", None, fault=start, verb=verb, machine=machine, life=1)
    down = at(start, "down", None, fault=start) * ((verb, machine) == ("kill", "s"))
    return begin + down + at(over or start, "over", None, fault=start)


def death(worker, t):
    return at(t, "gone", None, worker=worker, reason="made up")


def raised(t, kind, text=""):
    return at(t, "raised", types=[kind], text=text, key="x")


def run(t, kind, token, event="start", **fields):
    return at(t, event, task="x", kind=kind, token=token, machine="w1", **fields)


def judged(*parts):
    record = at(0, "begin", None, lease=15) + at(999, "end", None) + operation(0, 1, "first")
    record += at(0.5, "answer", "first", promise="the serial answer", got=1, wanted=1)
    for worker in 1, 2, 3:
        record += at(0, "joined", None, worker=worker, machine=f"w{worker}")
    return check(record + [event for part in parts for event in part])


def broken(*parts):
    return [promise for promise, _ in judged(*parts).breaches]


ANSWER = {"promise": "the serial answer", "wanted": 1}
DRAW, OTHER = [["x", "1"]], [["x", "2"]]
SEEN = at(3, "draws", of="a", draws=DRAW)
OUTAGE = fault("kill", "s", 1, 30) + at(2, "submit")
CANCELLED = run(2, "beat", 1) + at(3, "cancelled", is_detached=True)
TWICE = at(1, "options", speculate=False) + run(2, "", 1) + run(9, "", 2)
WRITTEN = run(2, "write", 1) + run(3, "write", 1, "finish") + run(11, "write", 2)
APPENDED = at(2, "appended", part=7) + operation(41, 43, "b")
HALF = at(3, "stopped") + at(4, "cancelled files", folder="f", got=1, ends=[0, 2])
TWINS = {
    "the serial answer": (at(2, "answer", got=1, **ANSWER), at(2, "answer", got=2, **ANSWER)),
    "a value never changes": (SEEN + SEEN, SEEN + at(4, "draws", of="a", draws=OTHER)),
    "a write's last run agrees with the answer": (
        SEEN + run(2, "write", 1, "finish", draws=OTHER) + run(2, "write", 2, "finish", draws=DRAW),
        SEEN + run(2, "write", 2, "finish", draws=OTHER) + run(2, "write", 1, "finish", draws=DRAW),
    ),
    "a write is not repeated": (WRITTEN + fault("kill", "w1", 3), WRITTEN + fault("kill", "w1", 9)),
    "at most once": (run(2, "once", 1), run(2, "once", 1) + run(3, "once", 2)),
    "the fencing token grows": (run(2, "", 1) + run(3, "", 2), run(2, "", 2) + run(3, "", 1)),
    "no start on an expired lease": (
        fault("cut", "w1", 2, 30) + run(10, "", 1),
        fault("cut", "w1", 2, 30) + run(20, "", 1),
    ),
    "no scheduler, no submissions": (
        fault("kill", "s", 1, 4) + at(2, "submit") + at(5, "accepted"),
        OUTAGE + at(5, "accepted"),
    ),
    "a refusal takes 5 s": (OUTAGE + at(7, "refused"), OUTAGE + at(12, "refused")),
    "what is refused never starts": (at(7, "refused"), at(7, "refused") + run(35, "", 1)),
    "a cancelled run is stopped": (CANCELLED, CANCELLED + run(8, "beat", 1, "beat")),
    "a cancellation lasts": (
        CANCELLED + fault("kill", "s", 4, 20),
        CANCELLED + fault("kill", "s", 4, 20) + run(22, "beat", 2),
    ),
    "no work is repeated without cause": (
        TWICE + fault("kill", "w1", 3),
        TWICE + fault("cut", "w1", 3, 10),
    ),
    "a timeout stops its task": (
        run(2, "limited", 1) + run(4, "limited", 1, "beat"),
        run(2, "limited", 1) + run(9, "limited", 1, "beat"),
    ),
    "a worker is given up for cause": (
        fault("pause", "w1", 2, 22) + death(1, 19),
        fault("pause", "s", 2, 22) + death(1, 22),
    ),
    "no process ends by itself": ([], at(2, "exited", None, machine="s", status=1)),
    "a process exits when told": ([], at(2, "lingered", None, machine="w1")),
    "no process logs a traceback": ([], at(2, "traceback", None, machine="w1")),
    "an append stays": (
        APPENDED + at(42, "ledger", "b", parts=[7]),
        APPENDED + at(42, "ledger", "b", parts=[]),
    ),
    "files end as after one run": (
        at(2, "files", folder="f", got=1, wanted=1),
        at(2, "files", folder="f", got=2, wanted=1) + fault("kill", "w1", 1.5),
    ),
    "nothing changes after a cancellation": (
        at(2, "after cancelling", left=1, later=1),
        at(2, "after cancelling", left=1, later=2),
    ),
    "cancelling interrupts no writer": (
        HALF + fault("kill", "w1", 2),
        HALF + fault("drain", "w1", 2) + fault("kill", "w2", 5),
    ),
    "a fault uses no retry": (
        at(3, "failed once", retries=1) + fault("fill", "disk-data", 2),
        at(3, "failed once", retries=1) + fault("kill", "w1", 2),
    ),
    "the logs replay": ([], at(2, "replay", None, status=1, text="")),
}


@pytest.mark.parametrize("promise", TWINS)
def test_a_breach_is_caught_and_its_twin_is_not(promise):
    innocent, guilty = TWINS[promise]
    assert broken(operation(1, 40), innocent) == []
    assert broken(operation(1, 40), guilty) == [promise]


def test_the_60_seconds_run_from_the_last_fault():
    last = fault("kill", "w1", 10)
    assert broken(operation(1, 69.9), last) == []
    assert broken(operation(1, 70.1), last) == [STUCK]
    assert broken(operation(1, 72), last, at(2, "costs", seconds=3)) == []
    assert broken(operation(1, 74), last, at(2, "costs", seconds=3)) == [STUCK]
    assert broken(operation(1, 79), fault("cut", "w1", 10, 20)) == []


def test_a_later_fault_does_not_excuse_a_wait():
    assert broken(operation(1, 90), fault("kill", "w1", 10), fault("kill", "w2", 80)) == [STUCK]


def test_only_a_killed_client_need_not_return():
    assert broken(operation(1, None)) == [STUCK]
    assert broken(operation(1, None), fault("kill", "c0", 10)) == []
    assert broken(operation(1, None), fault("kill", "c0", 70)) == [STUCK]


def test_a_detached_job_is_due_though_nobody_waits():
    found = operation(70, 76, "b") + at(75, "pending", "b", of="a")
    assert broken(operation(1, 2), found) == [STUCK]


def lost_dataset(kills, kinds=("random",), holders=(1, 2)):
    lines = [(2, "run 7 finished on worker 1 in 0.1 s, giving 9 bytes")]
    lines += [(2.1, f"worker {worker} holds a copy") for worker in holders[1:]]
    record = operation(1, 50) + at(1, "graph", kinds=kinds) + at(3, "done")
    for worker, t in kills.items():
        record += fault("kill", f"w{worker}", t) + death(worker, t)
        lines += [(t, f"worker {worker} is gone (killed): a copy is lost")] * (worker in holders)
    return record + raised(49, "TaskError", CHANGED) + at(99, "story", key="x", lines=lines)


def test_a_loss_is_excused_if_every_copy_went_before_another_could_be_made():
    verdict = judged(lost_dataset({1: 10, 2: 11}))
    assert not verdict.breaches
    assert "by kill w1 at 10.0 s, kill w2 at 11.0 s, with 1.0 s to copy it" in str(verdict)
    assert broken(lost_dataset({1: 10, 2: 20}), fault("kill", "s", 9, 19)) == []
    assert broken(lost_dataset({1: 10, 2: 20}), fault("pause", "w3", 9, 19)) == []


@pytest.mark.parametrize(
    "record",
    [
        pytest.param(lost_dataset({1: 10, 2: 15}), id="there was time to copy it"),
        pytest.param(lost_dataset({1: 10, 3: 11}), id="a holder lives"),
        pytest.param(lost_dataset({1: 4}, holders=[1]), id="it was confirmed with one copy"),
        pytest.param(lost_dataset({1: 10, 2: 11}, kinds=["plain"]), id="it can be made again"),
        pytest.param(lost_dataset({1: 10, 2: 11})[:-1], id="its holders are unknown"),
    ],
)
def test_no_other_loss_is_excused(record):
    assert broken(record) == [ERROR]


def test_cutting_off_the_scheduler_excuses_no_loss():
    record = [x for x in lost_dataset({1: 26, 2: 26.1}) if "fault" not in x]
    assert broken(record, fault("cut", "s", 10, 30)) == [ERROR]


def test_a_refused_retry_needs_its_reason_in_the_record():
    refused = operation(1, 9) + raised(8, "CannotRetry", "an at_most_once task had begun")
    assert broken(refused, fault("kill", "w1", 5)) == [ERROR]
    assert broken(refused, run(2, "once", 1), run(3, "once", 1, "finish")) == [ERROR]
    assert broken(refused, run(2, "once", 1)) == []
    assert broken(refused, at(5, "overwritten")) == []


def test_a_file_may_be_called_unfinished_only_if_its_writer_was_hit():
    named = at(8, "raised", types=["TaskError", "UnfinishedFile"], text="/data/x may be half")
    named += operation(1, 9) + run(2, "file", 1) + run(4, "file", 1, "finish")
    assert broken(named, fault("cut", "w1", 3, 20)) == []
    assert broken(named, fault("cut", "w1", 5, 20)) == [ERROR]
    assert broken(named, fault("cut", "w1", 5, 20), fault("kill", "s", 3, 6)) == []


def test_a_killed_run_must_be_undone_unless_something_prevents_that():
    named = at(8, "raised", types=["TaskError", "UnfinishedFile"], text="/data/x may be half")
    named += operation(1, 9) + run(2, "file", 1)
    killed = fault("kill", "w1", 3)
    assert broken(named, killed) == [ERROR]
    assert broken(named, killed, at(1, "shares a log")) == []
    assert broken(named, killed, fault("fill", "disk-data", 4, 6)) == []
    assert broken(named, fault("fill", "disk-data", 4, 6)) == [ERROR]
    assert broken(named, killed, fault("hang", "disk-data", 2.5, 6)) == []
    assert broken(named, killed, fault("hang", "disk-data", 4, 6)) == [ERROR]
    assert broken(named, killed, fault("slow", "disk-data", 2.5, 6)) == [ERROR]
    assert broken(named, at(3, "cancels", force=True)) == []
    assert broken(named, at(3, "cancels", force=False)) == [ERROR]


def test_only_a_fault_on_its_own_machine_may_interrupt_a_cancelled_writer():
    half = operation(1, 9) + run(2, "file", 1) + at(3, "stopped")
    half += at(4, "cancelled files", folder="/data/x", got=1, ends=[0, 2])
    assert broken(half, fault("kill", "w1", 2.5)) == []
    assert broken(half, fault("kill", "w2", 2.5)) == ["cancelling interrupts no writer"]


def test_a_finished_writer_may_be_refused_only_if_every_copy_of_its_result_went():
    def refused(kills):
        error = {"types": ["TaskError", "UnfinishedFile", "FinishedRun"], "text": "had finished"}
        return [x | error if "types" in x else x for x in lost_dataset(kills, kinds=["plain"])]

    assert broken(refused({1: 10, 2: 11})) == []
    assert broken(refused({1: 10, 2: 15})) == broken(refused({1: 10, 3: 11})) == [ERROR]


def test_a_drain_excuses_a_loss_only_if_it_could_not_save():
    record = [x | {"verb": "drain"} if "verb" in x else x for x in lost_dataset({1: 10, 2: 11})]
    assert broken(record) == [ERROR]
    assert broken(record, fault("kill", "s", 10.5, 12)) == []


def test_no_room_needs_a_full_disk_for_data():
    failed = operation(20, 30) + raised(25, "OSError", "No space left on device")
    assert broken(failed, fault("fill", "disk-data", 19, 22)) == []
    assert broken(failed, fault("fill", "disk-state", 19, 26)) == [ERROR]
    assert broken(failed, run(23, "file", 1), fault("fill", "disk-data", 19, 22)) == [ERROR]
    unexplained = operation(20, 30) + raised(25, "TaskError", "x raised CalledProcessError")
    assert broken(unexplained, fault("fill", "disk-data", 19, 26)) == [ERROR]


def test_a_cancellation_may_give_up_only_on_a_worker_that_fell_silent_as_it_waited():
    def doubt(since, why="its worker cannot be heard"):
        return operation(1, 40) + at(since, "cancels") + raised(30, "StillRunning", why)

    def silence(gone):
        expired = at(gone, "gone", None, worker=1, reason="its lease expired")
        return fault("pause", "w1", gone - 16, gone + 2) + expired

    assert broken(doubt(20), silence(30)) == []
    assert broken(doubt(20)) == [ERROR]
    assert broken(doubt(25), silence(20)) == [ERROR]
    assert broken(doubt(20), fault("pause", "w1", 22, 31)) == [ERROR]
    assert broken(doubt(20), fault("kill", "w1", 29), death(1, 29)) == [ERROR]
    assert broken(doubt(20, "the scheduler cannot be heard"), silence(30)) == [ERROR]


def test_a_refusal_needs_a_scheduler_out_of_reach():
    refused = operation(20, 30) + raised(25, "SchedulerUnavailable")
    assert broken(refused, fault("cut", "c0", 19, 26)) == []
    assert broken(refused, fault("cut", "c1", 19, 26)) == [ERROR]
    assert broken(refused, fault("kill", "s", 10, 15)) == [ERROR]


def test_only_the_states_disks_excuse_a_refusal():
    refused = operation(20, 30) + raised(25, "SchedulerUnavailable")
    assert broken(refused, fault("fill", "disk-state", 19, 26), at(21, "detaches")) == []
    assert broken(refused, fault("fill", "disk-state", 19, 26)) == [ERROR]
    assert broken(refused, fault("slow", "disk-state", 19, 26)) == [ERROR]
    assert broken(refused, fault("hang", "disk-state", 21, 26)) == [ERROR]
    assert broken(refused, fault("hang", "disk-mirror", 19, 26)) == []
    assert broken(refused, fault("fill", "disk-mirror", 19, 26)) == [ERROR]
    assert broken(refused, fault("slow", "disk-checkpoints", 19, 26)) == [ERROR]


def test_a_lack_of_room_needs_every_worker_to_have_been_full():
    failed = operation(20, 30) + raised(25, "ClusterError", "there is no room for it")
    full = at(10, "states", None, states={"1": "full", "2": "full"})
    assert broken(failed, full) == []
    assert broken(failed, full, at(15, "states", None, states={"1": "full", "2": ""})) == [ERROR]
    assert broken(failed) == [ERROR]


def test_a_full_state_disk_excuses_only_what_was_not_confirmed():
    failed = operation(20, 30) + raised(25, "ClusterError", "to its spool disk or its state")
    full = fault("fill", "disk-state", 19, 22)
    assert broken(failed, full, at(20, "detaches")) == []
    assert broken(failed, full, fault("kill", "s", 21, 22)) == []
    assert broken(failed, full) == [ERROR]
    assert broken(failed, full, at(20, "detaches"), at(21, "confirmed")) == [ERROR]
    assert broken(failed) == [ERROR]


def test_a_scheduler_may_end_if_its_disk_is_full_or_another_has_taken_over():
    ended = at(0, "leads", None, machine="s") + at(9, "exited", None, machine="s", status=1)
    for said, may_end in {
        "No space left on device": True,
        "scheduler at x. No space left on device": False,
        "scheduler at x. nor even mark it as out of date": True,
        "Input/output error": False,
        "": False,
    }.items():
        exited = at(9, "exited", None, machine="s", status=1, said=said)
        assert (not broken(exited, fault("fill", "disk-state", 5, 20))) == may_end
    assert broken(ended, at(8, "leads", None, machine="standby")) == []
    assert broken(ended, at(10, "leads", None, machine="standby")) == ["no process ends by itself"]
    for said, may_end in {"Input/output error": True, "No space left on device": False}.items():
        exited = at(9, "exited", None, machine="s", status=1, said=said)
        assert (not broken(exited, fault("fail", "disk-state", 5, 20))) == may_end
    told = at(9, "exited", None, machine="s", status=1, said="another scheduler has taken over")
    told += at(12, "leads", None, machine="standby")
    assert broken(told, fault("cut", "s", 2, 7)) == []
    assert broken(told) == ["no process ends by itself"]
    assert broken(ended, fault("hang", "disk-state", 5, 20)) == ["no process ends by itself"]


def test_an_at_most_once_task_fails_only_if_the_fault_hit_it():
    failed = operation(1, 9) + at(1, "graph", kinds=["once"]) + raised(8, "TaskError", ONCE)
    hit = at(99, "story", key="x", lines=[(5, "worker 1 is gone (killed): run 7 is lost")])
    assert broken(failed, fault("kill", "w1", 5), death(1, 5), hit) == []
    assert broken(failed, fault("drain", "w1", 4, 5), death(1, 5), hit) == [ERROR]
    assert broken(failed, fault("kill", "w1", 5), death(1, 5)) == [ERROR]


@pytest.mark.parametrize("kind", ["GraphLost", "KeyError", "TaskError", "JobCancelled"])
def test_no_fault_excuses_a_lost_job_or_a_blamed_task(kind):
    faults = fault("kill", "s", 2, 3) + fault("kill", "w1", 4) + fault("kill", "w2", 5)
    assert broken(operation(1, 9), raised(8, kind), faults) == [ERROR]


@pytest.mark.parametrize(("values", "is_right"), [([2], 1), ([2, 3], 1), ([1, 2], 0), ([0], 0)])
def test_a_read_sees_the_latest_write_or_one_under_way(values, is_right):
    record = operation(30, 31) + at(31, "read", register="r", values=values)
    for value, start, end in (1, 2, 5), (2, 10, 15), (3, 25, 35):
        record += operation(start, end, op := f"write {value}") + at(end, "written", op)
        record += at(start, "write", op, register="r", value=value)
    assert broken(record) == ([] if is_right else ["the latest write is read"])


def test_nothing_here_imports_the_products_insides():
    for path in Path(__file__).parent.glob("*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import | ast.ImportFrom):
                names = [getattr(node, "module", ""), *[alias.name for alias in node.names]]
                assert not any(name.startswith(("tidegraph.", "chaos")) for name in names), path
