"""Once its graph's fence has gone, a run changes no file, however far it had got."""

import contextlib
import itertools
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


@pytest.mark.parametrize("happens", ["the graph ends", "another run writes"])
@pytest.mark.parametrize("step", range(3))
def test_missing_folders_are_fenced_too(tmp_path, monkeypatch, happens, step):
    def write(name):
        with contextlib.closing(Replacement(f"{tmp_path}/c/5/{name}")) as change:
            change.write(b"new")
            change.commit()

    def mkdir(*args, original=os.mkdir):
        if next(steps) == step:
            staging.discard(fence) if happens == "the graph ends" else write("1")
            then.append(set(tmp_path.rglob("*")))
        original(*args)

    os.mkdir(fence := str(tmp_path / ".tidegraph-0"))
    steps, then = itertools.count(), []
    monkeypatch.setattr(fencing, "_fences", fencing.Fences({str(tmp_path): fence}, True))
    monkeypatch.setattr(os, "mkdir", mkdir)
    if happens == "the graph ends":
        with pytest.raises(OSError, match="has ended"):
            write("0")
        assert [set(tmp_path.rglob("*"))] == then
    else:
        write("0")
        assert sorted(os.listdir(tmp_path / "c/5")) == ["0", "1"] and not os.listdir(fence)
