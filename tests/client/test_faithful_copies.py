"""What a module holds is in tasks as it is in the script, or raises where it is used."""

# ruff: noqa: F811

import decimal
import importlib
import sys

import pytest

from tests.client.test_module_values import load, lone, run, run_script  # noqa: F401
from tidegraph import Client, GraphError, TaskError

KEY = """class K:
 def __init__(s, n): s.n, s.near = [n], {}
 def __hash__(s): return hash((s.n[0], SALT[0]))
 def __eq__(s, o): return s.n == o.n
SALT = [1]
A, B = K('a'), K('b')
"""
KEPT = """class K:
 {}
 def __eq__(s, o): return s.n == o.n
T = {{K('a', 1): 1}}
def get(): return T.get(K('a', 1))"""

# Each is a module whose ``get`` a task calls.
SAME = {
    "a variable's default": "import contextvars\nV = contextvars.ContextVar('v', default=None)\n"
    "W = contextvars.ContextVar('w')\ndef get(): return V.get(), W.get(2)",
    "descriptors": "import abc, werkzeug.utils as w\nclass both(classmethod):\n"
    " def __get__(s, x, k): return s.__func__(k), s.mark\nclass slotted(property): __slots__ = ()\n"
    "class C:\n @both\n def a(k): return 1\n a.mark = 2\n @w.cached_property\n def b(s): return 3\n"
    " c = slotted(lambda s: 4)\n d = staticmethod(abs)\n d.mark = 5\n"
    "def get(): return C.a, C().b, C().c, vars(C)['d'].mark",
    "markers": "import argparse, math, random, numpy as np\nFILL, ALL = np.inf, [math.inf]\n"
    "MODE = [argparse.PARSER, argparse.SUPPRESS]\ndef get(pick=random.choice):\n return (FILL is "
    "np.inf, ALL[0] is math.inf, MODE[1] is argparse.SUPPRESS, pick is random.choice)",
    "a zone": "from datetime import datetime as d\nfrom dateutil.tz import gettz\n"
    "T = d(2020, 3, 1, tzinfo=gettz('Europe/Paris'))\n"
    "def get(): return d(2020, 4, 1, tzinfo=gettz('Europe/Paris')) - T",
    "a zone of its own": "import datetime as d\nclass Z(d.tzinfo):\n"
    " def utcoffset(s, _): return d.timedelta()\n def __reduce__(s): return find, ()\n"
    "def find(): return UTC\nUTC = Z()\ndef get(t=d.time(tzinfo=UTC)): return t.tzinfo is UTC",
    "values of own classes": "import datetime as d, decimal, enum\nclass P(decimal.Decimal):\n"
    " def __new__(k, x): return super().__new__(k, decimal.Decimal(x) / 100)\n"
    "class E(d.date, enum.Enum): A = 2000, 1, 2\nclass T(d.datetime): pass\n"
    "X = P(5), T(2000, 1, 1, fold=1)\ndef get(): return str(X[0]), X[1].fold, E.A.day",
    "a token that two parts hold": "class T(tuple): pass\nROOT = T()\nROOT.leaf = T('a')\n"
    "def get(leaf=ROOT.leaf): return leaf is ROOT.leaf",
    "a generic class that holds its alias": "import typing as t\nT = t.TypeVar('T')\n"
    "class B(t.Generic[T]):\n def f(s): pass\nB.f.of = B[int]\ndef get(): return str(B.f.of)",
    "a registration": "from collections.abc import Mapping, Sized\nclass A: pass\n"
    "Mapping.register(A)\n@Sized.register\nclass B: pass\n"
    "def get(): return isinstance(A(), Mapping), isinstance(B(), Sized)",
    "a table by identity": "X = [1]\nNAMES = {id(len): 'len', id(X): 'x'}\n"
    "def get(): return NAMES.get(id(len)), NAMES.get(id(X))",
    "a function of no module": "exec('def f(): return 1', made := {})\nf = made.pop('f')\n"
    "def get(): return f()",
    "keys in a circle": f"import collections as c\n{KEY}class D(dict): pass\n"
    "for x, y in (A, B), (B, A):\n x.near = {y: 1}\n"
    " x.all = [{y}, {y, K('c')}, {(y, 1): 1}, D({y: 1}), c.OrderedDict({y: 1})]\n"
    "def get(): return [(y in x.near, [y in t or (y, 1) in t for t in x.all])"
    " for x, y in ((A, B), (B, A))]",
    "keys that read a global": f"{KEY}class C: T = {{A: 1}}\ndef get(): return C.T.get(K('a'))",
    "a hash that is kept at once": KEPT.format(
        "def __init__(s, n, m): s.n, s.m, s.h = n, m, hash((type(s), m, n))\n"
        " def __hash__(s): return s.h"
    ),
    "a hash that is kept on demand": KEPT.format(
        "def __init__(s, n, m): s.n, s.h = n, None\n"
        " def __hash__(s):\n  if s.h is None: s.h = hash(s.n * 2)\n  return s.h"
    ),
    "a hash that a dictionary keeps": "class F(dict):\n h = None\n def __hash__(s):\n"
    "  if s.h is None: s.h = hash(frozenset(s.items()))\n  return s.h\n"
    "T = {F(a=1): 1}\ndef get(): return T.get(F(a=1))",
    "a hash of a list": KEPT.format(
        "def __init__(s, n, m): s.n, s.h = [n, m], hash((n, m))\n def __hash__(s): return s.h"
    ),
    "a large number that is no hash": KEPT.format(
        "def __init__(s, n, m): s.n = m << 60\n def __hash__(s): return s.n\n"
        " def __lt__(s, o): return s.n < hash(o)"
    ),
    "a view": "V = memoryview(bytearray(range(8))).cast('h', (2, 2))\n"
    "def get(): return V.tolist(), V.readonly",
    "a view that Python cannot cast": "import numpy\nV = numpy.arange(3, dtype='>i4').data\n"
    "def get(): return V.format, len(V), bytes(V)",
    "a grid": "import shapely as s\nG = [s.set_precision(x, 2) for x in "
    "(s.Point(0, 0), s.box(0, 0, 4, 4), s.box(0, 0, 4, 4).exterior)]\n"
    "G.append(G[1] & s.box(8, 8, 10, 10))\n"
    "def get(): return [(x.wkt, x.is_empty or float(s.get_precision(x))) for x in G]",
    "a method under wrapt": "import wrapt\n@wrapt.decorator\n"
    "def twice(f, me, a, k): return 2 * f(*a, **k)\nclass C:\n @twice\n def a(s): return 1\n"
    " @twice\n @classmethod\n def b(k): return 2\n"
    "def get(): return C().a(), C.b(), C.a.__name__, twice(abs)(-3)",
    "a callback": "import numba, scipy, scipy.integrate as i\nK = 2.0\n@numba.cfunc('f8(f8)')\n"
    "def f(x): return K * x\nP = f.ctypes\n"
    "def get(): return i.quad(scipy.LowLevelCallable(f.ctypes), 0, 1)[0]",
}


