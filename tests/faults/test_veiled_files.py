"""A lost run's finished files stay for everybody else, while its rerun finds them missing."""

import fcntl
import io
import os
import shutil
import signal
import sqlite3
import subprocess
import tempfile
import time
from contextlib import closing
from pathlib import Path

import pytest

from tests.faults.half_writers import is_named, slow, tree
from tests.faults.rig import PATIENCE
from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster, keep_files
from tidegraph.runtime.executor.files.recording import unrecorded


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(workers=1, slots=2) as own:
        yield own


@pytest.fixture
def client(cluster):
    with Client(cluster) as own:
        yield own


class Stage:
    """A task's ``step`` waits for the test to let it go on or kill it. It travels by value."""

    def __init__(self, folder):
        def step():
            with unrecorded():
                (sign := folder / f"{len(os.listdir(folder)):03}").symlink_to(str(os.getpid()))
                while not sign.exists():
                    time.sleep(0.01)

        self.step, self._folder, self._count = step, folder, 0

    def wait(self, future):
        """False if it has ended."""
        self._sign = self._folder / f"{self._count:03}"
        eventually(lambda: self._sign.is_symlink() or future.done(), PATIENCE)
        self._count += 1
        return self._sign.is_symlink()

    def go_on(self):
        (draft := self._folder.with_suffix(".link")).symlink_to(self._folder)
        draft.rename(self._sign)

    def kill(self):
        os.kill(int(os.readlink(self._sign)), signal.SIGKILL)

    def play(self, future, *acts):
        """One for each step, which goes on unless that kills it. So do all later steps."""
        acts = list(acts)
        while self.wait(future):
            (acts.pop(0) if acts else bool)()
            self.go_on()
        assert not acts, future.exception()
        return future.exception(PATIENCE)


@pytest.fixture
def stage(tmp_path_factory):
    return Stage(tmp_path_factory.mktemp("stage"))


def ways(top):
    """Each makes ``out`` unless that is done, and calls ``midway`` in the middle of doing so."""
    out = top / "out"

    def write(path, midway, mode="w"):
        with open(path, mode) as file:
            print(1, file=file, flush=True)
            midway()
            print(2, file=file)

    def made(midway):
        return out.exists() or write(out, midway)

    def listed(midway):
        return "out" in os.listdir(top) or write(out, midway, "x")

    def header_first(midway):
        if not out.exists():
            out.write_text("0\n0\n")
            midway()
            write(out, bool, "r+")

    def renamed(midway):
        if not out.exists():
            write(draft := top / ".draft", bool)
            midway()
            draft.rename(out)

    def copied(midway):
        return out.exists() or (midway(), shutil.copy2(top / "old", out))

    def moved(midway):
        return out.exists() or (midway(), (top / "old").rename(out))

    def swept(midway):
        for path in [*top.glob("old*"), *top.glob("in")]:
            write(out, midway if path.is_dir() else bool, "a")
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def rewritten(midway):
        return (top / "old").read_text() != "old" or write(top / "old", midway)

    def replaced(midway):
        if (top / "old").read_text() == "old":
            (top / "old").unlink()
            write(top / "old", midway)

    def added_to(midway):
        return (top / "old").read_text() != "old" or write(top / "old", midway, "a")

    def marked(midway):
        return out.exists() or (midway(), out.touch(exist_ok=False))

    def linked(midway):
        return out.exists() or (midway(), out.symlink_to("old"))

    def linked_to_a_folder(midway):
        return (out / "old").exists() or (midway(), out.symlink_to("in"))

    def linked_anew(midway):
        if (top / "link").read_text() == "old":
            write(out, midway)
            (top / "link").unlink()
            (top / "link").symlink_to("out")

    def moved_and_added_to(midway):
        return out.exists() or ((top / "old").rename(out), write(out, midway, "a"))

    def added_to_and_moved(midway):
        return out.exists() or (write(top / "old", midway, "a"), (top / "old").rename(out))

    def fill(folder, midway):
        for number in range(40):
            write(folder / str(number), midway if number == 35 else bool)

    def a_folder(midway):
        return out.exists() or (out.mkdir(), fill(out, midway))

    def a_cleared_folder(midway):
        if (top / "in" / "old").exists():
            shutil.rmtree(top / "in")
            (top / "in").mkdir()
            fill(top / "in", midway)

    def a_renamed_folder(midway):
        if not out.exists():
            fill(draft := Path(tempfile.mkdtemp(prefix=".", dir=top)), midway)
            draft.rename(out)

    def a_moved_folder(midway):
        if not out.exists():
            (top / "in").rename(out)
            write(out / "new", midway)

    def by_sqlite(midway):
        if not out.exists():
            with closing(sqlite3.connect(out)) as base, base:
                base.execute("create table t (n)")
                base.execute("insert into t values (1)")
                midway()

    def by_a_shell(midway):
        script = "ls | grep -q out || { mkdir -p out/a; cd out/a; cp -p ../../old b; mv b c; }"
        midway()
        subprocess.run(script, shell=True, cwd=top, check=True)

    def by_zarr(midway):
        if not out.exists():
            array = __import__("zarr").open_array(out, mode="w", shape=2, chunks=1, dtype="i1")
            array[0] = 1
            midway()
            array[1] = 1

    return {x: y for x, y in locals().items() if callable(y) and x not in ("write", "fill")}


