"""One generator, given to joblib's calls, an executor's, or a loop of submits, repeats its numbers.

``client.map`` and graphs refuse this. With --control each call has a generator of its own.
"""

from kit import CONTROL, main_with_exit_hooks

import joblib
import numpy as np

from tidegraph import Client

CALLS = 40


def draw(generator):
    return generator.random()


def generators():
    one = np.random.default_rng(0)
    return one.spawn(CALLS) if CONTROL else [one] * CALLS


def with_joblib(backend):
    with joblib.parallel_config(backend=backend):
        return joblib.Parallel()(joblib.delayed(draw)(each) for each in generators())


def check():
    assert len(set(with_joblib("sequential"))) == len(set(map(draw, generators()))) == CALLS
    problems = []
    with Client(n_workers=2, dashboard_address=None) as client:
        cases = {
            "joblib": lambda: with_joblib("tidegraph"),
            "executor.map": lambda: list(client.get_executor().map(draw, generators())),
            "submit": lambda: client.gather([client.submit(draw, each) for each in generators()]),
        }
        for name, case in cases.items():
            try:
                if (count := len(set(case()))) != CALLS:
                    problems.append(f"{name}: {count} different numbers, serially {CALLS}")
            except RuntimeError as error:
                print(name, "was refused:", error)
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
