"""Undoing a lost run takes nothing away on which another task, the script or a library relies."""

import logging
import os
import signal
import sqlite3
import subprocess
import sys
import tarfile
import time
from contextlib import closing
from pathlib import Path

import dask.array as da
import pytest
import zarr

from tests.bugs.marks import expect, open_bug
from tests.faults import conftest, half_writers
from tests.faults.rig import PATIENCE
from tests.faults.test_compared_mounts import mounting
from tests.support.tasks import Gate
from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster

pytestmark, rerun = pytest.mark.slow, conftest.rerun
crash, not_undone = half_writers.crash, half_writers.not_undone


@pytest.fixture
def gate(tmp_path_factory):
    return Gate(tmp_path_factory.mktemp("gate"))


def kill_at(gate):
    """The next run passes it."""
    os.kill(executor := gate.executor(), signal.SIGKILL)
    eventually(lambda: not os.path.exists(f"/proc/{executor}"), PATIENCE)
    gate.open()


def rerun_with_mounts(request):
    namespace = "unshare", "--map-root-user", "--mount"
    if subprocess.run([*namespace, "true"], capture_output=True).returncode:
        pytest.skip("this machine gives no mount namespaces")
    return request.getfixturevalue("rerun")(*namespace)


def query(path, text):
    with closing(sqlite3.connect(path, isolation_level=None)) as database:
        return database.execute(text).fetchall()


def test_a_transaction_on_a_cached_connection_is_rolled_back(tmp_path, crash):
    def scale(factor):
        if not hasattr(sys, "lab_database"):  # as ``functools.cache`` would keep it
            sys.lab_database = sqlite3.connect(path, check_same_thread=False)
            sys.lab_database.execute("pragma cache_size = 10")
        with sys.lab_database as database:
            database.execute("update t set n = n * ?", [factor])
            if factor > 1:
                crash()

    rows = "with s(i) as (select 1 union all select i + 1 from s limit 2000) select i from s"
    query(path := tmp_path / "db", f"create table t as select 1 n, zeroblob(200) from ({rows})")
    with LocalCluster(1) as cluster, Client(cluster) as client:
        client.submit(scale, 1).result(PATIENCE)
        client.submit(scale, 10).exception(PATIENCE)
    found = query(path, "select distinct n from t")
    expect(found in ([(1,)], [(10,)]), f"the rows hold {found}")


def test_a_lost_reader_takes_no_rows_that_the_script_has_committed(client, tmp_path, gate):
    def read():
        with closing(sqlite3.connect(path)) as database:
            database.execute("select * from t").fetchall()
            gate()

    query(path := tmp_path / "db", "pragma journal_mode = wal")
    query(path, "create table t(n)")
    future = client.submit(read)
    gate.executor()
    query(path, "insert into t values (1)")
    kill_at(gate)
    future.exception(PATIENCE)
    expect(query(path, "select * from t") == [(1,)], "the row has gone")


def test_an_output_is_not_left_stale_behind_a_new_stamp(client, tmp_path, crash):
    def make():
        if stamp.stat().st_mtime < began - 60:
            out.write_text("new")
            stamp.touch()
        crash()

    began, out, stamp = time.time(), tmp_path / "out", tmp_path / "stamp"
    out.write_text("old")
    stamp.touch()
    os.utime(stamp, (0, 0))
    error = client.submit(make).exception(PATIENCE)
    expect(error or out.read_text() == "new", "it has its old contents")


CHANGES = {
    "rewritten": (lambda path: path.write_text("new"), ["new"]),
    "added to": (lambda path: path.open("a").write(" new"), ["old new"]),
    "removed": (lambda path: path.unlink(), []),
}


@pytest.mark.parametrize("how", CHANGES)
def test_nor_behind_a_line_in_a_log(client, tmp_path, crash, how):
    def correct():
        with closing(logging.FileHandler(log)) as handler:
            if not log.read_text():
                change(out)
                handler.emit(logging.makeLogRecord({"msg": "done"}))
        crash()

    (change, serial), out, log = CHANGES[how], tmp_path / "day.txt", tmp_path / "log"
    out.write_text("old")
    error = client.submit(correct).exception(PATIENCE)
    found = [path.read_text() for path in tmp_path.glob("*.txt")]
    expect(error or found == serial, f"it holds {found}")


