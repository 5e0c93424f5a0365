"""What is kept on disk between runs: input files, serial answers, and what those cost."""

# mypy: allow-untyped-calls

import os
import pickle
import tempfile
import time
import uuid
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any

import click
import dask
import numpy as np
import xarray as xr
from dask.callbacks import Callback

from benchmarks.support.cache import cache_folder, version, writing
from benchmarks.support.processes import SPAWN
from benchmarks.support.trials import WrongAnswerError, require_right
from benchmarks.workloads.analyses import Analysis
from benchmarks.workloads.inputs import STORED, Inputs
from benchmarks.workloads.long_records import LONG_RECORDS

FULL_SIZE = 3.2e9  # bytes that an analysis reads at --scale 1
_DISK_LIMIT = 15e9
_ARRIVAL_SECONDS = 10
_COMPRESSED = 0.45  # at worst
# More would compete for memory bandwidth, and raise the floor.
_SERIAL_RUNS_AT_ONCE = max(1, (os.cpu_count() or 1) // 4)
# Engines run the same graph, so only the last bit of a float32 may differ.
_TOLERANCE = {"rtol": 1e-6, "atol": 1e-9}


def stored(inputs: Inputs) -> Inputs:
    """The same inputs, read from files, which are written if need be."""
    cache = cache_folder()
    folder = cache / f"{inputs.name}-{version('inputs')}"
    if not folder.exists():
        used = sum(path.lstat().st_size for path in cache.rglob("*"))
        if used + _COMPRESSED * sum(STORED.values()) * inputs.total_bytes > _DISK_LIMIT:
            raise click.ClickException(f"{cache} would pass 15 GB: empty it, or lower --scale")

    def write(name: str) -> None:
        with writing(folder / name) as draft:
            if draft:
                inputs.write(name, draft)

    with dask.config.set(scheduler="threads", num_workers=4), ThreadPoolExecutor() as threads:
        list(threads.map(write, STORED))
    return replace(inputs, folder=folder)


@dataclass(frozen=True)
class Reference:
    """The outcome of an analysis on Dask's synchronous scheduler."""

    answer: Any
    tasks: int  # before Dask culls and fuses them
    work: float  # processor seconds inside the tasks; over the cores, this is the floor


@dataclass(frozen=True)
class Case:
    analysis: Analysis
    inputs: Inputs

    @property
    def name(self) -> str:
        return self.analysis.__name__.replace("_", "-")

    def build(self) -> Any:
        return self.analysis(self.inputs)

    def miniature(self, slots: int) -> "Case":
        small = self.inputs.miniature(slots)
        return replace(self, inputs=stored(small) if small.folder else small)

    def warm_up(self, slots: int, one_process: bool = False) -> None:
        """Have every slot of the default scheduler make its imports and compile its kernels.

        An analysis may call a kernel in only one task, so each slot first runs a whole one alone.
        """
        rehearsal = self._rehearsal(slots)
        if one_process:
            rehearsal.build().compute()
            return
        with tempfile.TemporaryDirectory() as arrivals:
            rehearse = dask.delayed(partial(_rehearse, rehearsal, arrivals, slots))
            dask.compute([rehearse() for _ in range(slots)])
        rehearsal.build().compute()

    def _rehearsal(self, slots: int) -> "Case":
        """Tiny too, but with long chunks kept long, since they can call for other kernels."""
        small = self.miniature(slots)
        if self.inputs.chunk_steps <= small.inputs.chunk_steps:
            return small
        narrow = replace(self.inputs, rows=small.inputs.rows)
        return replace(self, inputs=stored(narrow) if narrow.folder else narrow)

    def path(self, kind: str = "serial") -> Path:
        inputs = self.inputs
        source = "read" if inputs.folder else "generated"
        sources = version("inputs", "analyses", "climate", "exchanges", "products")
        folder = cache_folder() / f"answers-{sources}"
        return folder / f"{self.name}-{inputs.name}-{inputs.share:g}-{source}.{kind}"

    def reference(self) -> Reference:
        """``prepare`` must have been called."""
        reference: Reference = pickle.loads(self.path().read_bytes())
        return reference

    def check(self, answer: Any) -> None:
        require_same(answer, self.reference().answer)

    def check_against_first(self, answer: Any, engine: str) -> str:
        """For a case too large to run serially. Returns whose answer this was held to."""
        path = self.path("first")
        with writing(path) as draft:
            if draft:
                draft.write_bytes(pickle.dumps((engine, answer)))
                return "nothing"
        first, expected = pickle.loads(path.read_bytes())
        require_same(answer, expected)
        return str(first)

    def numpy_answer(self) -> Any:
        """For one of ``LONG_RECORDS``. It is computed the first time, and kept."""
        folder = cache_folder() / f"answers-{version('inputs', 'long_records')}"
        path = folder / f"{self.name}-{self.inputs.name}.numpy"
        with writing(path) as draft:
            if draft:
                draft.write_bytes(pickle.dumps(LONG_RECORDS[self.name].expected(self.inputs)))
        return pickle.loads(path.read_bytes())

    def check_against_numpy(self, answer: Any) -> float:
        """Returns the largest relative error of any cell."""
        expected = self.numpy_answer()
        require_right(answer.shape == expected.shape)
        error = float(np.abs(np.asarray(answer) / expected - 1).max())
        if not error <= LONG_RECORDS[self.name].tolerance:
            raise WrongAnswerError(f"a cell differs from NumPy's by {error:.1e} of its value")
        return error


def _rehearse(case: Case, arrivals: str, slots: int) -> None:
    Path(arrivals, uuid.uuid4().hex).touch()
    deadline = time.monotonic() + _ARRIVAL_SECONDS
    while len(os.listdir(arrivals)) < slots and time.monotonic() < deadline:
        time.sleep(0.01)  # so that no slot takes two
    with dask.config.set(scheduler="sync"):
        case.build().compute()


def require_same(answer: Any, expected: Any) -> None:
    if not isinstance(expected, xr.DataArray | xr.Dataset):
        require_right(np.array_equal(answer, expected))
        return
    try:
        xr.testing.assert_allclose(answer, expected, **_TOLERANCE)
    except AssertionError as error:
        raise WrongAnswerError(str(error)) from None


def prepare(cases: Iterable[Case], refresh: bool = False) -> None:
    """Run serially whichever cases have no reference yet, or with ``refresh`` all of them."""
    distinct = {case.path(): case for case in cases}
    if refresh:
        for path in distinct:
            path.unlink(missing_ok=True)
    if missing := [case for path, case in distinct.items() if not path.exists()]:
        click.echo(f"computing {len(missing)} serial answers, to keep for later runs", err=True)
        with ProcessPoolExecutor(_SERIAL_RUNS_AT_ONCE, SPAWN) as pool:
            list(pool.map(_record, sorted(missing, key=lambda case: -case.inputs.total_bytes)))


def _record(case: Case) -> None:
    with writing(case.path()) as draft:
        if draft:
            draft.write_bytes(pickle.dumps(run_serially(case)))


def run_serially(case: Case) -> Reference:
    with dask.config.set(scheduler="sync"):
        case.warm_up(1, one_process=True)  # imports and compilers are no part of the floor
        collection = case.build()
    answer, work = seconds_in_tasks(collection)
    return Reference(answer, len(collection.__dask_graph__()), work)


def seconds_in_tasks(collection: Any) -> tuple[Any, float]:
    """The answer from Dask's synchronous scheduler, and the processor time inside its tasks."""
    work = 0.0

    # The whole process's time, because Zarr reads and decompresses in threads of its own.
    def before(*_: object) -> None:
        nonlocal work
        work -= time.process_time()

    def after(*_: object) -> None:
        nonlocal work
        work += time.process_time()

    with dask.config.set(scheduler="sync"), Callback(pretask=before, posttask=after):
        return collection.compute(), work
