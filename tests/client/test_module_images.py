"""An image of the analyst's modules: what it carries, what it leaves, and what it costs."""

# ruff: noqa: F811

import contextlib
import functools
import importlib
import logging
import os
import pathlib
import pickle
import sys
import textwrap
import threading
import time

import dask
import numpy as np
import pytest
import xarray as xr

from tests.bugs.marks import expect
from tests.client.test_module_values import load, lone, run, run_script  # noqa: F401
from tidegraph import Client, GraphError, LocalCluster
from tidegraph.client.own_modules import module_images

# Each is a module, and what the script does to it before a task calls its ``get``.
CHANGED = {
    "session": (
        "import requests\nS = requests.Session()\ndef get(): return S.headers['a'], S.verify",
        "h.S.headers['a'], h.S.verify = 'b', False",
    ),
    "thread's own": (
        "import threading\nL = threading.local()\ndef get(): return getattr(L, 'k', 0)",
        "h.L.k = 2",
    ),
    "thread's connection": (
        "import socket, threading\nL = threading.local()\ndef get():\n"
        " if not hasattr(L, 's'): L.s = socket.socketpair()[0]\n return L.s.type, L.k",
        "h.L.k = 2; h.get()",
    ),
    "context": (
        "import contextvars\nV = contextvars.ContextVar('v', default=1)\ndef get(): return V.get()",
        "h.V.set(2)",
    ),
    "logger's level": (
        "import logging\nlog = logging.getLogger('lab')\ndef get(): return log.isEnabledFor(10)",
        "h.log.setLevel(10)",
    ),
    "cached before a change": (
        "import functools\nK = 1\n@functools.cache\ndef f(x): return K * x\n"
        "def get(): return f(1), f(2)",
        "h.f(1); h.K = 5",
    ),
    "cached nothing": (
        "import functools\n@functools.cache\ndef once(): open('ran', 'a').write('x')\n"
        "def get(): return once(), open('ran').read()",
        "h.once()",
    ),
    "cached connection": (
        "import functools, socket\n@functools.cache\n"
        "def link(): return {'k': 1, 's': socket.socketpair()[0]}\n"
        "def get(): return link()['k'], link()['s'].type",
        "h.get()",
    ),
    "number by identity": (
        "NODATA, NAN, TEXT = -9999, float('nan'), 'n/a'\nFILLS = {'t': [NAN]}\n"
        "def get(x=NODATA, y=TEXT): return x is NODATA, y is TEXT, NAN in FILLS['t']",
        "",
    ),
    "own containers": (
        "class Attrs(dict):\n __getattr__ = dict.__getitem__\n"
        " def __setitem__(self, k, x): dict.__setitem__(self, k, 2 * x)\n"
        "A = Attrs()\nA['k'] = 1\ndef get(): return A.k",
        "",
    ),
    "its own globals": ("G = globals()\ndef get(): return G is globals(), G['K']", "h.K = 3"),
    "type variables": (
        "import typing\nT, P = typing.TypeVar('T', bound=int), typing.ParamSpec('P')\n"
        "class Box(typing.Generic[T]): pass\nN = typing.NewType('N', int)\n"
        "def get(): return T.__bound__, repr(Box[T]), P.__name__, N(1)",
        "",
    ),
    "read-only array": (
        "import numpy\nA = numpy.ones(9)\nA.flags.writeable = False\n"
        "def get(): return A.flags.writeable",
        "",
    ),
    "equal arrays": (
        "import numpy\nA, B = numpy.zeros(10**5), numpy.zeros(10**5)\n"
        "def get():\n A[0] = 1\n return B[0]",
        "",
    ),
    "too deep to send": (
        "CHAIN = None\nfor _ in range(10**5): CHAIN = [CHAIN]\nK = [1]\ndef get(): return K",
        "",
    ),
    "netCDF4": (
        "import netCDF4\nD = netCDF4.Dataset('a.nc')\nV = D['k']\n"
        "def get(): return type(V[:]).__name__, D['k'][:].tolist()",
        "h.D.set_auto_mask(False)",
    ),
    "database's types": (
        "import sqlite3\n"
        "D = sqlite3.connect(':memory:', detect_types=sqlite3.PARSE_DECLTYPES, timeout=77)\n"
        "D.execute('create table t(d date)'); D.execute(\"insert into t values ('2020-01-02')\")\n"
        "def get():\n import warnings\n with warnings.catch_warnings(action='ignore'):\n"
        "  return D.execute('select * from t, pragma_busy_timeout').fetchall()",
        "",
    ),
    "own way to pickle": (
        "class Config:\n def __reduce__(self): return Config, ()\nC = Config()\n"
        "def get(): return getattr(C, 'k', 1)",
        "h.C.k = 2",
    ),
    "own way past a socket": (
        "import socket\nclass Link:\n"
        " def __init__(self, k): self.k, self.s = k, socket.socketpair()\n"
        " def __reduce__(self): return Link, (self.k,)\nL = Link(1)\n"
        "def get(): return L.k, L.s[0].type",
        "h.L.k = 2",
    ),
    "structs": (
        "import msgspec\nclass A(msgspec.Struct, tag=True, rename='camel', frozen=True):\n"
        " first_day: int\n rest: list[int] = []\n def twice(self): return 2 * self.first_day\n"
        "class B(A, kw_only=True):\n k: 'int' = 3\n n: int\n"
        " def __post_init__(self): self.rest.append(K)\nK = 1\nX = B(1, n=2)\n"
        "def get():\n text = msgspec.json.encode([X, B(4, n=5)])\n"
        " return text, repr(msgspec.json.decode(text, type=list[A | B])), X.twice()",
        "h.K = 7; h.get()",
    ),
    "attributes that a library's pickle leaves out": (
        "import pandas, requests\nclass Obs(pandas.DataFrame): offset = 0\n"
        "T, O, S = pandas.DataFrame({'x': [1]}), Obs({'x': [1]}), requests.Session()\n"
        "def get(): return getattr(T, 'units', 'K'), O.offset, getattr(S, 'timeout', None)",
        "h.T.units, h.O.offset, h.S.timeout = 'degC', 5, 5",
    ),
    "database's pragmas": (
        "import sqlite3\nD = sqlite3.connect(':memory:')\n"
        "D.execute('pragma case_sensitive_like=on')\n"
        "def get(): return D.execute(\"select 'a' like 'A'\").fetchall()",
        "",
    ),
    "small tools": (
        "import itertools, multiprocessing, struct, types\nS, C = struct.Struct('<h'), "
        "itertools.count(3, 2)\nD = {}\nV, L = types.MappingProxyType(D), multiprocessing.Lock()\n"
        "def get():\n with L: D['k'] = next(C)\n return S.pack(V['k'])",
        "next(h.C)",
    ),
    "units": (
        "import pint\nU = pint.UnitRegistry()\nU.formatter.default_format = '~P'\n"
        "C = pint.Context('lab')\nC.add_transformation('[mass]', '[time]', "
        "lambda u, x: x * u('s/kg'))\nU.add_context(C)\n"
        "def get(): return str(U('2 kg').to('s'))",
        "h.U.enable_contexts('lab')",
    ),
    "rows of text": (
        "import csv\nF = open('in.csv', 'w'); F.write('a\\r\\nb\\r\\n'); F.close()\n"
        "F = open('in.csv', newline='')\ndef get(): return F.seek(0), F.read()",
        "",
    ),
}


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("kind", CHANGED)
def test_a_task_has_what_the_script_has(run, load, kind):
    xr.Dataset({"k": ("x", [1, 2])}).to_netcdf("a.nc")
    helper = load(CHANGED[kind][0])
    try:
        exec(CHANGED[kind][1], {"h": helper})
        assert run(helper.get) == helper.get()
    finally:
        logging.getLogger("lab").setLevel(0)


