"""The work of analysts who use Dask's collections: exchanges, large arrays, and writes to files.

What is expected is worked out with NumPy and pandas alone. A write's answer is what is read back.
"""

import os
import shutil
from collections.abc import Callable
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import xarray as xr
import zarr

from chaos import tasks
from chaos.workloads import Accept, Effects, Graph, Workload
from tidegraph import Client

_CHAINS = 8  # at most, in one graph


def _computed(build: Callable[[], Any], reduce: Callable[[Any], Any], **claims: Any) -> Workload:
    def run(client: Client, accept: Accept) -> Any:
        job = client.submit(build())
        accept(job.id)
        return reduce(job.result())

    return Workload(run, claims)


def _exact(build: Callable[[], Any], expected: Any, work: float, reduce: Any = None) -> Workload:
    digest = tasks.digest(expected).hex()
    return _computed(build, reduce or (lambda x: x), expected=digest, work=work)


def _array(rng: Random, rows: int, columns: int, chunks: Any) -> tuple[da.Array, np.ndarray, float]:
    start, work = rng.getrandbits(20), rng.uniform(0.5, 4)
    down, across = (da.arange(n, chunks=c) for n, c in zip((rows, columns), chunks, strict=True))
    cells = start + down[:, None] * columns + across
    lazy = cells.map_blocks(tasks.slow_block, work / cells.npartitions, dtype=np.int64)
    known = np.arange(start, start + rows * columns).reshape(rows, columns)
    return lazy, tasks.slow_block(known, 0), work


def _rechunk(rng: Random, effects: Effects) -> Workload:
    parts, scale = rng.choice([12, 24, 40]), rng.choice([2, 8, 30])
    x, known, work = _array(rng, parts * scale, parts * scale, (scale, parts * scale))

    def build() -> Any:
        y = x.rechunk((-1, scale)).map_blocks(tasks.slow_block, work / parts, dtype=np.int64)
        return y.rechunk((scale + 1, -1)) + x

    return _exact(build, tasks.slow_block(known, 0) + known, 2 * work)


def _drawn(pause: float, block: np.ndarray) -> np.ndarray:
    tasks.rest(pause)
    return np.full_like(block, int.from_bytes(os.urandom(6)))


def _as_draws(rows: Any) -> list[tasks.Traced]:
    return [({f"draw-{i}": set(map(int, np.unique(row))) for i, row in enumerate(rows)}, b"")]


def _later(pause: float, value: Any) -> Any:
    tasks.rest(pause)
    return value


def _random_rechunk(rng: Random, effects: Effects) -> Workload:
    """Each row is one draw, which every new chunk holds a piece of."""
    parts, width, work = rng.choice([12, 30]), rng.choice([4, 600]), rng.uniform(1, 4)

    def build() -> Any:
        rows = da.zeros((parts, parts * width), chunks=(1, -1), dtype=np.int64)
        x = rows.map_blocks(partial(_drawn, work / parts), meta=rows._meta)
        y = x.rechunk((-1, width))
        return y.map_blocks(partial(_later, 5 * work / parts), meta=y._meta)

    return _computed(build, _as_draws, draws=parts, work=6 * work)


def _scribbled(block: np.ndarray) -> np.ndarray:
    block += 5
    return block


def _layers(rng: Random, effects: Effects) -> Workload:
    """Enough tasks to be compiled a layer at a time, with chains that change their inputs."""
    side, scale = rng.choice([20, 36]), rng.choice([4, 30])
    x, known, work = _array(rng, side * scale, side * scale, (scale, scale))
    y = (x * 3).map_blocks(_scribbled, meta=x._meta)
    expected = (known * 3 + 5 - known.max(axis=0) + known.T).sum(axis=1)
    return _exact(lambda: (y - x.max(axis=0) + x.T).sum(axis=1), expected, work)


def _random_layers(rng: Random, effects: Effects) -> Workload:
    """Each random chunk reaches the answer by two ways, one of which waits for a reduction."""
    side, scale, work = 20, rng.choice([1, 9000]), rng.uniform(1, 4)
    cells = da.zeros((side, side * scale), chunks=(1, scale), dtype=np.int64)
    x = cells.map_blocks(partial(_drawn, work / side**2), meta=cells._meta)
    ways = [(way + 1)[:, ::scale] - 1 for way in (x, x + 0 * x.max(axis=0))]
    return _computed(
        lambda: da.stack(ways, axis=-1),
        lambda both: _as_draws(both.reshape(-1, 2)),
        draws=side**2,
        work=work,
    )


