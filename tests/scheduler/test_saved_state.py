"""Only proof of damage is damage. Anything else stops the start, and the state is kept."""

import asyncio
import contextlib
import errno
import io
import os
import pickle
import shutil
import threading
import time
from collections import Counter
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace
from xxhash import xxh3_64

from tests.support.dialing import Recorder
from tests.support.loops import until
from tests.support.waiting import eventually
from tidegraph import Client, at_most_once
from tidegraph.core.worker.state import Slot
from tidegraph.eventlog import flat_pickle
from tidegraph.net.auth.clusterfile import ClusterFile, private_folder
from tidegraph.net.auth.users import add_user, list_users, write_issued
from tidegraph.net.stream.dialer import client_dialer
from tidegraph.protocol.control import Failure, Status
from tidegraph.protocol.job_ids import parse_job_id
from tidegraph.protocol.jobs import Ending
from tidegraph.runtime.scheduler.config import SchedulerConfig
from tidegraph.runtime.scheduler.process import scheduler
from tidegraph.runtime.scheduler.state import writer
from tidegraph.runtime.scheduler.state.files import unreadable
from tidegraph.runtime.scheduler.state.marks import Marks
from tidegraph.runtime.scheduler.state.register import give_up


def by_name(member, protocol):
    """As Python 3.11.0 to 3.11.4 pickle a member of an enum."""
    return getattr, (type(member), member.name)


def loaded(data: bytes):
    return flat_pickle.load(io.BytesIO(data))


@pytest.mark.parametrize("kind", [Status, Failure, Ending])
def test_a_snapshot_loads_however_python_pickles_enums(kind, monkeypatch):
    monkeypatch.setattr(kind, "__reduce_ex__", by_name)
    flat_pickle.dump(list(kind), file := io.BytesIO())
    assert all(a is b for a, b in zip(loaded(file.getvalue()), kind, strict=True))


@pytest.mark.parametrize("name", ["__init__", "_member_map_", "ACTIVE"])
def test_a_snapshot_reaches_no_attribute(name):
    class Forged:
        def __reduce__(self):
            return getattr, (Status, name)

    with pytest.raises(pickle.UnpicklingError):
        loaded(pickle.dumps(Forged()) + pickle.dumps([]))


class Active:
    """``Status.ACTIVE``, which some releases of Python pickle in a way that is refused anyhow."""

    def __reduce__(self):
        return Status, (Status.ACTIVE.value,)


@pytest.mark.parametrize("target", [Slot, Counter, Status.ACTIVE, flat_pickle._same])
def test_a_snapshot_changes_nothing_that_it_did_not_make(target):
    source = Active() if target is Status.ACTIVE else target
    named, state = (pickle.dumps(x, 2)[2:-1] for x in (source, (None, {"planted": 1})))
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


def test_encryption_cannot_change_under_saved_graphs(tmp_path):
    saved = Saved(tmp_path, 1000)
    saved.assert_refused("Start with --no-tls", tls=True)
    saved.assert_resumes()


def test_issued_files_follow_a_change_of_encryption_and_outlast_a_forgotten_flag(tmp_path):
    def connect(_):
        Client(tmp_path / "ada.json", progress=False, default=False).close()

    saved, file = Saved(tmp_path, 1000), tmp_path / "cluster.json"
    saved.run(lambda client: client.job(saved.job).cancel())
    write_issued(add_user(file, "ada"), tmp_path / "ada.json", file)
    saved.run(connect, tls=True)
    certificates = ClusterFile.read(file).tls
    saved.run(connect)
    assert ClusterFile.read(file).tls == certificates
    assert ClusterFile.read(tmp_path / "ada.json").tls