def test_a_databases_own_function_never_gives_way_to_the_built_in_one(run, load):
    helper = load("""
        import sqlite3
        D = sqlite3.connect(":memory:")
        D.create_function("lower", 1, str.lower)
        def get(): return D.execute("select lower('É')").fetchall()
    """)
    with pytest.raises(GraphError, match=r"function lower is .*__tidegraph_setup__"):
        run(helper.get)
    exec("def __tidegraph_setup__(): D.create_function('lower', 1, str.lower)", vars(helper))
    assert run(helper.get) == helper.get()
    helper.D.close()


# Each runs as a script of its own, since it changes its process.
APART = {
    "alias": "import sys\nsys.modules['old'] = sys.modules[__name__]\nK = 2\n"
    "def get(): return __import__('old').K, __import__('old').get is get",
    "drawing": "import datetime, matplotlib.cm, matplotlib.dates as dates\n"
    "dates.set_epoch('0000-12-31T00:00:00')\nmatplotlib.cm.viridis.set_bad('grey')\ndef get():\n"
    " return dates.date2num(datetime.date(2000, 1, 1)), list(matplotlib.cm.viridis.get_bad())",
    "overloads": "import numba, numba.extending as more\n@more.register_jitable\n"
    "def a(x): return 2 * x\ndef b(x): return 3 * x\n@more.overload(b)\n"
    "def _(x): return lambda x: 3 * x\n@numba.njit\ndef c(x): return a(x) + b(x)\n"
    "def get(): return c(1.0)",
    "typed containers": "import numba.typed\nD, L = numba.typed.Dict(), numba.typed.List([1])\n"
    "D[1] = 2.0\ndef get(): return D[1], L[0]",
    "stencil": "import numba, numpy\n@numba.stencil\ndef f(a): return a[-1] + a[1]\n"
    "def get(): return f(numpy.ones(4)).tolist()",
}


