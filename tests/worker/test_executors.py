"""A slot and its real executor: batches, crashes, revocation, isolation and lifetimes."""

import asyncio
import io
import operator
import os
import py_compile
import signal
import subprocess
import sys
import time
import warnings
import zipfile

import numpy as np
import pytest

from tests.support.loops import on_loop, until
from tests.support.waiting import is_running
from tests.worker.rig import EPOCH, Bench
from tidegraph.errors import TaskError
from tidegraph.protocol.names import NONE_SIZE, fencing_token
from tidegraph.protocol.worker_io import WantsLeave
from tidegraph.runtime.executor.current import current_task
from tidegraph.runtime.executor.journal import clock
from tidegraph.usercode.environment import Environment
from tidegraph.values.segments import Segment


def archive_of(**sources):
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for name, source in sources.items():
            archive.writestr(f"{name}.py", source)
    return buffer.getvalue()


@on_loop
async def test_a_batch_reads_its_own_results_and_earlier_ones():
    async with Bench() as bench:
        graph = bench.load(
            {
                "a": (int, "20"),
                "nothing": (lambda: None,),
                "b": (operator.add, "a", 1),
                "c": (lambda *inputs: inputs, "a", "b", "nothing"),
            }
        )
        await bench.run(graph, ["nothing"])
        assert bench.reported("sizes") == [NONE_SIZE]
        assert (await bench.run(graph, ["a", "b", "c"]))["c"] == (20, 21, None)


@pytest.mark.parametrize("length", [10, 20_000, 400_000])
@on_loop
async def test_mutating_an_input_changes_nothing_for_other_readers(length):
    def spoil(array):
        total = array.sum()
        array[:] = -1
        return total

    async with Bench() as bench:
        graph = bench.load({"x": (np.ones, length), **{i + 0.5: (spoil, "x") for i in range(4)}})
        together = await bench.run(graph, ["x", 0.5, 1.5])
        later = await bench.run(graph, [2.5, 3.5])
        assert [together[0.5], together[1.5], *later.values()] == [length] * 4
        assert (bench.value(graph, "x") == 1).all()


@on_loop
async def test_a_segment_that_a_task_still_maps_is_not_reused():
    def hoard(array):
        sys.hoarded = array

    async with Bench() as bench:
        graph = bench.load({"x": (np.ones, 200_000), "hoard": (hoard, "x")})
        await bench.run(graph)
        bench.store.delete([graph.names["x"]])
        for _ in range(3):
            other = bench.load({"y": (np.full, 200_000, 2.0)})
            await bench.run(other)
            bench.store.delete([other.names["y"]])
        assert bench.store.pool.idle_bytes > 0
        assert await bench.call(lambda: sys.hoarded.sum()) == 200_000


@on_loop
async def test_a_reused_segment_holds_exactly_its_new_value():
    async with Bench() as bench:
        for fill, length in enumerate([5_000_000, 5_200_000, 4_900_000, 3_000_000]):
            graph = bench.load({"x": (lambda *a: {"x": np.full(*a)}, length, fill)})
            array = (await bench.run(graph))["x"]["x"]
            assert len(array) == length and (array == fill).all()
            bench.store.delete([graph.names["x"]])


@on_loop
async def test_large_values_go_on_the_heap_when_descriptors_run_out():
    async with Bench() as bench:
        bench.store.pool._budget = 3
        dsk = {("x", i): (np.full, 9000 * 4 ** (i % 4), i) for i in range(10)}
        dsk["sum"] = (lambda arrays: [int(array[-1]) for array in arrays], list(dsk))
        assert (await bench.run(bench.load(dsk)))["sum"] == list(range(10))
        assert sum(isinstance(stored, Segment) for stored in bench.store.memory.values()) == 3


@on_loop
async def test_results_that_fill_the_journal_continue_in_another_batch():
    async with Bench() as bench:
        graph = bench.load({("x", i): (operator.mul, bytes([i]), 60_000) for i in range(60)})
        assert await bench.run(graph) == {("x", i): bytes([i]) * 60_000 for i in range(60)}


@pytest.mark.parametrize("error", [KeyError("k"), SystemExit(3), KeyboardInterrupt()])
@on_loop
async def test_any_exception_is_the_tasks_and_ends_only_its_batch(error):
    def fail():
        raise error

    async with Bench() as bench:
        pid = await bench.call(os.getpid)
        graph = bench.load({"fail": (fail,), "after": (int,)})
        await bench.batch(graph, ["fail", "after"])
        assert bench.raised() == [graph.names["fail"]]
        assert bench.reported("skipped") == [graph.names["after"]]
        assert await bench.call(os.getpid) == pid


