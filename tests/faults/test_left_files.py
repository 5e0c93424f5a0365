"""No task takes a half-written file for a result, whatever wrote it and whoever meets it."""

import contextlib
import glob
import json
import os
import pickle
import resource
import runpy
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from tests.faults import half_writers
from tests.faults.half_writers import (
    fill,
    for_ever,
    is_named,
    lazy_ones,
    once_raising,
    text,
    unless_there,
    values,
)
from tests.faults.rig import PATIENCE
from tests.support.s3 import Bucket, s3_server
from tests.support.waiting import eventually
from tidegraph import Client, TaskError, keep_files

crash, not_undone = half_writers.crash, half_writers.not_undone


def fails(client, path, *task):
    with pytest.raises(TaskError, match=f"{path}.* may be half written"):
        client.submit(*task).result(PATIENCE)


def by_program(path, midway):
    with subprocess.Popen(["tee", path], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as tee:
        tee.stdin.write(b"1\n")
        tee.stdin.flush()
        subprocess.run(["sh"], input=f"until [ -s {path} ]; do sleep 0.01; done", text=True)
        midway()
        tee.stdin.write(b"1\n")


def by_descriptor(path, midway):
    os.write(file := os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC), b"1\n")
    midway()
    os.write(file, b"1\n")
    os.close(file)


def by_c(path, midway):
    libc = __import__("ctypes").CDLL(None)
    libc.write(file := libc.creat(bytes(path), 0o644), b"1\n", 2)
    midway()
    libc.write(file, b"1\n", 2)
    libc.close(file)


def add_one(path):
    with open(path, "a") as file:
        print(1, file=file)


def header_first(path, midway):
    path.write_text("1\n")
    midway()
    add_one(path)


def header_and_rows(path, midway):
    path.write_text("")
    by_appends(path, midway)


def by_appends(path, midway):
    add_one(path)
    midway()
    add_one(path)


UNSEEN = [by_program, by_descriptor, by_c]


@pytest.mark.parametrize("write", [*UNSEEN, by_appends, header_first, header_and_rows])
def test_what_was_written_out_of_pythons_sight_is_not_skipped(client, tmp_path, crash, write):
    client.submit(unless_there, write, path := tmp_path / "day", crash).result(PATIENCE)
    assert values(text, path) == [1, 1]


@pytest.mark.parametrize("write", [by_appends, header_first, header_and_rows])
def test_skipping_what_cannot_be_undone_is_an_error(client, tmp_path, crash, not_undone, write):
    fails(client, path := tmp_path / "day", not_undone, unless_there, write, path, crash)
    assert values(text, path) == [1]


def test_nor_is_it_skipped_by_an_installed_script_that_runpy_runs(client, tmp_path, crash):
    (script := tmp_path / "site-packages" / "convert.py").parent.mkdir()
    script.write_text("path.exists() or write(path, midway)")
    given = {"path": tmp_path / "day", "write": by_c, "midway": crash}
    client.submit(lambda: bool(runpy.run_path(str(script), given))).result(PATIENCE)
    assert values(text, given["path"]) == [1, 1]


@pytest.mark.parametrize("write", UNSEEN)
def test_it_may_be_written_again(client, tmp_path, crash, write):
    client.submit(write, path := tmp_path / "day", crash).result(PATIENCE)
    assert client.submit(values, text, path).result(PATIENCE) == [1, 1]


@pytest.mark.parametrize("write", UNSEEN)
def test_and_is_whole_if_the_run_had_moved_on(client, tmp_path, crash, write):
    client.submit(lambda: (unless_there(write, tmp_path / "day", bool), crash())).result(PATIENCE)
    assert values(text, tmp_path / "day") == [1, 1]


def by_script(path, midway):
    with subprocess.Popen(["sh"], stdin=subprocess.PIPE, text=True) as shell:
        print(f"exec 3>{path}; echo 1 >&3", file=shell.stdin, flush=True)
        midway()
        print("echo 1 >&3", file=shell.stdin)


