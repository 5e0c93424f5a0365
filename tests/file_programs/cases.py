"""Seeded programs that write files, on real processes, killed at any point.

    python -m tests.file_programs.cases FIRST LAST [FOLDER]

A case is a few tasks in one folder, and a serial run says how that must end. It may raise only
after a fault, and then only an error that names a file.
"""

import contextlib
import gzip
import os
import random
import re
import shutil
import signal
import sqlite3
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from tests.file_programs import habits
from tidegraph import Client, LocalCluster

PATIENCE = 60
FAULTS = [None] * 2 + ["executor"] * 7 + ["worker"]
HAS_CDO = bool(shutil.which("cdo") and shutil.which("ncap2"))


def draw(seed):
    chance = random.Random(seed)
    is_ordinary = chance.random() < 0.5
    among = habits.ORDINARY + habits.RISKY * (not is_ordinary)
    among = [x for x in among if HAS_CDO or x not in (habits.by_cdo, habits.by_nco)]
    tasks = {
        name: chance.sample(among, chance.randint(1, 3)) for name in "abc"[: chance.randint(1, 3)]
    }
    return is_ordinary, tasks, chance.choice(FAULTS), chance.random()


def prepared(top, tasks):
    top.mkdir()
    for name, own in tasks.items():
        for number in range(len(own)):
            (top / f"{name}{number}.old").write_text("old\n")
    return top


def meaning(path):
    """Without the times and the order that differ from run to run."""
    match path.suffix:
        case _ if path.is_dir():
            return None
        case ".log" | ".tar":
            return None
        case ".gz":
            return gzip.decompress(path.read_bytes())
        case ".lines":
            return sorted(path.read_text().splitlines())
        case ".nc":
            return subprocess.run(["cdo", "-s", "output", path], capture_output=True).stdout, (
                b"units\0\0\0\0\0\0\2\0\0\0\1K" in path.read_bytes()
            )
        case ".db":
            with contextlib.closing(sqlite3.connect(path)) as base:
                return base.execute("select * from t").fetchall()
    return path.read_bytes()


def contents(top):
    names = ((re.sub(r"part-\w+", "part", str(x.relative_to(top))), x) for x in top.rglob("*"))
    return sorted(((name, meaning(path)) for name, path in names), key=repr)


def strike(signs, fault, seconds):
    deadline = time.monotonic() + PATIENCE
    while not (begun := [*signs.glob("a-*")]) and time.monotonic() < deadline:
        time.sleep(0.001)
    time.sleep(seconds)
    _, executor, worker = begun[0].name.split("-")
    with contextlib.suppress(ProcessLookupError):
        os.kill(int(executor if fault == "executor" else worker), signal.SIGKILL)


def play(client, folder, seed):
    """Gives "right", "refused", or else what went wrong."""
    _, tasks, fault, moment = draw(seed)
    serial, ours = (prepared(folder / f"{x}{seed}", tasks) for x in ("serial", "ours"))
    (signs := folder / f"signs{seed}").mkdir()
    took = {}
    for name, own in tasks.items():
        began = time.monotonic()
        habits.perform(serial, name, own)
        took[name] = time.monotonic() - began
    futures = [client.submit(habits.perform, ours, *x, signs / "sign") for x in tasks.items()]
    if fault:
        strike(signs, fault, moment * (2 * took["a"] + 0.02))
    try:
        errors = [str(error) for x in futures if (error := x.exception(PATIENCE))]
    except TimeoutError:
        client.cancel(futures, force=True)
        return "stalled"
    if errors:
        is_fair = fault and all(str(ours) in error.partition("\n")[0] for error in errors)
        return f"refused: {errors[0]}" if is_fair else f"failed: {errors}"
    found, expected = contents(ours), contents(serial)
    return (
        "right"
        if found == expected
        else f"wrong: {[x for x in found + expected if found.count(x) != expected.count(x)]}"
    )


def outcomes(folder, seeds):
    with LocalCluster(2, slots=2) as cluster, Client(cluster, progress=False) as client:
        for seed in seeds:
            yield seed, play(client, folder, seed)
            if draw(seed)[2] == "worker":
                cluster.add_workers(1)


if __name__ == "__main__":
    counts = Counter()
    with tempfile.TemporaryDirectory(dir=(sys.argv[3:] or [None])[0]) as top:
        (Path(top) / ".tidegraph").mkdir()
        for seed, outcome in outcomes(Path(top), range(*map(int, sys.argv[1:3]))):
            is_ordinary, tasks, fault, _ = draw(seed)
            counts[("risky", "ordinary")[is_ordinary], bool(fault), outcome.partition(":")[0]] += 1
            if outcome != "right":
                names = {name: [x.__name__ for x in own] for name, own in tasks.items()}
                print(seed, is_ordinary, fault, names, outcome[:400], flush=True)
    for (kind, has_fault, outcome), count in sorted(counts.items()):
        print(kind, "with a fault" if has_fault else "with none", outcome, count)
