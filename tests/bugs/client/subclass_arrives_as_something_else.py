"""Common subclasses of built-in types silently arrive as something else.

A ``defaultdict`` subclass without its own ``__init__`` loses its attributes. A ``dict`` that is its
own ``__dict__`` comes apart from it. A subclass of ``numpy.float64`` loses its class. A ``float``
gains the attributes that its ``__new__`` sets by default, and a ``str`` that keeps one object for
each value notes a value that nobody made (``--interned``), which may be refused instead.
No fault is needed. ``--control`` runs it serially.
"""

import collections
import sys

from kit import CONTROL, main_with_exit_hooks

import dask
import numpy as np

from tidegraph import Client, TaskError


class Histogram(collections.defaultdict):
    width = 1


class Settings(dict):
    def __init__(self, **named):
        super().__init__(**named)
        self.__dict__ = self


class Percent(np.float64):
    def __str__(self):
        return f"{self * 100:.0f}%"


class Reading(float):
    is_estimate = False

    def __new__(cls, value, error=None):
        made = super().__new__(cls, value)
        if error is None:
            made.is_estimate = True
        else:
            made.error = error
        return made


class Station(str):
    known = {}

    def __new__(cls, name):
        name = f"st-{name}"
        return cls.known.setdefault(name, super().__new__(cls, name))


def histogram():
    made = Histogram(int)
    made.width = 5
    return made


def changed(settings):
    settings["rate"] = 2
    return settings.rate


def check():
    serial = {"scheduler": "sync"} if CONTROL else {}
    cases = [
        ("a defaultdict's attribute", histogram, lambda x: x.width),
        ("a dict that is its own __dict__", lambda: Settings(rate=1), changed),
        ("a numpy number", lambda: Percent(0.5), str),
        ("a float", lambda: Reading(2, 0.1), lambda x: x.is_estimate),
    ]
    if "--interned" in sys.argv:
        cases = [("a table of strings", lambda: Station("a"), lambda _: sorted(Station.known))]
    wrong = []
    with Client(n_workers=1, progress=False):
        for name, make, look in cases:
            wanted = look(make())
            try:
                got = look(dask.delayed(make)().compute(**serial))
            except TaskError as error:
                if "--interned" not in sys.argv or "a copy of a Station differs from its original" not in str(error):
                    raise
                continue
            if got != wanted:
                wrong.append(f"{name}: {got}, and not {wanted}")
    return wrong


if __name__ == "__main__":
    main_with_exit_hooks(check)