@pytest.mark.slow
@pytest.mark.parametrize("kind", APART)
def test_a_task_has_what_an_import_did_beyond_its_module(lone, load, kind):
    pathlib.Path("h.py").write_text(APART[kind])
    run_script(lone, "import h\nassert client.submit(h.get).result() == h.get()")


@pytest.mark.slow
@pytest.mark.parametrize(
    "how", ["['sh', '-c', TEXT], cwd=WORK", "['sh', '-c', 'cd $0; ' + TEXT, WORK]"]
)
def test_programs_take_turns_at_a_modules_temporary_folder(load, how):
    """The first reads only once the second has had time to write."""
    helper = load(f"""
        import os, subprocess, tempfile, time
        WORK = tempfile.mkdtemp(dir=os.getcwd())
        def until(name):
            while not os.path.exists(name):
                time.sleep(0.01)
        def use(k):
            TEXT = f"name=fort; mkdir {{os.getcwd()}}/began-{{k}}; echo {{k}} | tee $name.10"
            subprocess.run({how})
            if k == 1:
                os.mkdir("first"), until("began-2"), time.sleep(1)
            with open(WORK + "/fort.10") as file:
                return int(file.read())
    """)
    with LocalCluster(2, dashboard_address=None) as cluster, Client(cluster) as client:
        first = client.submit(helper.use, 1)
        helper.until("first")
        assert client.gather([first, client.submit(helper.use, 2)]) == [1, 2]


def test_a_task_that_catches_a_refusal_fails_all_the_same(run, load):
    helper = load("""
        ROWS = (x for x in "ab")
        def get():
            try:
                return next(ROWS)
            except Exception:
                return "none"
    """)
    with pytest.raises(GraphError, match=r"helper\.ROWS holds a generator"):
        run(helper.get)
    assert run(lambda: helper.__name__) == "helper"


def test_a_cached_value_that_is_made_again_must_be_the_scripts(run, load):
    helper = load(CHANGED["cached connection"][0])
    helper.link()["k"] = 2
    with helper.link()["s"], pytest.raises(GraphError, match=r"helper\.link has cached"):
        run(helper.get)


@pytest.mark.slow
@pytest.mark.parametrize("name", ["K", "config.K"])
def test_a_compiled_function_never_has_a_globals_later_value(run, load, name):
    config = load("K = 1", "config")
    helper = load(f"import config, numba\nK = 1\n@numba.njit\ndef get(): return {name}")
    assert helper.get() == 1
    helper.K = config.K = 2
    with pytest.raises(GraphError, match="K has changed since numba compiled get"):
        run(lambda: helper.get())
    importlib.reload(helper)
    assert run(lambda: helper.get()) == helper.get()


@pytest.mark.slow
def test_a_jitclass_works_and_never_has_a_globals_later_value(run, load):
    helper = load("""
        import numba
        from numba.experimental import jitclass
        K = 2
        @jitclass([("x", numba.int64)])
        class Box:
            def __init__(self, x): self.x = x
            @property
            def scaled(self): return K * self.x
        @numba.njit
        def within(box): return box.scaled + Box(1).x
        def get(): return Box(3).scaled, within(Box(4))
        def other(): return K
    """)
    assert run(helper.get) == helper.get()
    helper.K = 5
    assert run(helper.other) == 5
    with pytest.raises(GraphError, match="K has changed since numba compiled"):
        run(helper.get)


