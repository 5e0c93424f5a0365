"""A script's class has other attributes in a task: sorted by name, and some left out.

Code that lists ``vars(cls)`` gets alphabetical order, so columns are silently swapped. An attribute
that is the same object as a base's is dropped, so with two bases another value is inherited.
A nested class loses its qualified name, and one registered with ``collections.abc`` is not.
``--registered`` tries another module's. No fault is needed. ``--control`` runs it serially.
"""

import collections.abc
import io
import sys
import typing

from kit import CONTROL, main_with_exit_hooks

import dask

from tidegraph import Client


class Column:
    def __init__(self, kind):
        self.kind = kind


class Record:
    year = Column(int)
    month = Column(int)
    day = Column(int)

    class Part:
        pass


def parse(line):
    names = [name for name, x in vars(Record).items() if isinstance(x, Column)]
    return sorted(zip(names, line.split(","), strict=True))


class Sensor:
    scale = 1000


class Thermometer(Sensor):
    pass


class Raw:
    scale = 1


class RawThermometer(Thermometer, Raw):
    scale = 1


class Dated(typing.TypedDict):
    year: int


class Named(Dated, total=False):
    name: str


class Track:
    pass


collections.abc.Sequence.register(Track)
io.IOBase.register(Track)


def check():
    serial, wrong = {"scheduler": "sync"} if CONTROL else {}, []
    cases = {
        "the order of attributes": lambda: parse("2020,7,31"),
        "an attribute like a base's": lambda: 20 * RawThermometer().scale,
        "a derived TypedDict": lambda: (list(Named.__annotations__), Named.__optional_keys__),
        "a nested class's name": lambda: Record.Part.__qualname__,
        "a registered class": lambda: isinstance(Track(), collections.abc.Sequence),
    }
    if "--registered" in sys.argv:
        cases = {"a class in another register": lambda: isinstance(Track(), io.IOBase)}
    with Client(n_workers=1, progress=False):
        for name, task in cases.items():
            if (got := dask.delayed(task)().compute(**serial)) != task():
                wrong.append(f"{name}: {got}, and not {task()}")
    return wrong


if __name__ == "__main__":
    main_with_exit_hooks(check)
