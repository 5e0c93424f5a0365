"""A shared generator gives every call the same numbers, with no error, if numba or scipy's QMC draws.

With --control the calls use rng.random, and are refused.
"""

from kit import CONTROL, main_with_exit_hooks

import numba
import numpy as np
from scipy.stats import qmc

from tidegraph import Client, TaskError


def compiled(rng):
    return numba.njit(lambda rng: rng.random())(rng)


def hypercube(rng):
    return qmc.LatinHypercube(1, rng=rng).random(1).item()


def check():
    problems = []
    with Client(n_workers=1, dashboard_address=None) as client:
        for draw in [lambda rng: rng.random()] if CONTROL else [compiled, hypercube]:
            for way in ("submit", "map"):
                rng = np.random.default_rng(0)
                futures = client.map(draw, [rng] * 3) if way == "map" else [client.submit(draw, rng) for _ in range(3)]
                try:
                    if len(set(got := client.gather(futures))) < 3:
                        problems.append(f"{draw.__name__} by {way}: {got}")
                except TaskError:
                    pass
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
