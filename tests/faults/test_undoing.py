"""A lost run is undone whole before its task runs again, and nothing of anybody else's with it."""

import contextlib
import errno
import fcntl
import logging
import logging.handlers
import multiprocessing
import os
import random
import shutil
import signal
import socket
import socketserver
import sqlite3
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from pathlib import Path

import dask.array as da
import dask.dataframe as dd
import psutil
import pytest

from tests.faults import half_writers
from tests.faults.half_writers import is_named, text, tree, unless_there, values
from tests.faults.rig import PATIENCE
from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster, TaskError, at_most_once, keep_files
from tidegraph.runtime.executor.files.recording import unrecorded

crash, not_undone = half_writers.crash, half_writers.not_undone


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(workers=1, slots=3) as own:
        yield own


@pytest.fixture
def client(cluster):
    with Client(cluster) as own:
        yield own


class Pause:
    """Holds a task's first run until the test has had its say, and then kills it."""

    def __init__(self, folder):
        self._reached, self._over = folder / "reached", folder / "over"

    def __call__(self, dies=True):
        if not self._reached.exists():
            with unrecorded():
                self._reached.touch()
            eventually(self._over.exists, PATIENCE)
            if dies:
                os.killpg(0, signal.SIGKILL)

    @contextlib.contextmanager
    def meanwhile(self):
        eventually(self._reached.exists, PATIENCE)
        yield
        self._over.touch()


@pytest.fixture
def pause(tmp_path_factory):
    return Pause(tmp_path_factory.mktemp("pause"))


def add(path, line):
    with open(path, "a") as file:
        print(line, file=file)


def latest_aside(client, tmp_path):
    return [x for x in client.list_aside() if x.paths[0].startswith(str(tmp_path))][-1]


# Any program.

FILES, FOLDERS = ["a", "b", "c", "d/x", "d/y", "e/x"], ["d", "e"]


def _write(path, mode, line, step):
    with open(path, mode) as file:
        print("half", file=file, flush=True)
        step()
        print(line, file=file)


def _publish(path, line, step):
    number, draft = tempfile.mkstemp(dir=path.parent)
    _write(number, "w", line, step)
    os.replace(draft, path)


VERBS = {
    "write": lambda one, other, _, step: _write(one, "w", other.name, step),
    "append": lambda one, other, _, step: _write(one, "a", other.name, step),
    "publish": lambda one, other, _, step: _publish(one, other.name, step),
    "copy": lambda one, other, *_: shutil.copyfile(one, other),
    "move": lambda one, other, *_: os.rename(one, other),
    "link": lambda one, other, *_: os.link(one, other),
    "remove": lambda one, *_: os.unlink(one),
    "mkdir": lambda *given: os.mkdir(given[2]),
    "rmtree": lambda *given: shutil.rmtree(given[2]),
    "movedir": lambda *given: os.rename(given[2], given[2].with_name("de"[given[2].name == "d"])),
}


def perform(program, top, step):
    for guard, block in program:
        for verb, *names in () if guard and (top / guard).exists() else block:
            with contextlib.suppress(OSError):
                VERBS[verb](*(top / name for name in names), step)
            step()


def draw(seed, *tops):
    chance = random.Random(seed)
    for name in (x for x in FOLDERS + FILES if chance.random() < 0.4):
        for top in tops:
            with contextlib.suppress(OSError):
                (top / name).mkdir() if name in FOLDERS else (top / name).write_text(f"old {name}")
    verbs = [*VERBS, *["write"] * 4, "mkdir"]
    blocks = [
        [(chance.choice(verbs), *chance.sample(FILES, 2), chance.choice(FOLDERS)) for _ in range(3)]
        for _ in range(chance.randint(1, 3))
    ]
    return chance, [(chance.choice([None, x[0][1], x[0][3], x[-1][1]]), x) for x in blocks]


def dying_at(number, crash, program, top):
    steps = iter(range(-number, 999))
    perform(program, top, lambda: next(steps) or crash())


@pytest.mark.parametrize("first", [0, *half_writers.slow(*range(10, 60, 10))])
def test_a_random_program_ends_as_a_serial_run_does(client, tmp_path, first):
    for seed in range(first, first + 10):
        serial, ours, steps = tmp_path / f"serial{seed}", tmp_path / f"ours{seed}", []
        serial.mkdir(), ours.mkdir()
        chance, program = draw(seed, serial, ours)
        perform(program, serial, lambda steps=steps: steps.append(1))
        (signs := tmp_path / f"signs{seed}").mkdir(), (signs / "over").touch()
        at = chance.randrange(len(steps) or 1)
        error = client.submit(dying_at, at, Pause(signs), program, ours).exception(PATIENCE)
        assert (error, tree(ours)) == (None, tree(serial)), (seed, at, program)
        assert (signs / "reached").exists() or not steps


