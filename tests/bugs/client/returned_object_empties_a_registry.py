"""A script's subclass that registers itself is replaced, in that registry, by an empty class.

Whenever a copy of the subclass arrives, a bare class of its name is made first, which runs the
base's ``__init_subclass__``. So ``Index.known["Total"]`` loses its own methods, in tasks and also
in the analyst's own process once a result has held such an object. ``--subclasses`` also shows that
``__subclasses__()`` is empty in a task. No fault is needed. ``--control`` runs it serially.
"""

import sys
from typing import ClassVar

from kit import CONTROL, main_with_exit_hooks

import dask

from tidegraph import Client, TaskError


class Index:
    known: ClassVar = {}

    def __init_subclass__(cls):
        Index.known[cls.__name__] = cls

    def of(self, values):
        return sum(values) / len(values)


class Total(Index):
    def of(self, values):
        return sum(values)


class Check:
    pass


class Negative(Check):
    def fails(self, value):
        return value < 0


def by_name(name, values):
    return Index.known[name]().of(values)


def by_both(index, name, values):
    return index.of(values), Index.known[name]().of(values)


def make(name):
    return Index.known[name]()


def failures(value):
    return sum(kind().fails(value) for kind in Check.__subclasses__())


def check():
    serial = {"scheduler": "sync"} if CONTROL else {}
    values, wrong = [1, 2, 3], []

    def computed(function, *arguments):
        return dask.delayed(function)(*arguments).compute(**serial)

    with Client(n_workers=1, progress=False):
        made = dask.delayed(make)("Total")
        if (got := computed(by_both, made, "Total", values)) != (6, 6):
            wrong.append(f"a task gave {got}, not (6, 6)")
        computed(make, "Total")
        if (got := by_name("Total", values)) != 6:
            wrong.append(f"after a result came back, the script's own call gave {got}, not 6")
        if (got := computed(by_name, "Total", values)) != 6:
            wrong.append(f"and a later graph gave {got}, not 6")
        try:
            if "--subclasses" in sys.argv and (got := computed(failures, -1)) != 1:
                wrong.append(f"a task that goes through __subclasses__() gave {got}, not 1")
        except TaskError as error:
            if "Check's subclass Negative was not sent to this task" not in str(error):
                raise
    return wrong


if __name__ == "__main__":
    main_with_exit_hooks(check)
