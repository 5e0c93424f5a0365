"""An analyst's script with a module of her own, which 2cd11efb ran to leave datasets and jobs.

Each rests on what the script had changed in that module. The tests run ``answers`` for the serial
values, so this must stay as it was when the states were made.
"""

import json
import os
import sys
import time
from pathlib import Path

import dask
import dask.array as da
import numpy as np

from tidegraph import Client

CODE = Path("/tmp/tidegraph-upgrade-code")  # recipes name it, so the tests put the module there too
MODULE = """
import enum
import functools
import os
from dataclasses import dataclass

import numpy as np

GAIN = 3
OPTIONS = {"offset": 0, "units": "K"}
WEIGHTS = np.ones(50_000)
MISSING = object()


class Kind(enum.Enum):
    RAIN = 1
    SNOW = 2


@dataclass
class Model:
    slope: float = 1.0


MODEL = Model()


def scale(x):
    return x * GAIN + OPTIONS["offset"]


def weigh(x):
    return x * WEIGHTS[x] * MODEL.slope


@functools.lru_cache
def baseline():
    return GAIN * 100


def anomaly(x):
    return x - baseline()


def reading(day):
    return Kind(1 + day % 2), MISSING if day == 2 else day * GAIN


def checked(total, flag):
    if os.path.exists(flag):
        raise ValueError("the input is broken")
    return total * GAIN
"""


def place_module() -> None:
    """Tests may do this side by side, and a later time would look like an edit."""
    CODE.mkdir(exist_ok=True)
    if not (file := CODE / "calibration.py").exists():
        (draft := CODE / f"draft-{os.getpid()}").write_text(MODULE)
        os.utime(draft, (1e9, 1e9))
        draft.rename(file)


def steps():
    """Each dataset, with the module as it was when that was published."""
    sys.path.append(str(CODE))
    module = __import__("calibration")
    x = da.arange(12, chunks=4)
    yield "as imported", x.map_blocks(module.scale)
    module.GAIN = 5
    module.OPTIONS["offset"] = 7
    yield "changed", x.map_blocks(module.scale)
    module.WEIGHTS[:] = np.arange(50_000) / 2
    module.MODEL.slope = 4.0
    yield "weighed", x.map_blocks(module.weigh, dtype="f8")
    module.baseline()
    module.GAIN = 6
    yield "cached", x.map_blocks(module.anomaly)
    yield "readings", [dask.delayed(module.reading)(day) for day in range(4)]


def described(name: str, value):
    if name != "readings":
        return value.tolist()
    module = sys.modules["calibration"]
    return [[kind is module.Kind.RAIN, None if x is module.MISSING else x] for kind, x in value]


def answers() -> dict:
    return {name: described(name, dask.compute(x, scheduler="sync")[0]) for name, x in steps()}


def publish(client: Client) -> dict[str, str]:
    for name, value in steps():
        client.publish_dataset(client.persist(value), name=name)
    module = sys.modules["calibration"]
    (flag := Path("broken").absolute()).touch()
    total = da.arange(12, chunks=4).map_blocks(module.scale).sum()
    jobs = {
        "done": client.submit(total, detach=True),
        "failed": client.submit(dask.delayed(module.checked)(total, str(flag)), detach=True),
    }
    while not all(job.done() for job in jobs.values()):
        time.sleep(0.1)
    flag.unlink()
    jobs["waiting"] = client.submit(module.scale, 1, resources={"GPU": 1}, detach=True)
    return {name: job.id for name, job in jobs.items()}


if __name__ == "__main__":
    place_module()
    match sys.argv[1:]:
        case ["answers"]:
            print(json.dumps(answers()))
        case ["read", cluster_file, *names]:  # with the module as its file has it
            sys.path.append(str(CODE))
            __import__("calibration")
            with Client(cluster_file, progress=False) as ada:
                found = {x: described(x, dask.compute(ada.get_dataset(x))[0]) for x in names}
            print(json.dumps(found))
        case []:
            with Client("ada.json", progress=False) as ada:
                Path("module-jobs.json").write_text(json.dumps(publish(ada)))
