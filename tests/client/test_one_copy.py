"""A task has one copy of each of the analyst's modules, and that is as the script has it now."""

# ruff: noqa: F811

import os
import pathlib
import pickle
import subprocess
import sys
import zipfile

import dask
import dask.array as da
import dask.bag
import numpy as np
import pytest

from tests.bugs.marks import expect, open_bug
from tests.client.test_module_values import load, lone, run, run_script  # noqa: F401
from tests.faults.rig import PATIENCE, Rig
from tidegraph import Client, GraphError
from tidegraph.client.own_modules import module_images
from tidegraph.net.auth.users import add_user
from tidegraph.values import own_class_ids

LAZY = """
import threading, numpy, tidegraph
TABLE, LOCK = {}, threading.Lock()
def fill(): TABLE["k"] = 7
def bare(function): return lambda *x: function(*x)
class Locking:
    def __init__(self, function): self.function, self.lock = function, threading.Lock()
    def __call__(self, *x):
        with self.lock: return self.function(*x)
def closure():
    def inner(_):
        with LOCK: return fill() or TABLE.get("k", 0)
    return inner
"""
BODY = "def get(_):\n with LOCK: return fill() or TABLE.get('k', 0)\n"
UNNAMED = {
    "at most once": f"@tidegraph.at_most_once\n{BODY}",
    "vectorized": f"@numpy.vectorize\n{BODY}",
    "decorated by a class": f"@Locking\n{BODY}",
    "decorated without wraps": f"@bare\n{BODY}",
    "lambda": "get = lambda _: LOCK and (fill() or TABLE.get('k', 0))",
    "closure": "get = closure()",
    "partial": "import functools\n"
    "get = functools.partial(lambda table, _: fill() or table.get('k', 0), TABLE)",
    "closure that the script makes": "def __getattr__(name):\n"
    " if name == 'get': return closure()\n raise AttributeError(name)",
}


@pytest.mark.parametrize("kind", UNNAMED)
def test_a_function_that_its_name_does_not_find_has_its_modules_globals(lone, load, kind):
    helper = load(LAZY + UNNAMED[kind])
    with Client(lone) as client:
        assert client.submit(helper.get, [1]).result() == 7
        helper.TABLE["other"] = 1  # so that tasks start afresh
        assert client.get({"x": (helper.get, 1)}, "x") == 7


def test_such_a_function_brings_the_chunks_of_its_modules_persisted_array(lone, load):
    helper = load("import dask\n@dask.delayed\ndef total(): return X.sum().compute()")
    with Client(lone):
        helper.X = da.ones(4, chunks=2).persist()
        assert helper.total().compute() == 4


def test_a_package_from_a_zip_has_its_data(lone, load):
    with zipfile.ZipFile("z.zip", "w") as archive:
        source = "import pkgutil\ndef get(): return pkgutil.get_data('h', 'data')"
        archive.writestr("h/__init__.py", source)
        archive.writestr("h/data", "1")
    script = "sys.path.insert(0, 'z.zip')\nimport h\nassert client.submit(h.get).result() == b'1'"
    run_script(lone, script)


def test_a_scripts_function_shares_what_it_has_from_a_module(lone, load):
    pathlib.Path("h.py").write_text(LAZY + "ROWS = [1]\ndef count(): return len(ROWS)")
    script = """
        import dask, h
        from h import LOCK, ROWS, TABLE, fill

        def named(given=None, *, default=TABLE):
            with LOCK:
                fill()
            return TABLE.get("k"), default is TABLE, given is None or given is TABLE

        BOX = {"tables": [TABLE]}

        def add(rows):
            rows.append(2)
            return len(rows), h.count()

        assert client.submit(lambda: BOX["tables"][0] is h.TABLE).result()
        assert client.submit(named).result() == (7, True, True)
        assert client.submit(named, TABLE).result() == (7, True, True)
        assert client.submit(named, given=[]).result() == (7, True, False)
        assert dask.delayed(named)().compute() == (7, True, True)
        assert [client.submit(add, ROWS).result() for _ in "ab"] == [(2, 1)] * 2, "an input's copy"
    """
    run_script(lone, script)


def test_a_failed_task_that_refers_to_the_image_runs_again_in_the_script(lone, load):
    pathlib.Path("h.py").write_text("import dask\nT = {}\n@dask.delayed\ndef get(): return T['k']")
    script = """
        import contextlib, h
        from h import T

        failed = [client.submit(h.get()), client.submit(lambda: T["k"])]
        for each in failed:
            with contextlib.suppress(KeyError):
                each.result()
        h.OTHER, h.other, T["k"] = [[]], lambda: 0, 3
        assert [client.recreate_error_locally(x) for x in failed] == [3, 3]
    """
    run_script(lone, script)


