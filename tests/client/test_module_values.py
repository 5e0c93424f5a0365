"""A task sees the analyst's own module as the script has it, and importing it harms no file."""

import importlib
import os
import pathlib
import subprocess
import sys
import textwrap
import threading

import numpy as np
import pytest

from tests.bugs.marks import BugShows, expect, open_bug
from tidegraph import Client, GraphError, LocalCluster


@pytest.fixture(scope="module")
def lone():
    with LocalCluster(1, dashboard_address=None) as cluster:
        yield cluster


@pytest.fixture
def run(lone):
    with Client(lone) as client:
        yield lambda function, **options: client.get({"x": (function,)}, "x", **options)


@pytest.fixture
def load(tmp_path, monkeypatch):
    def load(source, name="helper"):
        (tmp_path / f"{name}.py").write_text(textwrap.dedent(source))
        importlib.invalidate_caches()
        names.append(name)
        return importlib.import_module(name)

    names = []
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.chdir(tmp_path)
    yield load
    for name in names:
        sys.modules.pop(name, None)


READS = "import pathlib\ndef read(): return int(pathlib.Path('factor').read_text())\n"
HOLDERS = {
    "global": "X = read()\ndef get(): return X",
    "nested": "X = {'a': [(read(), threading.Lock())]}\ndef get(): return X['a'][0][0]",
    "default": "def get(x=read()): return x",
    "keyword": "def get(*, x=read()): return x",
    "closure": "inner = (lambda x: lambda: x)(read())\ndef get(): return inner()",
    "partial": "inner = functools.partial(abs, read())\ndef get(): return inner()",
    "class": "class C: x = read()\ndef get(): return C.x",
    "super": "class B:\n def f(self): return self.x\n"
    "class C(B):\n x = read()\n def f(self): return super().f()\ndef get(): return C().f()",
    "frozen": "@dataclasses.dataclass(frozen=True, slots=True)\nclass C: x: int\n"
    "X = C(read())\ndef get(): return X.x",
    "named tuple": "C = collections.namedtuple('C', 'x')\nX = C(read())\ndef get(): return X.x",
    "namespace": "X = argparse.Namespace(x=read())\ndef get(): return X.x",
    "parser": "X = configparser.ConfigParser()\nX['a'] = {'x': read()}\n"
    "def get(): return X['a'].getint('x')",
    "set": "X = {read()}\ndef get(): return max(X)",
    "array": "X = numpy.full(9, read())\ndef get(): return X[0]",
    "frame": "import pandas\nX = pandas.DataFrame({'x': [read()]})\ndef get(): return X.x[0]",
    "enum": "class C(enum.Enum): X = read()\ndef get(): return C.X.value",
}
IMPORTS = "import argparse, collections, configparser, dataclasses, enum, functools, threading\n"


@pytest.mark.parametrize("kind", HOLDERS)
def test_a_value_is_the_one_that_the_scripts_import_read(run, load, kind):
    pathlib.Path("factor").write_text("1")
    helper = load(f"import numpy\n{IMPORTS}{READS}{HOLDERS[kind]}")
    pathlib.Path("factor").write_text("2")
    assert run(helper.get) == 1
    importlib.reload(helper)
    assert run(helper.get) == 2


@pytest.mark.parametrize("is_shipped", [False, True])
def test_what_the_script_changes_reaches_the_next_graph(run, load, is_shipped):
    config = load("import numpy\nX, D, A = 1, {'k': 1}, numpy.ones(3)", "config")
    helper = load(
        "import config\nfrom config import *\ndef get(): return config.X, X, dict(D), A[0]"
    )
    options = {"modules": [config, helper]} if is_shipped else {}
    for value in (1, 2, 2.0, 3):
        config.X = config.D[value] = config.A[0] = value
        assert repr(run(helper.get, **options)) == repr(helper.get())


