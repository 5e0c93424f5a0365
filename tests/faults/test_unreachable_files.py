"""No code takes a file that its worker cannot reach for a missing one, whether traced or not."""

import contextlib
import ctypes
import glob
import importlib
import os
import shutil
import subprocess
import sys
import uuid
from pathlib import Path

import dask
import dask.array as da
import pytest

from tests.bugs.marks import expect, open_bug
from tests.client.test_emptied_folders import empty_once_written, table
from tests.faults.rig import AMPLE, PATIENCE
from tests.faults.test_compared_mounts import (
    AS_IF_REMOTE,
    count,
    fill,
    in_its_namespace,
    mounting,
    note_of,
)
from tests.faults.test_undoing_machines import WITHOUT_PTRACE
from tests.support.tasks import waits_for
from tests.support.waiting import eventually
from tidegraph import TaskError, at_most_once
from tidegraph.client import own_disks
from tidegraph.filesystem import views

pytestmark = pytest.mark.slow

UNTRACED = sys.executable, "-c", WITHOUT_PTRACE


def by_c(name, path, *more):
    return getattr(ctypes.CDLL(None), name)(os.fsencode(path), *more)


def in_a_fork(path):
    if (child := os.fork()) == 0:
        try:
            open(path).close()
        finally:
            os._exit(0)
    os.waitpid(child, 0)


def run(client, *call):
    return client.submit(*call, pure=False).result(PATIENCE)


def refusing(rig, *options, within=()):
    """A worker whose /srv has data, and is no folder for data."""
    within = *mounting(f"--bind {rig.folder}/data /srv"), *within
    worker = rig.add_worker(*options, within=within)
    if "Not confined: tasks can reach all" in rig.messages():
        pytest.skip("this machine cannot confine tasks")
    return worker


def test_no_open_of_a_refused_file_passes_unnoticed(rig):
    def read(path):
        with open(path, "rb") as file, open(os.open(path, os.O_RDONLY), "rb") as other:
            return file.name, file.read() == other.read(), os.get_inheritable(file.fileno())

    def through_a_descriptor(path):
        with contextlib.suppress(OSError):
            os.open(path[1:], os.O_RDONLY, dir_fd=os.open("/", os.O_PATH))

    allowed, refused = str(fill(rig.folder / "data") / "days/0.npy"), "/srv/days/0.npy"
    rig.start(0, AMPLE, "--no-compare-mounts")
    refusing(rig)
    for look in (
        lambda x: by_c("open", x, os.O_RDONLY | os.O_CLOEXEC),
        lambda x: by_c("fopen", x, b"r"),
        through_a_descriptor,
        in_a_fork,
    ):
        with pytest.raises(RuntimeError, match=f"went on without {refused}"):
            run(rig.client, look, refused)
        run(rig.client, look, allowed)
        run(rig.client, look, "/srv/nothing")
    assert run(rig.client, read, allowed) == (allowed, True, False)


def test_an_untraced_worker_runs_no_analysts_code_while_it_refuses_reads(rig):
    def found():
        return by_c("open", "/srv/days/0.npy", 0) >= 0, os.system(f"cat {secret} >/dev/null 2>&1")

    fill(rig.folder / "data")
    rig.start(0, AMPLE, "--no-compare-mounts")
    worker, secret = refusing(rig, within=UNTRACED), rig.cluster_file
    assert run(rig.client, found) == (True, 256)
    rig.command("user", "add", "eve")
    eve = rig.connect(rig.folder / "eve.json")
    with pytest.raises(RuntimeError, match=r"may not trace.*--read-only /"):
        run(eve, found)
    assert eve.submit(da.ones(4, chunks=2).sum()).result(PATIENCE) == 4
    worker.kill()
    refusing(rig, "--read-only=/", within=UNTRACED)
    assert run(eve, found) == (True, 256)


