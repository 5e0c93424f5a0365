"""A task that wrote files runs again only if that is safe, and waits only where tasks collide."""

import fcntl
import functools
import gzip
import logging
import os
import shutil
import sqlite3
import subprocess
import tempfile
import time
import uuid
from contextlib import chdir, closing, contextmanager, nullcontext
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from tests.bugs.marks import expect, open_bug
from tests.faults import half_writers, test_undoing
from tests.faults.half_writers import for_ever, is_named, text, tree, unless_there
from tests.faults.rig import PATIENCE
from tests.faults.test_undoing import add, by_flock, by_mkdir, latest_aside
from tests.support.waiting import eventually
from tidegraph import TaskError, TidegraphError, keep_files, wait
from tidegraph.core.files import FilesCore
from tidegraph.eventlog.reader import find_logs
from tidegraph.eventlog.replay import Replay
from tidegraph.protocol.begun import (
    BegunFile,
    Change,
    ChangeLog,
    Changes,
    Event,
    FileNews,
    FileNewsHeard,
    FileSettings,
    How,
    Place,
    Presence,
    Run,
    Sight,
    Stage,
    Standing,
    Start,
    Told,
)
from tidegraph.runtime.executor.files import half_files
from tidegraph.runtime.executor.files.file_watch import Use
from tidegraph.runtime.executor.files.left_files import LeftFiles, UnfinishedFile
from tidegraph.runtime.executor.files.owed_files import Payments
from tidegraph.runtime.executor.files.recording import unrecorded
from tidegraph.runtime.executor.files.system_calls import Kind
from tidegraph.runtime.executor.recorder.plans import Call
from tidegraph.runtime.executor.recorder.run_log import RunLog

crash, not_undone = half_writers.crash, half_writers.not_undone
cluster, client, pause = test_undoing.cluster, test_undoing.client, test_undoing.pause


# A run that was not undone.


def by_a_map(path):
    np.memmap(path, "u1", "r+")[0] += 1


def with_its_date_kept(path):
    found = path.stat()
    by_a_map(path)
    os.utime(path, ns=(found.st_atime_ns, found.st_mtime_ns))


def by_a_shell(path):
    subprocess.run(f"echo 1 >> {path}", shell=True, check=True)


def by_emptying(path):
    with path.open("r+") as file:
        file.truncate(0)


@pytest.mark.parametrize("update", [by_a_map, with_its_date_kept, by_a_shell, by_emptying])
def test_an_update_is_not_made_twice(client, tmp_path, crash, update):
    for path in (serial := tmp_path / "serial", ours := tmp_path / "ours"):
        path.write_text("0")
    update(serial)
    time.sleep(0.05)  # for the file system's clock
    error = client.submit(lambda: (update(ours), crash())).exception(PATIENCE)
    assert f"was refused: UnrepeatableRun: {ours}" in str(error)
    assert ours.read_bytes() == serial.read_bytes()


@pytest.mark.parametrize("update", [by_a_map, by_emptying])
def test_its_author_may_allow_that_unless_an_input_has_gone(client, tmp_path, crash, update):
    (path := tmp_path / "old").write_text("0")
    error = client.submit(lambda: (update(path), crash()), retries=1).exception(PATIENCE)
    assert (error, path.read_text()) == (None, "2") if update is by_a_map else is_named(path, error)


def test_a_refused_call_can_be_submitted_anew(client, tmp_path, crash):
    (path := tmp_path / "old").write_text("0")
    future = client.submit(lambda: (by_a_map(path), crash()))
    assert is_named(path, future.exception(PATIENCE))
    path.write_text("0")
    assert (future.retry() or future).exception(PATIENCE) is None and path.read_text() == "1"


@pytest.mark.parametrize("by_renaming", [False, True])
def test_a_file_is_not_converted_twice(client, tmp_path, crash, not_undone, by_renaming):
    def convert():
        (draft if by_renaming else path).write_text(path.read_text() + " converted")
        if by_renaming:
            draft.rename(path)
        crash()

    (path := tmp_path / "tas").write_text("raw")
    draft = tmp_path / "draft"
    assert is_named(path, client.submit(not_undone, convert).exception(PATIENCE))
    assert path.read_text() == "raw converted"
    client.recover_aside(latest_aside(client, tmp_path).id, tmp_path / "back")
    assert Path(f"{tmp_path}/back{path}").read_text() == "raw"