def by_tar(out, midway):
    script = f"[ -e {out} ] || {{ mkdir {out}; tar -C {out} -xf {out}.tar 1; read x; "
    with subprocess.Popen(f"{script} tar -C {out} -xf {out}.tar; }}", shell=True, stdin=-1):
        eventually((out / "1").exists, PATIENCE)
        midway()


def by_a_pool(out, midway):
    if not out.exists():
        out.mkdir()
        with multiprocessing.get_context("fork").Pool(2) as pool:
            pool.starmap(Path.write_text, [(out / str(n), "1") for n in range(50)])
            midway()
            pool.starmap(Path.write_text, [(out / str(n), "1") for n in range(50, 100)])


def by_a_draft_folder(out, midway):
    if not out.exists():
        draft = Path(tempfile.mkdtemp(dir=out.parent))
        for number in range(100):
            (draft / str(number)).write_text("1")
            if number == 70:
                midway()
        draft.rename(out)


@pytest.mark.parametrize("fill", [by_tar, by_a_pool, by_a_draft_folder])
def test_a_large_folder_is_undone_whoever_fills_it(client, tmp_path, crash, fill):
    (source := tmp_path / "source").mkdir()
    for number in range(100):
        (source / str(number)).write_text("1")
    subprocess.run(["tar", "cf", "../out.tar", *os.listdir(source)], cwd=source, check=True)
    client.submit(fill, tmp_path / "out", crash).result(PATIENCE)
    assert tree(tmp_path / "out") == tree(source)
    assert sorted(os.listdir(tmp_path)) == ["out", "out.tar", "source"]


def test_inputs_that_were_removed_come_back(client, tmp_path, crash):
    def archive():
        with open(tmp_path / "all", "w") as whole:
            for path in sorted(tmp_path.glob("*.in")):
                print(path.read_text(), file=whole, flush=True)
                path.unlink()
                crash()

    for name in "ab":
        (tmp_path / f"{name}.in").write_text(name)
    client.submit(archive).result(PATIENCE)
    assert tree(tmp_path) == {"all": b"a\nb\n"}


def test_lines_that_it_added_to_an_old_manifest_go_too(client, tmp_path, crash):
    def days():
        for day in ("a", "b"):
            if day not in manifest.read_text().split():
                add(tmp_path / "archive", day)
                add(manifest, day)
                crash()

    (manifest := tmp_path / "done.log").write_text("old\n")
    client.submit(days).result(PATIENCE)
    assert tree(tmp_path) == {"archive": b"a\nb\n", "done.log": b"old\na\nb\n"}


def test_a_run_that_is_lost_twice_is_undone_twice(client, tmp_path, crash, pause):
    def both():
        unless_there(text, tmp_path / "a", crash)
        unless_there(text, tmp_path / "b", pause)

    future = client.submit(both)
    with pause.meanwhile():
        pass
    future.result(PATIENCE)
    assert tree(tmp_path) == {"a": b"1\n1\n", "b": b"1\n1\n"}


# Logs, and notes that undoing does not reach.


@contextlib.contextmanager
def logging_to(path):
    logger = logging.Logger("days")
    logger.addHandler(
        handler := logging.handlers.RotatingFileHandler(path, maxBytes=9, backupCount=9)
    )
    with contextlib.closing(handler):
        yield logger


def test_a_handlers_file_is_never_undone_whatever_its_name(client, tmp_path, crash):
    def days():
        with logging_to(tmp_path / "notes.csv") as logger:
            logger.error("first")
            logger.error("second")
            unless_there(text, tmp_path / "day", crash)

    client.submit(days).result(PATIENCE)
    assert sorted("".join(map(Path.read_text, tmp_path.glob("notes*"))).split()) == [
        *["first"] * 2,
        *["second"] * 2,
    ]
    assert values(text, tmp_path / "day") == [1, 1]