@pytest.mark.parametrize("harm", ["rot", "cut", "gone"])
@pytest.mark.parametrize("kind", ["snapshot", "spare", "log"])
def test_a_stopped_state_outlasts_damage_to_its_snapshot_or_log(tmp_path, kind, harm):
    saved = Saved(tmp_path, 1000)
    (path,) = saved.state.glob(f"*/{kind}-*")
    content = path.read_bytes()
    path.unlink()
    if harm != "gone":
        path.write_bytes(content[:20] + b"rot" + content[23:] if harm == "rot" else content[:20])
    saved.assert_resumes()
    saved.assert_resumes()


@pytest.mark.parametrize("harm", ["emptied", "put back"])
def test_a_confirmed_job_outlasts_its_state_folder_if_there_is_storage(tmp_path, harm):
    saved = Saved(tmp_path, 1000)
    run = partial(saved.run, checkpoint_dir=tmp_path / "storage")
    shutil.copytree(saved.state, tmp_path / "copy")
    job = run(lambda client: client.submit({"x": (abs, -1)}, "x", detach=True).id)
    shutil.rmtree(saved.state)
    if harm == "put back":
        (tmp_path / "copy").rename(saved.state)
    graphs = run(lambda client: client.status().cluster.graphs)
    assert parse_job_id(job)[1] in [graph.graph for graph in graphs]


@pytest.mark.parametrize("harm", ["missing", "put back"])
@pytest.mark.parametrize("is_back", [True, False])
def test_an_only_copy_that_is_not_there_is_waited_for_until_given_up(tmp_path, harm, is_back):
    saved = Saved(tmp_path, 1000)
    shutil.copytree(saved.state, tmp_path / "copy")
    saved.run()
    saved.state.rename(tmp_path / "away")
    if harm == "put back":
        (tmp_path / "copy").rename(saved.state)
    for _ in range(2):
        saved.assert_refused(f"tidegraph give-up {saved.state}`")
    if is_back:
        shutil.rmtree(saved.state)
        (tmp_path / "away").rename(saved.state)
        saved.assert_resumes()
    else:
        with pytest.raises(OSError, match="not one of this cluster's"):
            give_up(tmp_path / "cluster.json", tmp_path / "mistyped")
        give_up(tmp_path / "cluster.json", saved.state)
        assert not saved.run(lambda client: client.status().cluster.graphs)


@pytest.mark.parametrize("harm", ["none", "emptied", "put back", "private folder too"])
def test_storage_that_is_away_stops_a_start_only_if_the_state_is_in_doubt(tmp_path, harm):
    (lab := tmp_path / "lab").mkdir()
    saved, storage = Saved(lab, 1000), tmp_path / "storage"
    run = partial(saved.run, checkpoint_dir=storage)
    run()
    shutil.copytree(lab, tmp_path / "backup")
    job = run(lambda client: client.submit({"x": (abs, -1)}, "x", detach=True).id)
    storage.rename(tmp_path / "away")
    if harm == "none":
        run()
    else:
        shutil.rmtree(lab if harm == "put back" else saved.state)
        if harm == "put back":
            (tmp_path / "backup").rename(lab)
        if harm == "private folder too":
            shutil.rmtree(private_folder(lab / "cluster.json"))
        saved.assert_refused("may have jobs that no other folder has", checkpoint_dir=storage)
    shutil.rmtree(storage, ignore_errors=True)
    (tmp_path / "away").rename(storage)
    assert not run(lambda client: client.job(job).done())


def test_a_mirror_that_was_given_up_and_has_another_history_condemns_nothing(tmp_path):
    def submit(client):
        return client.submit({"x": (abs, -1)}, "x", detach=True).id

    (lab := tmp_path / "lab").mkdir()
    saved, mirror = Saved(lab, 1000), tmp_path / "mirror"
    saved.run(state_mirror=mirror)
    shutil.copytree(lab, tmp_path / "backup")
    saved.run(submit, state_mirror=mirror)
    epoch = ClusterFile.read(lab / "cluster.json").epoch
    shutil.rmtree(lab)
    (tmp_path / "backup").rename(lab)
    give_up(lab / "cluster.json", mirror)
    eventually(lambda: time.time() > epoch + 1)
    job = saved.run(submit)
    with contextlib.suppress(OSError):
        saved.run(state_mirror=mirror)
    assert not saved.run(lambda client: client.job(job).done())


