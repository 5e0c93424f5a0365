"""Which of several jobs' results are let onto a disk."""

import os
from array import array
from types import SimpleNamespace

import pytest

from tests.support.loops import on_loop, until
from tidegraph.core.scheduler import SchedulerCore, views
from tidegraph.protocol.scheduler_io import SchedulerSettings, Shelve
from tidegraph.protocol.wire import RelayPiece
from tidegraph.runtime.scheduler.sessions.shelves import Shelves
from tidegraph.runtime.scheduler.state.mirror import NoMirror


@pytest.mark.parametrize(("sizes", "fitting"), [([900, 100], [100]), ([500, 500], [500])])
@on_loop
async def test_only_results_that_fit_count_against_others(tmp_path, monkeypatch, sizes, fitting):
    """A thousand bytes are free, of which a quarter is kept."""

    async def take(pull):
        await until(lambda: reports)  # the one that is refused
        (size,) = pull.assignments
        return RelayPiece(0, [size], bytes(size))

    disk = SimpleNamespace(f_blocks=1000, f_bavail=1000, f_frsize=1)
    monkeypatch.setattr(os, "statvfs", lambda _: disk)
    monkeypatch.setattr(views, "holder_of", lambda *_: 1)
    core, relay, reports = SchedulerCore(SchedulerSettings()), SimpleNamespace(take=take), []
    shelves = Shelves(core, 1, [b"key"], relay, reports.append, None, None, tmp_path, NoMirror())
    for graph, size in enumerate(sizes):
        named = array("q", [size]).tobytes()
        shelves.save(Shelve(graph, 1, bytes(4), named, named))
    await until(lambda: len(reports) == 2)
    assert [sizes[report.graph] for report in reports if report.place] == fitting
