"""Neither a task's error nor a cancellation cuts short a task that has changed something."""

import asyncio
import contextlib
import ctypes
import functools
import gc
import logging
import mmap
import os
import pwd
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import textwrap
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import dask
import dask.array as da
import pytest

from tests.support.tasks import Gate
from tests.support.waiting import eventually
from tidegraph import (
    Client,
    LocalCluster,
    StillRunning,
    TaskError,
    as_completed,
    at_most_once,
    keep_files,
    wait,
)
from tidegraph.runtime.executor.files.recording import unrecorded

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def client():
    with LocalCluster(workers=1, slots=2) as cluster, Client(cluster, set_as_default=False) as own:
        yield own


def await_file(path):
    deadline = time.monotonic() + 60
    while not os.path.exists(path):
        assert time.monotonic() < deadline
        time.sleep(0.01)


def add_a_line(folder, seconds=2.0):
    with open(folder / "ledger", "a") as ledger:
        (folder / "began").touch()
        await_file(folder / "raised")
        time.sleep(seconds)
        ledger.write("once\n")


def raise_once(folder):
    await_file(folder / "began")
    if not (folder / "raised").exists():
        (folder / "raised").touch()
        keep_files()
        raise ValueError("a bad input")


def convert(folder, seconds=2):
    """Skips what exists, and removes its half output if it is stopped."""
    out = folder / "out"
    if out.exists():
        return out.read_text()
    try:
        command = f"echo half > {out}; sleep {seconds}; echo whole > {out}"
        subprocess.run(command, shell=True, check=True)
    except BaseException:
        out.unlink()
        raise
    return out.read_text()


@pytest.mark.parametrize("mark", [lambda function: function, at_most_once])
def test_a_sibling_finishes_before_the_error_and_a_retry_does_not_repeat_it(client, tmp_path, mark):
    calls = dask.delayed(mark(add_a_line))(tmp_path), dask.delayed(raise_once)(tmp_path)
    job = client.submit(list(calls))
    with pytest.raises(ValueError, match="a bad input"):
        job.result()
    assert (tmp_path / "ledger").read_text() == "once\n"
    job.retry().result()
    assert (tmp_path / "ledger").read_text() == "once\n"


def test_a_long_wait_says_what_has_failed(client, tmp_path, capsys):
    calls = dask.delayed(add_a_line)(tmp_path, 600), dask.delayed(raise_once)(tmp_path)
    job, said = client.submit(list(calls)), ""
    while "Ctrl-C cancels them" not in said:
        with pytest.raises(TimeoutError):
            job.result(timeout=1)
        said += capsys.readouterr().err
    assert "a bad input" in said and job.progress().state == "failing"
    assert job.cancel(force=True)


@pytest.mark.parametrize("as_future", [False, True])
def test_the_next_submission_waits_for_a_cancelled_task(client, tmp_path, as_future):
    def start():
        return client.submit(
            *[convert, tmp_path] if as_future else [dask.delayed(convert)(tmp_path)]
        )

    first = start()
    await_file(tmp_path / "out")
    ThreadPoolExecutor(1).submit(first.cancel)
    eventually(first.cancelled)
    assert start().result() == "whole\n"


@pytest.mark.parametrize("way", ["future", "client", "executor", "shutdown", "map"])
def test_cancelling_a_call_returns_once_it_has_finished(client, tmp_path, way):
    executor = client.get_executor()
    if way == "map":
        (done := tmp_path / "done").mkdir()
        (done / "out").touch()
        next(results := executor.map(convert, [done, tmp_path]))
    else:
        future = (client if way in ("future", "client") else executor).submit(convert, tmp_path)
    await_file(tmp_path / "out")
    {
        "client": lambda: client.cancel([future]),
        "shutdown": lambda: executor.shutdown(cancel_futures=True),
        "map": lambda: results.close(),
    }.get(way, lambda: future.cancel())()
    assert (tmp_path / "out").read_text() == "whole\n"


def occupy(path):
    path.touch()
    time.sleep(1)
    path.write_text("finished")


@pytest.mark.parametrize("step", [1, -1])
def test_a_loop_of_cancellations_does_not_start_each_call_in_turn(client, tmp_path, step):
    futures = client.map(occupy, [tmp_path / str(n) for n in range(3000)])
    await_file(tmp_path / "0")
    bystander = client.submit(abs, -1, priority=-1)
    too_late = {str(n) for n in range(3000)[::step] if not futures[n].cancel()}
    started = {path.name: path.read_text() for path in tmp_path.iterdir()}
    assert set(started.values()) == {"finished"} and len(started) < 100
    assert too_late <= started.keys()  # they ended while another's cancellation waited
    assert all(future.cancelled() for future in futures)
    assert bystander.result(60) == 1


