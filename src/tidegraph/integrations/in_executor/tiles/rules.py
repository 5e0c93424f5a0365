"""Which calls give each cell the same bits from a tile as from the whole array, and when.

Three things could make them differ:

* The order of a sum. NumPy adds along any axis but the innermost one cell after another, whatever
  the other axes are. Along the innermost it adds in pairs, so that run must stay as it is.
* Which loop runs. Exact operations round alike in all, but ``exp`` has one for each kind of stride.
* Which of two NaNs a sum or a product keeps. The end of a loop may take them in the other order.
"""

import functools
import itertools
import math
import operator
import sys
from collections.abc import Callable
from types import BuiltinFunctionType, FunctionType
from typing import Any, Final, NamedTuple

import numpy as np

from tidegraph.integrations.in_executor.tiles.tiling import (
    Call,
    Shape,
    is_usual,
    leaves,
    require,
)

_MOST_PIECES: Final = 12
_EXACT_COUNT: Final = 1 << 24  # in a float32
_NUMBERS: Final = frozenset({bool, int, float, *(np.dtype(x).type for x in "?bBhHiIlLqQfd")})
_CODE: Final = frozenset({FunctionType, BuiltinFunctionType, np.ufunc, type(np.sum)})

Named = dict[str, Any]
Rule = Callable[[Any, list[Any], Named], Call | None]
"""Gives None for a call that is harmless and not worth putting off. Raises if it is unknown."""


class Step(NamedTuple):
    rule: Rule
    function: Any
    arguments: tuple[Any, ...]
    named: Named


def steps_of(function: Any) -> list[Step] | None:
    """What calling it comes to, if all of that has rules."""
    kind = type(function)
    if kind in _CODE:
        module, rule = _RULES.get(function.__name__, ("", None))
        if getattr(sys.modules.get(module), function.__name__, None) is not function:
            rule = _OPERATORS.get(function)
        return [Step(rule, function, (), {})] if rule else None
    if kind is functools.partial:
        match steps_of(function.func):
            case [Step(rule, inner, arguments, named)]:
                return [Step(rule, inner, arguments + function.args, named | function.keywords)]
    elif kind.__name__ == "Compose" and kind.__module__.endswith("toolz.functoolz"):
        parts = [steps_of(part) for part in (function.first, *function.funcs)]
        return [step for part in parts for step in part or ()] if all(parts) else None
    elif kind is getattr(sys.modules.get("dask.array.wrap"), "_BroadcastTrick", None):
        return [Step(_constant, function, (), {})]
    return None


def bytes_in(item: Any, depth: int = 8) -> int:
    """Of the arrays in it, unless they are too many for any rule."""
    if type(item) is np.ndarray:
        return item.nbytes
    if type(item) not in (list, dict) or len(item) > _MOST_PIECES or not depth:
        return 0
    return sum(bytes_in(x, depth - 1) for x in (item.values() if type(item) is dict else item))


def plan(steps: list[Step], arguments: list[Any], named: Named, least: int) -> list[Call] | None:
    """No calls if it may as well be made now, ahead of those that wait. None if it may not."""
    calls: list[Call] = []
    try:
        for step in steps:
            call = step.rule(step.function, [*step.arguments, *arguments], step.named | named)
            if call is None:
                return None if steps[1:] else []
            calls.append(call)
            arguments, named = [call], {}
    except Exception:  # the call itself will say, if anything is wrong
        return None
    follows = Call in map(type, calls[0].sources)
    return calls if follows or calls[0].cells * calls[0].itemsize >= least else []


def _shape(operand: Any) -> Shape:
    if type(operand) in _NUMBERS:
        return ()
    require(type(operand) is Call or is_usual(operand))
    shape: Shape = operand.shape
    return shape


def _is_plain(item: Any) -> bool:
    """Whether a setting is one that runs no code, and is the same for every tile."""
    if type(item) in (tuple, list):
        return all(map(_is_plain, item))
    if type(item) is slice:
        return _is_plain((item.start, item.stop, item.step))
    is_simple = item is None or type(item) is str or type(item) in _NUMBERS
    return is_simple or isinstance(item, np.dtype) or (type(item) is type and item in _NUMBERS)


def _only(named: Named, allowed: str) -> None:
    require(named.keys() <= set(allowed.split()) and all(map(_is_plain, named.values())))


def _innermost(array: Any) -> int:
    """The axis along which NumPy's inner loop runs."""
    axes = sorted((x, axis) for axis, x in enumerate(array.strides) if array.shape[axis] > 1)
    require(axes[0][0] and (not axes[1:] or axes[0][0] < axes[1][0]))
    return int(axes[0][1])


# Cell by cell.


