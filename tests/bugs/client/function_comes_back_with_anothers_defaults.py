"""A script's function comes back as a later one of the same name and code, with that one's defaults.

With --control the functions are closures, and the attribute is set before the task.
"""

from kit import CONTROL, main_with_exit_hooks

import dask

from tidegraph import Client

MODELS = []
for factor in (1, 2, 3):

    def scale(x, factor=factor):  # the usual way to bind a loop's variable
        return x * factor

    function = (lambda k: lambda x: x * k)(factor) if CONTROL else scale
    MODELS.append(dask.delayed(dict)(transform=function))


def predict(x):
    return x * predict.weight


def fit(function):
    function.weight = 3
    return function


def answers():
    predict.weight = 3 if CONTROL else 1
    return {
        "defaults": [model["transform"](10) for model in dask.compute(*MODELS)],
        "an attribute that the task set": dask.delayed(fit)(predict).compute()(10),
    }


def check():
    with dask.config.set(scheduler="sync"):
        serial = answers()
    with Client(n_workers=2, dashboard_address=None):
        got = answers()
    return [f"{name}: {got[name]!r}, serially {serial[name]!r}" for name in got if got[name] != serial[name]]


if __name__ == "__main__":
    main_with_exit_hooks(check)