def test_a_large_old_output_is_written_afresh_and_the_rest_is_undone(client, tmp_path, crash):
    (large := tmp_path / "large").write_bytes(bytes(5 << 20))
    task = lambda: (unless_there(text, tmp_path / "day", bool), text(large, crash))  # noqa: E731
    client.submit(task).result(PATIENCE)
    assert tree(tmp_path) == dict.fromkeys(["day", "large"], b"1\n1\n")


@pytest.mark.slow
def test_so_is_one_that_hdf5_tries_to_open_first(client, tmp_path, crash):
    with __import__("h5py").File(path := tmp_path / "large", "w") as file:
        file["old"] = np.ones(1 << 20)
    client.submit(half_writers.by_netcdf4, path, crash).result(PATIENCE)
    assert half_writers.values(half_writers.by_netcdf4, path) == [1, 1]


@pytest.mark.slow
def test_but_not_one_that_its_task_reads_or_else_does_without(client, tmp_path, crash):
    def count():
        try:
            with h5py.File(path) as file:
                before = int(file["runs"][()])
        except (OSError, RuntimeError):
            before = 0
        with h5py.File(path, "w") as file:
            file["runs"], file["rest"] = before + 1, np.ones(1 << 20)
        crash()

    h5py = __import__("h5py")
    with h5py.File(path := tmp_path / "large", "w") as file:
        file["runs"], file["rest"] = 5, np.ones(1 << 20)
    assert is_named(path, client.submit(count).exception(PATIENCE))


def test_the_same_part_under_another_uuid_takes_its_place(client, tmp_path, crash):
    client.submit(lambda: (text(tmp_path / f"{uuid.uuid4()}.csv", bool), crash())).result(PATIENCE)
    assert [*tree(tmp_path).values()] == [b"1\n1\n"]


def test_a_reader_of_a_database_with_a_log_runs_again(client, tmp_path, crash):
    def count():
        with closing(sqlite3.connect(path)) as base:
            found = base.execute("select count(*) from t").fetchone()
            crash()
            return found

    with closing(sqlite3.connect(path := tmp_path / "base")) as base:
        base.executescript("pragma journal_mode = wal; create table t (n)")
    assert client.submit(count).result(PATIENCE) == (0,)


def test_a_file_that_a_rerun_skips_by_its_memory_stays(client, tmp_path):
    def prepare():
        if not memory.exists():
            path.write_text("1")
            os.mkfifo(memory)  # which is no more recorded than ``functools.cache`` is
            raise ValueError

    path, memory = tmp_path / "weights", tmp_path / "memory"
    assert client.submit(prepare, retries=1).exception(PATIENCE) is None
    assert path.read_text() == "1"


def test_a_rerun_of_gunzip_takes_its_input(client, tmp_path, crash):
    (path := tmp_path / "day.gz").write_bytes(gzip.compress(b"1"))
    client.submit(lambda: (subprocess.run(["gunzip", path], check=True), crash())).result(PATIENCE)
    assert tree(tmp_path) == {"day": b"1"}


@pytest.mark.slow
def test_a_new_folder_is_undone_though_it_has_a_log_and_others_files(rig, diary):
    def simulate():
        out.mkdir(exist_ok=True)
        with unrecorded():
            (out / "theirs").touch()
        with closing(logging.FileHandler(out / "log")):
            for day in range(40):
                unless_there(text, out / str(day), bool)
                add(out / "summary", day)
        diary.wait("gate")

    out = rig.folder / "out"
    rig.start(1)
    future = rig.client.submit(simulate)
    eventually(diary.runs, PATIENCE)
    rig.workers[0].kill()
    rig.add_worker()
    diary.open("gate")
    future.result(PATIENCE)
    assert (out / "summary").read_text().split() == [*map(str, range(40))]


# Half-written files.


