"""A task's result keeps ``rng.normal``. Two tasks that call it silently get the same number.

With --control they call it through the generator, and are refused, as documented.
"""

import os
import sys

from kit import CONTROL, main_with_exit_hooks

import random

import dask
import numpy as np

from tidegraph import Client, TaskError


class Noise:
    def __init__(self, make, name):
        self.rng, self.name = make(1), name
        self.draw = getattr(self.rng, name)


def sample(noise, _):
    return getattr(noise.rng, noise.name)(0, 1) if CONTROL else noise.draw(0, 1)


def check():
    problems = []
    kinds = (np.random.default_rng, "normal"), (np.random.RandomState, "normal"), (random.Random, "gauss")
    with Client(n_workers=2, dashboard_address=None):
        for make, name in kinds:
            noise = dask.delayed(Noise)(make, name)
            draws = [dask.delayed(sample)(noise, i) for i in range(2)]
            serial = dask.compute(*draws, scheduler="sync")
            try:
                if sorted(ours := dask.compute(*draws)) != sorted(serial):
                    problems.append(f"{make.__name__}: {ours}, and serially {serial}")
            except TaskError as error:
                assert "random generator" in str(error)
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
