"""Undoing on confined workers, when machines, the scheduler, the disk or tracing itself fail."""

import contextlib
import errno
import os
import re
import subprocess
import sys
from pathlib import Path

import dask.array as da
import pytest

from tests.bugs.marks import expect
from tests.faults import half_writers
from tests.faults.half_writers import by_a_program, is_named, text, tree, unless_there, values
from tests.faults.rig import AMPLE, PATIENCE
from tests.support.tasks import Gate
from tests.support.waiting import eventually
from tidegraph import TaskError, wait
from tidegraph.eventlog.reader import find_logs
from tidegraph.eventlog.replay import Replay, check
from tidegraph.protocol.begun import ChangeLog, Stage
from tidegraph.runtime.executor.files import system_calls
from tidegraph.runtime.executor.files.recording import unrecorded

crash = half_writers.crash

WITHOUT_PTRACE = """
import os, sys
from tidegraph.runtime.confinement import privileges
ptrace = {"x86_64": 101, "aarch64": 117}[os.uname().machine]
privileges.install([(0x20, 0), (0x15, ptrace, 2, 3), (6, 0x50001), (6, 0x7FFF0000)])
os.environ["TIDEGRAPH_ALLOW_UNTRACED"] = "1"
os.execv(sys.argv[1], sys.argv[1:])
"""


def night(top, midway):
    """A bit of everything that can be undone. It is wrong to do any of it twice, or in part."""
    if not (out := top / "out").exists():
        out.mkdir()
        for day in range(50):
            text(out / str(day), bool)
        (top / "status").write_text((top / "status").read_text() + " new")
        (top / "input").rename(top / "used")
        (top / "stale").unlink()
        with open(top / "manifest", "a") as manifest:
            print("night", file=manifest)
        text(out / "last", midway)


def prepared(top):
    top.mkdir()
    for name in ("status", "input", "stale", "manifest"):
        (top / name).write_text(name)
    return top


def serially(tmp_path):
    night(top := prepared(tmp_path / "serial"), bool)
    return tree(top)


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["death", "death and restart", "restart and death", "silence"])
def test_a_run_is_undone_whatever_becomes_of_its_machine(rig, diary, fault):
    rig.start(1, 4 if fault == "silence" else AMPLE)
    top, (first,) = prepared(rig.folder / "data"), rig.workers
    future = rig.client.submit(night, top, lambda: diary.wait("gate"))
    eventually(diary.runs, PATIENCE)
    rig.add_worker()
    if fault == "restart and death":
        rig.restart()
        rig.await_state(first, "active")
    if fault == "death and restart":
        rig.scheduler.kill()
    first.freeze() if fault == "silence" else first.kill()
    if fault == "death and restart":
        rig.start_scheduler()
    eventually(lambda: len(diary.runs()) > 1 or future.done(), PATIENCE)
    diary.open("gate")
    future.result(PATIENCE)
    first.thaw()  # and it finishes its last file
    eventually(lambda: not os.path.exists(f"/proc/{diary.runs()[0].executor}"), PATIENCE)
    assert tree(top) == serially(rig.folder)
    rig.restart()
    eventually(lambda: rig.client.list_aside(), PATIENCE)
    (aside,) = rig.client.list_aside()
    assert aside.total == 53
    logs = [x for x in find_logs(rig.folder, of_files_too=True) if x.kind == "files"]
    assert sum(check(log).steps for log in logs) > 50


@pytest.mark.slow
def test_no_change_is_made_while_the_scheduler_is_away(rig, diary):
    def write():
        diary.wait("gate")
        diary.note()
        text(rig_folder / "day", bool)

    rig.start(1)
    rig_folder = rig.folder
    future = rig.client.submit(write)
    eventually(diary.runs, PATIENCE)
    rig.scheduler.kill()
    diary.open("gate")
    run = eventually(lambda: diary.runs()[1:], PATIENCE)[0]
    eventually(lambda: "tracing stop" in Path(f"/proc/{run.executor}/status").read_text())
    rig.launch_worker().kill()  # which takes a while
    assert not (rig.folder / "day").exists()
    rig.start_scheduler()
    future.result(PATIENCE)
    assert values(text, rig.folder / "day") == [1, 1] and len(diary.runs()) == 2


@pytest.mark.slow
def test_it_needs_no_privileges(rig, crash):
    ordinary = "unshare", "--map-user=65534", "--map-group=65534"
    if not os.geteuid() and subprocess.run([*ordinary, "true"], capture_output=True).returncode:
        pytest.skip("this machine gives no user namespaces")
    rig.start()
    rig.add_worker(within=() if os.geteuid() else ordinary)
    status = rig.client.submit(Path("/proc/self/status").read_text).result(PATIENCE)
    assert "CapEff:\t0000000000000000" in status and "TracerPid:\t0" not in status
    rig.client.submit(night, top := prepared(rig.folder / "data"), crash).result(PATIENCE)
    assert tree(top) == serially(rig.folder)


