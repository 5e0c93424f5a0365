"""What it costs a task that its changes of files are put on record."""

import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import zarr

from benchmarks.support import options
from benchmarks.support.report import Row, benchmark, figure
from tidegraph import Client, LocalCluster

_CHUNKS = 10_000
_NEW_STORE = f"write a new Zarr array of {_CHUNKS:,} chunks"


def _new_store(folder: Path, _: int) -> None:
    array = zarr.create_array(folder / "z", shape=1000 * _CHUNKS, chunks=(1000,), dtype="f8")
    array[:] = np.ones(array.shape)


def _in_own_folder(folder: Path, number: int) -> None:
    if not number:
        (folder / "own").mkdir()
    (folder / "own" / str(number)).write_bytes(bytes(100))


# Each with how many times it is done. They run in this order, in one folder.
_CASES: dict[str, tuple[Callable[[Path, int], object], int]] = {
    "create a small file": (lambda folder, n: (folder / str(n)).write_bytes(bytes(100)), 1000),
    "the same, in a folder of its own": (_in_own_folder, 1000),
    "read one": (lambda folder, _: (folder / "0").read_bytes(), 20_000),
    "open one to append": (lambda folder, _: open(folder / "0", "a").close(), 2000),
    "run a program": (lambda *_: subprocess.run(["true"], check=True), 200),
    _NEW_STORE: (_new_store, 1),
    "write over its chunks": (
        lambda folder, _: zarr.open_array(folder / "z").__setitem__(..., 2),
        1,
    ),
}


def _seconds(step: Callable[[Path, int], object], count: int, folder: Path) -> float:
    began = time.perf_counter()
    for number in range(count):
        step(folder, number)
    return (time.perf_counter() - began) / count


@benchmark
@options.repeats(3)
def own_files(repeats: int) -> Iterator[Row]:
    """Files that a task writes for itself, in turn with the same code in an ordinary process."""
    plain: dict[str, list[float]] = {case: [] for case in _CASES}
    watched: dict[str, list[float]] = {case: [] for case in _CASES}
    with LocalCluster(workers=1) as cluster, Client(cluster, progress=False) as client:
        for _ in range(repeats):
            with tempfile.TemporaryDirectory() as one, tempfile.TemporaryDirectory() as other:
                for case, steps in _CASES.items():
                    plain[case].append(_seconds(*steps, Path(one)))
                    watched[case].append(client.submit(_seconds, *steps, Path(other)).result())
    for case in _CASES:
        milliseconds = {"unwatched ms": plain[case], "in a task ms": watched[case]}
        yield {"case": case} | {name: [1000 * x for x in own] for name, own in milliseconds.items()}
    ratio = statistics.median(watched[_NEW_STORE]) / statistics.median(plain[_NEW_STORE])
    yield figure("a new array: time over the unwatched", ratio, "<=", 1.3)
