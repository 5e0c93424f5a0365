"""An append to Zarr that does not finish is undone, or written over, or stops the next."""

import errno
import os
import re
import signal
import subprocess
import sys

import cloudpickle
import dask
import dask.array as da
import fsspec
import numpy as np
import pytest
import xarray as xr
import zarr

from tests.bugs.marks import expect, open_bug
from tests.support.s3 import Bucket, s3_server
from tests.support.waiting import eventually
from tidegraph import CannotRetry, Client, GraphError, LocalCluster
from tidegraph.client.turns import SessionTurns
from tidegraph.integrations.writers.zarr import unfilled

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated")
cloudpickle.register_pickle_by_value(sys.modules[__name__])


def days(start, stop, at_last=int, chunks=2):
    def load(block):
        if block[-1] == stop - 1:
            at_last()
        return block

    values = da.arange(start, stop, chunks=chunks, dtype=float).map_blocks(load, meta=np.empty(0))
    return xr.Dataset({"v": ("time", values)}, {"time": np.arange(start, stop)})


def bad_file():
    raise OSError("bad file")


class Store:
    def __init__(self, url, **options):
        self.url, self.options = url, options
        days(0, 4).to_zarr(url, **options)

    def append(self, data, **more):
        return data.to_zarr(self.url, append_dim="time", **self.options, **more)

    def fail_lazily(self):
        with pytest.raises(OSError, match="bad file"):
            self.append(days(4, 8, bad_file), compute=False).compute()

    def holds(self, count):
        stored = xr.open_zarr(self.url, chunks=None, **self.options)
        return stored.v.values.tolist() == stored.time.values.tolist() == list(range(count))


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(2, lease=5) as own:
        yield own


@pytest.fixture(scope="module")
def server():
    with s3_server() as options:
        yield options


@pytest.fixture
def local(client, tmp_path):
    return Store(str(tmp_path / "a"))


@pytest.fixture(params=["v3", "v2 group", pytest.param("s3", marks=pytest.mark.slow)])
def store(request, client, tmp_path):
    if request.param == "s3":
        bucket = Bucket(request.getfixturevalue("server"))
        return Store(f"{bucket.url}/a", **bucket.options)
    options = {} if request.param == "v3" else {"zarr_format": 2, "group": "g"}
    return Store(str(tmp_path / "a"), **options)


def test_a_failed_append_is_undone(store, tmp_path):
    with pytest.raises(OSError, match="has been undone"):
        store.append(days(4, 10, bad_file))
    assert store.holds(4)
    store.append(days(4, 8))
    assert store.holds(8) and not list(tmp_path.rglob(".unfinished*"))


def test_an_append_that_xarray_rejects_half_way_is_undone(local):
    with pytest.raises(ValueError, match="overlap"):
        local.append(days(4, 10, chunks=3))
    assert zarr.open_array(f"{local.url}/v").shape == (4,) and local.holds(4)


def test_an_interrupted_append_is_undone(local, tmp_path):
    def interrupt(pid=os.getpid()):  # noqa: B008
        os.kill(pid, signal.SIGINT)
        eventually((tmp_path / "over").exists)

    with pytest.raises(KeyboardInterrupt):
        local.append(days(4, 8, interrupt))
    (tmp_path / "over").touch()
    assert local.holds(4)


def test_undoing_clears_the_rest_of_a_chunk_along_the_stored_axis(client, tmp_path):
    def once_written():
        eventually(lambda: zarr.open_array(tmp_path / "v")[0, 3] == 3)
        bad_file()

    days(0, 3).expand_dims("x").to_zarr(tmp_path)
    more = days(3, 6, once_written, ((1, 2),)).expand_dims("x", axis=1)
    with pytest.raises(OSError, match="bad file"):
        more.to_zarr(tmp_path, append_dim="time")
    array = zarr.open_array(tmp_path / "v")
    assert array.shape == (1, 3)
    array.resize((1, 4))
    np.testing.assert_equal(array[0], [0, 1, 2, np.nan])


def test_another_programs_append_is_not_undone(local):
    def append_and_fail(path=f"{local.url}/time"):
        code = f"import zarr; zarr.open_array({path!r}).append([99])"
        subprocess.run([sys.executable, "-c", code], check=True)
        bad_file()

    with pytest.raises(OSError, match="bad file"):
        local.append(days(4, 8, append_and_fail))
    assert zarr.open_array(f"{local.url}/time")[-1] == 99


def test_as_many_steps_that_another_program_put_in_its_place_are_not_undone(local):
    def append_and_fail(url=local.url):
        code = f"""if True:
            import zarr
            for name in ("time", "v"):
                (array := zarr.open_array({url!r}, path=name)).resize(4)
                array.append([20, 21])
        """
        subprocess.run([sys.executable, "-c", code], check=True)
        bad_file()

    with pytest.raises(OSError, match="bad file"):
        local.append(days(4, 6, append_and_fail))
    assert zarr.open_array(f"{local.url}/v")[4:].tolist() == [20, 21]


