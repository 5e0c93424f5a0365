"""A client that is cut off or asleep is waited for. One that has ended is not."""

import os
import sys
import time

import dask
import dask.array as da
import pytest
import xarray as xr
import zarr

from tests.faults.rig import BRIEF, PATIENCE, Stencil
from tests.support.waiting import eventually, holds_nothing
from tidegraph import GraphError, GraphLost
from tidegraph.net import processes
from tidegraph.net.stream import dialer

AWAITED = "is cut off or asleep"

_PROGRAM = """
import sys, time, tidegraph
from tidegraph.net import processes
if sys.argv[2] == "elsewhere":
    processes.own_name = lambda: "another-machine 1"
client = tidegraph.Client(sys.argv[1])
job = client.submit({"x": (time.sleep, 1000)}, "x")
while True:
    client._connection.post(client._connection._dialer._stream.beat)
    time.sleep(0.001)
"""


@pytest.fixture
def elsewhere(monkeypatch):
    """The scheduler cannot see this process."""
    monkeypatch.setattr(processes, "own_name", lambda: "another-machine 1")


def hang_up(rig, proxy, times=1):
    proxy.hang_up()
    eventually(lambda: rig.messages().count(AWAITED) >= times, PATIENCE)


@pytest.mark.parametrize("restarts", [False, True])
def test_jobs_data_and_calls_wait_for_a_client_that_is_cut_off(rig, elsewhere, restarts):
    rig.start(1, BRIEF)
    proxy, path = rig.proxied_file()
    with rig.connect(path) as client:
        kept = client.persist(da.ones(100_000, chunks=25_000) + 1)
        assert client.compute(kept.sum()) == (200_000,)
        work = Stencil(rig, width=4, depth=4, client=client)
        work.reach(2)
        call = client.submit(len, client.submit(bytes, 1 << 20))
        time.sleep(0.2)
        hang_up(rig, proxy)
        if restarts:
            rig.restart()
            hang_up(rig, proxy, 2)
        proxy.heal()
        work.finish()
        assert call.result(PATIENCE) == 1 << 20
        assert client.compute(kept.max()) == (2,)


def test_silence_does_not_count_as_the_schedulers_outage(rig, monkeypatch):
    monkeypatch.setattr(dialer, "OUTAGE_TIMEOUT", 0.5)
    rig.start(1, BRIEF)
    proxy, path = rig.proxied_file()
    with rig.connect(path) as patient, rig.connect(path, outage_timeout=2) as hasty:
        work = Stencil(rig, width=2, depth=2, client=patient)
        job = hasty.submit({"x": (time.sleep, 1000)}, "x")
        proxy.hold()
        with pytest.raises(GraphLost):
            job.result(PATIENCE)
        proxy.heal()
        work.finish()


@pytest.mark.parametrize("how", ["stays away", "gives up", "closes"])
def test_a_client_that_will_not_resume_is_cleared_up(rig, how):
    rig.start(0, 1, *["--client-wait=3"] * (how == "stays away"))
    proxy, path = rig.proxied_file()
    client = rig.connect(path, outage_timeout=0.5 if how == "gives up" else None)
    job = client.submit({"x": (abs, -1)}, "x")
    hang_up(rig, proxy)
    if how == "stays away":
        eventually(lambda: holds_nothing(rig.client))
    elif how == "closes":
        client.close()
    else:
        eventually(job.done)
    proxy.heal()
    if how == "closes":
        rig.connect(path).status()
    else:
        with pytest.raises(GraphLost):
            job.result(PATIENCE)
    eventually(lambda: holds_nothing(rig.client))


