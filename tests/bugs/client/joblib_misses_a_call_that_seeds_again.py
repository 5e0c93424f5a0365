"""A joblib call that seeds a shared generator with its first seed is taken to have left it alone.

It starts early, from that very state, so its copy is unchanged. The next call goes on from the
draws before it. With --control the calls use another seed than the caller did.
"""

import contextlib

from kit import CONTROL, main_with_exit_hooks

import joblib
import numpy as np

from tidegraph import Client


def step(rng, number):
    return rng.seed(1 if CONTROL else 0) if number % 2 else round(rng.random(), 4)


def session(backend):
    rng = np.random.RandomState(0)
    with backend:
        return joblib.Parallel(batch_size=1)(joblib.delayed(step)(rng, n) for n in range(6))


def check():
    serial = session(contextlib.nullcontext())
    with Client(n_workers=2, dashboard_address=None):
        got = session(joblib.parallel_config(backend="tidegraph", n_jobs=2))
    return [f"{got}, serially {serial}"] if got != serial else []


if __name__ == "__main__":
    main_with_exit_hooks(check)