IDENTITIES = """
class Station:
    def __init__(self, name): self.name = name
class _Missing:
    def __repr__(self): return "missing"
MISSING, ALP, LIST, NAMES = _Missing(), Station("alp"), [Station("sea")], {}
HEIGHTS = {ALP: 3}
def register(function): return NAMES.setdefault(function, function)
"""


def test_a_key_or_a_marker_of_a_module_keeps_its_identity(lone, load):
    pathlib.Path("h.py").write_text(IDENTITIES)
    script = """
        import h

        @h.register
        def mine(): pass

        assert client.submit(lambda x: h.HEIGHTS.get(x), h.ALP).result() == 3

        def rename(station):
            station.name += "!"
            return station.name, h.HEIGHTS.get(station)

        assert client.gather(client.map(rename, [h.ALP] * 6)) == [("alp!", 3)] * 6
        calls = {f"x{i}": (rename, h.ALP) for i in range(6)}
        assert list(client.get(calls, list(calls))) == [("alp!", 3)] * 6
        assert client.submit(lambda x: x in h.NAMES, mine).result()
        assert client.submit(lambda x: x is h.MISSING, h.MISSING).result()
        assert client.submit(lambda x: x is h.MISSING, client.scatter([h.MISSING])[0]).result()
        assert client.submit(lambda: h.MISSING).result() is h.MISSING
    """
    run_script(lone, script)


RECORDS = """
import datetime, enum, functools, numpy
Kind = enum.Enum("Kind", "LAND SEA")
class Region:
    __slots__ = ("name",)
    def __init__(self, name): self.name = name
class Station:
    def __init__(self, name):
        self.name, self.region, self.kind = name, Region("alps"), Kind.LAND
        self.since, self.place = datetime.date(1900, 1, 1), (numpy.float32(1), float("nan"))
    @functools.cached_property
    def series(self): return [1]
ALL = [Station("a"), Station("b"), Station("b")]
def pick(at): return ALL[at]
def place(station): return ALL.index(station) if station in ALL else None
def rename(station):
    station.name += "!"
    return station, ALL[0].name
"""


def test_a_modules_record_keeps_its_identity(lone, load):
    h = load(RECORDS)
    with Client(lone) as client:
        assert client.gather(client.map(h.place, h.ALL)) == [0, 1, 2]
        assert client.gather(client.map(h.place, client.scatter(h.ALL))) == [0, 1, 2]
        assert client.gather(picked := client.map(h.pick, range(3))) == h.ALL
        assert client.gather(client.map(h.place, picked)) == [0, 1, 2]
        assert dask.bag.from_sequence(h.ALL).map(h.place).compute() == [0, 1, 2]
        assert client.submit(h.place, h.Station("a")).result() is None, "it is only alike"
        assert client.submit(h.Station, "a").result() not in h.ALL
        kept = dask.delayed(h.pick)(0).persist()
        h.ALL.insert(0, h.Station("c"))
        assert dask.delayed(h.place)(kept).compute() == 1
        assert client.gather(client.map(lambda x: x.series and h.place(x), h.ALL[:1] * 2)) == [0, 0]


def test_no_other_task_sees_a_change_to_such_a_record(lone, load):
    h = load(RECORDS)
    with Client(lone) as client:
        renamed = client.gather(client.map(h.rename, [h.ALL[0]] * 4))
        assert [(x.name, own) for x, own in renamed] == [("a!", "a!")] * 4
        assert h.ALL[0].name == "a"
        kept = dask.delayed(h.pick)(0).persist()
        h.ALL[0].name = "later"
        assert kept.compute().name == "a"


@open_bug("V554: only a digest as the module was loaded could show that no task has changed it")
def test_so_does_an_object_that_holds_a_list(lone, load):
    helper = load(IDENTITIES)
    helper.LIST[0].name = ["sea"]
    with Client(lone) as client:
        found = client.submit(lambda x: x in helper.LIST, helper.LIST[0]).result()
    expect(found, "the task took it for another")


def test_calls_that_share_a_graph_do_not_see_each_others_changes_to_a_table(lone, load):
    pathlib.Path("h.py").write_text("import numpy\nTOTALS, ROWS = numpy.zeros(1), [0]")
    script = """
        from h import ROWS, TOTALS

        def add(_=None):
            TOTALS[0] += 1
            ROWS[0] += 1
            return TOTALS[0], ROWS[0]

        futures = []
        for _ in range(12):
            TOTALS[:] = ROWS[0] = 0
            futures += client.submit(add), *client.map(add, [0])
        assert client.gather(futures) == [(1, 1)] * 24
        assert client.gather(client.map(add, iter(range(6)))) == [(1, 1)] * 6
    """
    run_script(lone, script)