def prepared(top):
    (top / "in").mkdir(parents=True)
    for name in ("old", "in/old"):
        (top / name).write_text("old")
    (top / "link").symlink_to("in/old")
    return top


def shown(top):
    paths = {str(x.relative_to(top)): x for x in top.rglob("*")}
    read = {name: x.is_dir() or (x.exists() and x.read_bytes()) for name, x in paths.items()}
    return {name: x for name, x in read.items() if not name.startswith(".")}


@pytest.mark.parametrize("losses", [1, *slow(2)])
@pytest.mark.parametrize(
    "way", ["made", "a_folder", *slow(*sorted({*ways(Path())} - {"made", "a_folder"}))]
)
def test_others_find_it_whole_at_each_step_of_the_rerun(client, tmp_path, stage, way, losses):
    def is_whole():
        assert shown(top) == serial

    ways(top := prepared(tmp_path / "serial"))[way](bool)
    serial, make, step = shown(top), ways(top := prepared(tmp_path / "ours"))[way], stage.step
    future = client.submit(lambda: (step(), make(step), step()))
    acts = [bool, bool, lambda: (time.sleep(0.6), stage.kill())]  # once it is seen to have closed
    acts += [is_whole, stage.kill] * (losses - 1) + [is_whole] * 3  # so it did not skip
    assert stage.play(future, *acts) is None
    assert shown(top) == serial and not [*top.glob(".*")]


def test_a_rerun_that_fails_takes_nothing_away(client, tmp_path, stage):
    def fill():
        if (tmp_path / "broken").exists():
            raise ValueError
        out.mkdir()
        (out / "a").write_text("1")
        (tmp_path / "input").unlink()
        step()

    (tmp_path / "input").write_text("1")
    out, step = tmp_path / "out", stage.step
    error = stage.play(client.submit(fill), lambda: ((tmp_path / "broken").touch(), stage.kill()))
    assert isinstance(error, ValueError) and tree(out) == {"a": b"1"}
    assert (tmp_path / "input").read_text() == "1" and f"{out}/a" in " ".join(error.__notes__)


def test_a_folder_is_still_unfinished_if_its_rerun_is_stopped(client, tmp_path, stage):
    def fill():
        step()
        out.mkdir()
        (out / "a").write_text("1")
        step()

    out, step = tmp_path / "out", stage.step
    future = client.submit(fill)
    for act in (stage.go_on, stage.kill, lambda: client.cancel(future, force=True)):
        assert stage.wait(future)
        act()
    assert is_named(out, client.submit(out.exists).exception(PATIENCE))
    assert tree(out) == {"a": b"1"}


