"""An imported module is outdated by new contents, and not by a new link or mode."""

import os
import sys
import types

import pytest

from tidegraph.runtime.executor.own_modules.edits import Edits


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
