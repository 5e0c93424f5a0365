"""A task's copy of a module must have what importing the module would have given it."""

import subprocess

import pytest

from tests.bugs.marks import expect
from tests.support.shell import start_script
from tidegraph import LocalCluster

pytestmark = pytest.mark.slow

COMPARES = """
    import h, sys, dask, tidegraph

    call = dask.delayed(h.get)()
    with tidegraph.Client(sys.argv[1], progress=False):
        {}
        serial = call.compute(scheduler="sync")
        try:
            found = call.compute()
        except tidegraph.TidegraphError as error:
            sys.exit(print("raised", error))
        print("right" if found == serial else ("wrong", found, serial))
"""


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(1, slots=2, dashboard_address=None) as shared:
        yield shared


@pytest.fixture
def outcome(tmp_path, cluster):
    def outcome(module, script=""):
        script = script or COMPARES.format("")
        (tmp_path / "h.py").write_text(module)
        options = {"cwd": tmp_path, "stderr": subprocess.PIPE}
        process = start_script(tmp_path, script, cluster.cluster_file, **options)
        shown, errors = process.communicate()
        assert process.returncode == 0, errors
        return shown.strip()

    return outcome


def expect_right_or_a_remedy(shown):
    expect(shown == "right" or "__tidegraph_setup__" in shown, shown)


ATTRIBUTES = {
    "frame": "import pandas\nX = pandas.DataFrame()",
    "subclass": "import pandas\nclass Obs(pandas.DataFrame): units = 'K'\nX = Obs()",
    "session": "import requests\nX = requests.Session()",
}


@pytest.mark.parametrize("kind", ATTRIBUTES)
def test_a_librarys_object_keeps_an_attribute_that_its_module_gave_it(outcome, kind):
    module = f"{ATTRIBUTES[kind]}\nX.units = 'degC'\ndef get(): return getattr(X, 'units', 'K')"
    expect_right_or_a_remedy(outcome(module))


@pytest.mark.parametrize(("name", "value"), [("source", "pathlib.Path('a')"), ("_scale", "0.1")])
def test_so_it_does_a_private_one_or_an_object(outcome, name, value):
    module = f"import pandas, pathlib\nX = pandas.DataFrame()\nX.{name} = {value}\n"
    expect_right_or_a_remedy(outcome(f"{module}def get(): return getattr(X, {name!r}, None)"))


def test_a_set_up_of_numpy_is_right_or_raises(outcome):
    module = "from numpy import ma\nma.masked_print_option.enable(False)\n"
    expect_right_or_a_remedy(outcome(f"{module}def get(): return str(ma.array([1], mask=[1]))"))


PLOTTING = {
    "epoch": "import datetime, matplotlib.dates as d\nd.set_epoch('0000-12-31T00:00:00')\n"
    "def get(): return d.date2num(datetime.date(2000, 1, 1))",
    "colormap": "import matplotlib.cm as cm\ncm.viridis.set_bad('grey')\n"
    "def get(): return cm.viridis(float('nan'))",
}


@pytest.mark.parametrize("kind", PLOTTING)
def test_a_set_up_of_matplotlib_is_right_or_raises(outcome, kind):
    expect_right_or_a_remedy(outcome(PLOTTING[kind]))


@pytest.mark.parametrize(
    ("line", "query"),
    [
        ("DB.execute('pragma case_sensitive_like = on')", "select 'OSLO' like 'Os%'"),
        ("DB.create_function('lower', 1, str.lower)", "select lower(char(197))"),
        ("DB.create_function('twice', 1, lambda x: 2 * x)", "select twice(2)"),
    ],
    ids=["pragma", "function", "new function"],
)
def test_a_set_up_of_a_database_is_right_or_raises(outcome, line, query):
    module = f"import sqlite3\nDB = sqlite3.connect(':memory:')\n{line}\n"
    module += f"def get(): return DB.execute({query!r}).fetchall()"
    expect_right_or_a_remedy(outcome(module))


