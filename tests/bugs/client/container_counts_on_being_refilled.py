"""Containers of an analyst's that used to arrive whole are now broken, or refused.

A subclass of ``dict`` or ``list`` is rebuilt from its raw storage, without the methods by which it
turns that into something that can travel: a map keyed by ``id`` misses every key, children lose the
parent that ``append`` gives them, and a map of weak references cannot be sent. A ``defaultdict`` is
judged by the first object of its class, so a later one is refused, or loses its attributes.
No fault is needed. ``--control`` runs it serially.
"""

import collections
import threading
import weakref

from kit import CONTROL, main_with_exit_hooks

import dask
import numpy as np

from tidegraph import Client, GraphError


class ByIdentity(dict):
    """Its keys need not be hashable."""

    def __setitem__(self, key, value):
        super().__setitem__(id(key), (key, value))

    def get(self, key, default=None):
        return super().get(id(key), (key, default))[1]

    def items(self):
        return list(super().values())


class Weak(dict):
    def __setitem__(self, key, value):
        super().__setitem__(key, weakref.ref(value))

    def __getitem__(self, key):
        return super().__getitem__(key)()

    def items(self):
        return [(key, self[key]) for key in self]


class Network(list):
    def append(self, station):
        station.network = self
        super().append(station)

    def extend(self, stations):
        for station in stations:
            self.append(station)


class Station:
    network = None

    def __getstate__(self):  # so that one station does not bring all the others
        return {name: x for name, x in vars(self).items() if name != "network"}


class Index(collections.defaultdict):
    def __init__(self, *_):
        super().__init__(list)
        self.extras = {}


class Other(Index):
    pass


def by_identity():
    weights, band = ByIdentity(), np.arange(3)
    weights[band] = 5
    return weights, band


def weak():
    table, station = Weak(), Station()
    table["a"] = station
    return table, station


def network():
    made = Network()
    made.extend([Station(), Station()])
    return made


def index(kind, **extras):
    made = kind()
    made.extras.update(extras)
    return made


def check():
    serial = {"scheduler": "sync"} if CONTROL else {}
    cases = [
        ("a map by identity", by_identity(), lambda x: x[0].get(x[1], 0)),
        ("a list that adopts", network(), lambda x: len(x[0].network or ())),
        ("a weak map", weak(), lambda x: x[0]["a"] is x[1]),
        ("a defaultdict", index(Index, scale=3), lambda x: x.extras.get("scale", 1)),
        ("then one with a lock", index(Index, lock=threading.Lock()), len),
        ("a defaultdict with a lock", index(Other, lock=threading.Lock()), len),
        ("then one without", index(Other, scale=3), lambda x: x.extras.get("scale", 1)),
    ]
    wrong = []
    with Client(n_workers=1, progress=False):
        for name, value, look in cases:
            try:
                got = dask.delayed(lambda value=value, look=look: look(value))().compute(**serial)
            except GraphError as error:
                got = error
            if got != look(value):
                wrong.append(f"{name}: {got}, and not {look(value)}")
    return wrong


if __name__ == "__main__":
    main_with_exit_hooks(check)