def test_the_scripts_edit_of_a_closed_file_stays(client, tmp_path, gate):
    def begin():
        if not out.exists():
            out.write_text("000")
        gate()

    out = tmp_path / "out"
    future = client.submit(begin)
    gate.executor()
    time.sleep(0.2)  # for the file system's clock
    with out.open("r+") as file:
        file.write("7")
    kill_at(gate)
    future.exception(PATIENCE)
    expect(out.read_text() == "700", "the edit has gone")


def test_no_input_is_lost_when_its_archive_is_written_over(client, tmp_path, crash, not_undone):
    def pack():
        with tarfile.open(archive, "w") as file:
            for path in (paths := sorted(inputs.iterdir())):
                file.add(path, path.name)
        for path in paths:
            path.unlink()
            crash()

    archive, inputs = tmp_path / "all.tar", tmp_path / "in"
    inputs.mkdir()
    for name in "ab":
        (inputs / name).write_text(name)
    error = client.submit(not_undone, pack).exception(PATIENCE)
    expect(f"UnrepeatableRun: {inputs}/a" in str(error), "no error names the input")
    (aside,) = (x for x in client.list_aside() if x.paths == [f"{inputs}/a"])
    client.recover_aside(aside.id, back := tmp_path / "back")
    with tarfile.open(archive) as file:
        found = file.getnames(), Path(f"{back}{inputs}/a").read_text()
    expect(found == (["a", "b"], "a"), "an input is nowhere")


def test_a_job_that_has_skipped_a_finished_file_can_count_on_it(client, tmp_path, gate):
    def convert(midway):
        if not day.exists():
            if (tmp_path / "lost").exists():
                (out / "rerun").touch()
                time.sleep(3)
            day.write_text("1")
        midway()

    (out := tmp_path / "out").mkdir()
    day = out / "day.txt"
    first = client.submit(convert, gate)
    gate.executor()
    client.submit(convert, bool).result(PATIENCE)
    (tmp_path / "lost").touch()
    kill_at(gate)
    eventually(lambda: first.done() or (out / "rerun").exists(), PATIENCE)
    count = client.submit(lambda: len([*out.glob("*.txt")]))
    expect(count.exception(PATIENCE) or count.result() == 1, "its next step found no file")
    first.exception(PATIENCE)


def test_so_can_the_script(client, tmp_path, gate):
    def draw():
        if not split.exists():
            split.write_text(os.urandom(8).hex())
        gate()

    split = tmp_path / "split"
    future = client.submit(draw)
    gate.executor()
    read = split.read_text()
    kill_at(gate)
    expect(future.exception(PATIENCE) or split.read_text() == read, "another has been drawn")


def test_a_program_may_work_in_a_folder_that_a_lost_run_had_made(client, tmp_path, gate):
    def first():
        out.mkdir(exist_ok=True)
        gate()

    def second():
        out.mkdir(exist_ok=True)
        script = "touch ../began; until [ -e $0 ]; do sleep 0.05; done; echo b > b"
        subprocess.run(["sh", "-c", script, tmp_path / "go"], cwd=out, check=True)

    out = tmp_path / "out"
    lost = client.submit(first)
    gate.executor()
    healthy = client.submit(second)
    eventually((tmp_path / "began").exists, PATIENCE)
    kill_at(gate)
    lost.result(PATIENCE)
    (tmp_path / "go").touch()
    expect(not healthy.exception(PATIENCE) and (out / "b").exists(), "its file was not written")


@pytest.mark.parametrize("how", ["by a listing", "begun earlier"])
def test_any_job_that_has_skipped_a_file_can_count_on_it(client, tmp_path, gate, how):
    def convert():
        if not day.exists():
            if (tmp_path / "lost").exists():
                (out / "rerun").touch()
                time.sleep(3)
            day.write_text("1")
        gate()

    def skips():
        start()
        return day.name in os.listdir(out) if how == "by a listing" else day.exists()

    (out := tmp_path / "out").mkdir()
    day, start = out / "day.txt", Gate(tmp_path)
    if how == "begun earlier":
        second = client.submit(skips)
        start.executor()
    first = client.submit(convert)
    gate.executor()
    start.open()
    assert (second if how == "begun earlier" else client.submit(skips)).result(PATIENCE)
    (tmp_path / "lost").touch()
    kill_at(gate)
    eventually(lambda: first.done() or (out / "rerun").exists(), PATIENCE)
    count = client.submit(lambda: len([*out.glob("*.txt")]))
    expect(count.exception(PATIENCE) or count.result() == 1, "its next step found no file")
    first.exception(PATIENCE)


