"""Two enumerations cannot be sent to a task, and a clone of a grouped bag cannot be computed.

One enumeration implements an abstract class, and the other's members are dates. All three work
serially. ``--control`` uses a plain enumeration, and does not clone. For tests/bugs/client/.
"""

import abc
import datetime
import enum

from kit import CONTROL, main_with_exit_hooks

import dask
import dask.bag as db
from dask.graph_manipulation import clone

from tidegraph import Client


class Both(abc.ABCMeta, enum.EnumType):
    pass


class Shape(abc.ABC):
    pass


class Kind(Shape, enum.Enum, metaclass=Both):
    FIRST = 1


class Day(datetime.date, enum.Enum):
    FIRST = 2020, 1, 1


class Plain(enum.Enum):
    FIRST = 1


def name_of_first(kind):
    return dask.delayed(lambda: kind.FIRST.name)()


def groups():
    bag = db.range(200, 40).groupby(lambda n: n % 7, shuffle="tasks")
    return (bag if CONTROL else clone(bag)).count()


def check():
    kinds = [Plain] if CONTROL else [Kind, Day]
    cases = {kind.__name__: lambda kind=kind: name_of_first(kind) for kind in kinds}
    cases["groups"] = groups
    serial = {name: make().compute(scheduler="sync") for name, make in cases.items()}
    problems = []
    with Client(n_workers=1, progress=False):
        for name, make in cases.items():
            try:
                found = make().compute()
            except Exception as error:
                found = repr(error)[:200]
            if found != serial[name]:
                problems.append(f"{name}: {found}, and serially {serial[name]}")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
