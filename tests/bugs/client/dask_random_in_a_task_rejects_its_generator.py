"""da.random.default_rng(rng) fails in a task. With --control it is given a seed."""

from kit import CONTROL, main_with_exit_hooks

import numpy as np

from tidegraph import Client, TaskError


def total(rng):
    import dask.array as da

    return float(da.random.default_rng(rng).random(4, chunks=2).sum().compute(scheduler="sync"))


def check():
    expected = total(np.random.default_rng(1))
    with Client(n_workers=1, dashboard_address=None) as client:
        try:
            assert client.submit(total, 1 if CONTROL else np.random.default_rng(1)).result() == expected
        except TaskError as error:
            return [str(error)]


if __name__ == "__main__":
    main_with_exit_hooks(check)