@pytest.mark.parametrize("is_one_file", [False, True])
def test_skipping_by_such_a_log_is_an_error(client, tmp_path, crash, is_one_file):
    def days():
        with logging_to(log := tmp_path / "done") as logger:
            for day in ("a", "b"):
                if day not in log.read_text().split():
                    add(tmp_path / ("archive" if is_one_file else day), day)
                    logger.error(day)
                    crash()

    name = "archive" if is_one_file else "a"
    with pytest.raises(TaskError, match=f"{tmp_path}/{name} may be missing.*keep_files"):
        client.submit(days).result(PATIENCE)
    assert latest_aside(client, tmp_path).paths == [f"{tmp_path}/{name}"]


@pytest.mark.parametrize("keeps", [False, True])
def test_skipping_by_a_database_is_right_only_if_the_files_are_kept(client, tmp_path, crash, keeps):
    def days():
        with contextlib.closing(sqlite3.connect(tmp_path / "base", isolation_level=None)) as base:
            for day in sorted({"a", "b"} - {x for (x,) in base.execute("select * from done")}):
                text(tmp_path / day, bool)
                base.execute("insert into done values (?)", [day])
                if keeps:
                    keep_files()
                crash()

    sqlite3.connect(tmp_path / "base").execute("create table done (day)").connection.close()
    error = client.submit(days).exception(PATIENCE)
    assert error is None if keeps else is_named(tmp_path / "a", error)
    assert values(text, tmp_path / "a") == [1, 1]
    assert values(text, tmp_path / "b") == [1, 1] if keeps else not (tmp_path / "b").exists()


@pytest.mark.parametrize("is_cached", [False, True])
def test_a_databases_journal_stays_so_that_it_can_roll_back(cluster, tmp_path, crash, is_cached):
    def scale(by):
        if not (is_cached and hasattr(sys, "lab_base")):
            sys.lab_base = sqlite3.connect(path)
            sys.lab_base.execute("pragma cache_size = 2")  # so that a transaction reaches the file
        with sys.lab_base as base:
            if by:
                base.execute("update t set n = n * ?", [by])
                crash()
        return base.execute("select distinct n from t").fetchall()

    with contextlib.closing(sqlite3.connect(path := tmp_path / "base")) as base, base:
        base.execute("create table t (n, padding)")
        base.executemany("insert into t values (1, ?)", [["x" * 200]] * 500)
    with Client(cluster) as client:
        assert client.submit(scale, 0).result(PATIENCE) == [(1,)]
        assert client.submit(scale, 10, retries=1).result(PATIENCE) == [(10,)]


def test_what_another_commits_to_a_log_that_a_reader_made_stays(client, tmp_path, pause):
    def count(then):
        with contextlib.closing(sqlite3.connect(path)) as base:
            (found,) = base.execute("select count(*) from t").fetchone()
            then()
        return found

    def execute(script):
        with contextlib.closing(sqlite3.connect(path)) as base:
            base.executescript(script)

    path = tmp_path / "base"
    execute("pragma journal_mode = wal; create table t (n)")
    future = client.submit(count, pause, retries=1)
    with pause.meanwhile():
        execute("insert into t values (1)")
    assert future.result(PATIENCE) == count(bool) == 1


@pytest.mark.parametrize("write", [text, lambda x, _: add(x, 1), lambda x, _: _publish(x, 1, bool)])
@pytest.mark.parametrize("mark", [Path.touch, lambda path: path.chmod(0o444)])
def test_skipping_an_old_file_by_a_date_or_a_mode_is_an_error(client, tmp_path, write, mark):
    def make():
        if (stamp.stat().st_mtime, stamp.stat().st_mode) == (0, 0o100644):
            write(out, bool), mark(stamp), os._exit(1)

    (out := tmp_path / "out").write_text("old")
    (stamp := tmp_path / "stamp").touch(), stamp.chmod(0o644), os.utime(stamp, (0, 0))
    time.sleep(0.05)  # or that would be news
    with pytest.raises(TaskError, match=f"{out} may be missing or short"):
        client.submit(make).result(PATIENCE)


@pytest.mark.parametrize("take", [Path.unlink, lambda path: path.rename(f"{path}.done")])
def test_an_archive_may_not_be_made_again_without_its_inputs(
    client, tmp_path, crash, not_undone, take
):
    def archive():
        inputs = sorted(tmp_path.glob("*.in"))
        (tmp_path / "all").write_text("".join(map(Path.read_text, inputs)))
        for path in inputs:
            take(path), crash()

    for name in "ab":
        (tmp_path / f"{name}.in").write_text(name)
    with pytest.raises(TaskError, match=f"UnrepeatableRun: {tmp_path}/a.in"):
        client.submit(not_undone, archive).result(PATIENCE)
    if take is Path.unlink:
        client.recover_aside(latest_aside(client, tmp_path).id, tmp_path / "back")
        assert tree(Path(f"{tmp_path}/back{tmp_path}")) == {"a.in": b"a"}


