"""Make a series of calls on each tile in turn, and put together the values that are wanted.

A tile is the same range of the same axes, counted from the first, in every call's value.
If anything is amiss in any tile, even a warning, the calls are made again on the whole arrays.
So only they ever warn or raise.
"""

import itertools
import math
import operator
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field
from typing import Any, Final

import numpy as np

from tidegraph.graph.recipes.deferring import Trail
from tidegraph.values import sharing

Shape = tuple[int, ...]
Index = tuple[slice, ...]

TILE_BYTES: Final = (
    768 << 10
)  # for the average call. With less, Python's own time outweighs the gain
_FEWEST_TILES: Final = 4
_LEAST_SAVED: Final = 6 << 20  # of temporaries. Less stays in a core's share of the cache anyway
_SHORTEST_RUN: Final = 8192  # bytes that lie together, or reading them is slow
_MOST_CALLS: Final = 256
_SPARE_BYTES: Final = 16 << 20  # of arguments that may be kept, beyond three chunks
_ALL: Final = slice(None)


class UnfitError(Exception):
    """Tiles might not give what whole arrays would."""


def require(is_fit: object) -> None:
    if not is_fit:
        raise UnfitError


def raising() -> Any:
    """Within this, whatever NumPy would have said of its arithmetic is raised."""
    heeded: dict[str, Any] = {kind: "raise" for kind, how in np.geterr().items() if how != "ignore"}
    return np.errstate(**heeded)


@dataclass(slots=True, eq=False)
class Call:
    """Among its arguments, and in their lists, an earlier call stands for its value."""

    function: Any
    arguments: list[Any]
    named: dict[str, Any]
    shape: Shape  # of its value, or of each array in that
    uncut: Collection[int] = ()  # axes
    broadcasts: bool = False  # so its arguments' axes are counted from the last
    is_view: bool = False  # its value may be a view of its argument
    is_sum: bool = False
    gains_alone: bool = False  # as it does if it makes temporaries
    # These are given a tile's arguments and value, and may raise ``UnfitError``.
    check_first: Callable[[list[Any], Any], None] | None = None
    check_each: Callable[[list[Any], Any], None] | None = None
    # Of a concatenation in C's order: its pieces, each with its first cell's place.
    pieces: list[tuple[list[int], Any]] = field(default_factory=list)

    trail: Trail = field(default_factory=list)
    is_wanted: Callable[[], object] = bool  # by anything but later calls
    is_made: bool = False
    value: Any = None  # until then, one tile of it
    cells: int = field(init=False)  # of its value or an argument, whichever has most
    itemsize: int = field(init=False)  # the widest of the arrays that it comes from
    sources: list[Any] = field(init=False)  # the arrays and calls among its arguments

    def __post_init__(self) -> None:
        self.sources = [x for x in leaves(self.arguments) if type(x) in (np.ndarray, Call)]
        self.cells = max(math.prod(x.shape) for x in (self, *self.sources))
        self.itemsize = max((x.itemsize for x in self.sources if x.shape), default=0)

    def finish(self, value: Any) -> None:
        self.value, self.is_made = value, True
        self.arguments, self.sources, self.pieces = [], [], []


def leaves(item: Any) -> Iterator[Any]:
    if type(item) in (list, dict):
        for part in item.values() if type(item) is dict else item:
            yield from leaves(part)
    else:
        yield item


