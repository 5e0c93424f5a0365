"""A deterministic future fails after one death if its class calls a script's cached function.

The result holds an object of the script's class, and so the ``cache`` or ``singledispatch`` function
that a method names. Its bytes depend on what the executor ran before, so when it is made again it
is taken for random. ``--control`` leaves the decorators out.
"""

import functools

import numpy as np
from kit import CONTROL
from kit.writers import Cluster, main

from tidegraph import TaskError, wait

cache = (lambda function: function) if CONTROL else functools.cache
singledispatch = (lambda function: function) if CONTROL else functools.singledispatch


@cache
def area_weights(size):
    return np.ones(size)


@singledispatch
def to_kelvin(value):
    return value + 273.15


class Field:
    def __init__(self, year):
        self.data = np.full(9000, year)


class Weighted(Field):
    def total(self):
        return self.data @ area_weights(len(self.data))


class Converted(Field):
    def total(self):
        return to_kelvin(self.data).sum()


def check(folder):
    wrong = []
    with Cluster(folder, 1) as cluster:
        for kind in (Weighted, Converted):

            def load(year, kind=kind):
                (field := kind(year)).total()
                return field

            with cluster.client() as client:
                wait(futures := [client.submit(load, 0)])
                wait(futures := futures + client.map(load, [1, 2, 3]))
                cluster.kill(cluster.workers[0])
                cluster.add_worker()
                for year in (3, 2, 1, 0):
                    try:
                        assert futures[year].result().total() == kind(year).total()
                    except TaskError as error:
                        wrong.append(f"{kind.__name__}({year}): {str(error).split(' ', 2)[2][:38]}")
    return "; ".join(wrong)


main(check)