@pytest.mark.parametrize("kind", SAME)
def test_a_task_has_what_the_script_has(run, load, kind):
    helper = load(SAME[kind])
    assert run(helper.get) == helper.get()


# In each, ``get`` uses what cannot travel, and ``other`` does not.
REFUSED = {
    "a descriptor": "import socket\nclass D(socket.socket):\n def __get__(s, *_): return None\n"
    " def __set__(s, *_): pass\nclass C: d = D()\nC.__dict__['d'].close()\n"
    "def get():\n C().d = 1",
    "an assignment": "X = (x for x in ())\ndef get(): X.a = 1",
    "a comparison": "X = (x for x in ())\ndef get():\n try: return X < 1\n except TypeError: pass",
    "a test of its class": "X = (x for x in ())\ndef get():\n try: return isinstance(X, int)\n"
    " except Exception: pass",
    "a subclass that its pickle forgets": "import xml.etree.ElementTree as e\n"
    "class Tag(e.Element):\n def __reduce__(s): return e.Element, ('a',)\nX = Tag('a')\n"
    "def get(): return isinstance(X, Tag)",
    "a table that cannot be filled": "import collections, os\nHOME = os.getpid()\nclass K:\n"
    " def __hash__(s): return 1 // (os.getpid() == HOME)\nT = [{K(): 1}]\ndef get(): return T[0]",
}


@pytest.mark.parametrize("kind", REFUSED)
def test_what_cannot_travel_fails_only_the_tasks_that_use_it(run, load, kind):
    helper = load(f"{REFUSED[kind]}\ndef other(): return 1")
    assert run(helper.other) == 1
    with pytest.raises(GraphError, match="so tasks cannot use it"):
        run(helper.get)


@pytest.mark.skipif(not sys.flags.hash_randomization, reason="tasks hash as this process does")
def test_a_kept_hash_that_cannot_be_worked_out_is_refused(run, load):
    body = "def __init__(s, n, m): s.n, s.h = n, hash(n * 2)\n def __hash__(s): return s.h"
    with pytest.raises(GraphError, match="keeps the script's hash in h"):
        run(load(KEPT.format(body)).get)


def test_arguments_and_results_that_keep_their_hash_meet_their_equals(lone, load):
    body = "def __init__(s, n, m): s.n, s.h = n, hash(n)\n def __hash__(s): return s.h"
    helper = load(KEPT.format(body))
    with Client(lone) as client:
        assert client.submit(lambda x: helper.T.get(x), helper.K("a", 1)).result() == 1
        assert client.submit(helper.K, "a", 1).result() in helper.T