def test_a_value_that_cannot_be_sent_raises_only_if_it_differs_and_is_used(run, load):
    helper = load("import numpy\nBIG, LOCK = numpy.ones(10**6), None\ndef get(): return BIG.sum()")
    assert run(helper.get) == 10**6
    helper.BIG[5], helper.LOCK = 2, threading.Lock()
    with pytest.raises(GraphError, match=r"helper\.BIG is not the same"):
        run(helper.get)
    with pytest.raises(GraphError, match=r"helper\.LOCK is not the same"):
        run(lambda: bool(helper.LOCK))
    helper.BIG[5] = 1
    assert run(helper.get) == 10**6


def test_a_large_value_follows_the_imports_folder_command_line_and_reload(run, load, monkeypatch):
    np.save("mask.npy", np.ones(10**6))
    monkeypatch.setattr(sys, "argv", ["analysis.py", "mask.npy"])
    helper = load("import numpy, sys\nMASK = numpy.load(sys.argv[1])\ndef get(): return MASK[0]")
    os.mkdir("later")
    with monkeypatch.context() as later:
        later.chdir("later")
        assert run(helper.get) == 1
    np.save("mask.npy", np.zeros(10**6))
    importlib.reload(helper)
    assert run(helper.get) == 0


def test_an_edit_without_a_reload_gets_none_of_the_old_values(run, load):
    load("X = 1", "config")
    helper = load("from config import X\nY = 10 * X\ndef get(): return X + Y")
    assert run(helper.get) == 11
    pathlib.Path("config.py").write_text("X = 2")
    assert run(helper.get) == 22


ORDINARY = """
import concurrent.futures, datetime, functools, logging, os, queue, re, sqlite3, sys, tempfile
import threading, time, uuid
import numpy as np, pandas as pd, xarray as xr
from os import environ, remove

log, lock, jobs, out = logging.getLogger(__name__), threading.RLock(), queue.Queue(), sys.stdout
WORD, MISSING, NAMES = re.compile("a+"), object(), {str(x) for x in range(200_000)}
BEGAN, TODAY, PID, RUN = time.time(), datetime.datetime.now(), os.getpid(), uuid.uuid4()
BIG, TABLE = np.arange(10**6), pd.DataFrame({"x": np.arange(10**6)})
GRID, INDEX = xr.DataArray(BIG), {x: {str(x), "a"} for x in range(50_000)}
POOL, DB = concurrent.futures.ThreadPoolExecutor(1), sqlite3.connect(":memory:")
_is_ready, _db, _year, _data, _cache = False, None, None, None, {}

def database():
    global _is_ready, _db
    if not _is_ready:
        _db = sqlite3.connect(":memory:")
        _is_ready = True
    return _db

def data(year):
    global _year, _data
    if _year != year:
        _year, _data = year, np.full(10**6, year)
    return _data

def cached(key):
    if key not in _cache:
        _cache[key] = np.full(10**6, key)
    return _cache[key]

def memoized(function):
    known = {}
    @functools.wraps(function)
    def wrapper(key):
        try:
            return known[key]
        except KeyError:
            known[key] = function(key)
            return known[key]
    return wrapper

@memoized
def filled(key, _known={}):
    return _known.setdefault(key, np.full(10**6, key))

class Catalog:
    @functools.cached_property
    def mask(self):
        return np.ones(10**6)

CATALOG = Catalog()

def get(x=MISSING):
    with lock:
        log.debug("working")
        one = database().execute("select 1").fetchone() + DB.execute("select 2").fetchone()
    kept = data(3)[0], cached(4)[0], filled(5)[0], CATALOG.mask[0], POOL.submit(abs, -1).result()
    large = BIG[7], TABLE.x[7], int(GRID[7]), INDEX[7], len(NAMES)
    return x is MISSING, WORD.findall("baa"), BEGAN, TODAY, PID > 0, RUN, one, kept, large
"""


def test_an_ordinary_module_is_not_refused(run, load):
    helper = load(ORDINARY)
    serial = helper.get()
    try:
        assert run(helper.get) == serial
    finally:
        helper.POOL.shutdown()
        helper.DB.close()
        helper.database().close()


