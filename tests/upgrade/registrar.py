"""An analyst's script whose modules' imports rest on each other, which 2cd11efb ran.

It must stay as it was when the states were made.
"""

import json
import os
import sys
from pathlib import Path

from tidegraph import Client

CODE = Path("/tmp/tidegraph-upgrade-code")  # recipes name it, so the tests put the modules there
MODULES = {
    "lab_options": """
YEAR = 1
STEPS = {"all": []}


def steps():
    return STEPS, YEAR
""",
    "lab_names": """
NAMES = []


def register(name):
    if name in NAMES:
        raise ValueError("it is already registered")
    NAMES.append(name)
""",
    "lab_tables": """
import os
import tempfile

import pandas as pd

import lab_names
import lab_options

lab_names.register("tables")
lab_options.STEPS["all"].append("tables")
SCRATCH = tempfile.gettempdir()
BY_YEAR = pd.Series(range(200_000)).astype(float) * 0 + lab_options.YEAR
BY_LEVEL = BY_YEAR * 0 + int(os.environ.get("LAB_LEVEL", 0))
LOG = None


def single(kind):
    made = []

    def get():
        if not made:
            made.append(kind())
        return made[0]

    return get


@single
class Model:
    slope = 1


def tables():
    year, level = float(BY_YEAR[0]), float(BY_LEVEL[0])
    return year, level, lab_names.NAMES, lab_options.steps(), Model().slope, LOG.write("x")
""",
    "lab_late": """
def late():
    import lab_options

    lab_options.YEAR = 9
    import lab_tables

    return lab_options.steps(), float(lab_tables.BY_YEAR[0])
""",
}


def place_modules() -> None:
    """Tests may do this side by side, and a later time would look like an edit."""
    CODE.mkdir(exist_ok=True)
    for name, text in MODULES.items():
        if not (file := CODE / f"{name}.py").exists():
            (draft := CODE / f"{name}-{os.getpid()}").write_text(text)
            os.utime(draft, (1e9, 1e9))
            draft.rename(file)


if __name__ == "__main__":
    place_modules()
    sys.path.append(str(CODE))
    options = __import__("lab_options")
    options.YEAR, os.environ["LAB_LEVEL"] = 2, "5"
    tables, late = __import__("lab_tables"), __import__("lab_late")
    options.YEAR = 3
    del os.environ["LAB_LEVEL"]
    tables.Model().slope = 4
    with open(CODE / "run.log", "a") as tables.LOG, Client("ada.json", progress=False) as ada:
        calls = tables.tables, late.late
        jobs = {x.__name__: ada.submit(x, resources={"GPU": 1}, detach=True).id for x in calls}
        Path("module-jobs.json").write_text(json.dumps(jobs))
