"""A hook that is silently missing turns off what protects files, so each activation looks again."""

import importlib.util
import inspect
import pickle
import sys
import types

import pytest

from tests.bugs.marks import BugShows, expect
from tidegraph.library_hooks import Hooks


@pytest.fixture
def hooked(monkeypatch):
    monkeypatch.setattr(sys, "meta_path", list(sys.meta_path))
    monkeypatch.setitem(sys.modules, "a_library", library := types.ModuleType("a_library"))
    return library, Hooks({"a_library": {"one": lambda original: original() + 1}})


def test_a_library_that_was_half_imported_is_hooked_later_and_only_once(hooked):
    library, hooks = hooked
    hooks.activate(True)
    library.one = lambda: 1
    for _ in range(2):
        hooks.activate(True)
        assert library.one() == 2


def test_a_function_that_was_put_back_is_hooked_again(hooked):
    library, hooks = hooked
    library.one = original = lambda: 1
    hooks.activate(True)
    library.one = original
    hooks.activate(True)
    assert library.one() == 2


def test_a_lazy_module_is_not_loaded_by_the_search(hooked, monkeypatch, tmp_path):
    (path := tmp_path / "optional.py").write_text("raise ImportError('no driver')")
    spec = importlib.util.spec_from_file_location("optional", path)
    spec.loader = importlib.util.LazyLoader(spec.loader)
    monkeypatch.setitem(sys.modules, "optional", lazy := importlib.util.module_from_spec(spec))
    spec.loader.exec_module(lazy)
    monkeypatch.setitem(sys.modules, "blocked", None)
    monkeypatch.setitem(sys.modules, "importer", importer := types.ModuleType("importer"))
    library, hooks = hooked
    library.one = importer.one = lambda: 1
    hooks.activate(True)
    assert library.one() == importer.one() == 2


@pytest.mark.parametrize("member", [staticmethod(abs), abs])
def test_a_member_that_is_not_given_its_object_stays_so(hooked, member):
    library, _ = hooked
    library.Kind = type("Kind", (), {"size": member})
    Hooks({"a_library": {"Kind.size": lambda size, x: size(x) + 1}}).activate(True)
    assert library.Kind().size(-1) == library.Kind.size(-1) == 2


def test_a_target_is_lacking_unless_its_module_needs_an_absent_library(
    hooked, monkeypatch, tmp_path
):
    (tmp_path / "needy.py").write_text("import no_such_library")
    monkeypatch.syspath_prepend(tmp_path)
    hooked[0].one = abs
    hooks = Hooks({x: {"one": abs, "two": abs} for x in ("a_library", "needy", "moved_away")})
    hooks.activate(True)
    lacking = {target for target in hooks.targets if hooks.lacks(target)}
    assert lacking == {"a_library.two", "moved_away.one", "moved_away.two"}


@pytest.fixture
def diverted(hooked):
    library, _ = hooked
    exec("def read(path): return path", vars(library))
    original = library.read
    Hooks({"a_library": {"read": lambda read, path: read(path)}}, diverts=True).activate(True)
    return original


def test_a_diverted_function_lists_its_arguments(diverted):
    assert list(inspect.signature(diverted).parameters) == ["path"]
    expect(inspect.getfullargspec(diverted).args == ["path"], "it lists none")


def test_a_diverted_function_can_be_pickled_plainly(diverted):
    try:
        pickle.dumps(diverted)
    except pickle.PicklingError as error:
        raise BugShows(error) from error
