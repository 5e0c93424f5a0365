"""Answers that differ from a serial run's, which the documents had admitted as limits."""

import gzip
import os
import subprocess
import sys

import dask
import dask.array as da
import fsspec
import pytest
import zarr

from tests.bugs.marks import expect, open_bug
from tests.faults.rig import PATIENCE
from tidegraph import GraphError

pytestmark = pytest.mark.slow


def test_two_persists_of_one_recipe_give_the_serial_answers(rig):
    def story(path):
        source, days = zarr.create_array(path, shape=(8,), chunks=(4,), dtype="f8"), []
        for source[:] in (1, 5):
            days.append(da.from_zarr(path).persist())
        a, b = days
        return [x.sum().compute() for x in (a, b, b - a, a + b, b + a, da.stack(days))]

    with dask.config.set(scheduler="sync"):
        serial = story(rig.folder / "serial")
    rig.start(1)
    assert story(rig.folder / "ours") == serial


@pytest.mark.parametrize(
    ("is_backdated", "new"),
    [
        (False, b"new"),
        (True, b"newer"),
        (True, b"new"),
    ],
)
def test_an_old_copy_that_another_program_left_on_a_worker_is_not_read(rig, is_backdated, new):
    def read():
        with fsspec.open(url, simplecache={"cache_storage": folder}) as file:
            return file.read()

    (path := rig.folder / "a").write_bytes(b"old")
    url, folder = f"simplecache::{path}", str(rig.folder / "workers-disk")
    fill = (
        f"import fsspec; fsspec.open({url!r}, simplecache={{'cache_storage': {folder!r}}}).open()"
    )
    subprocess.run([sys.executable, "-c", fill], check=True)
    path.write_bytes(new)
    if is_backdated:
        os.utime(path, (1, 1))
    rig.start(1)
    reading = rig.client.submit(read)
    if not isinstance(reading.exception(PATIENCE), GraphError):
        expect(reading.result() == new, "the task read the old copy")


def test_nor_is_one_that_was_unpacked_from_a_backdated_file(rig):
    (path := rig.folder / "a").write_bytes(gzip.compress(b"old"))
    settings = {"cache_storage": str(rig.folder / "workers-disk"), "compression": "gzip"}
    read = f"__import__('fsspec').open('simplecache::{path}', simplecache={settings}).open().read()"
    subprocess.run([sys.executable, "-c", read], check=True)
    path.write_bytes(gzip.compress(b"new"))
    os.utime(path, (1, 1))
    rig.start(1)
    reading = rig.client.submit(eval, read, {})
    if not isinstance(reading.exception(PATIENCE), GraphError):
        expect(reading.result() == b"new", "the task read the old copy")


@pytest.mark.parametrize(
    "kind",
    [
        *("int", "Mode.FAST", "AUTO", "USUAL", "LIST", "LIST[0]", "MARKS[0]", "LIST[1]"),
        *("NAME", "NODATA", "Grid.LEVEL", "Grid.NAME"),
        *("Grid.STEP", "LIMITS['top']", "LIMITS['range'][1]"),
        *("TWICE[0]", "MANY[1500]", "RANGE.stop", "min(SET)", "usual()", "math.inf"),
    ],
)
def test_a_helper_that_compares_an_unsent_global_by_identity_is_right_or_raises(rig, kind):
    helper = (
        "import enum, sys\nclass Mode(enum.Enum): FAST = 1\nNAME, NODATA = 'a b', -9999\n"
        "class Grid: LEVEL, NAME, STEP = 3, 'c d', 0.25\n"
        "AUTO, USUAL, LIST, int = object(), Grid(), [[], (1, 2)], int\nMARKS = [object()]\n"
        "LIMITS = {'top': 9999, 'range': (0.5, 1.5)}\nTWICE = [2.5] * 2\n"
        "import math\nMANY, RANGE, SET = [x / 2 for x in range(2000)], slice(9999), {7.5}\n"
        "def usual(): return 0.75\n"
        "def is_exact():\n named = sys._getframe(1).f_globals\n"
        f" return dict(named)['KIND'] is named['KIND'] is {kind}"
    )
    (rig.folder / "helper.py").write_text(helper)
    (script := rig.folder / "script.py").write_text(
        "import sys, helper, tidegraph\n"
        f"KIND, client = eval({kind!r}, vars(helper)), tidegraph.Client(sys.argv[1])\n"
        "future = client.submit(lambda: helper.is_exact())\n"
        "print('KIND was not sent' in str(future.exception()) or future.result())"
    )
    rig.start(1)
    printed = subprocess.check_output([sys.executable, script, rig.cluster_file], timeout=PATIENCE)
    expect(printed.split() == [b"True"], "the task took the global for another")


@open_bug("V83: C code meets a stand-in, and no stand-in can tell that it is compared by identity")
def test_c_code_that_compares_an_unsent_global_by_identity_is_right_or_raises(rig):
    (rig.folder / "helper.py").write_text(
        "import ctypes\nAUTO = object()\n"
        "def in_c():\n name = 'PyEval_GetGlobals', ctypes.pythonapi\n"
        " return ctypes.PYFUNCTYPE(ctypes.c_void_p)(name)\n"
        "def is_auto(at): return ctypes.cast(at, ctypes.py_object).value['KIND'] is AUTO"
    )
    (script := rig.folder / "script.py").write_text(
        "import sys, helper, tidegraph\n"
        "KIND, client = helper.AUTO, tidegraph.Client(sys.argv[1])\n"
        "future = client.submit(lambda: helper.is_auto(helper.in_c()()))\n"
        "print('KIND was not sent' in str(future.exception()) or future.result())"
    )
    rig.start(1)
    printed = subprocess.check_output([sys.executable, script, rig.cluster_file], timeout=PATIENCE)
    expect(printed.split() == [b"True"], "the task took the global for another")