def test_nor_may_one_that_was_still_open_as_they_were_removed(client, tmp_path, crash, not_undone):
    def archive():
        with open(tmp_path / "all", "w") as out:
            for path in sorted(tmp_path.glob("*.in")):
                out.write(path.read_text()), out.flush(), path.unlink(), crash()

    for name in "ab":
        (tmp_path / f"{name}.in").write_text(name)
    with pytest.raises(TaskError, match=f"UnrepeatableRun: {tmp_path}/a.in"):
        client.submit(not_undone, archive).result(PATIENCE)
    client.recover_aside(latest_aside(client, tmp_path).id, tmp_path / "back")
    assert tree(Path(f"{tmp_path}/back{tmp_path}"))["a.in"] == b"a"


@pytest.mark.parametrize("make", [Path.mkdir, Path.touch, lambda path: path.symlink_to("/")])
def test_nor_may_inputs_that_have_no_contents_be_missed(client, tmp_path, crash, not_undone, make):
    def take():
        inputs = sorted(tmp_path.glob("*.in"))
        for path in inputs:
            path.rename(f"{path}.done"), crash()
        return inputs

    make(tmp_path / "a.in"), make(tmp_path / "b.in")
    with pytest.raises(TaskError, match=f"UnrepeatableRun: {tmp_path}/a.in"):
        client.submit(not_undone, take).result(PATIENCE)


def test_a_folder_that_the_run_had_made_is_no_input(client, tmp_path, crash, not_undone):
    def deliver():
        Path(tempfile.mkdtemp(dir=tmp_path)).rename(tmp_path / "draft")
        shutil.rmtree(tmp_path / "out", ignore_errors=True)
        (tmp_path / "draft").rename(tmp_path / "out"), crash()

    client.submit(not_undone, deliver).result(PATIENCE)
    assert os.listdir(tmp_path) == ["out"]


def in_hdf5(path, day):
    with __import__("h5py").File(path, "a") as file:
        file[day] = ord(day)


@pytest.mark.parametrize(
    ("store", "skips", "is_old"),
    [(add, skips, is_old) for skips in (True, False) for is_old in (False, True)]
    + [pytest.param(in_hdf5, True, False, marks=pytest.mark.slow)],
)
def test_nor_may_a_server_have_it_skip_part_of_one_file(
    client, tmp_path, crash, store, skips, is_old
):
    if is_old:
        add(tmp_path / "archive", "old")

    class Once(socketserver.StreamRequestHandler):
        def handle(self):
            self.wfile.write(b"new" * ((day := self.rfile.readline()) not in done or not skips))
            done.add(day)

    def days():
        for day in "ab":
            with socket.create_connection(address) as link:
                link.sendall(f"{day}\n".encode())
                if link.recv(3):
                    store(tmp_path / "archive", day)
            crash()

    with socketserver.TCPServer(("127.0.0.1", 0), Once) as server:
        done, address = set(), server.server_address
        threading.Thread(target=server.serve_forever).start()
        error = client.submit(days).exception(PATIENCE)
        server.shutdown()
    assert "archive may be missing or short" in str(error) if skips else error is None


def test_a_temporary_file_does_not_excuse_a_skipped_one(client, tmp_path, crash):
    def days():
        with logging_to(log := tmp_path / "done") as logger:
            for day in sorted({"a", "b"} - {*log.read_text().split()}):
                text(draft := tmp_path / uuid.uuid4().hex, bool)
                text(tmp_path / day, bool)
                logger.error(day)
                crash()
                draft.unlink()

    with pytest.raises(TaskError, match=f": {tmp_path}/a may be missing"):
        client.submit(days).result(PATIENCE)


def test_a_report_of_a_failed_try_stays_and_its_part_does_not(client, tmp_path):
    def parts():
        text(out / uuid.uuid4().hex, bool)
        if not (tmp_path / "tried").exists():
            os.mkfifo(tmp_path / "tried")  # which holds no data, and so is not recorded
            text(out / "report of the error", bool)
            raise ValueError

    (out := tmp_path / "out").mkdir()
    client.submit(parts, retries=1).result(PATIENCE)
    assert [*tree(out).values()] == [b"1\n1\n"] * 2 and (out / "report of the error").exists()