@pytest.mark.slow
@pytest.mark.parametrize("write", [by_c, by_script])
@pytest.mark.parametrize("skips", [False, True])
def test_a_listing_does_not_excuse_what_was_long_open(client, tmp_path, crash, write, skips):
    def convert():
        done = set(tmp_path.glob("*.bin"))
        for name, midway in (("first.bin", bool), ("day.bin", crash)):
            if not (skips and tmp_path / name in done):
                write(tmp_path / name, lambda then=midway: done or (time.sleep(2), then()))

    client.submit(convert).result(PATIENCE)
    assert [values(text, path) for path in tmp_path.glob("*.bin")] == [[1, 1]] * 2


def test_nor_does_it_excuse_what_c_code_has_just_begun(client, tmp_path, crash):
    path = tmp_path / "day"
    client.submit(lambda: os.listdir(tmp_path) or by_c(path, crash)).result(PATIENCE)
    assert values(text, path) == [1, 1]


def fill_folder(out, midway):
    out.mkdir(exist_ok=True)
    unless_there(text, out / "a", bool)
    midway()
    unless_there(text, out / "b", bool)


def only_if_missing(out, crash, force=False):
    if not out.exists() or force:
        fill_folder(out, crash)


def by_a_helper(out, crash):
    for folder in [out.with_name("first"), out]:
        if (lambda x: x.is_dir())(folder):
            continue
        fill_folder(folder, crash if folder == out else bool)


def in_any_case(out, crash):
    if not out.exists():
        out.mkdir()
    fill_folder(out, crash)


def and_goes_on(out, crash):
    if not out.exists():
        fill_folder(out, bool)
    crash()


def by_a_variable(out, crash):
    is_done = out.exists()
    if not is_done:
        fill_folder(out, crash)


def while_it_is_empty(out, crash):
    if not out.exists():
        out.mkdir()
        crash()
        fill_folder(out, bool)


SKIPPERS = [only_if_missing, by_a_helper, by_a_variable, while_it_is_empty]


@pytest.mark.parametrize("task", [*SKIPPERS, in_any_case, and_goes_on])
def test_a_half_filled_folder_is_not_skipped(client, tmp_path, crash, task):
    client.submit(task, out := tmp_path / "out", crash).result(PATIENCE)
    assert values(text, out / "a") == values(text, out / "b") == [1, 1]


@pytest.mark.parametrize("task", SKIPPERS)
def test_or_else_it_is_named(client, tmp_path, crash, not_undone, task):
    assert is_named(
        "/out", client.submit(not_undone, task, tmp_path / "out", crash).exception(PATIENCE)
    )


@pytest.mark.parametrize("count", [2, 100])
def test_a_stopped_runs_folder_may_be_read_and_resumed_but_not_skipped(client, tmp_path, count):
    def days(midway):
        out.mkdir(exist_ok=True)
        for day in range(count):
            unless_there(text, out / str(day), midway if day == count - 1 else bool)

    out, last = tmp_path / "out", tmp_path / "out" / str(count - 1)
    future = client.submit(days, lambda: (time.sleep(1), (tmp_path / "midway").touch(), for_ever()))
    eventually((tmp_path / "midway").exists, PATIENCE)
    future.cancel(force=True)
    assert client.submit(values, text, out / str(count - 2)).result(PATIENCE) == [1, 1]
    fails(client, out, out.exists)
    fails(client, last, days, bool)
    last.unlink()
    client.submit(days, bool).result(PATIENCE)
    assert client.submit(out.exists).result(PATIENCE) and values(text, last) == [1, 1]


def test_a_file_that_a_lost_run_was_waiting_for_is_not_its_own(client, tmp_path, crash):
    def wait():
        for _ in range(10):
            path.exists()
        (tmp_path / "waiting").mkdir(exist_ok=True)
        while not (tmp_path / "gate").exists():
            time.sleep(0.01)
        with open(path) as file:
            crash()
            return file.read()

    path = tmp_path / "input"
    future = client.submit(wait)
    eventually((tmp_path / "waiting").exists)
    path.write_text("whole")
    (tmp_path / "gate").touch()
    assert future.result(PATIENCE) == "whole"


@pytest.fixture
def emptied(client, tmp_path):
    """A cancelled run has left it, and it cannot be set aside."""
    (path := tmp_path / "day.csv").touch()
    future = client.submit(text, path, for_ever)
    eventually(path.read_text)
    future.cancel(force=True)
    return path


