"""Tasks given delayed(rng) or scatter(rng) silently draw the same numbers. With --control it is a bare argument."""

import sys

from kit import CONTROL, main_with_exit_hooks

import dask
import numpy as np

from tidegraph import Client
from tidegraph.errors import TaskError


def draw(rng, _):
    return rng.random()


def check():
    problems = []
    with Client(n_workers=1, dashboard_address=None) as client:

        def by_delayed(rng):
            rng = rng if CONTROL else dask.delayed(rng)
            return dask.compute(*[dask.delayed(draw)(rng, i) for i in range(4)])

        def by_scatter(rng):
            rng = rng if CONTROL else client.scatter(rng)
            return client.gather(client.map(draw, [rng] * 4, range(4)))

        for way in by_delayed, by_scatter:
            try:
                if len(set(drawn := way(np.random.default_rng(0)))) < 4:
                    problems.append(f"{way.__name__}: {drawn}")
            except TaskError as error:
                assert "random generator" in str(error)
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
