"""The ways in which analysts' tasks write files. Executors import this, so it is light.

Each habit is given the folder that all of a case's tasks share, and a name of its own. It is right
in a serial run and beside its neighbours, and wrong if any part of it is skipped or done twice.
"""

import fcntl
import logging
import os
import shutil
import sqlite3
import subprocess
import tempfile
import time
import uuid
from contextlib import closing

from tidegraph import keep_files
from tidegraph.runtime.executor.files.recording import unrecorded

__tidegraph_library__ = True


def _write(path, text, mode="w"):
    with open(path, mode) as file:
        file.write(text[:1])
        file.flush()
        time.sleep(0.002)
        file.write(text[1:] + "\n")


def _run(top, command):
    subprocess.run(command, shell=True, cwd=top, check=True, capture_output=True)


def skipping(top, name, count=6):
    for day in range(count):
        if not (path := top / f"{name}-{day}").exists():
            _write(path, f"day {day}")


def in_a_shared_folder(top, name):
    (top / "out").mkdir(exist_ok=True)
    skipping(top / "out", name, 40)


def with_a_log(top, name):
    (folder := top / name).mkdir(exist_ok=True)
    with closing(logging.FileHandler(folder / "run.log")) as handler:
        for day in range(36):
            handler.emit(logging.makeLogRecord({"msg": time.time()}))
            _write(folder / f"{day}", "day")
            _write(folder / "summary", f"row {day}", "a")


def overwriting(top, name):
    _write(top / f"{name}.old", "new")


def renaming(top, name):
    for day in range(3):
        if not (path := top / f"{name}-{day}").exists():
            number, draft = tempfile.mkstemp(dir=top)
            _write(number, f"day {day}")
            os.replace(draft, path)


def by_gzip(top, name):
    _run(top, f"gzip {name}.old && gunzip {name}.old.gz && gzip {name}.old")


def by_tar(top, name):
    if not (top / name).exists():
        _run(top, f"tar cf {name}.tar {name}.old && mkdir {name} && tar -C {name} -xf {name}.tar")


def by_cdo(top, name):
    for day in range(2):
        if not (top / f"{name}-{day}.nc").exists():
            _run(top, f"cdo -f nc const,{day},r2x2 {name}-{day}.nc")


def by_nco(top, name):
    if not (top / f"{name}.nc").exists():
        _run(top, f"cdo -f nc const,1,r2x2 {name}-in.nc")
        _run(top, f"ncap2 -s const=const*2 {name}-in.nc {name}.nc")
        _run(top, f"ncatted -a units,const,o,c,K {name}.nc")


def keeping(top, name):
    for day in range(4):
        if not (path := top / f"{name}-{day}").exists():
            _write(path, f"day {day}")
            keep_files(path)


def converting(top, name):
    _write(draft := top / f"{name}.draft", (top / f"{name}.old").read_text() + "converted")
    draft.rename(top / f"{name}.old")


def counting(top, name):
    _write(path := top / f"{name}.old", path.read_text() + "counted")


def appending(top, name):
    for row in range(3):
        _write(top / f"{name}.old", f"row {row}", "a")


def archiving(top, name):
    inputs = sorted(top.glob(f"{name}.old"))
    _write(top / f"{name}.all", "all " + "".join(x.read_text() for x in inputs))
    for path in inputs:
        path.unlink()


def emptying(top, name):
    with open(top / f"{name}.old", "r+") as inbox:
        _write(top / f"{name}.all", "all " + inbox.read())
        inbox.truncate(0)


def updating(top, name):
    with open(top / f"{name}.old", "r+b") as file:
        first = file.read(1)[0]
        file.seek(0)
        file.write(bytes([first + 1]))


def by_a_shells_append(top, name):
    _run(top, f"echo row >> {name}.old")


def in_a_shared_log(top, name):
    with open(top / "shared.lines", "a") as file:
        file.write(f"{name}\n")


def in_a_ledger(top, name):
    for entry in ("begun", "done"):
        with open(top / "lock", "a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            earlier = path.read_text() if (path := top / "ledger.lines").exists() else ""
            _write(path, f"{earlier}{name} {entry}")


def in_a_database(top, name):
    with closing(sqlite3.connect(top / f"{name}.db", isolation_level=None)) as base:
        base.execute("pragma synchronous = off")
        base.execute("create table if not exists t (n)")
        for row in range(3):
            base.execute("insert into t values (?)", [row])


def by_a_scratch_file(top, name):
    _write(scratch := top / "scratch", name)
    shutil.copyfile(scratch, top / name)
    scratch.unlink()


def with_random_names(top, name):
    (top / name).mkdir(exist_ok=True)
    _write(top / name / f"part-{uuid.uuid4().hex}", "part")


ORDINARY = [skipping, in_a_shared_folder, with_a_log, overwriting, renaming, by_gzip, by_tar]
ORDINARY += [by_cdo, by_nco, keeping]
RISKY = [converting, counting, appending, archiving, emptying, updating, by_a_shells_append]
RISKY += [in_a_shared_log, in_a_ledger, in_a_database, by_a_scratch_file, with_random_names]


def perform(top, name, habits, sign=None):
    if sign:
        with unrecorded():
            sign.with_name(f"{name}-{os.getpid()}-{os.getppid()}").touch()
    for number, habit in enumerate(habits):
        habit(top, f"{name}{number}")
    return name
