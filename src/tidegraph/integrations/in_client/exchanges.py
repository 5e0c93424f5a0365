"""While a client is open, Dask builds its rechunks, shuffles and groupbys as exchanges.

Dask's other methods pass data through one machine's files, or through its own cluster's plugins.
Asking for one gives an exchange too. Each rewrite is imported when it is first needed, because it
imports Dask's arrays or dataframes, which is slow.

The rewrites of arrays and dataframes copy what Dask's own code does, so a release of Dask that we
do not know builds its own tasks instead. They must leave a dataframe's expression as it is, since
its name seeds the sample from which ``set_index`` and ``sort_values`` choose their divisions.

What keeps those divisions the serial ones acts in any release, and ``safeguards`` checks it.
"""

import functools
import inspect
from contextvars import ContextVar
from typing import Any, Final

from tidegraph.integrations.dask import bag_ends, previews, shuffle_methods, whole_marks
from tidegraph.integrations.dask.collections import is_frame
from tidegraph.integrations.dask.frames.unknowns import unjudged
from tidegraph.integrations.dask.releases import installed_is_known
from tidegraph.integrations.in_client import partition_ends
from tidegraph.library_hooks import Hook, Hooks

_may_exchange: Final = ContextVar("may_exchange", default=False)
"""True within a call to ``rechunk`` that has left the plan to us."""

_adds_axes: Final = ContextVar("adds_axes", default=False)
"""True within indexing by ``None``, for which Dask takes apart the tasks that it has just made."""


def use_exchanges(wanted: bool) -> None:
    _hooks.activate(wanted)
    for module in shuffle_methods, partition_ends, bag_ends, previews, whole_marks:
        module.hooks.activate(wanted)


def _rechunk(original: Any, *arguments: Any, **keywords: Any) -> Any:
    """Dask still works out the new chunks, and then calls the next two functions."""
    given = inspect.signature(original).bind(*arguments, **keywords).arguments
    method = given.get("method")
    if method not in (None, "p2p"):
        return original(**given)
    before = _may_exchange.set(method == "p2p" or not given.get("threshold"))
    try:
        return original(**given | {"method": "tasks"})
    finally:
        _may_exchange.reset(before)


class _Steps(list[Any]):
    """The chunks after each step of Dask's plan, to be reached in one."""


def _plan_rechunk(original: Any, *arguments: Any, **keywords: Any) -> Any:
    steps = original(*arguments, **keywords)
    if not (_may_exchange.get() and installed_is_known()):
        return steps
    from tidegraph.graph.rewrites import rechunk

    return [_Steps(steps)] if rechunk.is_worthwhile(*arguments[:2]) else steps


def _compute_rechunk(original: Any, array: Any, chunks: Any) -> Any:
    if type(chunks) is not _Steps:
        return original(array, chunks)
    from tidegraph.graph.rewrites import rechunk

    return rechunk.rechunk(array, chunks, original)


def _slice(original: Any, *arguments: Any) -> Any:
    before = _adds_axes.set(any(part is None for part in arguments[-1]))
    try:
        return original(*arguments)
    finally:
        _adds_axes.reset(before)


def _reorder(original: Any, *arguments: Any) -> Any:
    if _adds_axes.get() or not installed_is_known():
        return original(*arguments)
    from tidegraph.graph.rewrites import reorder

    return reorder.reorder(original, *arguments) or original(*arguments)


def _shuffle_layer(original: Any, shuffle: Any) -> Any:
    if not installed_is_known():
        return original(shuffle)
    from tidegraph.graph.rewrites.shuffle import can_exchange, shuffle_layer
    from tidegraph.integrations.dask.frames.serial_names import wants_token

    is_ours = can_exchange(shuffle) and not wants_token.get()
    return shuffle_layer(shuffle) if is_ours else original(shuffle)


def _from_dask_array(
    original: Any, x: Any, columns: Any = None, index: Any = None, meta: Any = None
) -> Any:
    from tidegraph.integrations.dask.frames.serial_names import note_made_from

    frame = original(x, columns, index, meta)
    note_made_from(x, functools.partial(original, columns=columns, meta=meta), frame.expr, index)
    return frame


def _to_dataframe(
    original: Any, bag: Any, meta: Any = None, columns: Any = None, optimize_graph: bool = True
) -> Any:
    with previews.previewing("learn its types"):
        frame = original(bag, meta, columns, optimize_graph)
    if optimize_graph:
        from tidegraph.integrations.dask.frames.serial_names import Named, note_made_from

        meta = frame._meta  # which may have been inferred from an item, and then keeps it

        def build(twin: Any) -> None:
            try:
                original(twin, meta)
            except Named as named:
                raise Named(named.args[0], meta, *named.args[2:]) from None

        note_made_from(bag, build, frame.expr)
    return frame


def _optimize(original: Any, *arguments: Any, **keywords: Any) -> Any:
    if not (len(arguments) == 1 and is_frame(frame := arguments[0])):
        return original(*arguments, **keywords)
    from tidegraph.integrations.dask.frames import serial_names, unknown_divisions

    doubt, kind = unknown_divisions.kept_doubt(frame.expr), type(frame)
    with unjudged():
        results = original(frame, **keywords)
    serial_names.note_optimized(frame.expr, lambda twin: original(kind(twin)), results[0].expr)
    unknown_divisions.note(results[0].expr, doubt)
    return results


def _from_graph(original: Any, *operands: Any, **named: Any) -> Any:
    from tidegraph.integrations.dask.frames.serial_names import Named, wants_token

    if wants_token.get():
        raise Named(*operands)
    return original(*operands, **named)


def _group_by_tasks(
    original: Any, bag: Any, grouper: Any, hash: Any = None, max_branch: Any = 32
) -> Any:
    from tidegraph.graph.rewrites import bags

    return bags.group_as_tasks(original, bag, grouper, hash, max_branch)


_BY_MODULE: Final[dict[str, dict[str, Hook]]] = {
    "dask.array.rechunk": {
        "rechunk": _rechunk,
        "plan_rechunk": _plan_rechunk,
        "_compute_rechunk": _compute_rechunk,
    },
    "dask.array.slicing": {"slice_with_newaxes": _slice},
    "dask.array._shuffle": {"_shuffle": _reorder},
    "dask.base": {"optimize": _optimize},
    "dask.dataframe.dask_expr._collection": {"from_graph": _from_graph},
    "dask.dataframe.io.io": {"from_dask_array": _from_dask_array},
    "dask.dataframe.dask_expr._shuffle": {"TaskShuffle._layer": _shuffle_layer},
    "dask.bag.core": {
        "Bag.to_dataframe": _to_dataframe,
        "groupby_tasks": _group_by_tasks,
    },
}
_hooks: Final = Hooks(_BY_MODULE)