def test_but_a_listing_that_shows_a_log_is_such_news(client, tmp_path):
    def days():
        if "a.log" not in os.listdir(tmp_path):
            text(tmp_path / "a", bool)
            with logging_to(tmp_path / "a.log"):
                os._exit(1)

    with pytest.raises(TaskError, match=f"{tmp_path}/a may be missing"):
        client.submit(days).result(PATIENCE)


def test_keeping_files_does_nothing_outside_a_task(tmp_path):
    assert keep_files() is keep_files(tmp_path) is None


def test_a_forked_process_may_keep_files(client, tmp_path, crash):
    def mark():
        if is_first := not (tmp_path / "sent").exists():
            (tmp_path / "sent").touch()
            (child := multiprocessing.get_context("fork").Process(target=keep_files)).start()
            child.join()
        crash()
        return is_first

    assert client.submit(mark).result(PATIENCE) is False


# What is somebody else's.


@pytest.mark.parametrize("count", [1, 100])
@pytest.mark.parametrize("by", ["the script", "a task"])
def test_what_others_put_in_its_folder_stays(client, tmp_path, pause, count, by):
    def fill():
        out.mkdir(exist_ok=True)
        for number in range(count):
            unless_there(text, out / str(number), pause if number == count - 1 else bool)

    out = tmp_path / "out"
    future = client.submit(fill)
    with pause.meanwhile():
        write = (out / "theirs").write_text
        write("1") if by == "the script" else client.submit(write, "1").result(PATIENCE)
    future.result(PATIENCE)
    assert tree(out) == {"theirs": b"1"} | dict.fromkeys(map(str, range(count)), b"1\n1\n")


@pytest.mark.parametrize("by", ["the script", "a task"])
@pytest.mark.parametrize("name", ["old", "new"])
def test_a_file_that_another_has_added_to_is_not_touched(client, tmp_path, pause, name, by):
    def days():
        if not (tmp_path / "day").exists():
            add(tmp_path / name, "own")
            text(tmp_path / "day", bool)
        pause()

    (tmp_path / "old").touch()
    future, theirs = client.submit(days), (add, tmp_path / name, "theirs")
    with pause.meanwhile():
        add(*theirs[1:]) if by == "the script" else client.submit(*theirs).result(PATIENCE)
    assert is_named(tmp_path / "day", future.exception(PATIENCE))
    assert (tmp_path / name).read_text() == "own\ntheirs\n"
    assert values(text, tmp_path / "day") == [1, 1]


@pytest.mark.parametrize("count", [3, 100])
def test_files_that_a_later_job_has_seen_stay(client, tmp_path, pause, count):
    def draw(numbers, then=bool):
        out.mkdir(exist_ok=True)
        for number in numbers:
            if not (path := out / str(number)).exists():
                path.write_text(uuid.uuid4().hex)
        then()
        return [(out / str(number)).read_text() for number in numbers]

    out = tmp_path / "out"
    future = client.submit(draw, range(count), pause)
    with pause.meanwhile():
        time.sleep(0.6)  # for the last file to be seen closed
        with open(os.open(out / "0", os.O_RDONLY | os.O_NOATIME)) as unnoticed:
            first = unnoticed.read()
        seen = client.submit(draw, [count - 2, count - 1]).result(PATIENCE)
    drawn = future.result(PATIENCE)
    assert drawn[-2:] == seen and drawn[0] != first


@pytest.mark.parametrize("is_undone", [False, True])
@pytest.mark.parametrize("is_shared", [False, True])
def test_an_empty_mark_is_not_half_written(
    client, tmp_path, pause, not_undone, is_shared, is_undone
):
    def begin():
        (tmp_path / "begun").touch()
        unless_there(text, tmp_path / "day", pause)

    future = client.submit(begin) if is_undone else client.submit(not_undone, begin)
    with pause.meanwhile():
        time.sleep(0.05)  # for the file system's clock
        if is_shared:
            client.submit((tmp_path / "begun").touch).result(PATIENCE)
    future.result(PATIENCE)
    assert tree(tmp_path) == {"begun": b"", "day": b"1\n1\n"}


def test_a_file_that_is_mended_before_a_retry_stays(client, tmp_path):
    future = client.submit(unless_there, text, path := tmp_path / "day", lambda: 1 / 0)
    assert isinstance(future.exception(PATIENCE), ZeroDivisionError)
    time.sleep(0.05)  # for the file system's clock to move on
    path.write_text("2\n")
    (future.retry() or future).result(PATIENCE)
    assert path.read_text() == "2\n"