@pytest.mark.parametrize("by_name", [False, True])
def test_a_file_that_is_open_as_it_is_kept_is_not_whole(client, tmp_path, crash, by_name):
    def midway():
        keep_files(*[path] * by_name)
        crash()

    path = tmp_path / "day"
    assert f"{path} may be" in str(client.submit(unless_there, text, path, midway).exception())


def test_a_name_like_the_hidden_folders_is_undone(client, tmp_path, crash):
    client.submit(unless_there, text, tmp_path / "a.tidegraph.csv", crash).result(PATIENCE)
    assert tree(tmp_path) == {"a.tidegraph.csv": b"1\n1\n"}


def test_a_half_file_is_met_by_whatever_lists_or_moves_its_folder(client, tmp_path, monkeypatch):
    (folder := tmp_path / "staging").mkdir()
    half_writers.begin(client, path := folder / "day").cancel(force=True)
    for meet in (lambda: os.system(f"ls {folder} >/dev/null"), lambda: folder.rename(f"{folder}2")):
        assert is_named(path, client.submit(meet).exception(PATIENCE))
    (folder / "other").write_text("1")
    packing = f"tar -C {folder} -cf {tmp_path}/all.tar other && gzip {folder}/other"
    assert client.submit(os.system, packing).result(PATIENCE) == 0  # which only open that folder
    monkeypatch.chdir(folder)
    monkeypatch.syspath_prepend(folder)
    (folder / "saved").touch()
    assert client.submit(lambda: 1).result(PATIENCE) == 1  # though its modules are sought there


@pytest.mark.slow
def test_no_number_of_open_files_is_too_many_for_their_records(client, tmp_path):
    def split():
        files = [open(tmp_path / str(n), "w") for n in range(600)]  # noqa: SIM115
        print(1, file=files[-1], flush=True)
        for_ever()

    future, last = client.submit(split), tmp_path / "599"
    eventually(lambda: last.exists() and last.read_text(), PATIENCE)
    future.cancel(force=True)
    for path in (tmp_path / "0", last):
        assert is_named(path, client.submit(path.exists).exception(PATIENCE))


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["freeze", "kill"])
def test_a_file_that_a_frozen_run_may_yet_update_is_not_updated_unsaid(rig, diary, fault):
    def put(value):
        with path.open("r+b", buffering=0) as file:
            diary.wait("gate") if len(diary.runs()) == 0 else diary.note()
            file.write(value)

    (path := rig.folder / "cell").write_text("000")
    rig.start(1, 4)
    future = rig.client.submit(put, b"old")
    eventually(diary.runs, PATIENCE)
    getattr(first := rig.workers[0], fault)()
    rig.add_worker()
    errors = future.exception(PATIENCE), rig.client.submit(put, b"new").exception(PATIENCE)
    first.thaw()
    assert all(is_named(path, x) for x in errors) if fault == "freeze" else errors == (None, None)


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["freeze", "kill"])
def test_nor_is_one_that_it_may_yet_add_to(rig, diary, fault):
    def note():
        with path.open("a") as file:
            diary.wait("gate") if len(diary.runs()) == 0 else diary.note()
            file.write("row ")

    (path := rig.folder / "rows").write_text("old ")
    rig.start(1, 4)
    future = rig.client.submit(note)
    eventually(diary.runs, PATIENCE)
    getattr(first := rig.workers[0], fault)()
    rig.add_worker()
    error = future.exception(PATIENCE)
    first.thaw()
    assert is_named(path, error) if fault == "freeze" else path.read_text() == "old row "


def test_every_file_that_an_unheeded_error_may_have_closed_is_marked():
    core, run = FilesCore(FileSettings(1.0, 0)), Run(1, 0, 1)
    sight, news = Sight(1, 1, 1, 1), FileNews(run, Event.RAISED)
    changes = [Change(n + 1, How.MAKE, b"/out/%d" % n, after=sight) for n in range(600)]
    made = FileNews(run, Event.CHANGES, about=Changes(1, changes, is_first=True))
    known = Standing(run, is_current=True), Presence(1, True, True)
    core.step(0.0, [*known, Told(1, "ada", made), Told(1, "ada", news)])
    assert len(core.begun.entries()) == 600


