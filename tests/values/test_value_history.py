"""A value's encoding, and so its fingerprint, does not show what its process has done before."""

import collections
import copyreg
import dataclasses
import functools
import json
import os
import pickle
import traceback
import types

import pytest
from tblib import pickling_support

from tests.bugs.marks import expect, open_bug
from tidegraph.values import decode, encode, library_paths
from tidegraph.values.earlier_forms import any_matches
from tidegraph.values.failures import decode_failure, encode_failure


class GapError(ValueError):
    def __init__(self, year):
        super().__init__(f"no data for {year}")


class BadRow(Exception):
    pass


def caught(source: str) -> Exception:
    with pytest.raises(Exception) as raised:
        exec(source)
    return raised.value


@pytest.mark.parametrize(
    "source",
    ["float('n/a')", "json.loads('{')", "raise GapError(1990)", "raise KeyError from GapError(1)"],
)
def test_an_exceptions_does_not_depend_on_failures_or_on_dask(monkeypatch, source):
    kind = type(caught(source))
    monkeypatch.delitem(copyreg.dispatch_table, kind, raising=False)
    before, registered = encode([caught(source)]), dict(copyreg.dispatch_table)
    encode_failure(caught(source))
    assert copyreg.dispatch_table == registered
    monkeypatch.setitem(copyreg.dispatch_table, kind, pickling_support.pickle_exception)
    assert encode([error := caught(source)]) == before == encode([error])
    (copy,) = decode(before)
    assert (repr(copy), repr(copy.__cause__)) == (repr(error), repr(error.__cause__))


def test_its_traceback_does_not_say_where_a_library_is():
    blob = encode(caught("json.loads('{')"))
    assert json.__path__[0].encode() not in blob
    assert traceback.extract_tb(decode(blob).__traceback__)[-1].filename == "json/decoder.py"


def test_a_traceback_of_any_depth_arrives_whole():
    def deeper():
        deeper()

    with pytest.raises(RecursionError) as raised:
        deeper()
    copy = decode(blob := bytes(encode(raised.value)))
    places = ([x[1:] for x in traceback.extract_tb(e.__traceback__)] for e in (copy, raised.value))
    assert next(places) == next(places) and bytes(encode(copy)) == blob


def test_a_failure_may_hold_a_traceback_with_nothing_registered(monkeypatch):
    monkeypatch.delitem(copyreg.dispatch_table, types.TracebackType, raising=False)
    (error := caught("raise GapError(1990)")).origin = caught("float('n/a')").__traceback__
    assert type(decode_failure(encode_failure(error), "x").cause.origin) is types.TracebackType


@pytest.mark.parametrize(
    "value",
    [
        collections.namedtuple("Pair", "a b")(1, 2),
        dataclasses.make_dataclass("Row", ["a"], frozen=True)(1),
        functools.singledispatch(len),
    ],
)
def test_nor_does_a_class_or_function_that_a_library_has_made(value):
    assert os.path.dirname(os.__file__).encode() not in encode(value)


def test_it_arrives_with_its_readers_paths():
    ours = collections.namedtuple("Pair", "a b")._asdict
    theirs = decode(blob := encode(ours))
    assert theirs.__code__.co_filename == theirs.__globals__["__file__"] == collections.__file__
    assert theirs.__globals__["__path__"] == collections.__path__ and encode(theirs) == blob


@pytest.mark.parametrize("source", ["json.loads('{')", "raise KeyError(Pair._asdict)"])
def test_an_earlier_releases_libraries_may_have_been_where_its_client_says(monkeypatch, source):
    def has_moved():
        return former.encode() in (blob := encode(error)) and here.encode() + b"/json" not in blob

    monkeypatch.setitem(globals(), "Pair", collections.namedtuple("Pair", "a b"))
    error, here = caught(source), os.path.dirname(os.__file__)
    former = f"/former/{os.path.basename(here)}"
    monkeypatch.setattr(library_paths, "former_folders", ["/elsewhere", former])
    assert any_matches(has_moved) and not has_moved()


@open_bug("J634: only a client beside its scheduler has said where it had its libraries")
def test_or_anywhere_else(monkeypatch):
    error, folder = caught("json.loads('{')"), os.path.basename(os.path.dirname(os.__file__))
    monkeypatch.setattr(library_paths, "former_folders", [])
    expect(any_matches(lambda: f"/former/{folder}".encode() in encode(error)), "it is not tried")


def test_nor_does_it_matter_whether_a_classs_first_object_was_unpickled():
    def blob(is_unpickled_first: bool) -> bytes:
        globals()["Column"] = column = type("Column", (), {"__module__": __name__})
        if is_unpickled_first:
            vars(column()).update(pickle.loads(pickle.dumps({"kind_of": 0})))
        (made := column()).kind_of = 1
        return encode([made, {"kind_of": 2}])

    assert blob(True) == blob(False)


class Options:
    def __setstate__(self, shared):
        self.__dict__ = shared


def test_objects_that_share_their_attributes_still_do():
    shared, pair = json.loads('{"name": 1}'), [Options(), Options()]
    for each in pair:
        each.__setstate__(shared)
    first, second = decode(encode(pair))
    assert vars(first) is vars(second)


def test_an_earlier_form_is_found_though_another_has_left_its_traces(monkeypatch):
    def value() -> list:
        return [ValueError(1), KeyError(2), BadRow(3)]

    for error in value():  # as in an executor that had never met tblib
        monkeypatch.delitem(copyreg.dispatch_table, type(error), raising=False)
    plain, result = pickle.dumps(value(), 5), value()
    assert any_matches(lambda: encode(result) == plain)