def test_storage_that_hangs_stops_no_work_and_its_mirror_is_made_whole_again(tmp_path, monkeypatch):
    def fdatasync(file, real=os.fdatasync):
        if os.readlink(f"/proc/self/fd/{file}").startswith(str(storage)):
            answers.wait()
        real(file)

    def copy(source, target):
        with contextlib.suppress(FileNotFoundError):  # older logs are being removed
            shutil.copy2(source, target)

    def use(client):
        answers.clear()
        try:
            job = client.submit({"x": (abs, -1)}, "x", detach=True)
            assert "does not answer" in client.status().driver.state_error
        finally:
            answers.set()
        eventually(lambda: not client.status().driver.state_error)
        shutil.copytree(storage, tmp_path / "as it ran", copy_function=copy)
        return job.id

    saved, storage, answers = Saved(tmp_path, 1000), tmp_path / "storage", threading.Event()
    answers.set()
    monkeypatch.setattr(os, "fdatasync", fdatasync)
    monkeypatch.setattr(writer, "_SHORTAGE_SECONDS", 0.0)
    job = saved.run(use, checkpoint_dir=storage)
    shutil.rmtree(saved.state)
    assert not saved.run(lambda c: c.job(job).done(), checkpoint_dir=tmp_path / "as it ran")


def test_a_late_witness_costs_only_what_came_from_the_old_copy(tmp_path):
    def submit(client):
        return client.submit({"x": (abs, -1)}, "x", detach=True).id

    def dial(client):
        today = submit(client)
        asyncio.run(show_mark())
        eventually(lambda: len(client.status().cluster.graphs) == 1)
        return today, [graph.graph for graph in client.status().cluster.graphs]

    async def show_mark():
        dialer = client_dialer(file, Recorder())
        dialer.mark = mark
        await until(lambda: dialer.connected)
        await dialer.close()

    (lab := tmp_path / "lab").mkdir()
    saved, file = Saved(lab, 1000), lab / "cluster.json"
    shutil.copytree(lab, tmp_path / "backup")
    yesterday = saved.run(submit)
    mark = Marks(file, cluster := ClusterFile.read(file)).last_left()
    shutil.rmtree(lab)
    (tmp_path / "backup").rename(lab)
    eventually(lambda: time.time() > cluster.epoch + 1)
    today, left = saved.run(dial)
    assert today != yesterday
    assert left == [parse_job_id(today)[1]]


def test_a_link_to_the_cluster_file_leads_to_the_same_state_and_users(tmp_path):
    (file := tmp_path / "cluster.json").symlink_to(real := tmp_path / "lab" / "real.json")
    saved = Saved(tmp_path, 1000)
    add_user(file, "ada")
    assert file.is_symlink()
    assert [user.name for user in list_users(real)] == ["ada"]
    assert private_folder(file) == private_folder(real)
    saved.assert_resumes()


def test_an_issued_file_that_missed_a_move_is_put_right_and_one_for_a_proxy_is_not(tmp_path):
    saved, file = Saved(tmp_path, 1000), tmp_path / "cluster.json"
    ada, gone = add_user(file, "ada"), "127.0.0.1:1"
    write_issued(replace(ada, address=gone, home=gone), tmp_path / "stranded.json", file)
    write_issued(replace(ada, address=gone), tmp_path / "proxied.json", file)
    saved.run()
    assert ClusterFile.read(tmp_path / "stranded.json").address == ClusterFile.read(file).address
    assert ClusterFile.read(tmp_path / "proxied.json").address == gone


def test_the_refusal_of_another_version_says_what_to_do(tmp_path):
    assert f"Then delete {tmp_path}" in str(unreadable(tmp_path, "it is old", "0.1"))
