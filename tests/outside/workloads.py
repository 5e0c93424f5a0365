"""What analysts do. Each works out the answer that it wants without the cluster."""

import contextlib
import glob
import hashlib
import io
import operator
import os
from collections.abc import Callable
from pathlib import Path

import dask
import dask.array as da
import dask.dataframe as dd
import h5py
import numpy as np
import pandas as pd
import xarray as xr
import zarr

import tidegraph
from tests.outside import tasks
from tests.outside.cluster import USERS
from tests.outside.tasks import Step

WEIGHTS: dict[str, float] = {}
FUNCTIONS: dict[str, Callable] = {}
REGISTERS = 6  # arrays that all overwrite, and names that each user publishes over
_SIZES = 0, 0, 320, 6400, 64_000, 640_000, 1_920_000
_LARGE = 3_200_000, 9_600_000, 24_000_000


def workload(weight: float):
    def register(function):
        WEIGHTS[function.__name__], FUNCTIONS[function.__name__] = weight, function
        return function

    return register


def usual() -> list[str]:
    """All but those that are there to fill the cluster."""
    return [kind for kind in WEIGHTS if not kind.endswith(("_large", "night"))]


class Graph:
    """A random one, in which a few tasks have most of the readers."""

    def __init__(self, op, counts, sizes=_SIZES, **shares: float):
        chance, self.steps, self.inputs, self.digests = op.random, {}, {}, {}
        sizes, seconds = chance.choices(sizes, k=3), chance.choice([0, 0.002, 0.02, 0.06])
        kinds, weights = ["plain", *shares], [1 - sum(shares.values()), *shares.values()]
        for number in range(chance.choice(counts)):
            (kind,), earlier = chance.choices(kinds, weights), list(self.steps)
            key = f"{kind}{number}-{op.name}"
            ends = chance.choices([1, -1, -1], k=chance.choice([0, 1, 1, 2, 3]) if earlier else 0)
            self.inputs[key] = sorted({earlier[::end][op.hot(number)] for end in ends})
            lasts = seconds * chance.choice([0, 1, 1, 3])
            self.steps[key] = Step(op.name, key, kind, lasts, chance.choice(sizes))
            text = tasks.digest(key, *[self.digests[x] for x in self.inputs[key]])
            self.digests[key] = None if kind == "write" else text
        read = {key for keys in self.inputs.values() for key in keys}
        self.outputs = [key for key in self.steps if key not in read or chance.random() < 0.1]
        self.wanted = [self.digests[key] for key in self.outputs]
        op.costs(sum(step.seconds for step in self.steps.values()))
        op.note("graph", kinds=sorted({step.kind for step in self.steps.values()}))

    def _function(self, key: str):
        return tasks.once if self.steps[key].kind == "once" else tasks.node

    def plain(self) -> dict:
        return {x: (self._function(x), self.steps[x], *self.inputs[x]) for x in self.steps}

    def _build(self, call) -> list:
        made = {}
        for key, step in self.steps.items():
            made[key] = call(key, self._function(key), step, *[made[x] for x in self.inputs[key]])
        return [made[key] for key in self.outputs]

    def lazy(self) -> list:
        return self._build(lambda key, f, *args: dask.delayed(f)(*args, dask_key_name=key))

    def futures(self, client) -> list:
        return self._build(lambda key, f, *args: client.submit(f, *args, key=key))


def _hash(array) -> str:
    array = np.ascontiguousarray(array)
    return f"{array.dtype}{array.shape}{hashlib.sha256(array.tobytes()).hexdigest()[:16]}"


def _cube(op, rows: int, columns: int, height: int, first: int = 1):
    """A slow lazy array, and its value."""
    seconds = op.random.choice([0, 0.03, 0.15])
    op.costs(seconds * rows / height)
    lazy = da.arange(rows * columns, chunks=height * columns, dtype="i8") + first
    lazy = lazy.reshape(rows, columns).map_blocks(tasks.slowly, seconds, meta=np.empty((0, 0), int))
    return lazy, np.arange(rows * columns).reshape(rows, columns) + first


