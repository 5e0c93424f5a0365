"""Tasks that are made one must mean what they meant apart, and cost no more."""

import operator
import os
import pickle
import socket
import socketserver
import threading
import time

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr

from tests.bugs.marks import BugShows, open_bug
from tests.fuzz.observing import first_difference, observe
from tests.fuzz.paths import EVERY_CONE
from tests.graph.serial_runner import Run, columns
from tests.graph.test_graph_layers import DATA, PROGRAMS, loaded
from tidegraph import Client, LocalCluster, TaskError, at_most_once, current_task
from tidegraph.client.compile.compiler import Setting, compile_graph
from tidegraph.eventlog.keys import KeyNames
from tidegraph.graph.edges import Edges
from tidegraph.graph.order import cones
from tidegraph.graph.order.cone_checks import Limits, Traits
from tidegraph.integrations.dask.collections import Arguments
from tidegraph.integrations.dask.layers import selection
from tidegraph.protocol.views import Capacity

MB = 1 << 20


@pytest.fixture
def every_cone(monkeypatch):
    for name, value in EVERY_CONE.items():
        monkeypatch.setattr(f"tidegraph.{name}", value)


@pytest.fixture
def any_size(monkeypatch):
    monkeypatch.setattr(selection, "_FEWEST_TASKS", 0)


@pytest.fixture(scope="module")
def client():
    with LocalCluster(2, slots=1) as cluster, Client(cluster, progress=False) as client:
        yield client


def compiled(*collections, slots=16, memory=0, **setting):
    setting = Setting(Capacity(slots, memory), **setting)
    return compile_graph(*Arguments(collections, True).graph(), setting=setting)


def apart(*collections):
    return compile_graph(*Arguments(collections, True).graph())


def made(block_id=None, shape=(4, 6)):
    return np.random.default_rng(block_id).random(shape)


def field(chunks, shape=(4, 6), load=made):
    """Its chunks follow one another along the first axis, and come of the user's own code."""
    sizes = (shape[0],) * chunks, *((length,) for length in shape[1:])
    return da.map_blocks(load, shape=shape, chunks=sizes, meta=np.empty((0,) * len(shape)))


