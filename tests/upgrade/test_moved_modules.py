"""Earlier releases' pickles name modules that have moved since."""

import importlib
import importlib.util
import pickle
import struct
from pathlib import Path

import cloudpickle
import pytest

from tidegraph.integrations.dask import collections
from tidegraph.values import codec, moved, sentinels

_OLD, _NEW = "tidegraph.graph.dask.collections", collections.__name__


class _Call:
    def __init__(self, function, *arguments):
        self._reduced = function, arguments

    def __reduce__(self):
        return self._reduced


def _naming(module: str, name: str) -> bytes:
    return pickle.PROTO + b"\5" + pickle.GLOBAL + f"{module}\n{name}\n".encode() + pickle.STOP


def test_each_old_name_leads_to_a_module_that_exists():
    assert not [x for x in moved.MOVED.values() if not importlib.util.find_spec(f"tidegraph.{x}")]
    assert not moved.MOVED.keys() & set(moved.MOVED.values())


def test_no_old_name_can_be_imported():
    top = Path(moved.__file__).parents[1]
    places = [top / name.replace(".", "/") for name in moved.MOVED]
    assert not [x for x in places if x.with_suffix(".py").exists() or (x / "__init__.py").exists()]


@pytest.mark.parametrize("layout", [None, codec.BUFFERED, codec.WITH_SETS])
def test_every_layout_finds_a_moved_function(layout):
    blob = _naming(_OLD, "_unpack_by_kind")
    if layout:
        blob = struct.pack("<BIQ", layout, 1, len(blob)) + blob
    assert codec.decode(memoryview(blob)) is collections._unpack_by_kind


@pytest.mark.parametrize("importer", [importlib.import_module, cloudpickle.cloudpickle.subimport])
def test_a_moved_module_is_found_as_a_functions_global(importer):
    assert codec.decode(pickle.dumps(_Call(importer, _OLD), 5)) is collections


def test_a_moved_modules_sentinel_keeps_its_identity(monkeypatch):
    monkeypatch.setattr(collections, "MISSING", object(), raising=False)
    blob = pickle.dumps(_Call(sentinels.revive, _OLD, "MISSING"), 5)
    assert codec.decode(blob) is collections.MISSING


def test_data_and_other_packages_are_left_alone():
    assert codec.decode(pickle.dumps([_OLD, _NEW], 5)) == [_OLD, _NEW]
    assert moved.present_name("mine.graph.dask.collections") == "mine.graph.dask.collections"
    blob = _naming("importlib", "import_module")
    assert moved.Unpickler(blob).load() is importlib.import_module


@pytest.mark.parametrize(
    "module",
    [
        *("errors", "client.progress", "graph.once"),
        *("graph.exchange.pieces", "graph.exchange.pools"),
        *(f"graph.rewrites.{x}" for x in ("bags", "layer", "rechunk", "reorder", "shuffle")),
    ],
)
def test_what_users_own_pickles_name_stays_where_it_was(module):
    """Errors, lazy collections and marked functions, which plain ``pickle`` must load."""
    assert importlib.util.find_spec(f"tidegraph.{module}")