def test_a_change_to_an_array_that_is_read_only_again_is_seen(outcome):
    module = "import numpy\nA = numpy.zeros(10**6)\nA.setflags(False)\ndef get(): return A.sum()"
    change = "call.compute(); h.A.setflags(True); h.A[0] = 2; h.A.setflags(False)"
    expect_right_or_a_remedy(outcome(module, COMPARES.format(change)))


MODEL = """
import os, pathlib, subprocess, tempfile, time
WORK = pathlib.Path({}).resolve()
WORK.mkdir(exist_ok=True)
def model(k):
    subprocess.check_call(f"echo {{k}} > fort.10", shell=True, cwd=WORK)
    os.mkdir(f"written{{k}}")
    deadline = time.monotonic() + 10  # which passes if they take turns
    while not os.path.exists(f"written{{1 - k}}") and time.monotonic() < deadline:
        time.sleep(0.01)
    return int((WORK / "fort.10").read_text())
"""
RUNS_TWO = """
    import h, sys, dask, tidegraph

    with tidegraph.Client(sys.argv[1], progress=False):
        try:
            print(dask.compute(*map(dask.delayed(h.model), range(2))))
        except tidegraph.TidegraphError as error:
            print("raised", error)
"""


@pytest.mark.parametrize("name", ["tempfile.mkdtemp(dir='.')", "f'scratch_{os.getpid()}'"])
def test_programs_that_run_in_a_modules_scratch_folder_do_not_mix_their_files(outcome, name):
    shown = outcome(MODEL.format(name), RUNS_TWO)
    expect(shown == "(0, 1)" or "h.WORK" in shown, shown)


SCRATCH = """
import contextlib, numpy, os, sqlite3, time
PATH = f"scratch_{{os.getpid()}}"
def query(text):
    with contextlib.closing(sqlite3.connect(PATH, isolation_level=None)) as database:
        return database.execute(text).fetchone()
def model(k):
    {}
    os.mkdir(f"written{{k}}")
    deadline = time.monotonic() + 10  # which passes if they take turns
    while not os.path.exists(f"written{{1 - k}}") and time.monotonic() < deadline:
        time.sleep(0.01)
    return int({})
open(PATH, "a").close()
"""
USES = {
    "database": ("query(f'pragma user_version = {k}')", "query('pragma user_version')[0]"),
    "read first": (
        "numpy.fromfile(PATH); numpy.array([k]).tofile(PATH)",
        "numpy.fromfile(PATH, int)[0]",
    ),
}


@pytest.mark.parametrize("kind", USES)
def test_tasks_do_not_mix_their_contents_of_a_file_named_after_the_process(outcome, kind):
    shown = outcome(SCRATCH.format(*USES[kind]), RUNS_TWO)
    expect(shown == "(0, 1)" or "h.PATH" in shown, shown)


CALLER = "\n@numba.njit\ndef outer(x): return inner(x)\ndef get(): return outer(1)"
NUMBA = "import numba, numba.extending as e, numba.typed, numpy\n"
EXTENSIONS = {
    "register_jitable": f"@e.register_jitable\ndef inner(x): return 2 * x{CALLER}",
    "overload": f"def inner(x): pass\n@e.overload(inner)\ndef _(x): return lambda x: 2 * x{CALLER}",
}


@pytest.mark.parametrize("kind", EXTENSIONS)
def test_an_extension_of_numba_works_or_is_given_a_remedy(outcome, kind):
    expect_right_or_a_remedy(outcome(NUMBA + EXTENSIONS[kind]))


COMPILED = {
    "typed": "X = numba.typed.Dict()\nX[1] = 2.0",
    "stencil": "@numba.stencil\ndef X(a): return a[-1] + a[1]",
}


@pytest.mark.parametrize("kind", COMPILED)
def test_an_object_of_numbas_spares_tasks_that_do_not_use_it(outcome, kind):
    shown = outcome(f"{NUMBA}{COMPILED[kind]}\ndef get(): return 1")
    expect(shown == "right", shown)


def test_a_modules_second_name_works_or_is_given_a_remedy(outcome):
    module = "import pickle, sys\nK = 3\nsys.modules['old'] = sys.modules[__name__]\n"
    expect_right_or_a_remedy(outcome(module + "def get(): return pickle.loads(b'cold\\nK\\n.')"))
