"""Everything that a generated program can name: the libraries, awkward data, and task functions."""

import collections
import copy
import dataclasses
import decimal
import itertools
import operator
import time

import dask
import dask.array as da
import dask.bag as db  # noqa: F401
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pyarrow as pa
import xarray as xr
from dask import delayed

NAN, INF = float("nan"), float("inf")


def numbers(shape, seed, awkward=False):
    """Floats of such different sizes that summing them in another order shows."""
    random = np.random.default_rng(seed)
    values = np.array(random.normal(size=shape) * 10.0 ** random.integers(-3, 4, shape))
    if awkward:
        odd = random.choice([NAN, -NAN, INF, -INF, -0.0, 0.0, 5e-324, 1e308], shape)
        values = np.where(random.random(shape) < 0.15, odd, values)
    return values


def elements(shape, dtype, seed, awkward=False):
    values = numbers(shape, seed, awkward)
    if dtype == "masked":
        return np.ma.masked_array(values, values > 1, fill_value=-999.0)
    if np.dtype(dtype).kind == "c":
        values = values + 1j * numbers(shape, seed + 1)
    return np.asarray(values).astype(dtype)


def laid_out(array, layout):
    """The same elements, but for a broadcast, arranged otherwise in memory."""
    if not isinstance(array, np.ndarray) or not array.ndim:
        return array
    match layout:
        case "fortran":
            return array.copy("F")
        case "strided":
            return array.repeat(2, -1)[..., ::2]
        case "window":
            return np.concatenate([array, array], -1)[..., : array.shape[-1]]
        case "reversed":
            return array[::-1].copy()[::-1]
        case "broadcast":
            return np.broadcast_to(array[:1], array.shape)
        case "read-only":
            array = array.view()
            array.flags.writeable = False
    return array


def cuts(shape, seed, empty=False):
    """Uneven chunks, of which some may be ``empty``."""
    random = np.random.default_rng(seed)
    chunks = []
    for length in shape:
        sizes = np.diff([0, *sorted(random.integers(0, length + 1, random.integers(4))), length])
        chunks.append(tuple(int(size) for size in sizes if size or empty) or (0,))
    return tuple(chunks)


def chunked(array, seed, empty=False):
    return da.from_array(array, cuts(array.shape, seed, empty), asarray=False)


@dataclasses.dataclass
class _Stored:
    """Like a variable in a file, it gives a new array of just what is asked for."""

    seed: int
    shape, dtype, ndim = (4, 100, 120), np.dtype("f8"), 3

    def __getitem__(self, index):
        return np.array(numbers(self.shape, self.seed)[index])


def stored(seed):
    return da.from_array(_Stored(seed), (1, -1, -1), meta=np.empty((0, 0, 0)))


def annotated(build, **annotations):
    with dask.annotate(**annotations):
        return build()


def stepped(array, steps):
    for _ in range(steps):
        array = array * 0.9 + 1
    return array


def assigned(array, index, value):
    array = array.copy()
    array[index] = value
    return array


def column(kind, rows, seed):
    random = np.random.default_rng(seed)
    small, missing = pd.Series(random.integers(0, 5, rows)), random.random(rows) < 0.2
    words = small.map(dict(enumerate(["", "a", "é", "b\0", "long " * 9]))).astype(object)
    times = pd.Timestamp("2021-03-27") + pd.to_timedelta(small * 13, unit="h")
    lists = pd.ArrowDtype(pa.list_(pa.int8()))
    many = pd.CategoricalDtype(range(200))  # whose codes stay wide when they are renamed to few
    makers = {
        "float": lambda: pd.Series(numbers(rows, seed, awkward=True)),
        "object": lambda: small.map([1, "a", 2.5, (1, 2), None].__getitem__).astype(object),
        "decimal": lambda: small.map(decimal.Decimal).astype(object),
        "category": lambda: words.astype("category"),
        "ordered": lambda: small.astype(pd.CategoricalDtype([4, 9, 3, 2, 1, 0], ordered=True)),
        "recoded": lambda: small.astype(many).cat.set_categories(range(9), rename=True),
        "naive": lambda: times.astype("M8[s]"),
        "zoned": lambda: times.dt.tz_localize("UTC").dt.tz_convert("Europe/Oslo"),
        "timedelta": lambda: times - times.min(),
        "period": lambda: times.dt.to_period("D"),
        "interval": lambda: pd.Series(pd.arrays.IntervalArray.from_arrays(small, small + 1)),
        "sparse": lambda: small.astype(pd.SparseDtype(float, 0.0)),
        "list": lambda: pd.Series([[1] * n for n in small], dtype=lists),
        "boolean": lambda: (small > 2).astype(kind),
    }
    if kind in makers:
        return makers[kind]().mask(missing).array
    made = (words if kind.startswith("str") else small).astype(kind)
    return (made if isinstance(made.dtype, np.dtype) else made.mask(missing)).array


