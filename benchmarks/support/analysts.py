"""One analyst of the lab's night: a process that builds a job, submits it and checks the answer."""

# mypy: allow-untyped-calls

import hashlib
import pickle
import random
import tempfile
import time
import warnings
from collections.abc import Iterator
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any, NamedTuple

import dask
import numpy as np
import xarray as xr

from benchmarks.support.cache import cache_folder, version, writing
from benchmarks.support.crowd import connect
from benchmarks.support.report import Row
from benchmarks.support.trials import WrongAnswerError
from benchmarks.workloads.fields import land
from benchmarks.workloads.lab import KINDS, Job

_SAMPLED_LINES = 12  # rows, and as many columns
_SAMPLED_CHUNKS = 12
# A sample goes through the same graph as the whole, so only the last bits may differ.
_TOLERANCES = {"f4": 1e-6, "f8": 1e-12}


def _kept(folder: Path, *what: object) -> Path:
    return folder / f"lab-{version('fields', 'lab')}" / "-".join(map(str, what))


def _answer_path(job: Job, whole: bool) -> Path:
    return _kept(cache_folder(), job.kind, *job.field, job.writes, whole)


def _store_path(job: Job, storage: Path) -> Path:
    return _kept(storage, *job.field, "sst.zarr")


def _serial(job: Job, whole: bool) -> Any:
    field, reach, draw = job.field, KINDS[job.kind].reach, random.Random(job.field.seed)
    if whole:
        return job.result(field.array()).compute()
    if reach is None:
        blocks = sorted(draw.sample(range(field.chunks), min(field.chunks, _SAMPLED_CHUNKS)))
        return job.result(field.array(blocks)).compute()
    inner = range(1, field.rows - 1), range(1, 2 * field.rows - 1)
    lines = [sorted(draw.sample(axis, min(len(axis), _SAMPLED_LINES))) for axis in inner]
    rows, columns = (sorted({n + d for n in at for d in range(-reach, reach + 1)}) for at in lines)
    sst = field.array(cells=(rows, columns))
    if job.kind == "anomaly" and not job.writes:
        # It has six tasks a day, and Dask's serial schedulers take time quadratic in those.
        return job.result(sst.compute().astype(float)).astype(field.dtype)
    answer = job.result(sst).compute()
    return answer.isel(lat=np.searchsorted(rows, lines[0]), lon=np.searchsorted(columns, lines[1]))


def expected(job: Job, whole: bool = False) -> Any:
    """The answer of a serial run by Dask: all of it, or a sample of its cells or days."""
    path = _answer_path(job, whole)
    with writing(path) as draft, dask.config.set(scheduler="sync"):
        if draft:
            draft.write_bytes(pickle.dumps(_serial(job, whole)))
    return pickle.loads(path.read_bytes())


def is_right(job: Job, answer: Any, whole: bool = False) -> bool:
    serial = expected(job, whole)
    if (answer.dtype, answer.dims) != (serial.dtype, serial.dims):
        return False
    if whole:
        return bool(answer.equals(serial))
    if answer.dtype.kind == "f" and "lat" in answer.dims:
        is_blank = answer.isnull().all([dim for dim in answer.dims if dim not in ("lat", "lon")])
        if not KINDS[job.kind].reach and (is_blank.values != land(job.field.rows)).any():
            return False
    sample, tolerance = answer.sel(serial.indexes), _TOLERANCES[job.field.dtype]
    return np.allclose(sample, serial, tolerance, tolerance * abs(serial).mean().item(), True)


def stored(job: Job, storage: Path) -> Path:
    """The job's field as a Zarr store with the default codec, which is written if need be."""
    path = _store_path(job, storage)
    with writing(path) as draft, dask.config.set(scheduler="threads", num_workers=4):
        if draft:
            job.field.array().to_dataset().to_zarr(draft, consolidated=False)
    return path


def is_prepared(job: Job, storage: Path, whole: bool) -> bool:
    has_store = not job.reads or _store_path(job, storage).exists()
    return has_store and _answer_path(job, whole).exists()


def prepare(job: Job, storage: Path, whole: bool) -> None:
    warnings.simplefilter("ignore", RuntimeWarning)  # of means over land
    expected(job, whole)
    if job.reads:
        stored(job, storage)


class Plan(NamedTuple):
    """What all analysts have in common."""

    engine: str
    tls: str | None
    storage: Path
    whole: bool
    rehearsed_chunks: int
    asks_why: bool
    start: Event
    over: Event


def _submit(client: Any, plan: Plan, collection: Any) -> Any:
    return (client.submit if plan.engine == "tidegraph" else client.compute)(collection)


def analyst(job: Job, where: str, plan: Plan) -> Iterator[Row]:
    """Yield when ready, when answered, and when the answer is checked after everyone has one."""
    warnings.simplefilter("ignore", RuntimeWarning)
    dask.config.set({"benchmark.job": job.name})  # travels with the graph, and labels stack samples
    if plan.rehearsed_chunks:
        small = job.miniature(plan.rehearsed_chunks)
        with connect(plan.engine, where, plan.tls) as client:
            _submit(client, plan, small.result(small.field.array())).result()
    with tempfile.TemporaryDirectory(dir=plan.storage, prefix="product-") as folder:
        product = Path(folder, "product.zarr")
        source = stored(job, plan.storage) if job.reads else None
        with connect(plan.engine, where, plan.tls) as client:
            # Only now, or neither engine's own way of rechunking would be used.
            began = time.process_time()
            sst = xr.open_zarr(source, consolidated=False)["sst"] if source else job.field.array()
            collection = job.result(sst)
            if job.writes:
                collection = collection.to_zarr(product, consolidated=False, compute=False)
            row: Row = {"building": time.process_time() - began}
            yield {}
            plan.start.wait()
            began = time.process_time()
            pending = _submit(client, plan, collection)
            row |= {"submitted": time.time(), "compiling": time.process_time() - began}
            answer = pending.result()
            row["answered"] = time.time()
            if plan.asks_why:
                row["verdict"] = pending.report(Path(folder, "report.html")).verdict
        yield row
        plan.over.wait()
        if job.writes:
            answer = xr.load_dataset(product, engine="zarr", consolidated=False)["product"]
    if not is_right(job, answer, plan.whole):
        raise WrongAnswerError(f"the answer to {job.name} differs from a serial run's")
    # A NaN's sign depends on the processor's instructions.
    canonical = np.ascontiguousarray(answer.fillna(np.inf))
    yield {"digest": hashlib.sha256(canonical).hexdigest()}
