"""A kept model raises once the analyst has called a cached function, or read a sparse matrix.

Its method names a function with ``lru_cache(maxsize=1)`` that loads a grid of 3 MB. The analyst
looks at another year's grid, and from then on the model says that a global has changed. So it does
after ``.max()`` of a large sparse matrix, which sorts its indices. No answer has changed, and no
fault is needed. ``--control`` leaves those two reads out.
"""

import functools

import numpy as np
import scipy.sparse
from kit import CONTROL, main_with_exit_hooks

from tidegraph import Client, TaskError

WEIGHTS = scipy.sparse.coo_array(
    (np.ones(400_000), np.random.default_rng(0).integers(0, 999, (2, 400_000)))
)


@functools.lru_cache(maxsize=1)
def grid(year):
    return np.full(400_000, float(year))


class Gridded:
    def predict(self):
        return grid(2001).mean()


def weighted():
    return WEIGHTS.sum()


def check():
    problems = []
    grid(2001)
    with Client(n_workers=1, progress=False) as client:
        for kept, read in ((Gridded().predict, lambda: grid(2002)), (weighted, WEIGHTS.max)):
            future = client.scatter(kept)
            if not CONTROL:
                read()
            try:
                assert client.submit(lambda function: function(), future).result() == kept()
            except TaskError as error:
                problems.append(str(error))
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
