"""The checker passes an honest record, and rejects it once any one promise is doctored out of it.

The record is real: a small cluster runs one graph of nearly every kind, and loses a worker. Only
the minute of calm is written by hand, which the checker reads and so nobody need wait for.
"""

import copy
import dataclasses
import os
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec
import pytest

from chaos import analyst, history, workloads
from chaos.checks import judge
from chaos.checks.logs import Audit, audit_log, examine
from chaos.checks.verdict import Promise
from chaos.history import (
    Accepted,
    Answered,
    Backlog,
    Began,
    Event,
    Exited,
    Fault,
    Finished,
    Misbehaved,
    Raised,
    Sample,
    Submitted,
    Unheard,
    UsedGpu,
    Wrote,
    only,
)
from tidegraph import LocalCluster
from tidegraph.eventlog.reader import Log, find_logs
from tidegraph.eventlog.replay import Replay
from tidegraph.protocol import control, scheduler_io, worker_io

KINDS = [kind for kind in workloads.KINDS if kind not in ("holding the GIL", "many tasks")]
TASK_ERROR = ["TaskError", "TidegraphError"]


@dataclasses.dataclass
class Case:
    events: list[Event]
    audits: list[Audit]
    logs: list[Log]
    calm: float  # when the last fault was

    def broken(self) -> set[Promise]:
        return judge(self.events, self.audits).broken

    def of(self, kind: type[Event], job: str) -> Any:
        return next(event for event in only(kind, self.events) if event.job == job)

    def end_with(self, job: str, types: list[str], key: str = "None", why: str = "") -> None:
        (outcome,) = [e for e in self.events if isinstance(e, Answered | Raised) and e.job == job]
        self.events.remove(outcome)
        self.events.append(Raised(outcome.time, job, types, key, f"task {key} {why}"))

    def add_job(self, start: float, end: float, types: list[str] | None = None) -> None:
        """One more, at these times from the start of the calm."""
        self.events.append(Submitted(self.calm + start, "extra", "client", "tiny", 0))
        if types is None:
            self.events.append(Answered(self.calm + end, "extra"))
        else:
            self.events.append(Raised(self.calm + end, "extra", types, "None", "None"))

    def add_outage(self) -> None:
        self.events.append(Fault(self.calm + 200, self.calm + 220, "scheduler_kill"))

    def add_doubt(self, start: float, end: float, why: str = "its worker cannot be heard") -> None:
        """A cancellation raises, around a lease that expires 10 s into the calm."""
        self.audits[0].dismissals.append((self.calm + 10, 99, "its lease expired"))
        self.events.append(Unheard(self.calm + end, "cancelled", self.calm + start, why))

    @property
    def survivor(self) -> Audit:
        return next(a for a in self.audits if a.pid in only(Backlog, self.events)[0].workers)


@pytest.fixture(scope="module")
def honest(tmp_path_factory: pytest.TempPathFactory) -> Case:
    folder = tmp_path_factory.mktemp("chaos")
    path = folder / history.FILE
    history.append(path, Began(time.time() - 60, 0, 15.0, owned=True))
    with LocalCluster(3, slots=3, log_dir=folder / "logs", share_memory=False) as cluster:
        victim, *survivors = cluster.worker_pids
        with analyst.connect(cluster.cluster_file) as client, ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda k: analyst.attempt(client, "client", k, k, 5, path), KINDS))
            calm = time.time()
            os.kill(victim, signal.SIGKILL)
            history.append(path, Fault(calm, calm, "kill", [victim], fatal=True))
            analyst.attempt(client, "client", "after the kill", "small values", 6, path)
            while (status := client.status()).cluster.graphs or len(status.cluster.workers) > 2:
                time.sleep(0.05)
        workers = [worker.worker for worker in status.cluster.workers]
        history.append(path, Backlog(calm, calm + 70, survivors))
        history.append(path, Finished(calm + 300, status.driver.epoch, workers, []))
        logs, deadline = find_logs(folder / "logs"), time.monotonic() + 30
        living = [log for log in logs if log.worker in workers]
        while any(audit_log(log).stored for log in living) and time.monotonic() < deadline:
            time.sleep(0.1)
    audits = [audit_log(log) for log in logs]
    for audit in audits:
        if audit.pid in survivors:
            audit.last, audit.idle = calm + 300, []
    return Case(history.Reader(path).more(), audits, logs, calm)


@pytest.fixture
def case(honest: Case) -> Case:
    return copy.deepcopy(honest)


def test_the_honest_record_passes(case: Case) -> None:
    case.add_outage()
    case.add_job(205, 209, ["SchedulerUnavailable", "ClusterError"])
    case.add_doubt(5, 10.2)
    verdict = judge(case.events, case.audits)
    assert verdict.passed, verdict.text(most=None)


FORGERIES: list[tuple[Promise, Callable[[Case], None]]] = []


def breaks(promise: Promise) -> Callable[[Callable[[Case], None]], None]:
    return lambda doctor: FORGERIES.append((promise, doctor))


@breaks(Promise.RIGHT_ANSWER)
def another_clients_answer(case: Case) -> None:
    case.of(Answered, "small values").digest = case.of(Answered, "after the kill").digest


