"""A save has one turn for all that it writes, and none of its requests outlasts it."""

import asyncio
import contextlib
import inspect
import os
import pickle
import signal
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import dask
import dask.array as da
import dask.dataframe as dd
import fsspec
import numpy as np
import pandas as pd
import pyarrow.parquet as pq
import pytest
import xarray as xr
import zarr
from xarray.backends import ZarrStore

from tests.support.s3 import Bucket, Front
from tests.support.waiting import eventually
from tidegraph import TaskError
from tidegraph.client.holding import holding
from tidegraph.integrations.writers.remote.conditions import Sender
from tidegraph.integrations.writers.remote.s3_objects import S3Object
from tidegraph.integrations.writers.zarr import append_records, zarr_appends
from tidegraph.protocol.turns import Caution
from tidegraph.writes import addresses, claims

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")

PATIENCE = 60.0
STEPS = 40
ONE_EACH = {"v": {"chunks": 1}, "time": {"chunks": 1000}}


@pytest.fixture(scope="module")
def front():
    pytest.importorskip("moto")
    with contextlib.closing(Front()) as own:
        yield own


@pytest.fixture
def bucket(front):
    front.rule = lambda _: None
    return Bucket(front.options)


def days(first, stop, value):
    values = np.full(stop - first, float(value))
    return xr.Dataset({"v": ("time", values)}, {"time": np.arange(first, stop)})


class Holding:
    """A rule that holds changes of chunks, ends their call in some way, and then lets them go."""

    def __init__(self, front, end, is_meant=None):
        self.end, self.came, self.going = end, [], threading.Event()
        self.is_meant = is_meant or (lambda x: x["REQUEST_METHOD"] == "PUT" and is_chunk(x))
        self.front, front.rule = front, self
        front.answered.clear()

    def __call__(self, request):
        if not self.is_meant(request):
            return None
        self.came.append(own := object())
        if self.came[0] is own:
            refusal = self.end()
            threading.Timer(1, self.going.set).start()
            if refusal:
                self.came[0] = None
                return refusal
        self.going.wait(PATIENCE)
        return None

    def has_all_ended(self):
        """Those that came were answered before now, and no more are to come."""
        counts = len([*filter(None, self.came)]), len([*filter(self.is_meant, self.front.answered)])
        had_gone, came = self.going.is_set(), len(self.came)
        threading.Event().wait(1.5)
        return had_gone and counts[0] == counts[1] and len(self.came) == came


def is_chunk(request):
    return "/v/c/" in request["PATH_INFO"]


def refuse():
    return 400, "IncompleteBody"


_unheard = []


def interrupt():
    """Python acts on a signal that comes just as a wait begins only once that wait has ended."""
    _unheard.append(True)
    while _unheard:
        signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
        threading.Event().wait(0.05)


@pytest.fixture(autouse=True)
def one_error_for_each_interrupt():
    def hear(*_):
        if _unheard and _unheard.pop():
            raise KeyboardInterrupt

    before = signal.signal(signal.SIGINT, hear)
    yield
    _unheard.clear()
    signal.signal(signal.SIGINT, before)


@pytest.mark.parametrize(("end", "error"), [(refuse, OSError), (interrupt, KeyboardInterrupt)])
def test_a_failed_append_from_memory_ends_with_its_requests(front, bucket, client, end, error):
    days(0, 2, 1).to_zarr(url := f"{bucket.url}/z", encoding=ONE_EACH, **bucket.options)
    rule = Holding(front, end)
    with pytest.raises(error):
        days(2, STEPS, 666).to_zarr(url, append_dim="time", **bucket.options)
    assert rule.has_all_ended() and len(rule.came) < STEPS - 2
    assert [x for x in bucket.contents() if "/v/c/" in x] == ["z/v/c/0", "z/v/c/1"]


def test_after_a_second_ctrl_c_its_turn_lasts_until_they_have(front, bucket, client):
    def twice():
        interrupt()
        threading.Event().wait(0.3)
        interrupt()
        has_raised.wait(PATIENCE)

    days(0, STEPS, 1).to_zarr(url := f"{bucket.url}/z", encoding=ONE_EACH, **bucket.options)
    has_raised, rule = threading.Event(), Holding(front, twice)
    with pytest.raises(KeyboardInterrupt):
        days(0, STEPS, 666).to_zarr(url, mode="r+", **bucket.options)
    assert not rule.going.is_set()
    has_raised.set()
    with holding(trees=[addresses.of(url)]):
        assert rule.has_all_ended()


