"""A function of the script or notebook comes back from a task as a copy, with its globals frozen.

Classes are matched up with the analyst's own, but functions are not. With --control it is a class.
"""

from kit import CONTROL, main_with_exit_hooks

import dask
import numpy as np
from sklearn.preprocessing import FunctionTransformer

from tidegraph import Client

SCALE = 1


def scaled(x):
    return x * SCALE


class Scaled:
    def __call__(self, x):
        return x * SCALE


def answers():
    global SCALE
    SCALE, one = 1, np.ones((1, 1))
    model = FunctionTransformer(Scaled() if CONTROL else scaled)
    fitted = dask.delayed(lambda m: m.fit(one))(model)
    back, kept = fitted.compute(), fitted.persist()
    key = Scaled if CONTROL else scaled
    scores = dict(dask.compute(dask.delayed(lambda f: (f, 0.9))(key)))
    SCALE = 2  # a later cell
    return {
        "model that came back": back.transform(one).item(),
        "model that was persisted": kept.transform(one).compute().item(),
        "score by function": scores.get(key),
    }


def check():
    with dask.config.set(scheduler="sync"):
        serial = answers()
    with Client(n_workers=2, dashboard_address=None):
        got = answers()
    return [f"{name}: {got[name]!r}, serially {serial[name]!r}" for name in got if got[name] != serial[name]]


if __name__ == "__main__":
    main_with_exit_hooks(check)
