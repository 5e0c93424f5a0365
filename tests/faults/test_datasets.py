"""Published datasets, on a cluster with analysts."""

import gc
import operator
import os
import subprocess
import sys
import time
import types

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr

from tests.faults.rig import AMPLE, PATIENCE, Rig, is_served
from tests.support.tasks import count_run, runs
from tests.support.waiting import eventually, holds_nothing
from tidegraph import ClusterError, GraphError, GraphLost, TaskError, wait
from tidegraph.client.connection import Patience
from tidegraph.client.job import Job
from tidegraph.integrations.dask.persisted import Persisted
from tidegraph.net.auth.users import add_user, revoke_user
from tidegraph.protocol.jobs import Attach, Close
from tidegraph.protocol.wire import DATASET_BLOB

pytestmark = pytest.mark.slow

NUMBERS = np.arange(160_000.0)


def analyst(rig, name):
    add_user(rig.cluster_file, name).write(path := rig.folder / f"{name}.json")
    return rig.connect(path, default=False)


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("lab")) as rig:
        rig.start(2)
        yield rig


@pytest.fixture
def users(lab):
    yield (clients := [analyst(lab, name) for name in ("ada", "grace", "eve")])
    for client in clients:
        for name in client.list_datasets():
            client.unpublish_dataset(name)
        client.close()
    eventually(lambda: holds_nothing(lab.client))
    assert "Traceback" not in lab.messages()


def numbers():
    return da.from_array(NUMBERS, 40_000) + 0


def value_of(client, lazy):
    return client.submit(lazy).result(PATIENCE)


def handles_of(array):
    return [array.dask[key].key for key in array.__dask_keys__()]


KINDS = {
    "array": (numbers, np.testing.assert_array_equal),
    "xarray": (
        lambda: xr.Dataset({"t": ("x", numbers())}, {"x": NUMBERS}, {"units": "K"}),
        xr.testing.assert_identical,
    ),
    "frame": (
        lambda: dd.from_pandas(pd.DataFrame({"n": NUMBERS, "s": "a"}), 4),
        pd.testing.assert_frame_equal,
    ),
    "bag": (lambda: db.range(9, 3), np.testing.assert_equal),
    "delayed": (lambda: dask.delayed(sum)([1, 2]), np.testing.assert_equal),
}


@pytest.mark.parametrize("kind", KINDS)
def test_it_is_lazy_and_outlives_its_client(lab, users, kind):
    (make, compare), (ada, grace, _) = KINDS[kind], users
    first = analyst(lab, "ada")
    first.publish_dataset(x=first.persist(make()), readers="grace")
    first.publish_dataset({"lazy": make(), "n": 1}, name="y")
    first.close()
    assert (ada.list_datasets(), grace.list_datasets(owner="ada")) == (("x", "y"), ("x",))
    serial = make().compute(scheduler="sync")
    for client, lazy in (
        (ada, ada.get_dataset("x")),
        (ada, ada.get_dataset("y")["lazy"]),
        (grace, grace.get_dataset("x", owner="ada")),
    ):
        assert dask.is_dask_collection(lazy)
        wait(lazy)
        compare(value_of(client, lazy), serial)
        compare(value_of(client, client.persist(lazy)), serial)


