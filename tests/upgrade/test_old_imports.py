"""The import of a module that 0.3.0 described, with no cluster."""

import importlib.util
import pickle
import sys
import tempfile
import zlib

import pytest

from tidegraph import GraphError
from tidegraph.runtime.executor.own_modules import old_modules
from tidegraph.usercode.environment import ModuleState


@pytest.fixture
def load(tmp_path, monkeypatch):
    def load(text, **described):
        (file := tmp_path / "described.py").write_text(text)
        surroundings = {"argv": [], "variables": {}, "umask": 0o22}
        fields = str(tmp_path), surroundings, 1, described, *[{}] * 11
        state = ModuleState(file.stem, 0, 0, zlib.compress(pickle.dumps(fields)))
        old_modules.adapt(
            spec := importlib.util.spec_from_file_location(file.stem, file), state, id
        )
        monkeypatch.setitem(sys.modules, file.stem, module := importlib.util.module_from_spec(spec))
        spec.loader.exec_module(module)
        return module

    return load


@pytest.mark.parametrize("line", ["import os; os.remove('kept')", "open('kept', 'w')"])
def test_it_may_not_destroy_a_file(load, tmp_path, line):
    (tmp_path / "kept").write_text("data")
    with pytest.raises(GraphError, match="could destroy a file"):
        load(line)
    assert (tmp_path / "kept").read_text() == "data"


def test_the_scratch_files_of_finders_and_of_tempfile_do_not_count(load, monkeypatch):
    class Finder:
        def find_spec(*_):
            tempfile.NamedTemporaryFile().close()

    monkeypatch.setattr(sys, "meta_path", [Finder(), *sys.meta_path])
    monkeypatch.setattr(tempfile, "tempdir", None)
    monkeypatch.delitem(sys.modules, "colorsys", raising=False)
    module = load("import tempfile\nSCRATCH = tempfile.gettempdir()\nimport colorsys")
    assert tempfile.gettempdir() == module.SCRATCH
