"""Where ``graph.dask.unknown_divisions`` hears of the steps that can see partitions' ends.

Each hook imports it when it is first needed, because it imports Dask's dataframes.
"""

import functools
import inspect
import sys
import traceback
from typing import Any, Final

from tidegraph.graph.dask.collections import is_frame
from tidegraph.graph.recipes.library_hooks import Hook, Hooks

_OTHER_ROWS: Final = "these partitions may have other rows"


def _require_known(risk: str, *given: Any) -> None:
    from tidegraph.graph.dask.unknown_divisions import require_known_ends

    for frame in filter(is_frame, given):
        require_known_ends(frame.expr, risk)


def _is_called_by_dask(name: str) -> bool:
    """Its own uses work row by row, or write every row. A method calls the function of its name."""
    for caller, _ in traceback.walk_stack(sys._getframe()):
        package = str(caller.f_globals.get("__name__")).partition(".")[0]
        if package != "tidegraph" and (package, caller.f_code.co_name) != ("dask", name):
            return package == "dask"
    return False


def _hand_over(name: str, original: Any, /, *arguments: Any, **keywords: Any) -> Any:
    """The caller's code gets each partition, or an array's chunks are the partitions."""
    result = original(*arguments, **keywords)
    if hasattr(type(result), "chunks") or not _is_called_by_dask(name):
        _require_known(f"{name} may be given other partitions", *arguments, *keywords.values())
    return result


def _show(name: str, original: Any, /, *arguments: Any, **keywords: Any) -> Any:
    _require_known(f"{name} may be given other partitions", *arguments, *keywords.values())
    return original(*arguments, **keywords)


def _draw_rows(original: Any, frame: Any, *arguments: Any, **keywords: Any) -> Any:
    given = inspect.signature(original).bind(frame, *arguments, **keywords).arguments
    if given.get("random_state") is not None:
        _require_known("a seeded draw may pick other rows", frame)
    return original(frame, *arguments, **keywords)


def _choose_partitions(original: Any, frame: Any, index: Any) -> Any:
    chosen = original(frame, index)
    if chosen.npartitions < frame.npartitions:
        _require_known(_OTHER_ROWS, frame)
    return chosen


def _take_end(original: Any, frame: Any, *arguments: Any, **keywords: Any) -> Any:
    """A head or a tail is the same in any partition that is long enough."""
    from tidegraph.graph.dask.unknown_divisions import require_whole_head

    call = inspect.signature(original).bind(frame, *arguments, **keywords)
    call.apply_defaults()
    rows, given = original(frame, *arguments, **keywords), call.arguments
    if given.get("npartitions") != -1 and not (given["compute"] and len(rows) == given["n"]):
        given["compute"] = False
        require_whole_head(original(*call.args).expr, _OTHER_ROWS)
    return rows


def _optimize(original: Any, frame: Any, *arguments: Any, **keywords: Any) -> Any:
    from tidegraph.graph.dask.unknown_divisions import note_optimized

    optimized = original(frame, *arguments, **keywords)
    note_optimized(frame.expr, optimized.expr)
    return optimized


def _lower(original: Any, expression: Any) -> Any:
    if "dask.dataframe.dask_expr._collection" in sys.modules:
        from tidegraph.graph.dask.unknown_divisions import require_blind_steps

        require_blind_steps(expression)
    return original(expression)


def _measure(original: Any, frame: Any) -> Any:
    from tidegraph.graph.dask import serial_sizes, unknown_divisions

    with unknown_divisions.choosing_ends():
        part = serial_sizes.measured_part(frame)
        return original(frame) if serial_sizes.are_exact(part) else serial_sizes.measure(part)


_BY_MODULE: Final[dict[str, dict[str, Hook]]] = {
    "dask._expr": {"Expr.lower_completely": _lower},
    "dask.dataframe.dask_expr._repartition": {"_compute_mem_usages": _measure},
    "dask.dataframe.dask_expr._collection": {
        "FrameBase._partitions": _choose_partitions,
        "FrameBase.sample": _draw_rows,
        "FrameBase.random_split": _draw_rows,
        "FrameBase.head": _take_end,
        "FrameBase.tail": _take_end,
        "FrameBase.optimize": _optimize,
        "FrameBase.to_bag": functools.partial(_show, "to_bag"),
        "FrameBase.to_delayed": functools.partial(_hand_over, "to_delayed"),
        "map_overlap": functools.partial(_hand_over, "map_overlap"),
        "map_partitions": functools.partial(_hand_over, "map_partitions"),
        "melt": functools.partial(_show, "melt"),
    },
}
hooks: Final = Hooks(_BY_MODULE)
