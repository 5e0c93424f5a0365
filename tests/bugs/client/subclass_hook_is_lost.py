"""What ``__init_subclass__`` did to a script's class is lost, or done wrongly, in a task.

The hook gives each subclass its own default. It is no longer run for a copy, and an attribute that
is the same object as the base's is not sent, so the subclass has none. A subclass of ``Base[int]``
is still counted twice. A hook that does run sees a bare class, and what it then sets stays.
No fault is needed. ``--control`` runs it serially.
"""

import logging
import typing

from kit import CONTROL, main_with_exit_hooks

import dask

from tidegraph import Client


class Step:
    offset = 0

    def __init_subclass__(cls):
        if "offset" not in vars(cls):
            cls.offset = 0  # each class has its own, and never inherits one


class Clip(Step):
    pass


def has_own_offset(step):
    return "offset" in vars(type(step))


class Reader(typing.Generic[typing.TypeVar("T")]):
    names = []

    def __init_subclass__(cls):
        super().__init_subclass__()
        cls.names.append(cls.__name__)


class Counts(Reader[int]):
    pass


class Model:
    is_abstract = False

    def __init_subclass__(cls):
        logging.debug("new model %s", cls)
        if "predict" not in vars(cls):
            cls.is_abstract = True


class Linear(Model):
    def predict(self):
        return 1


def check():
    serial, wrong = {"scheduler": "sync"} if CONTROL else {}, []
    cases = {
        "a default that the hook gave": lambda: has_own_offset(Clip()),
        "a generic base's list": lambda: list(Counts.names),
        "a mark for classes without a method": lambda: Linear.is_abstract,
    }
    with Client(n_workers=1, progress=False):
        for name, task in cases.items():
            if (got := dask.delayed(task)().compute(**serial)) != task():
                wrong.append(f"{name}: {got}, and not {task()}")
    return wrong


if __name__ == "__main__":
    main_with_exit_hooks(check)
