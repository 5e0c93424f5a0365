"""A container's ``__setitem__`` runs again if an item is a slotted dataclass or an attrs object.

Their generated ``__getstate__`` is taken for one that the analyst wrote. So keys are silently
converted twice, and a bounded cache is refused.
No fault is needed. ``--control`` has a dataclass without slots as the item.
"""

import collections
import dataclasses

from kit import CONTROL, main_with_exit_hooks

import attrs

from tidegraph import Client
from tidegraph.errors import TaskError


@dataclasses.dataclass(frozen=True, slots=not CONTROL)
class Score:
    value: int


@attrs.define(slots=not CONTROL)
class Fit:
    value: int


class Prefixed(dict):
    def __setitem__(self, key, value):
        super().__setitem__(f"run/{key}", value)


class Recent(collections.OrderedDict):
    def __init__(self, size):
        super().__init__()
        self.size = size

    def __setitem__(self, key, value):
        super().__setitem__(key, value)
        if len(self) > self.size:
            self.popitem(last=False)


def fill(kind, arguments, item):
    made = kind(*arguments)
    made["a"] = item(1)
    return made


def check():
    wrong = []
    with Client(n_workers=1, progress=False) as client:
        for case in ((Prefixed, (), Score), (Prefixed, (), Fit), (Recent, (3,), Score)):
            try:
                got = list(client.submit(fill, *case).result())
            except TaskError as error:
                got = str(error).splitlines()[0]
            if got != (wanted := list(fill(*case))):
                wrong.append(f"{case[0].__name__} of {case[2].__name__}: {got}, and not {wanted}")
    return wrong


if __name__ == "__main__":
    main_with_exit_hooks(check)