def large(chunks, megabytes):
    """Only to compile."""
    return field(chunks, (16, megabytes * MB // 128))


def series(x):
    days = xr.date_range("2001-01-01", periods=len(x))
    return xr.DataArray(x, {"time": days}, ("time", "x"))


ANALYSES = {
    "gradient": lambda x: np.hypot(x.roll(x=1) - x.roll(x=-1), x.shift(x=1)).mean("time"),
    "two passes": lambda x: abs(x - x.mean("time")).mean("time"),
    "two reductions": lambda x: (x * x.time.dt.day).sum("time", min_count=1),
    "window": lambda x: x.rolling(time=5, center=True).mean().mean("time"),
    "difference": lambda x: abs(x - x.shift(time=1)).max("time"),
    "months": lambda x: x.resample(time="MS").max().mean("time"),
    "anomaly": lambda x: (x.groupby("time.month") - x.groupby("time.month").mean()).std("time"),
    "weighted": lambda x: x.weighted(xr.DataArray(np.arange(6.0), dims="x")).mean("x"),
    "whole field": lambda x: x.where(x > 0.5).fillna(x.shift(x=1)),
}


@pytest.mark.parametrize("slots", [16, 64])
@pytest.mark.parametrize("name", ANALYSES)
def test_analyses_have_fewer_tasks_and_the_serial_bits(any_size, name, slots):
    result = ANALYSES[name](series(field(531))).data
    graph = compiled(result, slots=slots)
    assert graph.tasks < 0.7 * apart(result).tasks
    expected = result.compute(scheduler="sync")
    assert first_difference(observe(expected), observe(Run(graph).answer[0])) is None


@pytest.mark.parametrize("name", PROGRAMS)
def test_answers_and_loads_are_dasks_to_the_bit_in_cones(every_cone, name):
    array = PROGRAMS[name](loaded())
    wanted = array, array.sum(), (array * 2).max()
    expected = dask.compute(*wanted, scheduler="sync")
    assert first_difference(observe(expected), observe(Run(compiled(*wanted)).answer)) is None


def test_the_rules_keep_any_graph_in_order_and_its_outputs_apart(monkeypatch):
    verdicts, is_sound = [], cones._is_sound
    monkeypatch.setattr(cones, "_is_sound", lambda *x: verdicts.append(is_sound(*x)) or True)
    random, count = np.random.default_rng(0), 24
    for _ in range(400):
        reads = [np.unique(random.integers(max(0, n - 4), n, 1 + n % 2)) for n in range(1, count)]
        reads = [[], *(own if random.random() < 0.8 else [] for own in reads)]
        edges = Edges.from_counts(
            np.array(list(map(len, reads))), np.concatenate(reads).astype(int)
        )
        is_load, ones = edges.counts == 0, np.ones(count)
        is_cut, is_bulk, is_end, is_alone = random.random((4, count)) < [[0.7], [0], [0.05], [0.05]]
        flags = is_cut & (edges.counts == 1), is_bulk, is_end | (edges.fan_out() == 0), is_alone
        traits = Traits(np.zeros(count, int), ones, ones * is_load, is_load, *flags)
        cones.find_cones(edges, traits, Limits(0, 0, random.integers(1, 4), 100, 1000))
    assert len(verdicts) > 300
    assert all(verdicts)


def doubled(block):
    block *= 2
    return block


class Doubling:
    __array_ufunc__ = None

    def __radd__(self, block):
        return doubled(block)


CHANGERS = {
    "own function": lambda x: x.map_blocks(doubled, meta=x._meta),
    "operator": lambda x: x.map_blocks(operator.imul, 2, meta=x._meta),
    "ufunc's out": lambda x: da.map_blocks(np.multiply, x, 2, x, meta=x._meta),
    "clip's out": lambda x: da.map_blocks(np.clip, x, 0, 0.5, x, meta=x._meta),
    "keyword": lambda x: x.map_blocks(
        np.median, axis=0, overwrite_input=True, keepdims=True, meta=x._meta
    ),
    "through a view": lambda x: x[:, ::-1].map_blocks(doubled, meta=x._meta),
    "fused": lambda x: x.map_blocks(doubled, meta=x._meta) + 1,
    "an argument": lambda x: x.map_blocks(operator.add, Doubling(), meta=x._meta),
    "a named argument": lambda x: x.map_blocks(
        operator.add, dask.delayed(Doubling()), meta=x._meta
    ),
    "applied": lambda x: xr.apply_ufunc(doubled, series(x), dask="parallelized").data,
}


@pytest.mark.parametrize("name", CHANGERS)
def test_no_member_sees_what_another_does_to_their_input(every_cone, name):
    x = field(16)
    result = CHANGERS[name](x)[:, ::-1] + x[:, None].sum(1) * x
    assert Run(compiled(result)).answer[0].tobytes() == Run(apart(result)).answer[0].tobytes()


def test_one_changer_among_many_tasks_of_a_kind_is_found(every_cone):
    x = field(8)
    calls = {("y", n, 0): (np.add, (x.name, n, 0), 1) for n in range(8)}
    calls["y", 3, 0] += ((x.name, 3, 0),)
    graph = dask.highlevelgraph.HighLevelGraph.from_collections("y", calls, [x])
    result = da.Array(graph, "y", x.chunks, meta=x._meta) * x
    (answer,) = Run(compiled(result)).answer
    assert answer.tobytes() == ((x + 1) * x).compute(scheduler="sync").tobytes()


def test_loads_that_change_a_shared_vector_have_a_copy_each(every_cone):
    def load(days):
        return doubled(days) + np.zeros((1, 6))

    days = da.from_array(np.arange(4.0)[:, None], -1)
    parts = [days[n:].map_blocks(load, chunks=(4 - n, 6), meta=DATA[:0, :0]) for n in range(3)]
    graph = compiled(da.concatenate(parts).sum())
    assert graph.tasks == 1
    assert Run(graph).answer == (6 * 2 * (6 + 6 + 5),)


@pytest.mark.parametrize(("slots", "most_loads"), [(16, 16), (100, 4), (400, 1), (0, 1)])
def test_there_are_tasks_enough_for_every_slot(any_size, slots, most_loads):
    edges, _, _ = columns(compiled(field(1024).sum(0, split_every=4), slots=slots))
    assert edges.count([]) >= 1024 // most_loads > edges.count([]) // 2


def test_a_few_slow_loads_stay_apart_in_a_wide_graph(any_size):
    def slow(block_id=None, shape=None):
        return made(block_id)

    graph = compiled(field(4096).sum(0) + field(16, load=slow).sum(0))
    edges, _, _ = columns(graph)
    assert edges.count([]) == 4096 // 16 + 16


@pytest.mark.parametrize(
    ("megabytes", "memory", "tasks"), [(4, 0, 64), (16, 0, 256), (32, 0, 1024), (4, 600 * MB, 256)]
)
def test_a_cone_works_through_few_bytes(megabytes, memory, tasks):
    edges, _, _ = columns(compiled(large(1024, megabytes).sum(0, split_every=4), memory=memory))
    assert edges.count([]) == tasks


def test_a_cone_that_would_not_fit_a_slot_is_not_made():
    x = large(256, 128)
    east, west = (da.roll(x, shift, 1).rechunk(x.chunks) for shift in (1, -1))
    result = (east - west).sum(0)
    assert compiled(result, memory=8 << 30).tasks < 400
    assert compiled(result, memory=1 << 30).tasks > 1000


def test_no_chunk_is_held_for_a_total_that_comes_later(any_size):
    x = large(512, 32)
    shares = x.sum(1) / x.max()
    assert compiled(shares).submit(1).peak <= apart(shares).submit(1).peak + 2
    graph = compiled(shares)
    edges, groups, _ = columns(graph)
    names = [graph.group_names[group] for group in groups]
    last_reads = {source: task for task, own in enumerate(edges) for source in own}
    assert all(last_reads[task] - task < 32 for task, name in enumerate(names) if name == "made")


def test_chunks_are_not_gathered_for_one_reduction_if_another_groups_them_otherwise(any_size):
    x = da.map_blocks(made, chunks=((512,) * 64, (512,) * 64), meta=np.empty((0, 0)))
    graph = compiled((x - x.mean()).sum(0), x.max(1))
    edges, groups, _ = columns(graph)
    is_chunk = [graph.group_names[group] == "made" for group in groups]
    assert sum(is_chunk) == 4096
    assert max(sum(is_chunk[source] for source in own) for own in edges) == 1


def test_two_reductions_of_one_array_are_made_together_and_store_no_chunk():
    x = large(2048, 1)
    edges, _, _ = columns(compiled(x.sum(0, split_every=4) + x.max(0, split_every=4)))
    assert edges.count([]) == 2048 // 16
    assert max(map(len, edges)) == 4


def test_slivers_stay_tasks_where_their_readers_would_fetch_whole_chunks():
    x = large(256, 32)
    graph = compiled(da.overlap.overlap(x, {0: 1}, "none").sum(1))
    edges, groups, _ = columns(graph)
    is_chunk = [graph.group_names[group] == "made" for group in groups]
    assert sum(is_chunk) == 256
    assert sum(sum(is_chunk[source] for source in own) > 1 for own in edges) < 8


def test_with_retries_each_load_has_its_own_tries(any_size):
    x = field(1024)
    graph = compiled((x * x[:, ::-1]).sum(0), loads_apart=True)
    assert columns(graph)[0].count([]) == 1024
    assert graph.tasks < 1500


@pytest.mark.parametrize("mark", [{"retries": 1}, {"timeout": 5}, None])
def test_a_marked_task_stays_by_itself(every_cone, mark):
    with dask.annotate(**mark or {}):
        x = field(16, load=made if mark else at_most_once(made))
    graph = compiled((x + x[:, ::-1]).sum())
    marked = graph.at_most_once or dict(graph.task_retries + graph.task_timeouts)
    assert len(marked) >= 16
    assert {graph.key(task) for task in marked} >= set(dask.core.flatten(x.__dask_keys__()))


def test_on_a_cluster_a_member_has_its_own_key_and_its_own_error(every_cone, client):
    def load(block_id=None, shape=None, fails=None):
        if block_id[0] == fails:
            raise ValueError("no such file")
        return np.full(shape, current_task().key[1], float)

    def result(**options):
        x = da.map_blocks(
            load, shape=(1, 2), chunks=((1,) * 16, (2,)), meta=DATA[:0, :0], **options
        )
        return x, (x + x[:, ::-1]).sum()

    job = client.submit(result()[1])
    assert job.result() == 4 * sum(range(16))
    assert job.progress().total == 1
    x, total = result(fails=7)
    with pytest.raises(TaskError, match="no such file") as raised:
        total.compute()
    assert raised.value.key == (x.name, 7, 0)


@pytest.mark.parametrize("ending", ["error", "cancel"])
def test_a_cone_starts_no_further_load_once_its_job_is_stopping(client, tmp_path, ending):
    began, mended = tmp_path / "began", tmp_path / "mended"
    began.mkdir()

    def load(block_id=None, shape=None):
        (began / str(block_id[0])).touch()
        if not mended.exists():
            while len(os.listdir(began)) < 2:
                time.sleep(0.01)
            if ending == "error" and block_id[0] == 0:
                raise ValueError("no such day")
            time.sleep(1)
        return made(block_id)

    job = client.submit(field(1024, load=load).sum(0, split_every=4))
    if ending == "cancel":
        while len(os.listdir(began)) < 2:
            time.sleep(0.01)
        job.cancel()
    else:
        with pytest.raises(ValueError, match="no such day"):
            job.result()
    assert len(os.listdir(began)) < 16  # the loads of one cone
    if ending == "error":
        mended.touch()
        expected = field(1024).sum(0, split_every=4).compute(scheduler="sync")
        assert job.retry().result().tobytes() == expected.tobytes()


def retried_after_day_40(client, folder, note):
    """The error of the retry, if it has one. Each load that succeeds calls ``note``."""

    def load(block_id=None, shape=None):
        if block_id[0] == 40 and not (folder / "arrived").exists():
            raise FileNotFoundError("day 40")
        note(f"{block_id[0]}\n")
        return made(block_id)

    job = client.submit(field(600, load=load).sum(0, split_every=4))
    with pytest.raises(FileNotFoundError):
        job.result()
    (folder / "arrived").touch()
    try:
        job.retry().result()
    except TaskError as error:
        return error
    return None


def appending(manifest):
    def note(line):
        with manifest.open("a") as file:
            file.write(line)

    manifest.write_text("day\n")
    return note


def test_a_retry_does_not_silently_repeat_what_a_cones_finished_loads_appended(client, tmp_path):
    error = retried_after_day_40(client, tmp_path, appending(tmp_path / "manifest"))
    assert error is None or "could not be undone" in str(error)
    rows = (tmp_path / "manifest").read_text().split()
    assert len(rows) == len(set(rows))


@open_bug("N640: a retry is refused if a cone's finished loads have added to a file")
def test_a_retry_goes_on_after_loads_that_appended(client, tmp_path):
    if error := retried_after_day_40(client, tmp_path, appending(tmp_path / "manifest")):
        assert "could not be undone" in str(error)
        raise BugShows(error)


@open_bug("V736: a retry sends again what a cone's finished loads had sent to a server")
def test_a_retry_does_not_send_again_what_finished_loads_had_sent(client, tmp_path):
    rows = []

    class Table(socketserver.StreamRequestHandler):
        def handle(self):
            rows.append(self.rfile.readline())

    with socketserver.TCPServer(("127.0.0.1", 0), Table) as server:
        address = server.server_address

        def insert(line):
            with socket.create_connection(address) as connection:
                connection.sendall(line.encode())
                connection.recv(1)  # until it has the row

        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            assert retried_after_day_40(client, tmp_path, insert) is None
        finally:
            server.shutdown()
    assert len(set(rows)) == 600
    if len(rows) > 600:
        raise BugShows(f"{len(rows) - 600} rows were sent twice")


def test_the_larger_piece_of_a_chunk_is_cut_by_the_cone_that_needs_it():
    x = large(256, 32)
    shifted = x.rechunk({0: (12, *[16] * 255, 4)})
    graph = compiled(shifted.sum(1))
    assert dict(zip(graph.group_names, graph.group_sizes(), strict=True))["rechunk-split"] <= 256


def test_why_finds_a_load_by_its_own_key(any_size):
    x = field(1024)
    graph = compiled((x * x[:, ::-1]).sum(0, split_every=4))
    names = KeyNames()
    for blob, data in Run(graph).blobs.items():
        if blob % 2 == 0:
            names.add(blob, data)
    task = names.find(repr((x.name, 37, 0)))
    assert (x.name, 37, 0) in graph.load_keys(task)
    assert names.key(task) == graph.key(task)
    assert names.find(repr((x.name, 1024, 0))) is None


def test_a_crash_names_the_loads_that_may_have_caused_it(every_cone, client):
    def load(block_id=None, shape=None):
        return os._exit(3) if block_id[0] == 2 else made(block_id)

    x = field(4, load=load)
    with pytest.raises(TaskError, match="crashed") as raised:
        (x + x[:, ::-1]).sum().compute()
    assert repr((x.name, 2, 0)) in " ".join(raised.value.__notes__)


def test_persisted_chunks_are_reduced_where_they_lie(every_cone, client):
    x = da.random.default_rng(0).random((16 * 256, 256), chunks=256).persist()
    graph = compiled(x.sum())
    edges, _, _ = columns(graph)
    (imports,) = graph.imports
    assert max(len(set(imports.tasks) & set(own)) for own in edges) == 1
    assert pickle.dumps(x.sum().compute()) == pickle.dumps(x.sum().compute(timeout=100))


def test_the_floors_follow_the_clusters_slots_and_a_timeout_keeps_tasks_apart(client):
    total = field(2048).sum(0, split_every=4)
    jobs = client.submit(total), client.submit(total, timeout=100)
    assert jobs[0].result().tobytes() == jobs[1].result().tobytes()
    assert [job.progress().total for job in jobs] == [128 + 43, 2048 + 683]