def tabulate(path, gate, spoilt):
    if path.name == spoilt:
        raise ValueError("a bad input")
    if not path.exists():
        with open(path, "w") as file:
            if path.name != "bad":
                await_file(gate)
            file.write("whole")
    return path.read_text()


@pytest.mark.parametrize("as_map", [False, True])
def test_calls_made_again_after_an_error_wait_for_their_first_making(client, tmp_path, as_map):
    def start(spoilt):
        if as_map:
            return client.map(tabulate, paths, gate=gate, spoilt=spoilt)
        return [client.submit(tabulate, path, gate, spoilt) for path in paths]

    paths, gate = [tmp_path / "table", tmp_path / "bad"], tmp_path / "gate"
    with pytest.raises(ValueError, match="a bad input"):
        client.gather(start("bad"))
    await_file(paths[0])
    again = start("none")
    assert again[1].result(60) == "whole"  # which has no first making to wait for
    assert not again[0].done()
    gate.touch()
    assert client.gather(again) == ["whole"] * 2


def test_a_failed_call_is_made_again_beside_its_equals(client, tmp_path):
    def serve(folder):
        for step in ("serving", "failing"):
            with contextlib.suppress(FileExistsError):
                (folder / step).mkdir()
                keep_files()
                return await_file(folder / "stop") if step == "serving" else 1 / 0

    first = [client.submit(serve, tmp_path) for _ in range(2)]
    assert isinstance(next(as_completed(first)).exception(), ZeroDivisionError)
    client.submit(serve, tmp_path).result(30)
    (tmp_path / "stop").touch()
    wait(first)


@pytest.mark.parametrize("has_reader", [False, True])
def test_dropping_persisted_data_lets_its_started_tasks_finish(client, tmp_path, has_reader):
    calls = dask.delayed(add_a_line)(tmp_path), dask.delayed(abs)(-1)
    dropped, number = client.persist(*calls, wait=False)
    await_file(tmp_path / "began")
    reader = client.persist(number + 1, wait=False) if has_reader else 2
    threading.Timer(1, (tmp_path / "raised").touch).start()
    del dropped, number
    gc.collect()
    assert has_reader or (tmp_path / "ledger").read_text() == "once\n"
    eventually(lambda: (tmp_path / "ledger").read_text() == "once\n", 60)
    assert client.compute(reader, sync=True) == 2


def drop_in_another_thread(client, held):
    """So that this one does not wait."""
    threading.Thread(target=held.clear).start()
    eventually(lambda: "stopping" in [graph.state for graph in client.status().cluster.graphs])


def test_a_dropped_tasks_open_file_is_not_taken_for_whole(client, tmp_path):
    table = dask.delayed(tabulate)(tmp_path / "table", tmp_path / "gate", "none")
    held = [client.persist(table, wait=False)]
    await_file(tmp_path / "table")
    drop_in_another_thread(client, held)
    again = client.submit(table)
    with pytest.raises(TimeoutError):
        again.result(2)
    (tmp_path / "gate").touch()
    assert again.result() == "whole"


def label(folder, text):
    """The first run writes only once it is let."""
    if not (folder / "began").exists():
        (folder / "began").touch()
        await_file(folder / "gate")
    (folder / "label").write_text(text)
    return text


@pytest.mark.filterwarnings("ignore:this cluster has neither")
@pytest.mark.parametrize("how", ["job", "detached", "future", "read", "same"])
def test_a_repeat_of_unfinished_persisted_work_comes_after_it(client, tmp_path, how):
    mended = dask.delayed(label)(tmp_path, "new")
    first = mended if how == "same" else dask.delayed(label)(tmp_path, "old")
    held = [client.persist(first, wait=False)]
    await_file(tmp_path / "began")
    if how != "same":
        drop_in_another_thread(client, held)
    if how in ("read", "same"):
        again = client.submit(client.persist(mended, wait=False) + "")
    elif how == "future":
        again = client.submit(label, tmp_path, "new")
    else:
        start = functools.partial(client.submit, mended, detach=how == "detached")
        again = ThreadPoolExecutor(1).submit(lambda: start().result())
    try:
        assert client.submit(os.path.exists, tmp_path, side_effects=False).result(60)
        with pytest.raises(TimeoutError):
            again.result(1)
    finally:
        (tmp_path / "gate").touch()
    assert again.result(60) == (tmp_path / "label").read_text() == "new"


