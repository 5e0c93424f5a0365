"""Wrong answers that the documents admit. Where no serial answer can be had, an error will do."""

import contextlib
import os
import signal
import subprocess
import sys
import time
import types

import dask
import dask.array as da
import fsspec
import numpy as np
import pandas as pd
import pytest
import zarr

import tidegraph
from tests.bugs.marks import expect, open_bug
from tests.client.test_serial_partitions import scrambled_widely
from tests.faults.rig import PATIENCE
from tests.faults.test_environments import surroundings
from tests.rewrites.comparing import exchanging
from tests.support import folders
from tests.support.tasks import count_run, runs
from tidegraph import ClusterError, GraphError, TaskError, wait
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.integrations.dask.collections import Arguments
from tidegraph.protocol.write_log import MOST_WRITES
from tidegraph.runtime.executor.files.recording import unrecorded

pytestmark = pytest.mark.slow

LOUD = GraphError, TaskError


def meeting(folder):
    """Two tasks that call this are in different processes, if they can run at once."""

    def meet(number):
        (folder / f"met-{number}").touch()
        deadline = time.monotonic() + 30
        while not (folder / f"met-{1 - number}").exists() and time.monotonic() < deadline:
            time.sleep(0.01)

    return meet


def crashing_once(marker):
    """What follows a call of this runs in a new executor."""

    def crash():
        if not marker.exists():
            with unrecorded():
                marker.touch()
            os._exit(1)

    return crash


@pytest.mark.parametrize("way", ["argument", "closure", "global"])
def test_tasks_that_share_a_generator_draw_different_numbers(client, tmp_path, way):
    generator, meet = np.random.default_rng(0), meeting(tmp_path)
    script = {"__name__": "__main__", "generator": generator, "meet": meet}
    draw, arguments = {
        "argument": (lambda i, given: meet(i) or given.random(), [generator]),
        "closure": (lambda i: meet(i) or generator.random(), []),
        "global": (eval("lambda i: meet(i) or generator.random()", script), []),
    }[way]
    with contextlib.suppress(*LOUD):
        drawn = client.compute(*[dask.delayed(draw)(i, *arguments) for i in range(2)])
        expect(set(drawn) == set(np.random.default_rng(0).random(2)), f"they drew {drawn}")


def test_the_readers_of_a_generator_draw_different_numbers(client):
    made = dask.delayed(np.random.default_rng)(0)
    with contextlib.suppress(*LOUD):
        drawn = client.compute(made.random(), made.random())
        expect(len(set(drawn)) == 2, f"they drew {drawn}")


@pytest.mark.parametrize(
    "more",
    [
        "",
        "; held = [generator]",
        "; import numpy; held = [generator := numpy.random.default_rng(0)]",
    ],
)
def test_tasks_draw_different_numbers_from_a_modules_generator(rig, tmp_path, monkeypatch, more):
    (module := tmp_path / "code" / "with_a_generator.py").parent.mkdir()
    module.write_text("import random; generator = random.Random(0)" + more)
    monkeypatch.syspath_prepend(module.parent)
    meet = meeting(tmp_path)

    def draw(number):
        meet(number)
        return __import__("with_a_generator").generator.random()

    rig.start(2)
    with contextlib.suppress(*LOUD):
        drawn = rig.client.gather(rig.client.map(draw, range(2)))
        expect(len(set(drawn)) == 2, f"they drew {drawn}")


UNWATCHED = {
    "bits": (lambda: np.random.PCG64(0), lambda bits: bits.random_raw()),
    "a sequence": (lambda: np.random.SeedSequence(0), lambda seeds: seeds.spawn(1)[0].spawn_key),
    "an object": (
        lambda: types.SimpleNamespace(generator=np.random.default_rng(0)),
        lambda model: model.generator.random(),
    ),
}


@pytest.mark.parametrize("kind", UNWATCHED)
def test_state_that_is_not_watched_is_not_repeated(client, kind):
    make, use = UNWATCHED[kind]
    shared = dask.delayed(make(), traverse=False)
    with contextlib.suppress(*LOUD):
        first, second = (dask.delayed(use)(shared).compute() for _ in range(2))
        expect(first != second, f"both gave {first}")


