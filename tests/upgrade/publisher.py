"""An analyst's script, which an earlier release ran to leave datasets and jobs in a state.

The tests import it for the serial answers, so it must stay as it was when the states were made.
"""

import enum
import json
import os
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import xarray as xr

from tidegraph import Client, at_most_once

OFFSET = 273.0
LENGTH = 200_000  # enough for values to be handed over inside units


class Kind(enum.Enum):
    RAIN = 1
    SNOW = 2


@dataclass
class Reading:
    kind: Kind
    amount: float

    def kelvin(self):
        return self.amount + OFFSET


def warm(block):
    return block + OFFSET


def load(day):
    return {"data": np.arange(float(LENGTH)) + day, "units": "K"}


def convert(record):
    return {"data": record["data"] - OFFSET, "units": "C"}


def annotate(record):
    """Its pickle shows whether its input's keys are the strings that this code names."""
    return {"data": record["data"] - OFFSET, "units": "C", "source": record}


def table(day):
    times = pd.date_range("2001-01-01", periods=LENGTH // 10, freq="h")
    return pd.DataFrame({"time": times, "site": f"s{day}", "t": np.arange(len(times)) + day / 2})


def in_kelvin(frame):
    return frame.assign(k=frame.t + OFFSET)


def reading(number):
    return Reading(Kind(1 + number % 2), number / 2)


def noise():
    return np.frombuffer(os.urandom(8000), "u1").copy()


def checked(total, flag):
    if os.path.exists(flag):
        raise ValueError("the input is broken")
    return total + 1


def repeatable() -> dict:
    x = da.arange(6 * LENGTH, chunks=LENGTH, dtype="f8").map_blocks(warm) * 2
    loaded = [dask.delayed(load)(day) for day in range(12)]
    return {
        "array": x,
        "reduced": (x - x.mean()).reshape(6, LENGTH).rechunk((6, LENGTH // 4)).std(axis=0),
        "dataset": xr.Dataset({"t": ("time", x, {"units": "K"})}).coarsen(time=10).mean(),
        "frame": dd.from_map(table, range(4)).map_partitions(in_kelvin),
        "records": [dask.delayed(convert)(each) for each in loaded],
        "nested records": [dask.delayed(annotate)(each) for each in loaded],
        "nested record": dask.delayed(annotate)(loaded[0]),
        "objects": db.from_sequence(range(100), npartitions=4).map(reading),
    }


def publish(client: Client, has_storage: bool) -> None:
    for name, value in repeatable().items():
        client.publish_dataset(client.persist(value), name=name)
    client.publish_dataset(lazy=da.arange(10, chunks=5).map_blocks(warm), plain={"a": [1, 2]})
    client.publish_dataset(derived=client.get_dataset("array") + 1, readers=["grace"])
    Path("gauges.py").write_text("GAIN = 3\n\n\ndef scale(x):\n    return x * GAIN\n")
    sys.path.append(os.getcwd())
    gauges = __import__("gauges")
    scaled = da.arange(10, chunks=5).map_blocks(gauges.scale)
    client.publish_dataset(shipped=client.persist(scaled, modules=[gauges]))
    sys.path.pop()
    if has_storage:
        kept = client.persist([dask.delayed(noise)(), dask.delayed(at_most_once(noise))()])
        client.publish_dataset(noise=kept)
        np.save("noise.npy", np.stack(dask.compute(*kept)))


def leave_jobs(client: Client) -> dict[str, str]:
    (flag := Path("broken").absolute()).touch()
    total = da.arange(10, chunks=5).map_blocks(warm).sum()
    jobs = {
        "failed": client.submit(dask.delayed(checked)(total, str(flag)), detach=True),
        "done": client.submit(client.get_dataset("array").sum(), detach=True),
        "objects": client.submit(repeatable()["objects"], detach=True),
    }
    while not all(job.done() for job in jobs.values()):
        time.sleep(0.1)
    flag.unlink()
    jobs["waiting"] = client.submit(warm, 1, resources={"GPU": 1}, detach=True)
    return {name: job.id for name, job in jobs.items()}


if __name__ == "__main__":
    with Client("ada.json", progress=False) as ada:
        publish(ada, has_storage=Path("checkpoints").exists())
        Path("own-jobs.json").write_text(json.dumps(leave_jobs(ada)))
