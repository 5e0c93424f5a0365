"""What the standard library makes of a script's definitions travels, and works as it did."""

import subprocess
import sys

import pytest

from tests.bugs.marks import expect
from tidegraph import wait

CHECK = """
import dataclasses, enum, functools, random, sys, typing, dask, tidegraph
{}
serial = use()
with tidegraph.Client(sys.argv[1]) as client:
    assert client.submit(use).result() == serial
    assert dask.delayed(list)(dask.delayed(use)()).compute() == serial
"""

DEFINITIONS = {
    "a generic named tuple": """
T = typing.TypeVar("T")
class Pair(typing.NamedTuple, typing.Generic[T]):
    first: T
use = lambda: [Pair(1), Pair[int](2).first]
""",
    "caches": """
@functools.lru_cache(3, typed=True)
def drawn(*arguments, **keywords):
    return random.random()
@functools.cache
def fibonacci(n):
    return n if n < 2 else fibonacci(n - 1) + fibonacci(n - 2)
@functools.cache
def once(key):
    return random.random()
class Model:
    @functools.cached_property
    def size(self):
        return self.doubled(2)
    @functools.cache
    def doubled(self, n):
        return 2 * n
def use():
    fibonacci.cache_clear()
    draws = [drawn(), drawn(1), drawn(1, x=2)]
    return [*draws, once(1), once((1,)), fibonacci(80), Model().size, once]
""",
    "dispatch": """
@functools.singledispatch
def kind(x):
    return "other"
kind.register(list, lambda items: list(map(kind, items)))
kind.register(int, lambda _: "int")
class Namer:
    @functools.singledispatchmethod
    def name(self, x):
        return "other"
    name.register(int, lambda self, _: "int")
use = lambda: [kind([1, True, ""]), Namer().name(1)]
""",
    "annotations": """
Id, P = typing.NewType("Id", int), typing.ParamSpec("P")
def call(function: typing.Callable[P, Id], *arguments: P.args):
    return function(*arguments)
use = lambda: [call(Id, 1)]
""",
    "a dataclass's fields": """
@dataclasses.dataclass
class Run:
    name: str
    _: dataclasses.KW_ONLY
    steps: list = dataclasses.field(default_factory=list)
    size: int = 1
def use():
    defaults = [(x.default, x.default_factory) for x in dataclasses.fields(Run)]
    return [Run("a"), *(x is dataclasses.MISSING for pair in defaults for x in pair)]
""",
    "a member that is not its value": """
class Code(int, enum.Enum):
    def __new__(cls, number, value):
        member = int.__new__(cls, number)
        member._value_ = value
        return member
    ONE = 1, 10
use = lambda: [Code.ONE, Code.ONE + 0, Code.ONE.value, Code(10)]
""",
    "what a member's __new__ did": """
class Unit(enum.Enum):
    def __new__(cls, value, *others):
        member = object.__new__(cls)
        member._value_, member.__doc__, member._others_ = value, value * 2, others
        cls._value2member_map_.update(dict.fromkeys(others, member))
        return member
    KELVIN = "K", "kelvin", (1, 2)
use = lambda: [Unit("kelvin"), Unit((1, 2)), Unit.KELVIN.__doc__, Unit.KELVIN._others_]
""",
    "an enumeration's metaclass": """
class Lenient(enum.EnumType):
    def __new__(meta, name, bases, body):
        for member in body._member_names:
            dict.__setitem__(body, member, body[member] + 1)
        return super().__new__(meta, name, bases, body)
    def __getitem__(cls, name):
        return super().__getitem__(name.upper()) if name else Kind.A
class Kind(enum.Enum, metaclass=Lenient):
    A, b = 1.5, 2.5
class Base(enum.Enum, metaclass=Lenient):
    pass
class Heir(Base):
    C = 3
use = lambda: [Kind["a"], Kind[""], Kind.b, Kind.A.value, Heir["c"], Heir.C.value]
""",
    "enumerations with other bases": """
import abc, datetime
class Both(enum.EnumType, abc.ABCMeta):
    pass
class Shape(abc.ABC):
    @abc.abstractmethod
    def sides(self): ...
class Kind(Shape, enum.Enum, metaclass=Both):
    SQUARE = 4
    def sides(self):
        return self.value
class Day(Shape, datetime.date, enum.Enum, metaclass=Both):
    FIRST = 2020, 1, 2
class Moment(datetime.datetime, enum.Enum):
    NOON = 2020, 1, 2, 12, 0, 0, 0, datetime.UTC
class Hour(datetime.time, enum.Enum):
    NOON = 12, 1
class Span(datetime.timedelta, enum.Enum):
    LONG = 7, 1
def use():
    members = [Kind.SQUARE, Day.FIRST, Moment.NOON, Hour.NOON, Span.LONG]
    found = [(x, x.value, type(x)(x.value), isinstance(x, Shape)) for x in members]
    return [*found, Kind.SQUARE.sides(), Day.FIRST.day, Moment.NOON.tzinfo, Span.LONG.seconds]
""",
    "a metaclass that finds members otherwise": """
class ByName(enum.EnumType):
    def __call__(cls, given):
        return cls[given]
class Turn(enum.Enum, metaclass=ByName):
    N, S = "S", "N"
use = lambda: [Turn.N, Turn.S.value]
""",
    "subclasses that register themselves": """
class Base:
    names, count = [], 0
    def __init_subclass__(cls, *, unit):
        Base.names.append((cls.__name__, unit))
        Base.count += 1
        cls.unit = unit
class First(Base, unit="K"):
    pass
class Second(First, unit="K"):
    pass
class Third(Base, unit="m"):
    pass
use = lambda: [Third, Second.unit, Base.names[:], Base.count]
""",
    "a method that names its subclasses": """
@dataclasses.dataclass(frozen=True)
class Unit:
    name: str
    def kinds(self):
        return Unit.__subclasses__()
class Converter:
    pass
class Metric(Converter):
    factors = dict.fromkeys([Unit("km")], 1000)
class Report:
    def __init_subclass__(cls, title):
        sys.intern(title)
class Monthly(Report, title="monthly"):
    pass
use = lambda: [Unit("km"), Metric.factors.get(Unit("km"))]
""",
    "subclasses that register with a library": """
import copyreg
class Base:
    def __init_subclass__(cls):
        copyreg.pickle(cls, repr)
class Heir(Base):
    pass
use = lambda: [isinstance(Heir(), Base), Heir in copyreg.dispatch_table]
""",
    "values whose class names their enumeration": """
@dataclasses.dataclass(frozen=True)
class Spec:
    unit: str
    def member(self):
        return Variable(self)
class Variable(enum.Enum):
    TAS, PR = Spec("K"), Spec("mm")
use = lambda: [Variable(Spec("K")), Spec("mm").member()]
""",
    "other enumerations": """
class Counted(enum.Enum):
    def __new__(cls):
        member = object.__new__(cls)
        member._value_ = len(cls.__members__)
        return member
class Colour(Counted):
    RED, BLUE = (), ()
@dataclasses.dataclass
class Point:
    x: int
    y: int
class Corner(Point, enum.Enum):
    TOP = 1, 2
class Access(enum.Flag):
    READ, WRITE, BOTH, LOOK = 1, 2, 3, 1
class Step(enum.Enum):
    ONE = enum.member(lambda: 1)
def use():
    flags = [Access["LOOK"], Access["BOTH"], ~Access.READ, list(Access)]
    return [Colour.BLUE, Colour(0), Corner.TOP.y, *flags, Step.ONE, Step.ONE.value()]
""",
}