def test_nor_does_a_graph_that_is_under_way_or_a_retry(lone, load):
    pathlib.Path("h.py").write_text("ROWS = [0]")
    script = """
        import os, time
        from h import ROWS

        def add(_):
            ROWS[0] += 1
            time.sleep(0.02)
            return ROWS[0]

        def fail_once():
            if add(0) and not os.path.exists("failed"):
                os.mkdir("failed")
                tidegraph.keep_files()
                raise ValueError
            return ROWS[0]

        first = client.map(add, range(40))
        next(tidegraph.as_completed(first))
        assert client.submit(add, 0, priority=1).result() == 1
        assert sorted(client.gather(first)) == list(range(1, 41))
        assert client.submit(fail_once, retries=1).result() == 1
    """
    run_script(lone, script)


def test_a_table_that_is_also_an_argument_is_the_tasks_own_to_change(lone, load):
    pathlib.Path("h.py").write_text("import numpy\nA = numpy.zeros(1)")
    script = """
        from h import A

        def add(given):
            given += 1
            return A[0]

        assert client.gather(client.map(add, [A] * 6)) == [1] * 6
        assert client.gather(client.map(lambda _, given: add(given), range(6), given=A)) == [1] * 6
        calls = {f"x{i}": (add, A) for i in range(6)}
        assert list(client.get(calls, list(calls))) == [1] * 6
    """
    run_script(lone, script)


def test_a_later_graph_does_not_see_what_a_task_left_in_such_a_table(lone, load):
    pathlib.Path("h.py").write_text(
        "import dask, numpy\nTOTALS, N = numpy.zeros(1), 0\n"
        "@dask.delayed\ndef count():\n global N\n N += 1\n return N"
    )
    script = """
        import h
        from h import TOTALS

        def add():
            TOTALS[0] += 1
            return TOTALS[0]

        for _ in range(3):
            TOTALS[:] = 0
            assert client.submit(add).result() == 1
        for _ in range(3):
            h.N = 0
            assert h.count().compute() == 1
    """
    run_script(lone, script)


def test_the_script_may_seed_such_an_objects_generator_again(lone, load):
    pathlib.Path("h.py").write_text(
        "import random, types\nS = types.SimpleNamespace(r=random.Random())"
    )
    script = """
        import random
        from h import S

        for _ in range(3):
            S.r.seed(1)
            assert client.submit(lambda: S.r.random()).result() == random.Random(1).random()
    """
    run_script(lone, script)


def test_a_table_that_only_the_script_uses_does_not_bring_its_module(lone, load):
    pathlib.Path("base.py").write_text("LEVELS = [500]\nclass Other: pass")
    pathlib.Path("h.py").write_text("import base\nT = {'k': base.LEVELS}\ndef get(t=T): return t")
    script = """
        import base
        from h import T

        def loaded():
            return T["k"][0], sys.modules.keys() & {"h", "base"}

        def is_one():
            T["k"].append(850)
            import h
            return h.get() is T and h.base.LEVELS == [500, 850]

        assert client.submit(loaded).result() == (500, set())
        assert client.submit(is_one).result()
        T["other"] = base.Other()
        assert client.submit(lambda: type(T["other"]) is base.Other and is_one()).result()
    """
    run_script(lone, script)


def test_but_one_that_has_its_order_from_a_set_still_pairs_with_it(lone, load):
    pathlib.Path("h.py").write_text("ORDER = list(set('abcdefgh'))")
    same = "lambda: list(set('abcdefgh')) == ORDER"
    run_script(lone, f"from h import ORDER\nassert client.submit({same}).result()")


def test_a_module_does_not_need_one_that_only_names_its_table(run, load):
    base = load("import types\nS = types.SimpleNamespace(t=[1])\ndef get(): return S.t", "base")
    load("import base, mimetypes\nmimetypes.add_type('a/b', '.c')\nT = base.S.t")
    assert run(base.get) == [1]


@open_bug("K632: only a small table of numbers and texts is loaded by itself")
def test_nor_does_an_array(lone, load):
    pathlib.Path("h.py").write_text("import numpy\nA = numpy.ones(1)")
    script = """
        from h import A
        is_loaded = client.submit(lambda: A[0] and "h" in sys.modules).result()
        open("loaded", "w").write(str(is_loaded))
    """
    run_script(lone, script)
    expect(pathlib.Path("loaded").read_text() == "False", "the executor loaded the module")


def test_each_row_of_a_generator_has_such_a_table_as_it_then_is(lone, load):
    pathlib.Path("h.py").write_text("T = [0]")
    script = """
        from h import T

        def cases():
            for T[0] in (1, 2):
                yield lambda: T[0]

        assert client.gather(client.map(lambda case: case(), cases())) == [1, 2]
    """
    run_script(lone, script)