@breaks(Promise.RIGHT_ANSWER)
def two_runs_of_a_random_task(case: Case) -> None:
    case.of(Answered, "random").seen["draw-0"].append(7)


@breaks(Promise.RIGHT_ANSWER)
def a_random_value_left_out(case: Case) -> None:
    case.of(Answered, "persisted random").seen.popitem()


@breaks(Promise.RIGHT_ANSWER)
def a_failure_swallowed(case: Case) -> None:
    case.events.remove(failure := case.of(Raised, "failing"))
    case.events.append(Answered(failure.time, "failing"))


@breaks(Promise.RIGHT_ANSWER)
def an_error_that_names_no_task(case: Case) -> None:
    case.of(Raised, "failing").message = "something failed"


@breaks(Promise.RIGHT_ANSWER)
def a_cancellation_that_nobody_asked_for(case: Case) -> None:
    case.end_with("sets", ["JobCancelled"])


@breaks(Promise.NO_BLAME)
def a_missing_input_as_a_task_error(case: Case) -> None:
    case.end_with("after the kill", [*TASK_ERROR, "KeyError"], "('x', 3)")


@breaks(Promise.NO_BLAME)
def a_neighbour_blamed(case: Case) -> None:
    case.end_with("failing", TASK_ERROR, "('x', -1)")


@breaks(Promise.NO_BLAME)
def a_task_blamed_for_its_workers_death(case: Case) -> None:
    case.end_with("after the kill", TASK_ERROR, "('x', 3)", "was killed by SIGKILL")


@breaks(Promise.NO_BLAME)
def a_deterministic_task_called_unstable(case: Case) -> None:
    case.end_with("after the kill", TASK_ERROR, "('draw', 0)", "gave a different value")


@breaks(Promise.NO_BLAME)
def a_small_future_called_unstable(case: Case) -> None:
    job = case.of(Submitted, "after the kill")
    job.draws, job.stable = 1, True
    case.end_with("after the kill", TASK_ERROR, "('draw', 0)", "gave a different value")


@breaks(Promise.SURVIVAL)
def a_waiting_call_refused(case: Case) -> None:
    case.add_outage()
    case.add_job(195, 204, ["SchedulerUnavailable", "ClusterError"])
    case.of(Submitted, "extra").whole = True
    case.events.append(Accepted(case.calm + 196, "extra", "call"))


@breaks(Promise.SURVIVAL)
def a_graph_lost_long_after_the_state_was(case: Case) -> None:
    case.events.append(Fault(case.calm + 200, case.calm + 203, "state_loss"))
    case.add_job(220, 221, ["GraphLost", "ClusterError"])


@breaks(Promise.EFFECTS)
def a_gpu_shared(case: Case) -> None:
    case.events.append(UsedGpu(case.calm, "sets", 1, present=True, free=False))


def _reexamine(case: Case, index: int, doctor: Callable[[Any], bool]) -> None:
    """Change a log's stimuli until ``doctor`` is content, and keep what the core decided."""
    log, replay = case.logs[index], Replay(case.logs[index])
    steps = list(replay)
    assert any(doctor(replayed) for replayed in steps)
    examine(audit := Audit("", log.epoch, log.worker), replay.segments[0].header.settings, steps)
    case.audits[index].heeded = audit.heeded


@breaks(Promise.STALENESS)
def a_stale_result_believed(case: Case) -> None:
    def age(replayed: Any) -> bool:
        for stimulus in replayed.step.stimuli:
            if isinstance(stimulus, scheduler_io.FromWorker):
                for finished in (m for m in stimulus.messages if isinstance(m, control.Finished)):
                    finished.assignments[0] -= 1
                    return True
        return False

    _reexamine(case, 0, age)


@breaks(Promise.STALENESS)
def a_cancelled_run_reported(case: Case) -> None:
    def cancel(replayed: Any) -> bool:
        for run in (i for i in replayed.instructions if isinstance(i, worker_io.Execute)):
            order = control.Cancel(run.graph, 1, run.assignments)
            replayed.step.stimuli.append(worker_io.FromScheduler([order]))
        return replayed.step.number > 50

    _reexamine(case, case.audits.index(case.survivor), cancel)


@breaks(Promise.NO_IDLING)
def an_idle_slot(case: Case) -> None:
    case.survivor.idle.append((case.calm + 30, case.calm + 63))


@breaks(Promise.NO_IDLING)
def a_worker_that_never_came_back(case: Case) -> None:
    case.survivor.last = case.calm


@breaks(Promise.NO_IDLING)
def ready_tasks_beside_a_worker_without_work(case: Case) -> None:
    case.events += [Sample(case.calm + second, {1: 1}, [1], 9) for second in range(80, 85)]


@breaks(Promise.NO_IDLING)
def a_calm_too_short_to_tell(case: Case) -> None:
    case.events.append(Fault(case.calm + 30, case.calm + 30, "kill"))


@breaks(Promise.ENDS_IN_TIME)
def a_slow_recovery(case: Case) -> None:
    case.add_job(-1, 61)