def test_persisting_under_the_same_name_comes_after_what_that_drops(client, tmp_path, monkeypatch):
    monkeypatch.setattr("tidegraph.client.replaced_data._REBINDING_SECONDS", 2)
    data = client.persist(dask.delayed(label)(tmp_path, "old"), wait=False)
    await_file(tmp_path / "began")
    threading.Timer(6, (tmp_path / "gate").touch).start()
    data = client.persist(dask.delayed(label)(tmp_path, "new"), wait=False)
    assert (tmp_path / "gate").exists()
    assert client.compute(data, sync=True) == (tmp_path / "label").read_text() == "new"


def test_neither_arithmetic_nor_another_client_waits_for_a_dropped_writer(client, tmp_path):
    held = [client.persist(dask.delayed(label)(tmp_path, "a"), wait=False)]
    await_file(tmp_path / "began")
    drop_in_another_thread(client, held)
    try:
        assert client.submit(da.ones(1).sum()).result(25) == 1
        with Client(client.cluster, default=False) as other:
            assert not other.submit(lambda: (tmp_path / "lib.toml").exists()).result(25)
        with pytest.raises(TimeoutError):
            (later := client.submit(lambda: (tmp_path / "label").read_text())).result(1)
    finally:
        (tmp_path / "gate").touch()
    assert later.result() == "a"


def test_cancelling_does_not_wait_for_a_local_cluster_that_has_closed(tmp_path):
    with LocalCluster(workers=1, lease=60) as cluster, Client(cluster, default=False) as own:
        future = own.submit(label, tmp_path, "a")
        await_file(tmp_path / "began")
        cluster.close(force=True)
        ThreadPoolExecutor(1).submit(future.cancel).result(20)
        assert future.cancelled()


def test_closing_returns_once_what_it_cancels_has_finished(client, tmp_path):
    with Client(client.cluster, set_as_default=False) as other:
        other.submit(convert, tmp_path)
        await_file(tmp_path / "out")
    assert (tmp_path / "out").read_text() == "whole\n"


def test_persisted_work_that_is_still_read_runs_side_by_side(client, tmp_path):
    reader = client.submit(client.persist(dask.delayed(label)(tmp_path, "a"), wait=False) + "")
    await_file(tmp_path / "began")
    wait(client.persist(dask.delayed(label)(tmp_path, "b"), wait=False), 50)
    (tmp_path / "gate").touch()
    assert reader.result() == "a"


def test_a_task_that_times_out_is_killed_and_its_file_counts_as_half_written(client, tmp_path):
    def write():
        (tmp_path / "finished").write_text("whole")
        with open(tmp_path / "out", "w"):
            time.sleep(600)

    with pytest.raises(TaskError, match=r"(?s)timed out.*/out"):
        client.compute(dask.delayed(write)(), timeout=5)
    assert client.submit((tmp_path / "finished").read_text).result() == "whole"
    with pytest.raises(TaskError, match="may be half written"):
        client.submit((tmp_path / "out").read_text).result()


def test_a_task_that_catches_everything_is_killed(client):
    def stubborn():
        while True:
            try:
                time.sleep(600)
            except BaseException:
                continue

    with pytest.raises(TaskError, match="timed out"):
        client.compute(dask.delayed(stubborn)(), timeout=1)


SCRIPT = """
import os, pathlib, time
from tidegraph import Client, LocalCluster

def correct(name):
    if name == "bad":
        while not os.path.exists("began"):
            time.sleep(0.01)
        raise ValueError(name)
    pathlib.Path("began").touch()
    time.sleep(SECONDS)
    pathlib.Path("finished").touch()
"""
GATHER = "client.gather(client.map(correct, ['bad', 'good']))"


def run_script(folder, seconds, body):
    text = f"SECONDS = {seconds}\n{SCRIPT}\n{textwrap.dedent(body)}"
    command = [sys.executable, "-c", text]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=120)


@pytest.mark.parametrize(
    "body",
    [
        f"client = Client(LocalCluster(1, slots=2))\n{GATHER}",
        f"with LocalCluster(1, slots=2) as c, Client(c) as client:\n  {GATHER}",
        f"with LocalCluster(1, slots=2) as c:\n  client = Client(c)\n  {GATHER}",
    ],
    ids=["at exit", "both closed", "only the cluster closed"],
)
def test_a_futures_error_that_ends_the_script_cuts_no_other_call_short(tmp_path, body):
    assert "ValueError" in run_script(tmp_path, 3, body).stderr
    assert (tmp_path / "finished").exists()