def test_objects_that_share_their_attributes_still_do(run, load):
    helper = load("""
        import json
        class Options:
            def __setstate__(self, shared): self.__dict__ = shared
        def pair():
            first, second = Options(), Options()
            first.__dict__ = second.__dict__ = json.loads('{"name": 1}')
            return first, second
    """)
    first, second = run(helper.pair)
    assert vars(first) is vars(second)


def test_a_search_of_a_package_passes_over_its_refused_module(lone, load):
    pathlib.Path("lab").mkdir()
    pathlib.Path("lab/__init__.py").touch()
    pathlib.Path("lab/kinds.py").write_text("import mimetypes\nmimetypes.add_type('a/b', '.c')")
    search = "lambda: any(hasattr(x, 'VERSION') for x in list(vars(lab).values()))"
    run_script(lone, f"import lab.kinds\nassert not client.submit({search}).result()")


@open_bug("V556: what a task's class statement did to a module goes with that copy of it")
def test_a_class_that_a_task_defines_stays_in_its_bases_register(lone, load):
    helper = load("""
        NAMES = []
        class Base:
            def __init_subclass__(cls): NAMES.append(cls.__name__)
        def define():
            class Made(Base): pass
    """)
    with Client(lone) as client:
        client.submit(helper.define).result()
        helper.CHANGE = 1
        expect(client.submit(lambda: helper.NAMES).result() == ["Made"], "it was not there")


def test_a_modules_view_has_its_base(run, load):
    helper = load("""
        import numpy
        VIEWS = []
        BASE = numpy.zeros((3, 4), order="F")
        VIEWS += BASE[:], BASE[1:, ::-2], BASE.T
        def get():
            BASE[2, 3] = 5
            return [(x.base is BASE, x.sum()) for x in VIEWS]
    """)
    assert run(helper.get) == [(True, 5)] * 3


@open_bug("N558: only an image knows how to copy one of wrapt's functions")
def test_a_function_of_wrapts_can_be_submitted_itself(lone, load):
    pytest.importorskip("wrapt")
    helper = load(
        "import wrapt\n@wrapt.decorator\ndef same(f, _, a, k): return f()\n"
        "@same\ndef one(): return 1"
    )
    with Client(lone) as client:
        try:
            assert client.submit(helper.one).result() == 1
        except GraphError as error:
            expect(False, str(error))


SECOND_COPIES = [
    (
        open_bug("V693: it holds a hash that the script worked out"),
        "T = {hash('a'): 1}",
        "client.submit(lambda: hash('a') in h.T).result()",
    ),
    (
        open_bug("V693: an argument keeps the script's hash"),
        "class K:\n def __init__(self): self.kept = hash('a') ^ 5\n"
        " def __hash__(self): return self.kept\n def __eq__(self, other): return True",
        "client.submit(lambda x: x in {h.K()}, h.K()).result()",
    ),
    (
        open_bug("V694: what holds a generator goes by value, to be watched"),
        "import random, types\nX = types.SimpleNamespace(r=random.Random(), t=[])",
        "client.submit(lambda x=h.X: h.X.t.append(1) or x.t).result()",
    ),
    (
        open_bug("V694: a returned function has its task's copy of a global"),
        "M = []\ndef fit(): return M.append(5) or (lambda: sum(M))",
        "(model := client.submit(h.fit).result()) and (h.M.append(1) or model() == 6)",
    ),
    (
        open_bug("V694: a library's text is a marker only in a module"),
        "import argparse",
        "client.submit(lambda x: x is h.argparse.SUPPRESS, h.argparse.SUPPRESS).result()",
    ),
]


@pytest.mark.parametrize(
    ("source", "question"),
    [pytest.param(*x, marks=bug, id=bug.kwargs["reason"][:16]) for bug, *x in SECOND_COPIES],
)
def test_a_copy_passes_for_the_original(lone, load, source, question):
    pathlib.Path("h.py").write_text(source)
    run_script(lone, f"import h\nopen('answer', 'w').write(str(bool({question})))")
    expect(pathlib.Path("answer").read_text() == "True", "it did not")


def test_a_module_that_is_refused_still_lends_its_table(lone, load):
    pathlib.Path("h.py").write_text("import mimetypes\nmimetypes.add_type('a/b', '.c')\nT = [1]")
    run_script(lone, "from h import T\nassert client.submit(lambda: T[0]).result() == 1")


