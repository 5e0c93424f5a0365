"""An imported module is outdated by new contents, and not by a new link or mode."""

import base64
import hashlib
import os
import sys
import time
import types

import pytest

from tests.support.waiting import eventually
from tidegraph.runtime.executor.own_modules import edits as watched
from tidegraph.runtime.executor.own_modules.edits import Edits
from tidegraph.version import Installed


@pytest.mark.parametrize("change", ["link", "link and unlink", "mode"])
def test_only_other_bytes_outdate_a_module(tmp_path, monkeypatch, change):
    (file := tmp_path / "linked.py").write_text("VERSION = 1")
    (module := types.ModuleType("linked")).__file__ = str(file)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setitem(sys.modules, "linked", module)
    (edits := Edits()).look()

    before = file.stat()
    while file.stat().st_ctime_ns == before.st_ctime_ns:  # the disk's clock may be coarse
        (link := tmp_path / "link").unlink(missing_ok=True)
        file.chmod(0o700) if change == "mode" else os.link(file, link)
    if change == "link and unlink":
        link.unlink()
    assert not edits.outdated()

    before = file.stat()
    while file.stat().st_ctime_ns == before.st_ctime_ns:
        file.write_text("VERSION = 2")
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert edits.outdated() == str(file)


@pytest.fixture(params=["recorded", "unrecorded"])
def library(request, tmp_path, monkeypatch):
    """Its file, and an executor whose worker started after that was installed."""
    (file := tmp_path / "site/labx/__init__.py").parent.mkdir(parents=True)
    file.write_text("V = 1")
    if request.param == "recorded":
        digest = base64.urlsafe_b64encode(hashlib.sha256(b"V = 1").digest()).decode().rstrip("=")
        (record := tmp_path / "site/labx-1.dist-info/RECORD").parent.mkdir()
        record.write_text(f"labx/__init__.py,sha256={digest},5\n")
    monkeypatch.setattr(watched, "SITES", (f"{tmp_path}/site/",))
    monkeypatch.syspath_prepend(tmp_path / "site")
    (edits := Edits()).look()
    edits.begin(Installed(time.time_ns(), {}))
    while os.stat(tmp_path).st_ctime_ns <= edits.installed.at:  # the disk's clock may be coarse
        tmp_path.touch()
    (module := types.ModuleType("labx")).__file__ = str(file)
    monkeypatch.setitem(sys.modules, "labx", module)
    return file, edits


def test_a_library_that_is_overwritten_under_a_graph_is_refused(library):
    file, edits = library
    file.write_text("V = 2")
    with pytest.raises(ImportError, match="could run two versions"):
        edits.look(age=60)


def test_an_executor_makes_way_once_its_library_is_overwritten(library):
    file, edits = library
    edits.look(age=60)
    assert not edits.outdated()
    file.write_text("V = 22")
    eventually(lambda: edits.outdated() == str(file))


def test_a_link_from_another_environment_is_no_change_to_a_library(library, tmp_path):
    file, edits = library
    os.link(file, tmp_path / "elsewhere")
    (tmp_path / "site/another").mkdir()
    edits.look(age=60)
    assert not (edits.has_newer or edits.outdated())
