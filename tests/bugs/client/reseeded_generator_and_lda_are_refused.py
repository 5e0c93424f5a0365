"""A generator seeded again before each call is refused, and so is LDA with a number as its seed.

With --control each call has a new generator, and LDA has one job.
"""

from kit import CONTROL, main_with_exit_hooks

import numpy as np

from tidegraph import Client, TaskError


def check():
    import joblib
    from sklearn.decomposition import LatentDirichletAllocation

    problems, rng = [], np.random.RandomState()
    with Client(n_workers=2, dashboard_address=None) as client:
        try:
            for scale in 1, 2:
                rng = np.random.RandomState() if CONTROL else rng
                rng.seed(42)
                got = client.submit(lambda r, k: r.normal(0, k), rng, scale).result()
                assert got == np.random.RandomState(42).normal(0, scale)
        except TaskError as error:
            problems.append(f"seeded again: {error}")
        model = LatentDirichletAllocation(2, max_iter=2, random_state=0, n_jobs=1 if CONTROL else 2)
        try:
            with joblib.parallel_config(backend="tidegraph"):
                model.fit(np.arange(60).reshape(10, 6) % 5)
        except TaskError as error:
            problems.append(f"LDA: {error}")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
