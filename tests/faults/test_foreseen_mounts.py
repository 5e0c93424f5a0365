"""A task that names data on a mount does not start on a worker that lacks it."""

import glob
import importlib
import os
import subprocess
import sys
from pathlib import Path

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr

from tests.bugs.marks import expect, open_bug
from tests.faults.network import require_namespaces
from tests.faults.rig import PATIENCE
from tests.support.waiting import eventually
from tidegraph import at_most_once
from tidegraph.protocol.wire import REMOTE
from tidegraph.runtime.scheduler.sessions.mounts import MountTables

DAYS = range(8)


def mounting(arguments):
    require_namespaces()
    return "unshare", "-rm", "sh", "-c", f'mount {arguments} && exec "$@"', "-"


def fill(folder):
    (folder / "days").mkdir(parents=True)
    for day in DAYS:
        np.save(folder / "days" / f"{day}.npy", 1)
    xr.Dataset({"v": 1}).to_netcdf(folder / "days" / "a.nc")
    (folder.parent / "latest").symlink_to("data/days")
    return folder


def each_day(client, work):
    return sum(client.submit([dask.delayed(work)(day) for day in DAYS]).result(PATIENCE))


def delayed_loads(client, days):
    loads = [dask.delayed(np.load)(f"{days}/{day}.npy") for day in DAYS]
    total = da.stack([da.from_delayed(x, (), int) for x in loads]).sum()
    return client.submit(total).result(PATIENCE)


def futures(client, days):
    opened = [client.submit(xr.open_dataset, days / "a.nc", pure=False) for _ in DAYS]
    return sum(int(x.result(PATIENCE).v) for x in opened)


def relative_paths(client, days):
    os.chdir(days)
    return each_day(client, lambda day: np.load(f"{day}.npy"))


def patterns(client, days):
    return each_day(client, lambda day: len(glob.glob(f"{days}/{day}.*")))


def blocks(client, days):
    found = da.arange(8, chunks=1).map_blocks(lambda x: x * 0 + days.exists(), dtype=int)
    return client.submit((found + 0).sum()).result(PATIENCE)


def through_a_link(client, days):
    link = days.parents[1] / "latest"
    return each_day(client, lambda day: (link / f"{day}.npy").exists())


def from_above(client, days):
    top = str(days.parents[1])
    return each_day(client, lambda day: Path(top, "data", "days").exists())


def by_a_program(client, days):
    command = f"test -d {days}"
    return each_day(client, lambda day: subprocess.call(command, shell=True) == 0)


def in_a_module(client, days):
    source = f"import os\nAT = '{days}'\ndef has(): return os.path.exists(AT)"
    (days.parents[1] / "lab_days.py").write_text(source)
    importlib.invalidate_caches()
    lab_days = importlib.import_module("lab_days")
    try:
        return each_day(client, lambda day: lab_days.has())
    finally:
        del sys.modules["lab_days"]


def skipping_what_exists(client, days, wrap=lambda x: x):
    def convert(day):
        if not (out := days.parents[1] / f"{day}.out").exists():
            out.write_text("head ")
            with out.open("a") as file:
                file.write(str(np.load(days / f"{day}.npy")))
        return out.read_text() == "head 1"

    return each_day(client, wrap(convert))


def only_once(client, days):
    return skipping_what_exists(client, days, at_most_once)


def from_other_tasks(client, days):
    paths = [dask.delayed(lambda x: x[::-1])(f"{days}/{day}.npy"[::-1]) for day in DAYS]
    found = [dask.delayed(lambda x, day: os.path.exists(x[day]))(paths, day) for day in DAYS]
    return sum(client.submit(found).result(PATIENCE))


def from_a_variable(client, _):
    return sum(client.gather(client.map(lambda _: os.path.isdir(os.environ["DAYS_IN"]), DAYS)))


def from_home(client, _):
    return sum(client.gather(client.map(lambda _: (Path.home() / "days").is_dir(), DAYS)))


def new_files(client, days):
    paths = [days.parent / f"{day}.new" for day in DAYS]
    client.gather(client.map(Path.touch, paths))
    return sum(map(Path.exists, paths))


def repeat_until_found_out(rig, sick, job, data):
    """A small job may happen to give that worker nothing."""

    def is_found_out():
        assert job(rig.client, data / "days") == len(DAYS)
        return rig.view(sick).state == "blind"

    eventually(is_found_out, PATIENCE)