@pytest.mark.slow
@pytest.mark.parametrize("options", [{}, {"retries": 1}, {"side_effects": False}], ids=str)
def test_where_tracing_is_refused_only_a_repeatable_task_runs_again(rig, crash, options, capfd):
    def once():
        if not (marker := rig_folder / "marker").exists():
            marker.touch()
            crash()
        return 1

    rig.start()
    rig_folder = rig.folder
    rig.add_worker(within=(sys.executable, "-c", WITHOUT_PTRACE))
    assert rig.client.submit(abs, -1).result(PATIENCE) == 1
    rig.command("status")
    assert "Files are not watched on worker 1" in capfd.readouterr().out
    if options:
        assert rig.client.get({"a": (once,)}, "a", **options) == 1
    else:
        with pytest.raises(TaskError, match=r"cannot watch files.*retries, or side_effects=False"):
            rig.client.get({"a": (once,)}, "a")


def unless_listed(write, path, midway):
    if path.name not in os.listdir(path.parent):
        write(path, midway)


@pytest.mark.slow
def test_where_tracing_is_refused_own_code_needs_a_waiver(rig, capfd):
    rig.start()
    rig.add_worker("--no-allow-untraced", within=(sys.executable, "-c", WITHOUT_PTRACE))
    future = rig.client.submit(unless_listed, by_a_program, rig.folder / "day", bool)
    assert re.search(
        "was refused.*may not trace.*--allow-untraced", str(future.exception(PATIENCE))
    )
    assert not (rig.folder / "day").exists()
    assert rig.client.submit(da.ones(4, chunks=2).sum()).result(PATIENCE) == 4
    rig.command("status")
    assert "--allow-untraced" in "".join(capfd.readouterr().out.split())


@pytest.mark.slow
def test_even_then_a_modules_drawn_name_is_refused(rig, monkeypatch):
    (rig.folder / "scratchy.py").write_text(
        "import os\nNAME = f'scratch_{os.getpid()}'\ndef use():\n    open(NAME, 'w').close()"
    )
    monkeypatch.syspath_prepend(rig.folder)
    rig.start()
    rig.add_worker(within=(sys.executable, "-c", WITHOUT_PTRACE))
    error = rig.client.submit(__import__("scratchy").use).exception(PATIENCE)
    del sys.modules["scratchy"]
    assert "could not take turns at a file that is named after scratchy.NAME" in str(error)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("unless", "write"),
    [
        (unless_there, text),
        (unless_there, by_a_program),
    ],
)
def test_where_tracing_is_refused_no_later_job_skips_a_half_written_file(rig, crash, unless, write):
    rig.start()
    rig.add_worker(within=(sys.executable, "-c", WITHOUT_PTRACE))
    arguments = unless, write, rig.folder / "day", crash
    assert "cannot watch files" in str(rig.client.submit(*arguments).exception(PATIENCE))
    error = rig.client.submit(*arguments).exception(PATIENCE)
    is_right = is_named(rig.folder / "day", error) or values(text, rig.folder / "day") == [1, 1]
    expect(is_right, "half a file was skipped")


@pytest.mark.slow
@pytest.mark.parametrize("write", [text, half_writers.by_netcdf4, by_a_program])
def test_where_tracing_is_refused_half_a_file_is_named_and_finished_ones_are_not(rig, crash, write):
    rig.start()
    rig.add_worker(within=(sys.executable, "-c", WITHOUT_PTRACE))
    first, second, submit = rig.folder / "first", rig.folder / "second", rig.client.submit

    def both():
        unless_there(write, first, int)
        unless_there(write, second, crash)

    assert submit(both).exception(PATIENCE)
    assert is_named(second, submit(both).exception(PATIENCE))
    assert is_named(second, submit(second.read_bytes).exception(PATIENCE))
    submit(first.read_bytes).result(PATIENCE)
    if write is by_a_program:  # whose writing nothing sees
        second.unlink()
    submit(write, second, int).result(PATIENCE)
    submit(both).result(PATIENCE)
    kind = text if write is by_a_program else write
    assert values(kind, first) == values(kind, second) == [1, 1]


@pytest.mark.slow
def test_where_tracing_is_refused_a_programs_renamed_file_may_be_skipped(rig, crash):
    def renamed(path, then):
        by_a_program(draft := path.with_suffix(".tmp"), int)
        draft.rename(path)
        then()

    rig.start()
    rig.add_worker(within=(sys.executable, "-c", WITHOUT_PTRACE))
    rig.client.submit(unless_there, renamed, rig.folder / "day", crash, retries=1).result(PATIENCE)
    assert values(text, rig.folder / "day") == [1, 1]


def archive(folder, then):
    parts = sorted(folder.glob("*.part"))
    (folder / "all").write_text("".join(map(Path.read_text, parts)))
    for part in parts:
        part.unlink()
    return then()


@pytest.fixture
def parts(tmp_path_factory):
    folder = tmp_path_factory.mktemp("parts")
    for name in "ab":
        (folder / f"{name}.part").write_text(name)
    return folder


