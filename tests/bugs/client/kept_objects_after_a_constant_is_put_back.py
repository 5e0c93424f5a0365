"""A constant goes 1, 2, 1. Objects persisted while it was 2 go on using 2. With --control it goes 1, 2, 3."""

import sys

from kit import CONTROL, main_with_exit_hooks

import dask

from tidegraph import Client

SCALE = 1


class Reading:
    def value(self):
        return 10 * SCALE


def session():
    global SCALE
    SCALE = 1
    first = dask.delayed(Reading)().persist()
    SCALE = 2
    second = dask.delayed(Reading)().persist()
    SCALE = 3 if CONTROL else 1
    return [kept.value().compute() for kept in (first, second)]


def check():
    with dask.config.set(scheduler="sync"):
        serial = session()
    with Client(n_workers=1, dashboard_address=None):
        got = session()
    return [f"{got}, serially {serial}"] if got != serial else []


if __name__ == "__main__":
    main_with_exit_hooks(check)
