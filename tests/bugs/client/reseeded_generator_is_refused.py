"""Tasks that set a shared Generator's state before they draw are refused. With --control the seed differs."""

import sys

from kit import CONTROL, main_with_exit_hooks

import dask
import numpy as np

from tidegraph import Client
from tidegraph.errors import TaskError


def check():
    rng = np.random.default_rng(0)
    start = np.random.default_rng(1 if CONTROL else 0).bit_generator.state

    def trial(scale):  # common random numbers. A Generator has no seed() or set_state()
        rng.bit_generator.state = start
        return scale * rng.random()

    trials = [dask.delayed(trial)(scale) for scale in range(4)]
    with Client(n_workers=1, dashboard_address=None):
        try:
            got = dask.compute(*trials)
        except TaskError as error:
            return [str(error)]
    serial = dask.compute(*trials, scheduler="sync")
    return [f"{got}, serially {serial}"] if got != serial else []


if __name__ == "__main__":
    main_with_exit_hooks(check)
