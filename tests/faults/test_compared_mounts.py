"""With no folder declared, no task runs on a worker that lacks a mount which another party has."""

import contextlib
import ctypes
import glob
import importlib
import os
import subprocess
import sys
import uuid
from pathlib import Path

import dask
import dask.array as da
import numpy as np
import pyarrow.fs as arrow
import pytest
import xarray as xr

from tests.faults.network import require_namespaces
from tests.faults.rig import AMPLE, PATIENCE
from tests.faults.test_undoing_machines import WITHOUT_PTRACE
from tests.support.waiting import eventually
from tidegraph import TaskError, UnmetResourcesWarning, at_most_once
from tidegraph.graph import mounts, views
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


def count(note):
    """In a way that no hook sees."""
    chosen = arrow.FileSelector(f"{note.read_text()}/days", allow_not_found=True)
    return len(arrow.LocalFileSystem().get_file_info(chosen))


def note_of(data):
    (note := data.parent / "note").write_text(str(data))
    return note


def by_compiled_code(client, days):
    note = note_of(days.parent)
    return each_day(client, lambda _: count(note) == len(DAYS) + 1)


def in_its_namespace(worker, script):
    entering = "nsenter", f"--target={worker.pid}", "--user", "--mount", "--preserve-credentials"
    subprocess.run([*entering, "sh", "-c", script], check=True)


@pytest.mark.slow
@pytest.mark.parametrize("lacking", [1, 3])
def test_own_code_goes_elsewhere_with_no_retry(rig, lacking, monkeypatch):
    monkeypatch.chdir(".")
    monkeypatch.syspath_prepend(rig.folder)
    data = fill(rig.folder / "data")
    monkeypatch.setenv("DAYS_IN", str(data / "days"))
    rig.start()
    sick = rig.add_workers(lacking, within=mounting(f"-t tmpfs none {data}"))
    sound = rig.add_worker()
    for job in (
        *(by_compiled_code, delayed_loads, futures, patterns, blocks, through_a_link, from_above),
        *(by_a_program, in_a_module, skipping_what_exists, only_once, new_files),
        *(from_other_tasks, from_a_variable, relative_paths, from_home),
    ):
        if job is from_home:
            monkeypatch.setenv("HOME", str(data))
        assert job(rig.client, data / "days") == len(DAYS), job
        for made in rig.folder.glob("?.out"):
            made.unlink()
    assert {(rig.view(x).state, rig.view(x).finished) for x in sick} == {("paused", 0)}
    assert rig.view(sound).state == "active"


@pytest.mark.slow
def test_a_task_that_cannot_move_says_why_and_waits_for_the_mount(rig):
    data = fill(rig.folder / "data")
    rig.start(1)
    sick = rig.launch_worker("--resources=GPU=1", within=mounting(f"-t tmpfs none {data}"))
    eventually(lambda: rig.client.status().driver.lacking, PATIENCE)
    with dask.annotate(resources={"GPU": 1}):
        job = rig.client.submit(dask.delayed(count)(note_of(data)))
    why = f"lacks the shared folder {data}.*--shared"
    with pytest.warns(UnmetResourcesWarning, match=why), pytest.raises(TimeoutError):
        eventually(lambda: any("lacks" in x.text for x in list(job._remote.notices)), PATIENCE)
        job.result(1)
    in_its_namespace(sick, f"umount {data}")
    assert job.result(PATIENCE) == len(DAYS) + 1


@pytest.mark.slow
@pytest.mark.parametrize("cover", ["-t tmpfs none", "--bind {}/empty"])
def test_a_lone_worker_does_not_find_its_mount_empty(rig, cover):
    data = fill(rig.folder / "data")
    (rig.folder / "empty").mkdir()
    rig.start()
    worker = rig.add_worker(within=mounting(f"{cover.format(rig.folder)} {data}"))
    with pytest.raises(RuntimeError, match=f"lacks the mount {data}, which the client.*--shared"):
        rig.client.submit(count, note_of(data)).result(PATIENCE)
    in_its_namespace(worker, f"umount {data}")
    assert rig.client.submit(count, note_of(data)).result(PATIENCE) == len(DAYS) + 1


@pytest.mark.slow
@pytest.mark.parametrize("is_near", [True, False], ids=["beside the worker", "on the file server"])
def test_a_clients_disk_that_every_worker_lacks_is_not_found_empty(rig, is_near):
    (data := rig.folder / "data").mkdir()
    (kernel := rig.folder / "kernel").write_text(str(uuid.uuid4()))
    elsewhere = "" if is_near else f"&& mount --bind {kernel} /proc/sys/kernel/random/boot_id"
    within = mounting(f"-t tmpfs none {data} && touch {data}/a {elsewhere}")
    script = (
        "import os, sys, tidegraph\nwith tidegraph.Client(sys.argv[1]) as client:\n"
        "    call = client.submit(os.listdir, sys.argv[2])\n"
        "    print(call.exception() or call.result())"
    )
    rig.start(1)
    command = [*within, sys.executable, "-c", script, rig.cluster_file, data]
    shown = subprocess.check_output(command, text=True, timeout=PATIENCE)
    assert "lacks the mount" in shown


