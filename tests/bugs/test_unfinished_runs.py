"""Nothing meets the unfinished work of a run that nobody wants, unless an error has said so."""

import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import dask
import pytest

from tests.faults.rig import AMPLE, PATIENCE
from tests.support.tasks import Gate
from tests.support.waiting import eventually
from tidegraph import StillRunning
from tidegraph.client import finishing

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("has_acted", [False, True])
def test_a_task_of_dropped_data_does_not_write_over_the_scripts_file(rig, has_acted):
    def save():
        if has_acted:
            out.with_name("began").touch()
            threading.Timer(3, gate.open).start()
        gate()
        out.write_text("the dropped task's")

    gate, out = Gate(rig.folder), rig.folder / "out"
    rig.start(1)
    data = rig.client.persist(dask.delayed(save)(), wait=False)
    gate.executor()
    del data
    assert out.exists() == has_acted
    out.write_text("the script's own")
    gate.open()
    eventually(lambda: not rig.client.status().cluster.graphs, PATIENCE)
    assert out.read_text() == "the script's own"


def convert(out, gate):
    try:
        out.touch()
        gate()
    finally:
        out.unlink()


def begin(rig, client):
    future = client.submit(convert, out := rig.folder / "out", gate := Gate(rig.folder))
    gate.executor()
    return future, out, gate


def test_closing_in_a_long_outage_raises_and_names_the_job(rig):
    rig.start(1, AMPLE)
    _, out, _ = begin(rig, client := rig.connect())
    rig.scheduler.freeze()
    job = client._connection.last_job
    with pytest.raises(StillRunning, match=f"{job} may still be writing: the scheduler cannot"):
        client.close()
    assert out.exists() and "closed" in repr(client)
    rig.scheduler.thaw()


def test_all_that_is_dropped_in_one_outage_shares_one_wait(rig, monkeypatch, capsys):
    monkeypatch.setattr(sys, "unraisablehook", (errors := []).append)
    monkeypatch.setattr(finishing, "_RESTART_SECONDS", 0.0)
    rig.start(1, 3)
    data = dask.delayed(gate := Gate(rig.folder))()
    for _ in range(5):
        data = rig.client.persist(dask.delayed(abs)(data), wait=False)
    gate.executor()
    rig.scheduler.freeze()
    del data
    rig.scheduler.thaw()
    assert {type(error.exc_value) for error in errors} == {StillRunning}
    assert capsys.readouterr().err.count("Waiting for") == 1


EXITS = """
import pathlib, sys, time, tidegraph
def convert(out):
    out.touch()
    time.sleep(600)
client = tidegraph.Client(sys.argv[1])
future = client.submit(convert, out := pathlib.Path(sys.argv[2]))
unflushed = open(sys.argv[2] + ".log", "w")
unflushed.write("kept")
input()
"""


@pytest.mark.parametrize("in_an_outage", [False, True])
def test_exiting_with_no_terminal_waits_for_a_stated_time_and_then_fails(rig, in_an_outage):
    rig.start(1, AMPLE)
    command = [sys.executable, "-c", EXITS, rig.cluster_file, out := rig.folder / "out"]
    pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(
        command, env=os.environ | {"TIDEGRAPH_EXIT_WAIT": "4"}, **pipes
    ) as script:
        eventually(out.exists, PATIENCE)
        if in_an_outage:
            rig.scheduler.freeze()
        said = script.communicate("\n", PATIENCE)[1]
    rig.scheduler.thaw()
    assert script.returncode == 1 and "Waiting up to 4 s for" in said
    assert f"StillRunning: {'a task' if in_an_outage else 'convert'} of job" in said
    assert (rig.folder / "out.log").read_text() == "kept"


FORKS = """
import multiprocessing, pathlib, sys, time, tidegraph
def convert(out):
    out.touch()
    time.sleep(600)
def child(kept):
    kept.append(client := tidegraph.Client(sys.argv[1]))
    kept.append(client.submit(convert, out := pathlib.Path(sys.argv[2])))
    while not out.exists():
        time.sleep(0.05)
process = multiprocessing.get_context("fork").Process(target=child, args=[[]])
process.start()
process.join()
print(process.exitcode)
"""