def _exact(function: Any, arguments: list[Any], named: Named) -> Call:
    _only(named, "")
    if type(function) is not BuiltinFunctionType:  # a ufunc's further argument is where to write
        require(len(arguments) == (3 if function is np.where else function.nin))
    shapes = list(map(_shape, arguments))
    shape = np.broadcast_shapes(*shapes)
    require(all(len(x.shape) == len(shape) for x in arguments if type(x) is Call))
    return Call(function, arguments, named, shape, broadcasts=True)


def _commuting(function: Any, arguments: list[Any], named: Named) -> Call:
    call = _exact(function, arguments, named)
    may_be_nans = all(type(x) in (Call, np.ndarray) or x != x for x in arguments)
    if may_be_nans and arguments[0] is not arguments[1]:
        call.check_each = _check_nans_agree
    return call


def _check_nans_agree(arguments: list[Any], tile: Any) -> None:
    small, large = sorted(arguments, key=np.size)
    if tile.dtype.kind == "f" and (nans := np.isnan(small)).any():
        bits = [np.asarray(x, tile.dtype).view(f"u{tile.itemsize}") for x in arguments]
        require(not (nans & np.isnan(large) & (bits[0] != bits[1])).any())


def _rounding(function: Any, arguments: list[Any], named: Named) -> Call:
    call = _exact(function, arguments, named)
    require(all(_shape(x) in ((), call.shape) for x in arguments))
    call.check_first = _check_runs
    return call


def _check_runs(arguments: list[Any], tile: Any) -> None:
    axis = _innermost(tile)
    for array in filter(np.ndim, arguments):
        require(_innermost(array) == axis and array.strides[axis] == array.itemsize)


def _enforced(function: Any, arguments: list[Any], named: Named) -> Call | None:
    """Dask's check of the type that another function gives."""
    own = named.copy()
    (step,) = steps_of(own.pop("enforce_dtype_function")) or []
    require(_is_plain(own.pop("enforce_dtype")) and not step.arguments)
    require(step.rule in (_exact, _commuting, _rounding))
    if call := step.rule(step.function, arguments, step.named | own):
        call.function, call.named = function, named
    return call


def _cast(function: Any, arguments: list[Any], named: Named) -> Call | None:
    _only(named, "astype_dtype copy casting order subok device")
    (array,), is_view = arguments, not named.get("copy", True)
    shape = _shape(array)
    if is_view and type(array) is not Call:
        if array.dtype == named["astype_dtype"]:
            return None
        is_view = False
    return Call(function, arguments, named, shape, is_view=is_view, check_first=_check_cast)


def _check_cast(arguments: list[Any], tile: Any) -> None:
    """What a float becomes in an integer that is too small for it depends on the loop."""
    require(arguments[0].dtype.kind != "f" or tile.dtype.kind in "fb")


# Views, and arrays that are made from nothing.


def _constant(function: Any, arguments: list[Any], named: Named) -> None:
    require(function.func in (np.zeros_like, np.ones_like, np.full_like))
    require(all(type(x) is np.ndarray or _is_plain(x) for x in (*arguments, *named.values())))


def _view(function: Any, arguments: list[Any], named: Named) -> None:
    require(is_usual(arguments[0]) and _is_plain([*arguments[1:], *named.values()]))


def _index(function: Any, arguments: list[Any], named: Named) -> Call | None:
    _only(named, "")
    array, index = arguments
    if function.__name__ == "_getitem":  # a part of a ``take``, which has one array of places
        index = index[1]
    before = _shape(array)
    require(type(index) is tuple)
    picks = [at for at, x in enumerate(index) if type(x) is np.ndarray]
    for part in index:
        if type(part) is np.ndarray:
            require(part.ndim == len(picks) == 1 and part.dtype.kind in "iu")
        else:
            require(_is_plain(part) if type(part) is slice else not picks)
            require(part is None or type(part) in (int, slice))
    if picks:
        corner = np.broadcast_to(0, before)[(*index[: picks[0]], slice(1), *index[picks[0] + 1 :])]
        shape = (*corner.shape[: picks[0]], len(index[picks[0]]), *corner.shape[picks[0] + 1 :])
    else:
        shape = np.broadcast_to(0, before)[index].shape
    # Dask copies a part of half the cells or fewer.
    is_small = function is not operator.getitem and math.prod(before) >= 2 * math.prod(shape)
    if (is_view := not (picks or is_small)) and type(array) is not Call:
        return None
    uncut = set(range(len(shape)))
    for at, (part, n) in enumerate(
        zip((*index, *[slice(None)] * len(before)), before, strict=False)
    ):
        if type(part) is slice and range(n)[part] == range(n):
            uncut.discard(at)
        elif part is None or type(part) is int:
            break
    call = Call(functools.partial(_taking, function, arguments[1]), [array], {}, shape, uncut)
    call.is_view, call.cells = is_view, math.prod(shape)
    return call