@pytest.mark.slow
def test_all_workers_serve_a_cluster_that_says_it_shares_nothing(rig):
    def meet(diary, own, other):
        diary.open(own)
        return diary.wait(other, 1)

    data = fill(rig.folder / "data")
    rig.start()
    sick = rig.add_worker(within=mounting(f"-t tmpfs none {data}"))
    rig.add_worker()
    rig.await_state(sick, "paused")
    rig.restart("--no-compare-mounts")
    both = {"a": (meet, rig.diary, "x", "y"), "b": (meet, rig.diary, "y", "x")}
    assert list(rig.client.submit(both, ["a", "b"]).result(PATIENCE)) == [1, 1]


AS_IF_REMOTE = """
import re, runpy, sys, tidegraph.graph.mounts as mounts
mounts._REMOTE = re.compile(b" - ramfs ")
del sys.argv[1:4]
runpy.run_module("tidegraph", run_name="__main__")
"""


@pytest.mark.slow
@pytest.mark.parametrize("goes", [True, False], ids=["its own goes", "another's comes"])
def test_a_run_is_believed_unless_a_networks_mount_went_meanwhile(rig, goes):
    (data := rig.folder / "data").mkdir()
    within = *mounting(f"-t ramfs none {data}"), sys.executable, "-P", "-c", AS_IF_REMOTE
    rig.start(0, AMPLE)
    worker = rig.add_worker(within=within if goes else ())
    job = rig.client.submit({"wait": (at_most_once(lambda x: x.wait("go", 7)), rig.diary)}, "wait")
    rig.started("wait")
    if goes:
        in_its_namespace(worker, f"umount -l {data}")
        rig.diary.open("go")
        with pytest.raises(TaskError):
            job.result(PATIENCE)
    else:
        other = rig.add_worker(within=within)
        rig.await_state(worker, "paused")
        rig.diary.open("go")
        assert job.result(PATIENCE) == 7
        other.kill()
    rig.await_state(worker, "active")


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


@pytest.mark.slow
def test_no_program_or_compiled_code_finds_a_refused_folder_empty(rig):
    def by_c():
        found = ctypes.create_string_buffer(256)
        return ctypes.CDLL(None).glob(b"/srv/days/*", 0, None, found)

    def run(*call):
        return rig.client.submit(*call, pure=False).result(PATIENCE)

    def from_there(*command):
        with contextlib.suppress(ImportError):
            sys.path.append("/srv/days")
            importlib.import_module("no_such_module")
        sys.path.remove("/srv/days")
        return subprocess.check_output(command, cwd="/srv/days")

    data = fill(rig.folder / "data")
    (note := rig.folder / "note").write_text("/srv/days")
    rig.start(0, AMPLE, "--no-compare-mounts")
    rig.add_worker(within=mounting(f"--bind {data} /srv"))
    if "Not confined: tasks can reach all" in rig.messages():
        pytest.skip("this machine cannot confine tasks")
    commands = f"ls $(cat {note}) | wc -l", f"cat $(cat {note})/0.npy | wc", "cd /srv; echo */*"
    for call in (by_c,), *((subprocess.getoutput, x) for x in commands):
        with pytest.raises(RuntimeError, match="went on without /srv"):
            run(*call)
    assert run(subprocess.getoutput, "echo /srv/days; cat /srv/nothing 2>&-") == "/srv/days"
    assert run(from_there, sys.executable, "-c", "import json; print(1)") == b"1\n"
    assert run(from_there, "find", str(note), "-printf", "1") == b"1"


def opened_by_c():
    return ctypes.CDLL(None).open(b"/srv/days/0.npy", os.O_RDONLY) >= 0


@pytest.mark.slow
@pytest.mark.parametrize("command", ["ls /srv/days", "cd /; ls sr?/days", ""])
def test_what_no_hook_sees_of_a_refused_folder(rig, command):
    data = fill(rig.folder / "data")
    untraced = (sys.executable, "-c", WITHOUT_PTRACE) * bool(command)
    rig.start(0, AMPLE, "--no-compare-mounts")
    rig.add_worker(within=(*mounting(f"--bind {data} /srv"), *untraced))
    if "Not confined: tasks can reach all" in rig.messages():
        pytest.skip("this machine cannot confine tasks")
    listed = lambda: "0.npy" in subprocess.getoutput(f"{command} 2>&-")  # noqa: E731
    call = rig.client.submit(listed if command else opened_by_c)
    assert call.result(PATIENCE) if command else "went on without" in str(call.exception(PATIENCE))


