"""An object that a task makes keeps rng.normal, and cannot draw once it is back.

With --control the task is given a seed, and makes the generator itself.
"""

from kit import CONTROL, main_with_exit_hooks

import numpy as np

from tidegraph import Client, TaskError


class Noise:
    def __init__(self, rng):
        self.draw = np.random.default_rng(rng).normal


def check():
    with Client(n_workers=1, dashboard_address=None) as client:
        noise = client.submit(Noise, 1 if CONTROL else np.random.default_rng(1)).result()
    try:
        assert noise.draw() == Noise(1).draw()
    except AttributeError as error:
        return [repr(error)]


if __name__ == "__main__":
    main_with_exit_hooks(check)