def test_a_function_follows_the_copy_of_a_global_that_came_back_with_it(client, monkeypatch):
    script = vars(sys.modules["__main__"])
    monkeypatch.setitem(script, "WEIGHTS", np.ones(1))
    weights, first = client.submit(eval("lambda: (WEIGHTS, lambda: WEIGHTS[0])", script)).result()
    weights[0] = 7
    assert (first(), script["WEIGHTS"][0]) == (7, 1)


@open_bug("N39: it looks as if it was left alone")
def test_a_generator_may_be_set_back_between_calls(client):
    generator = np.random.default_rng(0)
    state = generator.bit_generator.state
    for _ in range(2):
        generator.bit_generator.state = state
        error = client.submit(generator.random).exception()
        expect(error is None, str(error))


@open_bug("N1: memory that was never written differs, and it had no copy")
def test_a_value_with_unwritten_memory_survives_its_only_worker(rig):
    diary = rig.diary

    def make():
        np.full(100, os.getpid())  # which leaves its bytes for the next array of that size
        return diary.note((np.ma.masked_all(100), bytes(10_000)))

    rig.start(1)
    wait(future := rig.client.submit(make))
    (holder := rig.host_of(diary.runs()[-1])).kill()
    rig.await_state(holder, "gone")
    rig.add_worker()
    try:
        future.result(PATIENCE)
    except TaskError as error:
        expect(False, str(error))


@pytest.mark.parametrize("workers", [2, 1])
def test_an_object_of_a_class_that_its_task_defines_survives_one_death(rig, workers):
    diary = rig.diary

    def make():
        class Local:
            padding = bytes(10_000)

        return diary.note(Local())

    rig.start(workers)
    wait(future := rig.client.submit(make))
    (holder := rig.host_of(diary.runs()[-1])).kill()
    rig.await_state(holder, "gone")
    rig.add_workers(2 - workers)
    try:
        future.result(PATIENCE)
    except TaskError as error:
        expect(False, str(error))


@pytest.mark.parametrize("kind", [list, object])
def test_only_a_sentinel_in_two_results_is_one_to_their_reader(client, kind):
    made = dask.delayed(kind)()
    same = dask.delayed(lambda one, box: box[0] is one)(made, dask.delayed(lambda x: [x])(made))
    assert same.compute(scheduler="sync")
    assert same.compute() == (kind is object)


def test_a_function_that_comes_back_sees_a_very_large_global(client, monkeypatch):
    script = vars(sys.modules["__main__"])
    monkeypatch.setitem(script, "NUMBERS", list(range(500_000)))
    (first,) = client.submit(list, [eval("lambda: NUMBERS[0]", script)]).result()
    script["NUMBERS"][0] = 7
    expect(first() == 7, "it has an old copy")


def test_a_delayed_future_is_not_taken_for_a_delayed_of_its_name(client):
    future = client.submit(abs, -1, key="namesake-of-a-future")
    namesake = dask.delayed(abs)(-2, dask_key_name=str(future.key))
    with contextlib.suppress(*LOUD):
        both = dask.compute(dask.delayed(future), namesake)
        expect(both == (1, 2), f"they gave {both}")


@pytest.mark.parametrize("is_installed", [False, True])
def test_a_graph_runs_one_version_of_a_module(rig, tmp_path, monkeypatch, is_installed):
    (module := tmp_path / "code" / "edited_meanwhile.py").parent.mkdir()
    module.write_text("VERSION = 'old'")
    monkeypatch.syspath_prepend(module.parent)
    if is_installed:
        monkeypatch.setenv("PYTHONPATH", str(module.parent), prepend=os.pathsep)
    crash = crashing_once(tmp_path / "crashed")

    def first():
        return __import__("edited_meanwhile").VERSION

    def second(earlier):
        crash()
        return earlier, __import__("edited_meanwhile").VERSION

    rig.start(1)
    graph = {"first": (first,), "gate": (rig.diary.wait, "open", "first"), "last": (second, "gate")}
    job = rig.client.submit(graph, list(graph), retries=1)
    rig.started("gate")
    module.write_text("VERSION = 'the new one'")
    rig.diary.open("open")
    with contextlib.suppress(*LOUD):
        versions = job.result(PATIENCE)[-1]
        expect(len(set(versions)) == 1, f"it ran {versions}")