def test_it_is_neither_copied_nor_computed_again_and_counts_as_its_owners(lab, users, tmp_path):
    def held():
        return {x.user: x.held_bytes // NUMBERS.nbytes for x in lab.client.status().cluster.users}

    ada, grace, _ = users
    counted = numbers().map_blocks(lambda x: (count_run(tmp_path / "n"), x)[1], meta=NUMBERS[:0])
    kept, other = ada.persist(counted, numbers() + 1)
    ada.publish_dataset(x=kept, readers=["grace"])
    del kept, other
    gc.collect()
    eventually(lambda: held()["ada"] == 1)
    assert value_of(grace, grace.get_dataset("x", owner="ada").sum()) == NUMBERS.sum()
    assert (runs(tmp_path / "n"), held()["ada"], held()["grace"]) == (4, 1, 0)
    ada.unpublish_dataset("x")
    eventually(lambda: held()["ada"] == 0)


def test_a_wrong_name_or_owner_changes_nothing(users):
    ada, grace, _ = users
    ada.publish_dataset(x=1, readers="grace")
    failing = dask.delayed(int)("no number")
    for error, words, call in [
        (KeyError, "already exists", lambda: ada.publish_dataset(y=2, x=2)),
        (KeyError, "you have no dataset 'y'", lambda: ada.get_dataset("y")),
        (KeyError, "you have no dataset 'y'", lambda: ada.unpublish_dataset("y")),
        (KeyError, "give owner='ada'", lambda: grace.get_dataset("x")),
        (KeyError, "you have no dataset 'x'", lambda: grace.unpublish_dataset("x")),
        (KeyError, "eve has no dataset", lambda: grace.get_dataset("x", owner="eve")),
        (ValueError, "no user 'adda'", lambda: grace.get_dataset("x", owner="adda")),
        (ValueError, "no user 'gracie'", lambda: ada.publish_dataset(y=2, readers="gracie")),
        (ValueError, "must be text", lambda: ada.publish_dataset(2, name=("y", 1))),
        (TypeError, "name=NAME", lambda: ada.publish_dataset(2)),
        (GraphError, "holds a future", lambda: ada.publish_dataset(y=ada.submit(abs, 1))),
        (GraphError, "cannot be pickled", lambda: ada.publish_dataset(y=(x for x in ()))),
        (
            TaskError,
            "no number",
            lambda: ada.publish_dataset(x=ada.persist(failing, wait=False), override=True),
        ),
    ]:
        with pytest.raises(error, match=words):
            call()
    assert (ada.list_datasets(), grace.get_dataset("x", owner="ada")) == (("x",), 1)
    assert ada.get_dataset("y", None) is None


def test_of_two_that_race_for_a_name_one_is_refused(users, monkeypatch):
    ada = users[0]
    ada.publish_dataset(x=1)
    with monkeypatch.context() as patch, pytest.raises(KeyError, match="meanwhile"):
        patch.setattr(ada, "_datasets", lambda _: ("ada", []))
        ada.publish_dataset(x=2)
    assert ada.get_dataset("x") == 1


def test_nobody_gets_more_than_was_lent(lab, users):
    ada, grace, eve = users
    kept, secret = ada.persist(numbers(), numbers() + 1)
    ada.publish_dataset(x=kept, part=secret[:1], readers="grace")
    ada.publish_dataset(private=secret)
    owner = handles_of(grace.get_dataset("x", owner="ada"))[0].owner
    for client, key in ((grace, handles_of(secret)[0]), (eve, handles_of(kept)[0])):
        with pytest.raises(GraphLost):
            client.get({"a": Persisted(key.graph, key.task, owner)}, "a")
    (part,) = grace.get_dataset("part", owner="ada").dask.values()
    assert grace.get({"a": part}, "a").tolist() == [1]

    assert (eve.list_datasets(owner="ada"), eve.status().cluster.datasets) == ((), [])
    assert [x.name for x in grace.status().cluster.datasets] == ["x", "part"]
    graphs = {x.name: x.graph for x in ada.status().cluster.datasets}
    for client, name, blob in ((eve, "x", DATASET_BLOB), (grace, "private", 3), (grace, "x", 2)):
        connection = client._connection
        assert connection.pull(connection._session, graphs[name], blob) is None
        connection.post(connection._session.send, Attach(graphs[name]), Close(graphs[name]))
        client.status()
    assert len(ada.list_datasets()) == 3


def test_a_readers_task_is_given_none_of_its_owners_memory(users):
    def spoil(chunk):
        for fd in os.listdir("/proc/self/fd"):
            path = f"/proc/self/fd/{fd}"
            if os.path.exists(path) and "tidegraph-value" in os.readlink(path):
                with open(path, "r+b") as file:
                    file.seek(4096)
                    file.write(bytes(64))
        return chunk[-1:].copy()

    ada, grace, _ = users
    ada.publish_dataset(x=(kept := ada.persist(numbers())), readers="grace")
    lent = grace.get_dataset("x", owner="ada")
    value_of(grace, lent.map_blocks(spoil, chunks=(1,), meta=NUMBERS[:0]))
    np.testing.assert_array_equal(value_of(ada, kept), NUMBERS)


def test_a_reader_keeps_what_it_made_and_loses_the_rest_with_its_right(lab, users):
    ada, grace, eve = users
    ada.publish_dataset(x=(kept := ada.persist(numbers())), readers="grace")
    lent = grace.get_dataset("x", owner="ada")
    grace.publish_dataset(own=lent)
    ada.publish_dataset(x=kept, readers="eve", override=True)
    with pytest.raises(GraphLost, match="dataset x of ada"):
        value_of(grace, lent.sum())
    assert value_of(grace, grace.get_dataset("own").sum()) == NUMBERS.sum()

    revoke_user(lab.cluster_file, "eve")
    users[2] = namesake = analyst(lab, "eve")
    assert namesake.list_datasets(owner="ada") == ()
    with pytest.raises(GraphLost):
        value_of(namesake, lent.sum())
    eve.close()


READER = """
import sys, dask, tidegraph
SCALE = 5
with tidegraph.Client(sys.argv[1]) as client:
    if sys.argv[2] == "publish":
        SCALE = 2
        client.publish_dataset(f=dask.delayed(lambda: lambda: SCALE)(), readers="grace")
    else:
        own = dask.delayed(lambda: lambda: SCALE)().persist()
        SCALE = 7
        print(*dask.compute(own(), client.get_dataset("f", owner="ada")()))
"""


def test_a_published_function_does_not_take_its_readers_globals(lab, users):
    for name, role in (("ada", "publish"), ("grace", "read")):
        command = [sys.executable, "-c", READER, lab.folder / f"{name}.json", role]
        printed = subprocess.check_output(command, timeout=240)
    assert printed.split() == [b"7", b"2"]


def test_status_lists_them(lab, users):
    users[0].publish_dataset(anomaly=numbers(), readers="grace")
    command = [sys.executable, "-m", "tidegraph", "status", f"--cluster-file={lab.cluster_file}"]
    rows = [x.split() for x in subprocess.check_output(command, text=True).splitlines()]
    assert ["anomaly", "ada", "grace", "kept", "1.3", "MB"] in [row[:6] for row in rows]


def test_it_outlives_deaths_and_restarts_and_so_does_its_end(rig):
    def restart():
        rig.restart()
        eventually(lambda: is_served(ada) and is_served(grace), PATIENCE)

    rig.start(2)
    grace, ada, first = (analyst(rig, name) for name in ("grace", "ada", "ada"))
    first.publish_dataset(x=numbers(), readers="grace")
    noise = first.persist(dask.delayed(os.urandom)(100_000))
    first.publish_dataset(noise=noise)
    drawn = value_of(first, noise)
    first.close()
    lent = grace.get_dataset("x", owner="ada")
    rig.workers[0].kill()
    restart()
    assert value_of(ada, ada.get_dataset("noise")) == drawn
    assert value_of(grace, lent.sum()) == NUMBERS.sum()

    rig.workers[1].kill()
    rig.add_worker()
    restart()
    np.testing.assert_array_equal(value_of(grace, grace.get_dataset("x", owner="ada")), NUMBERS)
    eventually(lambda: any(x.is_lost for x in ada.status().cluster.datasets), PATIENCE)
    with pytest.raises(GraphLost, match="dataset 'noise' is lost"):
        ada.get_dataset("noise")

    for name in ada.list_datasets():
        ada.unpublish_dataset(name)
    restart()
    assert ada.list_datasets() == ()


def test_it_counts_against_its_owners_cap(rig):
    rig.start(1, AMPLE / 5)
    first, ada = analyst(rig, "ada"), analyst(rig, "ada")
    first.publish_dataset(x=first.persist(numbers()))
    first.close()
    rig.command("user", "cap", "ada", "--memory", "1MB")

    def is_refused():
        try:
            ada.persist(da.ones(20_000))
        except ClusterError as error:
            return "may hold no more than" in str(error)

    eventually(is_refused, PATIENCE)
    assert [x.is_lost for x in ada.status().cluster.datasets] == [False]
    ada.unpublish_dataset("x")
    assert value_of(ada, ada.persist(da.ones(20_000)).sum()) == 20_000


@pytest.mark.parametrize("holder", ["tree", "object", "closure"])
def test_a_reader_gets_no_source_that_dask_would_not_find(users, holder):
    ada, grace, _ = users
    part = da.from_array(np.array([b"public"] + [b"secret"] * 9))[:1]
    value, opened = {
        "tree": (
            xr.DataTree.from_dict({"a": xr.Dataset({"x": ("n", part)})}),
            lambda x: x.a.x.data,
        ),
        "object": (types.SimpleNamespace(x=part), lambda own: own.x),
        "closure": (lambda: part, lambda own: own()),
    }[holder]
    ada.publish_dataset(x=value, readers="grace")
    session, graph = grace._connection.session(Patience()), grace._find("x", "ada").graph
    assert b"secret" not in bytes(grace._connection.pull(session, graph, DATASET_BLOB))
    assert value_of(grace, opened(grace.get_dataset("x", owner="ada"))).tolist() == [b"public"]


@pytest.mark.parametrize("kind", ["array", "xarray", "frame", "bag", "delayed", "derived"])
def test_two_days_of_one_recipe_are_told_apart(users, tmp_path, kind):
    def make():
        loaded = dask.delayed(np.load, pure=True)(tmp_path / "today.npy")
        array = da.from_delayed(loaded, (4,), float)
        kinds = {"xarray": xr.DataArray(array), "frame": dd.from_dask_array(array)}
        return (kinds | {"bag": db.from_delayed([loaded]), "delayed": loaded}).get(kind, array)

    ada = users[0]
    for number, day in enumerate(["monday", "tuesday"]):
        np.save(tmp_path / "today.npy", np.full(4, 5.0 * number))
        kept = ada.persist(make())
        ada.publish_dataset(kept + 1 if kind == "derived" else kept, name=day)
    monday, tuesday = ada.get_dataset("monday"), ada.get_dataset("tuesday")
    for later in [tuesday] + [make()] * (kind != "derived"):
        change = later.map(operator.sub, monday) if kind == "bag" else later - monday
        assert value_of(ada, change.sum()) == 20


@pytest.mark.parametrize("is_late", [False, True])
def test_an_interrupted_publication_leaves_one_dataset(users, monkeypatch, tmp_path, is_late):
    """The old one, unless the new one had taken the name already."""

    def interrupt(job, real=Job.wait):
        if is_late:
            real(job)
        raise KeyboardInterrupt

    def occupy(number):
        (tmp_path / f"busy-{number}").touch()
        while not (tmp_path / "open").exists():
            time.sleep(0.01)

    ada = users[0]
    ada.publish_dataset(x="old")
    busy = []
    for number in range(0 if is_late else sum(ada.nthreads().values())):
        busy.append(ada.submit(occupy, number))
        eventually((tmp_path / f"busy-{number}").exists, PATIENCE)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(Job, "wait", interrupt)
        ada.publish_dataset(x="new", override=True)
    ada.status()
    (tmp_path / "open").touch()
    wait(busy)
    eventually(lambda: all(x.state in ("done", "failed") for x in ada.status().cluster.graphs))
    assert ada.get_dataset("x") == ("new" if is_late else "old")
