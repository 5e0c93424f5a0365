"""A task's error cuts no other task short, and a task that is stopped gets to clean up (T92)."""

import contextlib
import functools
import gc
import os
import subprocess
import sys
import textwrap
import time
from concurrent.futures import ThreadPoolExecutor

import dask
import dask.array as da
import numpy as np
import pytest

from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster, TaskError, as_completed, at_most_once, wait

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
        raise ValueError("a bad input")


def convert(folder, swallow=False):
    """Skips what exists, and removes its half output if it is stopped."""
    out = folder / "out"
    if out.exists():
        return out.read_text()
    try:
        wait = "" if (folder / "again").exists() else "sleep 600;"
        subprocess.run(f"echo half > {out}; {wait} echo whole > {out}", shell=True, check=True)
    except BaseException:
        time.sleep(1)
        out.unlink()
        if not swallow:
            raise
        return "half an answer"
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
    while "Ctrl-C stops them" not in said:
        with pytest.raises(TimeoutError):
            job.result(timeout=1)
        said += capsys.readouterr().err
    assert "a bad input" in said and job.progress().state == "failing"
    assert job.cancel()


@pytest.mark.parametrize("as_future", [False, True])
def test_the_next_submission_waits_for_a_cancelled_tasks_clean_up(client, tmp_path, as_future):
    def start():
        return client.submit(
            *[convert, tmp_path] if as_future else [dask.delayed(convert)(tmp_path)]
        )

    first = start()
    await_file(tmp_path / "out")
    (tmp_path / "again").touch()
    first.cancel()
    assert start().result() == "whole\n"


@pytest.mark.parametrize("way", ["future", "client", "executor", "shutdown", "map"])
def test_cancelling_a_call_returns_once_it_has_unwound(client, tmp_path, way):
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
    assert not (tmp_path / "out").exists()


def occupy(path):
    try:
        path.touch()
        time.sleep(600)
    finally:
        path.write_text("unwound")


@pytest.mark.parametrize("step", [1, -1])
def test_a_loop_of_cancellations_does_not_start_each_call_in_turn(client, tmp_path, step):
    futures = client.map(occupy, [tmp_path / str(n) for n in range(3000)])
    await_file(tmp_path / "0")
    bystander = client.submit(abs, -1, priority=-1)
    assert all(future.cancel() for future in futures[::step])
    started = [path.read_text() for path in tmp_path.iterdir()]
    assert set(started) == {"unwound"} and len(started) < 100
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
    del dropped, number
    gc.collect()
    client.status()
    (tmp_path / "raised").touch()
    eventually(lambda: (tmp_path / "ledger").read_text() == "once\n", 60)
    assert client.compute(reader, sync=True) == 2


def test_a_dropped_tasks_open_file_is_not_taken_for_whole(client, tmp_path):
    table = dask.delayed(tabulate)(tmp_path / "table", tmp_path / "gate", "none")
    dropped = client.persist(table, wait=False)
    await_file(tmp_path / "table")
    del dropped
    gc.collect()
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
        held.clear()
    if how in ("read", "same"):
        again = client.submit(client.persist(mended, wait=False) + "")
    elif how == "future":
        again = client.submit(label, tmp_path, "new")
    else:
        start = functools.partial(client.submit, mended, detach=how == "detached")
        again = ThreadPoolExecutor(1).submit(lambda: start().result())
    try:
        assert client.submit(os.path.exists, tmp_path).result(60)  # which repeats nothing
        with pytest.raises(TimeoutError):
            again.result(1)
    finally:
        (tmp_path / "gate").touch()
    assert again.result(60) == (tmp_path / "label").read_text() == "new"