def _chains(rng: Random, effects: Effects) -> Workload:
    """Large random values are changed in place along chains, which meet their neighbours often."""
    width, depth, pause = rng.randint(3, _CHAINS), rng.randint(8, 24), rng.choice([0.002, 0.03])
    graph: Graph = {("draw", 0, i): (_drawn_row, i, pause) for i in range(width)}
    last = list(graph)
    for step in range(1, depth):
        for i in range(width):
            other = last[i - 1 if step % 4 == 0 else i]
            graph["x", step, i] = (_advanced, pause, last[i], other)
        last = list(graph)[-width:]

    def run(client: Client, accept: Accept) -> Any:
        job = client.submit(graph, last)
        accept(job.id)
        ends = np.stack(job.result())
        assert (ends[:, _CHAINS:] == depth - 1).all(), "a step was lost or doubled"
        return _as_draws([column[column != 0] for column in ends[:, :width].T])

    return Workload(run, {"draws": width, "work": pause * len(graph), "span": pause * depth})


def _drawn_row(number: int, pause: float) -> np.ndarray:
    """A place for each chain's draw, and then a count of steps, many times over."""
    row = np.zeros(40_000, np.int64)
    row[number] = _drawn(pause, row[:1])[0]
    return row


def _advanced(pause: float, row: np.ndarray, other: np.ndarray) -> np.ndarray:
    mine, theirs = row[:_CHAINS], other[:_CHAINS]
    assert not (mine != theirs)[(mine != 0) & (theirs != 0)].any(), "two runs of a draw have met"
    np.maximum(mine, theirs, out=mine)
    row[_CHAINS:] += 1
    tasks.rest(pause)
    return row


def _partition(seed: int | None, rows: int, pause: float, number: int) -> pd.DataFrame:
    """Without a seed its keys are random too, so a second run sends its rows elsewhere."""
    tasks.rest(pause)
    rng = np.random.default_rng(None if seed is None else [seed, number])
    ids = np.arange(number * rows, (number + 1) * rows)
    keys = rng.integers(500, size=rows)
    return pd.DataFrame({"id": ids, "key": keys, "draw": rng.integers(1 << 40)})


def _frame(rng: Random, seed: int | None) -> tuple[Callable[[], Any], pd.DataFrame, float]:
    parts, rows, work = rng.choice([6, 20, 40]), rng.choice([20, 2000]), rng.uniform(0.5, 4)
    make = partial(_partition, seed, rows, work / parts)
    known = pd.concat(map(make, range(parts)), ignore_index=True)
    return lambda: dd.from_map(make, range(parts), meta=known[:0]), known, work


def _cells(frame: pd.DataFrame) -> np.ndarray:
    return np.asarray(frame.sort_values(list(frame.columns)), np.int64)


def _shuffle(rng: Random, effects: Effects) -> Workload:
    frame, known, work = _frame(rng, rng.getrandbits(32))

    def joined(table: Any, **how: Any) -> Any:
        sums = table.groupby("key").id.sum(**how).rename("total").reset_index()
        return table.merge(sums, on="key", **({"broadcast": False} if how else {}))

    lazy, expected = rng.choice(
        [
            (lambda: joined(frame(), split_out=7), joined(known)),
            (lambda: frame().shuffle("key"), known),
        ]
    )
    return _exact(lazy, _cells(expected), 2 * work, _cells)


def _random_shuffle(rng: Random, effects: Effects) -> Workload:
    frame, known, work = _frame(rng, None)
    parts = frame().npartitions

    def build() -> Any:
        return (
            frame().shuffle("key").map_partitions(partial(_later, 5 * work / parts), meta=known[:0])
        )

    def reduce(result: pd.DataFrame) -> Any:
        result = result.sort_values("id")
        assert np.array_equal(result.id, known.id), "rows were lost or doubled"
        return _as_draws(np.reshape(result.draw.to_numpy(), (parts, -1)))

    return _computed(build, reduce, draws=parts, work=6 * work)