def test_a_neighbour_keeps_the_folder_that_it_had_found(client, tmp_path, pause):
    def first():
        if not (tmp_path / "reached").exists():
            out.mkdir()
        pause()
        with unrecorded():
            (tmp_path / "undone").touch()
        eventually((out / "b").exists, PATIENCE)

    def second():
        assert out.is_dir()
        (tmp_path / "reached").touch()
        eventually((tmp_path / "undone").exists, PATIENCE)
        text(out / "b", bool)

    out = tmp_path / "out"
    futures = [client.submit(first)]
    with pause.meanwhile():
        futures.append(client.submit(second))
        eventually((tmp_path / "reached").exists, PATIENCE)
    client.gather(futures)
    assert tree(out) == {"b": b"1\n1\n"}


# Only a run that runs again, and never by deleting.


def test_a_run_that_may_not_run_again_keeps_its_files_and_they_are_named(client, tmp_path, crash):
    def both():
        (tmp_path / "input").unlink()
        text(tmp_path / "a", bool)
        text(tmp_path / "b", crash)

    (tmp_path / "input").touch()
    with pytest.raises(TaskError, match=f"at_most_once.*{tmp_path}/b, {tmp_path}/a, .*/input"):
        client.submit(at_most_once(both)).result(PATIENCE)
    assert tree(tmp_path) == {"a": b"1\n1\n", "b": b"1\n"}
    assert client.submit(values, text, tmp_path / "a").result(PATIENCE) == [1, 1]
    assert is_named("/b", client.submit(values, text, tmp_path / "b").exception(PATIENCE))


def test_its_user_and_no_other_gets_back_what_was_set_aside(cluster, client, tmp_path, crash):
    (tmp_path / "old").write_text("old")
    client.submit(lambda: (text(tmp_path / "old", bool), text(tmp_path / "new", crash))).result()
    aside = latest_aside(client, tmp_path)
    assert sorted(aside.paths) == [f"{tmp_path}/new", f"{tmp_path}/old"] and aside.total == 2
    with Client(cluster, user="another") as other:
        assert aside.id not in [x.id for x in other.list_aside()]
        for misdeed in (other.discard_aside, lambda id: other.recover_aside(id, tmp_path / "no")):
            with pytest.raises(KeyError, match="nothing of yours"):
                misdeed(aside.id)
    client.recover_aside(aside.id, tmp_path / "back")
    assert tree(Path(f"{tmp_path}/back{tmp_path}")) == {"new": b"1\n", "old": b"1\n1\n"}
    with pytest.raises(FileExistsError):
        client.recover_aside(aside.id, tmp_path / "back")
    client.discard_aside(aside.id)
    assert aside.id not in [x.id for x in client.list_aside()]


@pytest.mark.parametrize("ending", [bool, lambda: 1 / 0])
def test_what_a_task_removes_is_freed_once_it_will_not_run_again(cluster, tmp_path, ending):
    (path := tmp_path / "input").write_text("1")
    os.link(path, tmp_path / "twin")
    with Client(cluster) as client, contextlib.suppress(ZeroDivisionError):
        client.get({"a": (lambda: (path.unlink(), ending()),)}, "a")
    eventually(lambda: (tmp_path / "twin").stat().st_nlink == 1, PATIENCE)


def test_a_lack_of_room_names_what_undoing_takes(client, tmp_path, crash):
    def replace():
        path.unlink(), crash()
        raise OSError(errno.ENOSPC, "No space left on device")

    (path := tmp_path / "old").write_text("1")
    notes = " ".join(client.submit(replace).exception(PATIENCE).__notes__)
    assert "What a task removes takes room" in notes and "tidegraph aside" in notes


# Turns.


def through_scratch(path, number):
    subprocess.run(f"echo {number} > {path}; sleep 0.1", shell=True, check=True)
    return int(path.read_text())


def test_runs_that_empty_one_path_take_turns(client, tmp_path):
    futures = [client.submit(through_scratch, tmp_path / "status", n) for n in range(9)]
    assert client.gather(futures) == list(range(9))