@pytest.mark.parametrize("reader", ["nobody", "the task", "the script", "both"])
def test_other_contents_are_an_error_only_if_another_has_read_the_first(
    client, tmp_path, stage, reader
):
    def draw():
        if not path.exists():
            path.write_text(os.urandom(8).hex())
        if reader in ("the task", "both"):
            path.read_text()
        step()

    def read():
        time.sleep(0.05)  # for the file system's clock
        if reader in ("the script", "both"):
            path.read_text()
        stage.kill()

    path, step = tmp_path / "split", stage.step
    error = stage.play(client.submit(draw, retries=1), read)
    assert f"taken {path} as an" in str(error) if reader in ("the script", "both") else not error


@pytest.mark.parametrize("is_read", [False, True])
def test_a_result_that_does_not_come_again_stays_and_is_named(client, tmp_path, stage, is_read):
    def read():
        time.sleep(0.05)  # for the file system's clock
        first.extend(tmp_path.iterdir())
        assert not is_read or first[0].read_text()
        stage.kill()

    first, step = [], stage.step
    future = client.submit(lambda: ((tmp_path / os.urandom(8).hex()).write_text("1"), step()))
    error = stage.play(future, read)
    assert f"{first[0]} may be missing" in str(error) and first[0].exists()


def draws(path):
    """Each gives the file other contents every time, and then reads it."""

    def write(own=path, mode="w"):
        with open(own, mode) as file:
            file.write(os.urandom(8).hex())

    def renamed():
        write(draft := path.with_suffix(".tmp"))
        draft.rename(path)
        time.sleep(0.05)  # for the file system's clock
        path.read_text()

    def by_a_program():
        subprocess.run(["sh", "-c", 'echo $$ >"$0"', path], check=True)
        time.sleep(0.05)
        path.read_text()

    def all_by_programs():
        os.system(f"echo $$ >{path}; sleep 0.05; cat {path} >/dev/null")

    def in_two_steps():
        write()
        write(mode="a")
        time.sleep(0.05)
        with io.FileIO(path) as file:
            file.read()

    def by_sqlite():
        with closing(sqlite3.connect(path, isolation_level=None)) as base:
            base.execute("create table t as select random()")
            time.sleep(0.05)
            base.execute("select * from t").fetchall()

    def over_an_old_one():
        write()
        time.sleep(0.05)
        path.read_text()

    return {x: y for x, y in locals().items() if callable(y) and x != "write"}


@pytest.mark.parametrize("reader", ["nobody", "before the loss", "after it"])
@pytest.mark.parametrize("way", ["renamed", *slow(*sorted({*draws(Path())} - {"renamed"}))])
def test_a_tasks_own_reads_neither_hide_nor_pass_for_anothers(client, tmp_path, stage, way, reader):
    def read(when):
        if when == reader:
            path.read_bytes()

    def lose():
        time.sleep(0.6)  # once it is seen to have closed
        read("before the loss")
        stage.kill()

    draw, step = draws(path := tmp_path / "split")[way], stage.step
    if way == "over_an_old_one":
        path.write_text("-")
    is_drawn = lambda: path.exists() and path.stat().st_size > 1  # noqa: E731
    future = client.submit(lambda: (step(), is_drawn() or draw(), step()))
    error = stage.play(future, bool, lose, lambda: (time.sleep(0.05), read("after it")))
    assert not error if reader == "nobody" else f"taken {path} as an" in str(error)


@pytest.mark.parametrize("is_read", [False, True])
@pytest.mark.parametrize("has_header", [False, True])
def test_a_log_with_times_may_differ_unless_it_was_read(
    client, tmp_path, stage, has_header, is_read
):
    def work():
        if has_header and not log.exists():
            log.write_text("time")
        for _ in range(1 + has_header):
            (tmp_path / "out").exists() or (tmp_path / "out").write_text("1")
            with log.open("a") as file:
                print(time.time(), file=file)
            step()

    log, step = tmp_path / "log", stage.step
    future = client.submit(work)
    error = stage.play(
        future, lambda: (time.sleep(0.05), is_read and log.read_text(), stage.kill())
    )
    assert f"taken {log} as an" in str(error) if is_read else error is None
    assert is_read or log.read_text().count("\n") == 1 + has_header


