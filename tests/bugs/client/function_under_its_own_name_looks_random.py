"""A result like {'transform': transform} has another fingerprint when recomputed, so its future fails.

With --control the key is 't'.
"""

import os

from kit import CONTROL, main_with_exit_hooks

import signal

import numpy as np

from tidegraph import Client, TaskError


def transform(x):
    return x + 1


def fit(station):
    return {"ratio": np.float64(1), "t" if CONTROL else "transform": transform, "weights": np.ones(1000)}


def check():
    with Client(n_workers=1, slots=1, dashboard_address=None) as client:
        futures = client.map(fit, range(4))
        client.gather(futures)
        del futures[0]
        client.submit(abs, 1).result()
        os.kill(client.cluster.worker_pids[0], signal.SIGKILL)
        client.cluster.add_workers(1)
        try:
            client.gather(client.map(len, futures))
        except TaskError as error:
            return [str(error)[:120]]


if __name__ == "__main__":
    main_with_exit_hooks(check)
