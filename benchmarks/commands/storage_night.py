"""A night from storage: many users read a few popular datasets, and some write what they make."""

# mypy: allow-untyped-calls

import itertools
import random
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass, replace
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import click
import fsspec
import xarray as xr

from benchmarks.commands.real_night import ENGINES, SHARES, Night, measure
from benchmarks.support import options
from benchmarks.support.references import FULL_SIZE, Case, prepare, stored
from benchmarks.support.report import Row, benchmark
from benchmarks.support.slow_s3 import SlowS3, storage_options
from benchmarks.workloads.analyses import ANALYSES
from benchmarks.workloads.inputs import Inputs
from benchmarks.workloads.products import FORMATS

_READERS = ("anomaly", "quadratic-means", "vorticity", "resample", "regrid", "netcdf-files")
_BUCKET = "s3://night"


@dataclass(frozen=True)
class _OnS3(Inputs):
    """Its netCDF files stay on disk."""

    endpoint: str = ""

    def field(self, variable: str, part: float = 1.0) -> xr.DataArray:
        assert self.folder is not None
        agent = {"user_agent_extra": f"reader-{self.reader}"}  # which makes the keys its own
        dataset = xr.open_zarr(
            f"{_BUCKET}/{self.folder.name}/{variable}.zarr",
            consolidated=False,
            zarr_format=3,
            storage_options={**storage_options(self.endpoint), "config_kwargs": agent},
        )
        return dataset[variable].isel(time=slice(self._length(part * self.share)))


@dataclass(frozen=True)
class _Job(Case):
    endpoint: str  # of S3, or empty for the disk
    folder: str  # for what is written to disk

    def build(self) -> Any:
        on_s3 = _OnS3(**vars(self.inputs), endpoint=self.endpoint)
        result = self.analysis(on_s3 if self.endpoint else self.inputs)
        if self.analysis not in FORMATS:
            return result
        return SimpleNamespace(compute=lambda: self._write(result.drop_encoding()))

    def miniature(self, slots: int) -> Case:
        return Case(self.analysis, self.inputs).miniature(slots)

    def check(self, answer: Any) -> None:
        if self.analysis not in FORMATS:
            super().check(answer)

    def check_written(self) -> None:
        """Once the night is over, so that reading it all back slows nobody."""
        if self.analysis in FORMATS:
            target, named = self._target()
            engine = "zarr" if FORMATS[self.analysis] == "zarr" else "netcdf4"
            super().check(xr.load_dataset(target, engine=engine, **named)["product"])

    def _write(self, result: xr.DataArray) -> None:
        dataset, (target, named) = result.to_dataset(name="product"), self._target()
        if FORMATS[self.analysis] == "zarr":
            dataset.to_zarr(target, **named)
        else:
            dataset.to_netcdf(target)

    def _target(self) -> tuple[str, dict[str, Any]]:
        name = f"{self.inputs.reader}.{FORMATS[self.analysis]}"
        if FORMATS[self.analysis] != "zarr":
            return f"{self.folder}/{name}", {}
        if not self.endpoint:
            return f"{self.folder}/{name}", {"consolidated": False}
        named = {"consolidated": False, "storage_options": storage_options(self.endpoint)}
        return f"{_BUCKET}/{Path(self.folder).name}/{name}", named


def _deal(users: int, datasets: list[Inputs], seed: int) -> list[Case]:
    """A dataset's popularity falls as the square of its rank."""
    draw = random.Random(seed)
    kinds = [*map(ANALYSES.__getitem__, _READERS), *FORMATS]
    draw.shuffle(kinds)
    chosen = draw.choices(datasets, [rank**-2 for rank in range(1, len(datasets) + 1)], k=users)
    dealt = zip(chosen, itertools.cycle(kinds), itertools.cycle(SHARES))
    return [
        Case(kind, replace(inputs, share=share, reader=user))
        for user, (inputs, kind, share) in enumerate(dealt)
    ]


def _upload(datasets: list[Inputs], endpoint: str) -> None:
    files = fsspec.filesystem("s3", **storage_options(endpoint))
    files.mkdir(_BUCKET)
    for inputs in datasets:
        assert inputs.folder is not None
        for store in inputs.folder.glob("*.zarr"):
            target = f"{_BUCKET}/{inputs.folder.name}/{store.name}"
            files.put(str(store), target, recursive=True, batch_size=8)


def _measure(engine: str, night: Night, s3: SlowS3 | None) -> Row:
    with tempfile.TemporaryDirectory(prefix="products-") as folder:
        endpoint = s3.endpoint if s3 else ""
        jobs = [_Job(case.analysis, case.inputs, endpoint, folder) for case in night.cases]
        before = s3.usage() if s3 else None
        row = measure(engine, False, replace(night, cases=list(jobs)))
        if s3 and before:
            used = s3.usage() - before
            row |= {"S3's CPU": used.pop("ms", 0) / 1000, "requests": used.total()}
        if row.get("failed") == row.get("unfinished") == 0:
            for job in jobs:
                job.check_written()
        elif engine == "tidegraph":
            raise click.ClickException(f"Tidegraph did not finish every job: {row}")
    return {name: value for name, value in row.items() if name not in ("live slots", "faults")}


@benchmark
@options.many("--engines", click.Choice(ENGINES), "tidegraph,dask", "What to run on.")
@options.many("--storage", click.Choice(["disk", "s3"]), "disk,s3", "Where Zarr stores are.")
@options.one("--latency-ms", float, "20", "Added to each request to the stand-in for S3.")
@options.one("--users", int, "60", "Client processes, with one job each.")
@options.many(
    "--chunks", options.size, "8MB,1MB,32MB,4MB,16MB", "A dataset for each, the most popular first."
)
@options.one("--scale", float, "0.5", "Multiplies each dataset's size; 1 is 3.2 GB uncompressed.")
@options.one("--memory", options.size, "2GB", "Memory limit for each worker.")
@options.workers()
@options.timeout(1800)
@options.seed
@options.refresh
def storage_night(
    engines: list[str],
    storage: list[str],
    latency_ms: float,
    users: int,
    chunks: list[int],
    scale: float,
    memory: int,
    workers: int,
    timeout: float,
    seed: int,
    refresh: bool,
) -> Iterator[Row]:
    """Sixty users read and write Zarr and netCDF at once, on disk and on a slow S3."""
    datasets = [stored(Inputs.sized(scale * FULL_SIZE, size)) for size in chunks]
    night = Night(_deal(users, datasets, seed), workers, memory, 0, timeout, seed, False)
    prepare(night.cases, refresh)
    floor = sum(case.reference().work for case in night.cases) / workers
    for place in storage:
        with ExitStack() as stack:
            s3 = stack.enter_context(SlowS3(latency_ms / 1000)) if place == "s3" else None
            if s3:
                _upload(datasets, s3.endpoint)
            for engine in engines:
                row = _measure(engine, night, s3)
                yield {"engine": engine, "storage": place, "users": users, "floor": floor, **row}
