"""An item silently loses the attribute that its container gave it.

A ``dict`` names each item as it is put in. The item is an attrs object or a frozen dataclass with
slots, whose plain base class has that attribute, so that its generated ``__getstate__`` omits it.
No fault is needed. ``--control`` has an ordinary dataclass.
"""

import dataclasses

from kit import CONTROL, main_with_exit_hooks

import attrs

from tidegraph import Client


class Named:
    name = None


@attrs.define
class Gauge(Named):
    height: int


@dataclasses.dataclass(frozen=True, slots=True)
class Buoy(Named):
    height: int


@dataclasses.dataclass
class Plain(Named):
    height: int


class Stations(dict):
    def __setitem__(self, name, item):
        object.__setattr__(item, "name", name)
        super().__setitem__(name, item)


def check():
    wrong = []
    with Client(n_workers=1, progress=False) as client:
        for kind in (Plain,) if CONTROL else (Gauge, Buoy):
            stations = Stations()
            stations["oslo"] = kind(1)
            if (got := client.submit(lambda x: x["oslo"].name, stations).result()) != "oslo":
                wrong.append(f"a {kind.__name__} is named {got}, and not oslo")
    return wrong


if __name__ == "__main__":
    main_with_exit_hooks(check)