def test_persisting_under_the_same_name_comes_after_what_that_drops(client, tmp_path, monkeypatch):
    monkeypatch.setattr("tidegraph.client.forerunners._REBINDING_SECONDS", 2)
    data = client.persist(dask.delayed(label)(tmp_path, "old"), wait=False)
    await_file(tmp_path / "began")
    data = client.persist(dask.delayed(label)(tmp_path, "new"), wait=False)
    with pytest.raises(TimeoutError):
        wait(data, 4)
    (tmp_path / "gate").touch()
    assert client.compute(data, sync=True) == (tmp_path / "label").read_text() == "new"


def test_no_graph_waits_for_dropped_data_with_which_it_shares_only_words(client, tmp_path):
    ones, meta = da.ones(1), np.empty(0)
    slow = ones.map_blocks(lambda x: x * len(label(tmp_path, "a")), meta=meta)
    data = client.persist(slow.sum(), wait=False)
    await_file(tmp_path / "began")
    del data
    try:
        assert client.submit(lambda: 1).result(25) == 1
        assert client.submit(ones.map_blocks(lambda x: -x, meta=meta).sum()).result(25) == -1
        with pytest.raises(TimeoutError):
            (again := client.submit(slow.max())).result(1)
    finally:
        (tmp_path / "gate").touch()
    assert again.result() == 1


def test_no_task_waits_for_dropped_data_over_a_librarys_missing_settings(client, tmp_path):
    def configure():
        look = f"import os; os.path.exists({str(tmp_path / 'lib.toml')!r})"
        code = compile(f"def load(): {look}", "/env/site-packages/lib.py", "exec")
        exec(code, library := {"__name__": "lib"})
        return library["load"]()

    data = client.persist(dask.delayed(lambda: (configure(), label(tmp_path, "a")))(), wait=False)
    await_file(tmp_path / "began")
    del data
    try:
        assert client.submit(lambda: 1).result(25) == 1
        assert not client.submit(lambda: (tmp_path / "lib.toml").exists()).result(25)
    finally:
        (tmp_path / "gate").touch()


def test_cancelling_does_not_wait_for_a_local_cluster_that_has_closed(tmp_path):
    with LocalCluster(workers=1, lease=60) as cluster, Client(cluster, default=False) as own:
        future = own.submit(label, tmp_path, "a")
        await_file(tmp_path / "began")
        cluster.close()
        ThreadPoolExecutor(1).submit(future.cancel).result(20)
        assert future.cancelled()


def test_closing_returns_once_what_it_cancels_has_unwound(client, tmp_path):
    with Client(client.cluster, set_as_default=False) as other:
        other.submit(convert, tmp_path)
        await_file(tmp_path / "out")
    assert not (tmp_path / "out").exists()


def test_persisted_work_that_is_still_read_runs_side_by_side(client, tmp_path):
    reader = client.submit(client.persist(dask.delayed(label)(tmp_path, "a"), wait=False) + "")
    await_file(tmp_path / "began")
    wait(client.persist(dask.delayed(label)(tmp_path, "b"), wait=False), 50)
    (tmp_path / "gate").touch()
    assert reader.result() == "a"


@pytest.mark.parametrize("swallow", [False, True])
def test_a_task_that_times_out_cleans_up_and_gives_no_result(client, tmp_path, swallow):
    with pytest.raises(TaskError, match="timed out"):
        client.compute(dask.delayed(convert)(tmp_path, swallow), timeout=5)
    assert not (tmp_path / "out").exists()


def test_a_task_that_will_not_unwind_is_killed(client):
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
    try:
        pathlib.Path("began").touch()
        time.sleep(SECONDS)
        pathlib.Path("finished").touch()
    finally:
        pathlib.Path("unwound").touch()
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


def test_closing_with_no_error_stops_tasks_and_lets_them_unwind(tmp_path):
    body = """
        with LocalCluster(1) as cluster, Client(cluster) as client:
            future = client.submit(correct, "good")
            while not os.path.exists("began"):
                time.sleep(0.01)
    """
    assert run_script(tmp_path, 600, body).returncode == 0
    assert (tmp_path / "unwound").exists() and not (tmp_path / "finished").exists()
