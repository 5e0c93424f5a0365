"""An object of a subclass of a built-in type is not converted again when it is copied."""

import collections
import copyreg
import errno
import threading
from typing import ClassVar

import numpy as np
import pytest
from tblib import pickling_support

from tests.bugs.marks import expect
from tidegraph.values import decode, encode


class Doubled(collections.namedtuple("Doubled", "x y")):
    def __new__(cls, x, y):
        return super().__new__(cls, 2 * x, 2 * y)


class Kelvin(float):
    def __new__(cls, celsius, station):
        made = super().__new__(cls, celsius + 273)
        made.station = station
        return made


class Symbol(str):
    known: ClassVar = {}

    def __new__(cls, name):
        return cls.known.setdefault(name, super().__new__(cls, name))


class Converting:
    __slots__ = ()

    def __setitem__(self, key, value):
        super().__setitem__(key, value + 1)


class Table(Converting, dict):
    __slots__ = ("unit",)

    def __init__(self):
        self["a"], self.unit = 1, "K"


class Ordered(Converting, collections.OrderedDict):
    def __init__(self, size):
        self["a"] = self["b"] = self.size = size
        self.move_to_end("a")


class Tree(collections.defaultdict):
    def __init__(self, name="root"):
        super().__init__(Tree)
        self.name = name


class Attributes(collections.OrderedDict):
    def __init__(self):
        self.__dict__ = self


class Tags(frozenset):
    known: ClassVar = {}

    def __new__(cls, items):
        return cls.known.setdefault(frozenset(items), super().__new__(cls, items))


class Only(Converting, dict):
    known: ClassVar = {}

    def __new__(cls):
        return cls.known.setdefault(cls, super().__new__(cls))


class Locked(collections.defaultdict):
    def __init__(self, factory=int):
        super().__init__(factory)
        self.lock = threading.Lock()


class Trie(dict):
    def __setitem__(self, key, value):
        super().__setitem__(key.upper(), value)


class Squares(list):
    def extend(self, items):
        super().extend(x * x for x in items)


class Shifted(set):
    def __init__(self, items):
        super().__init__(x + 1 for x in items)


class Labels(frozenset):
    def __new__(cls, *items):
        return super().__new__(cls, (f"<{x}>" for x in items))


class Tally(collections.Counter):
    def __init__(self, items):
        super().__init__(f"<{x}>" for x in items)


class GapError(KeyError):
    def __init__(self, station, year):
        super().__init__(f"{station} lacks {year}")
        self.year = year


class AbsentError(ValueError, FileNotFoundError):
    def __init__(self, path):
        FileNotFoundError.__init__(self, errno.ENOENT, "absent", f"/{path}")


def look(value):
    named = "unit", "default_factory", "args", "errno", "filename"
    parts = [getattr(value, name, None) for name in (*named, "__dict__")]
    return str(value), parts


@pytest.mark.parametrize(
    "value",
    [
        Doubled(1, 2),
        Kelvin(7, "Oslo"),
        Table(),
        Ordered(3),
        Tree("top"),
        Squares([2, 3]),
        Shifted([1]),
        Shifted(range(20)),
        Labels("a", "b", "c"),
        GapError("Oslo", 1990),
        AbsentError("file"),
        Tally("ab"),
    ],
    ids=lambda value: type(value).__name__,
)
def test_a_copy_is_as_the_original_is(value):
    copy = decode(bytes(encode(decode(bytes(encode(value))))))
    assert type(copy) is type(value)
    expect(look(copy) == look(value), "they differ")


def test_so_is_an_error_that_was_given_to_tblib(monkeypatch):
    monkeypatch.setitem(copyreg.dispatch_table, AbsentError, pickling_support.pickle_exception)
    assert look(decode(bytes(encode(AbsentError("file"))))) == look(AbsentError("file"))


