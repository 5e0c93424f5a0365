"""A generator is run by its reader, as it is in a serial run, or else is refused."""

import itertools
import pickle

import dask
import numpy as np
import pytest

import tidegraph
from tests.graph.serial_runner import get


def groups():
    yield from itertools.groupby(range(12), key=lambda i: i // 4)


def one_buffer(size=3, /, *rest, count=10, **named):
    buffer = np.empty(size)
    for i in range(count):
        buffer[:] = i + sum(rest) + sum(named.values())
        yield buffer


def fails_late():
    yield 1
    raise ValueError("never reached")


def running_total(start=0):
    def current():
        return start

    while True:
        start += yield current()


def total(blocks):
    return float(sum(block.sum() for block in blocks))


@pytest.mark.parametrize(
    ("make", "read"),
    [
        (groups, lambda found: {key: sum(rows) for key, rows in found}),
        (one_buffer, total),
        (lambda: one_buffer(2, 5, 6, count=3, extra=7), total),
        (lambda: (block[:2] for block in one_buffer()), total),
        (fails_late, next),
        (lambda: running_total(3), lambda sums: [next(sums), sums.send(2), sums.send(4)]),
    ],
)
def test_a_generator_gives_the_serial_answer(make, read):
    answer = dask.delayed(read)(dask.delayed(lambda same: same)(dask.delayed(make)()))
    assert answer.compute(scheduler=get) == answer.compute(scheduler="sync")


def test_one_that_has_been_started_is_refused():
    def after_header():
        blocks = one_buffer()
        next(blocks)
        return blocks

    with pytest.raises(pickle.PicklingError, match="one_buffer has been started"):
        dask.delayed(total)(dask.delayed(after_header)()).compute(scheduler=get)


def test_one_that_must_run_at_most_once_is_refused():
    blocks = dask.delayed(tidegraph.at_most_once(one_buffer))()
    with pytest.raises(TypeError, match="cannot pickle 'generator'"):
        dask.delayed(total)(blocks).compute(scheduler=get)