@pytest.mark.parametrize("clear", [lambda x: x.write_text(""), lambda x: x.unlink(missing_ok=True)])
def test_a_run_may_not_add_to_what_another_has_put_in_its_place(client, tmp_path, pause, clear):
    def collect(line, then):
        clear(path), then(False), add(path, line)
        return path.read_text()

    path = tmp_path / "scratch"
    future = client.submit(collect, "first", pause)
    with pause.meanwhile():
        assert client.submit(collect, "second", bool).result(PATIENCE) == "second\n"
    assert f"another task has written {path}" in str(future.exception(PATIENCE))
    assert client.submit(collect, "alone", bool).result(PATIENCE) == "alone\n"


def add_to_hdf5(path, number, then=bool):
    with __import__("h5py").File(path, "a") as file:
        time.sleep(0.05)
        file[str(number)] = [number]
        names = sorted(file)
    then(False)
    return names


@pytest.mark.slow
def test_runs_take_turns_at_an_hdf5_file_just_while_it_is_open(client, tmp_path, pause):
    path = tmp_path / "rows.h5"
    first = client.submit(add_to_hdf5, path, 0, pause)
    with pause.meanwhile():
        assert client.submit(add_to_hdf5, path, 1).result(PATIENCE) == ["0", "1"]
    assert first.result(PATIENCE) == ["0"]
    others = [client.submit(add_to_hdf5, tmp_path / "new.h5", n) for n in range(9)]
    assert sorted(map(len, client.gather(others))) == list(range(1, 10))


def test_runs_that_would_wait_for_each_other_raise(client, tmp_path):
    def cross(first, second):
        first.write_text("1")
        eventually(second.exists, PATIENCE)
        second.write_text("2")

    one, other = tmp_path / "a", tmp_path / "b"
    futures = client.submit(cross, one, other), client.submit(cross, other, one)
    (error,) = filter(None, (future.exception(PATIENCE) for future in futures))
    assert f"another task has written {tmp_path}/" in str(error)


@pytest.mark.parametrize("kind", ["locked", "closed empty", "kept", "removed"])
def test_some_files_take_no_turn(client, tmp_path, pause, kind):
    def hold():
        with open(path, "w") as file:
            if kind == "locked":
                fcntl.flock(file, fcntl.LOCK_SH)
                return pause(dies=False)
            file.write("" if kind == "closed empty" else "1")
        {"kept": keep_files, "removed": os.unlink}.get(kind, bool)(path)
        return pause(dies=False)

    path = tmp_path / "shared"
    future = client.submit(hold)
    with pause.meanwhile():
        client.submit(path.write_text, "2").result(PATIENCE)
    future.result(PATIENCE)