def test_a_compiled_function_keeps_its_cache_on_disk(run, load):
    helper = load("import numba\n@numba.njit(cache=True)\ndef get(): return 7")
    assert run(lambda: helper.get()) == 7
    assert list(pathlib.Path().rglob("*.nbi"))


def test_a_tasks_write_to_a_plain_view_of_a_memmap_reaches_the_file(run, load):
    helper = load("""
        import numpy
        A = numpy.asarray(numpy.memmap("a", mode="w+", shape=9))[2:]
        def mark(): A[1] = 7
    """)
    run(helper.mark)
    assert helper.A[1] == pathlib.Path("a").read_bytes()[3] == 7


def test_a_queue_that_a_thread_of_the_script_reads_is_refused(run, load):
    helper = load("import queue\nROWS = queue.Queue()\ndef add(): ROWS.put(1)")
    (reader := threading.Thread(target=helper.ROWS.get)).start()
    try:
        while not helper.ROWS.not_empty._waiters:
            time.sleep(0.01)
        with pytest.raises(GraphError, match="a thread of the script reads it"):
            run(helper.add)
    finally:
        helper.add()
        reader.join()


def test_modules_share_what_they_share_for_the_script(run, load):
    config = load("import numpy\nA, D, T = numpy.zeros(9), {'k': []}, (1, [])", "config")
    helper = load("""
        import config
        from config import T
        ROW, HELD = config.A[2:], [config.D["k"]]
        def get():
            config.A[2] = 5
            return ROW[0], HELD[0] is config.D["k"], T is config.T, config.D.get("h") is HELD
    """)
    assert run(helper.get) == helper.get()
    config.D = {"first": [], "h": helper.HELD} | config.D
    assert run(helper.get) == helper.get() == (5, True, True, True)


def test_modules_that_are_only_alike_do_not_need_each_other(load):
    source = """
        import collections, dataclasses, enum, logging, re, typing, numpy as np, pandas as pd
        from math import sqrt
        from numpy import sin
        log, WORD, NAMES = logging.getLogger(), re.compile("a"), ["x", "y"]
        A, T, Pair = np.ones(3), pd.DataFrame({"x": [1]}), collections.namedtuple("Pair", "a b")
        class Kind(enum.IntEnum): RAIN = 1
        @dataclasses.dataclass(frozen=True)
        class Model:
            x: typing.Optional[int] = None
            y: list[int] = dataclasses.field(default_factory=list)
    """
    load(source, "first"), load(source, "second")
    plan = pickle.loads(module_images.capture().plan)
    assert plan.modules["first"].needs == plan.modules["second"].needs == []


def sent(before=()):
    image = module_images.capture()
    return dict(image.blobs), len(image.plan) + sum(
        len(x) for k, x in image.blobs if k not in before
    )


def test_one_changed_number_sends_little_again(run, load):
    tables = [load(f"TABLE = {{str(x): {k} for x in range(30_000)}}", f"t{k}") for k in range(4)]
    helper = load("import numpy\nA, K, D = numpy.ones(10**6), 0, {}\ndef get(): return K, D, A[0]")
    blobs, size = sent()
    assert size > 9e6
    helper.K = helper.D["k"] = 1000
    assert sent(blobs)[1] < 400_000
    assert run(lambda: (helper.get(), tables[3].TABLE["7"])) == (helper.get(), 3)


@pytest.mark.filterwarnings("ignore:this cluster has neither")
def test_graphs_of_many_images_that_take_turns_each_keep_their_modules(load):
    helper = load("""
        import os, time
        K, MARK = 0, object()
        def get(_):
            with open("turns", "a") as file: file.write(str(K))
            time.sleep(0 if os.path.exists("done") else 0.02)
            return __import__("helper").MARK is MARK
    """)
    with LocalCluster(1, slots=1, dashboard_address=None) as cluster, Client(cluster) as client:
        jobs, turns = [], pathlib.Path("turns")
        turns.touch()
        for helper.K in range(6):
            jobs.append(client.submit(list(map(dask.delayed(helper.get), range(99))), detach=True))
        while turns.read_text().count("5") < 5 and not jobs[-1].done():
            time.sleep(0.01)
        pathlib.Path("done").touch()
        assert all(all(job.result()) for job in jobs)


