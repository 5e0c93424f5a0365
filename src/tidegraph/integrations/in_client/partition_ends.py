"""Where ``dask.frames.unknown_divisions`` hears of what Dask is to do with a dataframe.

Each hook imports it when it is first needed, because it imports Dask's dataframes.
"""

import contextvars
import functools
import inspect
import sys
from collections.abc import Iterator
from typing import Any, Final

from tidegraph.integrations.dask.collections import is_frame
from tidegraph.integrations.dask.frames.unknowns import (
    COUNT,
    ENDS,
    INDEX,
    NOTHING,
    ORDER,
    PARTITIONS,
    unjudged,
)
from tidegraph.integrations.dask.previews import previewing
from tidegraph.library_hooks import Hook, Hooks
from tidegraph.values import arrow_tokens, computed_text

_OTHER_ROWS: Final = "these partitions may have other rows"


def _optimize(original: Any, expression: Any, *arguments: Any, **keywords: Any) -> Any:
    if "dask.dataframe.dask_expr._collection" not in sys.modules:
        return original(expression, *arguments, **keywords)
    from tidegraph.integrations.dask.frames import unknown_divisions

    return unknown_divisions.optimize(original, expression, *arguments, **keywords)


def _make_tasks(original: Any, source: Any) -> Any:
    """Whoever is given a frame's tasks can see all of each partition."""
    if "dask.dataframe.dask_expr._collection" not in sys.modules:
        return original(source)
    from tidegraph.integrations.dask.frames.unknown_divisions import require_known

    if not require_known(getattr(source, "_expr", source), ~NOTHING):
        return original(source)
    with unjudged():
        return original(source)


def _draw_rows(original: Any, frame: Any, *arguments: Any, **keywords: Any) -> Any:
    from tidegraph.integrations.dask.frames.unknown_divisions import require_known

    given = inspect.signature(original).bind(frame, *arguments, **keywords).arguments
    if given.get("random_state") is not None:
        require_known(frame.expr, ENDS | ORDER, "a seeded draw may pick other rows")
    return original(frame, *arguments, **keywords)


def _choose_partitions(original: Any, frame: Any, index: Any) -> Any:
    from tidegraph.integrations.dask.frames.unknown_divisions import require_known

    chosen = original(frame, index)
    if list(chosen.expr.operand("partitions")) != list(range(frame.npartitions)):
        require_known(frame.expr, ENDS, _OTHER_ROWS)
    return chosen


def _take_end(original: Any, frame: Any, *arguments: Any, **keywords: Any) -> Any:
    """A head or a tail is the same in any partition that is long enough."""
    from tidegraph.integrations.dask.frames.unknown_divisions import require_whole_head

    call = inspect.signature(original).bind(frame, *arguments, **keywords)
    call.apply_defaults()
    rows, given = original(frame, *arguments, **keywords), call.arguments
    if given.get("npartitions") != -1 and not (given["compute"] and len(rows) == given["n"]):
        given["compute"] = False
        require_whole_head(original(*call.args).expr, _OTHER_ROWS)
    return rows


def _describe(original: Any, frame: Any) -> Any:
    """What Dask and we do with its ``divisions`` or ``npartitions`` is judged as a step."""
    found, caller = original(frame), sys._getframe(2).f_globals
    if str(caller.get("__name__")).partition(".")[0] not in ("dask", "tidegraph"):
        from tidegraph.integrations.dask.frames.unknown_divisions import require_known

        has_bounds = isinstance(found, tuple) and found[0] is not None
        require_known(frame.expr, PARTITIONS if has_bounds else COUNT)
    return found


def _find_divisions(original: Any, frame: Any, col: Any = None, set_divisions: bool = False) -> Any:
    """Those that are only set, as by ``set_index(sorted=True)``, have the frame's doubt."""
    from tidegraph.integrations.dask.frames.unknown_divisions import require_known

    if not set_divisions:
        require_known(frame.expr, PARTITIONS)
    with unjudged(), previewing("find its divisions" * set_divisions):
        return original(frame, col, set_divisions)