@contextlib.contextmanager
def by_flock(folder):
    with open(folder / "guard", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


@contextlib.contextmanager
def by_mkdir(folder):
    (folder / "guard").mkdir()
    yield
    (folder / "guard").rmdir()


@pytest.mark.parametrize("locked", [by_flock, by_mkdir])
def test_the_turn_at_a_file_that_is_updated_under_a_lock_ends_with_that(
    client, tmp_path, pause, locked
):
    def count(then):
        with locked(tmp_path):
            path.write_text(str(int(path.read_text()) + 1))
        then(False)

    (path := tmp_path / "count").write_text("0")
    future = client.submit(count, pause)
    with pause.meanwhile():
        client.submit(count, bool).result(PATIENCE)
    assert future.exception(PATIENCE) is None and path.read_text() == "2"


@pytest.mark.parametrize("take", [Path.mkdir, lambda path: path.touch(exist_ok=False)])
def test_a_lock_that_is_freed_just_as_it_is_tried_ends_a_turn_too(client, tmp_path, take):
    def count():
        for _ in range(30):
            while not is_taken():
                pass
            path.write_text(str(int(path.read_text()) + 1))
            lock.rmdir() if lock.is_dir() else lock.unlink()

    def is_taken():
        with contextlib.suppress(FileExistsError):
            return not take(lock)

    lock = tmp_path / "lock"
    (path := tmp_path / "count").write_text("0")
    for future in [client.submit(count, pure=False) for _ in range(3)]:
        future.result(PATIENCE)
    assert path.read_text() == "90"


def test_an_update_raises_if_the_file_changes_as_it_awaits_its_turn(client, tmp_path, pause):
    def first():
        path.write_text("1"), pause(False), path.write_text("2")

    def second():
        old = path.read_text()
        (tmp_path / "read").mkdir()
        path.write_text(old + "0")

    path = tmp_path / "count"
    future = client.submit(first)
    with pause.meanwhile():
        late = client.submit(second)
        eventually((tmp_path / "read").exists, PATIENCE)
        time.sleep(1)  # for it to ask
    assert future.exception(PATIENCE) is None
    assert f"another task has written {path}" in str(late.exception(PATIENCE))
    assert path.read_text() == "2"


# Being watched changes nothing else.


def test_neither_readers_nor_dasks_writers_wait_for_the_scheduler(tmp_path):
    def filters():
        (pid,) = client.status().driver.worker_pids.values()
        texts = (Path(f"/proc/{x.pid}/status").read_text() for x in psutil.Process(pid).children())
        return max(int(x.partition("Seccomp_filters:")[2].split()[0]) for x in texts)

    (tmp_path / "input").write_text("1")
    ones = da.ones((4, 4), chunks=2)
    with LocalCluster(workers=1, slots=1) as cluster, Client(cluster) as client:
        ones.to_zarr(tmp_path / "known")
        at_first = filters()
        (own := ones.map_blocks(lambda x: x + 1)).to_zarr(tmp_path / "own")
        assert filters() == at_first + 1
        dd.from_dask_array(own, [*"abcd"]).to_parquet(tmp_path / "own.parquet")
        client.gather(client.map(lambda _: (tmp_path / "input").read_text(), range(5)))
        assert "FileNews" not in client.status().driver.received


def test_signals_reach_a_task_and_interrupt_none_of_its_calls(client, tmp_path):
    code = f"""if True:
        import ctypes, signal
        heard = []
        signal.signal(signal.SIGALRM, lambda *_: heard.append(1))
        signal.setitimer(signal.ITIMER_REAL, 0.002, 0.002)
        made = [ctypes.CDLL(None).mkdir(b"{tmp_path}/%d" % n, 0o777) for n in range(50)]
        signal.setitimer(signal.ITIMER_REAL, 0)
        print(set(made), bool(heard))"""
    output = client.submit(subprocess.check_output, [sys.executable, "-c", code]).result(PATIENCE)
    assert output == b"{0} True\n"


def test_a_thread_that_outlives_its_run_holds_no_turn(cluster, client, tmp_path):
    def keep_writing():
        while not (tmp_path / "stop").exists():
            (tmp_path / "beat").write_text("1")

    with Client(cluster) as own:
        own.submit(lambda: threading.Thread(target=keep_writing).start()).result(PATIENCE)
        own.gather(own.map(lambda n: time.sleep(n % 3 / 5000), range(500)))
        (tmp_path / "stop").touch()
        client.submit((tmp_path / "beat").write_text, "2").result(PATIENCE)


def test_a_name_need_not_be_text(client, tmp_path, crash):
    client.submit(unless_there, text, path := tmp_path / "\udcff", crash).result(PATIENCE)
    assert path.read_text() == "1\n1\n"
    assert latest_aside(client, tmp_path).paths == [str(path)]


def test_a_program_can_be_stopped_and_continued(client, tmp_path):
    def suspend():
        with subprocess.Popen(["sh", "-c", f"kill -STOP $$; echo 1 > {tmp_path}/a"]) as shell:
            os.waitid(os.P_PID, shell.pid, os.WSTOPPED)
            time.sleep(0.2)
            was_still = not os.listdir(tmp_path)
            shell.send_signal(signal.SIGCONT)
        with pytest.raises(ChildProcessError):  # its recorder is no child of its own
            os.wait()
        return was_still

    assert client.submit(suspend).result(PATIENCE) and tree(tmp_path) == {"a": b"1\n"}


def test_a_program_that_left_the_group_ends_with_its_run(client, tmp_path, crash):
    def start():
        if not (path := tmp_path / "pid").exists():
            with unrecorded():
                path.write_text(str(subprocess.Popen(["sleep", "999"], start_new_session=True).pid))
        crash()

    client.submit(start).result(PATIENCE)
    eventually(lambda: not os.path.exists(f"/proc/{(tmp_path / 'pid').read_text()}"), PATIENCE)


def test_what_such_a_program_writes_to_the_last_is_its_runs(client, tmp_path, crash):
    def convert():
        if not path.exists():
            script = f"exec > {path}; while :; do echo 1; done"
            with subprocess.Popen(["sh", "-c", script], start_new_session=True) as program:
                eventually(lambda: path.exists() and path.stat().st_size, PATIENCE)
                crash()
                program.kill()
            path.write_text("whole")

    path = tmp_path / "day"
    client.submit(convert).result(PATIENCE)
    assert path.read_text() == "whole"