@pytest.mark.parametrize(
    "meet",
    [
        lambda path: os.path.exists(path),
        lambda path: os.path.lexists(path),
        lambda path: path.stat(),
        lambda path: path.exists() and path.touch(),
        lambda path: path.read_text(),
        lambda path: os.listdir(path.parent),
        lambda path: glob.glob(f"{path.parent}/*.csv"),
        lambda path: subprocess.run(["test", "-e", path]).returncode,
        lambda path: os.system(f"wc {path.parent}/*.csv >/dev/null"),
    ],
)
def test_any_task_that_meets_a_left_file_fails_however_often(client, emptied, meet):
    fails(client, emptied, meet, emptied)
    with pytest.raises(TaskError, match="may be half written"):
        client.get({"a": (meet, emptied)}, "a", retries=2)


def test_a_task_that_does_not_meet_it_succeeds(client, emptied):
    assert client.submit(glob.glob, f"{emptied.parent}/*.nc").result(PATIENCE) == []
    client.submit(unless_there, text, emptied.parent / "other", bool).result(PATIENCE)


@pytest.mark.parametrize("by", ["removing", "restoring", "vouching", "task", "program"])
def test_a_left_file_can_be_mended(client, emptied, by):
    fails(client, emptied, values, text, emptied)
    {
        "removing": emptied.unlink,
        "restoring": lambda: (text(own := emptied.with_name("own"), bool), own.rename(emptied)),
        "vouching": emptied.with_name(".day.csv.whole").touch,
        "task": lambda: client.submit(text, emptied, bool).result(PATIENCE),
        "program": lambda: client.submit(by_program, emptied, bool).result(PATIENCE),
    }[by]()
    client.submit(unless_there, text, emptied, bool).result(PATIENCE)
    assert client.submit(values, text, emptied).result(PATIENCE) == [1] + [1] * (by != "vouching")


@pytest.mark.parametrize("change", [Path.touch, add_one])
def test_but_not_by_a_change_that_could_be_its_runs_last_write(client, emptied, change):
    fails(client, emptied, values, text, emptied)
    time.sleep(0.05)  # for the file system's clock
    change(emptied)
    fails(client, emptied, values, text, emptied)


def in_one_line(path, midway):
    open(path, "w").writelines(f"{(n and midway()) or 1}\n" for n in range(2))  # noqa: SIM115


def with_no_block(path, midway):
    print(1, file=(file := open(path, "w")))  # noqa: SIM115
    midway()
    print(1, file=file)
    file.close()


@pytest.mark.parametrize("write", [text, in_one_line, with_no_block])
@pytest.mark.parametrize("how", ["retries", "future", "job"])
def test_no_retry_skips_what_an_exception_cut_short(client, tmp_path, write, how):
    fail_once = once_raising(tmp_path / "failed")
    task = unless_there, write, (path := tmp_path / "day"), fail_once
    if how == "retries":
        client.get({"a": task}, "a", retries=1)
    else:
        handle = client.submit(*task) if how == "future" else client.submit({"a": task}, "a")
        with pytest.raises(TaskError) as caught:
            handle.result(PATIENCE)
        assert f"not have finished writing {path}" in str(caught.value.__cause__.__notes__)
        (handle.retry() or handle).result(PATIENCE)
    assert values(text, path) == [1, 1]


def test_nor_what_its_last_flush_failed_to_write(client, tmp_path):
    def export(path, _):
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        with contextlib.suppress(FileExistsError):
            (tmp_path / "tried").mkdir()
            keep_files(tmp_path / "tried")
            resource.setrlimit(resource.RLIMIT_FSIZE, (2, limits[1]))
        try:
            path.write_text("1\n1\n")
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)

    client.get({"a": (unless_there, export, tmp_path / "day", 0)}, "a", retries=1)
    assert values(text, tmp_path / "day") == [1, 1]


