"""Values whose constructors rebuild their attributes can no longer be unpickled.

A ``str`` hashes by what its ``__new__`` has set, and is a key of its neighbours' dictionaries.
A ``Counter`` makes a helper that forwards attributes, which pickles but does not unpickle.
No fault is needed. ``--control`` runs them serially.
"""

import collections

from kit import CONTROL, main_with_exit_hooks

import dask

from tidegraph import Client
from tidegraph.errors import TaskError


class Station(str):
    def __new__(cls, name):
        made = super().__new__(cls, name)
        made.folded, made.distances = name.casefold(), {}
        return made

    def __hash__(self):
        return hash(self.folded)

    def __eq__(self, other):
        return self.folded == other.casefold()


class Forwarder:
    def __init__(self, target):
        self.target = target

    def __getattr__(self, name):
        return getattr(self.target, name)


class Words(collections.Counter):
    def __init__(self, *given):
        super().__init__(*given)
        self.notes = Forwarder([])


def network():
    first, second = Station("Oslo"), Station("Bergen")
    first.distances[second] = second.distances[first] = 305
    return first


def check():
    serial = {"scheduler": "sync"} if CONTROL else {}
    cases = [
        ("linked names", network, lambda x: x.distances["bergen"]),
        ("a counter", lambda: Words("aab"), lambda x: (x["a"], x.notes.count(1))),
    ]
    wrong = []
    with Client(n_workers=1, progress=False):
        for name, make, look in cases:
            try:
                got = look(dask.delayed(make)().compute(**serial))
            except (TaskError, AttributeError, RecursionError) as error:
                got = str(error).splitlines()[0]
            if got != (wanted := look(make())):
                wrong.append(f"{name}: {got}, and not {wanted}")
    return wrong


if __name__ == "__main__":
    main_with_exit_hooks(check)
