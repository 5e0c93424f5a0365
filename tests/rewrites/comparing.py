"""Build a collection as Dask would, and as it is built while a client is open."""

from contextlib import contextmanager

import dask
from dask.core import flatten

from tidegraph.client import dask_defaults
from tidegraph.integrations.in_client import exchanges


@contextmanager
def exchanging(wanted=True, method="tasks"):
    before = exchanges._hooks.active
    exchanges.use_exchanges(wanted)
    settings = dask_defaults.TASK_BASED | {"dataframe.shuffle.method": method}
    try:
        with dask.config.set(settings, scheduler="sync"):
            yield
    finally:
        exchanges.use_exchanges(before)


def barriers(collection):
    return sum(type(key) is tuple and "-barrier-" in key[0] for key in collection.__dask_graph__())


def chunks_of(collection):
    if hasattr(collection, "optimize"):
        collection = collection.optimize()
    return dask.get(dict(collection.__dask_graph__()), list(flatten(collection.__dask_keys__())))


def both_ways(build, exchanged=True):
    """Pairs of chunks: ours, and those of Dask's own tasks."""
    with exchanging(False):
        expected = chunks_of(build())
    with exchanging():
        collection = build()
        lowered = collection.optimize() if hasattr(collection, "optimize") else collection
        assert exchanged is None or bool(barriers(lowered)) == exchanged
        return list(zip(chunks_of(collection), expected, strict=True))
