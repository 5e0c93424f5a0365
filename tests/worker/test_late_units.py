"""Pint's registry is imported only by executors whose tasks could reach it, and before they do."""

import importlib
import operator
import sys

import dask.array as da
import pytest

from tidegraph import Client, LocalCluster, TaskError

pint = pytest.importorskip("pint")
pytestmark = pytest.mark.slow

HOME = """
import os, pint
os.mkdir(os.path.join(os.path.dirname(__file__), "..", "importers", str(os.getpid())))
registry = pint.UnitRegistry(system="cgs")
"""
LIBRARY = "__tidegraph_library__ = True"  # or else it is never imported again


@pytest.fixture
def importers(request, tmp_path, monkeypatch):
    """A folder with an entry for each other process that has imported the application registry."""
    (importers := tmp_path / "importers").mkdir()
    (code := tmp_path / "code").mkdir()
    (code / "home_of_units.py").write_text(HOME + getattr(request, "param", LIBRARY))
    (code / "a_length.py").write_text(
        "import pint\nMETRE = pint.Quantity(1, 'm')\ndef get(): return METRE.to_base_units().m"
    )
    monkeypatch.syspath_prepend(code)
    before = pint.get_application_registry().get()
    pint.set_application_registry(importlib.import_module("home_of_units").registry)
    next(importers.iterdir()).rmdir()
    yield importers
    pint.set_application_registry(before)
    for name in ("home_of_units", "a_length"):
        sys.modules.pop(name, None)


@pytest.fixture(scope="module")
def preloaded():
    """A cluster whose new executors have pint already."""
    with LocalCluster(1, memory_limit="2GB") as cluster:
        with Client(cluster) as client:
            client.submit(lambda: __import__("pint").__name__).result()
        yield cluster


@pytest.mark.parametrize("importers", [LIBRARY, ""], ids=["library", "own"], indirect=True)
@pytest.mark.parametrize("way", ["closure", "module", "data"])
def test_the_registry_comes_before_anything_that_could_use_it(preloaded, importers, way):
    task = {
        "closure": (lambda: __import__("pint").Quantity(1, "m").to_base_units().m,),
        "module": (importlib.import_module("a_length").get,),
        "data": (getattr, (operator.methodcaller("to_base_units"), pint.Quantity(1, "m")), "m"),
    }[way]
    with Client(preloaded) as client:
        assert (da.arange(6, chunks=2) + 1).sum().compute() == 21
        assert not list(importers.iterdir())
        assert client.get({"length": task}, "length") == 100


def test_no_task_runs_without_a_registry_that_cannot_be_imported(preloaded, importers):
    importers.rmdir()
    with Client(preloaded) as client:
        for _ in range(2):
            with pytest.raises((TaskError, FileNotFoundError), match="importers"):
                client.get({"length": (importlib.import_module("a_length").get,)}, "length")