def _turn(op, x):
    """Through an exchange."""
    op.costs(1)
    x = x.rechunk((-1, x.shape[1] // 10))
    return x.map_blocks(tasks.slowly, 0.1, meta=x._meta)


def _tagged(op, got, wanted, height: int) -> None:
    op.answer("the serial answer", _hash(got & 0xFFFFFFFF), _hash(wanted))
    tags = (got >> 32).reshape(len(got) // height, -1)
    op.answer("draws are not mixed", bool((tags == tags[:, :1]).all()), True)


def _frame(op, part: int = 0):
    """A lazy frame with an unseeded draw in each of 8 groups, and its seeded rows."""
    rows = pd.DataFrame({"i": np.arange(800) + 800 * part})
    rows = rows.assign(k=rows.i % 3, group=rows.i // 100)
    meta = rows.head(0).assign(tag=0)
    lazy = dd.from_pandas(rows, npartitions=8).map_partitions(tasks.tag_frame, meta=meta)
    lazy = lazy.shuffle("i") if op.random.random() < 0.6 else lazy
    op.costs(8 * (seconds := op.random.choice([0.02, 0.2])))
    return lazy.map_partitions(tasks.slowly, seconds, meta=meta), rows


def _rows(op, got, wanted) -> None:
    columns = got.sort_values("i")[["i", "k", "group"]].astype("i8")
    op.answer("the serial answer", _hash(columns), _hash(wanted))
    op.answer("draws are not mixed", int(got.groupby("group").tag.nunique().max()), 1)


def _fails(op, call, words: str, key=None) -> tidegraph.TaskError:
    """The error that a task was made to have. Any other is raised."""
    try:
        call()
    except tidegraph.TaskError as error:
        if words not in str(error):
            raise
        op.answer("an error names its task", error.key, key or error.key)
        if "gate" in words:
            op.answer("an error keeps its type", isinstance(error, KeyError), True)
        return error
    raise AssertionError(f"it returned, though its task must fail with {words!r}")


# Computes


@workload(4)
def compute(op):
    graph = Graph(op, [8, 30, 80, 200], random=op.random.choice([0, 0.05, 0.3]), write=0.05)
    options = {"retries": op.random.randrange(2), "speculate": op.random.random() < 0.8}
    op.note("options", **options)
    with op.submitting():
        values = op.client.get(graph.plain(), graph.outputs, **options)
    op.values(values, graph.wanted)


@workload(2)
def at_most_once(op):
    graph = Graph(op, [8, 30, 60], once=0.15, write=0.05)
    with op.submitting():
        job = op.client.submit(graph.plain(), graph.outputs, retries=2, name=op.name)
    op.values(job.result(), graph.wanted)


@workload(0.4)
def many_tasks(op):
    count = op.random.choice([5000, 20_000])
    graph = {("a", i): (operator.mul, i, i) for i in range(count)}
    graph |= {("b", i): (operator.xor, ("a", i), ("a", i * i % count)) for i in range(count)}
    graph |= {("c", j): (sum, [("b", i) for i in range(j, count, 50)]) for j in range(50)}
    wanted = [sum(i * i ^ (i * i % count) ** 2 for i in range(j, count, 50)) for j in range(50)]
    op.answer("the serial answer", op.client.get(graph, [("c", j) for j in range(50)]), wanted)


@workload(1)
def rechunk(op):
    x, wanted = _cube(op, 120, op.random.choice([300, 3000]), 10)
    x = x.map_blocks(tasks.tag_block, meta=x._meta)
    got, edge = op.client.compute(_turn(op, x), x[:, :1])
    _tagged(op, got, wanted, 10)
    op.answer("draws are not mixed", _hash(got[:, :1]), _hash(edge))


@workload(1)
def anomaly(op):
    def of(data):
        x = xr.DataArray(data, {"time": pd.date_range("2001", periods=360)}, ("time", "place"))
        return (x.groupby("time.month") - x.groupby("time.month").max()).cumsum("time").values

    x, wanted = _cube(op, 360, 400, 30)
    op.answer("the serial answer", _hash(of(x)), _hash(of(wanted)))


@workload(1)
def shuffle(op):
    lazy, rows = _frame(op)
    _rows(op, lazy.shuffle("k").compute(), rows)


# Data that is kept


def _persist(op, may_go_on: bool = False, sizes=_SIZES):
    share = op.random.choice([0, 0.4])
    graph = Graph(op, [4, 10], sizes, random=share)
    op.note("keeps", keys=graph.outputs)
    wait = bool(share) or not may_go_on or op.random.random() < 0.5
    with op.submitting():
        kept = op.client.persist(graph.lazy(), name=op.name, wait=wait, optimize_graph=False)
    if wait:
        op.note("done")
    return list(kept), graph.wanted


@workload(2)
def persist(op, sizes=_SIZES):
    kept, wanted = _persist(op, may_go_on=True, sizes=sizes)
    for _ in range(op.random.randint(2, 5)):
        some = sorted({op.hot(len(kept)) for _ in kept})
        values = op.insist(lambda some=some: op.client.compute(*[kept[i] for i in some]))
        op.values(values, [wanted[i] for i in some])
        op.rest(1.5)


@workload(1)
def persist_in_a_loop(op):
    wanted = np.arange(160 * 160).reshape(160, 160)
    x = op.client.persist(da.from_array(wanted, chunks=(20, -1)))
    for number in range(op.random.choice([5, 20])):
        if op.random.random() < 0.4:
            x, wanted = x.T.rechunk((20, -1)) + number, wanted.T + number
        else:
            x, wanted = (3 * x + x[::-1]) % 1009, (3 * wanted + wanted[::-1]) % 1009
        x = op.client.persist(x, wait=op.random.random() < 0.7)
    op.rest(3)
    op.answer("the serial answer", _hash(op.insist(x.compute)), _hash(wanted))


@workload(3)
def futures(op):
    graph = Graph(op, [4, 12], random=op.random.choice([0, 0.3]), once=op.random.choice([0, 0.1]))
    op.note("keeps", keys=list(graph.steps))
    kept = graph.futures(op.client)
    op.values(op.client.gather(kept), graph.wanted)
    op.note("done")
    op.rest(3)
    op.values(op.client.gather(op.client.map(tasks.slowly, kept, seconds=0)), graph.wanted)


@workload(2)
def one_call(op):
    graph = Graph(op, [1], once=0.5)
    op.note("keeps", keys=graph.outputs)
    with op.submitting():
        values = op.client.gather(graph.futures(op.client))
    op.values(values, graph.wanted)


@workload(0.5)
def scatter(op):
    data = np.random.default_rng(op.random.getrandbits(32)).random(op.random.choice([9, 99_999]))
    future = op.client.scatter(data)
    op.rest(4)
    got = op.client.submit(np.negative, future).result()
    op.answer("the serial answer", _hash(got), _hash(-data))


@workload(1.5)
def publish(op, sizes=_SIZES):
    kept, wanted = _persist(op, sizes=sizes)
    readers = [x for x in USERS if x != op.user and op.random.random() < 0.7]
    op.client.publish_dataset(kept, name=op.name, readers=readers)
    op.post("dataset", owner=op.user, readers=readers, wanted=wanted)


@workload(3)
def publish_large(op):
    publish(op, _LARGE)


@workload(2)
def persist_large(op):
    persist(op, _LARGE)


@workload(1)
def compute_large(op):
    graph = Graph(op, [30], _LARGE, random=0.1)
    op.values(op.client.get(graph.plain(), graph.outputs), graph.wanted)


@workload(4)
def read_dataset(op, post=None):
    if post := post or op.pick("dataset"):
        op.note("reads", of=post["op"])
        if post["wanted"] and op.user in (post["owner"], *post["readers"]):
            kept = op.client.get_dataset(post["op"], owner=post["owner"])
            op.values(op.client.compute(*kept), post["wanted"], post["op"])
        else:
            found = op.client.get_dataset(post["op"], None, owner=post["owner"])
            op.answer("no private or unpublished dataset is found", found, None)


@workload(1)
def override_name(op):
    name, value = f"name-{op.hot(REGISTERS)}", op.random.getrandbits(40) + 1
    kept = op.client.persist(da.full(4000, value, chunks=1000))
    op.note("write", register=f"{op.user}'s {name}", value=value)
    op.client.publish_dataset(kept, name=name, override=True)
    op.note("written")


@workload(0.5)
def unpublish(op):
    op.client.publish_dataset(op.client.persist(da.ones(9)), name=op.name)
    op.rest(2)
    op.client.unpublish_dataset(op.name)
    op.post("dataset", owner=op.user, readers=[], wanted=None)


@workload(1)
def read_name(op, number=None):
    name = f"name-{op.hot(REGISTERS) if number is None else number}"
    op.note("opens", register=(register := f"{op.user}'s {name}"))
    kept = op.client.get_dataset(name, None)
    values = [0] if kept is None else np.unique(kept.compute()).tolist()
    op.note("read", register=register, values=values)


@workload(2)
def detach(op):
    op.note("detaches")
    if op.random.random() < 0.3:
        kept, wanted = _persist(op, may_go_on=True)
        copies = [dask.delayed(tasks.slowly)(x, 0.02) for x in kept]
        job = op.client.submit(copies, detach=True)
    else:
        graph = Graph(op, [8, 40], **op.random.choice([{}, {"random": 0.2}, {"once": 0.1}]))
        wanted = graph.wanted
        with op.submitting():
            job = op.client.submit(graph.plain(), graph.outputs, detach=True, name=op.name)
    op.post(f"job-{op.user}", owner=op.user, job=job.id, wanted=wanted)
    if op.random.random() < 0.6:
        op.values(job.result(), wanted)
        op.note("collected", of=op.name)


@workload(2)
def collect(op, post=None):
    if post := post or op.pick(f"job-{op.user}"):
        op.note("reads", of=post["op"])
        job = op.client.job(post["job"])
        with contextlib.suppress(TimeoutError):
            job.wait(5)
        if not job.done():
            op.note("pending", of=post["op"])
        op.values(job.result(), post["wanted"], post["op"])
        op.note("collected", of=post["op"])


# Cancels, errors and retries


def _cancel(op, job):
    op.note("cancels")
    try:
        return job.cancel()
    except tidegraph.StillRunning as error:
        op.raised(error)
        op.answer("a job whose run cannot be heard is cancelled", job.cancelled(), True)
        return True


@workload(1)
def cancel(op):
    step, how = Step(op.name, f"beat-{op.name}", "beat", 8), op.random.randrange(3)
    op.costs(step.seconds)
    if how:
        with op.submitting():
            job = op.client.submit(
                {step.name: (tasks.beat, step)}, step.name, detach=op.detaches(how == 2)
            )
    else:
        job = op.client.submit(tasks.beat, step)
    op.rest(1.5)
    if op.insist(lambda: _cancel(op, job)):
        op.note("cancelled", is_detached=how == 2)
        try:
            got = job.result()
        except tidegraph.JobCancelled:
            got = "JobCancelled"
        op.answer("what is cancelled gives no answer", got, "JobCancelled")


@workload(1)
def fail(op):
    graph, key = Graph(op, [8]), f"last-{op.name}"
    how = op.random.choice([tasks.flaky, tasks.flaky, tasks.crash, tasks.beat])
    step = Step(op.name, key, "limited", 8) if how is tasks.beat else Step(op.name, key)
    plain = graph.plain() | {key: (how, step, *graph.outputs)}
    if how is tasks.flaky:  # it needs both retries, so a fault must use none
        op.path("")
        op.values(op.client.get(plain, [key], retries=2), [tasks.digest(key, *graph.wanted)])
    elif how is tasks.crash:
        _fails(op, lambda: op.client.get(plain, key), "crashed its process", key)
    else:
        op.costs(2)
        _fails(op, lambda: op.client.get({key: (how, step)}, key, timeout=2), "timed out", key)


@workload(3)
def retry(op):
    how = op.random.choice(["job", "detached", "futures", "call"])
    shares = op.random.choice([{}, {"once": 0.2}, {"random": 0.2}])
    graph, client, gate = Graph(op, [6, 12], **shares), op.client, op.path("gate")
    graph.steps[key := op.random.choice(list(graph.steps))].gate = gate
    options = {"keep_going": op.random.random() < 0.5, "name": op.name}
    if how == "futures":
        op.note("keeps", keys=list(graph.steps))
        tidegraph.wait(failed := graph.futures(client))
        _fails(op, lambda: client.gather(failed), "gate", key)
    elif how == "call":
        failed = _fails(op, lambda: client.get(graph.plain(), graph.outputs, **options), "gate")
    else:
        failed = client.submit(
            graph.plain(), graph.outputs, detach=op.detaches(how == "detached"), **options
        )
        _fails(op, failed.result, "gate", key)
    op.rest(3)
    Path(gate).touch()
    values = op.insist(lambda: client.retry(failed))
    if how != "call":
        values = client.gather(failed) if how == "futures" else failed.result()
    op.values(values, graph.wanted)


# Writes


def _read(path: str):
    if path.endswith(".csv"):
        return pd.concat(map(pd.read_csv, glob.glob(path))).sort_values("i")
    if path.endswith(".parquet"):
        return pd.read_parquet(path).astype("i8").sort_values("i")
    return zarr.open_array(path, mode="r")[:]


def _saved(op, path: str):
    op.post("file", owner=op.user, path=path, wanted=_hash(found := _read(path)))
    return found


@workload(1)
def read_file(op, post=None):
    if post := post or op.pick("file"):
        op.answer("a finished write stays", _hash(_read(post["path"])), post["wanted"])


@workload(2)
def write_zarr(op):
    (x, wanted), path = _cube(op, 120, 200, 10), op.path("out.zarr")
    x = x.map_blocks(tasks.tag_block, meta=x._meta)
    chunks = op.random.choice([(14, 100), (120, 20), (30, 200)])
    target = zarr.create_array(path, shape=x.shape, chunks=chunks, dtype="i8")
    source = _turn(op, x) if op.random.random() < 0.6 else x
    store = da.store(source, target, lock=False, compute=False)
    _, edge = op.client.submit(
        store, x[:, :1], detach=op.detaches(op.random.random() < 0.3)
    ).result()
    _tagged(op, got := _saved(op, path), wanted, 10)
    op.answer("draws are not mixed", _hash(got[:, :1]), _hash(edge))


@workload(1)
def append_zarr(op):
    path, parts = op.path("out.zarr"), []
    for number in range(op.random.randint(2, 4)):
        x, part = _cube(op, 9, 50, 3, first=1000 * number + 1)
        data = xr.Dataset({"a": (("t", "y"), x)}, {"t": np.arange(9) + 9 * number})
        how = {"append_dim": "t"} if number else {"mode": "w"}
        op.insist(lambda data=data, how=how: data.to_zarr(path, **how))
        parts.append(part)
    op.answer("the serial answer", _hash(_saved(op, f"{path}/a")), _hash(np.concatenate(parts)))
    op.answer("the serial answer", _read(f"{path}/t").tolist(), list(range(9 * len(parts))))


@workload(1)
def retry_zarr(op):
    (x, wanted), path, gate = _cube(op, 80, 50, 10), op.path("out.zarr"), f"gate-{op.name}"
    target = zarr.create_array(path, shape=x.shape, chunks=(10, 50), dtype="i8")
    x = x.map_blocks(tasks.gate_block, gate, 1 + 500 * op.random.randrange(8), meta=x._meta)
    store = da.store(x, target, lock=False, compute=False)
    job = op.client.submit(store, keep_going=op.random.random() < 0.5)
    _fails(op, job.result, "gate")
    op.rest(3)
    Path(gate).touch()
    if op.random.random() < 0.25:  # then the retry must be refused, and undo nothing
        da.store(da.from_array(wanted := -wanted, chunks=(10, 50)), target, lock=False)
        op.note("overwritten")
    try:
        op.insist(job.retry).result()
    except tidegraph.CannotRetry as error:
        op.raised(error)
        if wanted[0, 0] > 0:
            return
    op.answer("the serial answer", _hash(_saved(op, path)), _hash(wanted))


@workload(2.5)
def write_frames(op):
    how = op.random.choice(["csv", "csv again", "one csv", "parquet", "append", "partitioned"])
    name = "all.csv" if how == "one csv" else "out/*.csv" if "csv" in how else "out.parquet"
    path, wanted = op.path(name), []
    for part in range(1 + (how in ("csv again", "append"))):
        lazy, rows = _frame(op, part)
        wanted = [*wanted, rows] if how == "append" else [rows]
        if part or how in ("one csv", "partitioned"):
            op.note("commits")  # at most once
        if "csv" in how:
            lazy.to_csv(path, index=False, single_file=how == "one csv")
        else:
            by = ["k"] if how == "partitioned" else None
            lazy.to_parquet(path, write_index=False, append=bool(part), partition_on=by)
    _rows(op, _saved(op, path), pd.concat(wanted))


@workload(2.5)
def skip_existing(op):
    endings = op.random.choices(["txt", "zarr", "parquet"], k=op.random.choice([2, 5]))
    paths = [op.path(f"{number}.{ending}") for number, ending in enumerate(endings)]
    seconds, how = op.random.choice([0.2, 1]), op.random.choice(["job", "futures", "cancelled"])
    steps = [Step(op.name, os.path.basename(path), "file", seconds) for path in paths]
    op.costs(seconds * len(paths))

    def submit():
        written = map(dask.delayed(tasks.write_unless_there), steps, paths)
        return op.client.submit(list(map(dask.delayed(tasks.read_numbers), written)))

    if how == "cancelled":
        job = submit()
        op.rest(1)
        _cancel(op, job)
    if how == "futures":
        written = op.client.map(tasks.write_unless_there, steps, paths)
        got = op.client.gather(op.client.map(tasks.read_numbers, written))
    else:
        got = op.insist(submit).result()
    for found in got, map(tasks.read_numbers, paths):
        op.answer("a task's file ends complete", list(found), [[1, 2, 3, 4]] * len(paths))


def make_arrays(folder: Path) -> None:
    for number in range(REGISTERS):
        zarr.create_array(folder / f"array-{number}.zarr", shape=(60,), chunks=(10,), dtype="i8")


@workload(1.5)
def overwrite_array(op):
    name, value = f"array-{op.hot(REGISTERS)}.zarr", op.random.getrandbits(40) + 1
    x = da.full(60, value, chunks=10)
    op.costs(6 * (seconds := op.random.choice([0, 0.2])))
    x = x.map_blocks(tasks.slowly, seconds, meta=x._meta)
    op.note("write", register=name, value=value)
    da.store(x, zarr.open_array(os.path.abspath(name), mode="r+"), lock=False)
    op.note("written")


@workload(2)
def read_array(op, number=None):
    name = f"array-{op.hot(REGISTERS) if number is None else number}.zarr"
    op.note("read", register=name, values=np.unique(_read(os.path.abspath(name))).tolist())


@workload(1.5)
def overwrite_netcdf(op):
    name, value = f"file-{op.hot(REGISTERS)}.nc", op.random.getrandbits(40) + 1
    x = da.full(60, value, chunks=10)
    op.costs(6 * (seconds := op.random.choice([0, 0.2])))
    x = x.map_blocks(tasks.slowly, seconds, meta=x._meta)
    op.note("write", register=name, value=value)
    op.note("commits")
    xr.Dataset({"a": ("t", x)}).to_netcdf(os.path.abspath(name), engine="h5netcdf")
    op.note("written")


@workload(1.5)
def read_netcdf(op, number=None):
    path, values = Path(f"file-{op.hot(REGISTERS) if number is None else number}.nc"), [0]
    with contextlib.suppress(FileNotFoundError), h5py.File(io.BytesIO(path.read_bytes())) as file:
        values = np.unique(file["a"]).tolist()
    op.answer("a file is the old one or the new", len(values), 1)
    op.note("read", register=path.name, values=values)


@workload(1.5)
def append_to_ledger(op):
    """All clients add to one Parquet data set."""
    lazy, _ = _frame(op, part := op.random.getrandbits(40))
    op.note("commits")
    lazy.to_parquet(os.path.abspath("ledger"), write_index=False, append=True)
    op.note("appended", part=part)


@workload(0.5)
def read_ledger(op):
    if paths := glob.glob("ledger/*.parquet"):
        rows = pd.concat([pd.read_parquet(io.BytesIO(Path(x).read_bytes())) for x in paths])
        op.answer("no row is appended twice", rows.i.is_unique, True)
        counts = (rows.i // 800).value_counts()
    op.note("ledger", parts=counts.index[counts == 800].tolist() if paths else [])


def close(op):
    op.client.close()


FUNCTIONS["close"] = close