@pytest.mark.parametrize(
    "source",
    [
        "1 +",
        "bytes([255]).decode()",
        "raise SystemExit(3)",
        "np.ones(1).sum(3)",
        "raise ExceptionGroup('some', [KeyError()])",
    ],
)
def test_an_error_keeps_the_fields_that_tblib_leaves_out(monkeypatch, source):
    with pytest.raises(BaseException) as caught:
        exec(source)
    monkeypatch.setitem(copyreg.dispatch_table, caught.type, pickling_support.pickle_exception)
    copy = decode(bytes(encode(error := caught.value.with_traceback(None))))
    assert (str(copy), getattr(copy, "code", 0)) == (str(error), getattr(error, "code", 0))


def test_what_only_a_constructor_can_give_is_kept():
    symbol, attributes = decode(bytes(encode([Symbol("a"), Attributes()])))
    assert symbol is Symbol("a")
    assert vars(attributes) is attributes
    tags, only, locked = decode(bytes(encode([Tags([1]), Only(), Locked()])))
    assert tags is Tags([1])
    assert only is Only()
    assert not locked.lock.locked()


def test_attributes_that_a_base_leaves_out_are_kept_if_they_can_be():
    class Counts(collections.Counter):
        pass

    class Share(np.float32):
        pass

    class Count(np.int64):
        pass

    for value in Counts("aab"), Share(0.5), Count(3):
        value.unit, value.itself = "K", value
        copy = decode(bytes(encode(value)))
        assert (type(copy), copy, copy.unit) == (type(value), value, "K")
        assert copy.itself is copy
        value.lock = threading.Lock()
        assert decode(bytes(encode(value))) == value


def test_an_error_may_have_a_lock_in_a_slot():
    class BusyError(Exception):
        __slots__ = ("lock",)

        def __init__(self):
            self.lock = threading.Lock()

    assert not decode(bytes(encode(BusyError()))).lock.locked()


def test_an_array_in_a_slot_stays_read_only():
    class Grid:
        __slots__ = ("heights",)

        def __setattr__(self, name, value):
            super().__setattr__(name, value + 1)
            self.heights.flags.writeable = False

    for size in 3, 300_000:
        grid = Grid()
        grid.heights = np.zeros(size)
        copy = decode(bytes(encode(grid)))
        assert (copy.heights[0], copy.heights.flags.writeable) == (1, False)


@pytest.mark.parametrize(
    "hold",
    [
        pytest.param(lambda owner: owner, id="directly"),
        pytest.param(lambda owner: [owner], id="in-a-list"),
        pytest.param(lambda owner: [len, {"of": (owner,)}], id="behind-what-passes"),
    ],
)
def test_an_owner_that_cannot_be_pickled_is_tried_once(hold):
    class Counts(collections.Counter):
        pass

    class Owner:
        def __reduce__(self):
            asked.append(self)
            raise TypeError("it has a lock")

    asked, owner, tallies = [], Owner(), [Counts("a") for _ in range(50)]
    for tally in tallies:
        tally.owner = hold(owner)
    assert decode(bytes(encode(tallies))) == tallies
    expect(len(asked) <= 3, f"it was tried {len(asked)} times")


def test_a_value_with_its_own_hash_gains_no_attribute():
    class Reading(float):
        def __new__(cls, value, is_estimate=True):
            made = super().__new__(cls, value)
            if is_estimate:
                made.is_estimate = True
            return made

        def __hash__(self):
            return 0

    expect(not vars(decode(bytes(encode(Reading(2, False))))), "it has gained one")


def test_it_may_hold_itself():
    tree = Tree()
    tree["a"]["up"] = tree
    copy = decode(bytes(encode(tree)))
    assert copy["a"]["up"] is copy


def test_it_may_be_nested_deeply():
    node = root = Trie()
    for _ in range(240):
        node["below"] = node = Trie()
    assert "BELOW" in decode(bytes(encode(root)))


def test_shared_attributes_are_not_pickled_for_each_holder():
    class Shared:
        def __reduce__(self):
            asked.append(self)
            return int, ()

    asked, shared = [], Shared()
    encode([Tree(shared) for _ in range(50)])
    assert len(asked) <= 3