SHARING = """
import pathlib, tempfile

class Source:
    pass

ERA5, CASES = Source(), {"past": {"co2": 280}, "future": {"co2": 900}}
BIAS, GOOD, ACTIVE = {ERA5: 1.5}, {ERA5, Source()}, CASES["past"]
WEIGHTS, YEAR, _is_loaded, _double = [], 0, False, None
WORK = tempfile.mkdtemp(dir=".")

def choose(case, year):
    global ACTIVE, YEAR, _double
    ACTIVE, YEAR, _double = CASES[case], year, None

def _load():
    global _is_loaded
    WEIGHTS.extend([1, 2])
    _is_loaded = True

def get():
    global _double
    if not _is_loaded:
        _load()
    if _double is None:
        _double = 2 * YEAR
    return BIAS.get(ERA5), ERA5 in GOOD, CASES, ACTIVE, WEIGHTS, _double
"""


def test_matching_keeps_what_is_shared_and_what_is_each_processs_own(run, load):
    helper = load(SHARING)
    for year, case in enumerate(["future", "past", "future"]):
        helper.choose(case, year)
        assert run(helper.get) == helper.get()
    assert run(lambda: helper.WORK) != helper.WORK


DESTROYERS = {
    "rmtree": "shutil.rmtree('out')\nos.makedirs('out')",
    "unlink": "for x in pathlib.Path('out').iterdir(): x.unlink()",
    "empty": "pathlib.Path('out/a').write_text('x')\nassert open('out/a').read() == 'x'",
    "append": "with open('out/a', 'a') as f: f.write('header')",
    "rotate": "if os.path.exists('out/a'): os.rename('out/a', 'out/a.old')",
    "replace": "pathlib.Path('draft').write_text('x')\nos.replace('draft', 'out/a')",
    "copy": "shutil.copy(__file__, 'out/a')",
    "descriptor": "os.close(os.open('out/a', os.O_CREAT | os.O_WRONLY | os.O_TRUNC))",
    "memmap": "import numpy\nX = numpy.memmap('out/a', mode='w+', shape=6)",
    "netcdf": "import xarray\nxarray.Dataset({'v': 1}).to_netcdf('out/a')",
    "hdf5": "import h5py\nh5py.File('out/a', 'w').close()",
    "parquet": "import pandas\npandas.DataFrame({'v': [1]}).to_parquet('out/a')",
    "shell": "os.system('rm -f out/*')",
    "redirect": "assert os.system('false > out/a')",
    "program": "import subprocess\nsubprocess.run(['rm', '-f', 'out/a'], check=True)",
}


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.parametrize("kind", DESTROYERS)
def test_importing_again_leaves_the_scripts_files(run, load, kind):
    os.mkdir("out")
    helper = load(f"import os, pathlib, shutil\n{DESTROYERS[kind]}\ndef get(): return 1")
    pathlib.Path("out/a").write_text("result")
    assert run(helper.get) == 1
    assert {x.name: x.read_bytes() for x in pathlib.Path("out").iterdir()} == {"a": b"result"}


@pytest.mark.parametrize("delay", [False, True])
def test_tasks_add_to_a_log_that_the_import_opens(run, load, delay):
    helper = load(f"""
        import logging
        log = logging.Logger("own")
        log.addHandler(logging.FileHandler("run.log", "w", delay={delay}))
        def say(text="task"): log.warning(text)
    """)
    helper.say("script")
    helper.log.handlers[0].close()
    run(helper.say)
    assert pathlib.Path("run.log").read_text() == "script\ntask\n"


def test_variables_that_the_script_sets_reach_its_tasks_and_their_programs(run, monkeypatch):
    def look():
        shown = subprocess.check_output("echo $SCENARIO", shell=True, text=True).strip()
        return os.getenv("SCENARIO"), shown, "HOME" in os.environ

    for value in ("ssp585", "ssp126"):
        monkeypatch.setenv("SCENARIO", value)
        assert run(look) == look()
    monkeypatch.delenv("SCENARIO")
    monkeypatch.delenv("HOME", raising=False)
    assert run(look) == (None, "", False)