CLASSES = {
    "enumeration": "K = enum.Enum('other', 'A B')\ndef make(): return K.A",
    "named tuple": "K = collections.namedtuple('other', 'x')\ndef make(): return K(1)",
    "in a table": "T = {'k': dataclasses.make_dataclass('Row', ['x'], frozen=True)}\n"
    "T['k'].__module__ = __name__\ndef make(): return T['k'](1)",
    "from a factory": "def new():\n @dataclasses.dataclass\n class K: x: int\n return K\n"
    "K = new()\ndef make(): return K(1)",
    "generic model": "import pydantic, typing\nT = typing.TypeVar('T')\n"
    "class Box(pydantic.BaseModel, typing.Generic[T]): x: T\n"
    "def make(): return Box[int](x=1)",
    "generic model that is a global": "import pydantic, typing\nT = typing.TypeVar('T')\n"
    "class Box(pydantic.BaseModel, typing.Generic[T]): x: T\nK = Box[int]\n"
    "def make():\n assert K is Box[int]\n return K(x=1)",
}


@pytest.mark.parametrize("kind", CLASSES)
@pytest.mark.parametrize("is_bag_first", [False, True])
def test_a_class_that_its_name_does_not_find_is_one_class(lone, load, kind, is_bag_first):
    same = "def is_same(x): return x == make() and type(x) is type(make())"
    helper = load(f"import collections, dataclasses, enum\n{CLASSES[kind]}\n{same}")
    with Client(lone) as client:
        if is_bag_first:
            bag = dask.bag.from_sequence([helper.make()]).persist()
            assert bag.map(helper.is_same).all().compute()
        assert client.submit(helper.is_same, made := helper.make()).result()
        assert client.submit(helper.is_same, client.scatter([made])[0]).result()
        assert helper.is_same(client.submit(helper.make).result())
        kept = dask.delayed(helper.make)().persist()
        helper.CHANGE = [1]
        assert dask.delayed(helper.is_same)(kept).compute()


HELD_CLASSES = [
    CLASSES["enumeration"],
    CLASSES["in a table"],
    "T = [0, {1: (enum.Enum('other', 'A'),)}]\ndef make(): return T[1][1][0].A",
    "make = (lambda kind: lambda: kind.A)(enum.Enum('other', 'A'))",
    pytest.param(
        "import functools\nkind = functools.cache(lambda: enum.Enum('other', 'A'))\n"
        "def make(): return kind().A\nmake()",
        marks=open_bug("V552: a cache may be empty in a later run, so no path leads through one"),
    ),
]


@pytest.mark.parametrize(
    "source", HELD_CLASSES, ids=["global", "table", "list", "closure", "cache"]
)
def test_a_later_run_of_the_script_finds_such_a_class_again(lone, load, source):
    pathlib.Path("h.py").write_text(f"import dataclasses, enum\n{source}")
    publish = "client.publish_dataset(k=dask.delayed(h.make)().persist(), override=True)"
    run_script(lone, f"import dask, h\n{publish}")
    script = """
        import dask, h, pathlib
        kept = client.get_dataset("k")
        in_task = dask.delayed(lambda x: x == h.make())(kept).compute()
        pathlib.Path("same").write_text(str(in_task and kept.compute() == h.make()))
    """
    run_script(lone, script)
    expect(pathlib.Path("same").read_text() == "True", "it was of another class")


FITS = "global M; M = [5]", "M.append(5)", "S.x = [5]", "A[-1] = 5", "D.append(5)", "F.loc[0] = 5"


@pytest.mark.parametrize("fit", FITS)
def test_a_returned_function_keeps_a_global_that_its_task_has_changed(run, load, fit):
    helper = load(f"""
        import collections, numpy, pandas, types
        D, F = collections.deque(), pandas.Series([0])
        M, S, A, GAIN = [], types.SimpleNamespace(x=[]), numpy.zeros(200_000), 1
        def fit():
            {fit}
            return lambda: GAIN * sum([*M, *S.x, A[-1], *D, *F])
    """)
    assert run(helper.fit)() == 5


HOOKS = {
    "hook": "class Base:\n def __init_subclass__(cls): NAMES.append(cls.__name__)",
    "metaclass": "class Meta(type):\n def __init__(cls, name, *_): NAMES.append(name)\n"
    "class Base(metaclass=Meta): pass",
}


@pytest.mark.parametrize("kind", HOOKS)
def test_a_modules_hook_does_not_run_again_for_the_scripts_subclass(lone, load, kind):
    pathlib.Path("h.py").write_text(f"NAMES = []\n{HOOKS[kind]}")
    script = "import h\nclass Mine(h.Base): pass\n"
    run_script(lone, script + "assert client.submit(lambda _: h.NAMES, Mine()).result() == h.NAMES")


TELLING = {
    "hook": "class Top:\n def __init_subclass__(cls): cls.__doc__ and tell(cls)\n"
    "class Base(Top): pass",
    "metaclass": "class Meta(type):\n def __new__(meta, *made):\n"
    "  cls = super().__new__(meta, *made)\n  cls.__doc__ and tell(cls)\n  return cls\n"
    "class Base(metaclass=Meta): pass",
}