def test_an_error_that_drops_data_and_ends_the_script_cuts_no_task_short(tmp_path):
    body = """
        from dask import delayed

        def main(client):
            kept = client.persist(delayed(correct)("good"), wait=False)
            client.compute(delayed(correct)("bad"))

        with LocalCluster(1, slots=2) as cluster, Client(cluster) as client:
            try:
                main(client)
            except ValueError:
                print("failed")
            __import__("gc").collect()
    """
    assert run_script(tmp_path, 3, body).stdout == "failed\n"
    assert (tmp_path / "finished").exists()


@pytest.mark.parametrize(
    "body",
    [
        "with LocalCluster(1) as cluster, Client(cluster) as client:\n  {}",
        "with LocalCluster(1) as cluster:\n  client = Client(cluster); {}",
        "client = Client(n_workers=1); {}",
        "client = Client(LocalCluster(1)); {}",
    ],
    ids=["both closed", "only the cluster closed", "at exit", "at the exit of both"],
)
def test_closing_with_no_error_lets_a_writer_finish_and_says_so(tmp_path, body):
    begin = 'future = client.submit(correct, "good"); [time.sleep(0.01) for _ in iter(began, True)]'
    script = run_script(tmp_path, 5, 'began = pathlib.Path("began").exists\n' + body.format(begin))
    assert script.returncode == 0 and (tmp_path / "finished").exists()
    assert "Waiting" in script.stderr and "correct of job" in script.stderr


def test_the_first_ctrl_c_waits_for_a_writer_and_the_second_kills_it(tmp_path):
    body = """
import dask, signal
signal.signal(signal.SIGINT, signal.default_int_handler)
client = Client(n_workers=1)
try:
    dask.delayed(correct)("good").compute()
except KeyboardInterrupt:
    print(len(client.status().cluster.graphs))
"""
    command = [sys.executable, "-c", f"SECONDS = 600\n{SCRIPT}\n{body}"]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, cwd=tmp_path, **pipes) as script:
        await_file(tmp_path / "began")
        script.send_signal(signal.SIGINT)
        assert "Ctrl-C kills it" in script.stderr.readline()
        script.send_signal(signal.SIGINT)
        assert script.communicate(timeout=60)[0] == "0\n"
    assert script.returncode == 0


# What counts as having acted.


@pytest.fixture
def alone():
    """A client whose tasks all have one executor."""
    with LocalCluster(workers=1, slots=1) as cluster, Client(cluster, default=False) as own:
        yield own


@pytest.fixture
def server():
    with socket.create_server(("127.0.0.1", 0)) as listening:
        yield listening.getsockname()


def check_finishing(client, folder, act, is_expected, **options):
    def task():
        act()
        gate()

    gate = Gate(folder)
    future = client.submit(task, **options)
    executor = gate.executor()
    cancelling = ThreadPoolExecutor(1).submit(future.cancel)
    if is_expected:
        with pytest.raises(TimeoutError):
            cancelling.result(2)
        gate.open()
    assert cancelling.result(60)
    if options:  # nothing waits for a run without effects
        eventually(lambda: not os.path.exists(f"/proc/{executor}"))
    assert os.path.exists(f"/proc/{executor}") == is_expected


def update_a_table(path):
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.execute("create table if not exists days (day)")


def send_a_datagram(address):
    with socket.socket(type=socket.SOCK_DGRAM) as own:
        own.sendto(b"done", address)


ACTS = {
    "file": lambda folder, _: (folder / "new").touch(),
    "removal": lambda folder, _: (folder / "old").unlink(),
    "folder": lambda folder, _: (folder / "new").mkdir(),
    "table": lambda folder, _: update_a_table(folder / "days.db"),
    "program": lambda *_: os.system("true"),
    "connection": lambda _, address: socket.create_connection(address).close(),
    "named pipe": lambda folder, _: os.close(os.open(folder / "pipe", os.O_RDWR)),
    "datagram": lambda _, address: send_a_datagram(address),
}
NO_ACTS = {
    "nothing": lambda *_: None,
    "reading": lambda folder, _: (folder / "old").read_text(),
    "a folder that is there": lambda folder, _: folder.mkdir(exist_ok=True),
    "the null device": lambda *_: open(os.devnull, "w").close(),
    "a log": lambda folder, _: logging.FileHandler(folder / "log"),
    "a thread and a loop": lambda *_: asyncio.run(asyncio.to_thread(int)),
    "a user's name": lambda *_: pwd.getpwuid(0),
    "imports": lambda *_: [__import__(x) for x in ("pandas", "xarray", "zarr", "fsspec")],
}