@pytest.mark.parametrize(
    ("where", "options"),
    [
        ("behind a tunnel", []),
        ("elsewhere", []),
        ("elsewhere", ["--tls"]),
        ("elsewhere", ["--tls", "--direct-connections=0"]),
    ],
)
def test_a_killed_client_is_not_waited_for(rig, where, options):
    rig.start(int(len(options) > 1), BRIEF, *options)
    path = rig.cluster_file if where == "elsewhere" else rig.proxied_file()[1]
    script = rig.run_in_background(sys.executable, "-c", _PROGRAM, path, where)
    eventually(lambda: not holds_nothing(rig.client), PATIENCE)
    rig.scheduler.freeze()  # so that its last words and its death arrive together
    time.sleep(0.05)
    script.kill()
    rig.scheduler.thaw()
    eventually(lambda: holds_nothing(rig.client))
    assert AWAITED not in rig.messages()


def test_an_absent_client_keeps_nobody_from_its_target(rig, elsewhere):
    rig.start(0, BRIEF)
    proxy, path = rig.proxied_file()
    target = zarr.create_array(rig.folder / "target", shape=(8,), chunks=(4,), dtype="i4")
    program = (
        "import sys, dask.array as da, tidegraph, zarr; client = tidegraph.Client(sys.argv[1]); "
        "da.store(da.full(8, 1, chunks=4), zarr.open_array(sys.argv[2]), lock=False)"
    )
    script = rig.run_in_background(sys.executable, "-c", program, path, rig.folder / "target")
    eventually(lambda: not holds_nothing(rig.client), PATIENCE)
    time.sleep(0.3)  # for the rest of its graph
    hang_up(rig, proxy)
    rig.add_worker()
    newer = da.store(da.full(8, 2, chunks=4), target, lock=False, compute=False)
    rig.client.submit(newer).result(PATIENCE)
    proxy.heal()
    assert script.process.wait(PATIENCE) == 0
    assert (target[:] == 2).all()


_SAVING = """
import os, sys, time, dask.array as da, tidegraph, xarray as xr
from tidegraph.net import processes
processes.own_name = lambda: "another-machine 1"
client, path, kind = tidegraph.Client(sys.argv[1]), *sys.argv[2:]
def held(block, block_id):
    if block_id == (1,):
        os.makedirs(path + "-begun", exist_ok=True)
        while not os.path.exists(path + "-go"):
            time.sleep(0.01)
    return block
data = xr.Dataset({"v": ("t", da.ones(4, chunks=2).map_blocks(held, dtype=float))})
try:
    data.to_zarr(path, append_dim="t") if kind == "append" else data.to_netcdf(path)
except tidegraph.GraphLost:
    sys.exit(3)
"""


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
@pytest.mark.parametrize("has_rival", [False, True])
@pytest.mark.parametrize("kind", ["append", "file", "file in place"])
def test_a_cut_in_mid_write_spoils_nothing(rig, kind, has_rival):
    def save(value, **how):
        data = xr.Dataset({"v": ("t", da.full(4, value, chunks=2))})
        data.to_zarr(path, **how) if kind == "append" else data.to_netcdf(path)

    rig.start(1, BRIEF)
    proxy, cluster_file = rig.proxied_file()
    path = str(rig.folder / "target")
    with dask.config.set(scheduler=rig.client.get):
        save(0.0)
        if kind == "file in place":
            os.link(path, f"{path}-too")
        script = rig.run_in_background(sys.executable, "-c", _SAVING, cluster_file, path, kind)
        eventually(lambda: os.path.exists(f"{path}-begun"), PATIENCE)
        hang_up(rig, proxy)
        os.mkdir(f"{path}-go")
        if not has_rival:
            time.sleep(1.5 * BRIEF)
        elif kind == "append":  # only its own client can say that an append has finished
            with pytest.raises(GraphError, match=r"an earlier append .* did not finish"):
                save(2.0, append_dim="t")
        else:
            save(2.0)
    proxy.heal()
    status = script.process.wait(PATIENCE)
    found = xr.load_dataset(path, engine="zarr" if kind == "append" else "netcdf4").v.values
    assert found.tolist() == ([0] * 4 + [1] * 4 if kind == "append" else [1 + has_rival] * 4)
    assert status in (0, 3 * has_rival)
