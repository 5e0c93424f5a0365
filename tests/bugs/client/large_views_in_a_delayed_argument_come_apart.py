"""An object's array and a view of it come apart in ``delayed``, once the array is over 16 KiB.

A model keeps its parameters in one vector, and its weights as a view of that. A step on the vector
then silently leaves the weights as they were. The same call is right with a smaller model, and
through ``submit``. ``--control`` uses the smaller model.
"""

import dask
import numpy as np
from kit import CONTROL, main_with_exit_hooks

from tidegraph import Client


class Model:
    def __init__(self, size):
        self.parameters = np.zeros(2 * size)
        self.weights = self.parameters[:size]


def train(model):
    model.parameters += 1
    return float(model.weights.mean())


def check():
    size = 100 if CONTROL else 5000
    with Client(n_workers=1, progress=False) as client:
        found = {
            "submit": client.submit(train, Model(size)).result(),
            "delayed": dask.delayed(train)(Model(size)).compute(),
        }
    return [f"{way} gave {mean}, not 1.0" for way, mean in found.items() if mean != 1.0]


if __name__ == "__main__":
    main_with_exit_hooks(check)
