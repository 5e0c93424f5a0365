"""A task's own large compute runs on the cluster, and ends with that task."""

import math
import os
import signal
from pathlib import Path
from types import SimpleNamespace

import dask
import msgspec
import pytest

from tests.faults.rig import BRIEF, PATIENCE
from tests.support.waiting import eventually, holds_nothing, is_running
from tidegraph import TaskError
from tidegraph.library_hooks import Hooks
from tidegraph.net.failures import ProtocolError
from tidegraph.protocol import tunnel
from tidegraph.protocol.jobs import Attach, Close, Imports, Submit
from tidegraph.protocol.names import graph_id
from tidegraph.protocol.wire import AskDrain, AskProgress, AskStatus, PullBlob, Rejoin
from tidegraph.runtime.scheduler.sessions.inner import InnerSession

TOTAL = sum(range(30))


@pytest.fixture
def script():
    named = {"__name__": "__main__"}
    path = Path(__file__).with_name("inner_graphs.py")
    exec(compile(path.read_text(), path, "exec"), named)
    return SimpleNamespace(**named)


def noted(rig, what, count=1):
    """The worker and the executor of each, once there are so many."""

    def read():
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return len(lines) >= count and [tuple(map(int, line.split())) for line in lines]

    path = rig.folder / what
    return eventually(read, PATIENCE)


def worker(rig, pid):
    return next(x for x in rig.workers if x.pid == pid)


def begin(rig, script, client=None):
    """Gives the future and its worker, once both workers have one of its steps."""
    future = (client or rig.client).submit(script.gated, rig.folder)
    eventually(lambda: len({pid for pid, _ in noted(rig, "steps")}) == 2, PATIENCE)
    return future, worker(rig, noted(rig, "parents")[0][0])


def assert_ended(rig):
    eventually(lambda: not any(is_running(pid) for _, pid in noted(rig, "steps")))
    eventually(lambda: not [x for x in rig.client.status().cluster.graphs if "inside" in x.name])


def test_what_cannot_move_is_computed_in_its_slot(rig, script):
    rig.start(2)
    client, folder = rig.client, rig.folder
    assert client.submit(script.is_spread).result()
    assert client.submit(script.unasked).result() == (True, True, True)
    assert not client.submit(script.is_spread, scheduler="threads").result()
    assert not client.submit(script.after_writing, folder).result()
    for stays in (script.small, script.filling, script.locking, script.with_changed_module):
        assert client.submit(stays).result(), stays
    assert client.submit(script.caching).result()
    assert client.submit(script.nested).result()
    assert client.submit(script.appending, folder).result()
    assert sorted(map(int, (folder / "lines").read_text().split())) == list(range(30))
    assert client.submit(script.once, folder).result()
    assert len(noted(rig, "once")) == 30
    with pytest.raises(ValueError, match="seven") as caught:
        client.submit(script.raising, key="model-7").result()
    assert caught.value.key == "model-7"
    for library in ("random", "numpy.random"):  # each in executors of its own
        first, second = rig.connect().submit(script.seeded, library).result()
        assert first == second
    seen, is_local = client.submit(script.with_settings, folder).result()
    assert (seen, is_local) == ({("raise", 7, "set", str(folder))}, False)


@pytest.mark.slow
def test_arrays_that_do_not_fit_in_a_slot_move_unasked(rig, script):
    rig.start()
    rig.add_workers(2, "--memory-limit=500MB")
    assert rig.client.submit(script.anomaly).result(PATIENCE) == script.anomaly()


def test_known_code_changes_the_tasks_own_array(rig, script):
    rig.start(2)
    assert rig.client.submit(script.adding, "apart").result() == ([0] * 4, ["moved"])
    for how in ("by name", "by place"):
        out, (outcome,) = rig.client.submit(script.adding, how).result()
        assert out == [2] * 4
        assert "read-only" in outcome


def test_inner_tasks_have_their_parents_patches(rig, script):
    rig.start(2)
    for name, value, expected in (("math.pi", 0.0, 1), ("math.cos", abs, math.pi)):
        results, (outcome,) = rig.client.submit(script.patching, name, value).result()
        assert results == {expected}
        assert f"the change to {name}" in outcome
    assert rig.client.submit(script.patching, "math.pi", math.pi).result() == ({-1}, ["moved"])


def test_inner_tasks_may_wait_for_each_other(rig, script):
    rig.start(1)
    assert rig.client.submit(script.meeting).result(PATIENCE) == TOTAL + 15


def test_every_slot_may_wait(rig, script):
    rig.start(2)
    futures = [rig.client.submit(script.gated, rig.folder) for _ in range(5)]
    noted(rig, "parents", 2)
    rig.diary.open("gate")
    assert rig.client.gather(futures) == [(TOTAL, False)] * 5