@pytest.mark.parametrize("is_own", [False, True])
def test_so_does_a_failed_task(front, bucket, client, is_own):
    z = zarr.create_array(bucket.url, name="v", shape=STEPS, chunks=1, dtype="f8", **bucket.options)
    rule = Holding(front, refuse)
    with pytest.raises(TaskError):
        if is_own:
            client.submit(z.set_basic_selection, slice(None), 666).result(PATIENCE)
        else:
            da.store(da.full(STEPS, 666.0), z, lock=False)
    assert rule.has_all_ended() and len(rule.came) < STEPS


@pytest.mark.parametrize("kind", ["zarr", "parquet"])
def test_so_does_an_overwrite_that_is_interrupted_as_it_deletes(front, bucket, client, kind):
    def save(value):
        if kind == "zarr":
            days(0, 2, value).to_zarr(f"{bucket.url}/z", mode="w", **bucket.options)
        else:
            frame = dd.from_pandas(pd.DataFrame({"v": [value]}))
            frame.to_parquet(f"{bucket.url}/z", overwrite=True, **bucket.options)

    def lists_all(request):
        return "prefix=z" in (query := request["QUERY_STRING"]) and "delimiter=%2F" not in query

    save(1)
    rule = Holding(front, interrupt, lists_all)
    with pytest.raises(KeyboardInterrupt):
        save(2)
    front.rule = lambda _: None
    save(3)
    saved = bucket.contents()
    rule.going.wait()
    threading.Event().wait(1)
    assert bucket.contents() == saved


def test_a_write_that_is_cancelled_is_waited_for_too(client):
    class Slow(zarr.storage.MemoryStore):
        async def set(self, key, value):
            if key == "c/0":
                await asyncio.to_thread(lambda: threading.Event().wait(0.5) or landed.append(key))
            await super().set(key, value)

    landed, z = [], zarr.create_array(Slow(), shape=1, dtype="f8")
    with zarr.config.set({"async.timeout": 0.1}), pytest.raises(TimeoutError):
        zarr.core.sync.sync(asyncio.wait_for(z._async_array.setitem(0, 1), 0.1))
    assert landed == ["c/0"]


def test_a_completion_whose_answer_was_lost_is_made_again(front, bucket):
    """The library repeats that request, and S3 then knows no such upload."""

    def rule(request):
        if request["changes"] and request["REQUEST_METHOD"] == "POST" and not lost:
            lost.append(request)
            return 404, "NoSuchUpload"
        return None

    lost, front.rule, files = [], rule, bucket.files()
    sender = Sender(Caution(is_wary=True), lambda _: None)
    fsspec.asyn.sync(files.loop, S3Object(files, f"{bucket.name}/a").change, b"new", sender)
    assert lost and bucket.contents() == {"a": b"new"}


def test_an_append_whose_undoing_was_cut_short_can_be_made_again(client, tmp_path, monkeypatch):
    def die(*_):
        raise OSError("it dies")

    days(0, 3, 1).to_zarr(tmp_path, encoding={"v": {"chunks": 2}, "time": {"chunks": 2}})
    with monkeypatch.context() as patch, pytest.raises(OSError, match="it dies"):
        patch.setattr(zarr_appends, "_shorten", die)
        patch.setattr("xarray.backends.common.ArrayWriter.sync", lambda *_, **__: die())
        days(3, 9, 666).to_zarr(tmp_path, append_dim="time")
    days(3, 9, 2).to_zarr(tmp_path, append_dim="time")
    assert xr.open_zarr(tmp_path).equals(xr.concat([days(0, 3, 1), days(3, 9, 2)], "time"))


# A function that reads its graph's target.


def added_to(place, options, dies):
    """One chunk, whose first run dies just after it is stored."""

    def add():
        values = zarr.open_array(place, mode="r", **options)[0:2]
        if dies and not values.any():
            original = zarr.Array.__setitem__
            zarr.Array.__setitem__ = lambda *args: (original(*args), os._exit(1))
        return values + 1

    z = zarr.create_array(
        place, shape=2, dtype="f8", config={"write_empty_chunks": True}, **options
    )
    z[:] = 0
    return da.store(
        da.from_delayed(dask.delayed(add)(), (2,), float), z, lock=False, compute=False
    ), z


