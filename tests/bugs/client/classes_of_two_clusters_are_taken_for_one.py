"""A class or sentinel that a task makes is taken for that of an earlier cluster's task.

And a result puts back the attributes of such a class. With --control there is one cluster, and
the class is changed after the last result.
"""

import contextlib

from kit import CONTROL, main_with_exit_hooks

import dask

from tidegraph import Client


def fit(slope):
    class Model:
        threshold = 0

        def predict(self, x):
            return slope * x

    return Model()


def check():
    def cluster():
        return Client(n_workers=1, dashboard_address=None)

    models, marks, problems = [], [], []
    with cluster() if CONTROL else contextlib.nullcontext():
        for slope in (2, 3, 4):
            with contextlib.nullcontext() if CONTROL else cluster():
                models.append(dask.delayed(fit)(slope).compute())
                marks.append(dask.delayed(object)().compute())
    if (got := [model.predict(1) for model in models]) != [2, 3, 4]:
        problems.append(f"three models predict {got}, serially [2, 3, 4]")
    if len(set(marks)) != 3:
        problems.append("three sentinels are one")
    with cluster() as client:
        kept = client.submit(fit, 5)
        model = kept.result()
        type(model).threshold = 10
        if not CONTROL:
            client.submit(lambda x: [x], kept).result()
        if model.threshold != 10:
            problems.append(f"a result put a class's attribute back to {model.threshold}, from 10")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