def test_a_forked_child_that_leaves_a_writer_behind_fails_too(rig):
    rig.start(1, AMPLE)
    command = [sys.executable, "-c", FORKS, rig.cluster_file, rig.folder / "out"]
    hasty = os.environ | {"TIDEGRAPH_EXIT_WAIT": "1"}
    script = subprocess.run(command, env=hasty, capture_output=True, text=True, timeout=PATIENCE)
    assert script.stdout == "1\n" and "StillRunning: convert of job" in script.stderr


def test_no_clean_up_follows_a_client_that_closed_in_a_short_outage(rig):
    rig.start(1, AMPLE)
    with rig.connect() as client:
        _, out, gate = begin(rig, client)
        rig.scheduler.freeze()
        threading.Timer(3, rig.scheduler.thaw).start()
        threading.Timer(5, gate.open).start()
    assert not out.exists()


def test_cancelling_raises_if_the_worker_cannot_be_heard(rig):
    rig.start(1, 3)
    future, _, _ = begin(rig, rig.client)
    rig.workers[0].freeze()
    with pytest.raises(StillRunning, match=r"convert of job .* its worker cannot be heard"):
        future.cancel()


def test_cancelling_returns_if_the_worker_is_seen_to_die(rig):
    rig.start(1, AMPLE)
    future, _, _ = begin(rig, rig.client)
    threading.Timer(1, rig.workers[0].kill).start()
    assert future.cancel()


@pytest.mark.parametrize("as_jobs", [False, True])
@pytest.mark.parametrize("fault", ["pause", "pause beyond the lease", "restart", "restart later"])
def test_cancelling_across_a_fault_of_the_scheduler(rig, fault, as_jobs):
    """Two writers finish, and one task that has changed nothing is killed."""

    def start(function, *arguments):
        call = [dask.delayed(function)(*arguments)] if as_jobs else [function, *arguments]
        return rig.client.submit(*call)

    rig.start(3, 3 if "lease" in fault else AMPLE)
    gates = [Gate(folder) for name in "abc" if not (folder := rig.folder / name).mkdir()]
    outs = [rig.folder / "first", rig.folder / "second"]
    handles = [*map(start, [convert] * 2, outs, gates), start(gates[2])]
    idler = [gate.executor() for gate in gates][2]
    if fault != "restart later":
        rig.scheduler.kill() if fault == "restart" else rig.scheduler.freeze()
    cancelling = ThreadPoolExecutor(1).submit(rig.client.cancel, handles)
    time.sleep(5)
    if fault == "restart later":
        rig.scheduler.kill()
    rig.start_scheduler() if "restart" in fault else rig.scheduler.thaw()
    eventually(lambda: not os.path.exists(f"/proc/{idler}"), PATIENCE)
    with pytest.raises(TimeoutError):
        cancelling.result(2)
    for gate in gates:
        gate.open()
    cancelling.result(PATIENCE)
    assert not any(map(os.path.exists, outs))
    rig.audit()


def test_a_script_that_is_killed_and_run_again_comes_after_its_own_writer(rig, caplog):
    rig.start(2, AMPLE)
    command = [sys.executable, "-c", EXITS, rig.cluster_file, out := rig.folder / "out"]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as script:
        eventually(out.exists, PATIENCE)
        script.kill()
    [graph] = eventually(
        lambda: [x for x in rig.client.status().cluster.graphs if x.state == "stopping"], PATIENCE
    )
    again = rig.client.submit(out.write_text, "new")
    eventually(lambda: "waits for the cancelled tasks of job" in caplog.text, PATIENCE)
    assert not again.done()
    job = caplog.text.partition("tasks of job ")[2].partition(",")[0]
    cancel = ["-m", "tidegraph", "cancel", "--force", job, "--cluster-file", rig.cluster_file]
    subprocess.run([sys.executable, *cancel], check=True, timeout=PATIENCE)
    assert again.result(PATIENCE) == 3
    assert graph.graph not in [x.graph for x in rig.client.status().cluster.graphs]