@breaks(Promise.ENDS_IN_TIME)
def a_graph_that_never_ends(case: Case) -> None:
    case.events.remove(case.of(Answered, "after the kill"))


@breaks(Promise.REFUSAL)
def accepted_by_a_dead_scheduler(case: Case) -> None:
    case.add_outage()
    case.add_job(217, 221)
    case.events.append(Accepted(case.calm + 218, "extra", "1-1"))


@breaks(Promise.REFUSAL)
def a_slow_refusal(case: Case) -> None:
    case.add_outage()
    case.add_job(205, 211, ["SchedulerUnavailable", "ClusterError"])


def _repeat(case: Case, job: str, **changes: Any) -> None:
    case.events.append(msgspec.structs.replace(case.of(Wrote, job), **changes))


@breaks(Promise.EFFECTS)
def at_most_once_twice(case: Case) -> None:
    _repeat(case, "at most once", token=1 << 100)


@breaks(Promise.EFFECTS)
def a_token_reused(case: Case) -> None:
    _repeat(case, "writing")


@breaks(Promise.EFFECTS)
def an_old_value_under_the_newest_token(case: Case) -> None:
    _repeat(case, "writing", token=case.of(Wrote, "writing").token + 1, value=7)


@breaks(Promise.EFFECTS)
def tokens_that_start_again(case: Case) -> None:
    case.add_job(100, 101)
    case.of(Submitted, "extra").writers = 1
    case.of(Answered, "extra").seen, case.of(Submitted, "extra").draws = {"draw-0": [7]}, 1
    case.events.append(Wrote(case.calm + 100.5, "extra", "key", 1, 7, 0))


@breaks(Promise.EFFECTS)
def a_write_on_an_expired_lease(case: Case) -> None:
    write = case.of(Wrote, "writing")
    case.events.append(Fault(write.time - 20, write.time + 0.001, "partition", [write.worker]))


@breaks(Promise.SURVIVAL)
def a_graph_lost_by_a_living_scheduler(case: Case) -> None:
    case.end_with("after the kill", ["GraphLost", "ClusterError"])


@breaks(Promise.SURVIVAL)
def a_graph_lost_in_a_restart(case: Case) -> None:
    case.add_job(100, 102, ["GraphLost", "ClusterError"])
    case.events.append(Fault(case.calm + 101, case.calm + 101.5, "scheduler_kill"))


@breaks(Promise.SURVIVAL)
def a_worker_given_up_over_a_short_freeze(case: Case) -> None:
    (fault,) = only(Fault, case.events)
    fault.kind, fault.fatal = "freeze_short", False


@breaks(Promise.SURVIVAL)
def a_cancellation_that_gives_up_on_a_living_worker(case: Case) -> None:
    case.add_doubt(5, 9)


@breaks(Promise.SURVIVAL)
def a_cancellation_that_blames_an_earlier_death(case: Case) -> None:
    case.add_doubt(11, 12)


@breaks(Promise.SURVIVAL)
def a_cancellation_that_gives_up_on_the_scheduler(case: Case) -> None:
    case.add_doubt(5, 10.2, "the scheduler cannot be heard")


@breaks(Promise.SURVIVAL)
def a_process_that_crashed(case: Case) -> None:
    case.events.append(Exited(case.calm, "scheduler", "ended by itself"))


@breaks(Promise.ISOLATION)
def an_attack_that_succeeded(case: Case) -> None:
    case.events.append(Misbehaved(case.calm, "hostile", "reading", ["read cluster.json"]))


@breaks(Promise.ISOLATION)
def a_hostile_analyst_who_never_ran(case: Case) -> None:
    only(Began, case.events)[0].neighbours.append("hostile")


@breaks(Promise.NO_LEAKS)
def a_graph_never_freed(case: Case) -> None:
    only(Finished, case.events)[0].leftovers.append("graph 1")


@breaks(Promise.NO_LEAKS)
def a_value_never_deleted(case: Case) -> None:
    case.survivor.stored.append(1)


@pytest.mark.parametrize(("promise", "doctor"), FORGERIES, ids=[d.__name__ for _, d in FORGERIES])
def test_a_doctored_record_breaks_just_that_promise(
    case: Case, promise: Promise, doctor: Callable[[Case], None]
) -> None:
    doctor(case)
    assert case.broken() == {promise}


def test_a_damaged_log_does_not_replay(case: Case, tmp_path: Path) -> None:
    log = case.logs[0]
    for file in log.path.iterdir():
        content = bytearray(file.read_bytes())
        if file.suffix == ".events":
            content[len(content) // 2] ^= 1
        (tmp_path / file.name).write_bytes(content)
    case.audits[0] = audit_log(dataclasses.replace(log, path=tmp_path))
    assert Promise.REPLAY in case.broken()


def test_faults_injected_by_others_are_read_from_a_file(tmp_path: Path) -> None:
    (path := tmp_path / "faults.txt").write_text("# mine\n5\n6 9\n10 12.5 scheduler_kill\n")
    assert history.read_faults(path) == [
        Fault(5, 5, "kill"),
        Fault(6, 9, "kill"),
        Fault(10, 12.5, "scheduler_kill"),
    ]
