"""Watched generators refuse a right ``LassoCV``, and let SciPy's QMC and numba repeat numbers.

With --control the model has a number as its seed, and each task a generator of its own.
"""

from kit import CONTROL, main_with_exit_hooks

import joblib
import numba
import numpy as np
from scipy.stats import qmc
from sklearn.linear_model import LassoCV

from tidegraph import Client, TaskError

X = np.random.default_rng(0).random((90, 4))
DRAWS = {
    "qmc": lambda rng: qmc.LatinHypercube(1, rng=rng).random(1)[0, 0],
    "numba": numba.njit(lambda rng: rng.random()),
    "a logged state": lambda rng: (rng.bit_generator.state, rng.random())[1],
}


def fit(backend):
    with joblib.parallel_config(backend=backend):
        seed = 0 if CONTROL else np.random.RandomState(0)
        return LassoCV(random_state=seed, n_jobs=2).fit(X, X[:, 0] * 3).coef_.tolist()


def check():
    serial, problems = fit("sequential"), []
    with Client(n_workers=2, dashboard_address=None) as client:
        try:
            assert fit("tidegraph") == serial
        except (TaskError, RuntimeError) as error:
            problems.append(f"LassoCV, whose draws are unused, is refused: {str(error)[:170]}")
        for name, draw in DRAWS.items():
            one = np.random.default_rng(0)
            given = one.spawn(4) if CONTROL else [one] * 4
            try:
                if len(set(client.gather([client.submit(draw, rng) for rng in given]))) != 4:
                    problems.append(f"{name}: four calls drew the same number, with no error")
            except (TaskError, RuntimeError):
                print(name, "was refused")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