@on_loop
async def test_an_unpicklable_result_is_an_error_of_its_task():
    async with Bench() as bench:
        with pytest.raises(TaskError, match="cannot be pickled"):
            await bench.call(lambda: (i for i in range(3)))


@pytest.mark.parametrize("status", [3, -signal.SIGKILL])
@on_loop
async def test_a_crash_is_blamed_on_one_run_and_loses_no_result(status):
    def crash():
        os._exit(status) if status > 0 else os.kill(os.getpid(), -status)

    async with Bench() as bench:
        dsk = {"small": (int, "5"), "large": (bytes, 100_000), "crash": (crash,), "after": (int,)}
        graph = bench.load(dsk)
        left = list(dsk)
        while not bench.deaths():  # a busy machine may end a batch before it reaches the crash
            await bench.batch(graph, left)
            left = left[len(bench.reported("assignments")) :]
        (death,) = bench.deaths()
        assert (death.generation, death.culprit, death.status) == (0, graph.names["crash"], status)
        assert bench.value(graph, "small") == 5
        assert bench.value(graph, "large") == bytes(100_000)
        assert await bench.run(graph, ["after"]) == {"after": 0}


@on_loop
async def test_a_slow_run_holds_up_neither_earlier_results_nor_later_runs(tmp_path):
    def wait():
        while not (tmp_path / "go").exists():
            time.sleep(0.001)

    async with Bench() as bench:
        dsk = {"quick": (int,), "slow": (wait,), "later": ((tmp_path / "ran").touch,)}
        graph = bench.load(dsk)
        left = list(dsk)
        while True:
            bench.start(graph, left)
            await until(lambda: bench.reported("skipped"))
            if graph.names["slow"] not in bench.reported("skipped"):
                break
            await bench.settled(len(left))
            left = left[1:]
        assert bench.value(graph, "quick") == 0
        assert bench.reported("skipped") == [graph.names["later"]]
        (tmp_path / "go").touch()
        await bench.settled(len(left))
        await bench.call(int)
        assert not (tmp_path / "ran").exists()


@on_loop
async def test_a_run_reported_as_skipped_never_starts():
    """Revoke at arbitrary moments in batches of instant tasks, racing the executor's loop."""

    def note(index):
        sys.__dict__.setdefault("started", []).append(index)

    async with Bench() as bench:
        graph = bench.load({("note", i): (note, i) for i in range(200)})
        keys, expected = [("note", i) for i in range(200)], []
        for attempt in range(300):
            bench.start(graph, keys)
            until_then = time.perf_counter() + attempt * 2e-6
            while time.perf_counter() < until_then:
                pass
            bench.slot._harvest.cancel()
            bench.slot._harvest_early()
            await bench.settled(len(keys))
            done, skipped = bench.reported("assignments"), bench.reported("skipped")
            assert sorted(done + skipped) == sorted(graph.names.values())
            expected += range(len(done))
        assert await bench.call(lambda: sys.started) == expected


@on_loop
async def test_nothing_starts_on_an_expired_lease(tmp_path):
    async with Bench() as bench:
        graph = bench.load({"write": ((tmp_path / "ran").touch,)})
        bench.slot.extend_lease(clock() - 0.001)
        await bench.batch(graph, ["write"])
        assert bench.reported("skipped") == [graph.names["write"]]
        assert not (tmp_path / "ran").exists()


@on_loop
async def test_a_task_knows_its_key_and_token():
    assert current_task() is None
    async with Bench() as bench:
        graph = bench.load({("me", 3): (lambda: tuple(current_task()),)})
        token = fencing_token(EPOCH, graph.names["me", 3])
        assert await bench.run(graph) == {("me", 3): (("me", 3), token)}


@on_loop
async def test_executors_have_one_hash_seed_one_thread_and_outlive_signals():
    async with Bench() as bench:
        pid, first = await bench.call(lambda: (os.getpid(), hash("tide")))
        os.kill(pid, signal.SIGTERM)
        os.kill(pid, signal.SIGINT)
        threads = await bench.call(os.getenv, "OPENBLAS_NUM_THREADS")
        assert threads == os.getenv("OPENBLAS_NUM_THREADS", "1")
        assert await bench.call(os.getpid) == pid
        bench.slot.kill(0)
        assert (await until(bench.deaths))[0].culprit == 0
        assert await bench.call(lambda: hash("tide")) == first