# A run that had finished.


def test_its_files_are_synced_before_its_result_is_taken(tmp_path, monkeypatch):
    synced, log = [], RunLog(Payments(), bytes(tmp_path / "cache"))
    monkeypatch.setattr(os, "fsync", lambda x: synced.append(Path(f"/proc/self/fd/{x}").resolve()))
    (tmp_path / "cache").mkdir()
    for path in (tmp_path / "a", tmp_path / "b", tmp_path / "cache/c"):
        plan = log.plan(Call(Kind.OPEN, bytes(path), flags=os.O_CREAT | os.O_TRUNC | os.O_WRONLY))
        path.write_text("1"), plan.done(True)
    assert not log.sync_all() and synced == [tmp_path / "b", tmp_path / "a", tmp_path]


def sealed(rig):
    logs = [x for x in find_logs(rig.folder, of_files_too=True) if x.kind == "files"]
    notes = (x for log in logs for step in Replay(log) for x in step.instructions)
    return any(type(x) is ChangeLog and x.stage is Stage.FINISHED for x in notes)


def update(diary, path):
    by_a_map(path)
    return diary.note(b"1")


@pytest.mark.slow
@pytest.mark.parametrize("deaths", [1, 2])
def test_a_finished_writer_outlasts_one_death_and_is_refused_after_two(rig, diary, deaths):
    (out := rig.folder / "out").write_text("0")
    rig.start(2)
    graph = {"part": (update, diary, out), "gate": (diary.wait, "open")}
    graph |= {"both": (lambda part, _: len(part), "part", "gate")}
    job = rig.client.submit(graph, "both")
    eventually(lambda: sealed(rig), PATIENCE)
    rig.restart()
    writer = diary.runs("part")[0].worker
    for worker in sorted(rig.workers, key=lambda x: x.pid != writer)[:deaths]:
        worker.kill()
    rig.add_worker()
    diary.open("open")
    refusal = pytest.raises(TaskError, match=f"had finished and changed {out}")
    with nullcontext() if deaths == 1 else refusal:
        assert job.result(PATIENCE) == 1
    assert out.read_text() == "1" and len(diary.runs("part")) == 1


def recomputed(rig, diary, write, then=int, size=1 << 20):
    """Runs both, and then loses the result of the first with the only worker."""

    def first():
        write()
        return diary.note(bytes(size))

    graph = {"a": (first,), "then": (lambda _: then() and None, "a")}
    graph["b"] = functools.partial(diary.wait, "open", None), "a", "then"
    rig.start(1)
    job = rig.client.submit(graph, "b")
    eventually(lambda: diary.runs("b"), PATIENCE)
    time.sleep(2)  # for a survey. A slower machine only tries less
    rig.workers[0].kill()
    rig.add_worker()
    diary.open("open")
    job.result(PATIENCE)
    assert len(diary.runs("a")) == 2


@pytest.mark.slow
@pytest.mark.parametrize("size", [1, 1 << 20])
def test_one_whose_result_has_no_copy_is_undone(rig, diary, size):
    recomputed(rig, diary, functools.partial(add, path := rig.folder / "rows", "row"), size=size)
    assert path.read_text() == "row\n"


@pytest.mark.slow
def test_but_it_never_writes_over_what_has_come_since(rig, diary):
    def write():
        (out / "work").mkdir(), add(out / "log", "first")
        for name in ("status", "old", "taken", "stays", "work/part"):
            (out / name).write_text("first")

    def then():
        (out / "status").write_text("second"), add(out / "old", " second")
        (out / "taken").unlink(), shutil.rmtree(out / "work")

    (out := rig.folder / "out").mkdir()
    (out / "old").write_text("old"), (out / "log").write_text("old ")
    recomputed(rig, diary, write, then)
    assert tree(out) == {
        "status": b"second",
        "old": b"first second\n",
        "stays": b"first",
        "log": b"old first\n",
    }


