"""A script's subclass of a built-in type has its constructor run again, on what that produced.

A named tuple whose ``__new__`` turns degrees into radians is converted once more on every trip. An
exception that a task returns has its message formatted twice, or fails the graph if it takes two
arguments. A ``dict`` whose ``__setitem__`` converts does so again.
No fault is needed. ``--control`` runs it serially.
"""

import collections
import math

from kit import CONTROL, main_with_exit_hooks

import dask

from tidegraph import Client, TaskError


class Place(collections.namedtuple("Place", "lat lon")):
    def __new__(cls, lat, lon):
        return super().__new__(cls, math.radians(lat), math.radians(lon))


class Kelvins(dict):
    def __setitem__(self, name, celsius):
        super().__setitem__(name, celsius + 273)


def measure():
    kelvins = Kelvins()
    kelvins["Oslo"] = 7
    return kelvins


class NoData(Exception):
    def __init__(self, station):
        super().__init__(f"no data for {station}")


class Gap(Exception):
    def __init__(self, station, year):
        super().__init__(f"{station} lacks {year}")


def attempt(kind, *arguments):
    try:
        raise kind(*arguments)
    except kind as error:
        return error


def report(results):
    return [str(x) for x in results if isinstance(x, Exception)]


def check():
    serial = {"scheduler": "sync"} if CONTROL else {}
    wrong = []
    with Client(n_workers=1, progress=False):
        if (got := dask.delayed(Place)(60, 10).compute(**serial)) != Place(60, 10):
            wrong.append(f"{got}, and not {Place(60, 10)}")
        if (got := dask.delayed(measure)().compute(**serial)) != {"Oslo": 280}:
            wrong.append(f"{got}, and not 280")
        for kind, *arguments in [(NoData, "Oslo"), (Gap, "Oslo", 1990)]:
            wanted = str(kind(*arguments))
            tried = [dask.delayed(attempt)(kind, *arguments) for _ in range(2)]
            try:
                lines, error = dask.compute(dask.delayed(report)(tried), tried[0], **serial)
                got = [*lines, str(error)]
            except TaskError as error:
                got = str(error).splitlines()[0]
            if got != [wanted] * 3:
                wrong.append(f"{got}, and not {wanted!r}")
    return wrong


if __name__ == "__main__":
    main_with_exit_hooks(check)