COUNTED = """
class Base:
    names = []
    def __init_subclass__(cls):
        Base.names.append(sys.intern(cls.__name__))
class Heir(Base):
    pass
use = lambda: Heir.names[:]
"""


@pytest.mark.parametrize("name", DEFINITIONS)
def test_a_task_can_use_a_scripts_definition(cluster, name):
    command = [sys.executable, "-c", CHECK.format(DEFINITIONS[name]), cluster.cluster_file]
    subprocess.run(command, check=True, timeout=240)


def test_a_hook_that_calls_a_library_counts_each_subclass_once(cluster):
    script = CHECK.format(COUNTED)
    ran = subprocess.run([sys.executable, "-c", script, cluster.cluster_file], timeout=240)
    expect(ran.returncode == 0, "it counted otherwise")


def test_a_set_of_futures_gives_a_list_if_their_values_cannot_be_hashed(client):
    assert sorted(client.gather(wait(client.map(lambda i: [i], range(2))).done)) == [[0], [1]]
    assert client.gather(wait(client.map(abs, range(2))).done) == {0, 1}


def test_a_module_of_a_subclass_goes_by_its_name(client):
    zarr = pytest.importorskip("zarr")
    __import__("zarr.storage")
    assert client.submit(lambda: zarr.storage.MemoryStore().read_only).result() is False


ALIKE = """
import functools, sys, tidegraph
from tidegraph.values import encode

@functools.cache
def area_weights(size):
    return size
@functools.singledispatch
def to_kelvin(value):
    return value
class Field:
    @functools.cached_property
    def whole_area(self):
        return area_weights(2) + to_kelvin(1)
def load(_):
    (field := Field()).whole_area
    return bytes(encode(field))

with tidegraph.Client(sys.argv[1]) as client:
    made = [client.submit(load, 0).result() for _ in range(2)]
    assert len({*made, *client.gather(client.map(load, range(20)))}) == 1
"""


def test_a_result_that_names_them_has_the_same_bytes_whatever_ran_before(cluster):
    subprocess.run([sys.executable, "-c", ALIKE, cluster.cluster_file], check=True, timeout=240)


KINDS = """
import collections, dataclasses, enum, sys, tidegraph
from tidegraph.values import encode

class Base:
    __slots__ = ("own_slot",)
    known = {}
    def __init_subclass__(cls):
        Base.known[cls.__name__] = cls
    def __init__(self):
        self.own_slot = 1
class Derived(Base):
    pass
@dataclasses.dataclass
class Record:
    first_year: int = 1
@dataclasses.dataclass
class Longer(Record):
    last_year: int = 2
class Point(collections.namedtuple("Point", "east north", defaults=(1, 2))):
    pass
class Labelled(enum.Enum):
    def __init__(self, number, label):
        self.label = label
class Unit(Labelled):
    METRE = 1, "one metre"
class Careless:
    def __init__(self):
        self.handle = None
    def __getstate__(self):
        del self.__dict__["handle"]
        return self.__dict__
def scaled(x, *, scaled_by=1):
    return x * scaled_by
VARIABLE = "surface_heat"
def with_a_function():
    return {"scaled_by": scaled}
def with_a_global():
    return {"surface_heat": [VARIABLE]}
def load(_, make):
    return bytes(encode([make()]))

with tidegraph.Client(sys.argv[1]) as client:
    kinds = Base, Derived, Record, Longer, Point, Careless, lambda: Unit.METRE
    for make in *kinds, with_a_function, lambda: with_a_global():
        first = client.submit(load, 0, make).result()
        assert {*client.gather(client.map(load, range(20), [make] * 20))} == {first}, make
"""


def test_a_result_has_the_same_bytes_however_often_its_class_has_arrived(cluster):
    subprocess.run([sys.executable, "-c", KINDS, cluster.cluster_file], check=True, timeout=240)