def stages_in(rig):
    """Of every log that the scheduler has saved."""
    logs = [x for x in find_logs(rig.folder, of_files_too=True) if x.kind == "files"]
    steps = (step for log in logs for step in Replay(log))
    return {x.stage for step in steps for x in step.instructions if type(x) is ChangeLog}


@pytest.mark.slow
@pytest.mark.parametrize("restarts", [False, True])
def test_a_run_that_is_lost_as_it_returns_is_undone(rig, parts, tmp_path_factory, restarts):
    gate = Gate(tmp_path_factory.mktemp("gate"))
    rig.start()
    worker = rig.add_worker(link=True)
    future = rig.client.submit(archive, parts, gate)
    gate.executor()
    worker.link.down.allowance = 0  # so the scheduler hears, and the worker does not
    gate.open()
    eventually(lambda: Stage.RETURNED in stages_in(rig), PATIENCE)
    worker.kill()
    worker.link.heal()
    if restarts:
        rig.restart()
    rig.add_worker()
    future.result(PATIENCE)
    assert tree(parts) == {"all": b"ab"}


@pytest.mark.slow
def test_a_rerun_that_is_lost_as_it_returns_keeps_its_files(rig, parts, tmp_path_factory, crash):
    gate = Gate(tmp_path_factory.mktemp("gate"))
    rig.start()
    worker = rig.add_worker(link=True)
    future = rig.client.submit(archive, parts, lambda: (crash(), gate()))
    gate.executor()
    worker.link.down.allowance = 0
    gate.open()
    eventually(lambda: Stage.RETURNED in stages_in(rig), PATIENCE)
    worker.kill()
    worker.link.heal()
    rig.add_worker()
    assert re.search(r"a\.part.* cannot be undone", str(future.exception(PATIENCE)))
    assert tree(parts) == {"all": b"ab"}


@pytest.mark.slow
def test_what_a_run_has_kept_goes_once_its_result_has_come(rig, parts):
    witness = os.open(parts / "a.part", os.O_RDONLY)
    rig.start(1)
    future = rig.client.submit(archive, parts, int)
    assert future.result(PATIENCE) == 0
    eventually(lambda: not os.fstat(witness).st_nlink, PATIENCE)
    os.close(witness)


@pytest.mark.slow
def test_a_run_whose_result_is_lost_is_undone_or_not_repeated(rig, parts):
    rig.start()
    worker = rig.add_worker()
    future = rig.client.submit(archive, parts, lambda: bytes(1 << 20))
    wait([future], PATIENCE)
    worker.kill()
    rig.add_worker()
    with contextlib.suppress(TaskError):
        rig.client.submit(len, future).result(PATIENCE)
        expect(tree(parts) == {"all": b"ab"}, "the archive is empty, and its parts have gone")


@pytest.mark.slow
@pytest.mark.parametrize("lack", ["size=1m", "nr_inodes=200"])
@pytest.mark.parametrize("only_appends", [False, True])
def test_on_a_full_disk_a_run_is_undone_or_its_files_are_named(rerun, rig, lack, only_appends):
    def append():
        with open(disk / "ledger", "a") as ledger:
            ledger.write("1")
        if not (disk / "ballast0").exists():
            fill_and_crash()

    def fill_and_crash():
        with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
            for number in range(999):
                with unrecorded():
                    (disk / f"ballast{number}").write_bytes(bytes(1 << 14))
        os._exit(1)

    namespace = "unshare", "--map-root-user", "--mount"
    if subprocess.run([*namespace, "true"], capture_output=True).returncode:
        pytest.skip("this machine gives no mount namespaces")
    if rerun(*namespace):
        return
    (disk := rig.folder / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", lack, "tmpfs", disk], check=True)
    rig.start(1)
    if only_appends:
        (disk / "ledger").write_text("0")
        assert is_named("ledger", rig.client.submit(append).exception(PATIENCE))
        assert (disk / "ledger").read_text() == "01"
        return
    error = rig.client.submit(night, top := prepared(disk / "data"), fill_and_crash).exception(
        PATIENCE
    )
    assert is_named("/out", error)
    assert (top / "status").read_text() == "status new" and len(os.listdir(top / "out")) == 51
    assert is_named(
        "last", rig.client.submit(unless_there, text, top / "out/last", bool).exception()
    )


@pytest.mark.parametrize(
    ("machine", "header"),
    [("x86_64", "x86_64-linux-gnu/asm/unistd_64.h"), ("aarch64", "asm-generic/unistd.h")],
)
def test_the_calls_have_the_kernels_numbers(machine, header):
    if not (path := Path("/usr/include", header)).exists():
        pytest.skip("needs the kernel's headers")
    defined = dict(re.findall(r"#define __NR(?:3264)?_(\w+) (\d+)", path.read_text()))
    defined.setdefault("newfstatat", defined.get("fstatat"))
    calls = system_calls.MACHINES[machine].calls
    wanted = defined.keys() & system_calls.MACHINES["x86_64"].calls.keys()
    assert calls == {name: int(defined[name]) for name in wanted}
