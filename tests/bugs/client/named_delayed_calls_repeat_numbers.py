"""A loop of ``delayed`` calls that are named or pure silently draws the same numbers every time.

Each call is given the script's one generator, and is computed by itself. Serially each draws new
numbers, and a plain ``delayed`` call is refused here. No fault is needed. ``--control`` leaves out
``dask_key_name`` and ``pure``.
"""

import dask
import numpy as np
from kit import CONTROL, main_with_exit_hooks

from tidegraph import Client, TaskError


def simulate(generator, scenario):
    return generator.random()


def named(generator, scenario):
    name = {} if CONTROL else {"dask_key_name": f"scenario-{scenario}"}
    return dask.delayed(simulate)(generator, scenario, **name)


def pure(generator, scenario):
    return dask.delayed(simulate, pure=not CONTROL)(generator, scenario)


def check():
    problems = []
    with Client(n_workers=1, progress=False):
        for make in (named, pure):
            generator = np.random.default_rng(0)
            serial = [make(generator, each).compute(scheduler="sync") for each in range(3)]
            generator = np.random.default_rng(0)
            try:
                found = [make(generator, each).compute() for each in range(3)]
            except TaskError:
                continue
            if found != serial:
                problems.append(f"{make.__name__}: {found}, and serially {serial}")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