def test_another_programs_steps_with_no_coordinate_are_not_undone(client, tmp_path):
    def append_and_fail(path=str(tmp_path / "v")):
        code = f"import zarr; (v := zarr.open_array({path!r})).resize(4); v.append([20, 21])"
        subprocess.run([sys.executable, "-c", code], check=True)
        bad_file()

    days(0, 4).drop_vars("time").to_zarr(tmp_path)
    with pytest.raises(OSError, match="bad file"):
        days(4, 6, append_and_fail).drop_vars("time").to_zarr(tmp_path, append_dim="time")
    left = zarr.open_array(tmp_path / "v")[:].tolist()
    assert left == [0, 1, 2, 3, 20, 21]


@pytest.mark.parametrize("is_remote", [False, pytest.param(True, marks=pytest.mark.slow)])
def test_its_own_are(client, tmp_path, request, is_remote):
    bucket = Bucket(request.getfixturevalue("server")) if is_remote else None
    url, options = (f"{bucket.url}/a", bucket.options) if bucket else (tmp_path, {})
    days(0, 4).drop_vars("time").to_zarr(url, **options)
    with pytest.raises(OSError, match="bad file"):
        days(4, 8, bad_file).drop_vars("time").to_zarr(url, append_dim="time", **options)
    assert xr.open_zarr(url, **options).v.shape == (4,)


@open_bug("N132: it cannot be told from an unwritten one")
def test_a_written_step_of_fill_values_is_read(local):
    local.fail_lazily()
    array = zarr.open_array(f"{local.url}/v")
    array[4:] = [4, array.fill_value, 6, 7]
    try:
        array[:]
    except unfilled.UnfilledError:
        expect(False, "it was refused")


@pytest.mark.parametrize("shards", [None, (2, 4)])
def test_a_partly_written_cell_does_not_pass_as_filled(client, tmp_path, shards):
    data = xr.Dataset({"v": (("time", "x"), np.ones((2, 4)))})
    data.to_zarr(tmp_path, encoding={"v": {"chunks": (2, 2), "shards": shards}})
    failing = data.chunk().map_blocks(lambda _: bad_file(), template=data.chunk())
    with pytest.raises(OSError, match="bad file"):
        failing.to_zarr(tmp_path, append_dim="time", compute=False).compute()
    (array := zarr.open_array(tmp_path / "v"))[2, :2] = [5, np.nan]
    assert array[:3, 0].tolist() == [1, 1, 5] and np.isnan(array[2, 1])
    for unwritten in (np.s_[3, :2], np.s_[2, 2:], np.s_[[0, 2], [0, 3]]):
        with pytest.raises(unfilled.UnfilledError):
            array[unwritten]


@pytest.mark.slow
def test_another_scripts_failed_append_is_not_read_as_fill(cluster, client, server, monkeypatch):
    # So that the outcome does not depend on how soon the other script fails.
    monkeypatch.setattr(unfilled, "_REMEMBERED_SECONDS", 100 * unfilled._REMEMBERED_SECONDS)
    bucket = Bucket(server)
    store = Store(f"{bucket.url}/a", **bucket.options)
    code = f"""if True:
        import dask.array as da, tidegraph, xarray as xr
        with tidegraph.Client({str(cluster.cluster_file)!r}, progress=False):
            values = da.ones(4, chunks=2).map_blocks(lambda _: 1 / 0, dtype=float)
            more = xr.Dataset(dict(v=("time", values)), dict(time=range(4, 8)))
            lazy = more.to_zarr({store.url!r}, append_dim="time", compute=False, **{store.options})
            input("lengthened\\n")
            lazy.compute()
    """
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen([sys.executable, "-c", code], text=True, **pipes) as other:
        assert other.stdout.readline() == "lengthened\n"
        stored = xr.open_zarr(store.url, chunks=None, **store.options)
        assert stored.v[:4].values.tolist() == [0, 1, 2, 3]
        assert "ZeroDivisionError" in other.communicate("\n")[1]
    with pytest.raises(unfilled.UnfilledError):
        xr.open_zarr(store.url, chunks=None, **store.options).v.load()


def test_a_longer_repeat_that_xarray_rejects_leaves_the_first_to_be_repeated(local):
    local.fail_lazily()
    with pytest.raises(ValueError, match="different dimension names"):
        local.append((data := days(4, 10)).assign(v=data.v.expand_dims("x")))
    local.append(days(4, 8))
    assert local.holds(8)