@pytest.mark.parametrize("kind", TELLING)
def test_one_that_has_told_a_library_of_it_is_right_or_refused(lone, load, kind):
    telling = TELLING[kind].replace("tell(cls)", "mimetypes.add_type(cls.__doc__, '.c2')")
    get = "def get(_): return mimetypes.guess_type('a.c2')[0]"
    pathlib.Path("h.py").write_text(f"import mimetypes\n{telling}\n{get}")
    script = """
        import h
        class Mine(h.Base): "a/b"
        future = client.submit(h.get, Mine())
        assert "__tidegraph_setup__" in str(future.exception()) or future.result() == "a/b"
    """
    run_script(lone, script)


def test_a_module_that_was_loaded_from_a_path_is_one_with_its_functions(lone, load):
    pathlib.Path("config.py").write_text("X = 1\ndef double():\n global X\n X *= 2")
    script = """
        import config, importlib.util
        spec = importlib.util.spec_from_file_location("config", "config.py")
        spec.loader.exec_module(other := importlib.util.module_from_spec(spec))
        other.X = 5
        assert client.submit(lambda m: m.double() or (m.X, config.X), other).result() == (10, 1)
    """
    run_script(lone, script)


READER = """
import collections, functools, pathlib, types
class Reader:
    @functools.cached_property
    def value(self): return pathlib.Path("file").read_text()
"""
# Each is a module, and what the script does to it once a task has called its ``get``.
CHANGES = {
    "slot": (
        "class S: __slots__ = 'a', 'b'\nX = S(); X.a = 1\ndef get(): return hasattr(X, 'a')",
        "del h.X.a; h.X.b = 1",
    ),
    "class is registered": (
        "from collections.abc import Sized\nclass C: pass\ndef get(): return issubclass(C, Sized)",
        "h.Sized.register(h.C)",
    ),
    "class's name": ("class C: pass\ndef get(): return C.__name__", "h.C.__name__ = 'D'"),
    "array of texts": (
        "import numpy\nX = numpy.array(['a', 'b'], object)\ndef get(): return X[0]",
        "h.X[0] = 'c'",
    ),
    "list in an array": (
        "import numpy\nX = numpy.array([[1], 'b'], object)\ndef get(): return len(X[0])",
        "h.X[0].append(2)",
    ),
    "equal object in an ordered table": (
        f"{READER}X = collections.OrderedDict(r=Reader())\ndef get(): return X['r'].value",
        "h.X['r'] = h.Reader()",
    ),
    "equal object in a namespace": (
        f"{READER}X = types.SimpleNamespace(r=Reader())\ndef get(): return X.r.value",
        "h.X.r = h.Reader()",
    ),
    "equal object in a class": (
        f"{READER}class X: r = Reader()\ndef get(): return X.r.value",
        "h.X.r = h.Reader()",
    ),
    "table that only tasks had filled is cleared": (
        f"{READER}X = {{}}\ndef get(): return X.setdefault('k', Reader().value)",
        "h.X.clear()",
    ),
    "list that only tasks had filled is cleared": (
        f"{READER}X = []\ndef get(): return X.append(Reader().value) or X[0]",
        "h.X.clear()",
    ),
    "table that only tasks had filled is replaced": (
        f"{READER}X = {{}}\ndef get(): return X.setdefault('k', Reader().value)",
        "h.X = {}",
    ),
}


@pytest.mark.parametrize("kind", CHANGES)
def test_a_change_reaches_tasks(run, load, kind):
    pathlib.Path("file").write_text("old")
    helper = load(CHANGES[kind][0])
    before = run(helper.get)
    pathlib.Path("file").write_text("new")
    exec(CHANGES[kind][1], {"h": helper})
    assert run(helper.get) == helper.get() != before


CLEARED = {
    "set()": "X.add(len(X))",
    "collections.deque()": "X.append(0)",
    "collections.UserDict()": "X[len(X)] = 0",
    "collections.OrderedDict()": "X[len(X)] = 0",
    "type('Own', (set,), {})()": "X.add(len(X))",
}


@pytest.mark.parametrize("made", CLEARED)
def test_clearing_a_container_that_only_tasks_have_filled_reaches_them(run, load, made):
    helper = load(f"import collections\nX = {made}\ndef get(): {CLEARED[made]}; return len(X)")
    assert [run(helper.get), run(helper.get)] == [1, 2]
    helper.X.clear()
    assert run(helper.get) == 1
    assert pickle.loads(pickle.dumps(set.clear)) is set.clear


@open_bug("V553: only the commonest classes tell of a clear that finds nothing")
def test_so_does_clearing_any_other(run, load):
    helper = load("X = bytearray()\ndef get(): return X.append(0) or len(X)")
    run(helper.get)
    helper.X.clear()
    expect(run(helper.get) == 1, "the task's was not cleared")