def table(rows, seed, first, second, index="range"):
    """Keys ``k``, floats ``x``, and columns ``y`` and ``z`` of the given kinds."""
    kinds = {"k": "int64", "y": first, "z": second}
    frame = pd.DataFrame({n: column(k, rows, seed + ord(n)) for n, k in kinds.items()})
    frame.insert(1, "x", numbers(rows, seed))
    if index == "duplicates":
        frame.index = pd.Index(np.arange(rows) // 3, name="i")
    elif index == "hours":
        frame.index = pd.date_range("2021-03-27", periods=rows, freq="h", tz="Europe/Oslo")
    elif index == "words":
        frame.index = pd.Index([f"w{row // 2:05}" for row in range(rows)])
    return frame


def readings(seed):
    """Enough rows that ``set_index`` looks at only a sample, and keys that are all different."""
    random = np.random.default_rng(seed)
    return dd.from_pandas(
        pd.DataFrame({"k": random.permutation(2000), "t": random.random(2000)}), 4
    )


def field(shape, dtype, seed, awkward, layout):
    coordinates = {
        "time": pd.date_range("2000-01-01", periods=shape[0], freq="11D"),
        "lat": np.linspace(-80, 80, shape[1]),
    }
    values = laid_out(elements(shape, dtype, seed, awkward), layout)
    array = xr.DataArray(values, coordinates, name="t", attrs={"units": "K"})
    return array.chunk(dict(zip(array.dims, cuts(shape, seed), strict=True)))


Pair = collections.namedtuple("Pair", "left right")


@dataclasses.dataclass
class Box:
    contents: object


def worn_set(size, seed):
    """Its order depends on its history: collisions, growth and removals."""
    members = (np.random.default_rng(seed).permutation(2 * size) * 1000).tolist()
    worn = set(members)
    worn.difference_update(members[size:])
    return worn


def twice(value):
    return [value, value]


def with_copied_columns(frame):
    frame = frame.copy()
    frame["y2"], frame["x2"] = frame["y"], frame["x"]
    return frame


def own(value, _line):
    """A copy with one reader, which may therefore change it. The line keeps its key unique."""
    return copy.deepcopy(value)


def scribble(value):
    """Change a value in place: of a list, only the first item."""
    if isinstance(value, pd.DataFrame):
        if len(value):
            for position in range(value.shape[1])[-2:]:
                value.iloc[0, position] = value.iloc[-1, position]
    elif isinstance(value, np.ndarray):
        value[...] = np.flip(value).copy()
    elif isinstance(value, list):
        if value:
            scribble(value[0])
        value.append("scribbled")
    elif isinstance(value, set):
        value.add(7)
    elif isinstance(value, dict):
        value["scribbled"] = True
    return value


def read(value):
    """What a task can tell about a value, including the orders that equality overlooks."""
    if isinstance(value, np.ndarray) and value.dtype.kind in "fc":
        return value.sum(), value.ravel("K"), np.dot(value.ravel(), value.ravel())
    if isinstance(value, dict):
        return read(list(value.items()))
    if isinstance(value, list | tuple | set | frozenset):
        return [read(item) for item in value]
    return read(value.contents) if isinstance(value, Box) else value


def fanned(make, index=None):
    """Enough brief tasks for wide units. Each value has several readers, and some are in pairs."""

    def slowly(_large):
        time.sleep(0.005)
        return make()

    values = [delayed(slowly)(delayed(bytes)(40_000)) for _ in range(80)]
    copies = [delayed(scribble)(delayed(own)(value, 0)) for value in values]
    parts = values if index is None else [delayed(operator.getitem)(x, index) for x in values]
    return delayed(list)([*map(delayed(read), zip(values[1:], parts, copies, strict=False))])


def fail(value, error):
    raise error


def thirds(number):
    """Equal keys of two types."""
    return number % 3 if number % 2 else float(number % 3)


def count_up(size):
    yield from range(size)


def grouped(size):
    """Each item is spoilt by asking for the next."""
    yield from itertools.groupby(range(size), lambda number: number // 4)


def refilled(size):
    """Every item is the same buffer."""
    buffer = np.empty(3)
    for number in range(size):
        buffer[:] = number
        yield buffer


def totals(items):
    return [sum(item[1]) if isinstance(item, tuple) else np.sum(item) for item in items]


def noise(_part):
    """Differs every time it runs, so programs may only compare it with itself."""
    return pd.DataFrame({"v": np.random.default_rng().random(8)})


def gaps(one, other):
    def gap(left, right):
        return pd.Series([left.v.sum() - right.v.sum()])

    return dd.map_partitions(gap, one, other, meta=(None, float), align_dataframes=False)


def computed_within(seed):
    """A task that runs a graph of its own."""
    return dask.compute(delayed(numbers)(3, seed), scheduler="sync")
