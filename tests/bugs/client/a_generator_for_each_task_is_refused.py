"""rngs = default_rng(0).spawn(4), and task i draws from rngs[i]: it is refused, and told to use spawn().

With --control each task is passed its generator as an argument.
"""

import sys

from kit import CONTROL, main_with_exit_hooks

import dask
import dask.array as da
import numpy as np

from tidegraph import Client
from tidegraph.errors import TaskError


def by_blocks(_):
    rngs = np.random.default_rng(0).spawn(4)

    def add_noise(block, block_id=None):
        return block + rngs[block_id[0]].random(block.shape)

    return list(da.zeros(4, chunks=1).map_blocks(add_noise, meta=np.empty(0)).compute())


def by_map(mapper):
    rngs = np.random.default_rng(0).spawn(4)
    if CONTROL:
        return mapper(lambda rng: rng.random(), rngs)
    return mapper(lambda member: rngs[member].random(), range(4))


def check():
    ways, problems = [by_map] if CONTROL else [by_blocks, by_map], []
    with dask.config.set(scheduler="sync"):
        serial = [way(lambda *a: list(map(*a))) for way in ways]
    with Client(n_workers=1, dashboard_address=None) as client:
        for way, wanted in zip(ways, serial):
            try:
                if (got := way(lambda *a: client.gather(client.map(*a)))) != wanted:
                    problems.append(f"{way.__name__}: {got}, serially {wanted}")
            except TaskError as error:
                problems.append(f"{way.__name__}: {error}")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
