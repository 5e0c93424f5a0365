"""An analyst's script, which earlier releases ran to publish a value of each kind.

The states keep only their recipes and fingerprints. This must stay as it was when those were made.
"""

import abc
import collections
import dataclasses
import datetime
import decimal
import enum
import fractions
import functools
import json
import pathlib
import re
import typing
import uuid

import dask
import numpy as np
import pandas as pd
import xarray as xr

from tidegraph import Client

MISSING = object()
GAIN = 3


@dataclasses.dataclass
class Fit:
    slope: float
    notes: list = dataclasses.field(default_factory=list)


@dataclasses.dataclass(frozen=True, slots=True)
class Site:
    name: str


class Reading(typing.NamedTuple):
    day: int
    amount: float = 0.0


class Kind(enum.Enum):
    RAIN = 1
    SNOW = 2


class Model(abc.ABC):
    @abc.abstractmethod
    def predict(self, x): ...


class Line(Model):
    def predict(self, x):
        return x * GAIN


class Readings(list):
    unit = "K"


class GapError(ValueError):
    def __init__(self, year):
        super().__init__(f"no data for {year}")
        self.year = year


def scale(x):
    return x * GAIN


def local_object():
    class Local:
        size = 3

    return Local()


def closure():
    offset = 7
    return lambda x: scale(x) + offset


def caught(function, *arguments):
    try:
        function(*arguments)
    except Exception as error:
        return error


def gap():
    raise GapError(1990)


def chained():
    try:
        float("n/a")
    except ValueError as error:
        raise KeyError("row 3") from error


def frame():
    days = pd.date_range("2001-01-01", periods=4, tz="UTC")
    return pd.DataFrame({"t": [1.5, np.nan, 2, 3], "site": pd.Categorical([*"abab"])}, index=days)


MAKERS = {
    "dataclass": lambda: Fit(2.0, ["a"]),
    "slots": lambda: Site("Oslo"),
    "named tuple": lambda: Reading(1),
    "bare named tuple": lambda: collections.namedtuple("Pair", "a b")(1, 2),
    "enum": lambda: Kind.SNOW,
    "abstract": Line,
    "subclass": lambda: Readings([1, 2]),
    "several classes": lambda: [Fit(1.0), Reading(2), Line(), Kind.RAIN],
    "local class": local_object,
    "function": lambda: scale,
    "closure": closure,
    "partial": lambda: functools.partial(scale, 2),
    "sentinel": lambda: MISSING,
    "containers": lambda: [{"a": (1, 2.5)}, {3, 4}, frozenset("x"), collections.Counter("aab")],
    "standard": lambda: [
        *(datetime.datetime(2001, 2, 3), decimal.Decimal("1.5"), fractions.Fraction(1, 3)),
        *(pathlib.PurePath("/a"), re.compile("a+"), uuid.UUID(int=5), range(3), float("nan")),
    ],
    "arrays": lambda: [np.ma.masked_less([1, 2], 2), np.ones((2, 3)).T, np.zeros(2, "i4,f8")],
    "generator": lambda: np.random.default_rng(1),
    "frame": frame,
    "dataset": lambda: xr.Dataset({"t": ("day", [1.0, 2.0], {"units": "K"})}, {"day": [1, 2]}),
}
ERRORS = {
    "error": lambda: ValueError("row 3 has no date"),
    "caught error": lambda: caught(float, "n/a"),
    "chained error": lambda: caught(chained),
    "library's error": lambda: caught(json.loads, "{"),
    "script's error": lambda: caught(gap),
    "several errors": lambda: [caught(gap), caught(float, "n/a"), caught({}.pop, 1)],
}


def with_ballast(make):
    """So that the scheduler does not keep it."""
    return make(), np.zeros(5000)


def first(pair):
    return pair[0], pair[1] + 1


def publish(client: Client, makers: dict, label: str = "") -> None:
    for name, make in makers.items():
        made = dask.delayed(with_ballast)(make)
        (kept := client.persist(made)).compute()
        client.publish_dataset(kept, name=name + label)
    passed_on = dask.delayed(first)(dask.delayed(with_ballast)(next(iter(makers.values()))))
    (kept := client.persist(passed_on)).compute()
    client.publish_dataset(kept, name=f"{next(iter(makers))}{label}, passed on")


if __name__ == "__main__":
    with Client("ada.json", progress=False) as ada:
        publish(ada, MAKERS)
        publish(ada, ERRORS)
        for function in gap, chained, functools.partial(json.loads, "{"):
            caught(dask.delayed(function)().compute)
        publish(ada, ERRORS, " after failures")