@pytest.mark.slow
@pytest.mark.parametrize(
    "job",
    [
        *(delayed_loads, futures, relative_paths, patterns, blocks, through_a_link, from_above),
        *(by_a_program, in_a_module, skipping_what_exists, only_once, new_files),
        *(from_other_tasks, from_a_variable, from_home),
    ],
)
def test_own_code_goes_elsewhere_with_no_retry(rig, job, monkeypatch):
    monkeypatch.chdir(".")
    monkeypatch.syspath_prepend(rig.folder)
    data = fill(rig.folder / "data")
    monkeypatch.setenv("DAYS_IN", str(data / "days"))
    if job is from_home:
        monkeypatch.setenv("HOME", str(data))
    rig.start()
    sick, sound = rig.add_worker(within=mounting(f"-t tmpfs none {data}")), rig.add_worker()
    repeat_until_found_out(rig, sick, job, data)
    assert rig.view(sound).state == "active"


@pytest.mark.slow
def test_a_worker_that_lacks_a_mount_runs_all_that_need_not_or_cannot_move(rig, monkeypatch):
    def meet(diary, own, other):
        diary.open(own)
        return diary.wait(other, 1)

    source, data = fill(rig.folder / "source"), rig.folder / "data"
    data.mkdir()
    (data / "stray").touch()
    monkeypatch.chdir(data)
    rig.start()
    sick = rig.add_worker("--resources=GPU=1")
    rig.add_worker(within=mounting(f"--bind {source} {data}"))
    both = {"a": (meet, rig.diary, "x", "y"), "b": (meet, rig.diary, "y", "x")}
    assert list(rig.client.submit(both, ["a", "b"]).result(PATIENCE)) == [1, 1]
    call = rig.client.submit(os.path.basename, data / "days", resources={"GPU": 1})
    assert (call.result(PATIENCE), rig.count("workers found blind")) == ("days", 0)
    repeat_until_found_out(rig, sick, patterns, data)


@pytest.mark.slow
def test_a_doubted_worker_serves_other_graphs_and_what_only_it_can_run(rig):
    data = fill(rig.folder / "data")
    rig.start()
    sick = rig.add_worker("--resources=GPU=1", within=mounting(f"-t tmpfs none {data}"))
    rig.add_worker()
    for _ in range(3):
        repeat_until_found_out(rig, sick, patterns, data)
        assert rig.client.submit(abs, -1, resources={"GPU": 1}).result(PATIENCE) == 1
        found = [dask.delayed(os.path.isdir)(data / "days") for _ in DAYS]
        with dask.annotate(resources={"GPU": 1}):
            total = dask.delayed(lambda *each: sum(each))(*found)
        assert rig.client.submit(total).result(PATIENCE) == len(DAYS)


@pytest.mark.slow
def test_a_task_moves_to_a_worker_that_is_doubted_for_another_mount(rig):
    data, other = fill(rig.folder / "data"), fill(rig.folder / "other" / "data")
    rig.start()
    lacking = [mounting(f"-t tmpfs none {x}") for x in (data, other)]
    sick, second = (rig.add_worker("--resources=GPU=1", within=x) for x in lacking)
    rig.add_worker()
    repeat_until_found_out(rig, second, patterns, other)

    def on_gpus(client, days):
        calls = client.map(lambda _: os.path.isdir(days), DAYS, resources={"GPU": 1})
        return sum(client.gather(calls))

    repeat_until_found_out(rig, sick, on_gpus, data)


@pytest.mark.slow
@pytest.mark.parametrize(
    "options",
    [
        {"retries": 1},
        {"side_effects": False},
        pytest.param({}, marks=open_bug("T91: a task that has started needs a retry to move")),
    ],
)
def test_a_task_that_reads_its_path_from_a_file_does_not_find_it_empty(rig, options):
    def look(diary, own, other, note):
        diary.open(own)
        return diary.wait(other, os.path.isdir(note.read_text()))

    data, note = fill(rig.folder / "data"), rig.folder / "note"
    note.write_text(str(data / "days"))
    rig.start()
    rig.add_worker(within=mounting(f"-t tmpfs none {data}"))
    rig.add_worker()
    both = {"a": (look, rig.diary, "x", "y", note), "b": (look, rig.diary, "y", "x", note)}
    try:
        assert all(rig.client.submit(both, ["a", "b"], **options).result(PATIENCE))
    except RuntimeError as error:
        expect(
            "lacks the mount" not in str(error), "it failed, though another worker has the mount"
        )
        raise