def _taking(function: Any, index: Any, array: Any) -> Any:
    return function(array, index)


def _windows(function: Any, arguments: list[Any], named: Named) -> Call | None:
    _only(named, "window_shape axis")
    (array,) = arguments
    shape = function(np.broadcast_to(0, _shape(array)), **named).shape
    uncut = {x % len(array.shape) for x in named["axis"]} | set(range(len(array.shape), len(shape)))
    return (
        Call(function, arguments, named, shape, uncut, is_view=True)
        if type(array) is Call
        else None
    )


# Sums.


def _reduced(shape: Shape, named: Named) -> tuple[Shape, set[int]]:
    """The shape of a reduction's value, and its axes that are not its argument's."""
    axes = named["axis"]
    require(type(axes) is tuple and axes and all(0 <= x < len(shape) for x in axes))
    if named["keepdims"]:
        return tuple(1 if at in axes else n for at, n in enumerate(shape)), set(axes)
    kept = tuple(n for at, n in enumerate(shape) if at not in axes)
    return kept, set(range(min(axes), len(shape)))


def _own_settings(named: Named) -> Named:
    """Less the functions that Dask gives its means and moments, which must be its own."""
    reductions = sys.modules.get("dask.array.reductions")
    counts = getattr(reductions, "numel", None), getattr(reductions, "nannumel", None)
    rest = named.copy()
    require(
        rest.pop("sum", np.sum) in (np.sum, np.nansum) and rest.pop("numel", counts[0]) in counts
    )
    return rest


def _sum(function: Any, arguments: list[Any], named: Named) -> Call:
    _only(_own_settings(named), "axis keepdims dtype order implicit_complex_dtype")
    (array,) = arguments
    call = Call(function, arguments, named, *_reduced(_shape(array), named), is_sum=True)
    call.gains_alone = np.nansum in (function, named.get("sum")) or "moment" in function.__name__
    call.check_first = functools.partial(_check_sum, named["axis"])
    if math.prod(array.shape[axis] for axis in named["axis"]) > 1:
        call.check_each = _check_no_nans
    return call


def _check_sum(axes: tuple[int, ...], arguments: list[Any], tile: Any) -> None:
    (array,), total = arguments, tile["total"] if type(tile) is dict else tile
    if type(tile) is not dict and total.dtype.kind != "f":
        require(array.dtype.kind != "f")
    elif _innermost(array) in axes:
        run = array[(0,) * min(axes)]
        require(run.ndim == len(axes) and run.flags.c_contiguous and run.size <= _EXACT_COUNT)
        require(min(array.strides[: min(axes)]) >= run.nbytes and array.dtype == total.dtype)
    else:
        require(total.dtype.kind == "f")


def _check_no_nans(_: list[Any], tile: Any) -> None:
    for name, part in tile.items() if type(tile) is dict else (("total", tile),):
        require(name == "n" or part.dtype.kind != "f" or not np.isnan(part).any())


def _combine(function: Any, arguments: list[Any], named: Named) -> Call:
    """Of means or moments, which Dask first copies into one array."""
    _only(_own_settings(named), "axis keepdims dtype order")
    (parts,) = arguments
    require(type(parts) is list and len(parts) <= _MOST_PIECES and len(named["axis"]) == 1)
    (shape,) = {x.shape if type(x) is Call else x["total"].shape for x in parts}
    call = Call(function, arguments, named, *_reduced(shape, named), gains_alone=True)
    require(named["keepdims"] and math.prod(shape[named["axis"][0] + 1 :]) > 1)
    require(all(_shape(x)[: len(shape)] == shape for x in leaves(parts)))
    call.cells *= len(parts)
    call.check_first, call.check_each = _check_ordered, _check_no_nans
    return call


def _check_ordered(arguments: list[Any], _: Any) -> None:
    require(all(map(_is_ordered, leaves(arguments))))


def _is_ordered(array: Any) -> bool:
    """As in C, though it may have gaps or be one number throughout."""
    strides = [x for x, n in zip(array.strides, array.shape, strict=True) if n > 1]
    return not any(strides) or all(a > b for a, b in itertools.pairwise([*strides, 0]))


# Concatenations.


