"""A kept function goes on using a cache that the analyst has cleared, and misses a registration.

The usual way to make an ``lru_cache`` see a new setting is ``cache_clear()``. Data that is kept on
the cluster has the old entries for ever. With --control it is persisted after the change.
"""

import functools

from kit import CONTROL, main_with_exit_hooks

import dask

from tidegraph import Client

RATE = 1


@functools.cache
def price(amount):
    return amount * RATE


@functools.singledispatch
def describe(value):
    return "something"


def make_model():
    return lambda: (price(10), describe(1))


def check():
    global RATE
    with Client(n_workers=1, dashboard_address=None):
        price(10)
        model, serial = dask.delayed(make_model)().persist(), make_model()
        RATE = 5
        price.cache_clear()
        describe.register(int, lambda value: "a number")
        if CONTROL:
            model = dask.delayed(make_model)().persist()
        got = model().compute()
    return [f"{got}, serially {serial()}"] if got != serial() else []


if __name__ == "__main__":
    main_with_exit_hooks(check)