def test_an_argument_or_a_result_may_be_a_key_within_itself(lone, load):
    helper = load("""
        class Basin:
            name = None
            def __init__(self, name): self.flows, self.name = {}, name
            def __hash__(self): return hash(self.name)
            def __eq__(self, other): return self.name == other.name
        def make():
            north, south = Basin("north"), Basin("south")
            north.flows[south], south.flows[north] = 3, 5
            return north
        def inflow(north): return [x.flows.get(north) for x in north.flows], list(vars(north))
    """)
    with Client(lone) as client:
        expected = helper.inflow(helper.make())
        assert client.submit(helper.inflow, helper.make()).result() == expected
        assert helper.inflow(client.submit(helper.make).result()) == expected


def test_a_kept_hash_may_rest_on_that_of_a_parent_which_holds_its_children(lone, load):
    helper = load("""
        class Node:
            def __init__(self, name, parent=None):
                self.name, self.parent, self.children = name, parent, {}
                self.kept = hash((name, parent))
            def __hash__(self): return self.kept
            def __eq__(self, other): return (self.name, self.parent) == (other.name, other.parent)
        def make():
            nodes = [Node("a")]
            for name in "bcd":
                nodes.append(Node(name, nodes[-1]))
                nodes[-2].children[nodes[-1]] = name
            return nodes[1]
        TREE = make()
        def walk(node=TREE):
            new, found = Node("b", Node("a")), []
            for name in "cd":
                found.append(node.children.get(new := Node(name, new)))
                (node,) = node.children
            return found
    """)
    with Client(lone) as client:
        assert client.submit(helper.walk).result() == ["c", "d"]
        assert client.submit(helper.walk, helper.make()).result() == ["c", "d"]
        assert helper.walk(client.submit(helper.make).result()) == ["c", "d"]


def test_a_callback_never_has_a_globals_later_value(run, load):
    helper = load(SAME["a callback"])
    helper.K = 3.0
    with pytest.raises(GraphError, match="K has changed"):
        run(helper.get)


def test_a_package_lists_a_submodule_without_loading_it(run, load, tmp_path, monkeypatch):
    (tmp_path / "steps").mkdir()
    (tmp_path / "steps/__init__.py").write_text(
        "def names(): return [k for k, x in globals().items() if k[0] != '_']\n"
        "def get(): return b.K, vars(b)['K']\ndef bad(): return a.K\n"
        "def change():\n b.K = 3\n return b.K, hasattr(a, 'absent')"
    )
    (tmp_path / "steps/a.py").write_text("import calendar\ncalendar.setfirstweekday(0)\nK = 1")
    (tmp_path / "steps/b.py").write_text("K = 2")
    importlib.invalidate_caches()
    try:
        steps = [importlib.import_module(x) for x in ("steps.b", "steps.a", "steps")][-1]
        assert (run(steps.names), run(steps.change)) == (steps.names(), (3, False))
        steps.b.K = 4
        assert run(steps.get) == (4, 4)
        with pytest.raises(GraphError, match="setfirstweekday"):
            run(steps.bad)
    finally:
        for name in "steps", "steps.a", "steps.b":
            sys.modules.pop(name, None)


def test_a_library_may_define_the_units_that_the_script_has_from_it(lone, load, tmp_path):
    """As MetPy does."""
    load(
        "__tidegraph_library__ = True\nimport os, pint\nif os.path.exists('script.py'):\n"
        " U = pint.get_application_registry()\n U.define('lab = 3 m')",
        "their_units",
    )
    script = """
        import their_units
        def convert(): return __import__('their_units').U('1 lab').to('m').m
        assert client.submit(convert).result() == 3
    """
    run_script(lone, script)


def test_all_of_the_decimal_context_travels(run):
    with decimal.localcontext(capitals=0):
        assert run(lambda: str(decimal.Decimal("1E+3"))) == "1e+3"


GENERATORS = {
    "a thread's": "L = threading.local()\nL.g = np.random.default_rng()\n"
    "def get(): return L.g.random()",
    "a set-up's": "def __tidegraph_setup__():\n global G\n G = np.random.default_rng(0)\n"
    "def get(): return G.random()",
    "an array's": "G = np.array([random.Random(0)])\ndef get(): return G[0].random()",
    "one whose bits are taken": "G = np.random.default_rng()\n"
    "def get(): return G.bit_generator.random_raw()",
}


@pytest.mark.parametrize("kind", GENERATORS)
def test_no_second_copy_of_a_modules_generator_gives_the_same_numbers(run, load, kind):
    helper = load(f"import random, threading, numpy as np\n{GENERATORS[kind]}")
    run(helper.get)
    helper.K = 1  # so that the next task has a new copy
    with pytest.raises(TaskError, match="give each task a seed"):
        run(helper.get)