def _joined(function: Any, arguments: list[Any], named: Named) -> Call:
    """Dask's concatenation before a step of a reduction."""
    _only(named, "axes")
    (parts,), (axis,) = arguments, named["axes"]
    require(type(parts) is list and len(parts) <= _MOST_PIECES and axis >= 0)
    shapes = list(map(_shape, parts))
    ((before, after),) = {(x[:axis], x[axis + 1 :]) for x in shapes}
    shape = *before, sum(x[axis] for x in shapes), *after
    return Call(function, arguments, named, shape, {axis})


def _blocks(function: Any, arguments: list[Any], named: Named) -> Call:
    """Dask's concatenation of a rechunk's pieces, or of a chunk and its neighbours' edges."""
    _only(named, "")
    pieces: Any = arguments[0]
    counts: Any = arguments[1] if arguments[1:] else ()
    require(len(arguments) == 2 - (function.__name__ == "concatenate3"))
    require(type(pieces) is list and (len(arguments) == 1 or (counts and _is_plain(counts))))
    if function.__name__ == "concatenate_axes":
        (axis,) = counts
        require(0 <= axis < len(_shape(pieces[0])))
        counts = [len(pieces) if at == axis else 1 for at in range(len(_shape(pieces[0])))]
    elif not counts:
        pieces = [pieces]
        while type(pieces[0]) is list:
            (count,) = set(map(len, pieces))
            require(all(type(x) is list for x in pieces) and len(pieces) <= _MOST_PIECES)
            pieces, counts = [x for row in pieces for x in row], (*counts, count)
    require(len(pieces) <= _MOST_PIECES and all(map(_shape, pieces)) and _gives_c_order())
    places = list(zip(itertools.product(*map(range, counts)), pieces, strict=True))
    lengths: list[dict[int, int]] = [{} for _ in counts]
    for place, piece in places:
        for known, at, length in zip(lengths, place, piece.shape, strict=True):
            require(known.setdefault(at, length) == length)
    starts = [[0, *itertools.accumulate(known.values())] for known in lengths]
    shape = tuple(x[-1] for x in starts)
    corners = [(list(map(operator.getitem, starts, place)), piece) for place, piece in places]
    later = [x.shape for x in pieces if type(x) is Call]
    uncut = {axis for own in later for axis, n in enumerate(own) if n != shape[axis]}
    call = Call(function, arguments, named, shape, uncut, pieces=corners)
    # A transposing copy would cross the whole chunk for each row.
    call.gains_alone = not all(type(x) is Call or _is_ordered(x) for x in pieces)
    return call


@functools.cache
def _gives_c_order() -> bool:
    concatenate = sys.modules["dask.array.core"].concatenate3
    return bool(concatenate([[np.ones((2, 2), order="F")] * 2]).flags.c_contiguous)


def _each(module: str, rule: Rule, names: str) -> dict[str, tuple[str, Rule]]:
    return dict.fromkeys(names.split(), (module, rule))


_RULES: Final = {
    **_each("numpy", _exact, "where subtract divide negative positive absolute fabs sqrt square"),
    **_each("numpy", _exact, "floor ceil rint trunc isnan isinf isfinite signbit deg2rad rad2deg"),
    **_each("numpy", _exact, "less less_equal greater greater_equal equal not_equal invert"),
    **_each("numpy", _exact, "logical_and logical_or logical_xor logical_not"),
    **_each("numpy", _exact, "bitwise_and bitwise_or bitwise_xor"),
    **_each("numpy", _commuting, "add multiply"),
    **_each("numpy", _rounding, "exp exp2 expm1 log log2 log10 log1p cbrt power hypot"),
    **_each("numpy", _rounding, "sin cos tan arcsin arccos arctan arctan2 sinh cosh tanh"),
    **_each("numpy", _sum, "sum nansum"),
    **_each("numpy.lib.stride_tricks", _windows, "sliding_window_view"),
    **_each("dask.array.chunk", _cast, "astype"),
    **_each("dask.array.chunk", _index, "getitem"),
    **_each("dask.array._shuffle", _index, "_getitem"),
    **_each("numpy", _view, "broadcast_to transpose"),
    **_each("dask.array.core", _enforced, "_enforce_dtype"),
    **_each("dask.array.core", _joined, "_concatenate2"),
    **_each("dask.array.core", _blocks, "concatenate3 concatenate_shaped concatenate_axes"),
    **_each("dask.array.reductions", _sum, "mean_chunk moment_chunk"),
    **_each("dask.array.reductions", _combine, "mean_combine moment_combine"),
}
_OPERATORS: Final[dict[Any, Rule]] = {
    getattr(operator, name): rule
    for rule, names in (
        (_exact, "sub truediv neg abs lt le gt ge eq ne inv invert and_ or_ xor"),
        (_commuting, "add mul"),
        (_rounding, "pow"),
        (_index, "getitem"),
    )
    for name in names.split()
}
