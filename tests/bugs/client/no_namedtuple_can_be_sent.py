"""No typing.NamedTuple of the script reaches a worker, nor an Enum whose members hold a lock.

With --control they are a collections.namedtuple and an Enum with no lock.
"""

from kit import CONTROL, main_with_exit_hooks

import collections
import enum
import threading
import typing

import dask

from tidegraph import Client


class Point(typing.NamedTuple):
    x: int


class Source(enum.Enum):
    RADAR = 1

    def __init__(self, _):
        self.lock = None if CONTROL else threading.Lock()


def check():
    point = collections.namedtuple("Plain", "x")(1) if CONTROL else Point(1)
    problems = []
    with Client(n_workers=1, dashboard_address=None):
        for task in dask.delayed(lambda p: p.x)(point), dask.delayed(lambda s: s.value)(Source.RADAR):
            try:
                assert task.compute() == 1
            except Exception as error:
                problems.append(f"{type(error).__name__}: {error}")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