@open_bug("N250: without tracing, code that misses nothing looks like code that does")
def test_but_it_might_run_what_uses_no_file(rig):
    rig.start()
    rig.command("user", "add", "eve")
    rig.add_worker(within=UNTRACED)
    if "read undeclared folders (no Landlock" in rig.messages():
        pytest.skip("this machine refuses no read")
    error = rig.connect(rig.folder / "eve.json").submit(lambda: 1).exception(PATIENCE)
    expect(error is None, str(error))


@pytest.mark.parametrize("how", ["imported", "shipped", "only shipped"])
def test_nor_a_module_without_its_folder(rig, monkeypatch, how):
    (project := rig.folder / "lab").mkdir()
    (project / "table").touch()
    (project / "lab_tables.py").write_text(
        "import ctypes\n"
        "def has(): return not ctypes.CDLL(None).access(f'{__file__[:-13]}table'.encode(), 0)"
    )
    has = lambda: importlib.import_module("lab_tables").has()  # noqa: E731
    if how != "only shipped":
        monkeypatch.syspath_prepend(project)
        monkeypatch.setitem(sys.modules, "lab_tables", None)
        del sys.modules["lab_tables"]
        has = importlib.import_module("lab_tables").has
    rig.start()
    rig.add_worker(within=UNTRACED)
    options = {} if how == "imported" else {"modules": [project / "lab_tables.py"]}
    first, second = (rig.connect(rig.cluster_file, **options) for _ in range(2))
    assert run(first, has)
    project.rename(rig.folder / "elsewhere")
    for _ in range(2):
        with pytest.raises(Exception, match=f"lacks {project}, and may not trace"):
            run(second, has)
    sys.modules.pop("lab_tables", None)
    assert run(second, lambda: 1) == 1


@pytest.mark.filterwarnings("ignore::tidegraph.UnsavedResultsWarning")
def test_an_untraced_job_notices_an_emptied_folder_unless_its_tasks_did_it(rig):
    rig.start()
    rig.add_worker(within=UNTRACED)
    (out := rig.folder / "out").mkdir()
    first = table(dask.delayed(os.system)("true")).to_csv(out / "a*.csv", compute=False)
    opened = waits_for(gate := rig.folder / "gate")
    wait = dask.delayed(lambda _: opened())(first)
    job = rig.client.submit(table(wait).to_csv(out / "b*.csv", compute=False))
    empty_once_written(out, gate)
    with pytest.raises(OSError, match="has gone since this job wrote it"):
        job.result(PATIENCE)
    for take in (os.remove, lambda x: os.rename(x, f"{x}.sent"), lambda x: os.system(f"gzip {x}")):
        taken = None
        for number in range(3):
            (written,) = table(taken).to_csv(out / f"{number}-*.csv", compute=False)
            taken = dask.delayed(take)(written)
        rig.client.submit(taken).result(PATIENCE)
        assert not list(out.glob("?-*.csv"))


def as_a_file_server(rig, monkeypatch, data, kind):
    """This process's machine becomes another, with that folder on a disk or exported."""
    view = views.own() | {"who": f"{uuid.uuid4().hex[:8]} mnt:[1]"}
    if kind == "disk":
        view[str(data)] = "xfs 8:17 /"
    elif kind == "export":
        (exports := rig.folder / "etab").write_text(f"{data}\t*(rw,sync)\n")
        monkeypatch.setattr(own_disks, "_EXPORTS", str(exports))
    monkeypatch.setattr(views, "own", lambda: view)
    listed = own_disks.describe(view, "")
    monkeypatch.setattr(own_disks, "describe", lambda *_: listed)
    return data.rename(rig.folder / "served")


