"""Once its graph's fence has gone, a run changes no file, however far it had got."""

import contextlib
import functools
import itertools
import os
import queue
import random
import threading
from pathlib import Path

import pytest

from tidegraph.graph.recipes import anchors, fencing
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
        assert sorted(os.listdir(tmp_path / "c/5")) == ["0", "1"]
        assert os.listdir(fence) == ["witness"]


class Stepped:
    """Runs a function in a thread, which stops before each change or look at the disk."""

    CALLS = ("mkdir", "rmdir", "rename", "replace", "listdir", "open", "access")

    def __init__(self, function):
        self._go, self._stopped, self.is_done = threading.Semaphore(0), queue.Queue(), False
        thread = threading.Thread(target=self._run, args=(function,), daemon=True)
        thread.pause = lambda: (self._stopped.put(False), self._go.acquire())
        thread.start()

    def _run(self, function):
        self._go.acquire()
        try:
            function()
        finally:
            self._stopped.put(True)

    def advance(self, steps=1000):
        while steps and not self.is_done:
            self._go.release()
            self.is_done, steps = self._stopped.get(), steps - 1

    @staticmethod
    def call(original, *args, **named):
        getattr(threading.current_thread(), "pause", bool)()
        return original(*args, **named)


@pytest.mark.slow
def test_a_fence_never_comes_back_however_its_runs_are_paused(tmp_path, monkeypatch):
    def write(name):
        with contextlib.suppress(OSError), contextlib.closing(Replacement(f"{out}/{name}")) as own:
            own.write(b"new")
            own.commit()

    monkeypatch.setattr(os, "fsync", bool)
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    for name in Stepped.CALLS:
        monkeypatch.setattr(os, name, functools.partial(Stepped.call, getattr(os, name)))
    counts = set()
    for seed in range(300):
        (out := tmp_path / str(seed)).mkdir()
        os.mkdir(fence := f"{tmp_path}/fence-{seed}")
        anchors.tie(fence, str(out), 1)
        fences = fencing.Fences({str(out): fence}, True)
        monkeypatch.setattr(fencing, "_fences", fences)
        runs, draw = [Stepped(functools.partial(write, x)) for x in "abc"], random.Random(seed)
        ending = Stepped(functools.partial(staging.discard, fence))
        for _ in range(draw.randrange(30) if seed % 3 else 1000):
            draw.choice(runs).advance(draw.randrange(4))
        while not ending.is_done:
            draw.choice([*runs[seed % 2 :], ending, ending]).advance(draw.randrange(4))
        written = sorted(path.name for path in out.glob("[abc]"))
        for _ in range(1000):
            draw.choice(runs).advance(draw.randrange(4))
        assert all(run.is_done for run in runs) and (seed % 3 or len(written) == 3)
        assert sorted(os.listdir(out)) == written and not os.path.exists(fence), seed
        counts.add(len(written))
    assert counts == {0, 1, 2, 3}


@pytest.mark.parametrize(("is_midway", "agrees"), [(False, True), (True, True), (True, False)])
def test_a_fence_does_not_serve_its_folders_successor(tmp_path, monkeypatch, is_midway, agrees):
    def make_again():
        out.rmdir()
        out.mkdir()  # which often has the same number, and the same birth time

    (out := tmp_path / "out").mkdir()
    os.mkdir(fence := str(tmp_path / "fence"))
    with monkeypatch.context() as client:
        if not agrees:  # it has the disk by sshfs, which numbers files for itself
            client.setattr(anchors, "_signs", lambda _: ["0", "", ""])
        anchors.tie(fence, str(out), 1)
    monkeypatch.setattr(fencing, "_fences", fencing.Fences({str(out): fence}, True))
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    is_midway or make_again()
    with contextlib.closing(Replacement(str(out / "a"))) as change:
        change.write(b"new")
        is_midway and make_again()
        with pytest.raises(OSError, match="emptied its folder"):
            change.commit()
    assert not os.listdir(out)