@pytest.mark.parametrize("by_library", [False, True])
def test_a_retry_keeps_what_the_same_line_had_finished(client, tmp_path, by_library):
    def convert():
        for source in sorted(tmp_path.glob("*.in")):
            if by_library:
                source.with_suffix(".out").write_text({"a": "1"}.get(source.stem))
            else:
                json.dump({"a": 1}.get(source.stem, ...), source.with_suffix(".out").open("w"))
            source.unlink()

    for name in "ab":
        (tmp_path / f"{name}.in").touch()
    with pytest.raises(TypeError):
        client.get({"a": (convert,)}, "a", retries=1)
    assert (tmp_path / "a.out").read_text() == "1"


def test_a_mark_that_is_kept_is_whole(client, tmp_path, crash):
    def mark():
        if is_first := not path.exists():
            open(path, "w").close()
            keep_files()
        crash()
        return is_first

    path = tmp_path / "mark"
    assert not client.submit(mark).result(PATIENCE)


def test_nor_what_a_failed_program_left(client, tmp_path):
    def convert(path, _):
        subprocess.run(f"echo 1 > {path}; false", shell=True, check=True)

    with pytest.raises(subprocess.CalledProcessError):  # a second time
        client.get({"a": (unless_there, convert, tmp_path / "day", 0)}, "a", retries=1)


def test_a_file_that_a_caught_exception_closed_is_kept_and_named(
    client, tmp_path, crash, not_undone
):
    def try_it():
        with contextlib.suppress(ZeroDivisionError):
            unless_there(text, path, lambda: 1 / 0)
        crash()

    fails(client, path := tmp_path / "day", not_undone, try_it)
    assert values(text, path) == [1]


@pytest.mark.parametrize("kind", ["name", "descriptor", "object", "folder", "program"])
def test_a_lost_runs_draft_is_taken_out_of_sight(client, tmp_path, crash, kind):
    def by_way_of_a_draft():
        if kind == "object":
            with tempfile.NamedTemporaryFile("w", dir=tmp_path, suffix=".csv", delete=False) as own:
                print(1, file=own, flush=True)
                crash()
            draft = own.name
        elif kind == "folder":
            text(draft := tempfile.mkdtemp(dir=tmp_path) + "/a.csv", crash)
        else:
            number, draft = tempfile.mkstemp(dir=tmp_path, suffix=".csv")
            write = by_program if kind == "program" else text
            write(number if kind == "descriptor" else draft, crash)
        os.replace(draft, tmp_path / "day.csv")

    client.submit(by_way_of_a_draft).result(PATIENCE)
    assert [path.name for path in tmp_path.rglob("*.csv")] == ["day.csv"]


@pytest.mark.slow
@pytest.mark.parametrize("then", ["patches", "resumes", "rewrites"])
def test_one_chunk_does_not_finish_an_array(client, tmp_path, crash, not_undone, then):
    def write():
        import zarr

        is_new = not path.exists()
        array = zarr.open(path, shape=3, chunks=(1,), dtype="f8")
        if is_new:
            fill(array, crash)
        array[{"patches": 2, "resumes": 1, "rewrites": 0}[then] :] = 1

    path = tmp_path / "day"
    error = client.submit(not_undone, write, retries=1).exception(PATIENCE)
    assert is_named("/day", error) if then == "patches" else error is None


@pytest.mark.slow
@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize("rest", [slice(0, 5), slice(1, 5), slice(2, 5), slice(3, 5)], ids=str)
def test_nor_does_part_of_a_shard(client, tmp_path, crash, not_undone, size, rest):
    def write():
        import zarr

        if not path.exists():
            zarr.create_array(path, shape=size, chunks=(1,), shards=(3,), dtype="f8")[0] = 1
            crash()
        zarr.open_array(path)[rest] = [1, 1, 0, 1, 1][:size][rest]

    path = tmp_path / "day"
    error = client.submit(not_undone, write, retries=1).exception(PATIENCE)
    assert is_named("/day", error) if rest.start > 1 else error is None


@pytest.fixture(scope="module")
def server():
    with s3_server() as options:
        yield options


def remote_text(url, options, midway):
    with __import__("fsspec").open(url, "w", **options) as file:
        print(1, file=file)
        midway()


def remote_array(url, options, midway):
    named = {"shape": 2, "chunks": (1,), "dtype": "f8", "storage_options": options}
    fill(__import__("zarr").create_array(url, overwrite=True, **named), midway)


