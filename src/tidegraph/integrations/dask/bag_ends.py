"""Cut a bag by size where a serial run would, or else refuse the steps that see where.

Dask measures a partition with the spare room of its lists, and a copy has other room than its
original. So data that is in the script is measured there, and other copies are given bounds. If
those allow two cuts, the bag is in doubt, as a dataframe is in ``frames.unknown_divisions``.
"""

# mypy: allow-untyped-calls

import copy
import numbers
import sys
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import islice
from types import SimpleNamespace
from typing import Any, Final

from dask._task_spec import convert_legacy_graph
from dask.sizeof import sizeof
from dask.utils import iter_chunks, parse_bytes

from tidegraph.errors import GraphError
from tidegraph.integrations.dask.persisted import Persisted
from tidegraph.integrations.dask.previews import previewing
from tidegraph.library_hooks import Hook, Hooks

_FIXED: Final = int, float, bool, str, bytes, type(None)  # whose copies are of the same size
_BLIND: Final = ("count", "min", "max", "any", "all", "frequencies", "distinct", "topk")
_SLOT: Final = 8  # bytes, for each item that a list has room for
_SAMPLE: Final = 20
_CALLERS_DEPTH: Final = 3  # from a hook, past its wrapper and the function that was diverted

_in_doubt: Final[dict[str, int]] = {}  # how many partitions each has here, by its name


def cut_by(sizes: Sequence[int], limit: int) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """Into how many pieces Dask splits each partition, and how many of those it then joins."""
    splits = tuple(1 + size // limit for size in sizes)
    pieces = [size / n for size, n in zip(sizes, splits, strict=True) for _ in range(n)]
    return splits, tuple(map(len, iter_chunks(pieces, limit)))


def _cut(original: Any, bag: Any, size: Any) -> Any:
    with previewing("measure its partitions"):
        values = [task for layer in bag.dask.layers.values() for task in layer.values()]
        if is_here := all(type(x) is list for x in values):
            found = bag.map_partitions(_sizes).compute(scheduler="sync")
        elif _may_travel(bag, values):
            found = bag.map_partitions(_sizes).compute()
        else:
            return original(bag, size)
    own, least, most = zip(*found, strict=True)
    measured = copy.copy(bag)
    measured.map_partitions = lambda _: SimpleNamespace(compute=lambda: own)
    cut, limit = original(measured, size), int(parse_bytes(size))
    if not is_here and cut_by(least, limit) != cut_by(most, limit):
        _in_doubt[cut.name] = cut.npartitions
    return cut


def _may_travel(bag: Any, values: list[Any]) -> bool:
    """Otherwise each partition is made and measured by one task, from nothing that has room."""
    if any(type(x) is Persisted or (type(x) is list and _has_room(x)) for x in values):
        return True
    sizes = bag.map_partitions(_sizes)
    tasks = convert_legacy_graph(sizes.__dask_optimize__(sizes.dask, sizes.__dask_keys__()))
    return bool(sum(type(x).__name__ != "Alias" for x in tasks.values()) > bag.npartitions)


def _has_room(items: Any) -> bool:
    return not set(map(type, items)).issubset(_FIXED)


def _sizes(partition: Any) -> list[tuple[int, int, int]]:
    """As Dask gives it, and the least and the most that its original can have."""
    is_fresh = isinstance(partition, Iterator)
    own = sizeof(items := list(partition) if is_fresh else partition)
    less, more = _room_within(items) if is_fresh else _room(items)
    return [(own, own - less, own + more)]


def _room(value: Any) -> tuple[int, int]:
    """How much less the lists of its original may take, and how much more.

    A dict's copy has grown as a dict does that is filled key by key.
    """
    less, more = _room_within(value)
    if type(value) is list:
        spare = sys.getsizeof(value) - sys.getsizeof([]) - _SLOT * len(value)
        less, more = less + spare, more + max(_SLOT * (len(value) // 8 + 8) - spare, 0)
    return less, more


def _room_within(value: Any) -> tuple[int, int]:
    """From a sample, as Dask's own measure is."""
    if type(value) not in (list, tuple, dict) or not value:
        return 0, 0
    some = list(map(_room, islice(value.values() if type(value) is dict else value, _SAMPLE)))
    less, more = (sum(each) * len(value) // len(some) for each in zip(*some, strict=True))
    return less, more


def _doubt_about(*bags: Any) -> int:
    names = (name for x in bags for name in getattr(getattr(x, "dask", None), "layers", ()))
    return next((_in_doubt[x] for x in names if x in _in_doubt), 0) if _in_doubt else 0


def _refusal(step: str, count: int) -> GraphError:
    return GraphError(
        f"{step} may come out otherwise than in a serial run, since the bag's partitions take "
        "slightly other amounts of memory there, and may be cut elsewhere. "
        f"Give repartition npartitions={count}, and not partition_size="
    )


def _require_known(step: str, *bags: Any) -> None:
    if count := _doubt_about(*(x for x in bags if hasattr(type(x), "random_sample"))):
        raise _refusal(step, count)


def _if_exact(count: int, total: Any) -> Any:
    if not isinstance(total, numbers.Integral):
        raise _refusal("a sum of anything but integers", count)
    return total


def _seeing(original: Any, *args: Any, **named: Any) -> Any:
    _require_known(original.__name__, *args, *named.values())
    return original(*args, **named)


def _reduce(original: Any, bag: Any, *args: Any, **named: Any) -> Any:
    caller = sys._getframe(_CALLERS_DEPTH)
    step = caller.f_code.co_name if caller.f_globals.get("__name__") == "dask.bag.core" else ""
    if step == "sum" and (count := _doubt_about(bag)):
        return original(bag, *args, **named).apply(partial(_if_exact, count))
    if step not in _BLIND:
        _require_known("a reduction", bag)
    return original(bag, *args, **named)


def _take(original: Any, bag: Any, k: int, *args: Any, **named: Any) -> Any:
    """The first items are the same in any partition that is long enough."""
    if type(taken := original(bag, k, *args, **named)) is not tuple or len(taken) < k:
        _require_known("take", bag)
    return taken


def _rebuild(original: Any, bag: Any, *args: Any, **named: Any) -> Any:
    """A persisted bag has none of its earlier layers."""
    kept = original(bag, *args, **named)
    if count := _doubt_about(bag):
        _in_doubt.update(dict.fromkeys(kept.dask.layers, count))
    return kept


_METHODS: Final = "random_sample to_avro foldby groupby product to_dataframe to_delayed"
_SEEING: Final = ("to_textfiles", "bag_zip", *map("Bag.{}".format, _METHODS.split()))
_OF_BAGS: Final[dict[str, Hook]] = {
    **dict.fromkeys(_SEEING, _seeing),
    "repartition_size": _cut,
    "Bag.reduction": _reduce,
    "Bag.take": _take,
    "Bag._rebuild": _rebuild,
}
hooks: Final = Hooks(
    # The second is named so, since a dataframe's has the same name.
    {"dask.bag.core": _OF_BAGS, "dask.bag": {"core.map_partitions": _seeing}},
    diverts=True,
)