class Calls:
    def __init__(self) -> None:
        self._calls: list[Call] = []
        self._lengths: dict[int, int] = {}  # of the axes that may be cut
        self._arrays: dict[int, Any] = {}  # among their arguments, by id
        self._bytes = 0  # of the largest value

    def add(self, calls: list[Call], trail: Trail) -> bool:
        """Unless too little could then be cut, or too much would be kept."""
        lengths = self._lengths if self._calls else dict(enumerate(calls[0].shape))
        arrays, size = self._arrays.copy(), self._bytes
        for call in calls:
            own = {x for x in enumerate(call.shape) if x[0] not in call.uncut}
            lengths = {axis: n for axis, n in lengths.items() if (axis, n) in own and n > 3}
            arrays |= {id(x): x for x in call.sources if type(x) is np.ndarray}
            size = max(size, call.cells * call.itemsize)
        dense = sorted((x for x in arrays.values() if 0 not in x.strides), key=lambda x: x.nbytes)
        kept = sum(sorted({id(sharing.owner(x)): x.nbytes for x in dense}.values())[:-1])
        if math.prod(n // 2 for n in lengths.values()) < _FEWEST_TILES or (
            self._calls and (kept > 2 * size + _SPARE_BYTES or len(self._calls) > _MOST_CALLS)
        ):
            return False
        for call in calls:
            call.trail = trail.copy()
        self._calls += calls
        self._lengths, self._arrays, self._bytes = lengths, arrays, size
        return True

    def make(self, trail: Trail) -> None:
        """If one raises, ``trail`` becomes that call's."""
        calls, wanted = self._calls, {x for x in self._calls if x.is_wanted()}
        for call in reversed(calls):
            if call.is_view and call in wanted:
                wanted.update(x for x in call.sources if type(x) is Call)
        rest = [x for x in calls if x.is_view and x in wanted]
        spared = {x: 2 * x.gains_alone + (not (x.is_view or x in wanted)) for x in calls}
        saved = sum(count * x.cells * x.itemsize for x, count in spared.items())
        if saved > _LEAST_SAVED and self._make_in_tiles(wanted.difference(rest)):
            for call in set(calls).difference(rest):
                call.finish(call.value)
            calls[:] = rest
        del call, wanted, rest, spared
        self._arrays.clear()
        calls.reverse()
        while calls:  # each value is freed after its last use
            _make_whole(calls.pop(), trail)

    def _make_in_tiles(self, wanted: set[Call]) -> bool:
        try:
            with raising():
                wholes = _in_tiles(self._calls, wanted, self._cuts())
        except Exception:
            wholes = {}
        for call in self._calls:
            call.value = wholes.get(call)
        return bool(wholes)

    def _cuts(self) -> dict[int, list[slice]]:
        """From the outermost axis in memory. A part of one cell would lose that order."""
        model = max(self._arrays.values(), key=lambda x: (x.ndim, 0 not in x.strides, x.nbytes))
        strides = dict(enumerate(model.strides))
        for call in self._calls:
            if call.pieces:  # which may be transposed as they are copied
                own = _strides(call.shape, list(range(len(call.shape))), call.itemsize)
                strides = {x: min(strides.get(x) or n, n) for x, n in enumerate(own)}
        sizes = [x.cells * x.itemsize for x in self._calls if not x.is_view]
        cuts, excess = {}, sum(sizes) / len(sizes) / TILE_BYTES
        for axis in sorted(self._lengths, key=lambda axis: -strides.get(axis, 0)):
            length = self._lengths[axis]
            shortest = max(2, _SHORTEST_RUN // (strides.get(axis) or _SHORTEST_RUN))
            if (count := min(round(excess), length // shortest)) > 1:
                ends = [length * part // count for part in range(count + 1)]
                cuts[axis] = list(itertools.starmap(slice, itertools.pairwise(ends)))
                excess /= count
        require(cuts)
        return cuts


def _make_whole(call: Call, trail: Trail) -> None:
    outer, trail[:] = trail.copy(), call.trail
    call.finish(call.function(*_values(call.arguments), **call.named))
    trail[:] = outer


def _values(item: Any) -> Any:
    if type(item) is list:
        return list(map(_values, item))
    return item.value if type(item) is Call else item


def _in_tiles(
    calls: list[Call], wanted: set[Call], cuts: dict[int, list[slice]]
) -> dict[Call, Any]:
    last_readers = {x: call for call in calls for x in call.sources if type(x) is Call}
    freed = defaultdict(list)
    for source, reader in last_readers.items():
        freed[reader].append(source)
    steps = [
        (
            call,
            [] if call.pieces else [_cutter(x, call, cuts) for x in call.arguments],
            freed[call],
        )
        for call in calls
    ]
    wholes: dict[Call, Any] = {}
    is_first = True
    for index in itertools.product(*(cuts.get(axis, [_ALL]) for axis in range(max(cuts) + 1))):
        padded = *index, _ALL
        for call, cutters, spent in steps:
            if call.pieces:
                if is_first and call in wanted:
                    wholes[call] = np.empty(call.shape, _dtype_of_pieces(call))
                call.value = _laid(call, index, wholes.get(call))
            else:
                arguments = [cut(padded) for cut in cutters]
                tile = call.value = call.function(*arguments, **call.named)
                if is_first:
                    _check_shape(tile, call.shape, index)
                    if call.check_first:
                        call.check_first(arguments, tile)
                    if call in wanted:
                        wholes[call] = _blank(tile, call, cuts)
                if call.check_each:
                    call.check_each(arguments, tile)
                if call in wanted:
                    _put(wholes[call], index, tile)
            for source in spent:
                source.value = None
        is_first = False
    return wholes


def _laid(call: Call, index: Index, whole: Any) -> Any:
    """A tile of a concatenation, which lies in the whole one if that is wanted."""
    parts = zip(index + (_ALL,) * (len(call.shape) - len(index)), call.shape, strict=True)
    spans = [part.indices(n)[:2] for part, n in parts]
    dtype = _dtype_of_pieces(call)
    tile = np.empty([high - low for low, high in spans], dtype) if whole is None else whole[index]
    for corner, piece in call.pieces:
        target, source = [], []
        for (low, high), at, length in zip(spans, corner, piece.shape, strict=True):
            if (start := max(low, at)) >= (stop := min(high, at + length)):
                break
            target.append(slice(start - low, stop - low))
            source.append(slice(start - at, stop - at))
        else:
            tile[tuple(target)] = piece.value if type(piece) is Call else piece[tuple(source)]
    return tile


def _dtype_of_pieces(call: Call) -> Any:
    (char,) = {_values(piece).dtype.char for _, piece in call.pieces}
    return char


def _cutter(item: Any, call: Call, axes: Collection[int]) -> Callable[[Index], Any]:
    """It is given a tile's index, with one more slice that takes everything."""
    if type(item) is Call:
        return lambda _: item.value
    if type(item) is list:
        cutters = [_cutter(part, call, axes) for part in item]
        return lambda index: [cut(index) for cut in cutters]
    if type(item) is dict:
        by_name = {name: _cutter(part, call, axes) for name, part in item.items()}
        return lambda index: {name: cut(index) for name, cut in by_name.items()}
    if type(item) is not np.ndarray or not item.ndim:
        return lambda _: item
    first = len(call.shape) - item.ndim if call.broadcasts else 0
    own = [axis if axis in axes and n > 1 else -1 for axis, n in enumerate(item.shape, first)]
    pick = operator.itemgetter(*own)
    return lambda index: item[pick(index)]


def _check_shape(tile: Any, shape: Shape, index: Index) -> None:
    lengths = tuple(len(range(n)[part]) for n, part in zip(shape, index, strict=False))
    for part in leaves(tile):
        require(is_usual(part) and part.shape[: len(shape)] == lengths + shape[len(index) :])


def is_usual(array: Any) -> bool:
    """Of real numbers or booleans, and laid out so that NumPy neither reverses nor swaps any."""
    if type(array) is not np.ndarray:
        return False
    dtype = array.dtype
    is_plain = dtype.char in "?bBhHiIlLqQfd" and dtype.isnative and dtype.metadata is None
    return is_plain and array.flags.aligned and array.size > 0 and min((0, *array.strides)) == 0


def _blank(tile: Any, call: Call, axes: Collection[int]) -> Any:
    """With the strides that the call would give it: their order depends only on its arguments'."""
    if type(tile) is dict:
        return {name: _blank(part, call, axes) for name, part in tile.items()}
    whole = tuple(call.shape[axis] if axis in axes else n for axis, n in enumerate(tile.shape))
    if not any(tile.strides):  # Dask's count of the cells in a mean
        return np.broadcast_to(np.array(tile.flat[0]), whole)
    order = list(range(tile.ndim))
    if call.is_sum or 1 not in tile.shape:  # or where that axis goes may depend on a tile's gaps
        order.sort(key=lambda axis: (-tile.strides[axis], tile.shape[axis] == 1))
    require(tile.strides == _strides(tile.shape, order, tile.itemsize))
    return np.ndarray(whole, tile.dtype, strides=_strides(whole, order, tile.itemsize))


def _strides(shape: Shape, order: list[int], itemsize: int) -> Shape:
    inner = {axis: order[at + 1 :] for at, axis in enumerate(order)}
    return tuple(itemsize * math.prod(shape[x] for x in inner[axis]) for axis in range(len(shape)))


def _put(whole: Any, index: Index, tile: Any) -> None:
    if type(whole) is dict:
        for name, part in whole.items():
            _put(part, index, tile[name])
    elif whole.flags.writeable:
        whole[index] = tile