def test_a_failed_lazy_append_stops_others_until_it_is_made_again(store):
    store.fail_lazily()
    for other in (days(8, 10), days(4, 6)):
        with pytest.raises(GraphError, match=r"did not finish.*slice\(4, 8\)"):
            store.append(other)
    store.append(days(4, 10), compute=False).compute()
    store.append(days(10, 12))
    assert store.holds(12)


def test_a_lazy_append_that_is_interrupted_before_its_turn_is_written_over(local, monkeypatch):
    lazy = local.append(days(4, 8), compute=False)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(SessionTurns, "take", lambda *_: signal.raise_signal(signal.SIGINT))
        lazy.compute()
    local.append(days(4, 8))
    assert local.holds(8)


@pytest.mark.parametrize("way", ["region", "resize"])
def test_the_refusal_says_how_to_mend_it(local, way):
    local.fail_lazily()
    with pytest.raises(GraphError) as refusal:
        local.append(days(8, 10))
    if way == "region":
        days(4, 8).to_zarr(local.url, region={"time": slice(4, 8)})
        os.remove(str(refusal.value).partition("remove ")[2].partition(". To")[0])
    else:
        for name in ("time", "v"):
            zarr.open_array(f"{local.url}/{name}").resize(4)
        zarr.consolidate_metadata(local.url)
    local.append(days(8 if way == "region" else 4, 10))
    assert local.holds(10)


def test_a_repeat_that_fails_keeps_what_was_written_since(local):
    local.fail_lazily()
    days(4, 8).to_zarr(local.url, region={"time": slice(4, 8)})
    with pytest.raises(OSError, match="bad file"):
        local.append(days(4, 8, bad_file))
    assert local.holds(8)


def test_without_coordinates_no_append_passes_for_a_repeat(client, tmp_path):
    days(0, 4).drop_vars("time").to_zarr(tmp_path)
    broken = days(4, 8, bad_file).drop_vars("time")
    with pytest.raises(OSError, match="bad file"):
        broken.to_zarr(tmp_path, append_dim="time", compute=False).compute()
    with pytest.raises(GraphError, match="did not finish"):
        days(8, 12).drop_vars("time").to_zarr(tmp_path, append_dim="time")


def test_lazy_appends_may_make_room_for_regions_or_be_computed_together(store):
    store.append(days(4, 8, bad_file), compute=False)
    days(4, 8).to_zarr(store.url, region={"time": slice(4, 8)}, **store.options)
    dask.compute(*(store.append(days(at, at + 2), compute=False) for at in (8, 10)))
    store.append(days(12, 14), compute=False).compute(scheduler="sync")
    store.append(days(14, 16))
    assert store.holds(16)


@pytest.mark.filterwarnings("ignore:this cluster has neither")
@pytest.mark.parametrize("fails", [False, True])
def test_a_detached_append_needs_no_client_to_finish(cluster, local, tmp_path, fails):
    def at_last():
        eventually((tmp_path / "gone").exists)
        return fails and bad_file()

    with Client(cluster) as first:
        first.submit(local.append(days(4, 8, at_last), compute=False), detach=True)
    (tmp_path / "gone").touch()
    local.append(days(4 if fails else 8, 10))
    assert local.holds(10)


@pytest.mark.slow
def test_a_killed_clients_append_is_written_over(client, local):
    code = (
        "import cloudpickle, os, sys, tidegraph\n"
        "with tidegraph.Client(sys.argv[1]): cloudpickle.load(sys.stdin.buffer)(os.getpid())"
    )

    def work(pid):
        local.append(days(4, 8, lambda: os.kill(pid, signal.SIGKILL) or bad_file()))

    command = [sys.executable, "-c", code, client._connection.cluster_file]
    assert subprocess.run(command, input=cloudpickle.dumps(work)).returncode == -signal.SIGKILL
    local.append(days(4, 8))
    assert local.holds(8)


def test_two_appends_that_failed_together_are_mended_as_the_error_says(local):
    both = [local.append(days(n, n + 2, bad_file), compute=False) for n in (4, 6)]
    with pytest.raises(OSError, match="bad file"):
        dask.compute(both)
    for _ in both:
        with pytest.raises(GraphError) as refusal:
            local.append(days(8, 10))
        start, record = re.findall(r"slice\((\d),.* remove (\S+json)", text := str(refusal.value))[
            0
        ]
        stretch = days(start := int(start), start + 2)
        if "Compute that append again" in text:
            local.append(stretch)
        else:
            stretch.to_zarr(local.url, region={"time": slice(start, start + 2)})
            os.remove(record)
    local.append(days(8, 10))
    assert local.holds(10)