def test_a_graph_of_only_libraries_code_takes_no_image(lone, load, monkeypatch):
    import dask.array as da

    load("K = 1")
    monkeypatch.delattr("tidegraph.client.own_modules.module_images._Images._bring_up_to_date")
    with Client(lone):
        assert da.ones(9).sum().compute() == 9


def library(name, source):
    """One that tasks import as if it were installed."""
    pathlib.Path(f"{name}.py").write_text(textwrap.dedent(source) + "\n__tidegraph_library__ = 1")


def test_a_task_imports_no_library_of_a_module_that_it_does_not_use(lone, load):
    library("plotting", "")
    os.mkdir("lab")
    pathlib.Path("lab/__init__.py").touch()
    pathlib.Path("lab/plots.py").write_text("import plotting\nK = 2")
    pathlib.Path("lab/sums.py").write_text("def get(): return 1")
    script = """
        import lab.plots, lab.sums
        get = lab.sums.get
        assert client.submit(lambda: (get(), "plotting" in sys.modules)).result() == (1, False)
        lab.plots.K = 3
        assert client.submit(lambda: __import__("lab").plots.K).result() == 3
    """
    run_script(lone, script)


@pytest.mark.parametrize("first", ["host", "plugin"])
def test_a_plugin_may_be_imported_in_the_middle_of_its_library(lone, load, first):
    library("host", "class Base: pass\nimport plugin\ndef get(): return plugin.Mine().get()")
    pathlib.Path("plugin.py").write_text(
        "import host\nK = 1\nclass Mine(host.Base):\n def get(self): return K"
    )
    script = f"""
        import host, plugin
        def get(): return __import__("{first}") and __import__("host").get()
        for plugin.K in (2, 3):
            assert client.submit(get, pure=False).result() == plugin.K
    """
    run_script(lone, script)


def test_a_value_that_the_script_has_put_in_a_library_is_still_the_modules(lone, load):
    library("host", "import decimal\nSTEP = decimal.Decimal(1)")
    pathlib.Path("h.py").write_text("import decimal\nSTEP = decimal.Decimal(2)")
    script = """
        import host, h
        host.STEP = h.STEP
        assert client.submit(lambda: h.STEP).result() == 2
    """
    run_script(lone, script)


def test_a_class_is_in_the_registry_that_its_librarys_hook_put_it_in(lone, load):
    library(
        "host",
        """
        KINDS = {}
        class Base:
            def __init_subclass__(cls, name): KINDS[name] = cls
        """,
    )
    pathlib.Path("h.py").write_text(
        "import host\nclass Mine(host.Base, name='a'): k = 1\n"
        "def get(): return host.KINDS['a'].k, [x.k for x in host.Base.__subclasses__()]"
    )
    script = """
        import h
        for h.Mine.k in (1, 2, 1):
            assert client.submit(h.get, pure=False).result() == h.get()
    """
    run_script(lone, script)


@pytest.mark.parametrize("draw", ["numpy.random", "random"])
@pytest.mark.parametrize("how", ["{}.seed(7)", "def prepare(): {}.seed(7)\nprepare()"])
def test_a_seed_at_the_top_of_a_module_reaches_a_task(lone, load, draw, how):
    pathlib.Path("h.py").write_text(
        f"import {draw}\n{how.format(draw)}\nX = {draw}.random()\ndef get(): return {draw}.random()"
    )
    run_script(lone, "import h\nassert client.submit(h.get).result() == h.get()")


def test_a_module_that_only_tasks_import_follows_the_modules_that_it_imports(run, load):
    config = load("K = 1", "config")
    pathlib.Path("late.py").write_text("import config\ndef get(): return config.K")
    for config.K in (2, 3):
        assert run(lambda: __import__("late").get()) == config.K