@pytest.mark.parametrize("kind", ["disk", "export"])
def test_what_only_the_scripts_machine_has_is_not_found_missing(rig, monkeypatch, kind):
    def scratch():
        os.makedirs(own := data / "own/tmp")
        (own / "a").write_text("1")
        return os.listdir(own), (data / "optional").exists(), os.path.realpath(data / "days")

    served = as_a_file_server(rig, monkeypatch, data := fill(rig.folder / "data"), kind)
    data.mkdir()
    rig.start(1)
    looks = (
        lambda: glob.glob(f"{data}/*/0.npy"),
        lambda: list(Path(data, "days").glob("*")),
        lambda: os.path.exists(data / "days/0.npy"),
        lambda: count(note_of(data)),
        lambda: by_c("access", data / "days", 0) == 0,
        lambda: subprocess.getoutput(f"cd {data.parent}; ls da?a"),
    )
    for look in looks:
        with pytest.raises(Exception, match=f"lacks the mount {data}.*--shared"):
            run(rig.client, look)
    assert run(rig.client, scratch) == (["a"], False, f"{data}/days")
    (served / "days").rename(data / "days")
    assert all(run(rig.client, look) for look in looks)


def test_nor_is_a_disk_for_which_the_worker_has_no_folder(rig, monkeypatch):
    as_a_file_server(rig, monkeypatch, data := fill(rig.folder / "data"), "disk")
    rig.start(1)
    with pytest.raises(Exception, match=f"lacks the mount {data}"):
        run(rig.client, lambda: glob.glob(f"{data}/days/*"))
    assert not run(rig.client, (data / "optional").exists)


def test_nor_is_a_top_folder_that_the_worker_lacks(rig, monkeypatch):
    monkeypatch.setattr(own_disks, "_ROOT", str(root := rig.folder / "root"))
    (root / "opt/cuda").mkdir(parents=True), (root / "scratch").mkdir()
    as_a_file_server(rig, monkeypatch, data := fill(root / "data"), "plain")
    shutil.rmtree(root)
    rig.start(1)
    with pytest.raises(Exception, match=f"lacks the mount {data}"):
        run(rig.client, lambda: glob.glob(f"{data}/days/*"))
    assert not any(run(rig.client, (root / x).exists) for x in ("opt/cuda", "scratch"))


@open_bug("T240: the graph names no other folder of the script's machine")
def test_nor_is_any_other_folder_of_it(rig, monkeypatch):
    as_a_file_server(rig, monkeypatch, data := fill(rig.folder / "data"), "plain")
    rig.start(1)
    call = rig.client.submit(lambda: os.path.exists(data / "days"))
    expect(call.exception(PATIENCE) or call.result(), "it found nothing")


def test_nor_is_what_lies_in_its_working_folder(rig):
    script = """if True:
        import glob, os, subprocess, sys, tidegraph
        here = os.getcwd()
        looks = (
            lambda: glob.glob("*.nc"),
            lambda: os.path.exists(f"{here}/a.nc"),
            lambda: subprocess.getoutput("cat a.n? 2>&-"),
            lambda: os.path.exists("optional.cfg") or glob.glob("*.csv"),
            lambda: subprocess.check_output([sys.executable, "-c", "import csv"]),
            lambda: subprocess.check_output("echo 1 | cat; find /etc/passwd", shell=True),
        )
        with tidegraph.Client(sys.argv[1]) as client:
            for look in looks:
                error = client.submit(look).exception()
                print("cannot see" in str(error) if error else "right")
    """
    (top := rig.folder / "laptop").mkdir()
    (kernel := rig.folder / "kernel").write_text(str(uuid.uuid4()))
    within = mounting(
        f"-t tmpfs none {top} && mkdir {top}/own && cd {top}/own && touch a.nc"
        f" && mount --bind {kernel} /proc/sys/kernel/random/boot_id"
    )
    rig.start(1)
    command = [*within, sys.executable, "-c", script, rig.cluster_file]
    shown = subprocess.check_output(command, text=True, timeout=PATIENCE)
    assert shown.split() == ["True"] * 3 + ["right"] * 3