@pytest.mark.parametrize("fault", ["other worker", "own worker", "own executor", "scheduler"])
def test_a_kill_costs_only_time(rig, script, fault):
    rig.start(2)
    future, own = begin(rig, script)
    if fault == "scheduler":
        rig.restart()
    elif fault == "own executor":
        os.kill(noted(rig, "parents")[0][1], signal.SIGKILL)
    else:
        next(x for x in rig.workers if (x is own) == (fault == "own worker")).kill()
    if is_lost := fault.startswith("own"):
        first = noted(rig, "steps")[:2]
        eventually(lambda: not any(is_running(pid) for _, pid in first))
    rig.diary.open("gate")
    assert future.result(PATIENCE) == (TOTAL, False)
    assert len(noted(rig, "parents")) == 1 + is_lost
    if fault == "scheduler":
        assert len(noted(rig, "steps")) == 30


def test_it_ends_when_its_tasks_worker_freezes(rig, script):
    rig.start(2, BRIEF)
    future, own = begin(rig, script)
    other = next(pid for host, pid in noted(rig, "steps") if host != own.pid)
    own.freeze()
    eventually(lambda: not is_running(other))
    rig.diary.open("gate")
    assert future.result(PATIENCE) == (TOTAL, False)
    own.kill()


def test_it_ends_when_its_task_is_cancelled_or_its_client_closes(rig, script):
    rig.start(2)
    begin(rig, script)[0].cancel()
    assert_ended(rig)
    (rig.folder / "steps").unlink()
    kept = begin(rig, script, other := rig.connect())
    other.close()
    assert_ended(rig)
    eventually(lambda: holds_nothing(rig.client))
    del kept


@pytest.mark.slow
def test_it_ends_when_its_task_times_out(rig, script):
    rig.start(2)
    with pytest.raises(TaskError, match="timed out"):
        rig.client.compute(dask.delayed(script.gated)(rig.folder), timeout=8)
    assert_ended(rig)


def test_it_is_its_users_job(rig, script):
    rig.start()
    ada, workers = rig.folder / "ada.json", rig.folder / "workers.json"
    rig.command("user", "add", "ada", "--output", ada)
    rig.command("worker-file", "--output", workers)
    rig.cluster_file, administrators = workers, rig.cluster_file
    rig.add_workers(2)
    rig.cluster_file = administrators
    future, _ = begin(rig, script, rig.connect(ada))
    (inner,) = [x for x in rig.client.status().cluster.graphs if "inside" in x.name]
    assert (inner.user, inner.name) == ("ada", f"inside task {str(future.key)!r}")
    rig.restart()
    rig.diary.open("gate")
    assert future.result(PATIENCE) == (TOTAL, False)


@pytest.mark.slow
def test_a_task_whose_users_cap_leaves_no_slot_computes_by_itself(rig, script):
    rig.start()
    rig.add_worker("--slots=2")
    rig.command("user", "add", "ada", "--output", ada := rig.folder / "ada.json")
    rig.command("user", "cap", "ada", "--slots", 1)
    assert not rig.connect(ada).submit(script.is_spread).result(PATIENCE)


def test_a_task_is_given_only_values_that_were_announced_to_it(rig):
    def ask():
        (hook,) = [x for x in Hooks.all_active() if "dask.get_scheduler" in x.targets]
        spreading = hook._hooks["dask.base"]["get_scheduler"].__self__._outlet
        with spreading._tunnel() as sock, sock.makefile("rb") as heard:
            heard.peek()  # it has been welcomed
            sock.sendall(tunnel.framed(tunnel.Gather(1, {1: 20_000})))
            return heard.read()

    rig.start(1)
    kept = rig.connect().submit(lambda: b"private" * 3000)
    assert kept.result()
    heard = rig.client.submit(ask).result(PATIENCE)
    assert b"Welcome" in heard
    assert b"Gathered" not in heard
    assert "not announced" in rig.messages()


OWN, OTHERS = graph_id(5, 1), graph_id(4, 1)


@pytest.mark.parametrize(
    "message",
    [
        AskStatus(1),
        AskDrain(1, 1, 0.0),
        AskProgress(1, OTHERS),
        Attach(OTHERS),
        Close(OTHERS),
        PullBlob(OTHERS, 1, 0),
        Rejoin([OWN, OTHERS]),
        Submit(OWN, 1, 0, 1, imports=[Imports(OTHERS, [0], [0])]),
        Submit(OWN, 1, 0, 1, keep_seconds=1.0),
    ],
    ids=lambda message: type(message).__name__,
)
def test_its_session_can_only_compute(message):
    session = InnerSession.__new__(InnerSession)
    session.id = 5
    assert session._decode(msgspec.msgpack.encode([Submit(OWN, 1, 0, 1), Close(OWN)]))
    with pytest.raises(ProtocolError):
        session._decode(msgspec.msgpack.encode([message]))
