"""Two methods of one object have the same decorator. Only one draws from self.rng, once: it is refused.

With --control the methods have no decorator.
"""

import functools
import sys

from kit import CONTROL, main_with_exit_hooks

import dask
import numpy as np

from tidegraph import Client
from tidegraph.errors import TaskError


def logged(method):
    @functools.wraps(method)
    def wrapper(*args, **kwargs):
        return method(*args, **kwargs)

    return method if CONTROL else wrapper


class Experiment:
    def __init__(self):
        self.rng = np.random.default_rng(0)

    @logged
    def load(self):
        return 1

    @logged
    def add_noise(self, data):
        return data + self.rng.random()


def answer():
    experiment = Experiment()
    return dask.delayed(experiment.add_noise)(dask.delayed(experiment.load)()).compute()


def check():
    with dask.config.set(scheduler="sync"):
        wanted = answer()
    with Client(n_workers=1, dashboard_address=None):
        try:
            got = answer()
        except TaskError as error:
            return [str(error)[:300]]
    return [] if got == wanted else [f"{got}, serially {wanted}"]


if __name__ == "__main__":
    main_with_exit_hooks(check)