@pytest.mark.filterwarnings("ignore:a worker differs")
@pytest.mark.parametrize("effects", [False, True])
def test_a_graph_runs_one_version_of_a_library(rig, tmp_path, effects):
    def version(*earlier):
        return *earlier, __import__("importlib.metadata").metadata.version("dask")

    metadata = {"dask-9999.dist-info/METADATA": "Name: dask\nVersion: 9999\n"}
    rig.start(1)
    graph = {"first": (version,), "gate": (rig.diary.wait, "open", "first")}
    if effects:
        graph["first"] = (tidegraph.at_most_once(version),)
    graph["last"] = (lambda earlier: version(*earlier), "gate")
    job = rig.client.submit(graph, list(graph), retries=1)
    old = rig.host_of(rig.started("gate"))
    rig.add_worker(within=surroundings(tmp_path / "upgraded", metadata))
    os.kill(old.pid, signal.SIGTERM)
    rig.await_state(old, "draining")
    rig.diary.open("open")
    with contextlib.suppress(*LOUD, ClusterError):
        versions = job.result(PATIENCE)[-1]
        expect(len(set(versions)) == 1, f"it ran {versions}")


def test_an_annotation_outlasts_to_delayed_with_no_client_open():
    with dask.annotate(at_most_once=True):
        marked = da.ones(2, chunks=1).map_blocks(np.negative)
    graph = compile_graph(*Arguments(list(marked.to_delayed()), True).graph())
    expect(graph.at_most_once, "no task is marked")


BUILT_EARLY = """
import dask, dask.array as da
{}
with dask.annotate(at_most_once=True):
    array = da.ones(2, chunks=1).map_blocks(abs)
marked = list(array.to_delayed())
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.integrations.dask.collections import Arguments
print(len(compile_graph(*Arguments(marked, True).graph()).at_most_once))
"""


@pytest.mark.parametrize("line", ["import tidegraph", ""])
def test_an_annotation_outlasts_to_delayed_before_any_client(line):
    command = [sys.executable, "-c", BUILT_EARLY.format(line)]
    expect(int(subprocess.check_output(command, timeout=240)), "no task is marked")


@pytest.mark.filterwarnings("ignore:Dask annotations")
@pytest.mark.parametrize("way", ["array", "dataframe", "to_delayed", "optimize"])
def test_an_annotated_task_starts_at_most_once(client, tmp_path, way):
    import dask.dataframe as dd

    tally, crash = tmp_path / "tally", crashing_once(tmp_path / "crashed")

    def effect(block):
        count_run(tally)
        crash()
        return block

    array, table = da.ones(2), pd.DataFrame({"n": [1]})
    frame = dd.from_pandas(table, npartitions=1)
    with contextlib.suppress(*LOUD):
        with dask.annotate(at_most_once=True):
            if way == "dataframe":
                marked = frame.map_partitions(effect, meta=table[:0])
            else:
                marked = array.map_blocks(effect, meta=np.empty(0))
        if way == "to_delayed":
            (marked,) = marked.to_delayed()
        elif way == "optimize":
            (marked,) = dask.optimize(marked)
        marked.compute()
    expect(runs(tally) <= 1, "it started twice")


def test_a_modules_helper_sees_its_callers_global(client, tmp_path, monkeypatch):
    code = "import sys\ndef scale(): return sys._getframe(1).f_globals.get('SCALE', 1) * 1"
    (tmp_path / "peeking.py").write_text(code)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setitem(script := vars(sys.modules["__main__"]), "SCALE", 3)
    task = eval("lambda: __import__('peeking').scale()", script)
    with contextlib.suppress(*LOUD):
        expect(client.submit(task).result() == 3, "it took the default")


@pytest.mark.parametrize("before", [1, None, [1]], ids=["1", "None", "list"])
def test_a_kept_function_sees_a_private_setting_of_a_large_matrix(client, monkeypatch, before):
    matrix = pytest.importorskip("scipy.sparse").csr_array(np.ones((800, 500)))
    matrix._scale = before
    monkeypatch.setitem(script := vars(sys.modules["__main__"]), "MATRIX", matrix)
    kept = client.submit(eval("lambda: lambda: MATRIX._scale", script))
    wait(kept)
    matrix._scale = 2
    with contextlib.suppress(*LOUD):
        expect(client.submit(lambda function: function(), kept).result() == 2, "it has an old copy")


