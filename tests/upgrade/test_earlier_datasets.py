"""The datasets and jobs in states of formats 3 to 5 open whole, and their recipes still hold.

If a change breaks these, mend the change or the migration. Never make the states again for that.
"""

import json

import dask
import numpy as np
import pytest

from tests.faults.rig import PATIENCE, Rig
from tests.upgrade import publisher
from tests.upgrade.make_states import CASES, LATER
from tests.upgrade.test_earlier_states import (
    assert_collectable,
    for_this_python,
    restart_with_todays_libraries,
    unpack,
    upgrade_in,
)
from tidegraph import Client
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.users import list_users

_CASES = for_this_python(*(case for case in CASES if case.startswith("datasets")))


def connect(rig: Rig, name: str, weights: dict | None = None) -> Client:
    users = {user.name: user for user in list_users(rig.cluster_file)}
    assert {x.name: x.weight for x in users.values()} == (weights or {"ada": 2, "grace": 1})
    ClusterFile.read(rig.cluster_file).issue(users[name].principal).write(rig.folder / name)
    return rig.connect(rig.folder / name)


def described(readings: list) -> list:
    return [(x.kind.name, x.amount, x.kelvin()) for x in readings]


def assert_datasets_are_whole(rig: Rig, serial: dict) -> None:
    grace, ada = connect(rig, "grace"), connect(rig, "ada")

    def fetched(name: str):
        return dask.compute(ada.get_dataset(name), scheduler=ada)[0]

    for name, expected in serial.items():
        if name in ("dataset", "frame"):
            assert fetched(name).equals(expected), name
        elif name == "objects":
            assert described(fetched(name)) == described(expected)
        else:
            np.testing.assert_equal(fetched(name), expected, name)
    np.testing.assert_equal(fetched("lazy"), np.arange(10) + 273)
    np.testing.assert_equal(fetched("shipped"), np.arange(10) * 3)
    assert fetched("plain") == {"a": [1, 2]}
    if (rig.folder / "noise.npy").exists():
        np.testing.assert_equal(np.stack(fetched("noise")), np.load(rig.folder / "noise.npy"))
    assert grace.list_datasets(owner="ada") == ("derived",)
    derived = grace.get_dataset("derived", owner="ada").compute(scheduler=grace)
    np.testing.assert_equal(derived, serial["array"] + 1)


@pytest.mark.parametrize("case", _CASES)
def test_datasets_and_jobs_outlast_an_upgrade(rig, case, capfd):
    """No worker has outlasted it, so each chunk is read from storage, or remade and compared."""
    ended = unpack(case, rig.folder)
    jobs = json.loads((rig.folder / "own-jobs.json").read_text())
    serial = {k: dask.compute(x, scheduler="sync")[0] for k, x in publisher.repeatable().items()}
    upgrade_in(rig, case)
    assert_collectable(ada := connect(rig, "ada"), ended)
    assert ada.job(jobs["done"]).result(PATIENCE) == serial["array"].sum()
    assert described(ada.job(jobs["objects"]).result(PATIENCE)) == described(serial["objects"])
    with pytest.raises(ValueError, match="the input is broken"):
        ada.job(jobs["failed"]).result(PATIENCE)
    rig.command("jobs", "--json", "--last=100")
    history = {job["job"]: job["state"] for job in json.loads(capfd.readouterr().out)}
    assert (history[jobs["done"]], history[jobs["failed"]]) == ("done", "failed")

    if CASES[case][0] in LATER:  # an earlier release's job may gain libraries
        restart_with_todays_libraries(rig)
    rig.add_worker("--resources=GPU=1")
    assert_datasets_are_whole(rig, serial)
    assert ada.job(jobs["waiting"]).result(PATIENCE) == 274
    (failed := ada.job(jobs["failed"])).retry()
    assert failed.result(PATIENCE) == 2776

    rig.restart()
    assert_datasets_are_whole(rig, serial)
    assert "Traceback" not in rig.messages()