def remote_dataset(url, options, midway):
    lazy_ones(midway).to_zarr(url, mode="w", consolidated=False, storage_options=options)


@pytest.mark.slow
@pytest.mark.parametrize("write", [remote_text, remote_array, remote_dataset])
@pytest.mark.parametrize("skips", [False, True])
def test_a_retry_does_not_skip_what_is_half_written_in_a_bucket(
    client, tmp_path, server, write, skips
):
    def export():
        import s3fs

        with contextlib.suppress(FileExistsError):
            (tmp_path / "tried").mkdir()
            keep_files(tmp_path / "tried")
            write(url, server, lambda: 1 / 0)
        if not (s3fs.S3FileSystem(skip_instance_cache=True, **server).exists(url) and skips):
            write(url, server, bool)

    url = f"{Bucket(server).url}/day"
    outcome = pytest.raises(TaskError, match=r"day.* may be half written")
    with outcome if skips else contextlib.nullcontext():
        client.get({"a": (export,)}, "a", retries=1)


@pytest.mark.slow
@pytest.mark.parametrize(("cache", "mode"), [("", "w"), ("", "a"), ("simplecache::", "w")])
@pytest.mark.parametrize("force", [False, True])
def test_a_cancelled_upload_is_whole_or_unsent(client, tmp_path, server, cache, mode, force):
    def export():
        import fsspec

        with fsspec.open(f"{cache}{url}/day", mode, **options) as file:
            file.write("half")
            (tmp_path / "midway").mkdir()
            for_ever() if force else time.sleep(2)
            file.write(" and the rest")
        remote_text(f"{url}/note", server, bool)

    url, options = (bucket := Bucket(server)).url, {"s3": server} if cache else server
    bucket.files().pipe(f"{url}/day", b"old")
    job = client.submit({"a": (export,)}, ["a"])
    eventually((tmp_path / "midway").exists, PATIENCE)
    job.cancel(force)
    finished = {"day": b"old" * (mode == "a") + b"half and the rest", "note": b"1\n"}
    assert bucket.contents() == ({"day": b"old"} if force else finished)


def test_another_users_task_does_not_read_a_half_file(cluster, client, tmp_path):
    (path := tmp_path / "day").touch()
    future = client.submit(text, path, for_ever)
    eventually(path.read_text, PATIENCE)
    future.cancel(force=True)
    fails(client, path, values, text, path)
    with Client(cluster, user="another") as other:
        fails(other, path, values, text, path)
        other.submit(text, path, bool).result(PATIENCE)
    assert client.submit(path.read_text).result(PATIENCE) == "1\n1\n"


def test_what_another_user_has_added_to_is_not_set_aside(cluster, client, tmp_path):
    future = half_writers.begin(client, path := tmp_path / "day")
    with Client(cluster, user="another") as other:
        other.submit(add_one, path).result(PATIENCE)
    future.cancel(force=True)
    fails(client, path, values, text, path)
    assert path.read_text() == "1\n1\n"


def test_what_is_hooked_passes_for_the_original(client, emptied):
    def look():
        import pyarrow as pa

        class Holder:
            stat = os.stat

        assert Holder().stat("/")
        functions = os.stat, os.open, os.remove, os.path.lexists, os.system, os.listdir, os.scandir
        with pa.OSFile(str(emptied.parent / "a"), "wb") as file:
            assert isinstance(file, pa.NativeFile) and type(file) is pa.OSFile
        assert {os.stat, os.open, os.unlink} <= os.supports_dir_fd
        return all(pickle.loads(pickle.dumps(x)) is x for x in functions)

    assert client.submit(look).result(PATIENCE)


@pytest.mark.slow
def test_a_left_file_is_remembered_through_a_restart(rig, diary):
    rig.start(1)
    (path := rig.folder / "day").touch()
    future = rig.client.submit(text, path, for_ever)
    eventually(path.read_text, PATIENCE)
    future.cancel(force=True)
    fails(rig.client, path, values, text, path)
    rig.scheduler.kill()
    rig.start_scheduler()
    fails(rig.client, path, unless_there, text, path, bool)
