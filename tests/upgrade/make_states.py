"""Have earlier releases write the states beside this file: ``python -m tests.upgrade.make_states``.

There is no reason to run it again, except to add a case. The releases come from git's history.
The clusters' key is all zeros, and the files that hold credentials are left out.
Jobs hold bytecode, so run it with each Python that the tests use.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import pandas as pd
import xarray as xr

from tidegraph import Client
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.credentials import ADMIN, Credential

HERE = Path(__file__).absolute().parent
HOME = Path("/tmp/lab")  # where the clusters ran
KEY = Credential(ADMIN, bytes(32), bytes(32))
CASES = {
    "stopped": ("e273d4d", []),
    "mirrored": ("e273d4d", ["--state-dir=state", "--state-mirror=mirror"]),
    "killed": ("e273d4d", ["--checkpoint-dir=checkpoints"]),
    "unfinished": ("e273d4d", []),
    "unfinished-killed": ("e273d4d", []),
    "format-1": ("b0425c1", []),
    "datasets": ("af1c33f2", []),
    "datasets-killed": ("af1c33f2", []),
    "datasets-saved": ("af1c33f2", ["--checkpoint-dir=checkpoints"]),
    "sentinels": ("af1c33f2", []),
    "datasets-4": ("2cd11efb", []),
    "datasets-4-killed": ("2cd11efb", []),
    "datasets-4-saved": ("2cd11efb", ["--checkpoint-dir=checkpoints"]),
    "midway-4": ("2cd11efb", []),
    "writing-4": ("2cd11efb", []),
    "survey-4": ("2cd11efb", []),
    "register-4": ("2cd11efb", []),
    "datasets-5": ("f2495060", []),
    "datasets-5-killed": ("f2495060", []),
    "datasets-5-saved": ("f2495060", ["--checkpoint-dir=checkpoints"]),
    "datasets-5-drained": ("f2495060", []),
    "midway-5": ("f2495060", []),
    "writing-5": ("f2495060", []),
    "survey-5": ("f2495060", []),
    "register-5": ("f2495060", []),
    "specimens-4": ("2cd11efb", []),
    "specimens-5": ("f2495060", []),
}
LATER = "2cd11efb", "f2495060"  # the releases that are tried with every Python and every script
ALONE = {"survey": "surveyor.py", "register": "registrar.py", "specimens": "specimens.py"}
SCRIPTS = "publisher.py", "modeller.py", "sentinel_script.py", *ALONE.values()
PYTHON = "{}.{}".format(*sys.version_info)


def archive_of(case: str) -> Path:
    """For this Python."""
    return HERE / (f"{case}.tar.xz" if PYTHON == "3.11" else f"{case}-py{PYTHON}.tar.xz")


@dataclass
class Station:
    name: str
    height: float


class Readings(list):
    pass


def collections() -> dict:
    """One of each kind, since a job keeps a pickle of how its outputs become its result."""
    x = da.arange(6000, chunks=((1000, 1000, 3990, 10),), dtype="f8") % 7
    frame = dd.from_pandas(pd.DataFrame({"k": [1, 2, 3] * 20, "v": range(60)}), npartitions=3)
    return {
        "array": x,
        "rechunk": da.ones((40, 40), chunks=(1, 40)).rechunk((40, 1)).sum(axis=0),
        "dataset": xr.Dataset({"t": ("time", x)}).coarsen(time=10).mean(),
        "frame": frame.groupby("k").v.sum(),
        "bag": db.from_sequence(range(10), npartitions=3).map(abs),
        "none": dask.delayed(time.sleep)(0),
        "classes": dask.delayed(lambda: (Station("Hoher Berg", 3.1), Readings([1, 2])))(),
    }


def _command(*arguments: str) -> subprocess.Popen:
    return subprocess.Popen([sys.executable, "-m", "tidegraph", *arguments])


def _scheduler(options: list[str]) -> subprocess.Popen:
    epoch = ClusterFile.read("cluster.json").epoch
    process = _command("scheduler", *options)
    while ClusterFile.read("cluster.json").epoch == epoch:
        time.sleep(0.1)
    return process


def _run_jobs(prefix: str) -> dict[str, str]:
    with Client("ada.json", progress=False) as client:
        jobs = {name: client.submit(x, detach=True) for name, x in collections().items()}
        kept = client.persist(da.arange(10, chunks=5))
        jobs["reader"] = client.submit(kept.sum(), detach=True)
        jobs["call"] = client.submit(pow, 2, 10, detach=True)
        jobs["failed"] = client.submit({"bad": (int, "x")}, "bad", detach=True)
        jobs["freed"] = client.submit({"x": (bytes, 9000)}, "x", detach=True)
        while not all(job.done() for job in jobs.values()):
            time.sleep(0.1)
        jobs["freed"].cancel()
        return {prefix + name: job.id for name, job in jobs.items()}


def write_half(path: str) -> None:
    with open(path, "w") as file:
        file.write("half")
        file.flush()
        time.sleep(600)


def gated(number: int, gate: str) -> int:
    while number >= 4 and os.path.exists(gate):
        time.sleep(0.1)
    return number**2


def _stop_midway(worker: subprocess.Popen) -> dict[str, str]:
    """Leave a half-written file, a job that has made some of its values, and a client's graph."""
    (gate := Path("gate").absolute()).touch()
    client = Client("ada.json", progress=False)
    client.submit({"x": (write_half, f"{HOME}/day.txt")}, "x")
    squares = [dask.delayed(gated)(number, str(gate)) for number in range(8)]
    job = client.submit(dask.delayed(sum)(squares), detach=True)
    while not (os.path.exists("day.txt") and job.progress().done):
        time.sleep(0.1)
    worker.send_signal(signal.SIGSTOP)
    return {"midway": job.id}


