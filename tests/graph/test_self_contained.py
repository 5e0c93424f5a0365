"""Which graphs are sure to give the same on copies."""

import math
import operator
import os
import time

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr

from tidegraph.integrations.dask.self_contained import (
    changes_only_arrays,
    reaches_nothing_changeable,
    shares_nothing_changeable,
)
from tidegraph.values import arrays, decode, encode

SCALE, SEEN = 2, []


def scaled(n, by=(1, 2)):
    time.sleep(0)
    return sum(math.sqrt(n * x * SCALE) for x in by) + np.linalg.norm(n)


def rebinding(n):
    global SCALE
    SCALE = n


def counter():
    count = 0

    def add(n):
        nonlocal count
        count += n
        return count

    return add


def marking(n):
    marking.last = n


def importing(n):
    import sys

    return sys.path.pop()


def graph_of(*calls):
    return {key: task for call in calls for key, task in call.dask.items()}


def test_arithmetic_on_numbers_reaches_nothing():
    calls = dask.delayed(scaled)(1), dask.delayed(lambda n: scaled(n))(n=2)
    assert reaches_nothing_changeable(graph_of(dask.delayed(sum)(list(calls))))


@pytest.mark.parametrize(
    ("function", "argument"),
    [
        (lambda n: SEEN.append(n), 1),
        (lambda n: [SEEN.pop() for _ in range(n)], 1),
        (lambda n, seen=[]: seen.append(n), 1),
        (lambda n: os.environ.setdefault("A", n), "1"),
        (lambda n: os.chdir(n), "/"),
        (lambda n: np.random.random(), 1),
        (lambda n: globals().update(SCALE=n), 1),
        (lambda n: scaled.__globals__.clear(), 1),
        (lambda n: scaled(os), 1),
        (lambda n: print(n), 1),
        (lambda n: time.monotonic() > n, 1),
        (lambda n: time.timezone + n, 1),
        (rebinding, 1),
        (counter(), 1),
        (marking, 1),
        (importing, 1),
        (SEEN.append, 1),
        (np.frompyfunc(SEEN.append, 1, 1), 1),
        (operator.neg, np.zeros(1)),
        (scaled, (1, bytearray())),
    ],
)
def test_whatever_could_be_changed_is_found(function, argument):
    assert not reaches_nothing_changeable(graph_of(dask.delayed(function)(argument)))


def test_a_result_may_have_only_one_reader():
    made = dask.delayed(list)()
    first, second = (dask.delayed(lambda x: x.pop())(made) for _ in range(2))
    assert shares_nothing_changeable(graph_of(first), [first.key])
    assert not shares_nothing_changeable(graph_of(first), [first.key, made.key])
    assert not shares_nothing_changeable(graph_of(first, second), [first.key, second.key])


def test_libraries_own_steps_change_only_arrays():
    x = xr.DataArray(da.random.default_rng(0).random((8, 8), chunks=2), dims=("t", "x"))
    weighted = (x - x.mean("t")).weighted(xr.DataArray(np.arange(8.0), dims="x")).mean()
    assert changes_only_arrays(dict(weighted.data.dask))


@pytest.mark.parametrize(
    "task",
    [
        (scaled, 1),
        (operator.iadd, [1], [2]),
        (np.frombuffer, bytearray(8)),
        (np.negative, np.ma.ones(2)),
        (np.negative, np.ones(2, object)),
        (operator.call, np.random.default_rng(0).random),
    ],
)
def test_what_no_read_only_copy_would_guard_is_found(task):
    assert not changes_only_arrays({"x": task})


@pytest.mark.parametrize(
    "make", [lambda x: [x], lambda x: [x[::2]], lambda x: [x.T], lambda x: [x[:3], x[2:]]]
)
def test_frozen_copies_refuse_to_be_changed(make, monkeypatch):
    monkeypatch.setattr(arrays, "are_frozen", True)
    for copy in decode(bytes(encode(make(np.ones((4, 4)))))):
        with pytest.raises(ValueError, match="read-only"):
            np.add(copy, 1, out=copy)
