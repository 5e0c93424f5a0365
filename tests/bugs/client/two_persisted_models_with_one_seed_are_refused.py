"""Two objects with generators of their own, of one seed, are persisted apart and used together.

The second to draw is refused. With --control their seeds differ.
"""

from kit import CONTROL, main_with_exit_hooks

import dask
import numpy as np

from tidegraph import Client, TaskError


class Simulation:
    def __init__(self, seed):
        self.rng = np.random.default_rng(seed)


def configured(simulation, drift):
    simulation.drift = drift
    return simulation


def simulate(simulation):
    return simulation.drift + simulation.rng.normal()


def answer():
    baseline = dask.delayed(configured)(Simulation(42), 0.0).persist()
    scenario = dask.delayed(configured)(Simulation(43 if CONTROL else 42), 1.5).persist()
    return dask.compute(dask.delayed(simulate)(baseline), dask.delayed(simulate)(scenario))


def check():
    with dask.config.set(scheduler="sync"):
        serial = answer()
    with Client(n_workers=2, dashboard_address=None):
        try:
            assert answer() == serial
        except TaskError as error:
            return [f"right code is refused: {str(error)[:160]}"]


if __name__ == "__main__":
    main_with_exit_hooks(check)