@pytest.mark.parametrize("where", ["disk", "s3"])
def test_a_store_is_not_repeated_from_its_own_output(bucket, client, tmp_path, where):
    place, options = (str(tmp_path), {}) if where == "disk" else (bucket.url, bucket.options)
    write, z = added_to(f"{place}/calm", options, dies=False)
    write.compute()
    assert z[:].tolist() == [1, 1]
    write, z = added_to(f"{place}/lost", options, dies=True)
    try:
        write.compute(**{"side_effects": False} if where == "s3" else {})
    except TaskError as error:
        assert "would apply it twice" in str(error)
    assert z[:].tolist() == [1, 1]


def test_nor_by_a_retry_of_its_job(client, tmp_path):
    write, z = added_to(str(tmp_path / "a"), {}, dies=True)
    job = client.submit(write)
    for _ in range(2):
        with pytest.raises(TaskError, match="would apply it twice"):
            job.retry().result(PATIENCE)
    assert z[:].tolist() == [1, 1]


# Turns.


def meanwhile(monkeypatch, threads, other):
    """Begin another call once xarray has opened its arrays. Gives that, and whether it waited."""
    original, found = ZarrStore.set_variables, []

    def set_variables(*args, **named):
        if not found:
            found.append(None)
            found[:] = (call := threads.submit(other)), not wait([call], timeout=1).done
        return original(*args, **named)

    monkeypatch.setattr(ZarrStore, "set_variables", set_variables)
    return found


@pytest.mark.parametrize("is_lazy", [False, True])
@pytest.mark.parametrize("region", [{"time": slice(8, 10)}, "auto"])
def test_nobody_comes_between_a_regions_look_and_its_write(
    client, tmp_path, monkeypatch, region, is_lazy
):
    days(0, 10, 1).to_zarr(store := tmp_path / "a", encoding={"v": {"chunks": 8}})
    mended = days(8, 10, 2).chunk() if is_lazy else days(8, 10, 2)
    with ThreadPoolExecutor() as threads:
        found = meanwhile(
            monkeypatch, threads, lambda: days(10, 12, 3).to_zarr(store, append_dim="time")
        )
        mended.to_zarr(store, region=region)
        found[0].result(PATIENCE)
    assert found[1] and xr.open_zarr(store).v.values.tolist() == [1] * 8 + [2, 2, 3, 3]


@pytest.mark.parametrize("how", [{"mode": "a"}, {"region": {"time": slice(0, 4)}}])
def test_a_variable_in_memory_beside_a_lazy_one_is_written_in_the_same_turn(
    client, tmp_path, monkeypatch, how
):
    def both(value, lazy):
        data = days(0, 4, value).assign(w=lambda x: x.v).drop_vars("time")
        return data.assign({lazy: data[lazy].chunk()})

    both(0, "v").to_zarr(store := tmp_path / "a")
    with ThreadPoolExecutor() as threads:
        found = meanwhile(monkeypatch, threads, lambda: both(2, "w").to_zarr(store, **how))
        both(1, "v").to_zarr(store, **how)
        found[0].result(PATIENCE)
    assert found[1] and (xr.open_zarr(store).to_dataarray() == 2).all()


@pytest.mark.parametrize("has_region", [False, True])
def test_but_their_graphs_still_run_together(client, tmp_path, has_region):
    def gated(block):
        eventually((tmp_path / "go").exists, PATIENCE)
        return block

    def save(number):
        data = days(2 * number, 2 * number + 2, 1) if has_region else days(0, 4, 1)
        data["n"] = data.v.copy()
        data["v"] = data.v.copy(
            data=da.from_array(data.v.data, 2).map_blocks(gated, meta=data.v.data)
        )
        if has_region:
            return data.to_zarr(store, region="auto")
        return data.rename(v=f"v{number}").to_zarr(store, mode="a")

    days(0, 4, 0).assign(n=lambda x: x.v).chunk(2).to_zarr(store := tmp_path / "a")
    with ThreadPoolExecutor() as threads:
        calls = [threads.submit(save, number) for number in range(2)]
        try:
            eventually(lambda: len(claims.under_way()) == 2, PATIENCE)
        finally:
            (tmp_path / "go").touch()
        for call in calls:
            call.result(PATIENCE)