@pytest.mark.parametrize("is_serving", [False, True], ids=["a laptop", "the file server"])
def test_nor_if_the_worker_has_a_networks_folder_of_that_name(rig, monkeypatch, is_serving):
    home = fill(rig.folder / "data")
    if is_serving:
        (exports := rig.folder / "etab").write_text(f"{home}\t*(rw,sync)\n")
        monkeypatch.setattr(own_disks, "_EXPORTS", str(exports))
    view = views.own() | {"who": f"{uuid.uuid4().hex[:8]} mnt:[1]"}
    monkeypatch.setattr(views, "own", lambda: view)
    monkeypatch.chdir(home / "days")
    rig.start()
    filled = f"mkdir {home}/days && touch {home}/days/7.npy"
    rig.add_worker(within=with_a_networks(f"none {home} && {filled}"))
    assert run(rig.client, lambda: os.path.exists("7.npy") and not glob.glob("*.csv"))
    if is_serving:  # so this is the script's own folder, from which a task may have removed it
        assert not run(rig.client, lambda: os.path.exists("a.nc"))
        return
    for look in (
        lambda: os.path.exists("a.nc"),
        lambda: glob.glob("*.nc"),
        lambda: subprocess.getoutput("cat a.n? 2>&-"),
    ):
        with pytest.raises(Exception, match=f"cannot see {home}/days"):
            run(rig.client, look)


def with_a_networks(arguments):
    return *mounting(f"-t ramfs {arguments}"), sys.executable, "-P", "-c", AS_IF_REMOTE


def test_nor_what_another_network_mount_of_that_place_has(rig):
    (data := rig.folder / "data").mkdir()
    rig.start()
    rig.add_worker(within=with_a_networks(f"new:/data {data} && touch {data}/a"))
    rig.launch_worker("--resources=B=1", within=with_a_networks(f"old:/data {data}"))
    (why,) = eventually(lambda: rig.client.status().driver.lacking, PATIENCE)
    assert "old:/data here and new:/data for others" in why
    assert rig.client.gather(rig.client.map(lambda _: os.listdir(data), range(8))) == [["a"]] * 8
    rig.add_worker(within=with_a_networks(f"new:/data {data} && touch {data}/a"))
    assert rig.client.status().driver.lacking == [why]


def renamed(*names):
    """As if its ramfs were a network's, that it knew by the second name."""
    renaming = f"f = mounts._parse_mounts; mounts._parse_mounts = lambda x: f(x.replace(*{names}))"
    return sys.executable, "-P", "-c", AS_IF_REMOTE.replace("del sys", f"{renaming}\ndel sys")


def test_but_one_server_may_have_two_names(rig):
    (data := rig.folder / "data").mkdir()
    rig.start()
    first = rig.add_worker(within=with_a_networks(f"lab:/ {data} && touch {data}/a"))
    beside = "nsenter", "-U", "-m", "--preserve-credentials", f"--target={first.pid}"
    rig.add_worker("--resources=B=1", within=(*beside, *renamed(b"lab:/", b"lab-ib:/")))
    assert rig.client.submit(os.listdir, data, resources={"B": 1}).result(PATIENCE) == ["a"]


def test_and_the_script_says_which_is_meant(rig, monkeypatch):
    (data := rig.folder / "data").mkdir()
    view = views.own() | {"who": "another mnt:[1]", str(data): "~ramfs\tnew:/data"}
    monkeypatch.setattr(views, "own", lambda: view)
    rig.start()
    rig.add_worker(within=with_a_networks(f"old:/data {data}"))
    rig.launch_worker(within=with_a_networks(f"new:/data {data} && touch {data}/a"))
    error = eventually(
        lambda: rig.client.submit(os.listdir, data, pure=False).exception(), PATIENCE
    )
    assert f"lacks the mount {data}, which the client has" in str(error)