@pytest.mark.parametrize("look", ["(HERE / 'a').exists()", "list(HERE.glob('*'))"])
def test_a_look_beside_a_module_raises_where_its_folder_is_missing(run, load, monkeypatch, look):
    os.mkdir("project")
    monkeypatch.syspath_prepend("project")
    pathlib.Path("project/a").touch()
    pathlib.Path("project/helper.py").write_text(
        "import pathlib\nHERE = pathlib.Path(__file__).resolve().parent\n"
        f"def get(): return {look}\n"
        "def trace(): return ''.join(__import__('traceback').format_stack())"
    )
    helper = load("")
    os.rename("project", "elsewhere")
    assert run(lambda: helper.HERE.name) == "project"
    assert "in trace" in run(helper.trace)  # which looks for its source
    with pytest.raises(GraphError, match="near one of your modules"):
        run(helper.get)


def test_a_path_in_a_shipped_package_leads_to_the_shipped_file(run, load, monkeypatch):
    os.makedirs("project/helper")
    monkeypatch.syspath_prepend(os.path.abspath("project"))
    pathlib.Path("project/helper/a").write_text("shipped")
    pathlib.Path("project/helper/__init__.py").write_text(
        "import pathlib\nA = pathlib.Path(__file__).with_name('a')\ndef get(): return A.read_text()"
    )
    helper = load("")
    os.rename("project", "elsewhere")
    assert run(helper.get, modules=["elsewhere/helper"]) == "shipped"


LOOKS = {
    "among very many": "os.path.exists(HERE + '/999.csv')",
    "by a program": "not subprocess.call(['test', '-e', HERE + '/0.csv'])",
    "by C code": "not __import__('ctypes').CDLL(None).access(os.fsencode(HERE + '/0.csv'), 0)",
}


@pytest.mark.parametrize("kind", LOOKS)
def test_a_shipped_module_never_misses_a_file_beside_it(run, load, kind):
    helper = load(f"""
        import os, subprocess
        def get():
            HERE = os.path.dirname(__file__)
            return {LOOKS[kind]}
    """)
    os.renames("helper.py", "moved/helper.py")
    for number in range(1000 if kind == "among very many" else 1):
        pathlib.Path(f"moved/{number}.csv").touch()
    try:
        assert run(helper.get, modules=["moved/helper.py"])
    except GraphError as error:
        assert "lies beside a shipped module" in str(error)


def test_c_code_finds_a_file_above_a_shipped_module_or_raises(run, load):
    helper = load("""
        import ctypes, pathlib
        def get():
            return not ctypes.CDLL(None).access(bytes(pathlib.Path(__file__).parents[1] / "a"), 0)
    """)
    os.renames("helper.py", "moved/helper.py")
    pathlib.Path("a").touch()
    with contextlib.suppress(GraphError):
        expect(run(helper.get, modules=["moved/helper.py"]), "it seemed to be absent")


C_LOOKS = """
    import ctypes, os, subprocess, sys
    C, HERE = ctypes.CDLL, lambda: os.path.dirname(os.path.realpath(__file__))
    def tests(name): return not C(None).access(os.fsencode(f"{HERE()}/{name}"), 0)
    def lists(name):
        found = ctypes.create_string_buffer(256)
        return not C(None).glob(os.fsencode(f"{HERE()}/{name[:-1]}[{name[-1]}]"), 0, None, found)
    def opens(name):
        try: return not open(f"{HERE()}/{name}").close()
        except OSError: return False
    def runs(name):
        return not subprocess.call(["sh", "-c", 'test -e "$F"'], env={"F": f"{HERE()}/{name}"})
    def goes_on():
        import importlib.metadata, pkgutil, traceback
        importlib.metadata.version("numpy"), list(pkgutil.iter_modules()), traceback.format_stack()
        path = {"PYTHONPATH": os.pathsep.join(sys.path)}
        return subprocess.check_output([sys.executable, "-c", "import csv; print(1)"], env=path)
"""


@pytest.mark.parametrize("case", ["unshipped", "shipped", "among very many"])
def test_no_look_near_a_module_misses_a_file(run, load, monkeypatch, case):
    os.makedirs("lab/project")
    monkeypatch.syspath_prepend(os.path.abspath("lab/project"))
    pathlib.Path("lab/project/helper.py").write_text(textwrap.dedent(C_LOOKS))
    for name in ("lab/project/zz", "lab/a", *(f"lab/project/{x}" for x in range(900))):
        if case == "among very many" or not name[-1].isdigit():
            pathlib.Path(name).touch()
    helper = load("")
    looks = [
        functools.partial(look, name)
        for look in (helper.tests, helper.lists, helper.opens, helper.runs)
        for name in ("zz", "../a")
    ]
    assert all(look() for look in looks)
    os.rename("lab", "elsewhere")
    options = {} if case == "unshipped" else {"modules": ["elsewhere/project/helper.py"]}
    for look in looks:
        try:
            assert run(look, **options), look
        except GraphError as error:
            assert "keep " in str(error), look
    if case != "among very many":
        assert run(helper.goes_on, **options) == b"1\n"
    if case == "shipped":
        assert not run(functools.partial(helper.tests, "optional"), **options)