BY_HAND = "nfs 0:9 / rw,vers=3,mountaddr=192.0.2.1,mountvers=3"
LAB = f"/lab {BY_HAND}", f"/lab/x {BY_HAND}"


def machine(kernel, *entries):
    """Each is a mount point, a kind, and perhaps a device, the part that it shows, and options."""

    def line(point, kind, device="0:9", root="/", options="rw"):
        return f"1 1 {device} {root} {point} rw - {kind} {device}:{point} {options}\n"

    table = "".join(line(*x.split()) for x in ("/ ext4 8:1", *entries))
    view = views._described(mounts._parse_mounts(table.encode()), ("/spill",))
    return view | {"who": f"{kernel} {uuid.uuid4()}"}


@pytest.mark.parametrize(
    ("own", "others", "lacking"),
    [
        (machine("a"), [machine(x, "/data nfs4") for x in "bc"], ["/data"]),
        (machine("a", "/data xfs"), [machine(x, "/data nfs4") for x in "bc"], ["/data"]),
        (machine("a"), [machine("b", "/data lustre"), machine("c")], ["/data"]),
        (machine("a", "/data nfs"), [machine("b", "/data nfs4")], []),
        (machine("a"), [machine("b", "/scratch xfs")] * 8, []),
        (machine("a", "/scratch xfs"), [machine(x) for x in "bc"], []),
        (machine("a", "/scratch tmpfs 0:1"), [machine("a", "/scratch tmpfs 0:2")], []),
        (machine("a", "/spill tmpfs"), [machine("a")], []),
        (machine("a", "/data tmpfs"), [machine("a")], ["/data"]),
        (machine("a"), [machine("a", "/data tmpfs")], []),
        (machine("a"), [machine("a", "/data xfs")], ["/data"]),
        (machine("a"), [machine("a", "/data ext4 8:1 /data")], []),
        (machine("a", "/auto autofs"), [machine("b", "/auto autofs", "/auto/x nfs")], []),
        (machine("a", "/auto autofs"), [machine("b", "/auto/x nfs")], []),
        (machine("a"), [machine("b", "/auto autofs", "/auto/x nfs")], ["/auto"]),
        (machine("a", "/lab nfs"), [machine("b", "/lab nfs", "/lab/x nfs")], []),
        (machine("a", "/lab nfs"), [machine("b", "/lab nfs", "/lab/x lustre")], ["/lab/x"]),
        (machine("a", "/lab nfs"), [machine("b", "/lab nfs", "/lab/x nfs other")], ["/lab/x"]),
        (machine("a", "/lab nfs"), [machine("b", "/lab nfs", f"/lab/x {BY_HAND}")], ["/lab/x"]),
        (machine("a", *LAB), [machine("b", *LAB)], []),
        (machine("a", *LAB), [machine("b", *LAB, "/lab/x/y nfs")], []),
        (machine("a", *LAB), [machine("b", *LAB, f"/lab/x/y {BY_HAND}")], ["/lab/x/y"]),
        (machine("a", "/lab nfs"), [machine("b", "/lab/x nfs")], []),
        (machine("a", "/ nfs"), [machine("b", "/ nfs", "/data nfs")], ["/data"]),
        (machine("a"), [machine("b", "/bob fuse.sshfs 0:9 / rw,user_id=4711")], []),
        (machine("a"), [machine("b", "/s3 fuse 0:9 / rw,user_id=4711,allow_other")], ["/s3"]),
        (machine("a"), [machine("b", "/efi autofs", "/run/user/1/gvfs fuse.gvfsd-fuse")], []),
    ],
)
def test_only_storage_that_others_could_share_is_missed(own, others, lacking):
    tables = MountTables()
    told = [tables.note(worker, view) for worker, view in enumerate([own, *others])]
    assert views.lacking(own, tables.others(0)) == lacking
    assert 0 in told[1] or not lacking
    for worker, _ in enumerate(others, 1):
        tables.note(worker, {})
    assert views.lacking(own, tables.others(0)) == []


def test_a_client_on_another_machine_is_a_witness_only_of_a_networks_storage():
    client, is_empty = machine("b", "/data nfs", "/home xfs", "/ram tmpfs"), lambda _: True
    assert views.lacking_for_client(machine("a", "/scratch tmpfs"), client, is_empty) == ["/data"]
    assert not views.lacking_for_client(machine("a", "/data nfs", "/x nfs"), client, is_empty)