def test_a_module_that_seeds_numpy_may_fit_a_model_that_is_not_random(rig, tmp_path, monkeypatch):
    pytest.importorskip("sklearn")
    (module := tmp_path / "code" / "seeded_model.py").parent.mkdir()
    module.write_text(
        "import numpy, sklearn.svm\nnumpy.random.seed(42)\n"
        "def fit(): return sklearn.svm.SVC().fit([[0], [1]], [0, 1]).predict([[1]])[0]"
    )
    monkeypatch.syspath_prepend(module.parent)
    meet = meeting(tmp_path)
    rig.start(2)
    fits = rig.client.map(lambda i: (meet(i), __import__("seeded_model").fit())[1], range(2))
    try:
        assert rig.client.gather(fits) == [1, 1]
    except TaskError as error:
        expect("calls seed() as it is imported" not in str(error), "it was refused")
        raise


def test_compiled_code_after_a_store_that_is_read_back_sees_no_fence(client, tmp_path):
    def count_hidden(_):
        from pyarrow import fs

        found = fs.LocalFileSystem().get_file_info(fs.FileSelector(str(tmp_path)))
        return sum(".tidegraph-" in entry.path for entry in found)

    array = zarr.create_array(tmp_path, shape=2, chunks=1, dtype=int)
    stored = da.store(da.ones(2, dtype=int, chunks=1), array, compute=False, return_stored=True)
    with contextlib.suppress(*LOUD):
        expect(dask.delayed(count_hidden)(stored).compute() == 0, "it is listed")


@pytest.mark.parametrize(
    ("counts_itself", "make"),
    [
        (False, str),
        (True, str),
        (True, folders.sticky),
        (True, folders.crowded),
    ],
)
def test_a_program_between_two_writes_to_one_folder_sees_no_fence(
    client, tmp_path, counts_itself, make
):
    def count_hidden(_):
        if counts_itself:
            program = "ls -A | grep .tidegraph- | wc -l"
            return np.array([int(subprocess.check_output(program, shell=True, cwd=tmp_path))])
        return np.array([subprocess.check_output(["ls", "-A", tmp_path]).count(b".tidegraph-")])

    make(tmp_path)
    array = zarr.create_array(tmp_path, shape=2, chunks=1, dtype=int)
    first = da.store(da.ones(1, dtype=int), array, regions=(slice(0, 1),), compute=False)
    hidden = da.from_delayed(dask.delayed(count_hidden)(first), (1,), int)
    da.store(hidden, array, regions=(slice(1, 2),))
    expect(array[1] == 0, "it is listed")


def test_partitions_end_where_they_would_serially_after_a_large_exchange(client):
    import dask.dataframe as dd

    def first_length(**how):
        sys.modules["dask.dataframe.dask_expr._shuffle"].divisions_lru.clear()
        frame = dd.from_dask_array(scrambled_widely(), "t").to_frame().set_index("t")
        return frame.map_partitions(len).compute(**how).iloc[0]

    with exchanging(False):
        serial = first_length(scheduler="sync")
    with contextlib.suppress(*LOUD):
        expect(first_length() == serial, "it has other rows")


def test_a_cached_file_has_one_version_across_a_restart(rig, tmp_path):
    def read(where):
        reading = rig.client.submit(lambda own: own.cat(str(path)), cache, resources={where: 1})
        return reading.result(PATIENCE)

    rig.start(0)
    for resource in "xy":
        rig.add_worker(f"--resources={resource}=1")
    cache = fsspec.filesystem("simplecache", target_protocol="file", skip_instance_cache=True)
    (path := tmp_path / "a").write_bytes(b"old")
    assert read("x") == b"old"
    rig.restart()
    path.write_bytes(b"new")
    with contextlib.suppress(*LOUD):
        expect(read("y") == b"old", "two tasks read two versions")


def test_a_cached_file_has_one_version_after_many_others(rig, tmp_path):
    def read(where):
        reading = rig.client.submit(lambda own: own.cat(str(path)), cache, resources={where: 1})
        return reading.result(PATIENCE)

    def fetch_others():
        from tidegraph.integrations.fsspec import cached_copies

        cached_copies._ask({}, dict.fromkeys(range(MOST_WRITES + 1), (0.0, 1)))

    rig.start(0)
    for resource in "xy":
        rig.add_worker(f"--resources={resource}=1")
    cache = fsspec.filesystem("simplecache", target_protocol="file", skip_instance_cache=True)
    (path := tmp_path / "a").write_bytes(b"old")
    assert read("x") == b"old"
    rig.client.submit(fetch_others).result(PATIENCE)
    path.write_bytes(b"new")
    with pytest.raises(TaskError, match="tasks could read both versions"):
        read("y")