@pytest.mark.parametrize("change", ["T[99]['a'] = 1.0", "T[99]['b'] = T[99].pop('a')", "S.a = 2"])
def test_a_change_shows_among_many_containers(load, change):
    helper = load("class C: pass\nS = C(); S.a = 1\nT = [{'a': 1} for _ in range(400)]")
    before = module_images.capture().digest
    assert module_images.capture().digest == before
    exec(change, vars(helper).copy())
    assert module_images.capture().digest != before


def test_what_has_not_changed_keeps_its_image(load):
    helper = load(f"{READER}import numpy\nX, A = {{}}, numpy.array(['a'], object)\nR = Reader()")
    before = module_images.capture().digest
    pickle.dumps(helper.R)
    assert module_images.capture().digest == before
    assert helper.X == {}


OPENED = {
    "memmap": ("import numpy\nX = numpy.load('a.npy', 'r')", "X[0]"),
    "file": ("X = open('a.npy', 'rb')", "X.read()[-8]"),
}


@pytest.mark.parametrize("kind", OPENED)
def test_a_file_that_is_replaced_after_a_submission_is_not_read(lone, load, kind):
    np.save("a.npy", [1])
    np.save("b.npy", [2, 2])
    helper = load(f"{OPENED[kind][0]}\ndef get(): return {OPENED[kind][1]}")

    def replace_and_get():
        os.replace("b.npy", "a.npy")
        return __import__("helper").get()

    with Client(lone) as client, pytest.raises(GraphError, match="replaced since the script"):
        client.submit(replace_and_get).result()
    getattr(helper.X, "close", int)()


def test_a_database_whose_file_was_replaced_is_refused(run, load):
    helper = load("""
        import sqlite3
        D = sqlite3.connect("a.db")
        D.executescript("create table t (n); insert into t values (1)")
        def get(): return D.execute("select n from t").fetchall()
    """)
    pathlib.Path("b.db").write_bytes(pathlib.Path("a.db").read_bytes())
    os.replace("b.db", "a.db")
    with pytest.raises(GraphError, match="replaced or removed"):
        run(helper.get)
    helper.D.close()


def test_so_it_is_beside_a_connection_to_the_new_file(run, load):
    helper = load("""
        import os, sqlite3
        def made(n):
            database = sqlite3.connect("a.db")
            database.executescript(f"create table t (n); insert into t values ({n})")
            return database
        OLD = made(1)
        os.rename("a.db", "old.db")
        NEW = made(2)
        def old(): return OLD.execute("select n from t").fetchall()
        def new(): return NEW.execute("select n from t").fetchall()
    """)
    assert run(helper.new) == [(2,)]
    with pytest.raises(GraphError, match="replaced or removed"):
        run(helper.old)
    helper.OLD.close()
    helper.NEW.close()


def test_a_module_without_source_is_refused_if_it_may_have_set_a_library_up(lone, load):
    pathlib.Path("s.py").write_text(
        "import mimetypes\nmimetypes.add_type('a/b', '.c1')\n"
        "def get(): return mimetypes.guess_type('x.c1')[0]"
    )
    script = """
        import py_compile
        py_compile.compile("s.py", "h.pyc")
        import h
        assert "h has no source" in str(client.submit(h.get).exception())
        h.__tidegraph_library__ = True
        import s
        assert client.submit(h.get).result() == "a/b"
    """
    run_script(lone, script)


def test_a_stub_package_is_no_own_module(run, monkeypatch):
    (package := type(sys)("stub")).__path__ = []
    monkeypatch.setitem(sys.modules, "stub", package)
    monkeypatch.setitem(sys.modules, "stub.api", type(sys)("stub.api"))
    assert run(lambda: 1) == 1


GAIN = 1
OFFSETS = np.ones(1)


def gain():
    return GAIN


def scaled():
    return gain() * OFFSETS[0]


@pytest.mark.parametrize(("name", "value"), [("GAIN", 2), ("gain", lambda: 2)])
def test_a_change_to_a_test_module_reaches_tasks(run, monkeypatch, name, value):
    monkeypatch.setitem(globals(), name, value)
    assert run(scaled) == run(lambda: scaled()) == 2
    monkeypatch.undo()
    assert run(scaled) == 1


@open_bug("V550: only a literal or a function shows what a test module's import had made")
def test_so_does_one_to_a_global_that_is_worked_out(run, monkeypatch):
    monkeypatch.setitem(globals(), "OFFSETS", [2])
    expect(run(scaled) == 2, "the task imported the module")


