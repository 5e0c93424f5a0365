"""A copy that its own class would change is refused, and one that it leaves alone is not."""

import collections
import dataclasses
import datetime
import decimal
import threading
from typing import ClassVar

import attrs
import numpy as np
import pytest

from tidegraph.values import decode, encode, subclasses


def copied(value):
    return decode(bytes(encode(value)))


@pytest.fixture
def installed(monkeypatch):
    monkeypatch.setattr(subclasses, "is_analysts", lambda _: False)


class Hours(datetime.timedelta):
    def __new__(cls, hours, *_):
        return super().__new__(cls, hours=hours)


class Cents(decimal.Decimal):
    def __new__(cls, euros):
        return super().__new__(cls, decimal.Decimal(euros) * 100)


class Headed(list):
    def __new__(cls):
        made = super().__new__(cls)
        made.append("head")
        return made

    def __init__(self):
        self.append("body")


class Primed(collections.deque):
    def __init__(self):
        super().__init__([0])


primed = Primed()
primed.append(1)


class Prefixed(dict):
    def __init__(self):
        self["a"] = 1

    def __setitem__(self, key, value):
        super().__setitem__(f"run/{key}", value)

    def items(self):
        return sorted(super().items())


class Gauge:
    def __init__(self):
        self.height = 1

    def __getstate__(self):
        return vars(self)


class Scaling(dict):
    def __init__(self):
        self["a"] = Gauge()

    def __setitem__(self, key, gauge):
        gauge.height *= 2
        super().__setitem__(key, gauge)


class Station(str):
    known: ClassVar = {}

    def __new__(cls, name):
        return cls.known.setdefault(name, super().__new__(cls, f"st-{name}"))


@pytest.mark.parametrize(
    "value",
    [Hours(48), Cents(2), Headed(), primed, Prefixed(), Scaling(), Station("a")],
    ids=lambda value: type(value).__name__,
)
def test_a_copy_that_was_converted_again_is_refused(value):
    with pytest.raises(TypeError, match=f"a copy of a {type(value).__name__} differs"):
        copied([value])


class Kelvin(float):
    def __new__(cls, celsius):
        return super().__new__(cls, celsius + 273)


class Shifted(set):
    def __init__(self, items):
        super().__init__(x + 1 for x in items)


@pytest.mark.parametrize("value", [Kelvin(1), Shifted([1]), Shifted(range(30))])
def test_so_is_an_installed_librarys(installed, value):
    with pytest.raises(TypeError, match="Give that class a __reduce__"):
        copied([value])


class Day(datetime.date):
    def __new__(cls, *given):
        return super().__new__(cls, *given)


class Checked(float):
    def __new__(cls, value):
        return super().__new__(cls, abs(value))


class Arrays(collections.OrderedDict):
    def __setitem__(self, key, value):
        is_nested = isinstance(value, dict)
        super().__setitem__(key.lower(), Arrays(value) if is_nested else np.array(value))


class GapError(KeyError):
    def __init__(self, station):
        super().__init__(f"{station} has a gap")


@pytest.mark.parametrize(
    "value",
    [Day(2020, 1, 2), Checked(np.nan), Arrays(A=[1, np.nan], B={"C": [1, 2]}), GapError("Oslo")],
    ids=lambda value: type(value).__name__,
)
def test_one_that_comes_out_the_same_is_not(installed, value):
    assert repr(copied([value])) == repr([value])


class Log(list):
    only = None

    def __new__(cls):
        cls.only = cls.only or super().__new__(cls)
        return cls.only


def test_the_only_object_of_its_class_is_not_filled_twice():
    Log().append(1)
    assert copied(Log.only) == [1]


class Noted:
    pass


@attrs.define
class Defined(Noted):
    height: int


@dataclasses.dataclass(frozen=True, slots=True)
class Frozen(Noted):
    height: int


@pytest.mark.parametrize("kind", [Defined, Frozen])
def test_attributes_that_a_generated_hook_leaves_out_are_kept_if_they_can_be(kind):
    vars(value := kind(3))["note"] = "new"
    assert (copied(value), copied(value).note) == (value, "new")
    vars(value)["lock"] = threading.Lock()
    assert copied(value) == value