def test_a_variable_reaches_no_other_client_and_an_inherited_one_no_task(lone, run):
    script = """if True:
        import os, sys, tidegraph
        os.environ["SET_SECRET"] = "set"
        with tidegraph.Client(sys.argv[1]) as client:
            print(client.gather(client.map(os.getenv, ["SET_SECRET", "SHELLS_SECRET"])))
    """
    command = [sys.executable, "-c", script, str(lone.cluster_file)]
    shown = subprocess.check_output(command, env=os.environ | {"SHELLS_SECRET": "x"}, text=True)
    assert shown.strip() == "['set', None]"
    assert run(lambda: os.getenv("SET_SECRET")) is None


def test_what_shares_a_value_still_does_once_it_is_matched(run, load):
    helper = load("""
        import numpy as np
        from sklearn import linear_model, pipeline, preprocessing
        STATE, FIT = np.zeros((2, 3)), linear_model.LinearRegression()
        ROW, STEPS = STATE[0], pipeline.make_pipeline(preprocessing.StandardScaler(), FIT)
        def get(k):
            STATE[:] = k
            STEPS.fit([[0], [1]], [0, k])
            return ROW[0], FIT.coef_[0].round(3)
    """)
    helper.get(1)
    assert run(lambda: helper.get(2)) == helper.get(2)


def test_each_process_sets_a_library_up_for_itself(run, load):
    helper = load("""
        import mimetypes
        _current = None
        def get(kind="x/grib"):
            global _current
            if _current != kind:
                mimetypes.add_type(kind, ".grb9")
                _current = kind
            return mimetypes.guess_type("a.grb9")[0]
    """)
    assert helper.get() == run(helper.get)


def test_a_library_is_left_alone_wherever_it_is_installed(run, load):
    os.mkdir("helper-1.0.dist-info")
    pathlib.Path("helper-1.0.dist-info/RECORD").write_text("helper.py,,\n")
    helper = load("STATE = None")
    helper.STATE = threading.Lock()
    assert run(lambda: helper.STATE is None)


@open_bug("V85: an edited module gets none of the script's values")
def test_what_the_script_assigns_outlasts_an_edit_without_a_reload(run, load):
    helper = load(source := "X = 1\ndef get(): return X")
    pathlib.Path("helper.py").write_text(f"{source}  # edited")
    helper.X = 2
    expect(run(helper.get) == 2, "the task had the file's value")


@open_bug("N105: a value that differs harmlessly is refused")
def test_a_task_may_add_to_a_long_list_that_nothing_reads(run, load):
    helper = load("TIMES = []\ndef get(): TIMES.append(0)")
    helper.TIMES += map(float, range(200_000))
    try:
        run(helper.get)
    except GraphError as error:
        raise BugShows from error


@open_bug("N86: after an edit, executors import all the analyst's modules again")
def test_an_edit_imports_no_other_module_again(run, load):
    counted = load("import sys\nsys.imported = getattr(sys, 'imported', 0) + 1", "counted")
    del sys.imported
    helper = load("def get(): return 1")
    assert run(lambda: (helper.get(), counted.sys.imported)) == (1, 1)
    pathlib.Path("helper.py").write_text("def get(): return 22")
    expect(run(lambda: (helper.get(), counted.sys.imported)) == (22, 1), "it was imported twice")


@open_bug("V86: a scratch file that is named by a module's random id is every process's")
def test_a_scratch_file_with_a_random_name_is_each_processs_own(run, load):
    helper = load("import uuid\nNAMELIST = f'namelist-{uuid.uuid4()}.txt'")
    expect(run(lambda: helper.NAMELIST) != helper.NAMELIST, "executors would share it")


@open_bug("V87: a list from a set is matched, but not a database that was built from it")
def test_what_is_built_from_a_set_has_one_order(run, load):
    helper = load("""
        import os, sqlite3
        class Name(str):
            def __hash__(self):  # which differs between processes, whatever their seeds
                return hash((os.getpid(), int(self)))
        NAMES, DB = list(map(str, set(map(Name, range(100))))), sqlite3.connect(":memory:")
        DB.execute("create table t(name)")
        DB.executemany("insert into t values (?)", zip(NAMES))
        def get(): return DB.execute("select name from t").fetchall() == list(zip(NAMES))
    """)
    assert helper.get()
    helper.DB.close()
    expect(run(helper.get), "the two have different orders")