def _iterate(original: Any, frame: Any, *arguments: Any, **keywords: Any) -> Iterator[Any]:
    """Dask computes each partition in turn."""
    from tidegraph.integrations.dask.frames.unknown_divisions import require_known

    rows = original(frame, *arguments, **keywords)
    hides_index = original.__name__ == "__iter__" or keywords.get("index") is False
    if not require_known(frame.expr, ORDER if hides_index else ORDER | INDEX):
        return rows  # type: ignore[no-any-return]
    with unjudged():
        context = contextvars.copy_context()
    return (row for (row,) in iter(functools.partial(context.run, next, zip(rows), None), None))


def _write(original: Any, *arguments: Any, **keywords: Any) -> Any:
    """These take the partitions as delayeds. An argument that we do not look at shows more."""
    from tidegraph.integrations.dask.frames.unknown_divisions import (
        require_known,
        require_like_times,
    )

    call = inspect.signature(original).bind(*arguments, **keywords)
    call.apply_defaults()
    given, name = call.arguments | keywords, original.__name__
    hides_index = given.get("write_index" if name == "to_orc" else "index") is False
    if name == "to_json":
        hides_index = given["orient"] == "records"
    seen = ORDER if hides_index and name != "to_hdf" else ORDER | INDEX
    is_one = name == "to_sql" or given.get("single_file")
    if not require_known(frame := call.args[0].expr, seen if is_one else seen | PARTITIONS):
        return original(*arguments, **keywords)
    if name == "to_csv":
        has_format = given.get("date_format") is not None
        require_like_times(frame, has_index=not hides_index, has_format=has_format)
    with unjudged():
        return original(*arguments, **keywords)


def _compute(original: Any, *arguments: Any, **keywords: Any) -> Any:
    """Text that is known to be laid out as in a serial run puts no sort in doubt."""
    frames = {at: x.expr for at, x in enumerate(arguments) if is_frame(x)}
    if not frames:
        return original(*arguments, **keywords)
    from tidegraph.integrations.dask.frames.serial_names import makes_text_anew

    is_kept = all(type(x).__name__ == "GetCategories" for x in frames.values())
    with arrow_tokens.keeping(is_kept or arrow_tokens.are_kept.get()):
        results = original(*arguments, **keywords)
    computed_text.forget([results[at] for at, x in frames.items() if is_kept or makes_text_anew(x)])
    return results


def _measure(original: Any, frame: Any) -> Any:
    from tidegraph.integrations.dask.frames import serial_sizes

    with unjudged(), previewing("measure its partitions"):
        part = serial_sizes.measured_part(frame)
        return original(frame) if serial_sizes.are_exact(part) else serial_sizes.measure(part)


_OF_STEPS: Final[dict[str, Hook]] = {
    "optimize_until": _optimize,
    "Expr.__dask_graph__": _make_tasks,
}
_OF_FRAMES: Final[dict[str, Hook]] = {
    "FrameBase.__dask_graph__": _make_tasks,
    "FrameBase._partitions": _choose_partitions,
    "FrameBase.sample": _draw_rows,
    "FrameBase.random_split": _draw_rows,
    "FrameBase.head": _take_end,
    "FrameBase.tail": _take_end,
    "FrameBase.compute_current_divisions": _find_divisions,
    "FrameBase.divisions": _describe,
    "FrameBase.npartitions": _describe,
    "DataFrame.iterrows": _iterate,
    "DataFrame.itertuples": _iterate,
    "Series.__iter__": _iterate,
}
_BY_MODULE: Final[dict[str, dict[str, Hook]]] = {
    "dask._expr": _OF_STEPS,
    "dask.base": {"compute": _compute},
    "dask.dataframe.dask_expr._repartition": {"_compute_mem_usages": _measure},
    "dask.dataframe.dask_expr._collection": _OF_FRAMES,
    "dask.dataframe.io.csv": {"to_csv": _write},
    "dask.dataframe.io.hdf": {"to_hdf": _write},
    "dask.dataframe.io.json": {"to_json": _write},
    "dask.dataframe.io.sql": {"to_sql": _write},
    "dask.dataframe.io.orc.core": {"to_orc": _write},
}
hooks: Final = Hooks(_BY_MODULE)