def _leave_writers() -> dict[str, str]:
    """2cd11efb conceals the fences of a graph with the analyst's own code."""
    x = da.arange(8, chunks=4)
    with Client("ada.json", progress=False) as client:
        broken = x.map_blocks(lambda block: block[9], meta=x._meta)
        jobs = {"failed": client.submit(broken.to_zarr("failed", compute=False), detach=True)}
        while not jobs["failed"].done():
            time.sleep(0.1)
        for name, array in {"plain": x, "long": x.map_blocks(lambda block: block)}.items():
            write = array.to_zarr(name, compute=False)
            with dask.annotate(resources={"GPU": 1}):
                jobs[name] = client.submit(write, detach=True)
        return {name: job.id for name, job in jobs.items()}


def write_state(case: str) -> None:
    """This runs on the earlier release."""
    ClusterFile("127.0.0.1:0", KEY).write("cluster.json")
    kind = case.split("-")[0]
    # Or its jobs would need the mounts of the machine that made it.
    anywhere = ["--no-compare-mounts"] * (CASES[case][0] == "f2495060")
    scheduler = _scheduler([*CASES[case][1], *anywhere])
    worker = _command("worker", "--no-confine", f"--slots={6 if kind == 'midway' else 1}")
    try:
        for edit in ("add ada --weight 2", "add bob", "revoke bob"):
            assert _command("user", *edit.split()).wait() == 0
        has_datasets = kind == "datasets"
        jobs = _run_jobs("") if has_datasets or case in ("stopped", "mirrored", "killed") else {}
        if has_datasets:
            assert _command("user", "add", "grace").wait() == 0
            if case.endswith("drained"):  # so that it publishes what cannot be made again
                Path("checkpoints").mkdir()
            subprocess.run([sys.executable, HERE / "publisher.py"], check=True)
            if CASES[case][0] in LATER:
                subprocess.run([sys.executable, HERE / "modeller.py"], check=True)
                subprocess.run([sys.executable, HERE / SCRIPTS[2], "ada.json"], check=True)
            if case.endswith(("saved", "drained")):
                worker.terminate()  # which drains it
                worker.wait()
        elif case == "sentinels":
            subprocess.run([sys.executable, HERE / SCRIPTS[2], "ada.json"], check=True)
        elif kind == "midway":
            jobs = _stop_midway(worker)
        elif script := ALONE.get(kind):
            subprocess.run([sys.executable, HERE / script], check=True)
        elif kind == "writing":
            jobs = _leave_writers()
        elif case == "killed":  # so that some jobs are in its snapshot, and some only in its log
            scheduler.terminate()
            scheduler.wait()
            scheduler = _scheduler(CASES[case][1])
            time.sleep(4)
            jobs |= _run_jobs("logged ")
        elif not jobs:
            with Client("ada.json", progress=False) as client:
                client.submit({"x": (abs, -1)}, "x", detach=True).result()
                jobs["long"] = client.submit({"x": (time.sleep, 600)}, "x", detach=True).id
        Path("jobs.json").write_text(json.dumps(jobs))
        time.sleep(2)
    finally:
        scheduler.send_signal(signal.SIGKILL if "killed" in case else signal.SIGTERM)
        scheduler.wait()
        worker.send_signal(signal.SIGKILL if kind == "midway" else signal.SIGINT)
        worker.wait()


def _without_secrets(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    users = ("cluster", "worker", "ada", "bob", "grace")
    left_out = ["cluster-logs", "gauges.py", "gate", "__pycache__", *(f"{x}.json" for x in users)]
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return None if Path(member.name).name in left_out else member


def make(case: str) -> None:
    HOME.mkdir()
    try:
        with tempfile.TemporaryDirectory() as release:
            source = subprocess.check_output(["git", "archive", CASES[case][0], "src"])
            subprocess.run(["tar", "-xC", release], input=source, check=True)
            variables = os.environ | {"PYTHONPATH": f"{release}/src"}
            script = shutil.copy(__file__, release)  # or the state would have this checkout's path
            for name in SCRIPTS:
                shutil.copy(HERE / name, release)
            subprocess.run([sys.executable, script, case], cwd=HOME, env=variables, check=True)
        with tarfile.open(archive_of(case), "w:xz") as archive:
            archive.add(HOME, ".", filter=_without_secrets)
    finally:
        shutil.rmtree(HOME)


if __name__ == "__main__":
    for each in sys.argv[1:]:
        write_state(each)
        os._exit(0)  # with a client that is still open
    for each in () if sys.argv[1:] else CASES:
        is_wanted = PYTHON == "3.11" or CASES[each][0] in LATER or each == "sentinels"
        if is_wanted and not archive_of(each).exists():
            make(each)