@pytest.mark.slow
@pytest.mark.parametrize("reads", [False, True])
def test_it_still_finds_the_log_that_it_had_added_to_but_may_not_read_it(rig, diary, reads):
    def write():
        is_there = log.exists() and log.name in os.listdir(out)
        (out / "seen").write_text(log.read_text() if is_there and reads else str(is_there))
        add(log, "row")

    (out := rig.folder / "out").mkdir()
    (log := out / "log").write_text("old ")
    with pytest.raises(TaskError, match=str(log)) if reads else nullcontext():
        recomputed(rig, diary, write)
    assert tree(out) == {"log": b"old row\n", "seen": b"old " if reads else b"True"}


@pytest.mark.slow
def test_nor_does_it_leave_two_of_a_random_name_unsaid(rig, diary):
    (out := rig.folder / "out").mkdir()
    with pytest.raises(TaskError, match=f"{out}/part-.* may be missing"):
        recomputed(rig, diary, lambda: (out / f"part-{os.urandom(4).hex()}").write_text("1"))


def load_and_clear_away(rig, diary, is_last, clear=Path.unlink, then=bool):
    def stage():
        (out / "day").write_text("1")
        return out

    def clean(loaded):
        (out / "day").exists() and clear(out / "day")
        return diary.wait("open", len(loaded)) if is_last else None

    (out := rig.folder / "out").mkdir()
    graph = {
        "stage": (stage,),
        "load": (lambda x: bytes(sum(map(len, tree(x).values())) << 20), "stage"),
    }
    graph |= {
        "clean": (clean, "load"),
        "b": (lambda x, _: diary.wait("open", len(x)), "load", "clean"),
    }
    rig.start(1)
    job = rig.client.submit(graph, "b")
    eventually(diary.runs, PATIENCE)
    then()
    rig.workers[0].kill()
    rig.add_worker()
    diary.open("open")
    try:
        return job.result(PATIENCE)
    except TidegraphError as error:
        return str(error)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("is_last", "clear"),
    [(False, Path.unlink), (True, Path.unlink), (False, lambda x: x.write_text(""))],
)
def test_a_reader_whose_files_have_been_cleared_away_may_not_do_without(rig, diary, is_last, clear):
    assert "gave a different value" in load_and_clear_away(rig, diary, is_last, clear)


@pytest.mark.slow
@pytest.mark.parametrize("is_last", [False, True])
def test_so_what_it_has_read_is_copied(rig, diary, is_last):
    def await_a_copy():
        rig.add_worker()
        eventually(lambda: rig.client.status().cluster.counters.get("cuts made safe"), PATIENCE)

    assert load_and_clear_away(rig, diary, is_last, then=await_a_copy) == 1 << 20


@pytest.mark.slow
@open_bug("N605: nothing stages the files again, if what was read from them has no copy")
def test_nor_need_it_fail(rig, diary):
    expect((found := load_and_clear_away(rig, diary, False)) == 1 << 20, found)


@open_bug("N607: an open that only identifies a file cannot be told from a read")
def test_a_program_may_look_at_a_large_output_that_it_replaces(client, tmp_path, crash):
    (path := tmp_path / "map").write_bytes(bytes(5 << 20))
    future = client.submit(lambda: (os.system(f"true < {path}; echo 1 > {path}"), crash()))
    expect(not (error := future.exception(PATIENCE)), str(error))


def test_what_a_library_leaves_among_the_temporary_files_is_not_owed(client, crash):
    def plot():
        text(Path(cache := tempfile.mkdtemp()) / "fonts", bool)
        crash()
        return cache

    shutil.rmtree(client.submit(plot).result(PATIENCE))


def test_a_file_that_is_opened_again_and_again_is_undone(client, tmp_path, crash):
    def rows():
        with closing(sqlite3.connect(tmp_path / "base", isolation_level=None)) as base:
            base.executescript("pragma synchronous = off; create table t (n)")
            for day in range(200):
                add(tmp_path / "rows", day)
                base.execute("insert into t values (1)")
            crash()
            return base.execute("select count(*) from t").fetchone()

    assert client.submit(rows).result(PATIENCE) == (200,)
    assert (tmp_path / "rows").read_text().split() == [*map(str, range(200))]
    assert sorted(os.listdir(tmp_path)) == ["base", "rows"]


