"""Once its graph's fence has gone, a run changes no file, however far it had got."""

import contextlib
import os
from pathlib import Path

import pytest

from tidegraph.graph.recipes import fencing
from tidegraph.graph.writes import staging
from tidegraph.graph.writes.fences import Replacement


@pytest.mark.parametrize("old", [None, b"old", b"new"])
@pytest.mark.parametrize("new", [None, b"new"], ids=["remove", "write"])
@pytest.mark.parametrize("ends", ["before", "midway", "never"])
def test_every_change_at_every_moment(tmp_path, monkeypatch, ends, new, old):
    fence, target = str(tmp_path / ".tidegraph-0"), tmp_path / "chunk"
    monkeypatch.setattr(fencing, "_fences", fencing.Fences({str(tmp_path): fence}, True))
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    if old:
        target.write_bytes(old)
    if ends != "before":
        os.mkdir(fence)

    is_done = False
    with contextlib.suppress(OSError), contextlib.closing(Replacement(str(target))) as change:
        if new:
            Path(change.file).write_bytes(new)
        if ends == "midway":
            staging.discard(fence)
        change.commit() if new else change.remove()
        is_done = True
    content = target.read_bytes() if target.exists() else None
    assert content == (new if ends == "never" else old)
    assert is_done == (content == new) or (ends == "midway" and not is_done)