OBJECTS = [
    "pandas.DataFrame({'a': [1]})",
    "pandas.Series([1])",
    "pandas.Index([1])",
    "pandas.Timestamp(0)",
    "type('Obs', (pandas.DataFrame,), {'source': None})()",
    "Ratio(1, 2)",
    "collections.Counter()",
    "numpy.ma.array([1])",
    "requests.Session()",
    "fsspec.filesystem('file', skip_instance_cache=True)",
]
GIVEN = {
    "source": "Kind.A",
    "_scale": "0.1",
    "_label": "{'a': [[[pathlib.Path('a')]]]}",
    "mask_": "pandas.Index([2])",
    "convert": "double",
}


@pytest.mark.filterwarnings("ignore:Pandas doesn't allow columns")
@pytest.mark.parametrize("by", ["module", "script"])
def test_a_librarys_object_has_whatever_attributes_it_was_given(run, load, by):
    helper = load(f"""
        import collections, enum, fractions, fsspec, numpy, pandas, pathlib, requests, socket
        class Kind(enum.Enum): A = 1
        class Ratio(fractions.Fraction): __slots__ = 'source', '__dict__'
        def double(x): return 2 * x
        ALL = [{", ".join(OBJECTS)}]
        def get(): return [[getattr(x, name, "lost") for name in {tuple(GIVEN)}] for x in ALL]
        def link(): return getattr(ALL[0], "_link", None) is None or ALL[0]._link.type
    """)
    given = "".join(f"\n x.{name} = {value}" for name, value in GIVEN.items())
    given = f"\nfor x in ALL:{given}\nALL[0]._link = socket.socket()\nALL[0]._link.close()"
    if by == "module":
        pathlib.Path("helper.py").write_text(pathlib.Path("helper.py").read_text() + given)
        importlib.reload(helper)
    else:
        exec(given, vars(helper))
    for kind, found, serial in zip(OBJECTS, run(helper.get), helper.get(), strict=True):
        assert repr(found) == repr(serial), kind
    with pytest.raises(GraphError, match="__tidegraph_setup__"):
        run(helper.link)
    helper.ALL[0]._scale = 0.2
    assert run(helper.get)[0][1] == 0.2


def test_an_attribute_of_a_librarys_own_is_as_the_module_set_it(run, load):
    helper = load("""
        import fsspec, pandas, requests, urllib3
        T, A = pandas.DataFrame(), requests.adapters.HTTPAdapter()
        F = fsspec.filesystem("file", skip_instance_cache=True)
        T._cache, A.poolmanager, F.auto_mkdir = {"a": pandas.Index([1])}, None, True
        def get(): return list(T._cache["a"]), A.poolmanager, F.auto_mkdir
    """)
    assert run(helper.get) == ([1], None, True)


@pytest.mark.skipif(sys.version_info < (3, 12), reason="the syntax is newer")
def test_generic_definitions_keep_their_parameters(run, load):
    helper = load("""
        type Pair[T] = tuple[T, T]
        class Box[T: int]:
            def first[U](self, x: Pair[U]) -> U: return x[0]
        def get(): return Box[int]().first((1, 2)), repr(Pair.__value__), repr(Box.__type_params__)
    """)
    assert run(helper.get) == helper.get()


def test_a_read_only_global_may_be_changed_too(run, load):
    helper = load("import numpy\nA = numpy.ones(10**6)\ndef get(): return A.sum()")
    assert run(helper.get) == 10**6
    helper.A[0] = 2
    helper.A.flags.writeable = False
    assert run(helper.get) == helper.get()
    helper.A.flags.writeable = True
    helper.A[:] = np.zeros(10**6)
    helper.A.flags.writeable = False
    assert run(helper.get) == 0
