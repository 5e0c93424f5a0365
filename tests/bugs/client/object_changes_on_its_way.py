"""Objects of ordinary classes silently change on their way between tasks.

A class with ``__slots__`` has its ``__setattr__`` run again on what that produced. A subclass of
``Counter``, ``datetime`` or ``Decimal`` loses its attributes, though it has no constructor of its own.
An exception that a task returns loses its cause (``--cause``).
No fault is needed. ``--control`` runs it serially.
"""

import collections
import datetime
import decimal
import sys

from kit import CONTROL, main_with_exit_hooks

import dask

from tidegraph import Client


class Reading:
    __slots__ = ("kelvins",)

    def __setattr__(self, name, celsius):
        super().__setattr__(name, celsius + 273)


class Histogram(collections.Counter):
    width = 1


class Moment(datetime.datetime):
    uncertainty = 0


class Money(decimal.Decimal):
    currency = "USD"


def having(made, name, value):
    setattr(made, name, value)
    return made


def attempt():
    try:
        try:
            return {}["Oslo"]
        except KeyError as error:
            raise RuntimeError("no data") from error
    except RuntimeError as error:
        return error


def check():
    serial, wrong = {"scheduler": "sync"} if CONTROL else {}, []
    cases = {
        "kelvins": lambda: having(Reading(), "kelvins", 7),
        "width": lambda: having(Histogram("aab"), "width", 5),
        "uncertainty": lambda: having(Moment(2020, 1, 1), "uncertainty", 60),
        "currency": lambda: having(Money("1.5"), "currency", "EUR"),
    }
    if "--cause" in sys.argv:
        cases = {"__cause__": attempt}
    with Client(n_workers=1, progress=False):
        for name, make in cases.items():
            got = repr(getattr(dask.delayed(make)().compute(**serial), name))
            if got != (wanted := repr(getattr(make(), name))):
                wrong.append(f"{name} is {got}, and not {wanted}")
    return wrong


if __name__ == "__main__":
    main_with_exit_hooks(check)
