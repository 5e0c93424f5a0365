"""A bag's ``groupby`` gives one key several groups, if the key's class is the script's.

A key's partition comes from its token, which is a hash of its pickle, and that holds the whole
class. The class pickles otherwise in a process that has had it in a value, such as a persisted
partition, than where it came with a recipe. No fault is needed. ``--control`` runs it serially.
"""

import contextlib
import enum

from kit import CONTROL, main_with_exit_hooks

import dask
import dask.bag as db

from tidegraph import Client

LABELS = {1: "rain", 2: "snow", 3: "hail"}


def label_of(code):
    return LABELS[code]


class Kind(enum.Enum):
    RAIN, SNOW, HAIL = 1, 2, 3

    def label(self):
        return label_of(self.value)


class Station:
    def __init__(self, number):
        self.number = number

    def __eq__(self, other):
        return self.number == other.number

    def __hash__(self):
        return self.number

    def label(self):
        return label_of(self.number)


def sizes(kind):
    def records(first):
        numbers = db.from_sequence(range(first, first + 24), npartitions=4)
        return numbers.map(lambda i: {"key": kind(i % 3 + 1), "n": i})

    both = db.concat([records(0).persist(), records(24)])
    return sorted(both.groupby(lambda x: x["key"]).map(lambda group: len(group[1])).compute())


def check():
    serial = dask.config.set(scheduler="sync") if CONTROL else contextlib.nullcontext()
    with serial, contextlib.nullcontext() if CONTROL else Client(n_workers=2, progress=False):
        found = {kind.__name__: sizes(kind) for kind in (Kind, Station)}
    return [f"{name}: groups of {got}, and not three of 16" for name, got in found.items() if got != [16] * 3]


if __name__ == "__main__":
    main_with_exit_hooks(check)