def test_a_later_line_does_not_stand_for_one_that_was_skipped(client, tmp_path, crash):
    def collect():
        with closing(logging.FileHandler(log)) as handler:
            for name in "ab":
                if name not in log.read_text():
                    with out.open("a") as file:
                        file.write(name)
                    handler.emit(logging.makeLogRecord({"msg": name}))
                crash()

    out, log = tmp_path / "all", tmp_path / "log"
    out.write_text("old ")
    error = client.submit(collect).exception(PATIENCE)
    expect(error or out.read_text() == "old ab", f"it holds {out.read_text()!r}")


def test_an_array_that_another_graph_has_filled_stays(client, tmp_path, gate):
    def begin():
        if not path.exists():
            zarr.create_array(path, shape=2, chunks=(1,), dtype="f8")
        gate()

    path = tmp_path / "array"
    future = client.submit(begin)
    gate.executor()
    da.store(da.ones(2, chunks=1), zarr.open(path), lock=False)
    kill_at(gate)
    future.exception(PATIENCE)
    expect((path / "zarr.json").exists(), "it can no longer be opened")
    assert zarr.open(path)[:].tolist() == [1, 1]


@open_bug("N202: two runs do not write the same bytes")
def test_a_task_that_has_kept_a_mark_may_make_an_hdf5_file_again(client, tmp_path, crash):
    path = tmp_path / "day"
    future = client.submit(lambda: path.exists() or half_writers.by_h5py(path, crash, "a"))
    expect(not (error := future.exception(PATIENCE)), str(error))
    assert half_writers.values(half_writers.by_h5py, path) == [1, 1]


def test_a_line_that_is_added_in_an_outage_is_not_added_twice(rig):
    def sweep():
        for path in sorted(inputs.iterdir()):
            with manifest.open("a") as file:
                file.write(path.name)
            path.unlink()
            gate()

    gate, inputs, manifest = Gate(rig.folder), rig.folder / "in", rig.folder / "manifest"
    inputs.mkdir()
    for path in (manifest, inputs / "a", inputs / "b"):
        path.touch()
    rig.start(1, 4)
    future = rig.client.submit(sweep)
    gate.executor()
    rig.scheduler.kill()
    gate.open()
    time.sleep(1)
    rig.workers[0].kill()
    rig.start_scheduler()
    rig.add_worker()
    expect(future.exception(PATIENCE) or manifest.read_text() == "ab", "a line is there twice")


@pytest.mark.parametrize(
    "how",
    [
        "with no access time",
        "written anyway",
        pytest.param("unnoticed", marks=open_bug("V190: nothing tells this read from none")),
    ],
)
def test_nor_is_any_other_file_that_was_read_drawn_again_unsaid(request, tmp_path, gate, how):
    def draw():
        if how == "written anyway" or not split.exists():
            split.write_bytes(os.urandom(8))
        gate()

    if how == "with no access time":
        if rerun_with_mounts(request):
            return
        subprocess.run(["mount", "-t", "tmpfs", "-o", "noatime", "tmpfs", tmp_path], check=True)
    split, client = tmp_path / "split", request.getfixturevalue("client")
    future = client.submit(draw)
    gate.executor()
    time.sleep(0.05)  # for the file system's clock
    with open(os.open(split, os.O_RDONLY | os.O_NOATIME * (how == "unnoticed")), "rb") as file:
        read = file.read()
    kill_at(gate)
    expect(future.exception(PATIENCE) or split.read_bytes() == read, "another has been drawn")


@pytest.mark.parametrize("is_confined", [True, False])
def test_nor_is_a_file_that_a_program_reads_back_drawn_again_unsaid(request, is_confined):
    def draw():
        if not split.exists():
            split.write_text(os.urandom(8).hex())
        subprocess.check_output(["cat", split])
        gate()

    if is_confined:
        (rig := request.getfixturevalue("rig")).start(1)
        if "Not confined: tasks can reach all" in rig.messages():
            pytest.skip("this machine cannot confine tasks")
    client = rig.client if is_confined else request.getfixturevalue("client")
    folder = rig.folder if is_confined else request.getfixturevalue("tmp_path")
    split, gate = folder / "split", Gate(folder)
    future = client.submit(draw)
    gate.executor()
    time.sleep(0.05)  # for the file system's clock
    read = split.read_text()
    kill_at(gate)
    expect(future.exception(PATIENCE) or split.read_text() == read, "another has been drawn")