OWNERS = {
    "utils.py": """
import dataclasses, enum, functools, threading, typing
import config
MISSING, LOCK, T = object(), threading.Lock(), typing.TypeVar("T")
Unit = enum.Enum("unit", "K C")
@functools.cache
def offset(): return config.OFFSET
@dataclasses.dataclass
class Reading(typing.Generic[T]):
    raw: T
    flag: object = MISSING
    def kelvin(self): return self.raw + offset() * (self.flag is MISSING and Unit.K.value)
    def locked(self):
        with LOCK: return 1
    def imported(self):
        import config
        return config.OFFSET
def model(x): return lambda: x + config.OFFSET
""",
    "config.py": "OFFSET, PASSWORD = 273, 'hidden'",
}
PUBLISH = """
import dask, dask.bag, dask.dataframe, pandas, utils
frame = dask.dataframe.from_pandas(pandas.DataFrame({"x": [10, 20]}), npartitions=2)
client.publish_dataset(
    readers="bob",
    override=True,
    lone=utils.Reading(10),
    bag=dask.bag.from_sequence([10, 20], npartitions=2).map(utils.Reading),
    column=frame.x.map(utils.Reading, meta=("x", object)),
    model=dask.delayed(utils.model)(10),
)
assert client.get_dataset("bag").compute() == [utils.Reading(10), utils.Reading(20)]
"""
READ = """
import config, dask, utils
names = "lone", "bag", "column", "model"
lone, bag, column, model = (client.get_dataset(x, owner="ada") for x in names)
assert lone.kelvin() == 283 and bag.compute()[0] == lone and type(lone) is not utils.Reading
assert bag.map(lambda x: (x.kelvin(), type(x) is type(lone))).compute() == [(283, 1), (293, 1)]
assert [x.kelvin() for x in column.compute()] == [283, 293]
assert model.compute()() == dask.delayed(lambda f: f())(model).compute() == 283
assert b"hidden" not in bytes(tidegraph.values.encode(lone))
for method in ("locked", "imported"):
    error = client.submit(lambda: getattr(lone, method)()).exception()
    assert "only the dataset's owner" in str(error), error
"""


@pytest.fixture(scope="module")
def run_as(tmp_path_factory):
    def run_as(user, text):
        begin = f"import tidegraph\nclient = tidegraph.Client('{rig.folder}/{user}.json')\n"
        (script := homes[user] / "script.py").write_text(begin + text)
        command = [sys.executable, script]
        return subprocess.check_output(command, cwd=script.parent, text=True, timeout=PATIENCE)

    readers = {"utils.py": "class Reading: pass\nMISSING = object()", "config.py": "OFFSET = 0"}
    homes = {user: tmp_path_factory.mktemp(user) for user in ("ada", "bob")}
    with Rig(tmp_path_factory.mktemp("lab")) as rig:
        rig.start(2)
        for user, files in (("ada", OWNERS), ("bob", readers)):
            add_user(rig.cluster_file, user).write(rig.folder / f"{user}.json")
            for name, text in files.items():
                (homes[user] / name).write_text(text)
        yield run_as


@pytest.mark.slow
def test_a_datasets_reader_gets_copies_of_the_owners_definitions(run_as):
    run_as("ada", PUBLISH)
    run_as("bob", READ)


@pytest.mark.slow
def test_a_reader_who_has_imported_the_owners_very_file_has_his_own_classes(run_as):
    home = run_as("ada", PUBLISH + "print(utils.__file__)")
    script = f"""
import sys
sys.path.insert(0, {os.path.dirname(home)!r})
import utils
bag = client.get_dataset("bag", owner="ada")
assert bag.compute() == [utils.Reading(10), utils.Reading(20)]
assert bag.map(lambda x: isinstance(x, utils.Reading) and x.kelvin()).compute() == [283, 293]
"""
    run_as("bob", script)


def test_another_file_with_that_path_is_not_taken_for_it(load):
    owners = load("class Reading: pass")
    tracker = own_class_ids.owners_tracker("", "helper", "Reading")
    assert own_class_ids.namesake(tracker) is owners.Reading
    del sys.modules["helper"]
    assert load("class Reading: kelvin = 1").__file__ == owners.__file__
    assert own_class_ids.namesake(tracker) is None


@pytest.mark.slow
@open_bug("V551: what 0.4.0 published does not say which of its names are the owner's")
def test_so_does_the_reader_of_an_earlier_releases_dataset(run_as):
    as_then = "import tidegraph.client.datasets as d, utils\nd._for_readers = lambda *_: []\n"
    run_as("ada", as_then + "client.publish_dataset(old=utils.Reading(1), readers='bob')")
    printed = run_as("bob", "print(hasattr(client.get_dataset('old', owner='ada'), 'kelvin'))")
    expect(printed.split() == ["True"], "it took the reader's class")