def test_an_array_that_is_saved_to_a_store_object_waits_for_its_turn(client, tmp_path):
    da.ones(2).to_zarr(path := str(tmp_path / "a"))
    with ThreadPoolExecutor() as threads:
        with holding(trees=[path]):
            saving = threads.submit(da.zeros(3).to_zarr, zarr.storage.LocalStore(path), mode="w")
            assert not wait([saving], timeout=1).done and zarr.open_array(path).shape == (2,)
        saving.result(PATIENCE)


# Looks.


def test_a_read_leaves_no_listing_that_hides_later_chunks(front, bucket, client):
    def read():
        return zarr.open_array(bucket.url, path="v", mode="r", **bucket.options)[:].tolist()

    def read_past_a_listing():
        (z := zarr.open_array(bucket.url, path="v", mode="r", **bucket.options)).nchunks_initialized  # noqa: B018
        zarr.core.sync.sync(z.store.fs._ls(f"{bucket.name}/v"))
        bucket.files().pipe_file(f"{bucket.name}/v/2", b"\3")
        return z[:].tolist()

    layout = {"shape": 3, "chunks": 1, "dtype": "u1", "compressors": None, "zarr_format": 2}
    zarr.create_array(bucket.url, name="v", **layout, **bucket.options)[0] = 1
    front.answered.clear()
    assert read() == [1, 0, 0]
    assert sum("prefix=v%2F&" in f"{x['QUERY_STRING']}&" for x in front.answered) == 0
    bucket.files().pipe_file(f"{bucket.name}/v/1", b"\2")
    assert read() == [1, 2, 0]
    assert client.submit(read_past_a_listing).result(PATIENCE) == [1, 2, 3]


@pytest.mark.parametrize("answer", [(403, "AccessDenied"), (400, "IncompleteBody")])
def test_only_a_refusal_excuses_the_look_for_an_unfinished_append(front, bucket, client, answer):
    days(0, 2, 1).to_zarr(bucket.url, **bucket.options)
    days(2, 4, 2).chunk().to_zarr(bucket.url, append_dim="time", compute=False, **bucket.options)
    z = zarr.open_array(bucket.url, path="v", mode="r", **bucket.options)
    append_records.whole_until.clear()
    front.rule = lambda request: "unfinished" in request["QUERY_STRING"] and answer
    with contextlib.nullcontext() if answer[0] == 403 else pytest.raises(OSError):
        assert z[:2].tolist() == [1, 1]


READERS = {
    "read_metadata": lambda path, _: pq.read_metadata(path).num_rows == 3,
    "read_schema": lambda path, _: "w" in pq.read_schema(path).names,
    "ParquetDataset": lambda path, _: "w" in pq.ParquetDataset(path).schema.names,
    "memmap": lambda path, _: b"new_column" in np.memmap(path, mode="r").tobytes(),
    "fromfile": lambda path, _: b"new_column" in np.fromfile(path, "u1").tobytes(),
    "threads": lambda _, frame: frame.v.sum().compute(scheduler="threads") == 15,
}


@pytest.mark.parametrize("reader", READERS)
def test_these_readers_wait_for_the_scripts_write(client, tmp_path, reader):
    def gated(part):
        eventually((tmp_path / "go").exists, PATIENCE)
        return part

    dd.from_pandas(pd.DataFrame({"v": [1]})).to_parquet(folder := tmp_path / "table")
    earlier = dd.read_parquet(folder)
    new = dd.from_pandas(pd.DataFrame({"v": [5, 5, 5], "w": 0, "new_column": 0}))
    job = client.submit(new.map_partitions(gated, meta=new).to_parquet(folder, compute=False))
    threading.Timer(0.5, (tmp_path / "go").touch).start()
    assert READERS[reader](folder / "part.0.parquet", earlier)
    job.result(PATIENCE)


def test_a_compiled_reader_that_was_held_before_can_still_be_sent(client):
    held = inspect.unwrap(np.fromfile)
    assert held is not np.fromfile and pickle.loads(pickle.dumps(held)) is held
    for reader in (held, np.fromfile):
        assert client.submit(reader, __file__, "u1", 3).result(PATIENCE).tobytes() == b'"""'
