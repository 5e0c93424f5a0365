"""Tasks run the code that a serial run would: the analyst's modules and classes as they now are."""

import functools
import importlib
import os
import subprocess
import sys
import zipfile

import dask
import pytest

from tidegraph import Client, GraphError, IgnoredOptionWarning, LocalCluster


@pytest.fixture(scope="module")
def lone():
    """One executor, so that a graph meets what the last one imported."""
    with LocalCluster(1, dashboard_address=None) as cluster:
        yield cluster


@pytest.fixture
def read(lone, tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", [str(tmp_path / "code"), *sys.path])
    before = set(sys.modules)
    with Client(lone) as client:
        yield lambda name, **options: client.get(
            {"x": (lambda: importlib.import_module(name).X,)}, "x", **options
        )
    for name in sys.modules.keys() - before:
        if str(tmp_path) in str(getattr(sys.modules[name], "__file__", "")):
            del sys.modules[name]


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


@pytest.mark.parametrize("added", ["../code", "../code/", "../other", "../link"])
def test_an_edit_is_seen_in_a_folder_that_a_module_adds(read, tmp_path, added):
    extend = f"sys.path.insert(0, os.path.join(os.path.dirname(__file__), {added!r}))"
    write(tmp_path / "code/steps.py", f"import os, sys\n{extend}\nfrom physics import X")
    (tmp_path / "link").symlink_to("code")
    for version in range(3):
        write(tmp_path / "code" / added / "physics.py", f"X = {version}")
        assert read("steps") == version


def test_a_rebuilt_zip_is_read_again(read, tmp_path):
    for version in (1, 22, 333):
        with zipfile.ZipFile(tmp_path / "code", "w") as archive:
            archive.writestr("zipped/__init__.py", "from .inner import X")
            archive.writestr("zipped/inner.py", f"X = {version}")
        assert read("zipped") == version


def test_a_folder_may_be_made_after_it_is_on_the_path(read, tmp_path):
    with pytest.raises(ModuleNotFoundError):
        read("later")
    write(tmp_path / "code/later.py", "X = 1")
    assert read("later") == 1


@pytest.mark.parametrize("name", ["grows", "outer.grows"])
def test_a_module_may_become_a_package(read, tmp_path, name):
    (package := tmp_path / "code" / name.replace(".", "/")).mkdir(parents=True)
    write(package.with_suffix(".py"), "X = 1")
    assert read(name) == 1
    write(package / "__init__.py", "X = 2")
    assert read(name) == 2


def test_an_edit_that_keeps_its_time_is_seen(read, tmp_path):
    for version in range(2):
        write(file := tmp_path / "code/copied.py", f"X = {version}")
        os.utime(file, (1e9, 1e9))
        assert read("copied") == version


CACHES = """
import functools, pathlib
FILE = pathlib.Path(__file__).with_name("setting")
@functools.cache
def plain():
    return FILE.read_text()
@functools.wraps(inner := functools.cache(lambda: FILE.read_text()))
def decorated():
    return inner()
class Table:
    @staticmethod
    @functools.lru_cache(2)
    def method():
        return FILE.read_text()
def use():
    return plain() + decorated() + Table.method()
"""


def test_tasks_follow_a_cache_clear_in_a_module(read, lone, tmp_path):
    write(tmp_path / "code/cached.py", CACHES)
    cached = importlib.import_module("cached")
    with Client(lone) as client:

        def seen(setting, change):
            """Which caches have the new setting. A new executor would have it in all."""
            cached.FILE.write_text(setting)
            change()
            both = client.submit(cached.use).result(), dask.delayed(cached.use)().compute()
            return {place for place in range(3) if both[0][place] == both[1][place] == setting}

        assert seen("a", cached.use) == {0, 1, 2}
        functools.cache(cached.plain).cache_clear()
        assert cached.plain.cache_info().currsize == 1
        assert 0 in seen("b", cached.plain.cache_clear)
        assert 1 in seen("c", cached.inner.cache_clear)
        assert 2 in seen("d", cached.Table.method.cache_clear)
        assert seen("e", lambda: importlib.reload(cached)) == {0, 1, 2}
        assert 0 in seen("f", cached.plain.cache_clear)


def test_a_module_that_was_optional_may_appear(read, tmp_path):
    write(tmp_path / "code/tries.py", "try:\n from extra import X\nexcept ImportError:\n X = 0")
    assert read("tries") == 0
    write(tmp_path / "code/extra.py", "X = 1")
    assert read("tries") == 1


def test_an_imported_module_is_not_swapped_by_a_change_of_folder(read, tmp_path, monkeypatch):
    sys.path.insert(0, "")
    for run in (1, 2):
        write(tmp_path / f"run{run}/experiment.py", f"X = {run}")
    monkeypatch.chdir(tmp_path / "run1")
    importlib.import_module("experiment")
    monkeypatch.chdir(tmp_path / "run2")
    assert read("experiment") == 1
    write(tmp_path / "run1/experiment.py", "X = 3")
    assert read("experiment") == sys.modules["experiment"].X == 1
    importlib.reload(sys.modules["experiment"])
    assert read("experiment") == 2


def test_links_are_shipped_under_their_own_names_with_their_contents(read, tmp_path):
    write(tmp_path / "code/climate.py", "X = 'another'")
    write(tmp_path / "climate-v2/__init__.py", "from .plugins.drift import X")
    write(tmp_path / "common/drift.py", "X = 'shipped'")
    (tmp_path / "climate").symlink_to("climate-v2")
    (tmp_path / "climate/plugins").symlink_to("../common")
    assert read("climate", modules=[tmp_path / "climate"]) == "shipped"
    (tmp_path / "common/loop").symlink_to("../climate")
    with pytest.raises(GraphError, match="a link to a folder that holds it"):
        read("climate", modules=[tmp_path / "climate"])


def test_a_sentinel_is_itself_in_a_class_and_after_a_reload(read, lone, tmp_path):
    source = (
        "X = object()\nclass A:\n class B:\n  Y = object()\ndef are(*x): return x == (X, A.B.Y)"
    )
    write(tmp_path / "code/gauges.py", source)
    gauges = importlib.import_module("gauges")
    for _ in range(3):
        assert dask.delayed(gauges.are)(gauges.X, gauges.A.B.Y).compute()
        importlib.reload(gauges)


def notebook():
    space = {"__name__": "__main__", "GAIN": 2}
    exec("class Station:\n def height(self): return GAIN", space)
    return space


def test_kept_objects_see_what_their_classes_have_become(client):
    space = notebook()
    scattered, kept = client.scatter(space["Station"]()), dask.delayed(space["Station"])().persist()
    for space["GAIN"] in (2, 100, 2):
        assert kept.height().compute() == space["GAIN"]
        assert client.submit(lambda s: s.height(), scattered).result() == space["GAIN"]
        assert dask.delayed(scattered).height().compute() == space["GAIN"]
    space["GAIN"] = bytes(3 << 20)
    with pytest.warns(IgnoredOptionWarning, match="Station has changed"):
        kept.height().compute()
    space["GAIN"] = 2


def test_kept_objects_see_a_constant_that_is_put_back(client):
    space, kept = notebook(), []
    for space["GAIN"] in (1, 2):
        kept.append(dask.delayed(space["Station"])().persist())
    space["GAIN"] = 1
    assert [station.height().compute() for station in kept] == [1, 1]


def test_a_call_checks_only_the_classes_that_its_inputs_may_hold(client):
    pickled = []

    class Counted:
        def __reduce__(self):
            pickled.append(1)
            return int, (2,)

    space = notebook()
    space["GAIN"] = Counted()
    derived = client.submit(list, client.submit(lambda s: (s,), client.submit(space["Station"])))
    pickled.clear()
    assert client.submit(abs, client.scatter(-1)).result() == 1
    assert not pickled
    space["GAIN"] = 5
    assert client.submit(lambda held: held[0].height(), derived).result() == 5


def test_collecting_a_job_leaves_the_analysts_class_alone(client):
    space = notebook()
    job = client.submit([space["Station"](), dask.delayed(abs)(-1)], detach=True)
    space["GAIN"] = 7
    assert client.job(job.id).result(60)[0].height() == space["Station"]().height() == 7
    job.cancel()


TWICE = """
import enum, sys, dask, tidegraph
class Kind(enum.Enum):
    WET = 1
with tidegraph.Client(sys.argv[1]) as client:
    if len(sys.argv) == 2:
        print(client.submit(dask.delayed(lambda: Kind.WET)(), detach=True).id)
    else:
        print((job := client.job(sys.argv[2])).result(60) is Kind.WET)
        job.cancel()
"""


def test_a_job_that_another_process_collects_has_that_ones_classes(cluster):
    command = [sys.executable, "-c", TWICE, cluster.cluster_file]
    job = subprocess.check_output(command, text=True, timeout=120).strip()
    assert subprocess.check_output([*command, job], text=True, timeout=120).strip() == "True"