@on_loop
async def test_no_run_acts_between_the_decision_to_kill_it_and_its_kill(tmp_path):
    async with Bench() as bench:
        bench.gives_leave = False
        call = asyncio.ensure_future(bench.call((tmp_path / "begun").mkdir))
        await until(lambda: any(isinstance(news, WantsLeave) for news in bench.news))
        await asyncio.sleep(1)
        bench.slot.kill(0)
        call.cancel()
        await until(bench.deaths)
        assert not (tmp_path / "begun").exists()


@on_loop
async def test_a_large_literal_is_pulled_in_pieces_and_only_once():
    data = np.arange(500_000)
    async with Bench() as bench:
        graph = bench.load({("at", i): (operator.getitem, data, i) for i in range(2)})
        assert not bench.pulls
        assert await bench.run(graph, [("at", 1)]) == {("at", 1): 1}
        pulled = len(bench.pulls)
        bench.slot.kill(0)
        await until(bench.deaths)
        assert await bench.run(graph, [("at", 0)]) == {("at", 0): 0}
        assert len(bench.pulls) == pulled >= 4


@on_loop
async def test_modules_stay_with_their_own_graph(tmp_path):
    def who():
        try:
            return __import__("lab_utils").WHO
        except ImportError:
            return None

    (tmp_path / "lab_utils.py").write_text("WHO = 'folder'")
    folder = Environment(paths=(str(tmp_path),))
    async with Bench() as bench:
        dsk = {("who", i): (who,) for i in range(2)}
        graphs = {
            name: bench.load(dsk, Environment(modules=name), archive_of(lab_utils=f"WHO={name!r}"))
            for name in map(str, range(12))
        }
        graphs |= {"folder": bench.load(dsk, folder), None: bench.load(dsk)}
        for key in dsk:
            for name, graph in graphs.items():
                assert await bench.run(graph, [key]) == {key: name}
        assert await bench.call(who, environment=folder) == "folder"
        (tmp_path / "lab_utils.py").write_text("WHO = 'edited later'")
        assert await bench.call(who, environment=folder) == "edited later"


@on_loop
async def test_a_shipped_package_is_used_although_an_installed_one_has_been_imported():
    def which():
        import wsgiref.util

        return getattr(wsgiref.util, "WHO", "installed"), id(wsgiref.util)

    archive = archive_of(**{"wsgiref/__init__": "", "wsgiref/util": "WHO = 'shipped'"})
    async with Bench() as bench:
        dsk = {("which", i): (which,) for i in range(2)}
        graphs = bench.load(dsk), bench.load(dsk, Environment(modules="digest"), archive)
        seen = [(await bench.run(graph, [key]))[key] for key in dsk for graph in graphs]
    assert [who for who, _ in seen] == ["installed", "shipped"] * 2
    assert seen[:2] == seen[2:], "each is imported once"


def who_is(name):
    return lambda: getattr(__import__(name), "WHO", "installed")


@on_loop
async def test_a_folders_module_is_used_although_an_installed_one_has_been_imported(tmp_path):
    who = who_is("colorsys")
    ada, bob = (Environment(paths=(str(tmp_path / name),)) for name in ("ada", "bob"))
    (tmp_path / "ada").mkdir()
    (tmp_path / "ada" / "colorsys.py").write_text("WHO = 'ada'")
    (tmp_path / "bob" / "colorsys").mkdir(parents=True)  # not a package yet
    async with Bench() as bench:
        for bobs in ("installed", "bob"):
            assert await bench.call(who) == "installed"
            assert await bench.call(who, environment=ada) == "ada"
            assert await bench.call(who, environment=bob) == bobs
            (tmp_path / "bob" / "colorsys" / "__init__.py").write_text("WHO = 'bob'")
            assert await bench.call(who, environment=bob) == "bob"


@on_loop
async def test_an_edit_reaches_the_next_graph_and_not_one_that_has_the_module(tmp_path):
    who, folder = who_is("lab_utils"), Environment(paths=(str(tmp_path),))
    (tmp_path / "lab_utils.py").write_text("WHO = 'first'")
    async with Bench() as bench:
        earlier = bench.load({"a": (who,), "b": (who,)}, folder)
        assert await bench.run(earlier, ["a"]) == {"a": "first"}
        (tmp_path / "lab_utils.py").write_text("WHO = 'second'")
        assert await bench.call(who, environment=folder) == "second"
        assert await bench.run(earlier, ["b"]) == {"b": "first"}


