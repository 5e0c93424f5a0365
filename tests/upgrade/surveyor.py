"""An analyst's script whose module has sets and other containers, which 2cd11efb ran.

It must stay as it was when the states were made.
"""

import json
import os
import sys
from pathlib import Path

import dask

from tidegraph import Client

CODE = Path("/tmp/tidegraph-upgrade-code")  # recipes name it, so the tests put the module there too
MODULE = """
import collections
import configparser
import sqlite3

import numpy as np

SITES = {f"site{n}" for n in range(40)}
COLUMNS = list(SITES)
FIXED = frozenset(f"fixed{n}" for n in range(40))
INDEX = {name: n for n, name in enumerate(FIXED)}
LONE = {f"lone{n}" for n in range(53)}


class Doubled(dict):
    def __setitem__(self, key, value):
        super().__setitem__(key, 2 * value)


GAINS = Doubled()
GAINS["rain"] = 1
COUNTS = collections.Counter(["rain", "rain", "snow"])
SETTINGS = configparser.ConfigParser()
BASE = np.arange(4)
VIEW = BASE[:2]
STATIONS = sqlite3.connect(":memory:", check_same_thread=False)
STATIONS.execute("create table heights (metres)")
SPARE = 1


def survey():
    return {
        "in order": [
            list(SITES) == COLUMNS,
            list(SITES.copy()) == COLUMNS,
            [INDEX[name] for name in FIXED] == list(range(40)),
        ],
        "gains": dict(GAINS),
        "counts": [*COUNTS.items(), *GAINS],
        "settings": dict(SETTINGS["grid"]),
        "view": [VIEW.tolist(), VIEW.base is BASE],
        "heights": STATIONS.execute("select * from heights").fetchall(),
        "lone": list(LONE),
    }


def has_spare():
    return "SPARE" in globals()
"""


def place_module() -> None:
    """Tests may do this side by side, and a later time would look like an edit."""
    CODE.mkdir(exist_ok=True)
    if not (file := CODE / "sites.py").exists():
        (draft := CODE / f"sites-{os.getpid()}").write_text(MODULE)
        os.utime(draft, (1e9, 1e9))
        draft.rename(file)


if __name__ == "__main__":
    place_module()
    sys.path.append(str(CODE))
    sites = __import__("sites")
    sites.GAINS["snow"] = 5
    sites.SETTINGS["grid"] = {"step": "2"}
    sites.BASE += 1
    sites.STATIONS.execute("insert into heights values (7)")
    sites.STATIONS.commit()
    del sites.SPARE
    with Client("ada.json", progress=False) as ada:
        ada.publish_dataset(survey=(kept := ada.persist(dask.delayed(sites.survey)())))
        Path("survey.json").write_text(json.dumps(kept.compute()))
        calls = sites.survey, sites.has_spare
        jobs = {x.__name__: ada.submit(x, resources={"GPU": 1}, detach=True).id for x in calls}
        Path("module-jobs.json").write_text(json.dumps(jobs))