def test_a_rerun_does_not_see_its_veil(client, tmp_path, crash):
    def deliver():
        with chdir(batch):
            seen = os.getcwd(), shutil.disk_usage(batch).total > 0
        names = subprocess.check_output(["ls", "-a", done], text=True).split()
        batch.rename(done / "batch"), crash()
        return *seen, names

    (batch := tmp_path / "batch").mkdir(), (done := tmp_path / "done").mkdir()
    assert client.submit(deliver).result(PATIENCE) == (str(batch), True, [".", ".."])


def test_a_half_file_is_known_on_the_machine_that_its_disk_has_moved_to(tmp_path, monkeypatch):
    monkeypatch.setattr(half_files, "place_of", lambda _: Place("new", "boot 8:1", "volume"))
    (path := tmp_path / "day").write_text("1")
    for volume in ("volume", "another"):
        file = BegunFile(bytes(path), Place("old", "earlier 8:2", volume), Start.MADE, 0.0)
        teller = SimpleNamespace(ask=lambda *_, own=file: FileNewsHeard(0, left=[own]))
        with pytest.raises(UnfinishedFile) if volume == "volume" else nullcontext():
            LeftFiles(teller, frozenset([str(path)])).use(str(path), Use.READ)


# Turns.


@contextmanager
def by_locking_it(folder):
    with open(folder / "ledger", "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


@pytest.mark.parametrize("others", [0, 40])
@pytest.mark.parametrize("locked", [by_flock, by_mkdir, by_locking_it])
def test_tasks_that_write_a_new_file_under_one_lock_do_not_wait(
    client, tmp_path, pause, locked, others
):
    def note(entry, then):
        out.mkdir(exist_ok=True)
        for number in range(others):
            text(out / f"{entry}{number}", bool)
        with locked(out):
            path.write_text((path.read_text() if path.exists() else "") + entry)
        then(False)

    path = (out := tmp_path / "out") / "ledger"
    future = client.submit(note, "a", pause)
    with pause.meanwhile():
        client.submit(note, "b", bool).result(PATIENCE)
    assert future.exception(PATIENCE) is None and path.read_text() == "ab"


def test_a_lock_may_be_removed_while_another_task_awaits_it(client, tmp_path, pause):
    def hold(then):
        with by_flock(tmp_path):
            then(False)
            (tmp_path / "guard").unlink(missing_ok=True)

    (tmp_path / "guard").touch()
    first = client.submit(hold, pause)
    with pause.meanwhile():
        second = client.submit(hold, bool)
        time.sleep(2)  # for it to ask. A slower machine only tries less
    assert first.exception(PATIENCE) is second.exception(PATIENCE) is None


def test_locks_of_their_own_spare_them_no_turn(client, tmp_path):
    def use(number):
        with open(tmp_path / f"lock{number}", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            return test_undoing.through_scratch(tmp_path / "scratch", number)

    assert client.gather(client.map(use, range(6))) == list(range(6))


def test_a_task_holds_only_its_own_files_in_a_folder_that_it_has_filled(client, tmp_path, pause):
    def fill():
        out.mkdir()
        for number in range(40):
            text(out / str(number), bool)
        pause(False)
        return (out / "39").read_text()

    out = tmp_path / "out"
    future = client.submit(fill)
    with pause.meanwhile():
        client.submit(text, out / "raw", bool).result(PATIENCE)
        client.submit((out / "raw").unlink).result(PATIENCE)
        late = client.submit((out / "39").unlink)
        with pytest.raises(TimeoutError):
            wait([late], 1)
    assert future.result(PATIENCE) == "1\n1\n" and late.exception(PATIENCE) is None


def test_tasks_take_turns_at_a_scratch_file_that_each_reads_and_removes(client, tmp_path):
    def use(number):
        for _ in range(5):
            path.write_text(str(number))
            time.sleep(0.05)
            assert path.read_text() == str(number)
            path.unlink()
            time.sleep(0.02)

    path = tmp_path / "scratch"
    assert client.gather(client.map(use, range(3))) == [None] * 3