@open_bug("N280: the kernel reads a program with no call that could be altered")
def test_a_task_may_run_a_script_that_has_the_time_in_it(client, tmp_path, crash):
    def run():
        if not script.exists():
            script.write_text(f"#!/bin/sh\n# made at {time.time()}")
            script.chmod(0o700)
        time.sleep(0.6)  # once it is seen to have closed
        subprocess.run([script], check=True)
        crash()

    script = tmp_path / "job"
    expect(not (error := client.submit(run).exception(PATIENCE)), str(error))


def test_a_link_to_a_folder_stays_for_others(client, tmp_path, gate, tmp_path_factory):
    def link():
        if (tmp_path / "lost").exists():
            rerun()
        latest.symlink_to(tmp_path)
        gate()

    latest, rerun = tmp_path / "latest", Gate(tmp_path_factory.mktemp("rerun"))
    future = client.submit(link)
    gate.executor()
    (tmp_path / "lost").touch()
    kill_at(gate)
    rerun.executor()
    is_there = latest.exists()
    rerun.open()
    future.result(PATIENCE)
    expect(is_there, "it was missing meanwhile")


def test_an_output_that_was_taken_away_is_not_made_again_for_want_of_a_mark(client, tmp_path, gate):
    def deliver():
        if not mark.exists():
            out.write_text("1")
            mark.touch()
        gate()

    out, mark = tmp_path / "out", tmp_path / "mark"
    future = client.submit(deliver)
    gate.executor()
    out.unlink()
    kill_at(gate)
    expect(future.exception(PATIENCE) or not out.exists(), "it was delivered twice")


@open_bug("N220: a run that cannot be undone owes its finished files too")
def test_a_task_may_note_each_copied_file_in_a_database(client, tmp_path, crash):
    def copy():
        for day in "ab":
            if not query(path, f"select * from done where day = '{day}'"):
                (tmp_path / day).write_text(day)
                query(path, f"insert into done values ('{day}')")
            crash()

    query(path := tmp_path / "db", "create table done (day)")
    expect(not (error := client.submit(copy).exception(PATIENCE)), str(error))


@open_bug("N222: a copy would part the file from its other name")
def test_a_task_may_add_to_a_file_of_two_names(client, tmp_path, crash):
    def add():
        with path.open("a") as file:
            file.write(" new")
        crash()

    (path := tmp_path / "old").write_text("old")
    os.link(path, tmp_path / "twin")
    expect(not (error := client.submit(add).exception(PATIENCE)), str(error))
    assert path.read_text() == "old new"


@open_bug("N221: the top of a folder for data has a .tidegraph")
def test_each_name_at_the_top_of_a_folder_for_data_may_be_removed(tmp_path):
    subprocess.run([sys.executable, "-m", "tidegraph", "share", tmp_path], check=True)
    expect(not any(map(Path.is_dir, tmp_path.iterdir())), "os.remove would raise for a folder")


ON_A_SMALL_DISK = """
import os, pathlib, sys, tidegraph
def replace():
    (disk / "old").unlink()
    (disk / "new").write_bytes(bytes(15 << 20))
def write():
    (disk / "new").write_bytes(bytes(10 << 20))
    if not lost.exists():
        lost.touch()
        tidegraph.keep_files(lost)
        os.kill(os.getpid(), 9)
disk = pathlib.Path(sys.argv[1])
lost = disk.with_name("lost")
(disk / "old").write_bytes(bytes(2 << 20))
with tidegraph.LocalCluster(1) as cluster, tidegraph.Client(cluster, progress=False) as client:
    print(client.submit(globals()[sys.argv[2]]).exception())
"""


@open_bug("N201: what is kept for undoing, or set aside by it, takes the room")
@pytest.mark.parametrize("task", ["replace", "write"])
def test_what_fits_on_its_disk_serially_fits_in_a_task(tmp_path, task):
    (disk := tmp_path / "disk").mkdir()
    within = mounting(f"-t tmpfs -o size=16m none {disk}")
    command = [*within, sys.executable, "-c", ON_A_SMALL_DISK, disk, task]
    said = subprocess.check_output(command, text=True, timeout=PATIENCE)
    assert said == "None\n" or "No space left" in said
    expect(said == "None\n", said)
