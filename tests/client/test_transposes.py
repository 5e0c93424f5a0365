"""A task that reads an array and its transpose gets the same memory twice, as it would serially."""

import gc
import operator

import dask
import dask.array as da
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from numpy.lib.stride_tricks import as_strided
from threadpoolctl import threadpool_limits

NUMBERS = np.random.default_rng(0).normal(size=(1000, 50))


def normal(chunks=(500, 50)):
    return da.random.default_rng(0).normal(size=NUMBERS.shape, chunks=chunks)


def delayed():
    return dask.delayed(np.copy)(NUMBERS[:500])


PROGRAMS = {
    "arrays": lambda: [(a := normal()).T @ a],
    "the other way": lambda: [(a := normal((250, 50))) @ a.T],
    "several columns": lambda: [(a := normal((500, 25))).T.dot(a)],
    "swapped axes": lambda: [(a := normal()).swapaxes(0, 1) @ a],
    "the transpose is wanted too": lambda: [(a := normal()).T @ a, a.T],
    "literals": lambda: [(a := da.from_array(NUMBERS, (500, 50))).T @ a],
    "literals with many readers": lambda: [(a := da.from_array(NUMBERS, (100, 50))) @ a.T],
    "an attribute": lambda: [dask.delayed(operator.matmul)((a := delayed()).T, a)],
    "a method": lambda: [dask.delayed(operator.matmul)((a := delayed()).transpose(), a)],
    "two literals": lambda: [dask.delayed(np.matmul)(NUMBERS.T, NUMBERS)],
    "a literal and a copy": lambda: [dask.delayed(np.matmul)(NUMBERS.T, NUMBERS.copy())],
    "a view of a literal": lambda: [
        dask.delayed(product)(dask.delayed(flip)(NUMBERS), right=NUMBERS)
    ],
    "a copy": lambda: [(a := normal()).T @ (a * 1)],
}


@pytest.mark.parametrize("optimize", [False, True])
@pytest.mark.parametrize("name", PROGRAMS)
def test_a_product_with_a_transpose_has_the_serial_last_bits(client, name, optimize):
    lazy = PROGRAMS[name]()
    with threadpool_limits(1):
        expected = dask.compute(*lazy, optimize_graph=optimize, scheduler="sync")
    actual = dask.compute(*lazy, optimize_graph=optimize, scheduler=client.get)
    assert actual[0].tobytes() == expected[0].tobytes()


def product(left, right):
    return left @ right


def changed(a):
    a += 1
    return a.T


def views(make, left, right, multiply=product):
    """Each function is a task of its own."""

    def chain(value, functions):
        for function in functions:
            value = dask.delayed(function)(value)
        return value

    base = chain(delayed(), make)
    return dask.delayed(multiply)(chain(base, left), chain(base, right))


def flip(a):
    return a.T


VIEWS = {
    "a function": ([], [flip], []),
    "small": ([lambda a: a[:40, :20].copy()], [flip], []),
    "complex": ([lambda a: a * (1 + 0.3j)], [flip], []),
    "a true copy": ([], [lambda a: a.copy().T], []),
    "a copy on the other side": ([], [flip], [np.copy]),
    "a chain": ([], [flip, flip, np.asarray, flip], []),
    "without their base": ([], [flip], [lambda a: a[:]]),
    "some rows": ([], [lambda a: a[100:].T], [lambda a: a[100:]]),
    "other rows": ([], [lambda a: a[1:].T], [lambda a: a[:-1]]),
    "some columns": ([lambda a: a[:, 3:23]], [flip], []),
    "columns by two ways": ([], [lambda a: a[:, 3:23], lambda a: a[7:].T], [lambda a: a[7:, 3:23]]),
    "reversed twice": ([], [lambda a: a[::-1, :20], lambda a: a[::-1].T], [lambda a: a[:, :20]]),
    "sliced by the reader": ([], [lambda a: a[9:].T], [], lambda t, a: t @ a[9:]),
    "partly": ([], [lambda a: a[1:]], [lambda a: a[:-1]], lambda p, q: p[:-1].T @ q[1:]),
    "strided": ([], [lambda a: as_strided(a, a.shape[::-1], a.strides[::-1])], []),
    "unpacked": ([lambda a: (a.T, a)], [operator.itemgetter(0)], [operator.itemgetter(1)]),
    "in containers": ([], [lambda a: {"t": a.T}], [lambda a: [a]], lambda t, a: t["t"] @ a[0]),
    "matrices": ([np.asmatrix], [flip], []),
    "labelled": (
        [lambda a: xr.Dataset({"v": (("x", "y"), a)}, {"y": np.arange(50.0)})],
        [lambda d: d.v.T],
        [],
        lambda t, d: t.data @ d.v.data,
    ),
}


@pytest.mark.filterwarnings("ignore::PendingDeprecationWarning")
@pytest.mark.parametrize("name", VIEWS)
def test_views_that_the_users_functions_made_are_one_memory(client, name):
    lazy = views(*VIEWS[name])
    with threadpool_limits(1):
        expected = lazy.compute(scheduler="sync")
    assert lazy.compute(scheduler=client.get).tobytes() == expected.tobytes()


@pytest.mark.parametrize("together", [False, True])
@pytest.mark.parametrize("copy", [False, True])
def test_persisted_views_are_one_memory(client, together, copy):
    def run(scheduler):
        a = normal() if together else normal().persist(scheduler=scheduler)
        t = (a * 1 if copy else a).T
        a, t = dask.persist(a, t, scheduler=scheduler)
        return (t @ a).compute(scheduler=scheduler).tobytes()

    with threadpool_limits(1):
        assert run(client.get) == run("sync")


def test_a_view_that_was_changed_leaves_the_other_input_alone(client):
    both = views([], [changed], [], lambda t, a: (t, a)).compute(scheduler=client.get)
    np.testing.assert_array_equal(both[0], NUMBERS[:500].T + 1)
    np.testing.assert_array_equal(both[1], NUMBERS[:500])


def test_columns_that_pandas_shares_until_a_write_stay_independent(client):
    def edit(first, second):
        first[0].iloc[0] = -1.0
        return second[0].iloc[0]

    lazy = views([lambda a: [pd.Series(a[0])]], [lambda s: [s[0][:]]], [], edit)
    assert lazy.compute(scheduler=client.get) == NUMBERS[0, 0]


@pytest.mark.parametrize("rows", [20, 300])
def test_futures(client, rows):
    matrix = client.scatter(NUMBERS[:rows, :20].copy())
    assert client.submit(np.shares_memory, client.submit(np.transpose, matrix), matrix).result()


def test_a_literal_is_not_taken_for_an_earlier_one_at_its_address(client):
    def change_second(first, second):
        second += 1
        return first.sum()

    earlier = [np.zeros((20, 20)) for _ in range(20)]
    kept = {id(array): dask.delayed(np.asarray)(array).persist() for array in earlier}
    del earlier
    gc.collect()
    fresh = [np.zeros((20, 20)) for _ in range(20_000)]
    calls = [dask.delayed(change_second)(kept[id(new)], new) for new in fresh if id(new) in kept]
    assert not any(client.compute(*calls))
