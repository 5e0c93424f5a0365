"""A task has one copy of each of the analyst's modules, and that is as the script has it now."""

# ruff: noqa: F811

import os
import pathlib
import pickle
import subprocess
import sys

import dask
import numpy as np
import pytest

from tests.bugs.marks import expect, open_bug
from tests.client.test_module_values import load, lone, run, run_script  # noqa: F401
from tests.faults.rig import PATIENCE, Rig
from tidegraph import Client, GraphError
from tidegraph.client.own_modules import module_images
from tidegraph.net.auth.users import add_user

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


def test_a_scripts_function_shares_what_it_has_from_a_module(lone, load):
    pathlib.Path("h.py").write_text(LAZY + "ROWS = [1]\ndef count(): return len(ROWS)")
    script = """
        import dask, h
        from h import LOCK, ROWS, TABLE, fill

        def named(given=None, *, default=TABLE):
            with LOCK:
                fill()
            return TABLE.get("k"), default is TABLE, given is None or given is TABLE

        def add(rows):
            rows.append(2)
            return len(rows), h.count()

        assert client.submit(named).result() == (7, True, True)
        assert client.submit(named, TABLE).result() == (7, True, True)
        assert client.submit(named, given=[]).result() == (7, True, False)
        assert dask.delayed(named)().compute() == (7, True, True)
        assert [client.submit(add, ROWS).result() for _ in "ab"] == [(2, 1)] * 2, "an input's copy"
    """
    run_script(lone, script)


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
def test_a_class_that_its_name_does_not_find_is_one_class(lone, load, kind):
    same = "def is_same(x): return x == make() and type(x) is type(make())"
    helper = load(f"import collections, dataclasses, enum\n{CLASSES[kind]}\n{same}")
    with Client(lone) as client:
        assert client.submit(helper.is_same, made := helper.make()).result()
        assert client.submit(helper.is_same, client.scatter([made])[0]).result()
        assert helper.is_same(client.submit(helper.make).result())
        kept = dask.delayed(helper.make)().persist()
        helper.CHANGE = [1]
        assert dask.delayed(helper.is_same)(kept).compute()


IN_A_LIST = pytest.param(
    "T = [enum.Enum('other', 'A')]\ndef make(): return T[0].A",
    marks=open_bug("V552: only a global, or an entry or attribute of one, is looked for again"),
    id="in a list",
)


@pytest.mark.parametrize("source", [CLASSES["enumeration"], CLASSES["in a table"], IN_A_LIST])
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


@pytest.mark.parametrize("fit", ["global M; M = [5]", "M.append(5)", "S.x = [5]", "A[:] = 5"])
def test_a_returned_function_keeps_a_global_that_its_task_has_changed(run, load, fit):
    helper = load(f"""
        import numpy, types
        M, S, A, GAIN = [], types.SimpleNamespace(x=[]), numpy.zeros(1), 1
        def fit():
            {fit}
            return lambda: GAIN * sum([*M, *S.x, *A])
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


@open_bug("V553: clearing an empty set leaves no trace")
def test_clearing_a_set_that_only_tasks_have_filled_reaches_them(run, load):
    helper = load("X = set()\ndef get(): return X.add(len(X)) or len(X)")
    run(helper.get)
    helper.X.clear()
    expect(run(helper.get) == 1, "the task's set was not cleared")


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


def gain():
    return GAIN


@open_bug("V550: a module that pytest has rewritten is imported again, as a library is")
def test_a_change_to_a_test_module_reaches_tasks(run, monkeypatch):
    monkeypatch.setitem(globals(), "GAIN", 2)
    expect(run(gain) == 2, "the task imported the module")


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
@open_bug("V551: what 0.4.0 published does not say which of its names are the owner's")
def test_so_does_the_reader_of_an_earlier_releases_dataset(run_as):
    as_then = "import tidegraph.client.datasets as d, utils\nd._for_readers = lambda *_: []\n"
    run_as("ada", as_then + "client.publish_dataset(old=utils.Reading(1), readers='bob')")
    printed = run_as("bob", "print(hasattr(client.get_dataset('old', owner='ada'), 'kelvin'))")
    expect(printed.split() == ["True"], "it took the reader's class")