@pytest.mark.parametrize("is_read", [False, True])
def test_so_may_a_status_that_is_written_anyway(client, tmp_path, stage, is_read):
    path, step = tmp_path / "status", stage.step
    future = client.submit(lambda: (path.write_text(os.urandom(8).hex()), step()))
    error = stage.play(
        future, lambda: (time.sleep(0.05), is_read and path.read_text(), stage.kill())
    )
    assert f"taken {path} as an" in str(error) if is_read else error is None


@pytest.mark.parametrize("mode", "wa")
@pytest.mark.parametrize("has_a_draw", [False, True])
def test_a_note_of_its_process_may_differ_only_in_that(client, tmp_path, stage, mode, has_a_draw):
    def note():
        with path.open(mode) as file:
            print(os.getpid(), os.urandom(8).hex() * has_a_draw, file=file)
        step()

    path, step = tmp_path / "pid", stage.step
    future = client.submit(note)
    error = stage.play(future, lambda: (time.sleep(0.05), path.read_text(), stage.kill()))
    assert f"taken {path} as an" in str(error) if has_a_draw else error is None


@pytest.mark.parametrize("is_old", [False, True])
def test_lines_that_others_add_during_the_rerun_stay(client, tmp_path, stage, is_old):
    def add(line):
        with path.open("a") as file:
            file.write(line)

    path, step = tmp_path / "manifest", stage.step
    if is_old:
        add("0")
    future = client.submit(lambda: [(add(x), step()) for x in "abc"])
    assert stage.play(future, bool, stage.kill, lambda: add("X")) is None
    assert path.read_text() == "0" * is_old + "abXc"


def test_a_file_that_another_rewrites_under_its_draft_is_kept_and_named(client, tmp_path, stage):
    def make():
        with path.open("w") as file:
            step()
            file.write("ours")
        step()

    path, step = tmp_path / "out", stage.step
    error = stage.play(client.submit(make), bool, stage.kill, lambda: path.write_text("theirs"))
    assert f"taken {path} as an" in str(error) and path.read_text() == "theirs"


def test_what_cannot_be_veiled_stays_and_is_named(client, tmp_path, stage):
    def add():
        with path.open("a") as file:
            file.write(" new")
        step()

    (path := tmp_path / "old").write_text("old")
    step, _ = stage.step, os.link(path, tmp_path / "twin")
    assert f"changed {path}, which" in str(stage.play(client.submit(add), stage.kill))
    assert path.read_text() == "old new"


def test_a_lock_file_is_the_one_that_others_open(client, tmp_path, stage):
    def hold():
        path.touch()
        step()
        with path.open("w") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            step()

    def is_held():
        with path.open() as file, pytest.raises(BlockingIOError):
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)

    path, step = tmp_path / "lock", stage.step
    assert stage.play(client.submit(hold), stage.kill, bool, is_held) is None


def test_a_lock_folder_is_freed_as_the_rerun_frees_it(client, tmp_path, stage):
    def is_free():
        assert not lock.exists()

    lock, step = tmp_path / "lock", stage.step
    future = client.submit(lambda: (lock.mkdir(), step(), lock.rmdir(), step()))
    assert stage.play(future, stage.kill, bool, is_free) is None


def test_what_a_rerun_keeps_is_not_hidden_from_the_next(client, tmp_path, stage):
    def send():
        if is_first := not sent.exists():
            sent.parent.mkdir()
            sent.write_text("1")
        step()
        keep_files()
        step()
        return is_first

    sent, step = tmp_path / "marks" / "sent", stage.step
    future = client.submit(send)
    assert stage.play(future, stage.kill, bool, stage.kill) is None
    assert future.result() is False


@pytest.mark.parametrize("when", ["before the loss", "after it"])
def test_an_output_that_was_taken_away_is_not_delivered_again_unsaid(client, tmp_path, stage, when):
    def deliver():
        step()
        for path in tmp_path.glob("*.in"):
            out.write_text(path.read_text())
            path.unlink()
        step()

    (tmp_path / "a.in").write_text("a")
    out, step = tmp_path / "out", stage.step
    acts = (
        [lambda: (out.unlink(), stage.kill())]
        if when == "before the loss"
        else [stage.kill, out.unlink]
    )
    error = stage.play(client.submit(deliver), bool, *acts)
    assert f"taken {out}" in str(error)