@pytest.mark.slow
@pytest.mark.parametrize("others_that_lack_it", [0, 2])
def test_a_task_that_cannot_move_raises_however_it_looks(rig, others_that_lack_it):
    data, note = fill(rig.folder / "data"), rig.folder / "note"
    note.write_text(str(data))
    rig.start()
    rig.add_worker()
    for options in [["--resources=GPU=1"]] + [[]] * others_that_lack_it:
        rig.add_worker(*options, within=mounting(f"-t tmpfs none {data}"))

    def run(way):
        call = rig.client.submit(lambda: way(note.read_text()), resources={"GPU": 1})
        return call.result(PATIENCE)

    for way in (
        lambda x: os.path.exists(f"{x}/days/0.npy"),
        lambda x: glob.glob(f"{x}/days/*"),
        lambda x: glob.glob(f"{x[:-2]}*/days"),
        lambda x: list(Path(x).rglob("*.nc")),
        lambda x: os.access(f"{x}/days", os.R_OK),
        lambda x: subprocess.getoutput(f"ls {x}/days/*.npy | wc -l"),
        os.listdir,
    ):
        with pytest.raises(RuntimeError, match="lacks the mount"):
            run(way)
    assert not run(lambda x: os.path.exists(f"{x}/days/nowhere"))


@pytest.mark.slow
@open_bug("T91: a mount that every worker lacks looks empty")
def test_a_lone_worker_does_not_find_its_mount_empty(rig):
    data = fill(rig.folder / "data")
    rig.start()
    rig.add_worker(within=mounting(f"-t tmpfs none {data}"))
    call = rig.client.submit(os.path.isdir, data / "days")
    expect(call.exception(PATIENCE) or call.result(), "it found nothing")


@pytest.mark.slow
def test_a_lone_worker_knows_what_it_was_to_mount(rig):
    entries = {"data": "nfs4 nofail", "copy": "nfs rw", "spare": "nfs ro,noauto", "own": "xfs rw"}
    for name in entries:
        (rig.folder / name).mkdir()
    (rig.folder / "copy" / "a").touch()
    lines = [f"server:/ {rig.folder}/{name} {entry} 0 0\n" for name, entry in entries.items()]
    (table := rig.folder / "fstab").write_text("".join(lines))
    if not os.path.exists("/etc/fstab"):
        pytest.skip("there is no /etc/fstab to cover")
    rig.start()
    rig.add_worker(within=mounting(f"--bind {table} /etc/fstab"))
    first, *others = (rig.client.submit(os.path.isdir, rig.folder / x / "days") for x in entries)
    assert "lacks the mount" in str(first.exception(PATIENCE))
    assert not any(call.result(PATIENCE) for call in others)


@pytest.mark.slow
def test_and_what_systemd_was_to(rig):
    (data := rig.folder / "data").mkdir()
    (units := rig.folder / "systemd/system/remote-fs.target.wants").mkdir(parents=True)
    (units / "data.mount").write_text(f"[Mount]\nWhat=server:/\nWhere={data}\nType=nfs\n")
    if not os.path.exists("/etc/systemd"):
        pytest.skip("there is no /etc/systemd to cover")
    rig.start()
    rig.add_worker(within=mounting(f"--bind {rig.folder}/systemd /etc/systemd"))
    call = rig.client.submit(os.path.isdir, data / "days")
    assert "lacks the mount" in str(call.exception(PATIENCE))


def machine(kernel, **mounts):
    named = {"": "sda /", **mounts}
    return {f"/{x}": disk and f"{kernel} {disk}" for x, disk in named.items()}


@pytest.mark.parametrize(
    ("own", "others", "doubts"),
    [
        (machine("a"), [machine(x, data=REMOTE) for x in "bc"], ["/data"]),
        (machine("a", data="sdb /"), [machine(x, data=REMOTE) for x in "bc"], ["/data"]),
        (machine("a"), [machine("b", data=REMOTE), machine("c")], []),
        (machine("a"), [machine("b", scratch="sdb /")] * 8, []),
        (machine("a", scratch="sdb /"), [machine(x) for x in "bc"], []),
        (machine("a", scratch="0:1 /"), [machine("a", scratch="0:2 /")], []),
        (machine("a", data="0:1 /"), [machine("a")], ["/data"]),
        (machine("a"), [machine("a", data="sdb /")], ["/data"]),
        (machine("a", auto=REMOTE), [machine("b", auto=REMOTE) | {"/auto/x": REMOTE}], []),
    ],
)
def test_only_storage_that_most_others_share_is_missed(own, others, doubts):
    tables = MountTables()
    for worker, table in enumerate([own, *others]):
        tables.note(worker, table)
    assert tables.doubts(0) == doubts
    for worker, _ in enumerate(others, 1):
        tables.note(worker, {})
    assert tables.doubts(0) == []
