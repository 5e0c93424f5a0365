"""Only proof of damage is damage. Anything else stops the start, and the state is kept."""

import asyncio
import errno
import io
import os
import pickle
from collections import Counter
from pathlib import Path

import pytest
from xxhash import xxh3_64

from tidegraph import Client, at_most_once
from tidegraph.core.worker.state import Slot
from tidegraph.eventlog import flat_pickle
from tidegraph.protocol.control import Failure, Status
from tidegraph.protocol.jobs import Ending
from tidegraph.runtime.scheduler.config import SchedulerConfig
from tidegraph.runtime.scheduler.process import scheduler


def by_name(member, protocol):
    """As Python 3.11.0 to 3.11.4 pickle a member of an enum."""
    return getattr, (type(member), member.name)


def loaded(data: bytes):
    return flat_pickle.load(io.BytesIO(data))


@pytest.mark.parametrize("kind", [Status, Failure, Ending])
def test_a_snapshot_loads_however_python_pickles_enums(kind, monkeypatch):
    monkeypatch.setattr(kind, "__reduce_ex__", by_name)
    flat_pickle.dump(list(kind), file := io.BytesIO())
    older = pickle.dumps(list(kind)) + pickle.dumps([])
    for data in (file.getvalue(), older):
        assert all(a is b for a, b in zip(loaded(data), kind, strict=True))


@pytest.mark.parametrize("name", ["__init__", "_member_map_"])
def test_a_snapshot_reaches_no_attribute_but_an_enums_members(name):
    class Forged:
        def __reduce__(self):
            return getattr, (Status, name)

    with pytest.raises(pickle.UnpicklingError):
        loaded(pickle.dumps(Forged()) + pickle.dumps([]))


@pytest.mark.parametrize("target", [Slot, Counter, Status.ACTIVE, flat_pickle._same])
def test_a_snapshot_changes_nothing_that_it_did_not_make(target):
    named, state = (pickle.dumps(x, 2)[2:-1] for x in (target, (None, {"planted": 1})))
    try:
        with pytest.raises(pickle.UnpicklingError, match="may not change"):
            loaded(named + state + pickle.BUILD + pickle.STOP + pickle.dumps([]))
    finally:
        if hasattr(target, "planted"):
            del target.planted


@pytest.mark.parametrize("stranger", [os.getcwd, by_name, Path("x")])
def test_what_would_not_load_is_not_written(stranger):
    with pytest.raises(pickle.PickleError):
        flat_pickle.dump([stranger], io.BytesIO())


class Saved:
    """A state with one confirmed job, and no worker to run it."""

    def __init__(self, folder: Path, size: int) -> None:
        self.folder, self.state = folder, folder / "state"
        graph = {"x": (at_most_once(len), os.urandom(size))}
        self.job = self.run(lambda client: client.submit(graph, "x", detach=True).id)

    def run(self, use=lambda client: None, **options):
        config = SchedulerConfig(self.folder / "cluster.json", state_dir=self.state, **options)

        def connected():
            with Client(config.cluster_file, progress=False, default=False) as client:
                return use(client)

        async def serve():
            async with scheduler(config):
                return await asyncio.to_thread(connected)

        return asyncio.run(serve())

    def files(self) -> dict[str, bytes]:
        return {x.name: x.read_bytes() for x in self.state.glob("*/*") if x.name != "pulse"}

    def assert_refused(self, why: str, **options) -> None:
        before = self.files()
        with pytest.raises(OSError, match=why):
            self.run(**options)
        assert self.files() == before

    def assert_resumes(self) -> None:
        assert not self.run(lambda client: client.job(self.job).done())


@pytest.mark.parametrize("error", [OSError(errno.EIO, "hiccup"), MemoryError("hiccup")])
@pytest.mark.parametrize("name", ["snapshot-", "user-data-", "log-", "mark"])
def test_a_read_that_fails_stops_the_start_and_costs_nothing(tmp_path, monkeypatch, name, error):
    saved, real = Saved(tmp_path, 1000), Path.open

    def failing(path, *args, **options):
        if path.name.startswith(name):
            raise error
        return real(path, *args, **options)

    before = saved.files()
    with monkeypatch.context() as patch, pytest.raises(OSError, match="hiccup"):
        patch.setattr(Path, "open", failing)
        saved.run()
    assert saved.files() == before
    saved.assert_resumes()


def test_a_sound_snapshot_that_does_not_load_stops_the_start(tmp_path):
    saved = Saved(tmp_path, 1000)
    (path,) = saved.state.glob("*/snapshot-*")
    original, strange = path.read_bytes(), pickle.dumps(os.getcwd)
    path.write_bytes(strange + b"snapshot" + xxh3_64(strange).digest())
    saved.assert_refused("does not load")
    next(saved.state.glob("*/snapshot-*")).write_bytes(original)
    saved.assert_resumes()


@pytest.mark.parametrize("size", [600_000, 40_000_000])
def test_a_start_without_room_for_the_spools_costs_nothing(tmp_path, monkeypatch, size):
    def full(*args):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    saved = Saved(tmp_path, size)
    with monkeypatch.context() as patch:
        patch.setattr(os, "pwrite", full)
        saved.assert_refused("spool", spool_memory=1000)
    saved.assert_resumes()