def _groups(rng: Random, effects: Effects) -> Workload:
    count, modulus = rng.choice([200, 5000]), rng.randint(5, 90)

    def build() -> Any:
        numbers = db.range(count, npartitions=20).map_partitions(partial(_later, 0.1))
        return numbers.groupby(lambda number: number % modulus)

    expected = [(key, list(range(key, count, modulus))) for key in range(modulus)]
    return _exact(build, expected, 2, lambda found: sorted((k, sorted(v)) for k, v in found))


def _written(
    effects: Effects,
    prepare: Callable[[Path], Any],
    write: Callable[[Path], Any],
    read: Callable[[Path], Any],
    expected: Any,
    work: float,
    whole: bool = False,
) -> Workload:
    """If ``whole``, even a write that fails must leave the old contents or the new."""
    folder = Path(effects.history).with_name("written") / effects.job
    folder.mkdir(parents=True)
    path, digest = folder / "target", tasks.digest(expected)
    prepare(path)
    allowed = {tasks.digest(read(path)), digest}

    def run(client: Client, accept: Accept) -> Any:
        try:
            write(path)
        except Exception as error:
            assert not whole or tasks.digest(read(path)) in allowed, f"damaged after {error!r}"
            raise
        found = read(path)
        if tasks.digest(found) == digest:
            shutil.rmtree(folder, ignore_errors=True)
        return found

    return Workload(run, {"expected": digest.hex(), "work": work, "commits": True})


def _csv(rng: Random, effects: Effects) -> Workload:
    frame, known, work = _frame(rng, rng.getrandbits(32))
    mode, plain = rng.choice("aw"), {"header": False, "index": False}
    expected = "old\n" * (mode == "a") + known.to_csv(**plain)

    def write(path: Path) -> None:
        frame().to_csv(str(path), single_file=True, mode=mode, **plain)

    return _written(effects, lambda p: p.write_text("old\n"), write, Path.read_text, expected, work)


def _parquet(rng: Random, effects: Effects) -> Workload:
    frame, known, work = _frame(rng, rng.getrandbits(32))
    split = rng.choice([None, ["odd"]])
    old, known = (table.assign(odd=table.id % 2) for table in (known[:3], known))

    def write(path: Path) -> None:
        table = frame()
        table["odd"] = table.id % 2
        table.to_parquet(path, append=True, partition_on=split, write_index=False)

    def prepare(path: Path) -> None:
        path.mkdir()
        target = path if split else path / "part.0.parquet"
        old.to_parquet(target, partition_cols=split, index=False)

    return _written(
        effects,
        prepare,
        write,
        lambda path: _cells(pd.read_parquet(path)),
        _cells(pd.concat([old, known])),
        work,
    )


def _netcdf(rng: Random, effects: Effects) -> Workload:
    x, known, work = _array(rng, 300, 200, (rng.choice([15, 60]), 100))

    def write(path: Path, cells: Any = x) -> None:
        xr.Dataset({"t": (("y", "x"), cells)}).to_netcdf(path, engine="netcdf4")

    def read(path: Path) -> Any:
        return xr.load_dataset(path, engine="netcdf4").t.to_numpy()

    prepare = partial(write, cells=known[:2])
    return _written(effects, prepare, write, read, known, work, whole=True)


def _zarr(rng: Random, effects: Effects) -> Workload:
    """Dask's chunks may straddle Zarr's."""
    x, known, work = _array(rng, 240, 240, (rng.choice([12, 25, 40]), 60))
    return _written(
        effects,
        lambda path: zarr.create_array(path, shape=x.shape, chunks=(40, 60), dtype=x.dtype),
        lambda path: x.store(zarr.open_array(path)),
        lambda path: zarr.open_array(path)[:],
        known,
        work,
    )


# How often each kind is chosen, and what makes it.
KINDS: dict[str, tuple[float, Callable[[Random, Effects], Workload]]] = {
    "rechunk": (3, _rechunk),
    "random rechunk": (3, _random_rechunk),
    "shuffle": (3, _shuffle),
    "random shuffle": (3, _random_shuffle),
    "bag groupby": (1, _groups),
    "layers": (2, _layers),
    "random layers": (2, _random_layers),
    "chains": (4, _chains),
    "csv": (2, _csv),
    "parquet": (2, _parquet),
    "netcdf": (2, _netcdf),
    "zarr": (2, _zarr),
}
WRITERS = ("csv", "parquet", "netcdf", "zarr")


def build(kind: str, seed: int, effects: Effects) -> Workload:
    return KINDS[kind][1](Random(seed), effects)