@open_bug("T313: mounts with one source are taken for one")
def test_nor_if_both_have_one_name(rig):
    (data := rig.folder / "data").mkdir()
    rig.start()
    rig.add_worker(within=with_a_networks(f"none {data} && touch {data}/a"))
    other = rig.add_worker("--resources=B=1", within=with_a_networks(f"none {data}"))
    with dask.annotate(resources={"B": 1}):
        job = rig.client.submit(dask.delayed(os.listdir)(data))
    eventually(lambda: job.done() or rig.view(other).state == "paused", PATIENCE)
    with contextlib.suppress(TaskError):
        expect(not job.done() or job.result() == ["a"], "it found nothing")


@open_bug("N312: a mount that has become read-only counts as there", varies=True)
def test_a_worker_with_a_read_only_mount_leaves_writes_to_others(rig):
    (data := rig.folder / "data").mkdir()
    rig.start()
    rig.add_worker(within=mounting(f"--bind -o ro {data} {data}"))
    rig.add_worker()
    calls = rig.client.map(lambda day: (data / str(day)).touch(), range(16))
    errors = [str(error) for call in calls if (error := call.exception(PATIENCE))]
    assert all("Read-only" in x for x in errors)
    expect(not errors, str(errors[:1]))


@pytest.mark.parametrize("kind", ["disk", "export"])
def test_an_untraced_worker_refuses_code_only_for_a_served_folder(rig, monkeypatch, kind):
    as_a_file_server(rig, monkeypatch, data := fill(rig.folder / "data"), kind)
    data.mkdir()
    rig.start()
    rig.add_worker(within=UNTRACED)
    error = rig.client.submit(lambda: 1).exception(PATIENCE)
    assert f"lacks {data}, and may not trace" in str(error) if kind == "export" else not error
    with pytest.raises(Exception, match=f"lacks.* {data}"):
        run(rig.client, lambda: os.listdir(data))


@pytest.mark.parametrize("is_the_clients", [True, False], ids=["a cover comes", "its own goes"])
def test_no_run_is_believed_whose_disk_has_left_its_container(rig, is_the_clients):
    def late_count(diary):
        diary.wait("go")
        return count(note)

    volume = fill(rig.folder / "volume")
    data = volume if is_the_clients else rig.folder / "data"
    data.mkdir(exist_ok=True)
    note = note_of(data)
    rig.start(0, AMPLE)
    worker = rig.add_worker("--no-confine", within=mounting(f"--bind {volume} {data}"))
    assert run(rig.client, count, note) == 9
    job = rig.client.submit({"wait": (late_count, rig.diary)}, "wait")
    rig.started("wait")
    in_its_namespace(worker, f"mount -t tmpfs none {data}" if is_the_clients else f"umount {data}")
    rig.diary.open("go")
    with pytest.raises(Exception, match=f"lacks the mount {data}"):
        job.result(PATIENCE)
    in_its_namespace(
        worker, f"mount --bind {volume} {data}" if data != volume else f"umount {data}"
    )
    assert run(rig.client, count, note) == 9


def test_another_jobs_mount_may_come_and_go(rig):
    (scratch := rig.folder / "scratch").mkdir()
    rig.start(0, AMPLE)
    within = mounting(f"--make-rshared / && mount --bind {scratch} {scratch}")
    worker = rig.add_worker("--no-confine", within=within)
    job = rig.client.submit({"wait": (at_most_once(lambda x: x.wait("go", 7)), rig.diary)}, "wait")
    rig.started("wait")
    in_its_namespace(worker, f"umount {scratch}")
    rig.diary.open("go")
    assert job.result(PATIENCE) == 7
    assert run(rig.client, os.listdir, scratch) == []


def test_tasks_that_may_read_everything_still_write_to_a_volume(rig):
    for name in ("volume", "data"):
        (rig.folder / name).mkdir()
    rig.start(0, AMPLE, "--no-compare-mounts")
    rig.add_worker(within=(*mounting(f"--bind {rig.folder}/volume {rig.folder}/data"), *UNTRACED))
    run(rig.client, (rig.folder / "data/new").touch)
    assert os.listdir(rig.folder / "volume") == ["new"]