@pytest.mark.parametrize("name", ACTS | NO_ACTS)
def test_only_a_run_that_has_acted_is_left_to_finish(alone, tmp_path, server, name):
    (tmp_path / "old").touch()
    os.mkfifo(tmp_path / "pipe")
    act = functools.partial((ACTS | NO_ACTS)[name], tmp_path, server)
    check_finishing(alone, tmp_path, act, name in ACTS)


def mapped_by_c(path):
    path.write_bytes(bytes(8))
    descriptor, libc = os.open(path, os.O_RDWR), ctypes.CDLL(None)
    libc.mmap(None, 8, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    os.close(descriptor)


def connected_locally(path):
    (own := socket.socket(socket.AF_UNIX)).connect(str(path))
    return own


OUTLETS = {
    "file": lambda folder, _: open(folder / "kept", "w"),  # noqa: SIM115
    "mapping": lambda folder, _: mapped_by_c(folder / "kept"),
    "database": lambda folder, _: sqlite3.connect(folder / "days.db"),
    "connection": lambda _, address: socket.create_connection(address),
    "local connection": lambda folder, _: connected_locally(folder / "socket"),
    "program": lambda *_: subprocess.Popen("cat", stdin=subprocess.PIPE),
}


@pytest.mark.parametrize("name", OUTLETS)
def test_so_is_one_that_could_use_what_an_earlier_run_left_open(alone, tmp_path, server, name):
    with socket.create_server(str(tmp_path / "socket"), family=socket.AF_UNIX):
        alone.submit(lambda: setattr(sys, "kept", OUTLETS[name](tmp_path, server))).result()
        check_finishing(alone, tmp_path, bool, True)


def test_but_not_once_that_is_closed(alone, tmp_path, server):
    (tmp_path / "old").touch()
    os.mkfifo(tmp_path / "pipe")
    for act in ACTS.values():
        alone.submit(lambda act=act: bool(act(tmp_path, server))).result()
        shutil.rmtree(tmp_path / "new", ignore_errors=True)
        (tmp_path / "new").unlink(missing_ok=True)
    check_finishing(alone, tmp_path, bool, False)


def test_nor_one_that_is_said_to_have_no_effects(alone, tmp_path, server):
    act = functools.partial(ACTS["connection"], tmp_path, server)
    check_finishing(alone, tmp_path, act, False, side_effects=False)


def test_no_run_is_killed_just_after_its_first_change(alone, tmp_path):
    def write(number):
        with unrecorded():
            (tmp_path / f"ready {number}").touch()
        time.sleep(0.3 + number / 2000)  # beyond a cancelled run's grace
        with open(tmp_path / f"out {number}", "w") as file:
            time.sleep(0.1)
            file.write("whole")

    for number in range(40):
        future = alone.submit(write, number)
        await_file(tmp_path / f"ready {number}")
        time.sleep(0.3)
        future.cancel()
    assert {path.read_text() for path in tmp_path.glob("out *")} <= {"whole"}


def test_force_kills_only_the_call_that_it_is_given(client, tmp_path):
    def write(gate):
        with open(gate._opened.with_name("out"), "w") as file:
            file.write(gate("whole"))

    gates = [Gate(folder) for name in "ab" if not (folder := tmp_path / name).mkdir()]
    patient, forced = client.map(write, gates)
    for gate in gates:
        gate.executor()
    waits = [ThreadPoolExecutor(1).submit(future.cancel) for future in (patient, forced)]
    eventually(lambda: patient.cancelled() and forced.cancelled())
    forced.cancel(force=True)
    assert waits[1].result(60) and not waits[0].done()
    gates[0].open()
    assert waits[0].result(60) and (tmp_path / "a/out").read_text() == "whole"
    with pytest.raises(TaskError, match="may be half written"):
        client.submit((tmp_path / "b/out").read_text).result()


def test_closing_with_a_timeout_raises_and_leaves_the_writer_to_finish(client, tmp_path):
    other = Client(client.cluster, default=False)
    other.submit(label, tmp_path, "a")
    await_file(tmp_path / "began")
    with pytest.raises(StillRunning, match=r"label of job .* has not ended after 1 s"):
        other.close(timeout=1)
    (tmp_path / "gate").touch()
    assert client.submit(lambda: (tmp_path / "label").read_text()).result(60) == "a"