@pytest.mark.parametrize("start", [4, 5])
def test_what_an_append_has_not_filled_is_not_read_as_data(store, start):
    def both(*arguments):
        data = days(*arguments)
        return data.assign(a=data.v)

    url, options = f"{store.url}-both", store.options
    both(0, start).to_zarr(url, **options)
    chunks = (2, 2) if start == 4 else (1,)  # the latter is in a chunk that exists
    stop = start + sum(chunks)
    more = both(start, stop, bad_file, (chunks,))
    with pytest.raises(OSError, match="bad file"):
        more.to_zarr(url, append_dim="time", compute=False, **options).compute()
    for how in ({}, None):
        stored = xr.open_zarr(url, chunks=how, **options)
        for read in (stored.a, stored.v, stored.a[-1], stored.v[[0, stop - 1]]):
            with pytest.raises(GraphError, match="did not finish"):
                read.compute()
        assert stored.a[:start].values.tolist() == list(range(start))
    both(start, stop, int, (chunks,)).to_zarr(url, append_dim="time", **options)
    assert xr.open_zarr(url, **options).a.values.tolist() == list(range(stop))


def test_nor_is_it_if_the_record_is_only_in_another_array_as_0_2_0_left_it(store):
    first, url, options = f"{store.url}-first", f"{store.url}-0.2.0", store.options
    days(0, 4).rename(v="a").to_zarr(first, **options)
    more = days(4, 8, bad_file).rename(v="a")
    with pytest.raises(OSError, match="bad file"):
        more.to_zarr(first, append_dim="time", compute=False, **options).compute()
    files, _ = fsspec.url_to_fs(
        first, skip_instance_cache=True, **options.get("storage_options", {})
    )
    inner = f"{options['group']}/a" if "group" in options else "a"
    files.rm(f"{first}/{inner}/.unfinished-appends", recursive=True)
    files.copy(first, url, recursive=True)
    stored = xr.open_zarr(url, **options)
    for array in (
        stored.a,
        da.from_zarr(f"{url}/{inner}", storage_options=options.get("storage_options")),
    ):
        with pytest.raises(GraphError, match=r"did not finish.*remove \S*/time/"):
            array.compute()
        assert np.asarray(array[:4]).tolist() == [0, 1, 2, 3]
    days(4, 8).rename(v="a").to_zarr(url, append_dim="time", **options)
    assert xr.open_zarr(url, **options).a.values.tolist() == list(range(8))


def test_a_write_does_not_go_ahead_if_its_arrays_layout_cannot_be_read(local, monkeypatch):
    async def unreadable(*_, **__):
        raise OSError(errno.EIO, "a passing error")

    write = days(0, 4).to_zarr(local.url, mode="w", compute=False)
    days(0, 4, chunks=4).to_zarr(local.url, mode="w")
    with monkeypatch.context() as patch, pytest.raises(GraphError, match="a passing error"):
        patch.setattr("zarr.core.array.get_array_metadata", unreadable)
        write.compute()
    assert local.holds(4)


def test_an_unfilled_stretch_is_refused_however_its_array_is_opened_or_written(store):
    store.fail_lazily()
    options = store.options.get("storage_options")
    url = "/".join(filter(None, (store.url, store.options.get("group"), "v")))
    array = zarr.open_array(url, storage_options=options)
    for read in (
        lambda: array[:],
        da.from_zarr(array).compute,
        lambda: da.from_zarr(array)[6:].store(array, regions=(slice(0, 2),), lock=False),
    ):
        with pytest.raises(GraphError, match="did not finish"):
            read()


def test_a_repeat_is_known_though_its_coordinates_are_stored_rounded(client, tmp_path):
    def thirds(*arguments):
        return (data := days(*arguments)).assign_coords(time=data.time / 3)

    packing = {"dtype": "i2", "scale_factor": 0.01, "_FillValue": -1}
    thirds(0, 4).to_zarr(tmp_path, encoding={"time": packing})
    with pytest.raises(OSError, match="bad file"):
        thirds(4, 8, bad_file).to_zarr(tmp_path, append_dim="time", compute=False).compute()
    thirds(4, 8).to_zarr(tmp_path, append_dim="time")
    assert xr.open_zarr(tmp_path).v.values.tolist() == list(range(8))


def test_an_append_is_not_retried_for_a_caller_that_had_more_to_do(client, local):
    def update():
        local.append(days(4, 6, bad_file))
        local.append(days(6, 8))

    with pytest.raises(OSError, match="bad file") as failure:
        update()
    with pytest.raises(CannotRetry, match="only one step"):
        client.retry(failure.value)


def test_a_copy_of_a_record_counts_only_while_the_record_stands(client, tmp_path):
    days(0, 4).rename(v="rain").to_zarr(tmp_path)
    broken = days(4, 6, bad_file).rename(v="rain")
    with pytest.raises(OSError, match="bad file"):
        broken.to_zarr(tmp_path, append_dim="time", compute=False).compute()
    (tmp_path / "time/.unfinished-appends/0-4.json").unlink()
    assert np.isnan(da.from_zarr(tmp_path / "rain")[4:].compute()).all()