@on_loop
async def test_a_new_file_takes_the_place_of_a_module_that_it_is_ahead_of(tmp_path):
    ahead, behind = tmp_path / "ahead", tmp_path / "behind"
    who, folders = who_is("lab_utils"), Environment(paths=(str(ahead), str(behind)))
    ahead.mkdir()
    async with Bench() as bench:
        for file in ("behind/lab_utils.py", "ahead/lab_utils.py", "ahead/lab_utils/__init__.py"):
            (tmp_path / file).parent.mkdir(exist_ok=True)
            (tmp_path / file).write_text(f"WHO = {file!r}")
            assert await bench.call(who, environment=folders) == file


@on_loop
async def test_an_edit_of_the_same_length_in_the_same_second_is_not_hidden_by_bytecode(tmp_path):
    source = tmp_path / "lab_utils.py"
    source.write_text("WHO = 'old'")
    second = source.stat().st_mtime_ns // 10**9 * 10**9
    os.utime(py_compile.compile(source), ns=(second, second))
    source.write_text("WHO = 'new'")
    os.utime(source, ns=(second + 10**8, second + 10**8))
    async with Bench() as bench:
        folder = Environment(paths=(str(tmp_path),))
        assert await bench.call(who_is("lab_utils"), environment=folder) == "new"


@on_loop
async def test_prints_and_warnings_are_forwarded_within_limits():
    def talk():
        print("hello", 1)
        print("unfinished", end="", file=sys.stderr)
        warnings.warn("careful", RuntimeWarning, stacklevel=1)

    async with Bench() as bench:
        await bench.call(lambda: [print(i) for i in range(20_000)] and None)
        assert 100 < len(bench.printed) < 2000
        for _ in range(2):  # each graph has its own allowance, and sees a warning afresh
            bench.printed.clear()
            await bench.call(talk)
            assert {(p.stream, p.text, p.category) for p in bench.printed} == {
                ("stdout", "hello 1\n", ""),
                ("stderr", "unfinished", ""),
                ("warning", "careful", "builtins.RuntimeWarning"),
            }


@on_loop
async def test_a_task_can_use_a_process_pool():
    def pooled():
        import multiprocessing

        with multiprocessing.get_context("fork").Pool(2) as pool:
            return pool.map(abs, [-1, -2])

    async with Bench() as bench:
        assert await bench.call(pooled) == [1, 2]


@on_loop
async def test_a_tasks_child_can_be_terminated_as_soon_as_it_is_forked():
    """A process pool does this to a child that is slow to start, and then waits for it."""

    def fork_and_terminate():
        for _ in range(100):
            if not (child := os.fork()):
                time.sleep(30)
                os._exit(0)
            os.kill(child, signal.SIGTERM)
            assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == -signal.SIGTERM
        return signal.pthread_sigmask(signal.SIG_BLOCK, ())

    async with Bench() as bench:
        assert await bench.call(fork_and_terminate) == set()


@on_loop
async def test_killing_an_executor_kills_its_descendants():
    async with Bench() as bench:
        pid = await bench.call(lambda: os.spawnlp(os.P_NOWAIT, "sleep", "sleep", "600"))
        bench.slot.kill(0)
        await until(lambda: not is_running(pid))


_DOOMED_WORKER = """
import asyncio, os, uvloop
from tests.worker.rig import Bench

async def main():
    async with Bench() as bench:
        spawn = lambda: (os.getpid(), os.spawnlp(os.P_NOWAIT, "sleep", "sleep", "600"))
        pids = await bench.call(spawn)
        bench.start(bench.load({"gil": (lambda: sum(range(1 << 62)),)}), ["gil"])
        print(*pids, flush=True)
        await asyncio.sleep(600)

uvloop.run(main())
"""


@pytest.mark.parametrize("stopped", [False, True])
@on_loop
async def test_executors_die_with_a_killed_worker(stopped, pytestconfig):
    command = [sys.executable, "-c", _DOOMED_WORKER]
    with subprocess.Popen(command, stdout=subprocess.PIPE, cwd=pytestconfig.rootpath) as worker:
        try:
            pids = [int(pid) for pid in worker.stdout.readline().split()]
            await asyncio.sleep(0.1)
            if stopped:
                os.kill(pids[0], signal.SIGSTOP)
        finally:
            worker.kill()
    await until(lambda: not any(map(is_running, pids)))
